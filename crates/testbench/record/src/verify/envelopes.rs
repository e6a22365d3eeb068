//! Connections' limits: each keeps its floors, its client keeps only what was proved, and the network holds at the worst corners.
//!
//! An enclosure of the power flow clears most limits of the network. For each of the others, the corner is found that is worst for
//! that limit, and the exact power flow is solved there.

use super::timeline::SessionHistory;
use super::{Allowances, Breach, Faults, History, NEVER, Promise, ROUNDING_S};
use crate::{KeptRow, Kind, OrderedCap};
use feederwide_grid::{LegExtremes, Problem};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{
    Allotment, BusId, Device, Envelope, EnvelopeSpan, InjectionRange, KW_PER_MW, Limit, Power, Session,
    Terms, Violation,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// No more corners are tried in one session.
const MOST_CORNERS: usize = 48;
/// A corner serves for each further limit that it takes this share of the way to that one's bound.
const SERVING_SHARE: f64 = 0.8;
/// A vote need prove only most of its room, so a mark may be real by so many tolerances.
const CLEAR_TOLERANCES: f64 = 3.0;
/// A client has an order within this time, and two of its polls.
const REACH_S: f64 = 10.0;
/// A control outlasts the fault that kept its client from the next by at most this.
const CONTROL_S: f64 = 800.0;
/// The reason of a session that has failed for a limit of the network has some of these words.
const FOR_A_LIMIT: [&str; 3] = ["the best setpoints", "no setpoints were found", "for want of devices"];

impl SessionHistory {
    /// What the commit chose a connection's limits under. Without a commit, its client has its floors.
    pub fn terms(&self, at: usize, device: &Device) -> Terms {
        self.allotments.get(&at).map_or(Terms::at_floors(device), |own| own.terms)
    }

    /// All that each connection may do under some `limits` of the commit, by its row of the forecast in `problem`.
    pub fn ranges_of_connections(
        &self,
        problem: Problem,
        limits: fn(&Allotment, &Device) -> EnvelopeSpan,
    ) -> BTreeMap<usize, InjectionRange> {
        let of_one = |(at, (_, device, wanted)): (usize, (usize, &Device, feederwide_model::DeviceRange))| {
            let own = self.allotments.get(&at).filter(|own| !own.is_assumed)?;
            let EnvelopeSpan { least, most } = limits(own, device);
            let q_per_p = device.q_per_p.unwrap_or(0.0);
            let lowest_mw = wanted.p_min.min(least.export_mw).max(-most.import_mw);
            let highest_mw = wanted.p_max.min(most.export_mw).max(-least.import_mw);
            // The proof also covers the way from there to the expected point.
            let is_proved = limits(own, device) == own.span();
            let p = if is_proved { own.expected_mw } else { own.expected_mw.min(highest_mw).max(lowest_mw) };
            let q_mvar = [device.q_min_mvar, device.q_max_mvar].map(Option::unwrap_or_default);
            let (expected, p_mw) = (Power { p, q: q_per_p * p }, [lowest_mw.min(p), highest_mw.max(p)]);
            Some((at, InjectionRange { expected, p_mw, q_per_p, q_mvar, to_held: Power::default() }))
        };
        problem.devices().enumerate().filter_map(of_one).collect()
    }
}

/// Injections within the `ranges` that may be beyond a limit by more than it is `declared` to be, in tolerances.
pub fn suspect_corners(
    problem: Problem,
    ranges: &[InjectionRange],
    declared: impl Fn(usize, Limit) -> f64,
) -> Vec<Vec<Power>> {
    let points = |injections: &[Power]| Vec::from_iter(injections.iter().copied().map(InjectionRange::point));
    // Near collapse there is no enclosure, and every limit is in doubt.
    let bounds = problem.enclose_legs(ranges);
    let (is_enclosed, expected) =
        (bounds.is_some(), Vec::from_iter(ranges.iter().map(|range| range.expected)));
    let mut suspects = Vec::new();
    for (bus, legs) in
        bounds.or_else(|| problem.enclose_legs(&points(&expected))).iter().flatten().enumerate()
    {
        for cost in Limit::ALL.into_iter().filter_map(|kind| problem.limited_site(bus).limit_cost(kind)) {
            let kind = cost.kind;
            for (place, own) in legs.iter().enumerate() {
                let excess = kind.excess(cost.limit.at, own.worst[kind as usize]) / kind.tolerance();
                let undeclared = excess - declared(bus, kind);
                suspects.extend(
                    (undeclared > 0.0 || !is_enclosed).then_some((undeclared, bus, place, kind, *own)),
                );
            }
        }
    }
    suspects.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut corners = Vec::new();
    while let Some((_, bus, _, kind, LegExtremes { leg, .. })) =
        suspects.pop().filter(|_| corners.len() < MOST_CORNERS)
    {
        let corner = problem.worst_corner(ranges, bus, &leg, kind);
        if let Some(found) = problem.enclose_legs(&points(&corner)).filter(|_| is_enclosed) {
            suspects.retain(|&(_, bus, place, kind, LegExtremes { expected, worst, .. })| {
                let way = |to: [f64; 3]| kind.sign() * (to[kind as usize] - expected[kind as usize]);
                way(found[bus][place].expected) < SERVING_SHARE * way(worst)
            });
        }
        corners.push(corner);
    }
    corners
}

/// A limit that is clearly exceeded within the `new` ranges, and surely kept within those `at_floors`.
pub fn needless_excess(
    problem: Problem,
    new: &[InjectionRange],
    at_floors: &[InjectionRange],
) -> Option<Violation> {
    let unkept = problem.enclose(at_floors)?.into_iter().filter(|one| one.tolerances > 0.0);
    let unkept = BTreeSet::from_iter(unkept.map(|one| (problem.sites()[one.at].bus, one.kind)));
    let excused =
        |bus: BusId, kind| if unkept.contains(&(bus, kind)) { f64::INFINITY } else { CLEAR_TOLERANCES };
    let corners = suspect_corners(problem, new, |at, kind| excused(problem.sites()[at].bus, kind));
    let mut violations = corners.iter().flat_map(|corner| problem.violations(corner));
    violations.find(|one| f64::from(one.tolerances()) > excused(one.bus, one.limit))
}

/// The first breach in each session, and the first by each order.
pub fn check(history: &History, allowances: &Allowances, faults: &Faults) -> Vec<Breach> {
    let devices = &history.case.network().devices()[history.tree.devices.clone()];
    let all = devices.iter().enumerate().filter(|(_, (_, device))| device.is_connection());
    let all =
        Vec::from_iter(all.map(|(at, (_, device))| Connection { history, allowances, faults, at, device }));
    if all.is_empty() {
        return Vec::new();
    }
    let decided_s = |own: &SessionHistory| {
        own.events
            .iter()
            .filter(|event| event.kind == Kind::Decide)
            .map(|event| event.time_s)
            .reduce(f64::min)
    };
    let commits = Vec::from_iter(
        history.sessions.iter().filter_map(|(&session, own)| Some((session, decided_s(own)?))),
    );
    let of_sessions = commits.iter().filter_map(|&(session, from_s)| {
        let until_s =
            commits.iter().map(|&(_, at_s)| at_s).filter(|&at_s| at_s > from_s).fold(NEVER, f64::min);
        all.iter().find_map(|one| one.breach(session, one.check_session(session, from_s..until_s)))
    });
    let of_orders = allowances
        .orders()
        .filter_map(|order| all.iter().find_map(|one| one.breach(Session(0), one.check_order(order))));
    let of_rows = all.iter().find_map(|one| one.breach(Session(0), one.check_rows()));
    of_sessions.chain(of_orders).chain(of_rows).collect()
}

/// The limits that the connection with this index keeps in some part of this time.
pub fn kept<'a>(history: &'a History, at: usize, span_s: Range<f64>) -> impl Iterator<Item = KeptRow> + 'a {
    let device = &history.case.network().devices()[history.tree.devices.start + at].1;
    let rows = history.kept.get(&at).map_or(&[][..], Vec::as_slice);
    let (before, since) = rows.split_at(rows.partition_point(|row| row.time_s <= span_s.start));
    let at_first = KeptRow { time_s: 0.0, device: device.id, session: None, limits: device.floors() };
    let first = KeptRow { time_s: span_s.start, ..before.last().copied().unwrap_or(at_first) };
    [first].into_iter().chain(since.iter().copied().take_while(move |row| row.time_s < span_s.end))
}

type Checked = Result<(), (Promise, String)>;

struct Connection<'a> {
    history: &'a History<'a>,
    allowances: &'a Allowances,
    faults: &'a Faults<'a>,
    at: usize,
    device: &'a Device,
}

impl Connection<'_> {
    fn breach(&self, session: Session, checked: Checked) -> Option<Breach> {
        let (promise, what) = checked.err()?;
        Some(self.history.breach(promise, session, format!("connection {} {what}", self.device.id)))
    }

    /// The session is the newest commit for `span_s`.
    fn check_session(&self, session: Session, span_s: Range<f64>) -> Checked {
        let Some(&own) = self.history.sessions[&session].allotments.get(&self.at) else {
            return Err((Promise::Converged, "has no limits in the commit".into()));
        };
        let Allotment { limits, terms: Terms { ceiling, .. }, .. } = own;
        let open_s = self.faults.since_issue(session, DEADLINE.as_secs_f64());
        let least = self.least_allowed(&open_s);
        if !(EnvelopeSpan { least, most: self.device.unlimited() }).contains(limits) {
            return Err((Promise::Converged, format!("has {}, which is below its floors", shown(limits))));
        }
        if ceiling.is_some() && self.orders(&open_s).next().is_none() && !self.is_hit(&open_s) {
            return Err((
                Promise::Cost,
                "was capped, although it has no order and nothing had failed".into(),
            ));
        }
        let from_s = span_s.start + self.allowances.clock_error_s + ROUNDING_S;
        let is_unproved = |row: &KeptRow| {
            let lately_s = open_s.start..row.time_s;
            // An order or a refutation may leave it less. A fault since the vote may leave it its floors, even if those are more.
            let has_fallen_back = row.session.is_none() && self.is_hit(&lately_s);
            let may_be_less = has_fallen_back
                || (row.session.is_none() && self.is_refuted(row.time_s))
                || self.orders(&lately_s).next().is_some();
            let least = if may_be_less { self.least_allowed(&lately_s) } else { own.span().least };
            let most = if has_fallen_back { self.device.floors() } else { least };
            !own.span().with(least).with(most).contains(row.limits) && row.session <= Some(session)
        };
        kept(self.history, self.at, from_s..span_s.end).find(is_unproved).map_or(Ok(()), |row| {
            let what =
                format!("kept {} at {:.3} s, which the commit has not proved", shown(row.limits), row.time_s);
            Err((Promise::Converged, what))
        })
    }

    /// It takes up only committed limits, in their order, and falls back only for a fault or a refutation.
    fn check_rows(&self) -> Checked {
        let mut newest = None;
        for row in self.history.kept.get(&self.at).into_iter().flatten() {
            let now_s = row.time_s..row.time_s;
            let committed =
                row.session.map(|session| self.history.sessions.get(&session)?.allotments.get(&self.at));
            let (promise, what) = match committed {
                None if newest.is_none() || self.is_hit(&now_s) || self.orders(&now_s).next().is_some() => {
                    continue;
                }
                None if self.is_refuted(row.time_s)
                    && EnvelopeSpan::from(self.device.floors()).contains(row.limits) =>
                {
                    continue;
                }
                None => (Promise::SafeFailure, "fell back, although nothing had failed"),
                Some(None) => (Promise::Converged, "took up limits that were never committed"),
                Some(Some(own)) => {
                    let least =
                        self.orders(&now_s).fold(own.limits, |least, order| least.min(self.ceiling(order)));
                    if !(EnvelopeSpan { least, most: own.limits }).contains(row.limits) {
                        (Promise::Converged, "took up other limits than were committed")
                    } else if row.session < newest {
                        (Promise::Recovery, "went back to older limits")
                    } else {
                        newest = row.session;
                        continue;
                    }
                }
            };
            return Err((promise, format!("{what}, at {:.3} s", row.time_s)));
        }
        Ok(())
    }

    fn check_order(&self, order: &OrderedCap) -> Checked {
        let span_s = order.given_s + REACH_S + 2.0 * self.allowances.connection_poll_s()
            ..order.kept_until_s().min(self.history.end_s);
        let allowed = EnvelopeSpan { least: Envelope::default(), most: self.ceiling(order) };
        let is_lapse =
            |row: &KeptRow| !allowed.contains(row.limits) && !self.is_hit(&(order.given_s..row.time_s));
        let is_due = order.devices.contains(&self.device.id) && !span_s.is_empty();
        kept(self.history, self.at, span_s).find(is_lapse).filter(|_| is_due).map_or(Ok(()), |row| {
            Err((
                Promise::Order,
                format!("kept {} at {:.3} s, against an order", shown(row.limits), row.time_s),
            ))
        })
    }

    /// Those that its client may follow in this time.
    fn orders(&self, span_s: &Range<f64>) -> impl Iterator<Item = &OrderedCap> {
        let (Range { start, end }, lag_s) = (span_s.clone(), 2.0 * self.allowances.connection_poll_s());
        self.allowances.orders().filter(move |order| {
            let is_over = order.freed_s() + lag_s < start && !self.is_hit(&(start..end));
            order.devices.contains(&self.device.id) && order.given_s <= end && !is_over
        })
    }

    fn ceiling(&self, order: &OrderedCap) -> Envelope {
        let cap = Envelope { export_mw: order.export_mw, import_mw: order.import_mw.unwrap_or(f64::MAX) };
        cap.min(if order.hands_back { self.device.floors() } else { self.device.unlimited() })
    }

    fn least_allowed(&self, span_s: &Range<f64>) -> Envelope {
        self.orders(span_s).fold(self.device.floors(), |least, order| least.min(self.ceiling(order)))
    }

    /// Whether a session has failed for a limit of the network, between the last limits that it took up and this time.
    fn is_refuted(&self, time_s: f64) -> bool {
        let rows =
            self.history.kept.get(&self.at).into_iter().flatten().take_while(|row| row.time_s <= time_s);
        let taken = rows.filter_map(|row| row.session).max();
        let later = self.history.sessions.iter().filter(|&(&session, _)| Some(session) > taken);
        later.filter_map(|(_, own)| own.reason.as_ref()).any(|(at_s, reason)| {
            *at_s <= time_s + DEADLINE.as_secs_f64() && FOR_A_LIMIT.iter().any(|words| reason.contains(words))
        })
    }

    /// Whether a fault can have kept its client from its server, so that it shows in this time.
    fn is_hit(&self, span_s: &Range<f64>) -> bool {
        self.faults.hit_devices(self.history.device(self.at).1, span_s.start - CONTROL_S..span_s.end)
    }
}

fn shown(Envelope { export_mw, import_mw }: Envelope) -> String {
    let [export, import] = [export_mw, import_mw].map(|mw| mw * KW_PER_MW);
    format!("limits of {export:.3} kW on export and {import:.3} kW on import")
}
