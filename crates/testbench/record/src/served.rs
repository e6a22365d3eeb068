//! The served share: of the devices that could be reached in a session, how many had its setpoint in time.
//!
//! A device is *served* if it has the session's setpoint within 60 s of the forecast. It is *reachable* if no fault hid
//! it between 30 s before the forecast and the deadline. Cold sessions count, and so does leaving out a device that answers.
//! A connection has one poll more, to take up that session's limits.

use crate::{Allowances, KeptRow, Kind, Row, SetpointRow, Sink};
use feederwide_grid::{Case, InputError, Network, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Limit, Session, Violation};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fmt, io};

/// A device that comes back less than this before a forecast is not counted as reachable.
const NOTICE_S: f64 = 30.0;

/// Devices, each counted once in each session. One that is reachable is served, or has one of four causes not to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Served {
    /// Hidden by a fault, and so in no other count.
    pub hidden: u64,
    /// All the others.
    pub reachable: u64,
    /// Given the session's setpoint by the deadline.
    pub served: u64,
    /// Of those, by a commit that proves the limits only for what some left-out device is assumed to do.
    pub served_assumed: u64,
    /// Of those, by a commit that leaves some limit exposed to left-out devices.
    #[serde(default)]
    pub served_exposed: u64,
    /// Of those, by a commit whose cost is not proved.
    pub served_unproved: u64,
    /// Not served, since the session was not committed.
    pub failed: u64,
    /// Not served, since the commit left them out.
    pub left_out: u64,
    /// Given the setpoint after the deadline.
    pub late: u64,
    /// Never given the setpoint that was committed for them.
    pub undelivered: u64,
    /// What those commits leave exposed.
    #[serde(flatten)]
    pub risk: Risk,
}

/// The limits that left-out devices could break, by the commits' marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Risk {
    /// The buses with such a limit, each counted once in each session.
    pub buses_at_risk: u64,
    /// The most that a voltage could be beyond its limit.
    pub voltage_at_risk_pu: f64,
    /// The same for a current, in percent of its rating.
    pub current_at_risk_percent: f64,
}

impl Risk {
    fn of(marks: &[Violation]) -> Self {
        let worst = |kinds: &[Limit]| {
            marks
                .iter()
                .filter(|mark| kinds.contains(&mark.limit))
                .map(|mark| mark.excess())
                .fold(0.0, f64::max)
        };
        Self {
            buses_at_risk: BTreeSet::from_iter(marks.iter().map(|mark| mark.bus)).len() as u64,
            voltage_at_risk_pu: worst(&[Limit::VoltageHigh, Limit::VoltageLow]),
            current_at_risk_percent: (1e3 * worst(&[Limit::Current])).round() / 10.0,
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            buses_at_risk: self.buses_at_risk + other.buses_at_risk,
            voltage_at_risk_pu: self.voltage_at_risk_pu.max(other.voltage_at_risk_pu),
            current_at_risk_percent: self.current_at_risk_percent.max(other.current_at_risk_percent),
        }
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { buses_at_risk: buses, voltage_at_risk_pu: pu, current_at_risk_percent: percent } = *self;
        write!(f, "{buses} {} at risk from left-out devices", if buses == 1 { "bus" } else { "buses" })?;
        match (pu > 0.0, percent > 0.0) {
            (true, true) => write!(f, ", by up to {pu} pu and {percent}% of a rating"),
            (true, false) => write!(f, ", by up to {pu} pu"),
            (false, true) => write!(f, ", by up to {percent}% of a rating"),
            (false, false) => Ok(()),
        }
    }
}

impl Served {
    /// The served share. It is 1 if no device was reachable.
    pub fn share(&self) -> f64 {
        if self.reachable == 0 { 1.0 } else { self.served as f64 / self.reachable as f64 }
    }

    /// What these sessions add up to.
    pub fn total<'a>(sessions: impl IntoIterator<Item = &'a ServedRow>) -> Self {
        sessions.into_iter().map(|row| row.devices).fold(Self::default(), |all, one| Self {
            hidden: all.hidden + one.hidden,
            reachable: all.reachable + one.reachable,
            served: all.served + one.served,
            served_assumed: all.served_assumed + one.served_assumed,
            served_exposed: all.served_exposed + one.served_exposed,
            risk: all.risk.and(one.risk),
            served_unproved: all.served_unproved + one.served_unproved,
            failed: all.failed + one.failed,
            left_out: all.left_out + one.left_out,
            late: all.late + one.late,
            undelivered: all.undelivered + one.undelivered,
        })
    }

    /// The same for each tree, by its source.
    pub fn by_tree(sessions: &[ServedRow]) -> BTreeMap<BusId, Self> {
        let sources = BTreeSet::from_iter(sessions.iter().map(|row| row.source));
        let total = |source| (source, Self::total(sessions.iter().filter(|row| row.source == source)));
        sources.into_iter().map(total).collect()
    }
}

/// The share is rounded down, so that a miss never shows as the target.
impl fmt::Display for Served {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent =
            (10_000 * self.served).checked_div(self.reachable).map_or(100.0, |parts| parts as f64 / 100.0);
        write!(f, "{percent:.2}% served: {} of {} reachable", self.served, self.reachable)?;
        let remarks = [
            (self.failed, "in failed sessions"),
            (self.left_out, "left out"),
            (self.late, "late"),
            (self.undelivered, "never told"),
            (self.served_assumed, "served by commits that assume devices"),
            (self.served_unproved, "served by unproved commits"),
        ];
        remarks
            .iter()
            .filter(|(count, _)| *count > 0)
            .try_for_each(|(count, why)| write!(f, "; {count} {why}"))?;
        if self.risk.buses_at_risk > 0 { write!(f, "; {}", self.risk) } else { Ok(()) }
    }
}

/// The devices of one tree in one session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServedRow {
    /// The tree's source.
    pub source: BusId,
    /// The session.
    pub session: Session,
    /// How long after the forecast the last reachable device got its setpoint, of those that did.
    pub last_told_s: Option<f64>,
    /// The counts.
    #[serde(flatten)]
    pub devices: Served,
}

/// What each session of the record in a folder served, in each tree.
pub fn served_in(case: &Case, folder: &Path, allowances: &Allowances) -> Result<Vec<ServedRow>, InputError> {
    let mut counter = ServedCounter::new(case.network());
    crate::files::read_rows(folder, |row| {
        counter.see(&row);
        Ok(())
    })?;
    Ok(counter.count(case.sessions(), allowances))
}

/// Follows the rows of a record, in any order, and keeps a few bytes for each device and session.
pub struct ServedCounter<'a> {
    network: &'a Network,
    /// By the tree's place in the network.
    sessions: BTreeMap<(usize, Session), Course>,
}

/// What the rows say of one tree's session.
#[derive(Default)]
struct Course {
    first_forecast_s: Option<f64>,
    is_committed: bool,
    is_assumed: bool,
    marks: Vec<Violation>,
    is_unproved: bool,
    /// By the tree's own index. Empty until the first is known.
    devices: Vec<Fate>,
}

impl Course {
    fn issued_s(&self, session: Session, allowances: &Allowances) -> f64 {
        let since_first_s = allowances.period_s * f64::from(session.0 - 1);
        let issued_s = allowances.first_issue_s.map(|first_s| first_s + since_first_s);
        issued_s.or(self.first_forecast_s).unwrap_or(since_first_s)
    }
}

#[derive(Clone, Copy, Default)]
enum Fate {
    #[default]
    Untold,
    LeftOut,
    ToldAt(f64),
}

impl<'a> ServedCounter<'a> {
    /// For a record of `network`.
    pub fn new(network: &'a Network) -> Self {
        Self { network, sessions: BTreeMap::new() }
    }

    /// Takes a row. One that is not of the network counts for nothing.
    pub fn see(&mut self, row: &Row) {
        _ = self.try_see(row);
    }

    fn try_see(&mut self, row: &Row) -> Option<()> {
        let network = self.network;
        match row {
            Row::Event(row) if row.kind != Kind::Converged => {
                let course = self.course(network.bus_index(row.bus)?, row.session?);
                if row.kind == Kind::Forecast {
                    course.first_forecast_s =
                        Some(course.first_forecast_s.unwrap_or(row.time_s).min(row.time_s));
                }
                course.is_committed |= matches!(row.kind, Kind::Decide | Kind::Release | Kind::Apply);
                course.is_unproved |= row.is_unproved;
            }
            &Row::Setpoint(SetpointRow { time_s: Some(time_s), device, session, .. })
            | &Row::Kept(KeptRow { time_s, device, session: Some(session), .. }) => {
                let fate = self.fate(network.device_index(device)?, session);
                if !matches!(*fate, Fate::ToldAt(first_s) if first_s <= time_s) {
                    *fate = Fate::ToldAt(time_s);
                }
            }
            Row::Assumed(row) => {
                *self.fate(network.device_index(row.device?)?, row.session) = Fate::LeftOut;
                self.course(network.bus_index(row.bus)?, row.session).is_assumed |= row.range?.is_assumed;
            }
            Row::Exposed(row) => {
                self.course(network.bus_index(row.violation.bus)?, row.session).marks.push(row.violation)
            }
            _ => {}
        }
        Some(())
    }

    fn course(&mut self, bus: usize, session: Session) -> &mut Course {
        self.sessions.entry((self.network.tree_of(bus), session)).or_default()
    }

    fn fate(&mut self, device: usize, session: Session) -> &mut Fate {
        let bus = self.network.devices()[device].0;
        let own = &self.network.trees()[self.network.tree_of(bus)].devices;
        let fates = &mut self.course(bus, session).devices;
        fates.resize(own.len(), Fate::Untold);
        &mut fates[device - own.start]
    }

    /// Whether the commit of `session` left out the device with this index in the network.
    pub fn is_left_out(&self, session: Session, device: usize) -> bool {
        let tree = self.network.tree_of(self.network.devices()[device].0);
        let nth = device - self.network.trees()[tree].devices.start;
        matches!(
            self.sessions.get(&(tree, session)).and_then(|own| own.devices.get(nth)),
            Some(Fate::LeftOut)
        )
    }

    /// A row for each tree and each of these `sessions`. If the faults' times are not known, every device counts as reachable.
    pub fn count(
        &self,
        sessions: impl Iterator<Item = Session> + Clone,
        allowances: &Allowances,
    ) -> Vec<ServedRow> {
        let (trees, unheard) = (self.network.trees().iter().enumerate(), &Course::default());
        let rows = trees.flat_map(|(nth, tree)| {
            sessions.clone().map(move |session| {
                self.row(tree, session, self.sessions.get(&(nth, session)).unwrap_or(unheard), allowances)
            })
        });
        rows.collect()
    }

    /// For the tree at this `place`: when the session was issued, its counts, and how much later each reachable device was
    /// told. Those times are in order, and infinite for a device that never was.
    pub(crate) fn told(
        &self,
        place: usize,
        session: Session,
        allowances: &Allowances,
    ) -> (f64, Served, Vec<f64>) {
        let (tree, unheard) = (&self.network.trees()[place], &Course::default());
        let course = self.sessions.get(&(place, session)).unwrap_or(unheard);
        let issued_s = course.issued_s(session, allowances);
        let reachable = tree.devices.clone().filter(|&device| {
            !self.is_hidden(device, issued_s, allowances) && !self.network.devices()[device].1.is_connection()
        });
        let mut after_s =
            Vec::from_iter(reachable.map(|device| match course.devices.get(device - tree.devices.start) {
                Some(Fate::ToldAt(time_s)) => time_s - issued_s,
                _ => f64::INFINITY,
            }));
        after_s.sort_by(f64::total_cmp);
        (issued_s, self.row(tree, session, course, allowances).devices, after_s)
    }

    fn row(&self, tree: &Tree, session: Session, course: &Course, allowances: &Allowances) -> ServedRow {
        let issued_s = course.issued_s(session, allowances);
        let (mut count, mut last_told_s) = (Served::default(), None::<f64>);
        for (nth, device) in tree.devices.clone().enumerate() {
            *match course.devices.get(nth).copied().unwrap_or_default() {
                _ if self.is_hidden(device, issued_s, allowances) => &mut count.hidden,
                Fate::ToldAt(time_s) => {
                    let after_s = time_s - issued_s;
                    if !self.network.devices()[device].1.is_connection() {
                        last_told_s = Some(last_told_s.unwrap_or(after_s).max(after_s));
                    }
                    if after_s <= self.due_s(device, allowances) {
                        &mut count.served
                    } else {
                        &mut count.late
                    }
                }
                _ if !course.is_committed => &mut count.failed,
                Fate::LeftOut => &mut count.left_out,
                Fate::Untold => &mut count.undelivered,
            } += 1;
        }
        count.reachable = tree.devices.len() as u64 - count.hidden;
        count.served_assumed = count.served * u64::from(course.is_assumed);
        count.served_exposed = count.served * u64::from(!course.marks.is_empty());
        count.risk = Risk::of(&course.marks);
        count.served_unproved = count.served * u64::from(course.is_unproved);
        ServedRow { source: tree.source, session, last_told_s, devices: count }
    }

    /// How long after a forecast the device is to have what that commits.
    fn due_s(&self, device: usize, allowances: &Allowances) -> f64 {
        let is_connection = self.network.devices()[device].1.is_connection();
        DEADLINE.as_secs_f64() + if is_connection { allowances.connection_poll_s() } else { 0.0 }
    }

    fn is_hidden(&self, device: usize, issued_s: f64, allowances: &Allowances) -> bool {
        let span_s = issued_s - NOTICE_S..issued_s + self.due_s(device, allowances);
        let (bus, device) = &self.network.devices()[device];
        let faults = allowances.fault_times.as_ref();
        faults.is_some_and(|faults| faults.hide(self.network.sites()[*bus].bus, device.id, span_s))
    }
}

/// Shows the counter each row on its way to the sink.
impl<S: Sink> Sink for (ServedCounter<'_>, S) {
    fn push(&mut self, row: Row) -> io::Result<()> {
        self.0.see(&row);
        self.1.push(row)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AssumedRow, EventRow, ExceededRow, FaultTimes, Hit, Outage};
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_model::Power;

    #[test]
    fn each_device_is_hidden_or_served_or_has_one_cause() {
        let case = generate(&Recipe { buses: 12, depth: 4, sessions: 2, ..Recipe::default() }).unwrap();
        let place = |nth: usize| {
            let (bus, device) = &case.network().devices()[nth];
            (case.sites()[*bus].bus, device.id)
        };
        let (session, mut counter, mut times) =
            (Session(2), ServedCounter::new(case.network()), FaultTimes::default());
        counter.see(&Row::Event(EventRow::new(310.0, BusId(0), Kind::Decide, Some(session))));
        for (nth, time_s) in
            [(0, 360.0), (0, 400.0), (1, 360.1), (2, 320.0), (3, 320.0), (4, 320.0), (5, 320.0)]
        {
            let (time_s, setpoint) = (Some(time_s), Power::default().into());
            counter.see(&Row::Setpoint(SetpointRow { time_s, session, device: place(nth).1, setpoint }));
        }
        counter.see(&Row::Assumed(AssumedRow::new(session, place(6).0, Some(place(6).1))));
        for (bus, limit, excess) in
            [(3, Limit::Current, 0.2), (3, Limit::VoltageLow, 0.004), (5, Limit::VoltageHigh, 0.012)]
        {
            counter.see(&Row::Exposed(ExceededRow {
                session,
                violation: Violation::new(BusId(bus), limit, excess),
            }));
        }
        for (nth, from_s, until_s) in
            [(2, 100.0, 269.0), (3, 100.0, 271.0), (4, 359.0, 400.0), (5, 361.0, 400.0)]
        {
            let outage = Outage {
                hit: Hit::Device,
                harm: Default::default(),
                device: Some(place(nth).1),
                from_s,
                until_s: Some(until_s),
            };
            times.by_bus.entry(place(nth).0).or_default().push(outage);
        }
        let allowances =
            Allowances { fault_times: Some(times), first_issue_s: Some(0.0), ..Allowances::default() };
        let shown = Vec::from_iter(
            counter.count(case.sessions(), &allowances).iter().map(|row| row.devices.to_string()),
        );
        let expected = [
            "0.00% served: 0 of 9 reachable; 9 in failed sessions",
            "42.85% served: 3 of 7 reachable; 1 left out; 1 late; 2 never told; \
             2 buses at risk from left-out devices, by up to 0.012 pu and 20% of a rating",
        ];
        assert_eq!(shown, expected);
    }
}
