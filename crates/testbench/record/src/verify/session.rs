//! Judging one session of one tree: its votes, its deadline, its reports and its setpoints.

use super::completion::Completion;
use super::room::Enclosure;
use super::timeline::SessionHistory;
use super::{Allowances, Breach, Change, Event, Faults, History, NEVER, Promise, ROUNDING_S, SessionRow};
use super::{envelopes, marks, positions, ranges};
use crate::{AFTERMATH_S, Kind, TreeAllowances};
use feederwide_central::{self as central, Optimum};
use feederwide_grid::{Conditions, Problem};
use feederwide_model::{
    Device, DeviceKind, DeviceRange, InjectionRange, Limit, Power, Resolution, STEEPEST_SLOPE, Session,
    Setpoint, Violation, tolerance,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const DEADLINE_S: f64 = tolerance::DEADLINE.as_secs_f64();

/// How long after its own deadline a bus may take to say how the session stands.
const REPORT_GRACE_S: f64 = 1.0;

/// A controller cannot tell a shorter leap of its monotonic clock from time that has passed.
const UNNOTICED_LEAP_S: f64 = 9.0;

/// Allows for the error of the central solver, as a share of the cost scale. Proved sessions leave as much unused.
const CENTRAL_ACCURACY: f64 = 5e-4;

pub fn judge(
    history: &History,
    session: Session,
    allowances: &Allowances,
    faults: &Faults,
) -> (SessionRow, Vec<Breach>) {
    let (source, own) = (history.bus_id(0), &history.sessions[&session]);
    // A session that was not committed is judged in the positions of the last that was.
    let positions = history.sessions.range(..=session).flat_map(|(_, earlier)| earlier.positions.clone());
    let positions: BTreeMap<_, _> = positions.collect();
    let real = Conditions { positions: positions.clone(), ..history.case.conditions(session).clone() };
    let whole = Problem::new(history.case.network(), history.tree, &real);
    let buses = own.provisional.iter().map(|bus| history.tree.buses.start + bus);
    let mut assumed = Conditions { positions, ..history.case.conditions_assuming(session, buses) };
    assumed.corrections.clone_from(&own.corrections);
    for order in allowances.orders() {
        super::orders::pose(history, session, order, faults, &mut assumed);
    }
    if let Some(steps) = allowances.step_mw.map(Resolution::uniform) {
        for (range, (_, device)) in assumed.ranges.iter_mut().zip(history.case.network().devices()) {
            *range = steps.reaching_a_level(device, device.within_sun(*range));
        }
    }
    let unposed = Problem::new(history.case.network(), history.tree, &assumed);
    let bids = unposed.bids(|at, device| own.terms(at, device));
    let with_bids = unposed.with_bids(&bids);
    let as_given = with_bids.problem();
    let tubes = own.allotments.iter().filter(|(_, one)| !one.is_assumed);
    let connections = ConnectionRanges {
        proved: own.ranges_of_connections(unposed, |one, _| one.span()),
        new: own.ranges_of_connections(unposed, |one, _| one.limits.into()),
        at_floors: own.ranges_of_connections(unposed, |one, device| one.limits.min(device.floors()).into()),
        planned: tubes.map(|(at, one)| (*at, bids[at].tube(one.expected_mw))).collect(),
    };
    let capped = as_given.with_caps(&own.other_caps);
    let at_fallbacks = capped.problem().without(own.left_out.iter().copied());
    let posed =
        at_fallbacks.problem().with_fixed(own.ranges.iter().map(|(&at, range)| (at, range.expected_mw)));
    let problem = posed.problem();
    let (optimum, stalled) =
        central::optimum(&problem).map_or_else(|why| (None, Some(why)), |found| (found, None));
    // What a session did without must not take it out of the figures.
    let is_exact = |optimum: &Option<Optimum>| optimum.as_ref().is_some_and(|optimum| optimum.is_exact);
    let has_assumptions = !(own.left_out.is_empty() && own.provisional.is_empty());
    let unassumed =
        if has_assumptions && !is_exact(&optimum) { central::optimum(&whole).ok().flatten() } else { None };
    let in_tree = &allowances.in_tree(source);
    let mut check = SessionCheck {
        history,
        own,
        connections,
        problem,
        session,
        allowances,
        in_tree,
        faults,
        breaches: Vec::new(),
    };
    let places = optimum.iter().flat_map(|optimum| optimum.physical.binding_at());
    let mut row = SessionRow {
        source,
        session,
        feasible: optimum.is_some() || stalled.is_some() || unassumed.is_some(),
        exact: is_exact(&optimum) || is_exact(&unassumed),
        binding: optimum.iter().flat_map(|optimum| optimum.physical.binding()).collect::<Vec<_>>().join("+"),
        binding_at: Vec::from_iter(places.map(|(_, at)| at.map(|bus| bus.to_string()).unwrap_or_default()))
            .join("+"),
        in_doubt: check.first(Kind::InDoubt).iter().filter(|&&time| time < NEVER).count(),
        left_out: own.left_out.len(),
        assumed: own.ranges.values().filter(|range| range.is_assumed).count(),
        exposed: own.exposed.len(),
        provisional: own.provisional.len(),
        certified_gap_percent: own.certified_gap.map(|share| 100.0 * share),
        exceeded: own.exceeded.len(),
        worst_excess: own.exceeded.first().map(|violation| format!("{violation:#}")),
        unproved: own.is_unproved,
        reason: own.reason.as_ref().map(|(_, reason)| reason.clone()),
        ..SessionRow::default()
    };
    check.run(optimum.as_ref(), as_given, &mut row);
    if row.decided_s.is_some() && optimum.is_none() {
        let missed = "the central solver finds no setpoints that keep the limits, although the commit does";
        let failure = stalled.map(|why| why.to_string()).or(check.keeps_limits().then(|| missed.into()));
        let infeasible =
            "the central solver finds no setpoints that keep the limits without their tolerances";
        (row.unjudged, row.cost_skipped) = (failure.is_some(), failure.or(Some(infeasible.into())));
    }
    if !own.provisional.is_empty() {
        check.check_provisional(whole, &mut row);
    }
    (row, check.breaches)
}

/// By the tree's own indices.
struct ConnectionRanges {
    /// What each may do.
    proved: BTreeMap<usize, InjectionRange>,
    /// The same once it has its new limits, and if it had only its floors.
    new: BTreeMap<usize, InjectionRange>,
    at_floors: BTreeMap<usize, InjectionRange>,
    /// What the optimum keeps room for.
    planned: BTreeMap<usize, InjectionRange>,
}

struct SessionCheck<'a> {
    history: &'a History<'a>,
    own: &'a SessionHistory,
    connections: ConnectionRanges,
    /// As it was posed: without what the session did without.
    problem: Problem<'a>,
    session: Session,
    allowances: &'a Allowances,
    in_tree: &'a TreeAllowances,
    faults: &'a Faults<'a>,
    breaches: Vec<Breach>,
}

impl SessionCheck<'_> {
    fn run(&mut self, optimum: Option<&Optimum>, as_given: Problem, row: &mut SessionRow) {
        let start_s = earliest(&self.first(Kind::Forecast));
        if start_s == NEVER {
            if !self.is_withheld() {
                self.breach(Promise::SafeFailure, "no bus received the forecast");
            }
            return;
        }
        let is_commit = |event: &Event| matches!(event.kind, Kind::Decide | Kind::Release | Kind::Apply);
        let decided_s = earliest(&self.first_where(is_commit));
        if decided_s < NEVER {
            self.check_votes(decided_s);
            self.check_bound_votes();
            row.decided_s = Some(decided_s - start_s);
            row.money = self.money();
            self.check_setpoints(optimum, row);
            self.check_marks(as_given, start_s);
            self.check_needless_marks();
            self.check_ranges(as_given.without_targets());
            self.check_new_limits(as_given.without_targets());
            [row.import_room_kw, row.export_room_kw] = self.room_kw().unwrap_or_default();
            row.curve_error_pu = self.check_curves();
            let completion = Completion::of(self.history, self.session, start_s);
            row.seconds = Some(completion.at_s(self.faults) - start_s).filter(|&seconds| seconds < NEVER);
            let floor_s = self.allowances.min_delay_s * self.history.tree.diameter as f64;
            row.floors = row.seconds.filter(|_| floor_s > 0.0).map(|seconds| seconds / floor_s);
            row.late = !row.is_on_time();
            self.check_timely(decided_s - start_s, &completion);
            self.check_first_showing(decided_s, start_s + DEADLINE_S + REPORT_GRACE_S);
        } else if !self.faults.hit_tree(self.faults.since_issue(self.session, DEADLINE_S + REPORT_GRACE_S)) {
            let (forecast, failed) = (self.first(Kind::Forecast), self.first(Kind::Failed));
            let is_silent = |bus: usize| forecast[bus] < NEVER && failed[bus] == NEVER;
            self.forbid(Promise::SafeFailure, "never reported that the session failed", is_silent);
        }
        self.check_doubts(decided_s);
        self.check_reports(start_s);
    }

    /// Only a real forecast that was held up excuses a provisional one. The promises are then about that forecast, so what the setpoints do
    /// under the `real` one is measured and not judged.
    fn check_provisional(&mut self, real: Problem, row: &mut SessionRow) {
        let (own, faults, session) = (self.own, self.faults, self.session);
        let offence = "solved on its provisional forecast, although the real one was not held up";
        let is_needless = |bus| own.provisional.contains(&bus) && !faults.held_up(session, bus);
        self.forbid(Promise::Converged, offence, is_needless);
        let Ok(setpoints) = self.committed_setpoints() else { return };
        let mut injections = Vec::new();
        for (at, ((_, device, range), setpoint)) in real.devices().zip(setpoints).enumerate() {
            let told = device.nearest(range, Power { p: setpoint.told_p(), q: setpoint.q });
            injections.push(if own.left_out.contains(&at) { device.fallback(range) } else { told });
        }
        let assessment = real.assess(&injections);
        row.real_voltage_excess_pu =
            Some(assessment.voltage_high.amount.max(assessment.voltage_low.amount).max(0.0));
        row.real_current_excess_percent = Some(100.0 * assessment.current.amount.max(0.0));
    }

    fn is_withheld(&self) -> bool {
        let has_no_rows = self.own.events.is_empty() && self.own.orders.is_empty();
        self.allowances.faults && self.allowances.withheld.contains(&self.session) && has_no_rows
    }

    /// Every bus voted for the one candidate, in time for the news to have travelled.
    fn check_votes(&mut self, decided_s: f64) {
        let applications = self.own.events.iter().filter(|event| event.kind == Kind::Apply);
        let mut candidates: Vec<Option<u64>> = applications.map(|event| event.candidate).collect();
        candidates.sort_unstable();
        candidates.dedup();
        if candidates.len() > 1 {
            self.breach(Promise::Converged, "buses applied different candidates");
        }
        let counts = |event: &Event| candidates.is_empty() || candidates.contains(&event.candidate);
        let voted = self.first_where(|event| event.kind == Kind::Converged && counts(event));
        let Allowances { min_delay_s, clock_error_s, .. } = *self.allowances;
        let is_missing = |bus: usize| voted[bus] > decided_s + clock_error_s;
        let offence = "had not recorded it as converged when it was committed";
        if self.forbid(Promise::Converged, offence, is_missing) {
            return;
        }
        let known =
            self.history.case.network().latest_arrivals(self.history.tree.buses.clone(), &voted, min_delay_s);
        let applied = self.first(Kind::Apply);
        let is_early = |bus: usize| applied[bus] < known[bus] - clock_error_s - ROUNDING_S;
        self.forbid(Promise::Converged, "applied sooner than the votes could have reached it", is_early);
    }

    /// Each bus applied the very vote of its own that went into the candidate.
    fn check_bound_votes(&mut self) {
        let mut committed = vec![None; self.history.tree.buses.len()];
        for event in &self.own.events {
            if event.kind == Kind::Converged && event.candidate.is_some() && event.vote.is_some() {
                committed[event.bus] = event.vote;
            }
        }
        let differs =
            |event: &Event| event.vote.zip(committed[event.bus]).is_some_and(|(own, chosen)| own != chosen);
        let strayed = self.first_where(|event| event.kind == Kind::Apply && differs(event));
        let offence = "applied another vote than the committed one";
        self.forbid(Promise::Recovery, offence, |bus| strayed[bus] < NEVER);
    }

    fn check_timely(&mut self, decided_after_s: f64, completion: &Completion) {
        if decided_after_s > DEADLINE_S + self.allowances.clock_error_s {
            self.breach(Promise::SafeFailure, format!("it was committed after {decided_after_s:.3} s"));
        }
        let failed = self.first(Kind::Failed);
        let offence = "reported a committed session as failed";
        self.forbid(Promise::SafeFailure, offence, |bus| failed[bus] < NEVER);
        if completion.is_late_without_cause(self.faults) {
            let detail = "it was committed, but not applied everywhere by the deadline";
            self.breach(Promise::SafeFailure, detail);
        }
    }

    /// A commit is dated at the centre's vote, and binds once a neighbour holds it. So it shows at one of them by `due_s`,
    /// unless a fault there holds it up. Then it shows as soon as the tree is calm.
    fn check_first_showing(&mut self, decided_s: f64, due_s: f64) {
        let shown_s = earliest(&self.first_where(|event| matches!(event.kind, Kind::Release | Kind::Apply)));
        if shown_s <= due_s + self.allowances.clock_error_s || shown_s == NEVER {
            return;
        }
        let centre = self.history.tree.centre - self.history.tree.buses.start;
        let keepers = self.history.neighbours(centre).chain([centre]);
        if !(self.faults.hit_near(keepers, decided_s..due_s) && self.faults.hit_tree(shown_s..shown_s)) {
            let detail = format!("it first showed {:.3} s after the centre's vote", shown_s - decided_s);
            self.breach(Promise::SafeFailure, detail);
        }
    }

    /// The committed setpoints are right. Notes their cost gap, if there is an optimum to compare with.
    fn check_setpoints(&mut self, optimum: Option<&Optimum>, row: &mut SessionRow) -> Option<()> {
        let setpoints =
            self.committed_setpoints().map_err(|detail| self.breach(Promise::Converged, detail)).ok()?;
        let problem = self.problem;
        let assessment = problem.assess(&powers(&setpoints));
        if !assessment.is_feasible() {
            self.breach(Promise::Converged, format!("limits are broken: {assessment}"));
        } else if let Some(violation) =
            self.undeclared_excess(problem.positions(), &powers(&setpoints), &BTreeSet::new())
        {
            self.breach(Promise::Converged, format!("{violation}, which is more than was declared"));
        }
        self.check_against_fallbacks(assessment.cost);
        let gap_to = |least| match self.own.is_unproved {
            true => problem.cost_gap(assessment.cost, least),
            false => problem.relative_gap(assessment.cost, least),
        };
        let mut gap = gap_to(optimum?.cost);
        row.gap_percent = Some(100.0 * gap);
        if gap > self.allowed_gap()
            && let Some(enclosure) =
                Enclosure::new(self.own, &self.connections.planned, problem, &powers(&setpoints), |range| {
                    !range.is_assumed
                })
        {
            let mut least_costs = enclosure.least_costs();
            while gap > self.allowed_gap()
                && let Some(least) = least_costs.next()
            {
                gap = gap_to(least);
                row.gap_with_room_percent.get_or_insert(100.0 * gap);
            }
        }
        if gap > self.allowed_gap() {
            self.breach(Promise::Cost, format!("the cost is {:.2}% over the optimum", 100.0 * gap));
        }
        Some(())
    }

    /// The least room that the commit leaves for import and for export, if any flow is bounded.
    fn room_kw(&self) -> Option<[Option<f64>; 2]> {
        self.problem.flow_limits().next()?;
        let state = self.problem.power_flow(&powers(&self.committed_setpoints().ok()?))?;
        let rooms = |way: usize| {
            self.problem.bounded_flows(&state).filter_map(move |(_, limit, mw)| limit.room_mw(mw)[way])
        };
        Some([0, 1].map(|way| Some(rooms(way).reduce(f64::min)? * feederwide_model::KW_PER_MW)))
    }

    /// No limit is exposed by far more than it need be.
    fn check_marks(&mut self, as_given: Problem, start_s: f64) -> Option<()> {
        if self.own.exposed.is_empty() {
            return None;
        }
        let unnarrowed = marks::unnarrowed(self.history, self.session, start_s + DEADLINE_S);
        let has_narrowed = self.own.exposed.iter().any(|mark| !unnarrowed.contains(&mark.bus));
        if !self.own.has_ranges() && has_narrowed {
            self.breach(
                Promise::Converged,
                "limits are declared to be exposed, although no device was left out",
            );
        }
        let committed = powers(&self.committed_setpoints().ok()?);
        let enclosure = Enclosure::new(self.own, &self.connections.proved, as_given, &committed, |_| true)?;
        let declared = enclosure.overstated(self.own.exposed.iter().copied(), &unnarrowed)?;
        self.breach(
            Promise::Converged,
            format!("it declares that {declared:#}, which no left-out device comes near"),
        );
        Some(())
    }

    /// No line is left to a far overload that other setpoints prevent.
    fn check_needless_marks(&mut self) -> Option<()> {
        self.own.exposed.iter().find(|mark| mark.limit == Limit::Current)?;
        let committed = powers(&self.committed_setpoints().ok()?);
        let (bus, excess) =
            Enclosure::new(self.own, &self.connections.proved, self.problem, &committed, |range| {
                !range.is_assumed
            })?
            .needless_overload()?;
        let detail = format!(
            "left-out devices can take the line to bus {bus} {:.0}% over its rating, although other setpoints protect it",
            100.0 * excess
        );
        self.breach(Promise::Converged, detail);
        Some(())
    }

    /// The limits hold for whatever the devices that were left out may do, and no curve answers that.
    fn check_ranges(&mut self, as_given: Problem) {
        let Ok(setpoints) = self.committed_setpoints() else { return };
        let of_steppers = positions::fault(self.history, self.session, self.faults);
        if let Some(fault) = ranges::fault(self.own, as_given).or(of_steppers) {
            self.breach(Promise::Converged, fault);
        }
        let (committed, corners) = (powers(&setpoints), positions::corners(self.own, as_given));
        let mut outcomes = ranges::outcomes(self.own, as_given, &committed);
        outcomes.extend(self.corners_of_connections(as_given, &committed));
        let moved = corners.iter().map(|at| as_given.with_positions(at));
        let moved =
            moved.flat_map(|problem| outcomes.iter().chain([&committed]).map(move |at| (problem, at)));
        let fault =
            outcomes.iter().map(|at| (as_given, at)).chain(moved).find_map(|(problem, injections)| {
                let injections = &ranges::short_of_collapse(self.own, problem, &committed, injections);
                let assessment = problem.assess(injections);
                let is_declared = as_given.is_best_effort() || !self.own.exposed.is_empty();
                let is_broken = match is_declared && assessment.worst_excess.is_finite() {
                    true => {
                        self.undeclared_excess(problem.positions(), injections, &self.own.exposed).is_some()
                    }
                    false => assessment.worst_excess > 1.0,
                };
                let curve = ranges::answering_curve(problem, &setpoints, injections)
                    .filter(|_| self.own.has_ranges());
                is_broken.then(|| assessment.to_string()).or(curve)
            });
        if let Some(fault) = fault {
            self.breach(
                Promise::Converged,
                format!(
                    "the proof fails for what a left-out device{} may do: {fault}",
                    if self.own.allotments.is_empty() { "" } else { " or a connection" }
                ),
            );
        }
    }

    /// No mark excuses new limits that break a limit of the network which the floors would keep.
    fn check_new_limits(&mut self, problem: Problem) -> Option<()> {
        self.own.exposed.first().filter(|_| !self.connections.new.is_empty())?;
        let committed = powers(&self.committed_setpoints().ok()?);
        let [new, at_floors] = [&self.connections.new, &self.connections.at_floors].map(|own| {
            super::room::all_ranges(self.own, own, problem, &committed, |range| !range.is_assumed)
        });
        let excess = envelopes::needless_excess(problem, &new, &at_floors)?;
        self.breach(
            Promise::Converged,
            format!("under the new limits alone {excess:#}, although the floors keep that"),
        );
        Some(())
    }

    /// Those at which the connections and the left-out devices may break a limit.
    fn corners_of_connections(&self, problem: Problem, committed: &[Power]) -> Vec<Vec<Power>> {
        let marks = self.own.exceeded.iter().chain(&self.own.exposed);
        let marks = BTreeMap::from_iter(marks.map(|one| ((one.bus, one.limit), one.tolerances())));
        let declared =
            |bus: usize, kind| f64::from(*marks.get(&(problem.sites()[bus].bus, kind)).unwrap_or(&1));
        let ranges =
            super::room::all_ranges(self.own, &self.connections.proved, problem, committed, |range| {
                !range.is_assumed
            });
        match self.connections.proved.is_empty() {
            true => Vec::new(),
            false => envelopes::suspect_corners(problem, &ranges, declared),
        }
    }

    /// Whatever gap an unproved commit admits, it must not cost more than giving no setpoints at all.
    fn check_against_fallbacks(&mut self, cost: f64) {
        if !self.own.is_unproved {
            return;
        }
        let fallbacks = self.problem.devices().map(|(_, device, range)| device.fallback(range));
        let idle = self.problem.assess(&Vec::from_iter(fallbacks));
        let gap = self.problem.cost_gap(cost, idle.cost + idle.forgiven);
        if idle.is_feasible() && idle.worst_excess <= 0.0 && gap > tolerance::COST_SHARE {
            self.breach(Promise::Cost, format!("the cost is {:.2}% over that of the fallbacks", 100.0 * gap));
        }
    }

    /// Whether the commit needs none of the limits' tolerances, and so shows that the problem has an optimum.
    fn keeps_limits(&self) -> bool {
        let committed = self.committed_setpoints().map(|setpoints| self.problem.assess(&powers(&setpoints)));
        committed.is_ok_and(|commit| commit.worst_excess <= 0.0 && commit.device.amount <= 0.0)
    }

    fn money(&self) -> Option<f64> {
        let setpoints = powers(&self.committed_setpoints().ok()?);
        Some(self.problem.cost(&setpoints, &self.problem.power_flow(&setpoints)?))
    }

    /// With best effort: the worst limit that is exceeded by more than was declared, and its tolerance.
    fn undeclared_excess(
        &self,
        positions: &positions::Positions,
        setpoints: &[Power],
        further: &BTreeSet<Violation>,
    ) -> Option<Violation> {
        let declared =
            self.own.exceeded.iter().map(|one| one.with_tolerance()).chain(further.iter().copied());
        let declared: BTreeMap<_, _> = declared.map(|one| ((one.bus, one.limit), one.tolerances())).collect();
        let mut violations = (self.problem.is_best_effort() || !further.is_empty())
            .then(|| self.problem.with_positions(positions).violations(setpoints))?
            .into_iter();
        violations.find(|one| one.tolerances() > *declared.get(&(one.bus, one.limit)).unwrap_or(&1))
    }

    /// Under the forecast, every device would rest at its proved point. Returns how far the middle of the worst curve is from it.
    fn check_curves(&mut self) -> Option<f64> {
        let (problem, setpoints) = (self.problem, self.committed_setpoints().ok()?);
        let has_curves = setpoints.iter().any(|setpoint| setpoint.slope != 0.0);
        let state = has_curves.then(|| problem.power_flow(&powers(&setpoints))).flatten();
        let mut worst_pu = None;
        let History { case, tree, .. } = self.history;
        let given = case
            .conditions_assuming(self.session, self.own.provisional.iter().map(|bus| tree.buses.start + bus));
        let given = &given.ranges[tree.devices.clone()];
        for (((bus, device, range), setpoint), given) in problem.devices().zip(setpoints).zip(given) {
            let state = state.as_ref().filter(|_| setpoint.slope != 0.0);
            let error_pu =
                state.map(|state| (problem.terminal_voltage(state, bus, device) - setpoint.v_pu).abs());
            worst_pu = worst_pu.into_iter().chain(error_pu).reduce(f64::max);
            let miss_pu = error_pu.filter(|&error| error > tolerance::CURVE_PU);
            if let Some(fault) = fault_of_cap(setpoint, device, [range, *given], self.allowances.step_mw)
                .or_else(|| fault_of_curve(setpoint, device, miss_pu))
            {
                self.breach(Promise::Converged, format!("device {} {fault}", device.id));
            }
        }
        worst_pu
    }

    /// An unproved session gives up the promised tolerance, but not the gap that it claims to have proved, nor the strict floor.
    fn allowed_gap(&self) -> f64 {
        let claimed = self.own.certified_gap.map_or(f64::INFINITY, |proved| proved + CENTRAL_ACCURACY);
        match self.own.is_unproved {
            false => tolerance::COST_SHARE,
            true if self.allowances.strict => claimed.min(tolerance::COST_SHARE),
            true => claimed,
        }
    }

    fn committed_setpoints(&self) -> Result<Vec<Setpoint>, String> {
        let devices = &self.history.case.network().devices()[self.history.tree.devices.clone()];
        let mut setpoints = vec![None; devices.len()];
        for order in &self.own.orders {
            if *setpoints[order.device].get_or_insert(order.setpoint) != order.setpoint {
                return Err(format!("device {} has two different setpoints", devices[order.device].1.id));
            }
        }
        for (at, (_, device, range)) in self.problem.devices().enumerate() {
            if let Some(p) = self.own.allotments.get(&at).map(|one| one.expected_mw) {
                setpoints[at] = Some(Power { p, q: device.q_per_p.unwrap_or(0.0) * p }.into());
            } else if self.own.left_out.contains(&at) {
                setpoints[at] = Some(device.nearest(range, Power::default()).into());
            }
        }
        let lacking =
            |at: usize| format!("the record lacks the committed setpoint of device {}", devices[at].1.id);
        setpoints.into_iter().enumerate().map(|(at, setpoint)| setpoint.ok_or_else(|| lacking(at))).collect()
    }

    /// A bus is in doubt only after voting, unless the whole tree has restarted and so may have forgotten its votes.
    fn check_doubts(&mut self, decided_s: f64) {
        let may_be_unknown = self.allowances.faults && decided_s == NEVER;
        let voted = self.first(Kind::Converged);
        let doubted = self.first_where(|event| {
            event.kind == Kind::InDoubt
                && !(may_be_unknown && self.was_out_of_touch(event))
                && !self.faults.showed_rival(event.bus, event.time_s)
        });
        let has_namesake = may_be_unknown && self.in_tree.namesakes.contains(&self.session);
        let issued_s = self.faults.since_issue(self.session, 0.0).start;
        let first_vote_s = earliest(&voted);
        let may_have_voted = |bus: usize| {
            let has_started = |&(time_s, at, change): &(f64, usize, Change)| {
                at == bus && change.is_start() && (issued_s..=doubted[bus]).contains(&time_s)
            };
            // While no bus has voted, any survivor rules out a vote for the namesake.
            has_namesake
                && first_vote_s <= doubted[bus] + self.allowances.clock_error_s
                && self.history.changes.iter().any(has_started)
        };
        let is_voteless =
            Vec::from_iter((0..voted.len()).map(|bus| voted[bus] > doubted[bus] && !may_have_voted(bus)));
        let is_voteless = |bus: usize| is_voteless[bus];
        let voteless = (0..voted.len()).filter(|&bus| is_voteless(bus));
        let Some(first_s) = voteless.map(|bus| doubted[bus]).reduce(f64::min) else { return };
        if may_be_unknown && self.have_restarted_by(0..voted.len(), first_s) {
            return;
        }
        let may_be_apart = may_be_unknown && self.in_tree.undatable.contains(&self.session);
        let is_new = |bus: usize| {
            let started_s = self.last_change(doubted[bus], Change::is_start)[bus];
            !self.has_voted(bus, started_s..issued_s) || self.have_restarted_by(bus..bus + 1, doubted[bus])
        };
        let offends =
            Vec::from_iter((0..voted.len()).map(|bus| is_voteless(bus) && !(may_be_apart && is_new(bus))));
        self.forbid(Promise::SafeFailure, "was in doubt without having voted", |bus| offends[bus]);
    }

    /// Whether a bus that says so in this `doubt` can have waited a minute, after a restart, for buses that a fault kept away.
    fn was_out_of_touch(&self, doubt: &Event) -> bool {
        doubt.is_out_of_touch && {
            let started_s = self.last_change(doubt.time_s, Change::is_start)[doubt.bus];
            let leaps = self.allowances.clock_leaps.iter().filter(|leap| {
                leap.bus == self.history.bus_id(doubt.bus)
                    && leap.by_s <= UNNOTICED_LEAP_S
                    && (started_s.max(doubt.time_s - DEADLINE_S)..=doubt.time_s).contains(&leap.at_s)
            });
            let gained_s: f64 = leaps.map(|leap| leap.by_s).sum();
            let waited_s = doubt.time_s - (DEADLINE_S - REPORT_GRACE_S - gained_s)..doubt.time_s;
            let has_voted = self.has_voted(doubt.bus, started_s..doubt.time_s - DEADLINE_S - REPORT_GRACE_S);
            // The fault that it has come back from keeps nobody away.
            let own_s = waited_s.start.max(started_s + AFTERMATH_S + REPORT_GRACE_S)..waited_s.end;
            let is_hit =
                |bus| self.faults.hit_host(bus, if bus == doubt.bus { &own_s } else { &waited_s }.clone());
            started_s.is_finite()
                && started_s <= waited_s.start
                && !has_voted
                && (0..self.history.tree.buses.len()).any(is_hit)
        }
    }

    /// In any session. A vote at the very instant of a start is the former controller's, if that stopped only then.
    fn has_voted(&self, bus: usize, span_s: Range<f64>) -> bool {
        let is_formers = |voted_s: f64| {
            let mut changes = self.history.changes.iter();
            voted_s == span_s.start
                && changes.any(|&(time_s, at, change)| (time_s, at) == (voted_s, bus) && change.is_crash())
        };
        let mut events = self.history.sessions.values().flat_map(|own| &own.events);
        events.any(|event| {
            (event.bus, event.kind) == (bus, Kind::Converged)
                && span_s.contains(&event.time_s)
                && !is_formers(event.time_s)
        })
    }

    /// Whether all these `buses` started between the date on the forecast and `until_s`.
    fn have_restarted_by(&self, mut buses: Range<usize>, until_s: f64) -> bool {
        let Allowances { period_s, first_issue_s, clock_error_s, .. } = *self.allowances;
        let known_s =
            first_issue_s.map_or(NEVER, |first_s| first_s + period_s * (f64::from(self.session.0) - 1.0));
        let backdated_s = self.in_tree.backdated_s.get(&self.session).copied().unwrap_or(0.0);
        let issued_s =
            self.history.issued_by_s(self.session, period_s).min(known_s) - backdated_s - clock_error_s;
        if self.allowances.started_s.is_some_and(|started_s| started_s >= issued_s) {
            return true;
        }
        let started = self.last_change(until_s, Change::is_start);
        let resumed = self.last_change(until_s, |change| change == Change::Resumed);
        let paused = self.last_change(until_s, Change::is_crash);
        // A bus that is paused before it has caught up stamps its boot only afterwards. A vote in that pause is a former copy's.
        let votes = self
            .history
            .sessions
            .values()
            .flat_map(|own| &own.events)
            .filter(|event| event.kind == Kind::Converged);
        let had_voted = |bus: usize| {
            votes.clone().any(|vote| {
                vote.bus == bus && (started[bus]..=paused[bus].min(resumed[bus])).contains(&vote.time_s)
            })
        };
        buses.all(|bus| started[bus] >= issued_s || (resumed[bus] >= issued_s && !had_voted(bus)))
    }

    /// Every bus said how the session stood within 60 s of taking it up, unless it was stopped. So did one that took it up again.
    fn check_reports(&mut self, start_s: f64) {
        let forecasts = self.own.events.iter().filter(|event| event.kind == Kind::Forecast);
        let provisional = self.own.provisional.iter().map(|&bus| (bus, start_s));
        let spoke = self.first_where(|event| {
            matches!(event.kind, Kind::Release | Kind::Apply | Kind::Failed | Kind::InDoubt)
        });
        let mut is_silent = vec![false; spoke.len()];
        for (bus, began_s) in forecasts.map(|event| (event.bus, event.time_s)).chain(provisional) {
            is_silent[bus] |=
                spoke[bus] > began_s + DEADLINE_S && spoke[bus] > self.report_due_s(bus, began_s);
        }
        self.forbid(Promise::SafeFailure, "was up and reported nothing by the deadline", |bus| {
            is_silent[bus]
        });
    }

    /// A pause only puts the report off until the bus wakes. A controller that is stopped before then owes none.
    /// A start shows that only if the record has the crash, or a fault can have kept that out of it.
    fn report_due_s(&self, bus: usize, began_s: f64) -> f64 {
        let mut due_s = self.allowances.due_s(self.history.bus_id(bus), began_s, DEADLINE_S + REPORT_GRACE_S);
        let mut is_down = false;
        for &(time_s, _, change) in self.history.changes.iter().filter(|&&(_, at, _)| at == bus) {
            if time_s > due_s && !is_down {
                break;
            }
            match change {
                Change::Paused => {}
                Change::Resumed => due_s = due_s.max(time_s + REPORT_GRACE_S),
                _ if change.is_start() && !is_down && !self.faults.hit_host(bus, began_s..time_s) => {}
                _ if time_s > began_s || (time_s == began_s && change.is_crash()) => return NEVER,
                _ => {}
            }
            is_down = change.is_crash();
        }
        if is_down { NEVER } else { due_s }
    }

    /// For each bus, when it first did something of a kind.
    fn first(&self, kind: Kind) -> Vec<f64> {
        self.first_where(|event| event.kind == kind)
    }

    fn first_where(&self, counts: impl Fn(&Event) -> bool) -> Vec<f64> {
        self.history.first_where(self.session, counts)
    }

    /// For each bus, its last crash or restart that `counts`, up to a time; minus infinity if there is none.
    fn last_change(&self, until_s: f64, counts: fn(Change) -> bool) -> Vec<f64> {
        let mut times = vec![f64::NEG_INFINITY; self.history.tree.buses.len()];
        let changes = self.history.changes.iter().take_while(|&&(time_s, ..)| time_s <= until_s);
        changes.filter(|&&(.., change)| counts(change)).for_each(|&(time_s, bus, _)| times[bus] = time_s);
        times
    }

    /// Notes one breach for all the buses that offend, and says whether any does.
    fn forbid(&mut self, promise: Promise, offence: &str, offends: impl Fn(usize) -> bool) -> bool {
        let mut offenders = (0..self.history.tree.buses.len()).filter(|&bus| offends(bus));
        let Some(first) = offenders.next() else { return false };
        let others = match offenders.count() {
            0 => String::new(),
            count => format!(", like {count} more,"),
        };
        self.breach(promise, format!("bus {}{others} {offence}", self.history.bus_id(first)));
        true
    }

    fn breach(&mut self, promise: Promise, detail: impl Into<String>) {
        self.breaches.push(self.history.breach(promise, self.session, detail.into()));
    }
}

fn powers(setpoints: &[Setpoint]) -> Vec<Power> {
    setpoints.iter().map(|setpoint| setpoint.power()).collect()
}

/// What is wrong with the cap of a setpoint. The `given` range is the forecast's, which the `posed` one cuts to the sun.
fn fault_of_cap(
    setpoint: Setpoint,
    device: &Device,
    [posed, given]: [DeviceRange; 2],
    step_mw: Option<f64>,
) -> Option<String> {
    let cap = setpoint.cap?;
    // Only the level above its sun lets a plant reach a range that holds none.
    let is_next_level = step_mw.is_some_and(|step_mw| {
        let level = (posed.p_min / step_mw).ceil() * step_mw;
        device.kind == DeviceKind::Solar
            && posed.p_max == posed.p_ref
            && level > posed.p_max
            && (cap - level).abs() <= tolerance::DEVICE_MW
    });
    let rests_at_p = (cap.min(posed.p_ref) - setpoint.p).abs() <= tolerance::DEVICE_MW;
    if !(rests_at_p && (device.may_be_uncapped(posed) || is_next_level)) {
        return Some("has a cap that does not hold it at the proved point".to_owned());
    }
    let is_above_bound = given.p_max > given.p_ref && cap > given.p_max + tolerance::DEVICE_MW;
    (is_above_bound && !is_next_level).then(|| "has a cap above its forecast's p_max".to_owned())
}

/// What is wrong with the curve of a setpoint, which may have been found to miss by `miss_pu`.
fn fault_of_curve(setpoint: Setpoint, device: &Device, miss_pu: Option<f64>) -> Option<String> {
    let steepest = if device.has_curve() { STEEPEST_SLOPE * device.s_max_mva } else { 0.0 };
    if !(0.0..=steepest + tolerance::DEVICE_MW).contains(&setpoint.slope) {
        Some("has a slope that it cannot follow".to_owned())
    } else {
        miss_pu.map(|miss_pu| format!("has a curve that misses the proved point by {miss_pu:.4} pu"))
    }
}

fn earliest(times: &[f64]) -> f64 {
    times.iter().copied().fold(NEVER, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_model::ControlMode;

    #[test]
    fn a_cap_above_the_sun_keeps_to_p_max_or_is_the_only_level_that_serves() {
        let case = generate(&Recipe { buses: 30, depth: 5, sessions: 1, ..Recipe::default() }).unwrap();
        let plant = case.network().devices().iter().find(|(_, one)| one.kind == DeviceKind::Solar).unwrap().1;
        let passes = |control, [p_min, p_max]: [f64; 2], cap, step_mw| {
            let (device, given) = (Device { control, ..plant }, DeviceRange { p_ref: 0.0025, p_min, p_max });
            let setpoint = Setpoint { cap: Some(cap), ..Power { p: 0.0025, q: 0.0 }.into() };
            fault_of_cap(setpoint, &device, [device.within_sun(given), given], step_mw).is_none()
        };
        assert!(passes(ControlMode::Curve, [0.0, 0.0025], 0.005, None));
        assert!(passes(ControlMode::Curve, [0.0, 0.004], 0.004, None));
        assert!(!passes(ControlMode::Curve, [0.0, 0.004], 0.005, None));
        assert!(passes(plant.control, [0.0025; 2], 0.003, Some(0.001)));
        assert!(!passes(plant.control, [0.0025; 2], 0.0034, Some(0.001)));
        assert!(!passes(plant.control, [0.0, 0.0025], 0.003, Some(0.001)));
    }
}
