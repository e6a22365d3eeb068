//! The device driver of each shard that runs here, and who is waiting for each device's answer.

use crate::Bundle;
use crate::devices::{Answers, Clients, Driver, Extension, News};

use feederwide_host::{Asker, Host};
use feederwide_model::{BusId, DeviceId, DeviceTiming, HostId, Instant, Site};
use feederwide_supervisor::{Answer, Change, Claim, Failure, Request};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::task::{Context, Poll};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

/// Devices whose driver starts and stops as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    /// Those of the shard with this home.
    Shard(HostId),
    /// Those of the buses that the last reload has switched out.
    Unsupplied,
    /// Those of the bundle's former sites, which have its own driver.
    Former,
}

/// The driver of one incarnation of a shard. Its news ends with it, so that no successor takes an answer for its own.
struct Running {
    requests: UnboundedSender<(DeviceId, Request, Extension)>,
    news: UnboundedReceiver<News>,
    /// The extension of each request that has yet to be answered.
    open: HashMap<DeviceId, Extension>,
    /// The requests that wait for those, since one bus's supervisor can be replaced while its shard runs on.
    waiting: HashMap<DeviceId, (Request, Extension)>,
    _tasks: JoinSet<()>,
}

impl Running {
    fn new(driver: &dyn Driver, sites: &[Site]) -> Self {
        let ((requests, asked), (answers, news)) = (unbounded_channel(), unbounded_channel());
        let mut tasks = JoinSet::new();
        driver.start(sites, asked, Answers(answers), &mut tasks);
        Self { requests, news, open: HashMap::new(), waiting: HashMap::new(), _tasks: tasks }
    }

    /// A request that the device still has is a former supervisor's. It may write no more, and its answer is dropped.
    fn request(&mut self, device: DeviceId, request: Request, extension: Extension) {
        if let Some(former) = self.open.get(&device) {
            former.set(Instant::default());
            self.waiting.insert(device, (request, extension));
        } else {
            self.open.insert(device, extension.clone());
            self.requests.send((device, request, extension)).expect("a driver serves until it is stopped");
        }
    }

    /// Takes all the news there is.
    fn poll_news(&mut self, context: &mut Context, all: &mut Vec<News>) {
        let mut batch = Vec::new();
        let _ = self.news.poll_recv_many(context, &mut batch, usize::MAX);
        for news in batch {
            if let News::Answer(device, _) = news {
                self.open.remove(&device);
                if let Some((request, extension)) = self.waiting.remove(&device) {
                    self.request(device, request, extension);
                    // The channel has yet to be told whom to wake.
                    context.waker().wake_by_ref();
                    continue;
                }
            }
            all.push(news);
        }
    }
}

#[derive(Default)]
pub(super) struct Devices {
    /// `None` if the node only advises.
    driver: Option<Box<dyn Driver>>,
    pub clients: Clients,
    /// The buses whose meters have failed at some time. A controller knows of its meter only from a reading.
    pub failed_meters: BTreeSet<BusId>,
    has_standbys: bool,
    /// The sites that the node can run.
    sites: BTreeMap<Group, Vec<Site>>,
    group_of: HashMap<DeviceId, Group>,
    running: BTreeMap<Group, Option<Running>>,
    /// The sites of [`Group::Unsupplied`] and the former bundle's driver, which is started only if one of them is asked for.
    unsupplied: Option<(Box<dyn Driver>, Vec<Site>)>,
    asked: HashMap<DeviceId, (Asker, Request, Extension)>,
    /// The devices whose ramps a changeover may have slowed, who drives each, and under what claim.
    lent_ramps: HashMap<DeviceId, (Asker, Claim)>,
}

impl Devices {
    pub fn timing(&self) -> Option<DeviceTiming> {
        self.driver.as_ref().map(|driver| driver.timing())
    }

    /// Takes the driver and the sites of a bundle. Returns the answers to the requests that the former driver leaves open.
    pub fn load(&mut self, driver: Option<Box<dyn Driver>>, bundle: &Bundle) -> Vec<(Asker, Answer)> {
        let part = &bundle.part;
        let former =
            std::mem::replace(self, Self { driver, clients: self.clients.clone(), ..Self::default() });
        self.lent_ramps = former.lent_ramps;
        self.has_standbys = part.failover.as_ref().is_some_and(|plan| plan.has_standbys());
        let shard_of = part.shard_of();
        for site in &part.sites {
            let group = Group::Shard(shard_of[&site.bus]);
            self.sites.entry(group).or_default().push(site.clone());
            self.group_of.extend(site.equipment().map(|device| (device, group)));
        }
        let sites = former.sites.into_values().flatten().filter(|site| part.unsupplied.contains(&site.bus));
        let has_moved = |device| self.group_of.contains_key(&device);
        let sites = Vec::from_iter(sites.filter(|site| !site.equipment().any(has_moved)));
        self.group_of
            .extend(sites.iter().flat_map(Site::equipment).map(|device| (device, Group::Unsupplied)));
        self.unsupplied = former.driver.filter(|_| !sites.is_empty()).map(|driver| (driver, sites));
        self.sites
            .insert(Group::Former, bundle.former_sites().into_iter().map(|former| former.site).collect());
        former.running.into_keys().for_each(|group| self.start_group(group));
        former
            .asked
            .into_values()
            .map(|(asker, request, _)| (asker, Err(Failure::interruption(request))))
            .collect()
    }

    pub fn start(&mut self, home: HostId) {
        self.start_group(Group::Shard(home));
    }

    fn start_group(&mut self, group: Group) {
        let Some(sites) = self.sites.get(&group) else { return };
        self.running.insert(group, self.driver.as_deref().map(|driver| Running::new(driver, sites)));
    }

    /// A shard's lease has ended. Its drivers may yet hold over, but no client of IEEE 2030.5 is served then.
    pub fn dismiss_clients(&self, home: HostId) {
        self.clients.dismiss(|device| self.group_of.get(&device) == Some(&Group::Shard(home)));
    }

    /// Leaves the devices as they are.
    pub fn stop(&mut self, home: HostId) {
        self.running.remove(&Group::Shard(home));
    }

    /// Likewise those of all the buses that are switched out.
    pub fn leave_unsupplied(&mut self) {
        self.running.retain(|group, _| matches!(group, Group::Shard(_)));
    }

    pub fn request(&mut self, asker: Asker, device: DeviceId, request: Request, host: &Host) {
        let group = match self.group_of.get(&device) {
            _ if asker.is_of_former_site() => Group::Former,
            None | Some(Group::Unsupplied) if asker.only_caps() => Group::Former,
            _ => self.group_of[&device],
        };
        if let Some((driver, sites)) = self.unsupplied.take_if(|_| group == Group::Unsupplied) {
            self.running.insert(group, Some(Running::new(&*driver, &sites)));
        }
        if (group == Group::Former || asker.only_caps()) && !self.running.contains_key(&group) {
            self.start_group(group);
        }
        let running = self.running.get_mut(&group).and_then(Option::as_mut);
        let running = running.expect("only a node with a driver has supervisors");
        let extension = Extension::new(self.has_standbys, host.serial_of(device))
            .under(host.restraint_of(device), asker.only_caps(), host.has_orders_back(asker.bus))
            .with(host.memo_of(device), host.is_record_old(asker.bus), host.last_time());
        extension.confirm(host.long_leases_confirmed_at());
        running.request(device, request, extension.clone());
        if let Request::Write { change: Change::Bridge(_), holder, .. } = request {
            self.lent_ramps.insert(device, (asker, holder));
        }
        self.asked.insert(device, (asker, request, extension));
    }

    /// Lets the request that a device has go on writing until then.
    pub fn extend(&self, device: DeviceId, until: Instant, host: &Host) {
        if let Some((.., extension)) = self.asked.get(&device) {
            extension.confirm(host.long_leases_confirmed_at());
            extension.set(until);
        }
    }

    /// Lets no request that a device has go on writing.
    pub fn forbid_writes(&self) {
        self.asked.values().for_each(|(.., extension)| extension.set(Instant::default()));
    }

    /// Waits until any driver has news, and takes all there is.
    pub async fn news(&mut self) -> Vec<News> {
        std::future::poll_fn(|context| {
            let mut news = Vec::new();
            for running in self.running.values_mut().flatten() {
                running.poll_news(context, &mut news);
            }
            if news.is_empty() { Poll::Pending } else { Poll::Ready(news) }
        })
        .await
    }

    /// Those among the devices that are still driven from here.
    pub fn lent_ramps(&self) -> HashMap<DeviceId, (Asker, Claim)> {
        let is_driven = |device| matches!(self.group_of.get(device), Some(group) if matches!(self.running.get(group), Some(Some(_))));
        self.lent_ramps
            .iter()
            .filter(|(device, _)| is_driven(*device))
            .map(|(&device, &of)| (device, of))
            .collect()
    }

    /// Who is waiting for the `answer` that `device` has given.
    pub fn take_asker(&mut self, device: DeviceId, answer: &Answer) -> Option<Asker> {
        if answer.as_ref().is_ok_and(|reading| !reading.is_ramp_lent) {
            self.lent_ramps.remove(&device);
        }
        self.asked.remove(&device).map(|(asker, ..)| asker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Part;
    use feederwide_model::{Device, DeviceKind};

    /// As when a controller starts afresh, because its session was from the future.
    #[test]
    fn a_new_supervisor_does_not_get_the_answer_to_its_predecessor_s_request() {
        let ((requests, mut asked), (answers, news)) = (unbounded_channel(), unbounded_channel());
        let (open, waiting) = Default::default();
        let mut running = Running { requests, news, open, waiting, _tasks: JoinSet::new() };
        let (id, former, answers) = (DeviceId(7), Extension::default(), Answers(answers));
        running.request(id, Request::Read, former.clone());
        running.request(id, Request::Read, Extension::default());
        for expected in [0, 1] {
            assert!(asked.try_recv().is_ok() && asked.is_empty(), "a device has one request at a time");
            answers.send(id, Ok(Default::default()));
            let mut news = Vec::new();
            running.poll_news(&mut Context::from_waker(std::task::Waker::noop()), &mut news);
            assert_eq!(news.len(), expected);
        }
        assert_eq!(former.or(Instant::NEVER), Instant::default());
    }

    /// The driver of the buses that are switched out soon stops, and a request to it then would end the node.
    #[test]
    fn a_device_that_moves_out_of_a_switched_out_section_belongs_to_its_new_bus() {
        let (id, mut devices) = (DeviceId(7), Devices::default());
        let at = |bus| {
            vec![Site { devices: vec![Device::new(id, DeviceKind::Solar, 0.01)], ..Site::new(BusId(bus)) }]
        };
        devices.load(None, &Bundle::for_test(Part { sites: at(2), ..Part::default() }));
        devices.load(
            None,
            &Bundle::for_test(Part { sites: at(1), unsupplied: [BusId(2)].into(), ..Part::default() }),
        );
        assert_eq!(devices.group_of[&id], Group::Shard(HostId::default()));
    }
}
