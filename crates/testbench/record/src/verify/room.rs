//! How much room a commit's ranges need, by an enclosure of the power flow that shares nothing with the controllers' estimates.
//!
//! That judges the cost of a commit which keeps room, and the excesses that it declares where it keeps none.

use super::timeline::SessionHistory;
use super::windows::{Reversal, reversals};
use super::{positions, wide};
use crate::RecordedRange;
use feederwide_central as central;
use feederwide_grid::{LegExtremes, Problem, Room};
use feederwide_model::{BusId, FlowLimit, InjectionRange, Limit, Power, Reach, Violation, tolerance};
use std::collections::{BTreeMap, BTreeSet};

/// A vote's estimate of the room that it leaves may be off by so many tolerances.
const ESTIMATE_TOLERANCES: f64 = 2.0;

/// A limit that no device can move would leave the central solver no interior without the first of these shares of a tolerance.
/// Where the room pins several limits at once, it may need the others. Each only lowers the optimum.
const SLACKS: [f64; 3] = [0.02, 0.2, 0.6];

/// A declared excess is far too loose if it is beyond the enclosure by a vote's residual, and this share of its phasor's width...
const LOOSE_SHARE: f64 = 0.5;
/// ...and this much more of it for each pu of its voltage's width.
const LOOSE_SHARE_PER_PU: f64 = 12.0;
/// A vote's region of voltages may reach this much further, and so many times the width.
const REGION_PU: f64 = 0.12;
const REGION_WIDTHS: f64 = 2.0;

/// Other setpoints are sought for a line that the ranges can take this share beyond its rating.
const NEEDLESS_SHARE: f64 = 0.1;

/// Reactive power moves a flow only through the losses, and may do so either way.
const REACTIVE_WEIGHTS: [f64; 3] = [0.0, -0.01, 0.01];

/// The injections that lie farthest in this `direction` within their `ranges`.
pub fn corner(ranges: &[InjectionRange], direction: Power) -> Vec<Power> {
    let farthest = |range: &InjectionRange| {
        let steps = range.steps_from(range.expected);
        (steps.filter(|step| step.p * direction.p + step.q * direction.q > 0.0))
            .fold(range.expected, |at, step| Power { p: at.p + step.p, q: at.q + step.q })
    };
    ranges.iter().map(farthest).collect()
}

/// One for each device: those of a session that `count`, those of its `connections`, and otherwise its `committed` setpoints.
pub fn all_ranges(
    own: &SessionHistory,
    connections: &BTreeMap<usize, InjectionRange>,
    problem: Problem,
    committed: &[Power],
    count: fn(&RecordedRange) -> bool,
) -> Vec<InjectionRange> {
    let range = |(at, (_, device, _))| {
        let left_out = own.ranges.get(&at).filter(|range| count(range)).map(|range| range.of(device));
        left_out.or(connections.get(&at).copied()).unwrap_or(InjectionRange::point(committed[at]))
    };
    problem.devices().enumerate().map(range).collect()
}

pub struct Enclosure<'a> {
    problem: Problem<'a>,
    ranges: Vec<InjectionRange>,
    committed: Vec<Power>,
    buses: Vec<Vec<LegExtremes>>,
    /// Of each bus's voltages, as they bear on its marks. Infinite on a feeder whose ranges are enclosed only in part.
    widths_pu: Vec<f64>,
    /// For each bus, or for none.
    reversals: Vec<Option<Reversal>>,
    /// By how much each bus's bounded flow rises, and falls, in exact power flows at corners of the ranges.
    flows_mw: Vec<[f64; 2]>,
    /// The bounded flows at the expected point, by their buses.
    bounded: BTreeMap<BusId, (FlowLimit, f64)>,
}

impl<'a> Enclosure<'a> {
    /// Of those ranges of a session that `count`, beside its `committed` setpoints. Nothing without ranges, or near collapse.
    pub fn new(
        own: &SessionHistory,
        connections: &BTreeMap<usize, InjectionRange>,
        problem: Problem<'a>,
        committed: &[Power],
        count: fn(&RecordedRange) -> bool,
    ) -> Option<Self> {
        let corners = positions::corners(own, problem);
        let whole = own.has_ranges().then(|| all_ranges(own, connections, problem, committed, count))?;
        let (ranges, buses) = wide::MOST_SWINGS_PU.into_iter().find_map(|most_pu| {
            let ranges = wide::shrunk(problem, &whole, most_pu);
            positions::enclose_legs(problem, &ranges, &corners).map(|buses| (ranges, buses))
        })?;
        let mut widths_pu =
            Vec::from_iter(buses.iter().map(|legs| legs.iter().map(|leg| leg.width[0]).fold(0.0, f64::max)));
        for ((bus, ..), _) in
            problem.devices().zip(whole.iter().zip(&ranges)).filter(|(_, (whole, part))| whole != part)
        {
            widths_pu[bus] = f64::INFINITY;
        }
        let widths_pu = wide::with_those_of_feeders(problem, widths_pu);
        let flows_at = |problem: Problem, injections: &[Power]| -> BTreeMap<_, _> {
            let state = problem.flow_limits().next().and_then(|_| problem.power_flow(injections));
            let flows = state.iter().flat_map(|state| problem.bounded_flows(state));
            flows.map(|(bus, limit, mw)| (bus, (limit, mw))).collect()
        };
        let bounded = flows_at(problem, committed);
        let swings_mw = |bus: BusId| {
            let Some(&(_, expected_mw)) = bounded.get(&bus) else { return [0.0; 2] };
            [1.0, -1.0].map(|sign| {
                let ends = REACTIVE_WEIGHTS.map(|q| corner(&ranges, Power { p: -sign, q }));
                let problems = corners.iter().map(|at| problem.with_positions(at)).chain([problem]);
                let flows = problems.flat_map(|problem| ends.iter().map(move |at| flows_at(problem, at)));
                flows.filter_map(|flows| Some(sign * (flows.get(&bus)?.1 - expected_mw))).fold(0.0, f64::max)
            })
        };
        let flows_mw = problem.sites().iter().map(|site| swings_mw(site.bus)).collect();
        let reversals = reversals(problem, committed, &ranges).unwrap_or_default();
        Some(Self {
            widths_pu,
            problem,
            ranges,
            committed: committed.to_vec(),
            flows_mw,
            bounded,
            buses,
            reversals,
        })
    }

    /// The least costs of setpoints that keep room for the ranges wherever the commit does: exactly, and then as its votes may
    /// have estimated. Any windows that it keeps are tried first. Each is solved for only if it is asked for.
    pub fn least_costs(&self) -> impl Iterator<Item = f64> {
        let has_windows = self.reversals.iter().flatten().any(Reversal::is_partly_kept);
        let kinds = [true, false].into_iter().filter(move |with_windows| has_windows || !with_windows);
        kinds
            .flat_map(|with_windows| [0.0, ESTIMATE_TOLERANCES].map(|tolerances| (with_windows, tolerances)))
            .filter_map(|(with_windows, tolerances)| {
                SLACKS.into_iter().find_map(|slack| {
                    let room = self.rooms(tolerances, slack, with_windows);
                    Some(central::optimum(&self.problem.with_room(&room)).ok()??.cost)
                })
            })
    }

    /// The room of each bus, as far as the commit leaves it.
    fn rooms(&self, tolerances: f64, slack: f64, with_windows: bool) -> Vec<Room> {
        let mut rooms = Vec::from_iter((0..self.buses.len()).map(|bus| self.room(bus, tolerances, slack)));
        for (room, reversal) in rooms.iter_mut().zip(&self.reversals) {
            if let Some(reversal) = reversal.filter(|own| with_windows && own.is_partly_kept()) {
                reversal.keep_in(room, tolerances - slack);
            }
        }
        rooms
    }

    /// A line that the ranges can overload by far, although other setpoints keep its rating throughout and take no other limit
    /// further. Gives its bus, and the share by which it is overloaded. Only the worst that may have such setpoints is tried.
    pub fn needless_overload(&self) -> Option<(BusId, f64)> {
        let movable_mw = self.movable_mw();
        let may_be_needless = |&(bus, own): &(usize, Reversal)| {
            own.excess() > NEEDLESS_SHARE
                && self.widths_pu[bus].is_finite()
                && own.may_fit()
                && (movable_mw[bus][0]..movable_mw[bus][1]).contains(&own.needed_mw())
        };
        let all = self.reversals.iter().enumerate().filter_map(|(bus, own)| Some((bus, (*own)?)));
        let (bus, worst) =
            all.filter(may_be_needless).max_by(|a, b| a.1.excess().total_cmp(&b.1.excess()))?;
        let mut rooms = self.rooms(0.0, SLACKS[1], true);
        worst.keep_in(&mut rooms[bus], f64::INFINITY);
        let other =
            central::optimum(&self.problem.with_room(&rooms)).ok()?.filter(|found| found.is_exact)?.setpoints;
        let moved = |(range, &at): (&InjectionRange, &Power)| {
            if range.is_point() { InjectionRange::point(at) } else { *range }
        };
        let ranges = Vec::from_iter(self.ranges.iter().zip(&other).map(moved));
        let is_cured = reversals(self.problem, &other, &ranges)?[bus].is_none_or(|own| own.is_kept());
        let excesses = |ranges: &[InjectionRange]| self.problem.enclose(ranges);
        let is_no_worse = (excesses(&ranges)?.iter().zip(excesses(&self.ranges)?))
            .all(|(after, before)| after.tolerances <= before.tolerances.max(1.0) + ESTIMATE_TOLERANCES);
        (is_cured && is_no_worse).then(|| (self.problem.sites()[bus].bus, worst.excess()))
    }

    /// For each bus, the least and the most that the devices at and beyond it could add to the real power that arrives.
    fn movable_mw(&self) -> Vec<[f64; 2]> {
        let mut movable = vec![[0.0; 2]; self.buses.len()];
        for ((bus, _, range), at) in self.problem.devices().zip(&self.committed) {
            movable[bus] = [movable[bus][0] + at.p - range.p_max, movable[bus][1] + at.p - range.p_min];
        }
        for (bus, parent, _) in self.problem.lines().rev() {
            movable[parent] = [0, 1].map(|end| movable[parent][end] + movable[bus][end]);
        }
        movable
    }

    /// What the ranges need at one `bus`, up to so many `tolerances` more than the commit leaves, less some `slack`.
    fn room(&self, bus: usize, tolerances: f64, slack: f64) -> Room {
        let (site, mut room) =
            (self.problem.limited_site(bus), Room { flow_mw: self.flows_mw[bus], ..Room::default() });
        for cost in Limit::ALL.into_iter().filter_map(|kind| site.limit_cost(kind)) {
            for LegExtremes { leg, expected, worst, .. } in &self.buses[bus] {
                let (kind, edge) = (cost.kind as usize, cost.bound(Reach::InMargin, tolerances));
                let [needed, left] = [worst[kind], edge].map(|end| cost.kind.sign() * (end - expected[kind]));
                // A commit that uses the tolerance of one limit of a voltage can leave more than the whole band for the other.
                let own = &mut room.legs_pu[leg.place()];
                let left = match cost.kind {
                    Limit::Current => left,
                    _ => left.min(site.v_max_pu - site.v_min_pu - own[0] - own[1]),
                };
                own[kind] = needed.min(left - slack * cost.kind.tolerance() * cost.limit.at).max(0.0);
            }
        }
        if let Some(&(limit, flow_mw)) = self.bounded.get(&self.problem.sites()[bus].bus) {
            for bound in limit.bounds().filter(|bound| !bound.is_target) {
                let needed_mw = &mut room.flow_mw[usize::from(bound.kind == Limit::Export)];
                *needed_mw = needed_mw
                    .min((tolerances - slack) * bound.tolerance_mw - bound.excess_mw(flow_mw))
                    .max(0.0);
            }
            // Likewise for the window between two bounds.
            if let Some((import_mw, export_mw)) = limit.import_max_mw.zip(limit.export_max_mw) {
                let slack_mw = limit.bounds().map(|bound| slack * bound.tolerance_mw).fold(0.0, f64::max);
                let overlap_mw = room.flow_mw[0] + room.flow_mw[1] + slack_mw - import_mw - export_mw;
                let greater = &mut room.flow_mw[usize::from(room.flow_mw[1] > room.flow_mw[0])];
                *greater = (*greater - overlap_mw.max(0.0)).max(0.0);
            }
        }
        room
    }

    fn overstates_flow(&self, bus: usize, declared: Violation) -> bool {
        let Some(&(limit, flow_mw)) = self.bounded.get(&declared.bus) else { return true };
        let swing_mw = self.flows_mw[bus][usize::from(declared.limit == Limit::Export)];
        limit.bounds().filter(|bound| bound.kind == declared.limit && !bound.is_target).all(|bound| {
            let residual_mw = tolerance::RESIDUAL_PU / tolerance::VOLTAGE_PU
                * bound.tolerance_mw.max(bound.kind.tolerance());
            declared.excess() > bound.excess_mw(flow_mw) + (1.0 + LOOSE_SHARE) * swing_mw + residual_mw
        })
    }

    /// For each bus, the ratings and the loads at and beyond it.
    fn sizes_mva(&self) -> Vec<f64> {
        let mut sizes = Vec::from_iter(self.problem.loads().iter().map(|load| load.p.hypot(load.q)));
        self.problem.devices().for_each(|(bus, device, _)| sizes[bus] += device.s_max_mva);
        self.problem.lines().rev().for_each(|(bus, parent, _)| sizes[parent] += sizes[bus]);
        sizes
    }

    /// One of the `exposed` limits that the ranges cannot take nearly as far as is declared. The marks of buses that are
    /// `unnarrowed` may cover their votes' whole regions.
    pub fn overstated(
        &self,
        exposed: impl IntoIterator<Item = Violation>,
        unnarrowed: &BTreeSet<BusId>,
    ) -> Option<Violation> {
        let sizes_mva = self.sizes_mva();
        let places = BTreeMap::from_iter(self.problem.sites().iter().map(|site| site.bus).zip(0..));
        exposed.into_iter().filter(|mark| self.widths_pu[places[&mark.bus]].is_finite()).find(|declared| {
            let (bus, kind) = (places[&declared.bus], declared.limit);
            let Some(cost) = self.problem.limited_site(bus).limit_cost(kind) else {
                return self.overstates_flow(bus, *declared);
            };
            let widest_pu = self.widths_pu[bus];
            // A mark that takes a voltage to 0 says only that no floor was proved under it.
            let excess = declared.excess().min(if kind == Limit::VoltageLow {
                cost.limit.at / 2.0
            } else {
                f64::INFINITY
            });
            let residual = tolerance::RESIDUAL_PU / tolerance::VOLTAGE_PU * kind.tolerance();
            let of_region = match kind {
                _ if !unnarrowed.contains(&declared.bus) => 0.0,
                Limit::Current => sizes_mva[bus],
                _ => REGION_PU + REGION_WIDTHS * widest_pu,
            };
            self.buses[bus].iter().all(|LegExtremes { worst, width, .. }| {
                let loosely =
                    of_region + (LOOSE_SHARE + LOOSE_SHARE_PER_PU * widest_pu) * width[kind as usize];
                excess > kind.excess(cost.limit.at, worst[kind as usize] + kind.sign() * loosely) + residual
            })
        })
    }
}
