//! Two chains of four honest buses, one of them unbalanced, from their boot through two sessions, recorded once.

use crate::{KEY, SEED, data_key, hello_key};
use feederwide_controller::{Action, Config, Controller, ForecastKind, ForecastRecord, Key, Method, Order, Slot, FRAMING};
use feederwide_grid::Case;
use feederwide_model::{
    BusId, Device, DeviceId, DeviceKind, DeviceRange, Epoch, Fingerprint, Forecast, HostId, Instant, Line, Port, Power, Session, Setpoint, Site,
    tolerance,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

/// The buses of both chains.
pub const BUSES: usize = 8;
/// The source of the unbalanced chain, whose buses have three, three, two and one phases.
pub const UNBALANCED: usize = 4;
static UNBALANCED_CASE: LazyLock<Case> = LazyLock::new(|| Case::read(format!("{SEED}/unbalanced").as_ref()).unwrap());
const RANGE: DeviceRange = DeviceRange { p_ref: 0.0, p_min: -0.1, p_max: 0.15 };
const ENTROPY: [u8; 16] = [0; 16];
const S_MAX_MVA: f64 = 0.2;

/// The recording.
pub static SESSION: LazyLock<Recording> = LazyLock::new(record);

/// What each bus went through.
#[derive(Default)]
pub struct Recording {
    /// The data datagrams that reached each bus, in order.
    pub arrivals: [Vec<Arrival>; BUSES],
    /// Every record that each bus saved.
    pub records: [Vec<(Slot, Vec<u8>)>; BUSES],
}

/// One datagram, and the controller just before it came.
pub struct Arrival {
    pub controller: Controller,
    pub at: Instant,
    pub port: Port,
    pub header: Vec<u8>,
    /// Decrypted.
    pub body: Vec<u8>,
    pub key: Key,
}

pub fn config(bus: usize) -> Config {
    let site = bus.checked_sub(UNBALANCED).map_or_else(|| balanced_site(bus), |index| UNBALANCED_CASE.sites()[index].clone());
    let keys = vec![KEY.into(); site.neighbours.len()];
    Config { site, revision: 0, method: Method::Curvature, policy: Default::default(), keys, link_rate_bit_s: None, speaks: Default::default(), epoch: Epoch(1), host: HostId(0), same_shard: Vec::new(), inner_links: Default::default(), is_advisory: true }
}

fn balanced_site(bus: usize) -> Site {
    let (kind, id) = (DeviceKind::Battery, DeviceId(bus as u64));
    let battery =
        Device { id, kind, s_max_mva: S_MAX_MVA, q_per_p: None, q_min_mvar: None, q_max_mvar: None, cone: None, cost_p: 40.0, cost_pp: 200.0, cost_qq: 0.0, fallback_mw: None, control: Default::default() };
    let adjacent = [bus.checked_sub(1), Some(bus + 1).filter(|next| *next < UNBALANCED)];
    let neighbours: Vec<_> = adjacent.into_iter().flatten().map(|other| BusId(other as u64)).collect();
    let line = (bus > 0).then_some(Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: Some(2.0) });
    let (v_min_pu, v_max_pu) = if bus == 0 { (1.0, 1.0) } else { (0.95, 1.05) };
    Site { omits_shard: false, registered_at: None, bus: BusId(bus as u64), line, neighbours, v_min_pu, v_max_pu, softness: Default::default(), devices: vec![battery], wiring: None, jumps: None }
}

/// Polls with an instant disk and instant devices, checking every order. Returns the actions.
pub fn settle(controller: &mut Controller, now: Instant) -> Vec<Action> {
    let mut actions = Vec::new();
    loop {
        let done = actions.len();
        let wake = controller.poll(now, &mut actions);
        assert!(actions.len() < 1000, "the controller would never rest");
        if actions.len() == done {
            // A host replaces such a controller, and never polls it again.
            let is_over = controller.misled_since().is_some();
            assert!(is_over || wake.is_some_and(|wake| wake > now), "the controller would spin");
            return actions;
        }
        for action in &actions[done..] {
            match action {
                Action::Save { ticket, .. } => controller.on_done(*ticket),
                Action::Command { ticket, order, .. } => {
                    if let Order::Apply { setpoints, .. } = order {
                        check_setpoints(setpoints);
                    }
                    controller.on_done(*ticket);
                }
                Action::Transmit { datagram, .. } => assert!(datagram.len() <= 1200),
                Action::Allow(_) | Action::HandOver(_) | Action::ProbeDevices | Action::Shed(_) | Action::Report(_) => {}
            }
        }
    }
}

/// Panics unless a bus's device could follow these.
fn check_setpoints(setpoints: &[Option<Setpoint>]) {
    let [Some(Setpoint { p, q, .. })] = setpoints[..] else { panic!("one device was given {setpoints:?}") };
    let is_in_range = (RANGE.p_min - tolerance::DEVICE_MW..=RANGE.p_max + tolerance::DEVICE_MW).contains(&p);
    assert!(is_in_range && p.hypot(q) <= S_MAX_MVA + tolerance::DEVICE_MW, "a device was given {p}, {q}");
}

pub fn forecast(bus: usize, session: u32) -> Forecast {
    if let Some(index) = bus.checked_sub(UNBALANCED) {
        return Forecast { session: Session(session), ..UNBALANCED_CASE.forecast_at(Session(1), index) };
    }
    let (energy_price, load) = (50.0 + f64::from(session), Power { p: 0.3, q: 0.1 });
    Forecast { session: Session(session), energy_price, loss_price: 20.0, load, ranges: vec![RANGE], ..Forecast::default() }
}

fn unix_time(now: Instant) -> feederwide_model::UnixTime {
    feederwide_model::UnixTime::from_secs_f64(1000.0 + now.as_secs_f64())
}

fn record() -> Recording {
    let mut now = Instant::default();
    let mut buses: [_; BUSES] =
        std::array::from_fn(|bus| Controller::boot(config(bus), Vec::new(), ENTROPY, now));
    buses.iter_mut().for_each(|bus| bus.set_wall_clock(now, Default::default(), unix_time(now)));
    let (mut recording, mut incarnations) = (Recording::default(), [[[0; 17]; BUSES]; BUSES]);
    let sites = Vec::from_iter((0..BUSES).map(|bus| config(bus).site));
    let trees = Vec::from_iter(Fingerprint::of_trees(&sites).into_iter().flatten().collect::<BTreeSet<_>>());
    // The sessions after the recorded ones have them too, so that a neighbour's word can start a bus on one.
    for (bus, site) in buses.iter_mut().zip(&sites) {
        for session in 1..=4 {
            let record = ForecastRecord::new(site, ForecastKind::Provisional, unix_time(now), Vec::new(), forecast(site.bus.0 as usize, session));
            bus.on_forecast(now, record).expect("the forecast is sound");
        }
    }
    for session in 0..=2 {
        for (bus, site) in buses.iter_mut().zip(&sites).filter(|_| session > 0) {
            let record = ForecastRecord::new(site, ForecastKind::Real, unix_time(now), trees.clone(), forecast(site.bus.0 as usize, session));
            bus.on_forecast(now, record).expect("the forecast is sound");
        }
        for _ in 0..100 {
            now = now + Duration::from_millis(10);
            let mut dirty: VecDeque<_> = (0..BUSES).collect();
            while let Some(from) = dirty.pop_front() {
                for action in settle(&mut buses[from], now) {
                    match action {
                        Action::Transmit { datagram, .. } => {
                            dirty.push_back(recording.deliver(&mut buses, &mut incarnations, datagram, now));
                        }
                        Action::Save { slot, record, .. } => recording.records[from].push((slot, record)),
                        _ => {}
                    }
                }
            }
        }
    }
    assert!(
        buses.iter().all(|bus| bus.status(now).applied.is_some_and(|applied| applied.session == Session(2)))
    );
    recording
}

impl Recording {
    /// Notes the incarnations that hellos name, and the data. Returns the receiving bus.
    fn deliver(
        &mut self,
        buses: &mut [Controller],
        incarnations: &mut [[[u8; 17]; BUSES]; BUSES],
        datagram: Vec<u8>,
        at: Instant,
    ) -> usize {
        let (to, from) = (usize::from(datagram[1]), usize::from(datagram[2]));
        let (controller, port) = (buses[to].clone(), usize::from(to % UNBALANCED > 0 && from > to));
        buses[to].on_datagram(at, port, &datagram);
        if datagram[0] == FRAMING << 4 {
            let hello = hello_key().open(&datagram[..3], &datagram[3..]).expect("it is authentic");
            incarnations[from][to].copy_from_slice(&hello[1..18]);
        } else {
            // What only the sender knows: its secret for this link, and from that its key for the receiver.
            let seed = Key(blake3::derive_key("feederwide 3 incarnation", &ENTROPY)).derive(&config(from).epoch);
            let key = data_key(seed.derive(&("link", to, from)).derive(&("key", incarnations[to][from])));
            let sequence_bytes = 1 + datagram[3..].iter().take_while(|&&byte| byte >= 0x80).count();
            let (header, sealed) = datagram.split_at(3 + sequence_bytes);
            let body = key.open(header, sealed).expect("it is authentic");
            self.arrivals[to].push(Arrival { controller, at, port, header: header.to_vec(), body, key });
        }
        to
    }
}
