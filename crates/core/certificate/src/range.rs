//! Proves the limits of a balanced feeder for all that the devices which cannot be commanded may do.
//!
//! A summary with such a device behind it carries a second primal half, the *range half*, and so does one from a bus that
//! expects them to move it. Where a side has none, its main half stands in, which holds for fewer voltages or flows.
//! `docs/develop/certificate-limits.md` has the mathematics.

use crate::contents::{Contents, Halves};
use crate::plane::Disc;
use crate::primal::{Downstream, Upstream};
use crate::wire::{Reader, Writer};
use crate::{Frozen, Obstacle, Summary};
use feederwide_model::Port;

#[expect(clippy::large_enum_variant, reason = "it lives on the stack for one call")]
pub enum RangeHalf {
    Downstream(Downstream),
    Upstream(Upstream),
}

impl RangeHalf {
    /// Nothing if the main half says as much. `main` is the bus with its subtrees, at the expected point.
    pub fn prove(
        own: &Frozen,
        main: &Downstream,
        heard: &[(Port, Summary)],
        towards: Option<Port>,
    ) -> Result<Option<Self>, Obstacle> {
        let has_heard_one = heard.iter().any(|(_, summary)| Contents::has_range_half(summary));
        if own.ranges.is_empty() && own.spread.is_none() && !has_heard_one {
            return Ok(None);
        }
        let for_ranges =
            |obstacle| if obstacle == Obstacle::Residual { Obstacle::WideRanges } else { obstacle };
        Self::prove_apart(own, main, heard, towards).map_err(for_ranges)
    }

    fn prove_apart(
        own: &Frozen,
        main: &Downstream,
        heard: &[(Port, Summary)],
        towards: Option<Port>,
    ) -> Result<Option<Self>, Obstacle> {
        let (rest, upstream) = Self::gather(own, heard).ok_or(Obstacle::Residual)?;
        // What flows on from here is still as the solver estimates it.
        let mut own = *own;
        let [middle, expected] = [&rest, main].map(|side| side.flow_at(own.estimate.v));
        own.estimate.inflow.p += middle.p - expected.p;
        own.estimate.inflow.q += middle.q - expected.q;
        let outflow = towards.is_none().then_some(Disc::ORIGIN);
        Ok(match (&own.site.line, upstream) {
            (Some(line), Some(upstream)) => {
                Some(Self::Upstream(upstream.across(line, &rest, &own, outflow)?.0))
            }
            (Some(line), None) => Some(Self::Downstream(rest.across(line, &own)?.0)),
            // No flow moves the source's voltage, so its feeders' ranges do not reach each other, unless their sum is bounded.
            (None, _) => {
                let half = Upstream::source(&own, &rest, outflow)?;
                own.forecast.flow_limit.map(|_| Self::Upstream(half))
            }
        })
    }

    /// The bus with the subtrees that it has `heard`, and anything upstream.
    pub fn gather(own: &Frozen, heard: &[(Port, Summary)]) -> Option<(Downstream, Option<Upstream>)> {
        let (mut rest, mut upstream) = (Downstream::own_range(own), None);
        for (_, summary) in heard {
            match Self::heard(summary)? {
                Self::Downstream(half) => rest.join(&half),
                Self::Upstream(half) => upstream = Some(half),
            }
        }
        Some((rest, upstream))
    }

    fn heard(summary: &Summary) -> Option<Self> {
        let Contents { halves, range, .. } = Contents::of(summary)?;
        Some(range.unwrap_or(match halves {
            Halves::Downstream(half, _) => Self::Downstream(half),
            Halves::Upstream(half, _) => Self::Upstream(half),
        }))
    }

    pub fn write(&self, out: &mut Writer) {
        match self {
            Self::Downstream(half) => half.write_range(out),
            Self::Upstream(half) => half.write_range(out),
        }
    }

    /// It has the direction of the summary's other `halves`.
    pub fn read(input: &mut Reader, halves: &Halves) -> Option<Self> {
        match halves {
            Halves::Downstream(..) => Downstream::read_range(input).map(Self::Downstream),
            Halves::Upstream(..) => Upstream::read_range(input).map(Self::Upstream),
        }
    }
}
