//! Proves the limits again for devices that may inject less than their frozen setpoints.
//!
//! Such a device is an inverter that is out of reach, and may or may not keep its cap, or a load that may or may not keep
//! to a limit. A shortfall can be negative. A summary with one behind it carries further primal halves, of
//! which the centre needs one. Where a side has none, its main half stands in.

use crate::contents::{Contents, Halves};
use crate::plane::{Disc, Vec2, vector};
use crate::primal::{Downstream, Upstream};
use crate::wire::{Reader, Writer};
use crate::{Frozen, Obstacle, Summary};
use feederwide_model::Port;

/// Which of the devices' injections a primal half holds for.
#[derive(Clone, Copy, PartialEq)]
enum Cover {
    /// The only such device falls short. With the main half that is every case, and it is as tight as that one.
    Single,
    /// Each injects anything between its two values. The errors that this takes can spoil a limit that binds.
    Any,
}

const COVERS: [Cover; 2] = [Cover::Single, Cover::Any];

#[expect(clippy::large_enum_variant, reason = "it lives on the stack for one call")]
enum Half {
    Downstream(Downstream),
    Upstream(Upstream),
}

/// A half for each of the [`COVERS`] that could be proved.
pub struct Shortfalls([Option<Half>; 2]);

impl Shortfalls {
    /// Nothing unless the bus or a side that it has `heard` has such a device. `main` is the bus with its subtrees, as frozen.
    pub fn prove(
        own: &Frozen,
        main: &Downstream,
        heard: &[(Port, Summary)],
        towards: Option<Port>,
    ) -> Result<Option<Self>, Obstacle> {
        let sides = heard.iter().filter(|(_, summary)| Contents::has_shortfalls(summary)).count();
        let count = own.shortfalls.len() + sides;
        if count == 0 {
            return Ok(None);
        }
        let half = |cover| match cover {
            Cover::Single if count > 1 => Err(Obstacle::Residual),
            _ => Half::prove(cover, own, main, heard, towards),
        };
        match COVERS.map(half) {
            [Err(_), Err(obstacle)] => Err(obstacle),
            halves => Ok(Some(Self(halves.map(Result::ok)))),
        }
    }

    pub fn write(&self, out: &mut Writer) {
        for half in &self.0 {
            match half {
                None => out.byte(0),
                Some(Half::Downstream(half)) => {
                    out.byte(1 + u8::from(half.has_charge()));
                    half.write_finely(out);
                }
                Some(Half::Upstream(half)) => {
                    out.byte(3);
                    half.write(out);
                }
            }
        }
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let mut half = || match input.byte()? {
            0 => Some(None),
            kind @ (1 | 2) => Some(Some(Half::Downstream(Downstream::read_finely(input, kind == 2)?))),
            3 => Some(Some(Half::Upstream(Upstream::read(input)?))),
            _ => None,
        };
        Some(Self([half()?, half()?]))
    }
}

impl Half {
    fn prove(
        cover: Cover,
        own: &Frozen,
        main: &Downstream,
        heard: &[(Port, Summary)],
        towards: Option<Port>,
    ) -> Result<Self, Obstacle> {
        let each = || own.shortfalls.iter().map(|&(_, shortfall)| vector(shortfall));
        let mut rest = match cover {
            Cover::Single => Downstream::disturbed(own, each().sum(), Vec2::zeros()),
            Cover::Any => {
                let spread: Vec2 = each().map(|shortfall| shortfall.abs()).sum();
                Downstream::disturbed(own, each().sum::<Vec2>() / 2.0, spread / 2.0)
            }
        };
        let mut upstream = None;
        for (port, summary) in heard {
            match (Self::heard(cover, summary), own.site.parent_port() == Some(*port)) {
                (Some(Self::Downstream(half)), false) => rest.join(&half),
                (Some(Self::Upstream(half)), true) => upstream = Some(half),
                _ => return Err(Obstacle::Residual),
            }
        }
        // What flows on from here is still as the solver estimates it.
        let mut own = *own;
        let [now, frozen] = [&rest, main].map(|side| side.flow_at(own.estimate.v));
        own.estimate.inflow.p += now.p - frozen.p;
        own.estimate.inflow.q += now.q - frozen.q;
        let outflow = towards.is_none().then_some(Disc::ORIGIN);
        Ok(match (&own.site.line, upstream) {
            (Some(line), Some(upstream)) => Self::Upstream(upstream.across(line, &rest, &own, outflow)?.0),
            (Some(line), None) => Self::Downstream(rest.across(line, &own)?.0),
            (None, _) => Self::Upstream(Upstream::source(&own, &rest, outflow)?),
        })
    }

    fn heard(cover: Cover, summary: &Summary) -> Option<Self> {
        let Contents { halves, shortfalls, .. } = Contents::of(summary)?;
        match (shortfalls, halves) {
            (Some(Shortfalls(mut halves)), _) => halves[cover as usize].take(),
            (None, Halves::Downstream(half, _)) => Some(Self::Downstream(half)),
            (None, Halves::Upstream(half, _)) => Some(Self::Upstream(half)),
        }
    }
}
