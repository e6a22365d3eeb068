//! The driver against devices of models 704, 702 and 705 that are nothing but their registers.

use super::*;
use feederwide_model::{
    Capability, ControlMode, Device, DeviceId, DeviceKind, Instant, Power, Session, Setpoint, UnixTime,
};
use feederwide_sunspec::Permission;
use feederwide_supervisor::{Cause, Change, Claim};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use sunspec::models::{model121::Model121, model702::Model702, model704::Model704, model705::Model705};
use sunspec::{Group, Point, Value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const DEVICE: Device = Device::new(DeviceId(0), DeviceKind::Solar, 0.01);
const CURVED: Device = Device { control: ControlMode::Curve, ..DEVICE };

const WRITE_DELAY: Duration = Duration::from_millis(300);

const BASE: usize = 40_000;
const CURVE_WORDS: usize = 18;
/// Where models 704, 702 and 705 begin, and then the first of that one's three curves.
const CONTROLS: usize = BASE + 4;
const RATINGS: usize = CONTROLS + 65 + 2;
const VOLT_VAR: usize = RATINGS + 50 + 2;
const ACTIVE_CURVE: usize = VOLT_VAR + 13;

/// The address of a point's last word, in a model that begins at `start`.
fn at<G: Group, T: Value>(start: usize, point: Point<G, T>) -> usize {
    start + usize::from(point.offset + point.length - 1)
}

/// Whether a write to these addresses is taken.
type Rule = Box<dyn FnMut(Range<usize>) -> bool + Send>;

/// What is behind one address. All its units share their registers.
struct Served {
    words: Vec<u16>,
    rule: Rule,
    silent_units: Range<u8>,
    answer_time: Duration,
    /// Whether a connection that has been idle for a test's length is closed.
    drops_idle: bool,
    free_connections: usize,
    /// Whether a connection beyond those is kept open and never read, and not closed.
    ignores_surplus: bool,
    requests: usize,
    /// After this many writes, something else changes this register.
    overwrite: Option<(usize, usize)>,
    /// The registers after each write that was taken.
    history: Vec<Vec<u16>>,
}

struct Rig {
    served: Arc<Mutex<Served>>,
    address: SocketAddr,
    gateways: Gateways,
}

fn registers() -> Vec<u16> {
    let end = ACTIVE_CURVE + 3 * CURVE_WORDS;
    let mut words = vec![0; end + 2];
    words[BASE..BASE + 2].copy_from_slice(&[0x5375, 0x6e53]);
    for (id, start, next) in [(704, CONTROLS, RATINGS), (702, RATINGS, VOLT_VAR), (705, VOLT_VAR, end + 2)] {
        words[start - 2..start].copy_from_slice(&[id, (next - 2 - start) as u16]);
    }
    words[RATINGS..VOLT_VAR - 2].fill(0xffff);
    words[end] = 0xffff;
    for (address, value) in [
        (at(CONTROLS, Model704::W_SET_RVRT_TMS), 30),
        (at(RATINGS, Model702::W_MAX), 10_000),
        (at(RATINGS, Model702::W_MAX_RTG), 10_000),
        (at(RATINGS, Model702::VA_MAX), 10_000),
        (at(RATINGS, Model702::W_SF), 0),
        (at(RATINGS, Model702::VA_SF), 0),
        (at(VOLT_VAR, Model705::N_PT), 4),
        (at(VOLT_VAR, Model705::N_CRV), 3),
        (at(VOLT_VAR, Model705::V_SF), (-1_i16).cast_unsigned()),
    ] {
        words[address] = value;
    }
    words
}

impl Served {
    /// `request` begins with its function code.
    fn respond(&mut self, unit: u8, request: &[u8]) -> Option<Vec<u8>> {
        self.requests += 1;
        let word = |index: usize| u16::from_be_bytes([request[index], request[index + 1]]);
        let span = usize::from(word(1))..usize::from(word(1) + if request[0] == 6 { 1 } else { word(3) });
        if self.silent_units.contains(&unit) {
            return None;
        } else if request[0] == 3 {
            let bytes = self.words[span.clone()].iter().flat_map(|word| word.to_be_bytes());
            return Some([3, 2 * span.len() as u8].into_iter().chain(bytes).collect());
        } else if request[0] != 16 || !(self.rule)(span.clone()) {
            return Some(vec![request[0] | 0x80, 2]);
        }
        if span.start == at(VOLT_VAR, Model705::ADPT_CRV_REQ) {
            let stored = ACTIVE_CURVE + CURVE_WORDS * usize::from(word(6) - 1);
            self.words.copy_within(stored..stored + CURVE_WORDS, ACTIVE_CURVE);
        }
        span.enumerate().for_each(|(index, address)| self.words[address] = word(6 + 2 * index));
        self.history.push(self.words.clone());
        if let Some((_, address)) = self.overwrite.filter(|&(writes, _)| writes == self.history.len()) {
            self.words[address] = 777;
        }
        Some(request[..5].to_vec())
    }
}

async fn converse(stream: &mut TcpStream, served: &Mutex<Served>) -> std::io::Result<()> {
    let mut header = [0; 7];
    loop {
        let since = std::time::Instant::now();
        stream.read_exact(&mut header).await?;
        if served.lock().unwrap().drops_idle && since.elapsed() >= WRITE_DELAY {
            return Ok(());
        }
        let mut request = vec![0; usize::from(header[5]) - 1];
        stream.read_exact(&mut request).await?;
        let answer_time = served.lock().unwrap().answer_time;
        if !answer_time.is_zero() {
            tokio::time::sleep(answer_time).await;
        }
        let Some(response) = served.lock().unwrap().respond(header[6], &request) else { continue };
        header[5] = response.len() as u8 + 1;
        stream.write_all(&[&header[..], &response].concat()).await?;
    }
}

impl Rig {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let served = Arc::new(Mutex::new(Served {
            words: registers(),
            rule: Box::new(|_| true),
            silent_units: 0..0,
            answer_time: Duration::ZERO,
            drops_idle: false,
            free_connections: 1000,
            ignores_surplus: false,
            requests: 0,
            overwrite: None,
            history: Vec::new(),
        }));
        let rig = Self {
            served: Arc::clone(&served),
            address: listener.local_addr().unwrap(),
            gateways: Gateways::new(WRITE_DELAY),
        };
        tokio::spawn(async move {
            let mut ignored = Vec::new();
            while let Ok((mut stream, _)) = listener.accept().await {
                let served = Arc::clone(&served);
                let free = served.lock().unwrap().free_connections.checked_sub(1);
                let Some(free) = free else {
                    ignored.extend(served.lock().unwrap().ignores_surplus.then_some(stream));
                    continue;
                };
                served.lock().unwrap().free_connections = free;
                tokio::spawn(async move {
                    let _ = converse(&mut stream, &served).await;
                    served.lock().unwrap().free_connections += 1;
                });
            }
        });
        rig
    }

    fn served(&self) -> MutexGuard<'_, Served> {
        self.served.lock().unwrap()
    }

    fn word<T: Value>(&self, point: Point<Model704, T>) -> u16 {
        self.served().words[at(CONTROLS, point)]
    }

    fn unit(&mut self, device: Device, unit: u8) -> Visits {
        Visits::new(
            Target { device, fallback_curve: Curve::flat(0.0) },
            self.gateways.route(self.address, unit),
        )
    }

    /// Reads this many units at once. Returns how many have answered.
    async fn probe(&mut self, units: u8) -> usize {
        let all = Vec::from_iter((0..units).map(|unit| self.unit(DEVICE, unit)));
        let reads =
            JoinSet::from_iter(all.into_iter().map(|mut unit| async move { unit.read().await.is_ok() }));
        reads.join_all().await.into_iter().filter(|&is_read| is_read).count()
    }
}

impl Visits {
    async fn read(&mut self) -> Answer {
        self.answer(Request::Read, &Extension::default()).await
    }

    async fn write(&mut self, change: Change) -> Answer {
        self.answer(
            Request::Write { change, holder: Claim(30), until: Instant::NEVER },
            &Extension::default(),
        )
        .await
    }

    async fn visit(&mut self, change: Change) -> Reading {
        self.read().await.unwrap();
        self.write(change).await.unwrap()
    }
}

fn setpoint() -> Setpoint {
    Power { p: 0.001, q: 0.002 }.into()
}

fn hold() -> Change {
    Change::Hold(Session(1), setpoint(), None)
}

#[tokio::test]
async fn a_mark_that_was_cut_short_is_told_from_half_a_setpoint() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(DEVICE, 1);
    unit.visit(Change::Claim(Claim(30))).await;
    assert_eq!(unit.visit(hold()).await.partial_claim, None);
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT_TMS)));
    unit.write(Change::Claim(Claim(29))).await.unwrap_err();
    let reading = unit.read().await.unwrap();
    assert_eq!((reading.contents.is_whole, reading.partial_claim), (false, Some(Claim(29))));
    rig.served().words[at(CONTROLS, Model704::VAR_SET_ENA)] = 0;
    assert_eq!(unit.read().await.unwrap().partial_claim, None);
}

#[tokio::test]
async fn a_silent_device_costs_one_timeout() {
    let mut rig = Rig::new().await;
    rig.served().silent_units = 0..1;
    assert_eq!(rig.probe(1).await, 0);
    assert_eq!(rig.served().requests, 1);
}

/// Orders a setpoint. Once the device has taken `writes_before` writes, successors with the same mark change the register
/// `overwritten`. Returns the outcome, and the number of writes after that. The monotonic clock seems to stand still for a
/// `pause` after the reading.
async fn hold_overtaken(
    device: Device,
    overwritten: usize,
    writes_before: usize,
    pause: Duration,
) -> (Answer, usize) {
    let mut rig = Rig::new().await;
    rig.served().overwrite = Some((writes_before, overwritten));
    let mut unit = rig.unit(device, 1);
    unit.read().await.unwrap();
    let began = unit.unit.visited_at();
    let wall = UnixTime::from_micros(began.wall.as_micros() - pause.as_micros() as i64);
    unit.unit.begin_visit(feederwide_host::Now { wall, ..began });
    (unit.write(hold()).await, rig.served().history.len() - writes_before)
}

#[tokio::test]
async fn a_change_that_was_paused_halfway_stops_although_the_mark_has_come_round() {
    let (real_power, last_corner) = (at(CONTROLS, Model704::W_SET), ACTIVE_CURVE + CURVE_WORDS - 1);
    for (device, overwritten) in [(DEVICE, real_power), (CURVED, last_corner)] {
        let (undisturbed, all_writes) = hold_overtaken(device, overwritten, 0, Duration::ZERO).await;
        let reading = undisturbed.unwrap();
        assert!(reading.contents.is_whole && reading.resolution.lacks_curves == (device == DEVICE));
        for writes_before in 1..all_writes {
            let (outcome, writes_after) =
                hold_overtaken(device, overwritten, writes_before, Duration::ZERO).await;
            assert_eq!((outcome.is_ok(), writes_after), (false, 0), "paused after {writes_before} writes");
        }
    }
}

#[tokio::test]
async fn nothing_is_written_after_a_pause_that_the_wall_clock_shows() {
    let (outcome, writes) = hold_overtaken(DEVICE, 0, 0, Duration::from_secs(1)).await;
    assert_eq!((outcome.unwrap_err().cause, writes), (Cause::Outdated, 0));
}

#[tokio::test]
async fn a_reading_asks_for_each_model_once_and_a_write_for_those_with_controls() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..CURVED }, 1);
    unit.read().await.unwrap();
    // The marker, three headers, the end, and three models.
    assert_eq!(std::mem::take(&mut rig.served().requests), 8);
    assert!(unit.write(hold()).await.unwrap().contents.is_whole);
    let served = rig.served();
    assert!(served.requests <= 4 + 3 * served.history.len(), "{}", served.requests);
}

#[tokio::test]
async fn a_change_goes_on_for_as_long_as_it_is_extended() {
    let mut rig = Rig::new().await;
    let (mut unit, extension) = (rig.unit(DEVICE, 1), Extension::default());
    let request = Request::Write { change: hold(), holder: Claim(30), until: Instant::default() };
    unit.read().await.unwrap();
    assert_eq!(unit.answer(request, &extension).await.unwrap_err().cause, Cause::Outdated);
    extension.set(Instant::NEVER);
    assert!(unit.answer(request, &extension).await.unwrap().contents.is_whole);
}

#[tokio::test]
async fn units_take_turns_at_a_gateway_with_few_connections_though_one_is_dead() {
    for (connections, dead) in [(1, 0), (4, 0), (2, 1)] {
        let mut rig = Rig::new().await;
        rig.served().free_connections = connections;
        rig.served().answer_time = Duration::from_millis(2);
        rig.served().silent_units = 0..dead;
        assert_eq!(rig.probe(8).await, usize::from(8 - dead), "with {connections} connections");
    }
}

#[tokio::test]
async fn dead_units_that_get_every_connection_first_keep_no_other_from_its_turn() {
    let probes = [1, 2].map(|dead| async move {
        let mut rig = Rig::new().await;
        rig.served().free_connections = dead.into();
        rig.served().answer_time = Duration::from_millis(2);
        rig.served().silent_units = 0..dead;
        assert_eq!(rig.probe(6).await, usize::from(6 - dead), "with {dead} dead");
    });
    JoinSet::from_iter(probes).join_all().await;
}

#[tokio::test]
async fn they_do_so_too_if_it_accepts_surplus_connections_and_ignores_them() {
    let probes = [(1, 0), (4, 0), (2, 1)].map(|(connections, dead)| async move {
        let mut rig = Rig::new().await;
        rig.served().free_connections = connections;
        rig.served().ignores_surplus = true;
        rig.served().answer_time = Duration::from_millis(2);
        rig.served().silent_units = 0..dead;
        assert_eq!(rig.probe(12).await, usize::from(12 - dead), "with {connections} connections");
    });
    JoinSet::from_iter(probes).join_all().await;
}

/// Nothing answers at first, so there is no witness.
#[tokio::test]
async fn a_dead_unit_that_was_first_does_not_keep_the_only_connection_that_is_served() {
    let mut rig = Rig::new().await;
    rig.served().free_connections = 1;
    rig.served().ignores_surplus = true;
    rig.served().silent_units = 0..1;
    let mut units = Vec::from_iter((0..12).map(|unit| rig.unit(DEVICE, unit)));
    for _ in 0..10 {
        let reads = units.drain(..).map(|mut unit| async move {
            let is_read = unit.read().await.is_ok();
            unit.open = None;
            (is_read, unit)
        });
        // They are taken from the set in the order of their timeouts, as they would be retried.
        let (read, again): (Vec<_>, Vec<_>) = JoinSet::from_iter(reads).join_all().await.into_iter().unzip();
        if read.into_iter().filter(|&is_read| is_read).count() == 11 {
            return;
        }
        units = again;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the healthy units are never read");
}

#[tokio::test]
async fn a_gateway_that_stalled_once_is_soon_trusted_again() {
    let mut rig = Rig::new().await;
    let units = Vec::from_iter((0..100).map(|unit| rig.unit(DEVICE, unit)));
    // For two timeouts it gets round to only one connection.
    rig.served().free_connections = 1;
    rig.served().ignores_surplus = true;
    rig.probe(4).await;
    rig.served().free_connections += 1000;
    let recovery = async {
        while units[0].route.crowd() > 1.0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(30), recovery).await.expect("its units still count as slow");
}

#[tokio::test]
async fn a_dead_unit_does_not_narrow_its_gateway() {
    let mut rig = Rig::new().await;
    rig.served().silent_units = 2..5;
    assert_eq!(rig.probe(8).await, 5);
    assert!(!rig.unit(DEVICE, 0).route.is_narrowed());
}

#[tokio::test]
async fn they_also_take_turns_at_the_open_files_of_the_process() {
    let mut rig = Rig { gateways: Gateways::with_files(4, WRITE_DELAY), ..Rig::new().await };
    rig.served().answer_time = Duration::from_millis(2);
    let served = Arc::clone(&rig.served);
    let watch = async {
        loop {
            // The other end may not have noticed yet that two have ended.
            assert!(served.lock().unwrap().free_connections >= 1000 - 4);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    assert_eq!(tokio::select! { read = rig.probe(12) => read, never = watch => never }, 12);
}

#[tokio::test]
async fn a_device_with_an_impossible_scale_or_a_missing_point_is_not_driven() {
    let scale = at(CONTROLS, Model704::VAR_SET_SF);
    let [mode, value] = [at(CONTROLS, Model704::VAR_SET_MOD), at(CONTROLS, Model704::VAR_SET) - 1];
    for (address, word) in [(scale, 400), (scale, -400), (mode, -1), (value, i16::MIN)] {
        let mut rig = Rig::new().await;
        rig.served().words[address] = word.cast_unsigned();
        let cause = rig.unit(DEVICE, 1).read().await.unwrap_err().cause;
        assert!(matches!(&cause, Cause::Faulty(problem) if problem.contains("lacks VarSet")), "{cause:?}");
    }
}

#[tokio::test]
async fn a_cap_and_a_curve_that_the_case_no_longer_has_are_switched_off() {
    let former = Device { fallback_mw: Some(0.002), ..CURVED };
    for (cap_mw, change) in [(None, hold()), (None, Change::Fallback), (Some(0.01), hold())] {
        let mut rig = Rig::new().await;
        for change in [Change::Fallback, hold(), Change::Release] {
            rig.unit(former, 1).visit(change).await;
        }
        let left = |rig: &Rig| {
            let curves = rig.served().words[at(VOLT_VAR, Model705::ENA)];
            [rig.word(Model704::W_MAX_LIM_PCT_ENA), curves, rig.word(Model704::W_RMP)]
        };
        assert_eq!(left(&rig), [1, 1, 1]);
        let mut unit = rig.unit(Device { fallback_mw: cap_mw, ..DEVICE }, 1);
        assert!(unit.read().await.unwrap().lacks_fallback);
        assert!(!unit.visit(change).await.lacks_fallback);
        assert_eq!(left(&rig), [0, 0, 100]);
    }
}

#[tokio::test]
async fn an_earlier_fallback_curve_is_reported_for_as_long_as_the_device_may_follow_it() {
    let keeps_it = |reading: Reading| reading.resolution.keeps_other_curve;
    for (before, device, change) in [
        (Change::Fallback, CURVED, Change::Fallback),
        (Change::Fallback, CURVED, hold()),
        (hold(), CURVED, Change::Release),
        (Change::Fallback, DEVICE, Change::Fallback),
    ] {
        let mut rig = Rig::new().await;
        assert!(!keeps_it(rig.unit(device, 1).read().await.unwrap()));
        let target = Target { device: CURVED, fallback_curve: Curve::flat(0.001) };
        let mut earlier = Visits::new(target, rig.gateways.route(rig.address, 1));
        earlier.visit(Change::Claim(Claim(30))).await;
        assert!(!keeps_it(earlier.visit(before).await));
        let mut unit = rig.unit(device, 1);
        assert!(keeps_it(unit.read().await.unwrap()));
        if before == Change::Fallback && device == CURVED {
            rig.served().rule = Box::new(|span| span.start != at(VOLT_VAR, Model705::ADPT_CRV_REQ));
            unit.write(change).await.unwrap_err();
            assert!(keeps_it(unit.read().await.unwrap()), "the new one is stored, but not adopted");
            rig.served().rule = Box::new(|_| true);
        }
        assert!(!keeps_it(unit.visit(change).await));
    }
}

#[tokio::test]
async fn reactive_power_is_released_although_the_case_now_fixes_the_power_factor() {
    let mut rig = Rig::new().await;
    rig.unit(DEVICE, 1).visit(hold()).await;
    rig.unit(Device { q_per_p: Some(0.0), ..DEVICE }, 1).visit(Change::Release).await;
    assert_eq!(rig.word(Model704::VAR_SET_ENA), 0);
}

#[tokio::test]
async fn an_installer_s_limit_is_left_alone() {
    let mut rig = Rig::new().await;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)] = 1;
    rig.unit(DEVICE, 1).visit(hold()).await;
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 1);
}

#[tokio::test]
async fn no_write_leaves_real_power_without_its_reactive_power() {
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    let read_only = at(CONTROLS, Model704::W_SET_RVRT_REM);
    for (device, takes_spans) in [(DEVICE, true), (DEVICE, false), (CURVED, true)] {
        let mut rig = Rig::new().await;
        rig.served().rule = Box::new(move |span| takes_spans || !span.contains(&read_only));
        let mut unit = rig.unit(device, 1);
        for change in [hold(), Change::Release, hold(), Change::Release] {
            assert_eq!(unit.visit(change).await.contents.is_in_force, change == hold());
        }
        for words in &rig.served().history {
            let has_reactive = words[reactive] == 1 || words[ACTIVE_CURVE + 13] != 0;
            let is_at_once = takes_spans && device == DEVICE;
            assert!(if words[real] == 1 { has_reactive } else { !(has_reactive && is_at_once) });
        }
    }
}

#[tokio::test]
async fn reactive_power_is_renewed_first() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(DEVICE, 1);
    unit.visit(hold()).await;
    let (sender, written) = std::sync::mpsc::channel();
    rig.served().rule = Box::new(move |span| sender.send(span.start).is_ok());
    unit.visit(Change::Renew).await;
    let switches = [at(CONTROLS, Model704::VAR_SET_ENA), at(CONTROLS, Model704::W_SET_ENA)];
    assert_eq!(Vec::from_iter(written.try_iter()), switches);
}

/// Any renewal can be the write that a gateway or a paused machine holds back.
#[tokio::test]
async fn a_renewal_that_lands_late_brings_no_old_value_back() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(DEVICE, 1);
    unit.visit(hold()).await;
    let (sender, written) = std::sync::mpsc::channel();
    rig.served().rule = Box::new(move |span| sender.send(span).is_ok());
    unit.visit(Change::Renew).await;
    let (renewal, old) = (Vec::from_iter(written.try_iter()), rig.served().words.clone());
    unit.visit(Change::Release).await;
    let newer = unit.visit(Change::Hold(Session(2), Power { p: 0.003, q: 0.001 }.into(), None)).await;
    renewal.into_iter().flatten().for_each(|address| rig.served().words[address] = old[address]);
    assert_eq!(unit.read().await.unwrap().contents, newer.contents);
}

#[tokio::test]
async fn a_rehearsal_shows_a_refusal_and_puts_nothing_in_force() {
    for device in [DEVICE, Device { fallback_mw: Some(0.002), ..CURVED }] {
        let mut rig = Rig::new().await;
        let mut unit = rig.unit(device, 1);
        unit.visit(Change::Fallback).await;
        rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET)));
        assert!(unit.write(Change::Rehearse(setpoint())).await.is_err());
        rig.served().rule = Box::new(|_| true);
        assert!(!unit.visit(Change::Rehearse(setpoint())).await.contents.is_in_force);
    }
}

#[tokio::test]
async fn a_pause_during_a_write_ends_the_connection_before_the_driver_runs_again() {
    let mut rig = Rig::new().await;
    // The device shares the driver's only thread.
    let mut pause = DeviceTiming::ANSWER_TIME + Duration::from_millis(100);
    rig.served().rule = Box::new(move |_| {
        std::thread::sleep(std::mem::take(&mut pause));
        true
    });
    let mut unit = rig.unit(DEVICE, 1);
    unit.read().await.unwrap();
    assert!(unit.write(hold()).await.is_err());
    assert_eq!(rig.served().history.len(), 1);
}

#[tokio::test]
async fn a_gateway_is_tested_for_whether_it_closes_idle_connections() {
    for drops_idle in [true, false] {
        let mut rig = Rig::new().await;
        let mut unit = rig.unit(DEVICE, 1);
        assert_eq!(unit.read().await.unwrap().drops_idle, None);
        rig.served().drops_idle = drops_idle;
        let (_queue, mut requests) = mpsc::channel::<()>(1);
        let has_verdict = async {
            while unit.route.drops_idle().is_none() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            _ = unit.route.next(&mut requests, &mut unit.open, |open| &open.connection) => unreachable!(),
            () = has_verdict => {}
        }
        rig.served().drops_idle = false;
        assert_eq!(unit.read().await.unwrap().drops_idle, Some(drops_idle));
    }
}

#[tokio::test]
async fn without_standbys_a_live_lease_is_enough_for_a_setpoint() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(DEVICE, 1);
    let request =
        Request::Write { change: hold(), holder: Claim(30), until: clock::now() + Duration::from_secs(5) };
    unit.read().await.unwrap();
    assert!(unit.answer(request, &Extension::new(false, None)).await.unwrap().contents.is_whole);
}

#[tokio::test]
async fn but_it_waits_for_news_of_a_second_copy() {
    let mut rig = Rig::new().await;
    let (mut unit, extension) = (rig.unit(DEVICE, 1), Extension::new(false, None));
    let request =
        Request::Write { change: hold(), holder: Claim(30), until: clock::now() + Duration::from_secs(5) };
    let began = clock::now();
    unit.read().await.unwrap();
    let revoke = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        extension.set(Instant::default());
        clock::now()
    };
    let (answer, revoked_at) = tokio::join!(unit.answer(request, &extension), revoke);
    let is_in_force = rig.served().words[at(CONTROLS, Model704::W_SET_ENA)] != 0;
    // A loaded machine may be too late with the news.
    assert!((answer.is_err() && !is_in_force) || revoked_at >= began + Permission::SILENCE);
}

#[tokio::test]
async fn no_setpoint_is_put_in_force_on_a_lease_from_before_the_connection() {
    for device in [DEVICE, CURVED] {
        let mut rig = Rig::new().await;
        let (mut unit, extension) = (rig.unit(device, 1), Extension::default());
        let lease = || clock::now() + Duration::from_secs(5);
        let request = Request::Write { change: hold(), holder: Claim(30), until: lease() };
        unit.read().await.unwrap();
        let confirm = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            let words = &rig.served().words;
            assert_eq!([words[at(CONTROLS, Model704::W_SET_ENA)], words[ACTIVE_CURVE + 13]], [0, 0]);
            extension.set(Instant::NEVER);
        };
        assert!(tokio::join!(unit.answer(request, &extension), confirm).0.unwrap().contents.is_whole);
    }
}

#[tokio::test]
async fn another_device_at_the_same_address_is_not_driven() {
    let mut rig = Rig::new().await;
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [1, 66].into_iter().chain([0; 66]));
    let serial = end + 2 + usize::from(sunspec::models::model1::Model1::SN.offset);
    let (mut named, mut unnamed) =
        (Visits { serial: Some("A2".into()), ..rig.unit(DEVICE, 1) }, rig.unit(DEVICE, 1));
    rig.served().words[serial] = u16::from_be_bytes(*b"A1");
    let first = Extension::new(false, unnamed.read().await.unwrap().serial.as_deref());
    for (given, expected) in [(b"A1", [false, true]), (b"A2", [true, false]), (b"A1", [false, true])] {
        rig.served().words[serial] = u16::from_be_bytes(*given);
        let answers =
            [named.answer(Request::Read, &first).await, unnamed.answer(Request::Read, &first).await];
        assert_eq!(answers.map(|answer| answer.is_ok()), expected);
    }

    rig.served().words[serial] = 0xFFFF;
    assert!(unnamed.answer(Request::Read, &first).await.is_err());
    named.serial = Some(String::new());
    assert!(named.answer(Request::Read, &first).await.is_ok(), "a serial that is not text cannot be named");
}

#[tokio::test]
#[should_panic(expected = "half a setpoint")]
async fn known_issue_a_device_that_takes_one_switch_at_a_time_can_be_left_with_reactive_power_alone() {
    let mut rig = Rig::new().await;
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT_REM)));
    rig.unit(DEVICE, 1).visit(hold()).await;
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    let is_whole = rig.served().history.iter().all(|words| words[real] == words[reactive]);
    assert!(is_whole, "a kill could leave half a setpoint");
}

#[tokio::test]
async fn a_reading_has_the_limits_of_model_702_and_an_installer_s_limit() {
    let mut rig = Rig::new().await;
    for (address, value) in [
        (at(RATINGS, Model702::VAR_SF), 2),
        (at(RATINGS, Model702::VAR_MAX_ABS), 44),
        (at(RATINGS, Model702::VAR_MAX_INJ), 50),
        (at(RATINGS, Model702::VAR_MAX_INJ_RTG), 30),
        (at(RATINGS, Model702::W_MAX), 8000),
        (at(RATINGS, Model702::W_CHA_RTE_MAX), 6000),
    ] {
        rig.served().words[address] = value;
    }
    let battery = Device { kind: DeviceKind::Battery, ..DEVICE };
    let expected = Capability { p_min: -0.006, p_max: 0.008, q_min: -0.0044, q_max: 0.003, s_max: 0.01 };
    assert_eq!(rig.unit(battery, 1).read().await.unwrap().resolution.capability, expected);
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)] = 1;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT)] = 50;
    let reading = rig.unit(battery, 1).read().await.unwrap();
    assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(0.004)));
}

#[tokio::test]
async fn a_load_takes_no_more_than_its_size_or_its_rate_of_charge() {
    let (mut rig, load) = (Rig::new().await, Device { kind: DeviceKind::Flex, ..DEVICE });
    for (size, charge, p_min) in [(8000, 6000, -0.006), (4000, 6000, -0.004), (0, 6000, -0.006)] {
        rig.served().words[at(RATINGS, Model702::W_MAX)] = size;
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = charge;
        assert_eq!(rig.unit(load, 1).read().await.unwrap().resolution.capability.p_min, p_min);
    }
}

#[tokio::test]
async fn a_load_whose_nameplate_has_no_rate_of_charge_still_takes_power() {
    let (mut rig, load) = (Rig::new().await, Device { kind: DeviceKind::Flex, ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = 0;
    for (rated, p_min) in [(0, -0.01), (6000, 0.0)] {
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX_RTG)] = rated;
        assert_eq!(rig.unit(load, 1).read().await.unwrap().resolution.capability.p_min, p_min);
    }
}

#[tokio::test]
async fn a_battery_and_a_load_keep_to_their_rates_in_va() {
    let (mut rig, load) = (Rig::new().await, Device { kind: DeviceKind::Flex, ..DEVICE });
    let mut able = async |device, charge_w, charge_va, discharge_va| {
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = charge_w;
        rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX_RTG)] = charge_va;
        rig.served().words[at(RATINGS, Model702::VA_DIS_CHA_RTE_MAX)] = discharge_va;
        rig.unit(device, 1).read().await.unwrap().resolution.capability
    };
    let whole = able(BATTERY, ABSENT, ABSENT, ABSENT).await;
    for rate in [0, 10_000, 12_000] {
        assert_eq!(able(BATTERY, ABSENT, rate, rate).await, whole, "{rate}");
    }
    assert_eq!(able(BATTERY, ABSENT, 5000, 5000).await, Capability { s_max: 0.005, ..whole });
    assert_eq!(able(load, ABSENT, 5000, 1000).await.s_max, 0.005);
    assert_eq!(able(DEVICE, ABSENT, 5000, 5000).await.s_max, 0.01);
    let gives = |able: Capability, p: f64, q: f64| able.allows(Power { p: p / 1e6, q: q / 1e6 });
    let slow_charge = able(BATTERY, 3000, 5000, 8000).await;
    assert!(gives(slow_charge, -3000.0, 4000.0) && gives(slow_charge, 8000.0, 0.0));
    let nearly_full = able(BATTERY, 500, 500, ABSENT).await;
    assert_eq!(nearly_full, Capability { p_min: 0.0, ..whole }, "it keeps its reactive power");
    let slow_discharge = able(BATTERY, ABSENT, ABSENT, 5000).await;
    assert!(gives(slow_discharge, 3500.0, -3500.0) && gives(slow_discharge, -10_000.0, 0.0));
    for (p, q) in (-50..=50).flat_map(|p| (-50..=50).map(move |q| (200.0 * p as f64, 200.0 * q as f64))) {
        for (able, rates) in [(slow_charge, [5000.0, 8000.0]), (slow_discharge, [10_000.0, 5000.0])] {
            assert!(!gives(able, p, q) || p.hypot(q) <= rates[usize::from(p > 0.0)] + 1.0, "{p}, {q}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "it can charge at 4 kVA")]
async fn known_issue_a_battery_with_a_low_rate_of_charge_in_va_is_not_charged() {
    let mut rig = Rig::new().await;
    rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX)] = 4000;
    let able = rig.unit(BATTERY, 1).read().await.unwrap().resolution.capability;
    assert!(able.allows(Power { p: -0.004, q: 0.0 }), "it can charge at 4 kVA");
}

/// A setpoint in force that the limits do not allow voids the proof.
#[tokio::test]
#[should_panic(expected = "it is within both rates")]
async fn known_issue_a_charging_battery_is_taken_not_to_follow_when_its_rate_of_discharge_in_va_falls() {
    let mut rig = Rig::new().await;
    rig.served().words[at(RATINGS, Model702::VA_DIS_CHA_RTE_MAX)] = 500;
    let able = rig.unit(BATTERY, 1).read().await.unwrap().resolution.capability;
    assert!(able.allows(Power { p: -0.002, q: -0.002 }), "it is within both rates");
}

#[tokio::test]
#[should_panic(expected = "model 121 is not read")]
async fn known_issue_a_device_with_model_704_is_not_kept_to_the_limits_of_model_121() {
    let mut rig = Rig::new().await;
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [&[121, 30][..], &[0; 30]].concat());
    rig.served().words[at(end + 2, Model121::W_MAX)] = 2500;
    rig.served().words[at(end + 2, Model121::VA_MAX)] = 10_000;
    // No such model is known, so that it has no model 702.
    rig.served().words[RATINGS - 2] = 60_000;
    let able = rig.unit(DEVICE, 1).read().await.unwrap().resolution.capability;
    assert!(able.p_max <= 0.0025, "model 121 is not read");
}

#[tokio::test]
#[should_panic(expected = "model 123 is not read")]
async fn known_issue_a_device_with_model_704_is_not_kept_to_the_limit_of_model_123() {
    use sunspec::models::model123::Model123;
    let mut rig = Rig::new().await;
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [&[123, 24][..], &[0; 24]].concat());
    rig.served().words[at(end + 2, Model123::W_MAX_LIM_PCT)] = 25;
    rig.served().words[at(end + 2, Model123::W_MAX_LIM_ENA)] = 1;
    let able = rig.unit(DEVICE, 1).read().await.unwrap().resolution.capability;
    assert!(able.p_max <= 0.0025, "model 123 is not read");
}

#[tokio::test]
async fn a_reading_has_the_limits_of_model_121() {
    let (settings, controls) = (BASE + 4, BASE + 4 + 30 + 2);
    let mut words = vec![0; controls + 24 + 2];
    words[BASE..settings].copy_from_slice(&[0x5375, 0x6e53, 121, 30]);
    words[controls - 2..controls].copy_from_slice(&[123, 24]);
    words[controls + 24] = 0xffff;
    for (address, value) in [
        (at(settings, Model121::W_MAX), 800),
        (at(settings, Model121::W_MAX_SF), 1),
        (at(settings, Model121::VA_MAX), 9000),
        (at(settings, Model121::V_AR_MAX_Q1), 30),
        (at(settings, Model121::V_AR_MAX_SF), 2),
    ] {
        words[address] = value;
    }
    // Makes differ in the sign that they give it, and some do not implement it.
    for (absorbed, q_min) in [(-44, -0.0044), (44, -0.0044), (i16::MIN, f64::MIN)] {
        let mut rig = Rig::new().await;
        words[at(settings, Model121::V_AR_MAX_Q4)] = absorbed.cast_unsigned();
        rig.served().words = words.clone();
        let expected = Capability { p_min: f64::MIN, p_max: 0.008, q_min, q_max: 0.003, s_max: 0.009 };
        assert_eq!(rig.unit(DEVICE, 1).read().await.unwrap().resolution.capability, expected);
    }
}

/// The registers of a device that has only these models, each with its length. All are 0.
fn only(models: &[(u16, u16)]) -> Vec<u16> {
    let models = models.iter().flat_map(|&(id, length)| [vec![id, length], vec![0; length.into()]].concat());
    vec![0; BASE].into_iter().chain([0x5375, 0x6e53]).chain(models).chain([0xffff, 0]).collect()
}

#[tokio::test]
async fn an_inverter_of_model_123_that_is_given_a_fixed_power_factor_drops_its_reactive_setpoint() {
    use sunspec::models::model123::Model123;
    let (settings, controls) = (BASE + 4, BASE + 4 + 30 + 2);
    for change in [Change::Release, hold()] {
        let mut rig = Rig::new().await;
        rig.served().words = only(&[(121, 30), (123, 24)]);
        rig.served().words[at(settings, Model121::W_MAX)] = 10_000;
        rig.served().words[at(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
        rig.unit(DEVICE, 1).visit(Change::Claim(Claim(30))).await;
        rig.unit(DEVICE, 1).visit(hold()).await;
        assert_eq!(rig.served().words[at(controls, Model123::V_AR_PCT_ENA)], 1);
        rig.unit(Device { q_per_p: Some(0.0), ..DEVICE }, 1).visit(change).await;
        assert_eq!(rig.served().words[at(controls, Model123::V_AR_PCT_ENA)], 0, "{change:?}");
    }
}

impl Rig {
    /// With models 701 and 103. Returns where `InvSt`, `ConnSt`, `W` and the older `St` are.
    async fn with_states() -> (Self, [usize; 4]) {
        use sunspec::models::{model101::Model101 as Model103, model701::Model701};
        let rig = Rig::new().await;
        let end = rig.served().words.len() - 2;
        rig.served().words.splice(end..end, [&[701, 153][..], &[0; 153], &[103, 50], &[0; 50]].concat());
        let (new, old) = (end + 2, end + 2 + 153 + 2);
        (
            rig,
            [
                at(new, Model701::INV_ST),
                at(new, Model701::CONN_ST),
                at(new, Model701::W),
                at(old, Model103::ST),
            ],
        )
    }

    fn set(&self, points: [usize; 4], values: &[u16]) {
        std::iter::zip(points, values).for_each(|(point, &value)| self.served().words[point] = value);
    }
}

const BATTERY: Device = Device { kind: DeviceKind::Battery, ..DEVICE };
const ABSENT: u16 = 0xffff;

/// Whether a device is counted on for real and for reactive power, after it has shown each of these in turn, as in [`Rig::with_states`].
async fn is_counted_on<const N: usize>(device: Device, states: &[[u16; N]]) -> [bool; 2] {
    let (mut rig, points) = Rig::with_states().await;
    let mut unit = rig.unit(device, 1);
    for state in states {
        rig.set(points, state);
        unit.read().await.unwrap();
    }
    let able = unit.visit(Change::Claim(Claim(30))).await.resolution.capability;
    [(able.p_min, able.p_max), (able.q_min, able.q_max)].map(|range| range != (0.0, 0.0))
}

#[tokio::test]
async fn one_point_of_state_does_not_vouch_for_a_zero_in_the_other() {
    for device in [DEVICE, BATTERY] {
        assert_eq!(is_counted_on(device, &[[3, 0, 0]]).await, [true; 2]);
        assert_eq!(is_counted_on(device, &[[0, 1, 0]]).await, [true; 2]);
        assert_eq!(is_counted_on(device, &[[3, 1, 0], [3, 0, 0]]).await, [false; 2]);
    }
}

#[tokio::test]
async fn what_a_device_has_shown_before_vouches_for_its_zeros_but_not_for_its_successor_s() {
    let (mut rig, points) = Rig::with_states().await;
    rig.set(points, &[3, 1, 0]);
    let shown = rig.unit(BATTERY, 1).read().await.unwrap().shown;
    rig.set(points, &[0; 3]);
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [1, 66].into_iter().chain([0; 66]));
    let serial = end + 2 + usize::from(sunspec::models::model1::Model1::SN.offset);
    rig.served().words[serial] = u16::from_be_bytes(*b"A2");
    for (former, is_off) in [("A2", true), ("A1", false)] {
        let mut unit = Visits { serial: Some("A2".into()), ..rig.unit(BATTERY, 1) };
        let extension = Extension::new(false, Some(former)).with_shown(shown);
        let reading = unit.answer(Request::Read, &extension).await.unwrap();
        assert_eq!((reading.resolution.capability.p_max == 0.0, reading.shown == shown), (is_off, is_off));
    }
}

#[tokio::test]
async fn a_battery_that_is_switched_off_is_counted_on_for_nothing() {
    let states = [[3, ABSENT, 0], [0, ABSENT, 0]];
    assert_eq!(is_counted_on(BATTERY, &states).await, [false; 2]);
    assert_eq!(is_counted_on(DEVICE, &states).await, [true, false]);
}

#[tokio::test]
async fn a_battery_that_shows_only_that_it_is_on_or_off_is_not_counted_on_if_it_stays_off() {
    use sunspec::models::model701::Model701;
    let (mut rig, points) = Rig::with_states().await;
    let operating = points[2] - at(0, Model701::W) + at(0, Model701::ST);
    let mut unit = rig.unit(BATTERY, 1);
    rig.set(points, &[ABSENT, 1, 0, ABSENT]);
    let gives = |reading: Reading| reading.resolution.capability.p_max > 0.0;
    unit.visit(Change::Claim(Claim(30))).await;
    for is_on in [1, 0] {
        rig.served().words[operating] = is_on;
        assert!(
            gives(unit.visit(Change::Hold(Session(1), Power::default().into(), None)).await),
            "it may only be idle"
        );
        unit.visit(Change::Hold(Session(2), Power { p: 0.005, q: 0.0 }.into(), None)).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(gives(unit.read().await.unwrap()), is_on == 1);
    }
    rig.set(points, &[ABSENT, 0]);
    assert!(
        !gives(unit.visit(Change::Hold(Session(3), Power::default().into(), None)).await),
        "it is disconnected"
    );
}

#[tokio::test]
async fn a_connection_that_has_only_ever_been_zero_does_not_make_that_off_a_trip() {
    use sunspec::models::model701::Model701;
    let (mut rig, points) = Rig::with_states().await;
    let operating = points[2] - at(0, Model701::W) + at(0, Model701::ST);
    let mut unit = rig.unit(BATTERY, 1);
    rig.set(points, &[ABSENT, 0, 0, ABSENT]);
    for is_on in [1, 0] {
        rig.served().words[operating] = is_on;
        assert!(unit.read().await.unwrap().resolution.capability.p_max > 0.0, "{is_on}");
    }
}

#[tokio::test]
async fn the_older_state_counts_if_model_701_lacks_its_own() {
    let (off, sleeping, fault) = (1, 2, 7);
    for (device, inverter, older, expected) in [
        (DEVICE, ABSENT, fault, [false; 2]),
        (DEVICE, 0, fault, [false; 2]),
        (DEVICE, ABSENT, off, [true, false]),
        (BATTERY, ABSENT, off, [false; 2]),
        (BATTERY, ABSENT, sleeping, [true; 2]),
        (BATTERY, 3, off, [true; 2]),
    ] {
        let found = is_counted_on(device, &[[inverter, ABSENT, 0, older]]).await;
        assert_eq!(found, expected, "{inverter}, {older}");
    }
}

#[tokio::test]
async fn an_inverter_that_has_been_disconnected_by_model_123_is_counted_on_for_nothing() {
    use sunspec::models::{model101::Model101 as Model103, model123::Model123};
    let (off, sleeping, running, standby) = (1, 2, 4, 8);
    for (was_connected, state, is_connected, expected) in [
        (1, off, 0, [false; 2]),
        (1, standby, 0, [false; 2]),
        (1, running, 0, [false; 2]),
        (1, ABSENT, 0, [false; 2]),
        (1, sleeping, 0, [true, false]),
        (1, off, 1, [true, false]),
        (1, standby, 1, [true, false]),
        (0, running, 0, [true; 2]),
        (0, standby, 0, [true, false]),
        (ABSENT, running, ABSENT, [true; 2]),
    ] {
        let mut rig = Rig::new().await;
        let end = rig.served().words.len() - 2;
        rig.served().words.splice(end..end, [&[103, 50][..], &[0; 50], &[123, 24], &[0; 24]].concat());
        let (mut unit, mut able) = (rig.unit(DEVICE, 1), Capability::default());
        for (state, is_connected) in [(running, was_connected), (state, is_connected)] {
            rig.served().words[at(end + 2, Model103::ST)] = state;
            rig.served().words[at(end + 2 + 50 + 2, Model123::CONN)] = is_connected;
            able = unit.read().await.unwrap().resolution.capability;
        }
        let found = [able.p_max > 0.0, able.q_max > 0.0];
        assert_eq!(found, expected, "{was_connected}, {state}, {is_connected}");
    }
}

/// Whether its sun is counted on, once it has slept with this `Conn` of model 123 and been told 5 kW for so long.
async fn is_sleeper_counted_on(is_connected: u16, told_for: Duration) -> bool {
    use sunspec::models::{model101::Model101 as Model103, model123::Model123};
    let (sleeping, running) = (2, 4);
    let mut rig = Rig::new().await;
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [&[103, 50][..], &[0; 50], &[123, 24], &[0; 24]].concat());
    let mut unit = rig.unit(DEVICE, 1);
    for (state, is_connected) in [(running, 1), (sleeping, is_connected)] {
        rig.served().words[at(end + 2, Model103::ST)] = state;
        rig.served().words[at(end + 2 + 50 + 2, Model123::CONN)] = is_connected;
        unit.visit(Change::Claim(Claim(30))).await;
    }
    if !told_for.is_zero() {
        unit.visit(Change::Hold(Session(1), Power { p: 0.005, q: 0.0 }.into(), None)).await;
        tokio::time::sleep(told_for).await;
    }
    unit.read().await.unwrap().resolution.capability.p_max > 0.0
}

#[tokio::test]
async fn an_inverter_that_sleeps_while_model_123_has_disconnected_it_is_not_counted_on_once_it_fails_to_wake()
{
    let told_for = Duration::from_secs(5);
    let found = tokio::join!(is_sleeper_counted_on(0, told_for), is_sleeper_counted_on(1, told_for));
    assert_eq!(found, (false, true));
}

#[tokio::test]
#[should_panic(expected = "it is taken for one that will wake")]
async fn known_issue_an_inverter_that_sleeps_while_model_123_has_disconnected_it_is_counted_on_at_first() {
    assert!(!is_sleeper_counted_on(0, Duration::ZERO).await, "it is taken for one that will wake");
}

#[tokio::test]
async fn the_state_and_the_power_of_the_models_with_floats_count_too() {
    let (sleeping, running, fault) = (2, 4, 7);
    for model in 111..=113 {
        let mut rig = Rig::new().await;
        let end = rig.served().words.len() - 2;
        rig.served().words.splice(end..end, [&[model, 60][..], &[0; 60]].concat());
        let mut unit = rig.unit(DEVICE, 1);
        for (state, watts, expected) in [
            (running, 0.0, [true; 2]),
            (fault, 0.0, [false; 2]),
            (fault, f32::NAN, [false; 2]),
            (fault, 1234.5, [true; 2]),
            (sleeping, -7.25, [true, false]),
        ] {
            // SunSpec has `W` at 20, with its high word first, and `St` at 46.
            let words = [(watts.to_bits() >> 16) as u16, watts.to_bits() as u16];
            rig.served().words[end + 2 + 20..][..2].copy_from_slice(&words);
            rig.served().words[end + 2 + 46] = state;
            let reading = unit.read().await.unwrap();
            let able = reading.resolution.capability;
            assert_eq!([able.p_max > 0.0, able.q_max > 0.0], expected, "{model}: {state}, {watts}");
            let measured = reading.terminals.map(|terminals| terminals.power.p);
            assert_eq!(measured, watts.is_finite().then(|| f64::from(watts) / 1e6));
        }
    }
}

#[tokio::test]
async fn a_battery_that_does_not_wake_is_not_counted_on_for_what_it_is_told() {
    let is_able = |reading: Reading| reading.resolution.capability.allows(Power { p: 0.001, q: 0.002 });
    let try_out = |state: [u16; 3], wakes: bool| async move {
        let (mut rig, points) = Rig::with_states().await;
        let mut unit = rig.unit(BATTERY, 1);
        rig.set(points, &state);
        unit.visit(Change::Claim(Claim(30))).await;
        unit.visit(hold()).await;
        assert!(is_able(unit.read().await.unwrap()), "{state:?}");
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(is_able(unit.read().await.unwrap()), wakes, "{state:?}");
        unit.visit(Change::Hold(Session(2), Power::default().into(), None)).await;
        assert!(is_able(unit.read().await.unwrap()), "{state:?}");
    };
    tokio::join!(
        try_out([7, 0, 0], false),
        try_out([7, ABSENT, 0], false),
        try_out([3, 0, 0], false),
        try_out([3, 0, 1000], true),
        try_out([3, 1, 0], true),
        try_out([0, 0, 0], true),
    );
}

#[tokio::test]
async fn an_inverter_that_waits_to_reconnect_is_not_counted_on_for_its_sun() {
    let try_out = |state: [u16; 3], is_counted_on: bool| async move {
        let gives = |reading: Reading| reading.resolution.capability.p_max > 0.0;
        let (mut rig, points) = Rig::with_states().await;
        let mut unit = rig.unit(DEVICE, 1);
        rig.set(points, &[3, 1, 1000]);
        unit.visit(Change::Claim(Claim(30))).await;
        rig.set(points, &state);
        unit.visit(Change::Hold(Session(1), Power { p: 0.005, q: 0.0 }.into(), None)).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(gives(unit.read().await.unwrap()), is_counted_on, "{state:?}");
        unit.visit(Change::Hold(Session(2), Power::default().into(), None)).await;
        assert!(gives(unit.read().await.unwrap()), "it may need more than 0 to wake: {state:?}");
    };
    let (sleeping, starting, standby) = (1, 2, 7);
    tokio::join!(
        try_out([starting, 0, 0], false),
        try_out([standby, 0, 0], false),
        try_out([standby, 1, 0], true),
        try_out([sleeping, 0, 0], true),
    );
}

#[tokio::test]
async fn a_battery_that_does_not_wake_for_the_vars_of_its_curve_is_not_counted_on_for_them() {
    let try_out = |q: f64, is_counted_on: bool| async move {
        let (mut rig, points) = Rig::with_states().await;
        let battery = Device { control: ControlMode::Curve, ..BATTERY };
        let mut unit = rig.unit(battery, 1);
        rig.set(points, &[7, 1, 0]);
        unit.visit(Change::Claim(Claim(30))).await;
        let setpoint = Setpoint::from(Power { p: 0.0, q }).with_curve(&battery, 1.0, 0.1);
        unit.visit(Change::Hold(Session(1), setpoint, None)).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(unit.read().await.unwrap().resolution.capability.q_max > 0.0, is_counted_on, "{q}");
    };
    tokio::join!(try_out(0.003, false), try_out(0.0, true));
}

#[tokio::test]
async fn a_battery_that_rests_because_it_is_full_or_empty_is_counted_on_for_the_other_way() {
    let try_out = |p: f64, q: f64, open: Option<usize>| async move {
        let (mut rig, points) = Rig::with_states().await;
        let mut unit = rig.unit(BATTERY, 1);
        rig.set(points, &[7, 1, 0]);
        unit.visit(Change::Claim(Claim(30))).await;
        unit.visit(Change::Hold(Session(1), Power { p, q }.into(), None)).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        let able = unit.read().await.unwrap().resolution.capability;
        let are_closed = [able.p_min, able.p_max, able.q_min, able.q_max].map(|limit| limit == 0.0);
        assert_eq!(are_closed, std::array::from_fn(|side| Some(side) != open), "{p}, {q}");
        // It gets its time to wake anew.
        let back = open.map_or(Power { p: 0.001, q: 0.0 }, |_| Power { p: -p, q: -q });
        let reading = unit.visit(Change::Hold(Session(2), back.into(), None)).await;
        assert!(reading.resolution.capability.allows(back), "{p}, {q}");
    };
    tokio::join!(
        try_out(-0.001, 0.002, Some(1)),
        try_out(0.001, 0.0, Some(0)),
        try_out(0.0001, -0.002, None),
        try_out(0.0, 0.002, None),
    );
}

#[tokio::test]
#[should_panic(expected = "it is taken for one that is stuck")]
async fn known_issue_a_battery_that_wakes_only_for_real_power_is_not_asked_to() {
    let (mut rig, points) = Rig::with_states().await;
    let mut unit = rig.unit(BATTERY, 1);
    rig.set(points, &[7, 1, 0]);
    unit.visit(Change::Claim(Claim(30))).await;
    unit.visit(Change::Hold(Session(1), Power { p: 0.0, q: 0.002 }.into(), None)).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let able = unit.read().await.unwrap().resolution.capability;
    assert!(able.p_max > 0.0, "it is taken for one that is stuck");
}

#[tokio::test]
async fn an_inverter_that_waits_for_the_sun_gives_no_vars_whatever_its_connection_shows() {
    let (sleeping, standby, older_standby) = (1, 7, 8);
    for state in [
        [sleeping, ABSENT, 0, ABSENT],
        [sleeping, 1, 0, ABSENT],
        [standby, ABSENT, 0, ABSENT],
        [standby, 1, 0, ABSENT],
        [ABSENT, ABSENT, 0, older_standby],
    ] {
        assert_eq!(is_counted_on(DEVICE, &[state]).await, [true, false], "{state:?}");
    }
}

#[tokio::test]
async fn an_inverter_is_not_counted_on_in_its_sleep_although_it_has_once_given_vars_in_it() {
    use sunspec::models::model701::Model701;
    let gives_vars = |reading: Reading| reading.resolution.capability.q_max > 0.0;
    let (mut rig, points) = Rig::with_states().await;
    let vars = points[2] - at(0, Model701::W) + at(0, Model701::VAR);
    let mut unit = rig.unit(DEVICE, 1);
    rig.set(points, &[1, 1, 0]);
    for (measured, expected) in [(0, false), (2000, true), (0, false)] {
        rig.served().words[vars] = measured;
        assert_eq!(gives_vars(unit.read().await.unwrap()), expected);
    }
}

#[tokio::test]
#[should_panic(expected = "it is taken for one that cannot")]
async fn known_issue_a_sleeping_inverter_that_would_give_vars_is_not_asked_to() {
    let found = is_counted_on(DEVICE, &[[3, 1, 0], [1, 1, 0]]).await;
    assert_eq!(found, [true; 2], "it is taken for one that cannot");
}

#[tokio::test]
async fn a_derating_is_not_read_as_a_battery_s_cap() {
    for setting in [at(RATINGS, Model702::W_MAX), at(RATINGS, Model702::W_DIS_CHA_RTE_MAX)] {
        let mut rig = Rig::new().await;
        rig.served().words[at(RATINGS, Model702::W_DIS_CHA_RTE_MAX_RTG)] = 8000;
        rig.served().words[setting] = 4000;
        let reading = rig.unit(BATTERY, 1).read().await.unwrap();
        assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(0.008)));
    }
}

#[tokio::test]
#[should_panic(expected = "it is taken for one that will wake")]
async fn known_issue_a_battery_that_is_stuck_on_standby_is_counted_on_until_it_is_told_to_wake() {
    let found = is_counted_on(BATTERY, &[[3, 1, 0], [7, 0, 0]]).await;
    assert_eq!(found, [false; 2], "it is taken for one that will wake");
}

#[tokio::test]
async fn a_trip_under_a_setpoint_is_a_problem_to_the_supervisor() {
    use feederwide_controller::{Order, Ticket};
    use feederwide_supervisor::{DeviceState, Output, Supervisor, Terms};
    let (mut rig, points) = Rig::with_states().await;
    let (mut unit, mut now) = (rig.unit(BATTERY, 1), Instant::default());
    let mut supervisor = Supervisor::new(&[BATTERY], &[], DeviceTiming::default(), now);
    let apply =
        Order::Apply { session: Session(1), setpoints: vec![Some(setpoint())], positions: Vec::new() };
    let (running, fault) = ([3, 1, 0], [6, 0, 0]);
    let steps = [(Some(Order::Release), running), (Some(apply), running), (None, fault), (None, running)];
    for (order, state) in steps {
        rig.set(points, &state);
        order.iter().for_each(|order| supervisor.command(Ticket(0), order, &[]));
        for _ in 0..300 {
            now = now + Duration::from_millis(100);
            let terms = Terms { change_until: Instant::NEVER, confirmed_at: now, ..Terms::RENEW_ONLY };
            let mut outputs = Vec::new();
            supervisor.poll(now, terms, &mut outputs);
            for output in outputs {
                if let Output::Request(_, mut request) = output {
                    if let Request::Write { until, .. } = &mut request {
                        *until = Instant::NEVER;
                    }
                    supervisor.on_answer(0, unit.answer(request, &Extension::default()).await);
                }
            }
        }
        let status = supervisor.statuses(now).remove(0);
        assert_eq!(status.state == DeviceState::Following, !matches!(order, Some(Order::Release)));
        assert_eq!(status.problem.is_some_and(|problem| problem.contains("out of service")), state == fault);
    }
}

#[tokio::test]
async fn a_device_that_has_tripped_or_is_disconnected_is_counted_on_for_nothing() {
    let [running, fault, off, asleep, standby] = [[3, 1, 0], [6, 0xffff, 0], [0; 3], [1, 0, 0], [7, 0, 0]];
    for (device, states, expected) in [
        (DEVICE, &[fault][..], [false; 2]),
        (BATTERY, &[running, off], [false; 2]),
        (BATTERY, &[fault, running], [true; 2]),
        (BATTERY, &[standby], [true; 2]),
        (DEVICE, &[asleep], [true, false]),
        (DEVICE, &[[0xffff, 0xffff, 0]], [true; 2]),
        (DEVICE, &[[6, 0, 5000]], [true; 2]),
        (DEVICE, &[off], [true; 2]),
    ] {
        assert_eq!(is_counted_on(device, states).await, expected, "{states:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "it is taken for one without these points")]
async fn known_issue_a_device_that_has_never_been_seen_to_run_is_counted_on_while_it_is_off() {
    assert_eq!(
        is_counted_on(DEVICE, &[[0; 3]]).await,
        [false; 2],
        "it is taken for one without these points"
    );
}

#[tokio::test]
async fn a_derating_is_not_read_as_an_inverter_s_cap() {
    let mut rig = Rig::new().await;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 4000;
    for (fallback_mw, cap_mw) in
        [(None, 0.01), (Some(0.006), 0.01), (Some(0.004), 0.004), (Some(0.002), 0.01)]
    {
        let reading = rig.unit(Device { fallback_mw, ..DEVICE }, 1).read().await.unwrap();
        assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(cap_mw)));
    }
}

/// One that refuses writes would be waited for without end.
#[tokio::test]
async fn a_resting_cap_is_not_taken_for_a_setpoint_when_w_max_changes() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }, 1);
    assert!(unit.visit(hold()).await.contents.is_in_force);
    unit.visit(Change::Release).await;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 8000;
    let reading = unit.read().await.unwrap();
    assert_eq!((reading.contents.is_in_force, reading.lacks_fallback), (false, true));
    unit.visit(Change::Fallback).await;
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT), 25);
}

#[tokio::test]
#[should_panic(expected = "its cap is switched off")]
async fn known_issue_a_derating_below_the_cap_switches_that_off() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }, 1);
    unit.visit(hold()).await;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 1000;
    unit.visit(Change::Fallback).await;
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 1, "its cap is switched off");
}

/// One that refuses writes would be waited for without end.
#[tokio::test]
async fn a_resting_cap_is_not_taken_for_a_setpoint_under_a_deeper_derating() {
    let mut rig = Rig::new().await;
    rig.served().words[at(CONTROLS, Model704::W_SET_ENA)] = ABSENT;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }, 1);
    unit.visit(hold()).await;
    assert!(!unit.visit(Change::Release).await.contents.is_in_force);
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 1000;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }, 1);
    assert!(!unit.read().await.unwrap().contents.is_in_force, "it rests at its cap");
    assert!(unit.read().await.unwrap().lacks_fallback);
    assert!(!unit.visit(Change::Fallback).await.lacks_fallback);
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 0);
}

/// The inverter refuses the new share, or is lost before it gets that.
#[tokio::test]
#[should_panic(expected = "its cap will rise again")]
async fn known_issue_a_cap_that_a_derating_has_lowered_is_taken_to_last() {
    for (w_max, has_w_set) in [(8000, true), (1000, true), (8000, false), (1000, false)] {
        let (mut rig, device) = (Rig::new().await, Device { fallback_mw: Some(0.002), ..DEVICE });
        rig.served().words[at(RATINGS, Model702::W_MAX_RTG)] = 10_000;
        rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
        if !has_w_set {
            rig.served().words[at(CONTROLS, Model704::W_SET_ENA)] = ABSENT;
        }
        rig.unit(device, 1).visit(Change::Fallback).await;
        rig.served().words[at(RATINGS, Model702::W_MAX)] = w_max;
        let reading = rig.unit(device, 1).read().await.unwrap();
        assert_eq!((reading.cap_mw.unwrap() * 1e6).round(), 2000.0, "its cap will rise again");
    }
}

#[tokio::test]
async fn a_step_of_w_max_does_not_confine_an_inverter_to_its_resting_cap() {
    let (mut rig, device) = (Rig::new().await, Device { fallback_mw: Some(0.002), ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_MAX_RTG)] = 10_000;
    rig.unit(device, 1).visit(Change::Fallback).await;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 8000;
    let able = rig.unit(device, 1).read().await.unwrap().resolution.capability;
    assert_eq!((able.p_max * 1e6).round(), 8000.0);
}

#[tokio::test]
async fn a_battery_gives_up_no_charging_for_reactive_power_that_its_case_does_not_allow() {
    let few = Device { q_min_mvar: Some(-0.001), q_max_mvar: Some(0.001), ..BATTERY };
    for device in [Device { q_per_p: Some(0.0), ..BATTERY }, few] {
        let mut rig = Rig::new().await;
        rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX)] = 4000;
        let able = rig.unit(device, 1).read().await.unwrap().resolution.capability;
        assert!(able.allows(Power { p: -0.002, q: 0.0 }), "{device:?}");
    }
}

/// `WMaxLimPct` is a share of `WMax`, so the cap rises with that.
#[tokio::test]
#[should_panic(expected = "its cap has risen")]
async fn known_issue_a_cap_that_was_set_during_a_derating_is_taken_to_last() {
    let (mut rig, device) = (Rig::new().await, Device { fallback_mw: Some(0.002), ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 4000;
    assert!(!rig.unit(device, 1).visit(Change::Fallback).await.lacks_cap);
    let derated = rig.unit(device, 1).read().await.unwrap().cap_mw;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 10_000;
    assert_eq!(rig.unit(device, 1).read().await.unwrap().cap_mw, derated, "its cap has risen");
}

#[tokio::test]
async fn a_meter_has_no_more_phases_than_its_model() {
    use sunspec::models::model201::Model201;
    for (model, phases) in [(201, 1.0), (202, 2.0), (203, 3.0)] {
        let mut rig = Rig::new().await;
        rig.served().words = only(&[(model, 105)]);
        rig.served().words[at(BASE + 4, Model201::APH_A)] = 100;
        let (bus, address) = (feederwide_model::BusId(1), rig.address);
        let meter =
            crate::SunSpecMeter { bus, parent: None, address, unit: 1, base_v: 250.0, is_reversed: false };
        let (answers, mut news) = mpsc::unbounded_channel();
        tokio::spawn(meter::watch(meter, rig.gateways.route(address, 1), true, Answers(answers)));
        let Some(crate::devices::News::Measured(.., read)) = news.recv().await else { panic!("it reads") };
        assert!((read.i_pu - phases * 0.025).abs() < 1e-9, "model {model}: {}", read.i_pu);
    }
}

#[tokio::test]
async fn a_session_s_curve_does_not_put_the_cap_in_question() {
    let mut rig = Rig::new().await;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..CURVED }, 1);
    assert!(unit.read().await.unwrap().lacks_cap);
    let reading = unit.visit(hold()).await;
    assert_eq!((reading.lacks_fallback, reading.lacks_cap), (true, false));
}

#[tokio::test]
async fn a_reading_has_the_case_s_cap_only_once_that_is_in_the_device() {
    let mut rig = Rig::new().await;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }, 1);
    assert_eq!(unit.read().await.unwrap().cap_mw, Some(0.01));
    for change in [Change::Fallback, hold(), Change::Release] {
        assert_eq!(unit.visit(change).await.cap_mw, Some(0.002));
    }
}
