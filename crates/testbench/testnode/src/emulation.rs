//! Links that lose and delay datagrams as a profile says.
//!
//! The sender draws each copy's fate, and holds the survivors back. Only the first to arrive has any effect, and it
//! is sent exactly when it is due. The others are all sent when the last is due, which costs both ends one wake-up
//! instead of one for each. Between two of the node's own controllers there is no socket to load, and only the
//! first is delivered.

use crate::EmulationConfig;
use feederwide_channel::Channel;
use feederwide_controller::Address;
use feederwide_model::{BusId, Instant};
use feederwide_node::extensions::{Outgoing, Scheduler};
use feederwide_node::{BundleError, files};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// In a bundle, optionally: the links that a test bench has cut or made lossy. It is read again on SIGHUP.
const LOSSES_FILE: &str = "losses.json";

/// An emulated link direction that loses another share of its datagrams than its profile says.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkLoss {
    /// The sending bus, which is one of the node's.
    pub from: BusId,
    /// The receiving bus.
    pub to: BusId,
    /// The share lost; 1 cuts the direction.
    pub share: f64,
}

impl LinkLoss {
    /// Replaces the losses of the bundle in `dir`, atomically.
    pub fn write_all(dir: &Path, losses: &[Self]) -> Result<(), BundleError> {
        files::write_json(&dir.join(LOSSES_FILE), &losses, files::PUBLIC)
    }

    fn read_all(dir: &Path) -> Result<Vec<Self>, BundleError> {
        let path = dir.join(LOSSES_FILE);
        if path.exists() { files::read_json(&path) } else { Ok(Vec::new()) }
    }
}

pub(crate) struct EmulatedLinks {
    config: EmulationConfig,
    bundle_dir: PathBuf,
    /// A direction gets its channel when it is first used.
    channels: HashMap<Address, Channel>,
}

impl EmulatedLinks {
    pub fn new(config: EmulationConfig, bundle_dir: &Path) -> Result<Self, BundleError> {
        let mut links = Self { config, bundle_dir: bundle_dir.to_owned(), channels: HashMap::new() };
        links.reload()?;
        Ok(links)
    }

    fn channel(&mut self, address: Address) -> &mut Channel {
        let EmulationConfig { profile, seed } = self.config;
        self.channels.entry(address).or_insert_with(|| Channel::new(profile, seed, address.from, address.to))
    }
}

impl Scheduler for EmulatedLinks {
    fn schedule(&mut self, now: Instant, outgoing: Outgoing, send: &mut dyn FnMut(Instant, u16)) {
        let channel = self.channel(outgoing.address);
        if outgoing.is_internal {
            return channel.send(now, outgoing.train).into_iter().for_each(|first| send(first, 1));
        }
        let (mut first, mut last, mut survivors) = (Instant::from_micros(u64::MAX), now, 0_u16);
        channel.send_each(now, outgoing.train, |time| {
            (first, last, survivors) = (first.min(time), last.max(time), survivors + 1);
        });
        let parcels = [(first, survivors.min(1)), (last, survivors.saturating_sub(1))];
        parcels.into_iter().filter(|&(_, copies)| copies > 0).for_each(|(time, copies)| send(time, copies));
    }

    /// Gives the listed directions their losses, and all others the profile's.
    fn reload(&mut self) -> Result<(), BundleError> {
        let (losses, usual) = (LinkLoss::read_all(&self.bundle_dir)?, self.config.profile.loss());
        self.channels.values_mut().for_each(|channel| channel.set_loss(usual));
        for LinkLoss { from, to, share } in losses {
            self.channel(Address { to, from }).set_loss(share);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_channel::Profile;
    use feederwide_model::Train;
    use std::time::Duration;

    const START: Instant = Instant::from_micros(1_000_000);
    const TRAIN: Train = Train { payload_bytes: 1, copies: 20, gap: Duration::from_micros(500) };

    /// When each copy of one train leaves.
    fn departures(links: &mut EmulatedLinks, from: u64, to: u64, is_internal: bool) -> Vec<Instant> {
        let (address, mut times) = (Address { from: BusId(from), to: BusId(to) }, Vec::new());
        let outgoing = Outgoing { address, is_internal, train: TRAIN };
        links.schedule(START, outgoing, &mut |time, copies| times.extend(vec![time; copies.into()]));
        times
    }

    #[test]
    fn the_profile_delays_links_inside_the_process_too() {
        let (dir, profile) = (tempfile::tempdir().unwrap(), Profile::Field);
        let mut links = EmulatedLinks::new(EmulationConfig { profile, seed: 1 }, dir.path()).unwrap();
        let (internal, external) = (departures(&mut links, 2, 1, true), departures(&mut links, 2, 3, false));
        let expected = START + profile.floor()..=START + Duration::from_secs(3);
        assert!(internal.iter().chain(&external).all(|time| expected.contains(time)));
        assert_eq!(internal.len(), 1);
        assert!(external.len() > 15, "every surviving copy to another process is really sent");
    }

    #[test]
    fn a_cut_direction_carries_nothing_until_it_is_mended() {
        let (dir, profile) = (tempfile::tempdir().unwrap(), Profile::Lan);
        let mut links = EmulatedLinks::new(EmulationConfig { profile, seed: 1 }, dir.path()).unwrap();
        for (losses, expected) in
            [(vec![LinkLoss { from: BusId(2), to: BusId(1), share: 1.0 }], 0), (vec![], 1)]
        {
            LinkLoss::write_all(dir.path(), &losses).unwrap();
            links.reload().unwrap();
            assert_eq!(departures(&mut links, 2, 1, true).len(), expected);
            assert_eq!(departures(&mut links, 1, 2, true).len(), 1);
        }
    }
}
