//! What each host of a fleet will need of its modem and its processor, before anything is installed.
//!
//! The rates are fitted to the simulator in the real layout, and a test holds them to it. See `journal/cut.md`.

use feederwide_model::timings::PERIOD;
use feederwide_provision::Division;
use std::collections::BTreeSet;

/// The largest common cellular plan for such machines.
const PLAN_GB: f64 = 5.0;

/// The balanced buses that one core runs in time.
const BUSES_A_CORE: f64 = 10_000.0;

/// An unbalanced bus takes this many times the processor.
const UNBALANCED_WORK: f64 = 4.0;

/// What one host sends and receives in a period, in kB.
struct Rates {
    /// For each link to a bus on another host.
    link: f64,
    /// For each host that it grants leases with.
    peer: f64,
    /// The same in groups that rest between sessions.
    resting_peer: f64,
    /// For each bus whose records it copies to a standby, or is sent.
    copy: f64,
    /// For the forecast of each bus that it can run.
    forecast: f64,
}

const BALANCED: Rates = Rates { link: 55.0, peer: 35.0, resting_peer: 12.0, copy: 0.06, forecast: 0.03 };
const UNBALANCED: Rates = Rates { link: 70.0, peer: 35.0, resting_peer: 9.0, copy: 0.11, forecast: 0.05 };

/// One live view, and the connection that brings a forecast.
const OPERATOR_KB: f64 = 25.0;

/// One client of IEEE 2030.5 that polls every 10 s, keeps its connection, and asks for no more than it needs. See `journal/addresses.md`.
const CLIENT_KB: f64 = 210.0;

/// One host's data in a month, in and out, in GB.
#[derive(Clone, Copy, Debug)]
pub struct Bill {
    /// With other hosts.
    pub fleet_gb: f64,
    /// Forecasts and monitoring.
    pub operator_gb: f64,
    /// With the clients of its own devices, which are known only from a register.
    pub clients_gb: f64,
}

impl Bill {
    /// All of it.
    pub fn total_gb(self) -> f64 {
        self.fleet_gb + self.operator_gb + self.clients_gb
    }
}

/// By host.
pub fn bills(division: &Division) -> Vec<Bill> {
    let (network, host_of) = (division.case().network(), division.host_of());
    let rates = if network.is_unbalanced() { UNBALANCED } else { BALANCED };
    let mut members = vec![BTreeSet::new(); division.hosts().len()];
    for group in division.groups() {
        group.members().for_each(|host| members[host.0 as usize].extend(group.members()));
    }
    let gb_a_month = |kb: f64| kb * 30.0 * 86_400.0 / PERIOD.as_secs_f64() / 1e6;
    let bill = |(host, own): (usize, &Vec<usize>)| {
        let adjacent = own.iter().flat_map(|&bus| network.links(bus)).map(|&(other, _)| host_of[other]);
        let links = Vec::from_iter(adjacent.filter(|&other| other != host));
        let peers = members[host].len().checked_sub(1).unwrap_or(BTreeSet::from_iter(&links).len());
        let (standbys, runnable) = (
            division.groups().get(host).map_or(0, |it| it.standbys.len()),
            division.runnable_on()[host].len(),
        );
        let copies = own.len() * standbys + runnable - own.len();
        let rests = division.groups().get(host).is_some_and(|group| group.rests());
        let fleet_kb = rates.link * links.len() as f64
            + if rests { rates.resting_peer } else { rates.peer } * peers as f64
            + rates.copy * copies as f64;
        Bill {
            fleet_gb: gb_a_month(fleet_kb),
            operator_gb: gb_a_month(OPERATOR_KB + rates.forecast * runnable as f64),
            clients_gb: gb_a_month(CLIENT_KB * division.clients_of(host) as f64),
        }
    };
    division.buses_of().iter().enumerate().map(bill).collect()
}

/// The cores that a host needs while it stands in for the largest of its homes too.
pub fn cores(division: &Division, host: usize) -> f64 {
    let size = |&bus: &usize| {
        Some(division.host_of()[bus]).filter(|&home| home != host).map(|home| division.buses_of()[home].len())
    };
    let buses = division.buses_of()[host].len()
        + division.runnable_on()[host].iter().filter_map(size).max().unwrap_or(0);
    buses as f64 * if division.case().network().is_unbalanced() { UNBALANCED_WORK } else { 1.0 }
        / BUSES_A_CORE
}

/// A line on the data, and a warning if any host has more buses than a core can run.
pub fn describe(division: &Division) -> Vec<String> {
    let count = division.hosts().len();
    let worst = |values: &[f64]| {
        let (host, &value) =
            division.hosts().iter().zip(values).max_by(|a, b| a.1.total_cmp(b.1)).expect("there is a host");
        (&host.name, value)
    };
    let bills = bills(division);
    let totals = Vec::from_iter(bills.iter().map(|bill| bill.total_gb()));
    let ((name, most), mean) = (worst(&totals), totals.iter().sum::<f64>() / count as f64);
    let over = totals.iter().filter(|&&gb| gb > PLAN_GB).count();
    let mut lines = vec![format!(
        "Over slow links, expect {mean:.1} GB a month for the average host, and {most:.1} for {name}. {over} of {count} are over {PLAN_GB} GB."
    )];
    if let (name, most @ 0.01..) = worst(&Vec::from_iter(bills.iter().map(|bill| bill.clients_gb))) {
        lines.push(format!(
            "That counts clients of IEEE 2030.5 that poll every 10 s over the host's modem: {most:.1} GB for {name}. A longer poll_s takes less."
        ));
    }
    let needs = Vec::from_iter((0..count).map(|host| cores(division, host)));
    if let over @ 1.. = needs.iter().filter(|&&cores| cores > 1.0).count() {
        let (name, most) = worst(&needs);
        lines.push(format!(
            "warning: a node runs its buses on one core, and {over} of {count} have too many, so sessions may fail. {name} has {most:.1} times its capacity. List more hosts, or more ports of each."
        ));
    }
    lines
}
