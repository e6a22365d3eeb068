//! The five named kinds of link.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The loss, delay and rate of a link.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", parse_err_ty = UnknownProfile, parse_err_fn = unknown)]
pub enum Profile {
    /// No loss, no delay and no limit on the rate.
    Lan,
    /// 2% loss, 2 Mbit/s, and a log-uniform delay of 50 ms to 2 s for each datagram.
    #[default]
    Field,
    /// 2% loss, 10 Mbit/s, and a uniform delay of 50 ms to 2 s for each datagram.
    Uniform,
    /// 2% loss, 2 Mbit/s, and spells that are calm (50 to 70 ms) or congested (1 to 2 s).
    Bursty,
    /// As [`Bursty`](Self::Bursty), at 100 kbit/s.
    Radio,
}

impl Profile {
    /// Every profile.
    pub const ALL: [Self; 5] = [Self::Lan, Self::Field, Self::Uniform, Self::Bursty, Self::Radio];

    /// What each direction carries, headers included, if there is a limit.
    pub const fn rate_bit_s(self) -> Option<u64> {
        match self {
            Self::Lan => None,
            Self::Field | Self::Bursty => Some(2_000_000),
            Self::Uniform => Some(10_000_000),
            Self::Radio => Some(100_000),
        }
    }

    /// The least delay of any datagram.
    pub const fn min_delay(self) -> Duration {
        match self {
            Self::Lan => Duration::ZERO,
            _ => Duration::from_millis(50),
        }
    }

    /// The share of datagrams that is lost.
    pub const fn loss(self) -> f64 {
        match self {
            Self::Lan => 0.0,
            _ => 0.02,
        }
    }

    /// The delay in microseconds that the share `quantile` of all datagrams stays below.
    pub(crate) fn delay_micros(self, quantile: f64, congested: bool) -> u64 {
        const LN_40: f64 = 3.688_879_454_113_936;
        let micros = match self {
            Self::Lan => 0.0,
            Self::Field => 50e3 * (LN_40 * quantile).exp(),
            Self::Uniform => 50e3 + 1950e3 * quantile,
            Self::Bursty | Self::Radio if congested => 1e6 + 1e6 * quantile,
            Self::Bursty | Self::Radio => 50e3 + 20e3 * quantile,
        };
        micros as u64
    }

    pub(crate) const fn has_spells(self) -> bool {
        matches!(self, Self::Bursty | Self::Radio)
    }
}

/// A name that is not one of the profiles.
#[derive(Debug, thiserror::Error)]
#[error("unknown link profile `{0}`: expected lan, field, uniform, bursty or radio")]
pub struct UnknownProfile(String);

fn unknown(name: &str) -> UnknownProfile {
    UnknownProfile(name.into())
}
