//! From a script to what happens at each bus.

use crate::{Effect, Fault, Script, ScriptError, Trigger, Who};
use feederwide_model::{Session, Site};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeMap;
use std::time::Duration;

/// What a script needs to know of the run it is for.
#[derive(Clone, Copy, Debug)]
pub struct Layout<'a> {
    /// Every bus.
    pub sites: &'a [Site],
    /// The machine of each, counted from 0.
    pub machines: &'a [usize],
    /// Whether machines have standbys. Random faults then strike whole machines more often.
    pub has_standbys: bool,
    /// The centre of each tree, as an index into `sites`.
    pub centres: &'a [usize],
    /// The number of sessions.
    pub sessions: u32,
    /// The time from one forecast to the next.
    pub period: Duration,
}

/// One fault at one bus.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Strike {
    /// The bus, as an index into [`Layout::sites`].
    pub bus: usize,
    /// The session of the trigger.
    pub session: Session,
    /// What sets it off.
    pub on: Trigger,
    /// The wait after the trigger.
    pub after: Duration,
    /// How long it lasts, unless it never ends.
    pub lasts: Option<Duration>,
    /// What it does.
    pub effect: Effect,
    /// Whether the script chose the bus's machine, and not the bus.
    pub is_aimed_at_machine: bool,
}

impl Strike {
    /// Whether it strikes all that runs on the bus's home machine, in a run with standbys. Otherwise it strikes that
    /// one bus, wherever its controller runs.
    pub fn is_machine_wide(&self) -> bool {
        use Effect::*;
        match self.effect {
            Kill { .. } | Pause {} | Straggle { .. } | ClockSkew { .. } | ClockStep { .. } => true,
            DiskFull {} | DiskSlow { .. } => true,
            Cut { neighbour, .. } | Delay { neighbour, .. } => {
                self.is_aimed_at_machine && neighbour.is_none()
            }
            Loss { .. } | Duplicate {} | Replay {} => self.is_aimed_at_machine,
            Forecast { .. } | WallClock { .. } => false,
        }
    }
}

impl Script {
    /// Draws the buses and waits that the script leaves open.
    pub fn strikes(&self, layout: &Layout, seed: u64) -> Result<Vec<Strike>, ScriptError> {
        let mut random = Pcg64Mcg::seed_from_u64(!seed);
        let mut strikes = Vec::new();
        let each_session = self.faults.iter().enumerate().flat_map(|(index, fault)| {
            let sessions = fault.session.map_or(1..=layout.sessions, |only| only.0..=only.0);
            sessions.map(move |session| (index, fault, Session(session)))
        });
        for (index, fault, session) in each_session {
            let buses = fault.choose(layout, &mut random);
            let buses = buses.map_err(|(key, value)| ScriptError::Value { fault: index + 1, key, value })?;
            let is_aimed_at_machine = matches!(fault.who, Who::Machine(_) | Who::MachineShare(_));
            let mut waits_s = BTreeMap::new();
            for bus in buses {
                let drawn_s = fault.after_s + fault.spread_s * random.random::<f64>();
                let target = if is_aimed_at_machine { layout.machines[bus] } else { bus };
                strikes.push(Strike {
                    bus,
                    session,
                    on: fault.on,
                    after: Duration::from_secs_f64(*waits_s.entry(target).or_insert(drawn_s)),
                    lasts: fault.for_s.map(Duration::from_secs_f64),
                    effect: fault.effect,
                    is_aimed_at_machine,
                });
            }
        }
        Ok(strikes)
    }
}

impl Fault {
    /// The buses struck, or else the key and value that do not fit the layout.
    fn choose(&self, layout: &Layout, random: &mut Pcg64Mcg) -> Result<Vec<usize>, (&'static str, String)> {
        if let Some(session) = self.session.filter(|session| session.0 > layout.sessions) {
            return Err(("session", format!("{session}, which is not in the case")));
        }
        let (count, machines) = (layout.sites.len(), layout.machines.iter().max().map_or(1, |last| last + 1));
        let buses_of =
            |chosen: Vec<usize>| (0..count).filter(|&bus| chosen.contains(&layout.machines[bus])).collect();
        let buses: Vec<usize> = match &self.who {
            Who::All => (0..count).collect(),
            Who::Centre => layout.centres.to_vec(),
            Who::Buses(ids) => {
                let find = |id| layout.sites.iter().position(|site| site.bus == id);
                let missing = |id| ("buses", format!("{id}, which is not in the case"));
                ids.iter().map(|&id| find(id).ok_or_else(|| missing(id))).collect::<Result<_, _>>()?
            }
            Who::Share(share) => {
                rand::seq::index::sample(random, count, (share * count as f64).ceil() as usize).into_vec()
            }
            Who::Machine(machine) => buses_of(vec![machine % machines]),
            Who::MachineShare(share) => {
                let chosen = (share * machines as f64).ceil() as usize;
                buses_of(rand::seq::index::sample(random, machines, chosen).into_vec())
            }
        };
        if let Effect::Cut { neighbour: Some(other), .. } | Effect::Delay { neighbour: Some(other), .. } =
            self.effect
            && !buses.iter().any(|&bus| layout.sites[bus].neighbours.contains(&other))
        {
            return Err(("neighbour", format!("{other}, which is not next to a bus in `who`")));
        }
        Ok(buses)
    }
}
