//! The status as Prometheus metrics, made afresh for each scrape. `docs/operate/monitoring.md` lists them.
//!
//! The number of series is bounded however many buses a node has: buses and devices are counted by state, and
//! measurements are those of the worst bus. On a node with one bus, that is simply its own.

use crate::{BusStatus, NodeStatus, Powers, StoreCounters, WireCounters};
use feederwide_controller::{EventKind, LinkStatus, Phase};
use feederwide_model::{BusId, Limit};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use std::sync::atomic::AtomicU64;
use strum::VariantArray;

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A node with more link ends than this shows those of the worst link only.
const LABELLED_LINKS_MAX: usize = 64;

type Labels = Vec<(&'static str, String)>;

/// Without the `details`, no series names a line or has a power, a voltage or an excess.
pub(super) fn render(
    node: &NodeStatus,
    buses: &[BusStatus],
    lost_samples: Option<u64>,
    details: bool,
) -> String {
    let mut page = Page(Registry::with_prefix("feederwide"));
    page.process(node);
    page.sessions(node, buses);
    page.setpoints(node, buses);
    page.devices(node, buses);
    if details {
        page.powers(buses);
    }
    page.links(node, buses, details);
    page.uplink(node.uplink);
    page.datagrams(node.datagrams, buses);
    if let Some(failover) = &node.failover {
        page.failover(failover);
    }
    page.disk(node.store, buses, lost_samples);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &page.0).expect("a string takes any text");
    text
}

struct Page(Registry);

impl Page {
    fn process(&mut self, node: &NodeStatus) {
        let labels = [
            ("node", node.name.clone()),
            ("version", node.version.clone()),
            ("commit", node.commit.clone()),
            ("wire", node.wire_version.to_string()),
            ("store", node.store_version.to_string()),
        ];
        self.0.register("build", "The node and its program", Info::new(labels));
        self.gauge("uptime_seconds", "The time since the node started", [node.uptime_s]);
        let stalled = usize::from(!node.has_working_disk);
        self.count("disk_stalled", "Whether a write has waited too long for the disk", stalled);
        let seen = usize::from(node.has_seen_second_copy);
        self.count("second_copy_seen", "1 if a second copy of the node has run beside this process", seen);
        let error_s = node.clock_error_s;
        self.gauge("clock_error_seconds", "How far the wall clock is ahead of most of the tree's", error_s);
        let lost = node.broker_problem.as_ref().map(|_| 1.0);
        self.gauge("broker_lost", "1 while the node has a broker and is not subscribed at it", lost);
    }

    fn sessions(&mut self, node: &NodeStatus, buses: &[BusStatus]) {
        self.gauge("session", "The newest session of which any bus has a forecast", [node.session.0.into()]);
        let phases = each("phase", |phase: Phase| node.phases.get(&phase).map_or(0.0, |&count| count as f64));
        self.gauges("buses", "Buses by the phase of their newest session", phases);
        let failed = || buses.iter().filter(|bus| matches!(bus.phase, Phase::Failed | Phase::InDoubt));
        let causes = each("cause", |cause| failed().filter(|bus| bus.cause == Some(cause)).count() as f64);
        self.gauges("failed_buses", "Buses whose newest session failed or is in doubt, by cause", causes);
        let events = each("kind", |kind: EventKind| node.events.get(&kind).copied().unwrap_or(0));
        self.counters("events", "Steps of sessions that the buses have reported", events);
    }

    fn setpoints(&mut self, node: &NodeStatus, buses: &[BusStatus]) {
        let applied = || buses.iter().filter_map(|bus| bus.applied.as_ref());
        let oldest = applied()
            .min_by_key(|applied| applied.issued_unix_ms)
            .map(|applied| f64::from(applied.session.0));
        self.gauge("applied_session", "The oldest session whose setpoints are in force", oldest);
        let ages = applied().map(|applied| applied.age_s);
        self.gauge("applied_age_seconds", "The age of the oldest setpoints in force", ages);
        let unplanned = buses.iter().filter(|bus| bus.committed().is_none()).count();
        self.count("local_control_buses", "Buses that apply no session, and are not buffers", unplanned);
        let provisional = node.provisional_buses;
        self.count("provisional_buses", "Buses whose setpoints rest on a provisional forecast", provisional);
        let unproved = node.unproved_buses;
        self.count("unproved_buses", "Buses that apply setpoints proved safe, at an unproved cost", unproved);
        let gaps = buses
            .iter()
            .filter_map(|bus| bus.newest_part())
            .filter(|applied| applied.is_unproved)
            .filter_map(|applied| applied.gap_share);
        self.gauge("unproved_gap_ratio", "How far from the optimum the cost of those can be", gaps);
        self.count("exceeded_limits", "Limits that the setpoints in force exceed", node.exceeded_limits);
    }

    fn devices(&mut self, node: &NodeStatus, buses: &[BusStatus]) {
        let devices = || buses.iter().flat_map(|bus| &bus.devices);
        let states = each("state", |state| devices().filter(|device| device.state == state).count() as f64);
        self.gauges("devices", "Real devices by state", states);
        let left_out = node.left_out_devices;
        self.count("left_out_devices", "Devices that the setpoints in force leave out", left_out);
        let help = "Left-out devices for which the limits are proved only at an assumed point";
        self.count("assumed_devices", help, node.assumed_devices);
        let help = "Limits that a left-out device may break, if it does not do what is expected of it";
        self.count("exposed_limits", help, node.exposed_limits);
        self.count("ordered_devices", "Devices that are under an operator's order", node.ordered_devices);
        let help = "Devices that have not taken their order, or are measured beyond it";
        self.count("noncompliant_devices", help, node.noncompliant_devices);
        let void = node.proof_void_buses;
        self.count("proof_void_buses", "Buses whose devices do not do what the newest proof counts on", void);
        let beyond = node.beyond_limit_buses;
        self.count(
            "beyond_limit_buses",
            "Buses at which a voltage or a current is measured beyond its limit",
            beyond,
        );
        let short = devices().filter(|device| device.delivery_problem.is_some()).count();
        self.count(
            "delivery_problem_devices",
            "Devices that are counted on for less after a missed setpoint",
            short,
        );
        let uncapped = devices().filter(|device| device.fallback_problem.is_some()).count();
        self.count("fallback_problem_devices", "Devices that would not keep their fallback cap", uncapped);
        let failures = devices().map(|device| device.failures).sum();
        self.counter("device_failures", "Visits to devices that went wrong", failures);
        if buses.iter().any(|bus| !bus.devices.is_empty()) {
            let deliveries = |kind| devices().filter(|device| device.delivery == Some(kind)).count() as f64;
            let help = "Devices by what their measurements say of their setpoints";
            self.gauges("device_deliveries", help, each("delivery", deliveries));
            let shedding = Powers::of(buses).shedding_devices;
            self.count("shedding_devices", "Inverters that an overloaded line holds down", shedding);
        }
        let suspects = buses.iter().map(|bus| bus.suspects.len()).sum();
        self.count(
            "suspect_sensors",
            "Sensors that were not believed in the last round of corrections",
            suspects,
        );
        let discrepancies = buses.iter().map(|bus| bus.discrepancies.len()).sum();
        self.count(
            "record_discrepancies",
            "Phases, taps and loads that are measured to differ from the records",
            discrepancies,
        );
        let meters = || buses.iter().filter_map(|bus| bus.meter);
        if meters().next().is_some() {
            let states = each("meter", |state| meters().filter(|&meter| meter == state).count() as f64);
            self.gauges("meters", "Meters that have given a reading, by state", states);
        }
    }

    fn powers(&mut self, buses: &[BusStatus]) {
        // After a forecast, this is the share by which a bus's load has changed.
        let residuals = buses.iter().filter_map(|bus| bus.residual);
        self.gauge("residual", "The largest distance of an iterate from its neighbours", residuals);
        let powers = Powers::of(buses);
        let Powers { planned_kw, measured_kw, curtailed_kw, .. } = powers;
        self.gauge("planned_kw", "What the setpoints in force plan for the devices to inject", planned_kw);
        self.gauge("measured_kw", "What the devices that measure inject", measured_kw);
        self.gauge("curtailed_kw", "The forecast sun that is above what inverters are told", curtailed_kw);
        self.gauge("lowest_voltage_pu", "The lowest voltage that is measured", powers.lowest_v_pu);
        self.gauge("highest_voltage_pu", "The highest voltage that is measured", powers.highest_v_pu);
        let loading = powers.highest_loading_share;
        self.gauge("loading_ratio", "The highest measured current, over its rating", loading);
        let excesses = buses.iter().flat_map(|bus| {
            let labels = |limit: Limit| vec![("bus", bus.bus.to_string()), ("limit", limit.to_string())];
            let exceeded = bus.newest_part().into_iter().flat_map(|applied| &applied.exceeded);
            exceeded.map(move |one| (labels(one.limit), one.excess))
        });
        let help = "By how much at most, in per unit or as a share of a rating";
        self.gauges("limit_excess_ratio", help, excesses);
    }

    fn links(&mut self, node: &NodeStatus, buses: &[BusStatus], details: bool) {
        self.count("links_down", "Link ends whose neighbour is not heard", node.links_down);
        let mut by_link = |name, help, value: fn(&LinkStatus) -> Option<f64>| {
            if !details || links_of(buses).count() > LABELLED_LINKS_MAX {
                return self.gauge(name, help, links_of(buses).filter_map(value));
            }
            let labels =
                |bus: BusId, other: BusId| vec![("bus", bus.to_string()), ("neighbour", other.to_string())];
            let ends = buses.iter().flat_map(|bus| bus.links.iter().map(|link| (bus.bus, link)));
            let series = ends.filter_map(|(bus, link)| Some((labels(bus, link.neighbour), value(link)?)));
            self.gauges(name, help, series);
        };
        let delay_s = |link: &LinkStatus| link.delay_ms.map(|ms| ms / 1e3);
        by_link("link_delay_seconds", "The mean time that urgent news takes to cross", delay_s);
        let loss = |link: &LinkStatus| Some(link.loss_share);
        by_link("link_loss_ratio", "The share of datagrams of which no copy arrived", loss);
        by_link("link_silent_seconds", "The time since the neighbour was heard", |link| link.silent_s);
    }

    fn failover(&mut self, status: &feederwide_failover::Status) {
        let standing_in = status.standing_in().count();
        self.count("shards_standing_in", "Other hosts' shards that this node runs", standing_in);
        let stopped = status.stopped().count();
        self.count("shards_stopped", "Shards that this node could run, and nobody runs", stopped);
        let down = status.hosts_down.len();
        self.count("hosts_down", "Hosts of this node's groups that it does not hear", down);
        let tolerated = status.failures_tolerated();
        self.count("failures_tolerated", "How many more hosts may fail near this one", tolerated);
        self.counter("takeovers", "The times that this node started another host's shard", status.takeovers);
    }

    fn uplink(&mut self, uplink: feederwide_host::UplinkStatus) {
        let limit = uplink.limit_bit_s.map(|bit_s| bit_s as f64 / 8.0);
        self.gauge(
            "uplink_limit_bytes_per_second",
            "The rate that it keeps to, if it has found a limit",
            limit,
        );
        self.gauge(
            "uplink_queue_seconds",
            "How long datagrams have lately waited in its modem",
            uplink.queue_s,
        );
        self.counter("uplink_queues", "How often it has slowed down for a queue in its modem", uplink.queues);
    }

    fn datagrams(&mut self, wire: WireCounters, buses: &[BusStatus]) {
        self.counter("datagrams_sent", "Datagrams sent over UDP", wire.sent);
        self.counter("datagrams_received", "Datagrams received over UDP", wire.received);
        self.counter("sent_bytes", "Bytes sent over UDP, with headers", wire.sent_bytes);
        self.counter("received_bytes", "Bytes received over UDP, with headers", wire.received_bytes);
        let counters = || links_of(buses).map(|link| link.counters);
        let dropped = [
            ("unsent", wire.unsent),
            ("stray", wire.stray),
            ("other_version", wire.other_version),
            ("malformed", counters().map(|counters| counters.malformed).sum()),
            ("unauthentic", counters().map(|counters| counters.unauthentic).sum()),
        ];
        let dropped = dropped.map(|(why, count)| (vec![("why", why.to_owned())], count));
        self.counters("datagrams_dropped", "Datagrams that were dropped, and were no mere copies", dropped);
    }

    fn disk(&mut self, store: StoreCounters, buses: &[BusStatus], lost_samples: Option<u64>) {
        self.counter("store_commits", "Transactions made durable", store.commits);
        self.counter("store_failures", "Transactions that the disk refused", store.failures);
        let busy_s = ConstCounter::new(store.busy_s);
        self.0.register("store_busy_seconds", "The time spent on transactions", busy_s);
        let corrupt = buses.iter().map(|bus| f64::from(bus.corrupt_records)).sum();
        self.gauge("corrupt_records", "Saved records that were unreadable at the start", [corrupt]);
        if let Some(count) = lost_samples {
            let help = "Samples that the history's disk refused, or was too slow for";
            self.counter("history_lost_samples", help, count);
        }
    }

    fn count(&mut self, name: &str, help: &str, count: usize) {
        self.gauge(name, help, [count as f64]);
    }

    /// The greatest of the values, and no series if there are none.
    fn gauge(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = f64>) {
        if let Some(value) = values.into_iter().reduce(f64::max) {
            self.0.register(name, help, ConstGauge::new(value));
        }
    }

    fn gauges(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in series {
            family.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) {
        self.0.register(name, help, ConstCounter::new(count));
    }

    fn counters(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Counter>::default();
        for (labels, count) in series {
            family.get_or_create(&labels).inc_by(count);
        }
        self.0.register(name, help, family);
    }
}

/// A series for every variant, so that none comes and goes.
fn each<T, V>(label: &'static str, value: impl Fn(T) -> V) -> impl Iterator<Item = (Labels, V)>
where
    T: VariantArray + Copy + Into<&'static str>,
{
    T::VARIANTS.iter().map(move |&variant| (vec![(label, variant.into().to_owned())], value(variant)))
}

fn links_of(buses: &[BusStatus]) -> impl Iterator<Item = &LinkStatus> {
    buses.iter().flat_map(|bus| &bus.links)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::Status;
    use feederwide_model::{BusId, SessionId, Site};

    #[test]
    fn the_oldest_applied_session_is_the_one_that_was_issued_first() {
        let site = Site::new(BusId(0));
        let buses = [(1000, 7000), (301_000, 8)].map(|(issued_unix_ms, session)| {
            let applied = serde_json::json!({
                "session": session, "issued_unix_ms": issued_unix_ms, "age_s": 1.0, "is_provisional": false,
                "is_unproved": false, "left_out": [], "positions": {},
            });
            let mut status = Status::without_controller(&site, SessionId(0));
            status.applied = serde_json::from_value(applied).unwrap();
            BusStatus::new(&site, status, Vec::new())
        });
        let page = render(&NodeStatus::default(), &buses, None, false);
        assert!(page.contains("feederwide_applied_session 7000"), "{page}");
    }
}
