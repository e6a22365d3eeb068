//! The sockets of the driver for IEEE 2030.5. What goes over them is decided by [`feederwide_csip`].
//!
//! A device is served only while its supervisor visits it. So a host that has lost its lease closes the port, and the
//! client goes on to the standby.
//!
//! | module | concern |
//! | --- | --- |
//! | `port` | requests and notifications |
//! | `admission` | when a handshake may begin |
//! | `tls` | who the client is |
//! | `ccm` | the standard's cipher suite |

mod admission;
mod ccm;
mod port;
mod tls;

pub(crate) use tls::Identity;

use super::{Answers, Extension};
use crate::{SunSpecUnit, clock};
use feederwide_csip::{EndDevice, Lfdi, Server, Setup, UNVISITED};
use feederwide_model::{Device, DeviceId, DeviceTiming};
use feederwide_supervisor::{Answer, Cause, Change, Failure, Reading, Request, Writes};
use port::{Port, Ports};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

type Shared = Arc<Mutex<Server>>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

/// The clients that a node serves now. It outlasts a reload, so that they keep their controls and subscriptions.
#[derive(Clone, Default)]
pub(crate) struct Clients {
    served: Arc<Mutex<BTreeMap<Lfdi, Weak<Serving>>>>,
    /// A former bundle shares them while it releases the devices that are switched out.
    ports: Arc<Mutex<BTreeMap<SocketAddr, Weak<Port>>>>,
    /// The requests that wait for their client's ratings to be saved.
    unsaved: Arc<Mutex<Vec<Unsaved>>>,
    admission: Arc<admission::Admission>,
}

type Unsaved = (Shared, oneshot::Sender<()>);

/// A client is served for as long as its device's task holds this.
struct Serving {
    server: Shared,
    ports: Arc<Ports>,
    dismissed: Notify,
}

impl Clients {
    /// Stops serving those whose lease `has_ended`. A machine that has woken with stopped clocks takes its controls for current.
    pub(crate) fn dismiss(&self, has_ended: impl Fn(DeviceId) -> bool) {
        let all = Vec::from_iter(lock(&self.served).values().filter_map(Weak::upgrade));
        for serving in all.iter().filter(|serving| has_ended(lock(&serving.server).device.id())) {
            serving.dismissed.notify_one();
        }
    }

    fn serving(&self, lfdi: Lfdi) -> Option<Arc<Serving>> {
        lock(&self.served).get(&lfdi)?.upgrade()
    }

    fn get(&self, lfdi: Lfdi) -> Option<Shared> {
        self.serving(lfdi).map(|serving| serving.server.clone())
    }

    /// Waits until a client's ratings are on the disk, which takes a visit of its supervisor. Returns whether they are.
    async fn wait_until_saved(&self, server: &Shared) -> bool {
        let (sender, saved) = oneshot::channel();
        lock(&self.unsaved).push((server.clone(), sender));
        matches!(timeout(UNVISITED, saved).await, Ok(Ok(())))
    }

    /// Ends those waits, by the memo that is `durable` for each device.
    pub(crate) fn note_saved<'a>(&self, durable: impl Fn(DeviceId) -> Option<&'a [u8]>) {
        let is_over = |(server, sender): &mut Unsaved| {
            let device = &lock(server).device;
            sender.is_closed() || device.is_known_from(durable(device.id()))
        };
        for (_, sender) in lock(&self.unsaved).extract_if(.., is_over) {
            // It may have given up.
            let _ = sender.send(());
        }
    }

    /// Another task that has the client keeps it until it ends.
    fn offer(&self, lfdi: Lfdi, serving: &Arc<Serving>) {
        if self.serving(lfdi).is_none() {
            lock(&self.served).insert(lfdi, Arc::downgrade(serving));
        }
    }
}

/// Makes the tasks of one bundle's devices.
pub(super) struct Csip {
    clients: Clients,
    ports: Arc<Ports>,
    timing: DeviceTiming,
    /// For a device, and for a connection.
    polls: [Duration; 2],
}

impl Csip {
    pub fn new(identity: Identity, clients: &Clients, timing: DeviceTiming, polls: [Duration; 2]) -> Self {
        Self { clients: clients.clone(), ports: Ports::new(identity, clients.clone()).into(), timing, polls }
    }

    pub fn device(
        &self,
        device: Device,
        unit: &SunSpecUnit,
        requests: mpsc::Receiver<(Request, Extension)>,
        answers: Answers,
    ) -> impl Future<Output = ()> + use<> {
        let setup =
            Setup { device, timing: self.timing, poll: self.polls[usize::from(device.is_connection())] };
        let lfdi = unit.lfdi().expect("a checked bundle names each client");
        // With the same bundle this is a new term of the lease, and the controls of the last may be stale.
        let reloaded = self.clients.serving(lfdi).filter(|former| !Arc::ptr_eq(&former.ports, &self.ports));
        let server =
            reloaded.map(|former| former.server.clone()).filter(|it| lock(it).device.carry_on_with(setup));
        let (clients, ports) = (self.clients.clone(), self.ports.clone());
        Visits { setup, lfdi, unit: unit.clone(), clients, ports, server, open: None }
            .serve(requests, answers)
    }
}

/// The visits to one device.
struct Visits {
    setup: Setup,
    lfdi: Lfdi,
    unit: SunSpecUnit,
    clients: Clients,
    ports: Arc<Ports>,
    /// The first visit brings what it needs.
    server: Option<Shared>,
    open: Option<Open>,
}

struct Open {
    serving: Arc<Serving>,
    /// Wakes the notifier.
    visited: Arc<Notify>,
    _port: Arc<Port>,
    _notifier: JoinSet<()>,
}

impl Visits {
    async fn serve(mut self, mut requests: mpsc::Receiver<(Request, Extension)>, answers: Answers) {
        if let Some(server) = self.server.clone() {
            // The first visit reports a failure.
            let _ = self.keep_open(&server).await;
        }
        loop {
            tokio::select! {
                biased;
                asked = requests.recv() => {
                    let Some((request, extension)) = asked else { return };
                    answers.send(self.setup.device.id, self.answer(request, extension).await)
                }
                () = self.end_of_service() => self.open = None,
            }
        }
    }

    async fn end_of_service(&self) {
        let Some(open) = &self.open else { return std::future::pending().await };
        let _ = timeout(UNVISITED, open.serving.dismissed.notified()).await;
    }

    async fn answer(&mut self, mut request: Request, extension: Extension) -> Answer {
        if extension.only_caps {
            return Err(Failure::not_served());
        }
        let server = self.server.get_or_insert_with(|| {
            // The record may still be that of a device which this one has replaced.
            let memo = extension.memo.as_deref().filter(|_| extension.serial == self.unit.serial);
            let mut device = EndDevice::new(self.setup, memo, extension.time());
            device.set_awaits_orders(!extension.has_orders_back, clock::now());
            Mutex::new(Server::new(device, self.lfdi, clock::now())).into()
        });
        let (server, fail) = (server.clone(), |cause| Failure { cause, writes: Writes::None });
        self.keep_open(&server).await.map_err(|error| {
            fail(Cause::Faulty(format!(
                "this node cannot listen for its client at {}: {error}",
                self.unit.address
            )))
        })?;
        if let Request::Write { change, until, .. } = &mut request {
            let (permission, since) = (&extension.permission, clock::now());
            let is_setpoint = matches!(change, Change::Hold(..));
            while is_setpoint
                && clock::now() < permission.or(*until)
                && !permission.is_confirmed(since, *until, clock::now())
            {
                sleep(Duration::from_millis(10)).await;
            }
            *until = permission.or(*until);
        }
        if extension.is_memo_old {
            lock(&server).device.doubt_memo();
        }
        let mut reading = lock(&server).device.carry_out(request, extension.restraint, extension.time());
        if extension.has_orders_back {
            lock(&server).device.set_awaits_orders(false, clock::now());
        }
        self.open.iter().for_each(|open| open.visited.notify_one());
        if let Err(Failure { cause: Cause::Unready { serial, .. }, .. }) = &mut reading {
            serial.clone_from(&self.unit.serial);
        }
        Ok(Reading { serial: self.unit.serial.clone(), ..reading? })
    }

    async fn keep_open(&mut self, server: &Shared) -> std::io::Result<()> {
        if self.open.is_none() {
            // The tasks of a former bundle or lease let go of the port and the client as they end.
            sleep(Duration::from_millis(20)).await;
            let (port, ports) = (self.ports.open(self.unit.address)?, self.ports.clone());
            let (visited, mut notifier) = (Arc::<Notify>::default(), JoinSet::new());
            notifier.spawn(notify(server.clone(), self.lfdi, ports.clone(), visited.clone()));
            let serving = Arc::new(Serving { server: server.clone(), ports, dismissed: Notify::new() });
            self.open = Some(Open { serving, visited, _port: port, _notifier: notifier });
        }
        self.open.iter().for_each(|open| self.clients.offer(self.lfdi, &open.serving));
        Ok(())
    }
}

/// After each visit, sends the notifications that are due.
async fn notify(server: Shared, lfdi: Lfdi, ports: Arc<Ports>, visited: Arc<Notify>) {
    loop {
        let due = lock(&server).next_notification(clock::now());
        let Some(notification) = due else {
            visited.notified().await;
            continue;
        };
        let outcome = match timeout(crate::patience::STEP_TIME, ports.notify(lfdi, &notification)).await {
            Ok(outcome) => outcome.map_err(|error| format!("{error:#}")),
            Err(_) => Err("no answer in time".into()),
        };
        lock(&server).note_notified(&notification, outcome, clock::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UnitDriver;
    use feederwide_model::DeviceKind;
    use tokio::task::yield_now;

    #[tokio::test]
    async fn a_client_is_no_longer_served_once_the_lease_has_ended() {
        let (clients, lfdi, id) = (Clients::default(), Lfdi::default(), DeviceId(4));
        let csip = Csip::new(Identity::self_signed(), &clients, DeviceTiming::default(), [UNVISITED; 2]);
        let (address, serial) = (([127, 0, 0, 1], 0).into(), Some(lfdi.to_string()));
        let unit = SunSpecUnit { device: id, driver: UnitDriver::Csip, address, unit: None, serial };
        let ((requests, asked), (answers, mut news)) = (mpsc::channel(1), mpsc::unbounded_channel());
        tokio::spawn(csip.device(Device::new(id, DeviceKind::Solar, 0.01), &unit, asked, Answers(answers)));
        for (ended, is_served) in [(DeviceId(5), true), (id, false), (DeviceId(5), true)] {
            requests.send((Request::Read, Extension::default())).await.unwrap();
            news.recv().await.unwrap();
            clients.dismiss(|device| device == ended);
            yield_now().await;
            assert_eq!(clients.get(lfdi).is_some(), is_served);
        }
    }
}
