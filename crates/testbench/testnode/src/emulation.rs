//! Links that lose and delay datagrams as a profile says.
//!
//! The sender draws each copy's fate, and holds the survivors back. Only the first to arrive has any effect, and it
//! is sent exactly when it is due. The others are all sent when the last is due, which costs both ends one wake-up
//! instead of one for each. Between two of the node's own controllers there is no socket to load, and only the
//! first is delivered.
//!
//! A datagram that is held back dies with its sender, which one on a real link would not. Copies of saved records
//! rely on that difference, so between hosts the sender only draws the losses, and the *receiver* adds the delay.
//!
//! Of a modem, only the uplink is emulated.

use crate::EmulationConfig;
use feederwide_channel::{Channel, LinkLayout, ModemQueue, Profile};
use feederwide_controller::Address;
use feederwide_model::{BusId, HostId, Instant, Train};
use feederwide_node::extensions::{Outgoing, Scheduler};
use feederwide_node::{BundleError, files};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// In a bundle, optionally: the links that a test bench has cut or made lossy. It is read again on SIGHUP.
const LOSSES_FILE: &str = "losses.json";

/// Datagrams of which another share is lost than the profile says. A share of 1 cuts them off.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, untagged)]
pub enum LinkLoss {
    /// Those on one direction of a link.
    Link {
        /// The sending bus, which is one of the node's.
        from: BusId,
        /// The receiving bus.
        to: BusId,
        /// The share lost.
        share: f64,
    },
    /// With standbys, all that this node sends to other hosts.
    Host {
        /// Only to this one, if given.
        host: Option<HostId>,
        /// The share lost.
        share: f64,
    },
}

impl LinkLoss {
    /// The share that it loses of the datagrams on a path, if it concerns that.
    fn share_on(self, (address, to_host): Way) -> Option<f64> {
        match self {
            Self::Link { from, to, share } => (address == Some(Address { to, from })).then_some(share),
            Self::Host { host, share } => {
                to_host.filter(|&to| host.is_none_or(|only| only == to)).map(|_| share)
            }
        }
    }

    /// Replaces the losses of the bundle in `dir`, atomically.
    pub fn write_all(dir: &Path, losses: &[Self]) -> Result<(), BundleError> {
        files::write_json(&dir.join(LOSSES_FILE), &losses, files::PUBLIC)
    }

    fn read_all(dir: &Path) -> Result<Vec<Self>, BundleError> {
        let path = dir.join(LOSSES_FILE);
        if path.exists() { files::read_json(&path) } else { Ok(Vec::new()) }
    }
}

/// The link that a datagram is for, if any, and the other host that it goes to, if that has a number.
type Way = (Option<Address>, Option<HostId>);

pub(crate) struct EmulatedLinks {
    config: EmulationConfig,
    bundle_dir: PathBuf,
    /// This host's number, with standbys.
    host: HostId,
    losses: Vec<LinkLoss>,
    /// By way, and by whether that is inside the node. Each is made when it is first used, and has its usual loss beside it.
    channels: HashMap<(Way, bool), (Channel, f64)>,
    /// From each other host. They lose nothing.
    arrivals: HashMap<HostId, Channel>,
    uplink: Option<ModemQueue>,
}

impl EmulatedLinks {
    pub fn new(config: EmulationConfig, bundle_dir: &Path, host: HostId) -> Result<Self, BundleError> {
        let losses = LinkLoss::read_all(bundle_dir)?;
        Ok(Self {
            config,
            bundle_dir: bundle_dir.to_owned(),
            host,
            losses,
            channels: HashMap::new(),
            arrivals: HashMap::new(),
            uplink: config.profile.uplink(),
        })
    }

    fn channel(&mut self, way: Way, is_internal: bool) -> &mut Channel {
        let EmulationConfig { profile, layout, seed, real_delay_ms } = self.config;
        let profile = if is_internal && layout == LinkLayout::Real { Profile::Lan } else { profile };
        let (channel, _) = self.channels.entry((way, is_internal)).or_insert_with(|| {
            let mut channel = match way {
                (Some(address), _) => Channel::new(profile, seed, address.from, address.to),
                (None, to) => Channel::between_hosts(profile, seed, self.host, to.unwrap_or_default()),
            };
            let usual_loss = if is_internal || real_delay_ms.is_none() { profile.loss() } else { 0.0 };
            channel.set_loss(loss_on(way, &self.losses).unwrap_or(usual_loss));
            (channel, usual_loss)
        });
        channel
    }

    /// Until when to hold a datagram between nodes that is to arrive at `due`.
    fn held_until(&self, now: Instant, due: Instant) -> Instant {
        now + (due - now).saturating_sub(Duration::from_millis(self.config.real_delay_ms.unwrap_or(0).into()))
    }
}

/// Of several losses on one way, the greatest counts.
fn loss_on(way: Way, losses: &[LinkLoss]) -> Option<f64> {
    losses.iter().filter_map(|loss| loss.share_on(way)).reduce(f64::max)
}

impl Scheduler for EmulatedLinks {
    fn schedule(&mut self, now: Instant, outgoing: Outgoing, send: &mut dyn FnMut(Instant, u16)) {
        let way = (outgoing.address, outgoing.host.filter(|_| !outgoing.is_internal));
        let uplink = self.uplink.as_mut().filter(|_| !outgoing.is_internal);
        let passed = uplink.map_or(Some((Duration::ZERO, outgoing.train)), |it| it.pass(now, outgoing.train));
        let Some((queued, train)) = passed else { return };
        let channel = self.channel(way, outgoing.is_internal);
        if outgoing.is_internal {
            if let Some(first) = channel.send(now, train) {
                send(first, 1);
            }
            return;
        }
        if outgoing.address.is_none() {
            return channel.send_each(now, train, |_| send(now + queued, 1));
        }
        let (mut first, mut last, mut survivors) = (Instant::from_micros(u64::MAX), now, 0_u16);
        channel.send_each(now, train, |time| {
            (first, last, survivors) = (first.min(time), last.max(time), survivors + 1);
        });
        let parcels = [(first, survivors.min(1)), (last, survivors.saturating_sub(1))];
        for (time, copies) in parcels.into_iter().filter(|&(_, copies)| copies > 0) {
            send(self.held_until(now, time) + queued, copies);
        }
    }

    fn arrival(&mut self, now: Instant, from: HostId, payload_bytes: usize) -> Instant {
        let channel = self.arrivals.entry(from).or_insert_with(|| {
            let mut channel = Channel::between_hosts(self.config.profile, !self.config.seed, from, self.host);
            channel.set_loss(0.0);
            channel
        });
        let due = channel.send(now, Train::single(payload_bytes)).unwrap_or(now);
        self.held_until(now, due)
    }

    /// Gives the listed directions their losses, and all others the profile's.
    fn reload(&mut self) -> Result<(), BundleError> {
        self.losses = LinkLoss::read_all(&self.bundle_dir)?;
        for (&(way, _), (channel, usual_loss)) in &mut self.channels {
            channel.set_loss(loss_on(way, &self.losses).unwrap_or(*usual_loss));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_channel::Profile;
    use feederwide_model::Train;

    const START: Instant = Instant::from_micros(1_000_000);
    const TRAIN: Train = Train { payload_bytes: 1, copies: 20, gap: Duration::from_micros(500) };

    /// When each copy of one train leaves.
    fn departures(links: &mut EmulatedLinks, from: u64, to: u64, is_internal: bool) -> Vec<Instant> {
        let (address, mut times) = (Address { from: BusId(from), to: BusId(to) }, Vec::new());
        let outgoing = Outgoing { address: Some(address), host: None, is_internal, train: TRAIN };
        links.schedule(START, outgoing, &mut |time, copies| times.extend(vec![time; copies.into()]));
        times
    }

    #[test]
    fn the_profile_delays_links_inside_the_process_too() {
        let (dir, profile) = (tempfile::tempdir().unwrap(), Profile::Field);
        let mut links =
            EmulatedLinks::new(EmulationConfig::new(profile, LinkLayout::Slow, 1), dir.path(), HostId(0))
                .unwrap();
        let (internal, external) = (departures(&mut links, 2, 1, true), departures(&mut links, 2, 3, false));
        let expected = START + profile.min_delay()..=START + Duration::from_secs(3);
        assert!(internal.iter().chain(&external).all(|time| expected.contains(time)));
        assert_eq!(internal.len(), 1);
        assert!(external.len() > 15, "every surviving copy to another process is really sent");
    }

    #[test]
    fn in_the_real_layout_it_delays_only_those_to_other_processes() {
        let dir = tempfile::tempdir().unwrap();
        let config = EmulationConfig::new(Profile::Field, LinkLayout::Real, 1);
        let mut links = EmulatedLinks::new(config, dir.path(), HostId(0)).unwrap();
        assert_eq!(departures(&mut links, 2, 1, true), [START]);
        assert!(departures(&mut links, 2, 3, false)[0] >= START + Profile::Field.min_delay());
    }

    #[test]
    fn between_hosts_the_sender_draws_the_losses_and_the_receiver_adds_the_delay() {
        let (dir, profile) = (tempfile::tempdir().unwrap(), Profile::Field);
        let mut links =
            EmulatedLinks::new(EmulationConfig::new(profile, LinkLayout::Slow, 1), dir.path(), HostId(0))
                .unwrap();
        let (train, mut delays) = (Train::single(1), Vec::new());
        for now in (0..2000).map(|second| START + Duration::from_secs(second)) {
            let mut left = None;
            let outgoing = Outgoing { address: None, host: Some(HostId(1)), is_internal: false, train };
            links.schedule(now, outgoing, &mut |time, _| left = Some(time));
            delays.extend(left.map(|left| links.arrival(left, HostId(1), 1) - now));
        }
        assert!((1930..1990).contains(&delays.len()), "2% are lost, but {} of 2000 arrived", delays.len());
        assert!(
            delays.iter().all(|delay| (profile.min_delay()..Duration::from_millis(2010)).contains(delay))
        );
        assert!(delays.iter().any(|&delay| delay > Duration::from_secs(1)));
    }

    #[test]
    fn on_a_slow_network_only_congestion_is_added() {
        let dir = tempfile::tempdir().unwrap();
        let config = EmulationConfig::new(Profile::Bursty, LinkLayout::Real, 1);
        let config = EmulationConfig { real_delay_ms: Some(71), ..config };
        let mut links = EmulatedLinks::new(config, dir.path(), HostId(0)).unwrap();
        let (mut sent, mut received) = (Vec::new(), Vec::new());
        for second in 0..2000 {
            let (now, address) =
                (START + Duration::from_secs(second), Address { from: BusId(1), to: BusId(2) });
            let outgoing =
                Outgoing { address: Some(address), host: None, is_internal: false, train: Train::single(1) };
            links.schedule(now, outgoing, &mut |time, _| sent.push(time - now));
            received.push(links.arrival(now, HostId(1), 1) - now);
            links.reload().unwrap();
        }
        assert_eq!(sent.len(), 2000, "none is lost");
        for mut delays in [sent, received] {
            delays.retain(|delay| !delay.is_zero());
            assert!((10..100).contains(&delays.len()), "2% meet congestion, but {} did", delays.len());
            assert!(delays.iter().all(|delay| (929..1930).contains(&delay.as_millis())));
        }
    }

    #[test]
    fn a_cut_direction_carries_nothing_until_it_is_mended() {
        let (dir, profile) = (tempfile::tempdir().unwrap(), Profile::Lan);
        let mut links =
            EmulatedLinks::new(EmulationConfig::new(profile, LinkLayout::Slow, 1), dir.path(), HostId(0))
                .unwrap();
        for (losses, expected) in
            [(vec![LinkLoss::Link { from: BusId(2), to: BusId(1), share: 1.0 }], 0), (vec![], 1)]
        {
            LinkLoss::write_all(dir.path(), &losses).unwrap();
            links.reload().unwrap();
            assert_eq!(departures(&mut links, 2, 1, true).len(), expected);
            assert_eq!(departures(&mut links, 1, 2, true).len(), 1);
        }
    }
}
