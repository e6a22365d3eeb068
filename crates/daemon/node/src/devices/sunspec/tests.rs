//! The connections, against gateways on the loopback whose devices are nothing but their registers.

use super::*;
use feederwide_model::{
    ControlMode, Curve, Device, DeviceId, DeviceKind, DeviceTiming, Instant, Power, Session, Setpoint,
};
use feederwide_sunspec::Permission;
use feederwide_supervisor::{Cause, Change, Claim};
use futures_util::FutureExt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use sunspec::models::{model702::Model702, model704::Model704, model705::Model705};
use sunspec::{Group, Point, Value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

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
    /// For this long after a connection is opened, its requests are ignored.
    deaf_for: Duration,
    /// Whether a connection that has been idle for a test's length is closed.
    drops_idle: bool,
    free_connections: usize,
    /// Whether a connection beyond those is kept open and never read, and not closed.
    ignores_surplus: bool,
    /// Whether it drops a request that has come before the last was answered.
    drops_queued: bool,
    /// How many writes have come so.
    queued_writes: usize,
    requests: usize,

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
        let span = usize::from(word(1))..usize::from(word(1) + word(3));
        if self.silent_units.contains(&unit) {
            return None;
        } else if request[0] == 3 {
            let bytes = self.words[span.clone()].iter().flat_map(|word| word.to_be_bytes());
            return Some([3, 2 * span.len() as u8].into_iter().chain(bytes).collect());
        } else if !(self.rule)(span.clone()) {
            return Some(vec![request[0] | 0x80, 2]);
        }
        if span.start == at(VOLT_VAR, Model705::ADPT_CRV_REQ) {
            let stored = ACTIVE_CURVE + CURVE_WORDS * usize::from(word(6) - 1);
            self.words.copy_within(stored..stored + CURVE_WORDS, ACTIVE_CURVE);
        }
        span.enumerate().for_each(|(index, address)| self.words[address] = word(6 + 2 * index));
        self.history.push(self.words.clone());

        Some(request[..5].to_vec())
    }
}

async fn converse(stream: &mut TcpStream, served: &Mutex<Served>) -> std::io::Result<()> {
    let (mut header, opened) = ([0; 7], std::time::Instant::now());
    loop {
        let since = std::time::Instant::now();
        stream.read_exact(&mut header).await?;
        if served.lock().unwrap().drops_idle && since.elapsed() >= WRITE_DELAY {
            return Ok(());
        }
        let mut request = vec![0; usize::from(header[5]) - 1];
        stream.read_exact(&mut request).await?;
        if opened.elapsed() < served.lock().unwrap().deaf_for {
            continue;
        }
        let answer_time = served.lock().unwrap().answer_time;
        if !answer_time.is_zero() {
            tokio::time::sleep(answer_time).await;
        }
        let mut queued = [0; 256];
        if stream.peek(&mut queued).now_or_never().is_some() {
            let served = &mut *served.lock().unwrap();
            served.queued_writes += usize::from(queued[7] == 16);
            if served.drops_queued {
                stream.try_read(&mut queued)?;
            }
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
            deaf_for: Duration::ZERO,
            drops_idle: false,
            free_connections: 1000,
            ignores_surplus: false,
            drops_queued: false,
            queued_writes: 0,
            requests: 0,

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
}

fn setpoint() -> Setpoint {
    Power { p: 0.001, q: 0.002 }.into()
}

fn hold() -> Change {
    Change::Hold(Session(1), setpoint(), None)
}

#[tokio::test]
async fn a_silent_device_costs_one_timeout() {
    let mut rig = Rig::new().await;
    rig.served().silent_units = 0..1;
    assert_eq!(rig.probe(1).await, 0);
    assert_eq!(rig.served().requests, 1);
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
async fn a_renewal_is_one_burst_only_where_that_is_answered_and_cannot_come_late() {
    for (drops_idle, drops_queued) in [(true, false), (false, false), (true, true)] {
        let mut rig = Rig::new().await;
        let mut unit = rig.unit(DEVICE, 1);
        unit.read().await.unwrap();
        unit.write(hold()).await.unwrap();
        rig.served().drops_queued = drops_queued;
        // The first rest tests for idle connections, and the second for bursts.
        for drops_idle in [drops_idle, false] {
            rig.served().drops_idle = drops_idle;
            unit.route.linger(&unit.open.as_ref().unwrap().connection).await;
            rig.served().drops_idle = false;
            unit.read().await.unwrap();
        }
        rig.served().history.clear();
        assert!(unit.write(Change::Renew).await.unwrap().contents.is_whole);
        let served = rig.served();
        assert_eq!(
            (served.history.len(), served.queued_writes),
            (2, usize::from(drops_idle && !drops_queued))
        );
    }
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
async fn a_device_that_needs_a_second_after_connecting_is_reached_from_the_second_try_on() {
    let mut rig = Rig::new().await;
    rig.served().deaf_for = Duration::from_secs(1);
    let mut unit = rig.unit(DEVICE, 1);
    assert!(unit.read().await.is_err());
    for _ in 0..3 {
        unit.read().await.unwrap();
    }
}

#[tokio::test]
async fn a_meter_reports_that_it_cannot_be_read_and_later_leaves_room_for_a_unit_that_has_failed() {
    use crate::devices::News;
    let mut rig = Rig::new().await;
    let end = rig.served().words.len() - 2;
    rig.served().words.splice(end..end, [vec![201, 105], vec![0; 105]].concat());
    rig.served().free_connections = 0;
    let (mut inverter, extension) = (rig.unit(DEVICE, 1), Extension::default());
    assert!(inverter.answer(Request::Read, &extension).await.is_err());

    let settings = toml::from_str(&format!("bus = 1\naddress = '{}'\nunit = 2\nbase_v = 230", rig.address));
    let ((answers, mut news), mut tasks) = (mpsc::unbounded_channel(), JoinSet::new());
    tasks.spawn(meter::watch(settings.unwrap(), rig.gateways.route(rig.address, 2), true, Answers(answers)));
    let both_are_read = async {
        assert!(matches!(news.recv().await, Some(News::Unmeasured(_))));
        rig.served().free_connections = 1;
        while !matches!(news.recv().await, Some(News::Measured(..))) {}
        while inverter.answer(Request::Read, &extension).await.is_err() {}
        drop(inverter);
        while news.try_recv().is_ok() {}
        while !matches!(news.recv().await, Some(News::Measured(..))) {}
    };
    timeout(Duration::from_secs(60), both_are_read).await.unwrap();
}
