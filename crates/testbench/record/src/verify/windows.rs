//! The room of ratings whose flow the ranges can reverse, by exact power flows at corners of those.

use super::room::corner;
use feederwide_grid::{PowerFlow, Problem, Room};
use feederwide_model::{InjectionRange, Limit, Power};

/// A rating may keep its room as a window if the ranges can move its flow one way by this share of it.
const REVERSING_SHARE: f64 = 0.7;
/// A commit has its window if it misses that by no more than this share of the rating...
const MISSED_SHARE: f64 = 0.05;
/// ...and is credited with the part that it has, up to this share.
const PARTLY_MISSED_SHARE: f64 = 0.55;

/// What the ranges can do to one rated line. Each pair is for import, and for export.
#[derive(Clone, Copy, Debug)]
pub struct Reversal {
    /// The one in which they move its flow the farther.
    way: usize,
    rating: f64,
    /// The real power that one pu of current on each phase carries.
    mw_per_pu: f64,
    /// At the expected point, in that way.
    flow_mw: f64,
    current: f64,
    /// The greatest current at the corners that lead each way.
    reached: [f64; 2],
    /// How far the flow can go, from one end to the other.
    width_mw: f64,
}

/// One for each bus whose line has one, beside these `setpoints`.
pub fn reversals(
    problem: Problem,
    setpoints: &[Power],
    ranges: &[InjectionRange],
) -> Option<Vec<Option<Reversal>>> {
    let expected = problem.power_flow(setpoints)?;
    let ends = |p: f64| -> Option<Vec<PowerFlow>> {
        [0.0, 1.0, -1.0].into_iter().map(|q| problem.power_flow(&corner(ranges, Power { p, q }))).collect()
    };
    let ends = [ends(-1.0)?, ends(1.0)?];
    let of_bus = |bus: usize| {
        let site = problem.limited_site(bus);
        let (rating, flow_mw) = (site.line?.i_max_pu?, problem.arriving_mw(&expected, bus));
        let mw_per_pu =
            expected.v[bus].sqrt() * site.wiring.as_ref().map_or(1, |own| own.phases.count()) as f64;
        let swings_mw = [0, 1].map(|way| (problem.arriving_mw(&ends[way][0], bus) - flow_mw).abs());
        let way = usize::from(swings_mw[1] > swings_mw[0]);
        (swings_mw[way] > REVERSING_SHARE * rating * mw_per_pu).then(|| Reversal {
            way,
            rating,
            mw_per_pu,
            flow_mw: if way == 0 { flow_mw } else { -flow_mw },
            current: expected.l[bus].sqrt(),
            reached: [0, 1].map(|way| ends[way].iter().map(|end| end.l[bus].sqrt()).fold(0.0, f64::max)),
            width_mw: swings_mw[0] + swings_mw[1],
        })
    };
    Some((0..problem.sites().len()).map(of_bus).collect())
}

impl Reversal {
    /// By what share of its rating the ranges can overload the line that way.
    pub fn excess(&self) -> f64 {
        self.reached[self.way] / self.rating - 1.0
    }

    /// Whether the commit has about all of its window.
    pub fn is_kept(&self) -> bool {
        self.excess() < MISSED_SHARE
    }

    /// Whether it has a part that is worth credit.
    pub fn is_partly_kept(&self) -> bool {
        self.excess() < PARTLY_MISSED_SHARE
    }

    /// Whether any flow could have it.
    pub fn may_fit(&self) -> bool {
        self.width_mw < 2.0 * self.rating * self.mw_per_pu
    }

    /// By how much the flow must change for that, as power that arrives.
    pub fn needed_mw(&self) -> f64 {
        self.excess() * self.rating * self.mw_per_pu * if self.way == 0 { -1.0 } else { 1.0 }
    }

    /// Puts the window in the place of the rating's own `room`. It takes the flow at most so many `tolerances` from the commit's.
    pub fn keep_in(&self, room: &mut Room, tolerances: f64) {
        let back = self.excess().min(tolerances * Limit::Current.tolerance());
        room.window_mw[self.way] = Some(self.flow_mw - back * self.rating * self.mw_per_pu);
        let other_way = (self.reached[1 - self.way].min(self.rating) - self.current).max(0.0);
        room.legs_pu.iter_mut().for_each(|leg| leg[Limit::Current as usize] = other_way);
    }
}
