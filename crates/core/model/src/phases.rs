//! Names for the phases of an unbalanced bus, and for the ways in which a load or device connects to them.

use crate::padded;
use nalgebra::DMatrix;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The most phasors that one bus has.
pub const MOST_PHASES: usize = 3;

/// Text that does not name phases or a connection. The message completes "the value is ..., ".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhaseError {
    /// See [`Phases`].
    #[error("but must be one to three different digits from 1 to 9, such as 123 or 2")]
    Phases,
    /// See [`Connection`].
    #[error("but must be a phase (1), two phases (12), a wye (120 or 123) or a delta (1231)")]
    Connection,
}

/// The phasors of a bus, one digit each: `123`, `2`, or `12` for the legs of a 120/240 V service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Phases(Vec<u8>);

impl Phases {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Their digits, in the order of the bus's vectors and matrices.
    pub fn digits(&self) -> &[u8] {
        &self.0
    }

    /// The place of a phase in the bus's vectors and matrices.
    pub fn position(&self, digit: u8) -> Option<usize> {
        self.0.iter().position(|own| *own == digit)
    }

    /// The matrix that picks the phases of `part` out of these. Its transpose adds currents on `part` to these.
    pub fn selection(&self, part: &Self) -> DMatrix<f64> {
        DMatrix::from_fn(part.count(), self.count(), |row, column| f64::from(part.0[row] == self.0[column]))
    }

    /// The same, for their [padded] coordinates.
    pub fn padded_selection(&self, part: &Self) -> padded::Matrix {
        let mut rows = padded::Matrix::zeros();
        for (row, digit) in part.0.iter().enumerate() {
            if let Some(column) = self.position(*digit) {
                rows.fixed_view_mut::<2, 2>(2 * row, 2 * column).fill_diagonal(1.0);
            }
        }
        rows
    }

    /// The phases at these places.
    pub fn select(&self, positions: &[usize]) -> Self {
        Self(positions.iter().map(|&at| self.0[at]).collect())
    }

    /// Whether every phase that `connection` touches is here.
    pub fn has(&self, connection: Connection) -> bool {
        let is_here = |digit| self.position(digit).is_some();
        connection.legs().into_iter().all(|(from, to)| is_here(from) && to.is_none_or(is_here))
    }
}

impl FromStr for Phases {
    type Err = PhaseError;

    fn from_str(text: &str) -> Result<Self, PhaseError> {
        let digits: Vec<u8> = text.bytes().map(|byte| byte.wrapping_sub(b'0')).collect();
        let is_new = |(at, digit): (usize, &u8)| (1..=9).contains(digit) && !digits[..at].contains(digit);
        let is_valid = (1..=MOST_PHASES).contains(&digits.len()) && digits.iter().enumerate().all(is_new);
        if is_valid { Ok(Self(digits)) } else { Err(PhaseError::Phases) }
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|digit| digit.fmt(f))
    }
}

/// Where a load or a device is connected at its bus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Connection {
    /// From this phase to ground, written `1`.
    Ground(u8),
    /// Between two phases, the lower digit first, written `12`.
    Between(u8, u8),
    /// Half of the power from each of two phases to ground, the lower digit first, written `120`.
    OpenWye(u8, u8),
    /// A third of the power from each of phases 1, 2 and 3 to ground, written `123`.
    Wye,
    /// A third of the power between each pair of phases 1, 2 and 3, written `1231`.
    Delta,
}

impl Connection {
    /// The pairs of terminals that share its power equally: a phase, and another phase or the ground.
    pub fn legs(self) -> Vec<(u8, Option<u8>)> {
        match self {
            Self::Ground(phase) => vec![(phase, None)],
            Self::Between(from, to) => vec![(from, Some(to))],
            Self::OpenWye(first, second) => vec![(first, None), (second, None)],
            Self::Wye => vec![(1, None), (2, None), (3, None)],
            Self::Delta => vec![(1, Some(2)), (2, Some(3)), (1, Some(3))],
        }
    }
}

impl FromStr for Connection {
    type Err = PhaseError;

    fn from_str(text: &str) -> Result<Self, PhaseError> {
        let digits = text.strip_suffix('0').unwrap_or(text);
        match (text, digits.parse::<Phases>().as_ref().map(Phases::digits)) {
            ("123", _) => Ok(Self::Wye),
            ("1231", _) => Ok(Self::Delta),
            (_, Ok(&[phase])) if digits == text => Ok(Self::Ground(phase)),
            (_, Ok(&[from, to])) if digits == text => Ok(Self::Between(from.min(to), from.max(to))),
            (_, Ok(&[first, second])) => Ok(Self::OpenWye(first.min(second), first.max(second))),
            _ => Err(PhaseError::Connection),
        }
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ground(phase) => write!(f, "{phase}"),
            Self::Between(from, to) => write!(f, "{from}{to}"),
            Self::OpenWye(first, second) => write!(f, "{first}{second}0"),
            Self::Wye => f.write_str("123"),
            Self::Delta => f.write_str("1231"),
        }
    }
}

macro_rules! serialised_as_text {
    ($($name:ty),*) => {$(
        impl From<$name> for String {
            fn from(value: $name) -> Self {
                value.to_string()
            }
        }

        impl TryFrom<String> for $name {
            type Error = PhaseError;

            fn try_from(text: String) -> Result<Self, PhaseError> {
                text.parse()
            }
        }
    )*};
}
serialised_as_text!(Phases, Connection);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_are_read_as_they_are_written() {
        for text in ["1", "23", "130", "123", "1231"] {
            assert_eq!(text.parse::<Connection>().unwrap().to_string(), text);
        }
        assert_eq!("31".parse(), Ok(Connection::Between(1, 3)));
        for text in ["", "0", "10", "11", "a", "321", "1234"] {
            assert_eq!(text.parse::<Connection>(), Err(PhaseError::Connection), "{text}");
        }
    }
}
