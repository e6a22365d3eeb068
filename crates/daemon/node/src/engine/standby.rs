//! With standbys: the event loop's part in leases, takeovers and copies. The rules are in [`feederwide_failover`].

use super::Engine;
use super::held_forecasts::HeldForecasts;
use super::shard::Shard;
use super::shards::Location;
use crate::store::Saved;
use crate::{Bundle, FailoverPlan, NodeError, clock};
use feederwide_controller::Slot;
use feederwide_failover::{Action, Config, Failover, RecordKey};
use feederwide_model::{BusId, Epoch, HostId, Instant, Train};
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a node that stands in for another looks whether the moment is right to hand back.
const HANDBACK_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Standby {
    pub failover: Failover,
    /// When the failover wants to be polled.
    pub wake: Instant,
    host: HostId,
    /// The shards whose lease has been gained, each with how many records the store must read back before it starts.
    starting: BTreeMap<HostId, u64>,
    handback_check_due: Instant,
}

impl Standby {
    pub fn new(bundle: &Bundle, plan: &FailoverPlan) -> Result<Self, NodeError> {
        let (host, groups, rate_bit_s) = (plan.host, plan.groups.clone(), bundle.config.links.rate_bit_s);
        let config = Config { host, groups, keys: bundle.host_keys.of_peers(plan)?, rate_bit_s };
        let nonce = getrandom::u64().map_err(NodeError::while_trying("to draw random bytes"))?;
        let now = clock::now();
        let failover = Failover::boot(config, nonce, Epoch(clock::unix_micros() / 1000), now);
        Ok(Self { failover, wake: now, host, starting: BTreeMap::new(), handback_check_due: now })
    }
}

impl Engine {
    /// Lets the failover do all that is due, and starts and stops shards as it says.
    pub(super) fn follow_leases(&mut self) -> Result<(), NodeError> {
        self.brief_failover();
        let Some(standby) = &mut self.standby else { return Ok(()) };
        let mut actions = Vec::new();
        standby.wake = standby.failover.poll(clock::now(), &mut actions);
        actions.into_iter().for_each(|action| self.carry_out_for_failover(action));
        self.renew_leases();
        self.start_shards()
    }

    /// Has a record that a controller is saving copied to the shard's other candidates.
    pub(super) fn copy(&mut self, at: Location, slot: Slot, record: &[u8]) {
        let candidacy = &self.shards.all[at.shard];
        let Some((standby, shard)) = self.standby.as_mut().zip(candidacy.running.as_ref()) else { return };
        let (key, copy) = (
            (candidacy.sites[at.place].bus, slot.0),
            shard.hosted.controller(at.place).standby_copy(slot, record),
        );
        standby.failover.copy(candidacy.home, key, &copy, candidacy.is_border[at.place], clock::now());
    }

    fn brief_failover(&mut self) {
        let (Some(standby), now) = (&mut self.standby, clock::now()) else { return };
        let is_check_due = standby.handback_check_due <= now;
        if is_check_due {
            standby.handback_check_due = now + HANDBACK_CHECK_INTERVAL;
        }
        for candidacy in &self.shards.all {
            let Some(shard) = &candidacy.running else { continue };
            if let Some(rival) = shard.rival() {
                standby.failover.outbid(candidacy.home, rival, now);
            }
            let is_settled =
                || (0..candidacy.sites.len()).all(|place| shard.hosted.controller(place).is_settled(now));
            standby
                .failover
                .set_settled(candidacy.home, is_check_due && candidacy.home != standby.host && is_settled());
        }
    }

    fn carry_out_for_failover(&mut self, action: Action) {
        match action {
            Action::Transmit { to, datagram, copies, gap } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                self.wire.transmit_to_host(clock::now(), to, datagram.into(), train);
            }
            Action::Start { shard, .. } => {
                self.standby
                    .iter_mut()
                    .for_each(|standby| _ = standby.starting.insert(shard, self.store.written()));
            }
            Action::Stop { shard } => self.stop_shard(shard),
            Action::Store { shard, key, record } => self.store_copy(shard, key, record),
        }
    }

    /// A host may send only the records of the shard that it runs.
    fn store_copy(&mut self, shard: HostId, (bus, slot): RecordKey, record: Vec<u8>) {
        if self.shards.locate(bus).is_some_and(|at| self.shards.all[at.shard].home == shard) {
            self.store.write(bus, Slot(slot), record);
        }
    }

    fn renew_leases(&mut self) {
        let Some(standby) = &self.standby else { return };
        for candidacy in &mut self.shards.all {
            let lease = standby.failover.lease(candidacy.home, clock::now());
            candidacy.running.iter_mut().zip(lease).for_each(|(shard, lease)| shard.renew(lease));
        }
    }

    fn stop_shard(&mut self, home: HostId) {
        self.standby.iter_mut().for_each(|standby| _ = standby.starting.remove(&home));
        let Some(candidacy) = self.shards.all.iter_mut().find(|candidacy| candidacy.home == home) else {
            return;
        };
        let Some(mut shard) = candidacy.running.take() else { return };
        shard.devices.stop();
        tracing::warn!(
            shard = home.0,
            epoch = shard.epoch().0,
            "the lease has ended; its controllers have stopped"
        );
        let buses: Vec<BusId> = candidacy.sites.iter().map(|site| site.bus).collect();
        self.observer.iter_mut().for_each(|observer| observer.lease_changed(&buses, false));
    }

    /// Starts the shards whose lease has been gained, once the store has read back every copy that came before.
    fn start_shards(&mut self) -> Result<(), NodeError> {
        let Some(standby) = &mut self.standby else { return Ok(()) };
        let Some(mut saved) =
            standby.starting.values().max().and_then(|&written| self.store.contents(written))
        else {
            return Ok(());
        };
        HeldForecasts::extract(&mut saved);
        let starting = std::mem::take(&mut standby.starting);
        for index in 0..self.shards.all.len() {
            if starting.contains_key(&self.shards.all[index].home) {
                self.start_shard(index, &mut saved)?;
            }
        }
        Ok(())
    }

    fn start_shard(&mut self, index: usize, saved: &mut Saved) -> Result<(), NodeError> {
        let (Some(standby), candidacy) = (&self.standby, &mut self.shards.all[index]) else { return Ok(()) };
        let Some(lease) = standby.failover.lease(candidacy.home, clock::now()) else { return Ok(()) };
        let buses: Vec<BusId> = candidacy.sites.iter().map(|site| site.bus).collect();
        let records: Vec<_> = buses.iter().map(|bus| saved.get(bus).cloned().unwrap_or_default()).collect();
        let mut shard = Shard::leased(&self.bundle, &candidacy.sites, saved, lease, &*self.driver)?;
        shard.hosted.give_held(&self.forecasts);
        tracing::info!(
            shard = candidacy.home.0,
            epoch = lease.epoch.0,
            "gained the lease; starting its controllers"
        );
        candidacy.running = Some(shard);
        self.observer.iter_mut().for_each(|observer| observer.lease_changed(&buses, true));
        for (place, records) in records.into_iter().enumerate() {
            records
                .iter()
                .for_each(|(slot, record)| self.copy(Location { shard: index, place }, *slot, record));
        }
        Ok(())
    }
}
