//! A fleet's bundles in memory, just as `provision` and `change` would write them. Simulated hosts start from these.

use crate::outline::survey;
use crate::share::Share;
use crate::update::config_like;
use crate::{Division, Grouping, Host, Occasion, Settings};
use anyhow::Result;
use feederwide_grid::Case;
use feederwide_model::{BusId, Fingerprint, HostId};
use feederwide_node::{Bundle, Timers};
use std::collections::BTreeMap;
use std::path::Path;

/// The bundles of one fleet.
#[derive(Clone)]
pub struct Fleet {
    /// Every host at the place of its number, with its own buses. One that has been retired keeps its place.
    pub hosts: Vec<Host>,
    /// By the numbers of the hosts that are not retired.
    pub bundles: BTreeMap<HostId, Bundle>,
    /// The fingerprint of each bus's tree, by bus index of the newest case.
    pub trees: Vec<Option<Fingerprint>>,
    /// Those that its hosts drive devices with.
    pub timers: Timers,
}

impl Fleet {
    /// A new fleet, whose hosts will drive their devices with these `timers`.
    pub fn new(division: &Division, settings: &Settings, timers: Timers) -> Self {
        let bundles = (0..).map(HostId).zip(division.bundles(Path::new(""), settings)).collect();
        Self { hosts: division.hosts_with_buses(), bundles, trees: division.trees.clone(), timers }
    }

    /// Brings it into line with a case, like [`Update::plan`](crate::Update::plan). Returns the hosts that are changed or new.
    pub fn change(
        &mut self,
        case: &Case,
        placed: &BTreeMap<BusId, Host>,
        grouping: Grouping,
        occasion: Occasion,
    ) -> Result<Vec<HostId>> {
        let timers = self.timers;
        let share = |it: &Bundle| Share { timers, ..Share::new(it.part.clone(), it.keys.clone()) };
        let numbers = Vec::from_iter(self.bundles.keys().copied());
        let (old, keys) = survey(case, &numbers, |number| Ok(share(&self.bundles[&number])))?;
        let division = Division::following(case, &self.hosts, &old, placed, grouping)?.at(occasion);
        let like = self.bundles.values().next().expect("a fleet has a host").config.clone();
        let (settled, mut affected) = (division.settle(&old, keys), Vec::new());
        for number in division.present() {
            let own = self.bundles.get(&number).map(share);
            let share = division.share_of(&settled, number, own.as_ref());
            if own.is_none_or(|own| !own.is_same(&share)) {
                let place = number.0 as usize;
                let (config, token) = match self.bundles.remove(&number) {
                    Some(own) => (own.config, own.token),
                    None => (
                        config_like(like.clone(), &division.hosts[place]),
                        division.new_tokens[place].clone(),
                    ),
                };
                self.bundles.insert(number, share.into_bundle(Path::new(""), config, &token));
                affected.push(number);
            }
        }
        self.bundles.retain(|number, _| !division.hosts[number.0 as usize].is_retired());
        (self.hosts, self.trees) = (division.hosts_with_buses(), division.trees);
        Ok(affected)
    }
}
