//! Scripts drawn from a seed.

use crate::Trigger::{Apply, Converged, Decide, Release, Start};
use crate::script::SHORTEST_BOOT_S;
use crate::{Change, Delivery, Direction, DiskDamage, Effect, Fault, Flapping, Layout, Script, Trigger, Who};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Session, Site};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::ops::RangeInclusive;

/// The sessions at the end of a random script that have no faults, in which the network must recover.
const CALM_SESSIONS: u32 = 2;

const MOST_FAULTS_A_SESSION: u32 = 6;

/// The share of scripts in which devices go out of reach too.
const DEVICE_FAULT_SHARE: f64 = 0.5;

/// The share in which virtual machines are paused too.
const PAUSED_MACHINE_SHARE: f64 = 0.4;

/// A smaller error of a wall clock is not corrected, and the promises allow for what that can do.
const LEAST_WALL_ERROR_S: f64 = 5.0;

/// The share in which hosts get old bundles too, for each kind of change.
const OLD_BUNDLE_SHARE: f64 = 0.3;

/// The share in which the client mistypes a number, and likewise gives a wrong time of issue.
const CLIENT_MISTAKE_SHARE: f64 = 0.3;

/// The share in which lines are switched out and in again.
const SWITCHING_SHARE: f64 = 0.2;

/// With standbys, the share of sessions in which a path between two machines is cut.
const CUT_PATH_SHARE: f64 = 0.2;

/// With witnesses, the share of scripts in which hosts are replaced while they run.
const SECOND_COPY_SHARE: f64 = 0.3;

/// The share in which `change` changes the network, if that is asked for.
const CHANGE_SHARE: f64 = 0.4;

/// The share of the faults of sites that are power cuts.
const POWER_CUT_SHARE: f64 = 0.15;

/// With standbys, the share of the scripts for sites in which one is dark from the hosts' first start.
const DARK_START_SHARE: f64 = 0.3;

/// A bus that has lost or gained a device may apply nothing for this long.
const CHANGE_SETTLES_S: f64 = 60.0;

impl Script {
    /// As [`random`](Self::random), and in some scripts with sections that are switched out and devices that are moved.
    pub fn random_with_changes(layout: &Layout, seed: u64) -> Self {
        let Self { mut faults, .. } = Self::random(layout, seed);
        let mut draw =
            Draw { layout, random: Pcg64Mcg::seed_from_u64(seed.rotate_left(16) ^ 1), faults: Vec::new() };
        if draw.random.random_bool(CHANGE_SHARE) {
            // These imitate changes, with revisions of their own.
            faults.retain(|fault| !matches!(fault.effect, Effect::OldBundle { .. } | Effect::Switch {}));
            draw.in_each_session(layout.sessions.saturating_sub(CALM_SESSIONS), 0..=1, Draw::change_network);
        }
        faults.append(&mut draw.faults);
        Self { faults, ..Self::default() }
    }

    /// Draws faults of sites and of whole regions, and in half of the scripts those of [`random`](Self::random) too.
    pub fn random_with_sites(layout: &Layout, seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed.rotate_left(16) ^ 2);
        let faults = if random.random_bool(0.5) { Self::random(layout, seed).faults } else { Vec::new() };
        let (mut draw, faulty) =
            (Draw { layout, random, faults }, layout.sessions.saturating_sub(CALM_SESSIONS));
        draw.in_each_session(faulty.min(1), 1..=1, |draw, session, left_s| {
            draw.darken(session, left_s * f64::from(faulty))
        });
        draw.in_each_session(faulty, 0..=1, Draw::darken);
        draw.in_each_session(faulty, 0..=1, Draw::lose_devices);
        let from_boot = faulty > 0 && layout.has_standbys && draw.random.random_bool(DARK_START_SHARE);
        let lead_in_s = from_boot.then(|| draw.start_dark(faulty));
        Self { faults: draw.faults, lead_in_s, from_boot }
    }

    /// Draws faults of every other kind. They have all ended before the last two sessions begin.
    pub fn random(layout: &Layout, seed: u64) -> Self {
        let mut draw = Draw { layout, random: Pcg64Mcg::seed_from_u64(seed), faults: Vec::new() };
        let faulty = layout.sessions.saturating_sub(CALM_SESSIONS);
        // Mild seeds let sessions commit around their faults, and wild ones pile faults on each other.
        let most = draw.random.random_range(1..=MOST_FAULTS_A_SESSION);
        draw.in_each_session(faulty, 1..=most, Draw::incident);
        draw.wrong_wall_clock(faulty);
        if draw.random.random_bool(DEVICE_FAULT_SHARE) {
            draw.in_each_session(faulty, 0..=2, Draw::lose_devices);
        }
        if draw.random.random_bool(PAUSED_MACHINE_SHARE) {
            draw.in_each_session(faulty, 0..=1, Draw::pause_machine);
        }
        for change in [Change::Limit, Change::Device, Change::Switch] {
            if draw.random.random_bool(OLD_BUNDLE_SHARE) {
                draw.in_each_session(faulty, 0..=2, |draw, session, left_s| {
                    draw.reload(Effect::OldBundle { change, is_forced: true }, session, left_s)
                });
            }
        }
        if layout.has_standbys {
            (1..=faulty).for_each(|session| draw.cut_path(Session(session), faulty));
        }
        for mistake in [Draw::mistype_number, Draw::misdate_forecast] {
            if draw.random.random_bool(CLIENT_MISTAKE_SHARE) {
                draw.in_each_session(faulty, 0..=1, |draw, session, _| mistake(draw, session));
            }
        }
        if draw.random.random_bool(SWITCHING_SHARE) {
            draw.in_each_session(faulty, 0..=2, |draw, session, left_s| {
                draw.reload(Effect::Switch {}, session, left_s)
            });
        }
        if layout.has_witnesses && draw.random.random_bool(SECOND_COPY_SHARE) {
            draw.in_each_session(faulty, 0..=1, Draw::replace_host);
        }
        Self { faults: draw.faults, ..Self::default() }
    }
}

struct Draw<'a> {
    layout: &'a Layout<'a>,
    random: Pcg64Mcg,
    faults: Vec<Fault>,
}

impl Draw<'_> {
    /// Calls `add` some number of `times` for each of the `faulty` sessions, with the seconds until those are over.
    fn in_each_session(
        &mut self,
        faulty: u32,
        times: RangeInclusive<u32>,
        add: impl Fn(&mut Self, Session, f64),
    ) {
        for session in 1..=faulty {
            let left_s = self.layout.period.as_secs_f64() * f64::from(faulty + 1 - session);
            (0..self.random.random_range(times.clone())).for_each(|_| add(self, Session(session), left_s));
        }
    }

    /// One of the `choices`, unless there is no time to wait for it, and how much of `left_s` is sure to remain after it.
    fn trigger(&mut self, choices: &[Trigger], left_s: f64) -> (Trigger, f64) {
        let (on, deadline_s) = (self.pick(choices), DEADLINE.as_secs_f64());
        if on != Start && left_s > 2.0 * deadline_s { (on, left_s - deadline_s) } else { (Start, left_s) }
    }

    /// Adds a fault that ends within `left_s` of the session's start, and any that belong with it.
    fn incident(&mut self, session: Session, left_s: f64) {
        let triggers = [Start, Start, Start, Start, Converged, Converged, Decide, Release, Release, Apply];
        let (on, left_s) = self.trigger(&triggers, left_s);
        let after_s = match on {
            Start => self.log_uniform(0.2, 90.0).min(left_s / 3.0),
            _ if self.random.random_bool(0.5) => 0.0,
            _ => self.log_uniform(1e-4, 1.0),
        };
        let spread_s = if self.random.random_bool(0.3) { after_s } else { 0.0 };
        let longest_s = self.pick(&[3.0_f64, 10.0, 90.0, 500.0]);
        let for_s = self.log_uniform(longest_s / 30.0, longest_s).min(0.99 * left_s - after_s - spread_s);
        let is_centre = on == Decide || (on == Converged && self.random.random_bool(0.7));
        let who = if is_centre { Who::Centre } else { self.who() };
        let effect = self.effect(&who, for_s);
        let fault = Fault { on, spread_s, ..Fault::once(session, who, effect, after_s, for_s) };
        if effect == (Effect::Replay {}) {
            let kill = Effect::Kill { disk: self.damage() };
            let (after_s, for_s) = (after_s + for_s / 2.0, Some(for_s / 8.0));
            self.faults.push(Fault { after_s, for_s, effect: kill, ..fault.clone() });
        }
        if let (Start, Effect::Kill { disk: DiskDamage::PowerLoss | DiskDamage::Torn }) = (on, effect) {
            // A slow disk just before the crash makes it likely that a write is under way.
            let (after_s, for_s) = (after_s / 2.0, Some(after_s / 2.0 + for_s));
            let effect = Effect::DiskSlow { sync_s: 0.3 };
            self.faults.push(Fault { after_s, for_s, effect, ..fault.clone() });
        }
        self.faults.push(fault);
    }

    /// In half of all scripts one wall clock is wrong, from some moment of the `faulty` sessions to their end. It takes
    /// three clocks to tell which one is wrong, and of two, the later is believed.
    fn wrong_wall_clock(&mut self, faulty: u32) {
        let site = self.layout.sites.choose(&mut self.random).expect("a case has a bus");
        let clocks = self.clocks_near(site);
        if faulty == 0 || clocks == 1 || self.random.random_bool(0.5) {
            return;
        }
        let stormy_s = 0.99 * self.layout.period.as_secs_f64() * f64::from(faulty);
        let after_s = self.log_uniform(1e-3 * stormy_s, stormy_s);
        let ahead_s = self.log_uniform(LEAST_WALL_ERROR_S, 1e5)
            * if clocks == 2 { -1.0 } else { self.pick(&[1.0, -1.0]) };
        let (who, effect) = (Who::Buses(vec![site.bus]), Effect::WallClock { ahead_s });
        self.faults.push(Fault::once(Session(1), who, effect, after_s, stormy_s - after_s));
    }

    /// How many buses are within two hops of `site`, which is three at least unless its tree is smaller. With witnesses it
    /// is hosts that count.
    fn clocks_near(&self, site: &Site) -> usize {
        let Layout { sites, machines, .. } = *self.layout;
        if self.layout.has_witnesses {
            let adjacent = |machine| {
                machines.iter().position(|&own| own == machine).map(|bus| self.layout.adjacent_machines(bus))
            };
            let own =
                machines[sites.iter().position(|other| other.bus == site.bus).expect("it is of the layout")];
            let next = adjacent(own).unwrap_or_default();
            let beyond = next.iter().filter_map(|&machine| adjacent(machine)).flatten();
            return BTreeSet::from_iter(beyond.chain(next.iter().copied()).chain([own])).len();
        }
        let adjacent = self.layout.sites.iter().filter(|other| site.neighbours.contains(&other.bus));
        1 + adjacent.map(|other| other.neighbours.len()).sum::<usize>()
    }

    /// Takes a site or a run of them off the air, for one spell or several, or cuts the power of a section.
    fn darken(&mut self, session: Session, left_s: f64) {
        let (layout, left_s) = (self.layout, 0.99 * left_s);
        let anytime_s = self.random.random_range(0.0..layout.period.as_secs_f64());
        let solving_s = self.log_uniform(0.2, 60.0);
        let after_s = self.pick(&[anytime_s, solving_s]).min(left_s / 3.0);
        let span_s = self.log_uniform(5.0, 2000.0).min(left_s - after_s);
        if self.random.random_bool(POWER_CUT_SHARE) {
            let who = Who::Buses(vec![layout.sites.choose(&mut self.random).expect("a case has a bus").bus]);
            let effect = Effect::PowerCut { pickup: 2.0, pickup_s: (left_s - after_s - span_s).min(300.0) };
            return self.faults.push(Fault::once(session, who, effect, after_s, span_s));
        }
        let region = self.random.random_range(1..=layout.machine_count().div_ceil(2));
        let (first, count) = (self.pick(layout.machines), self.pick(&[1, region]));
        let effect = match self.random.random_range(0..5) {
            0..2 if layout.has_standbys || layout.has_witnesses => Effect::SiteCutOff {},
            2 => Effect::SiteDead { disk: DiskDamage::Old },
            _ => Effect::SiteDead { disk: self.damage() },
        };
        let times = NonZeroU8::new(self.pick(&[1, 1, 1, 2, 4, 8])).expect("none is zero");
        let cycle_s = span_s / f64::from(times.get());
        let flaps = (times.get() > 1)
            .then(|| Flapping { times, gap_s: self.random.random_range(0.1..0.9) * cycle_s });
        let (who, for_s) = (
            Who::Machines((first..first + count).collect()),
            cycle_s - flaps.map_or(0.0, |flaps| flaps.gap_s),
        );
        self.faults.push(Fault { flaps, ..Fault::once(session, who, effect, after_s, for_s) });
    }

    /// Has a site, and perhaps some devices elsewhere, dark until some moment of the `faulty` sessions. Returns the lead-in.
    fn start_dark(&mut self, faulty: u32) -> f64 {
        let left_s = 0.99 * self.layout.period.as_secs_f64() * f64::from(faulty);
        let site = Who::Machine(self.pick(self.layout.machines));
        let mut hits =
            vec![(site, self.pick(&[Effect::SiteCutOff {}, Effect::SiteDead { disk: DiskDamage::Intact }]))];
        if self.random.random_bool(0.5) {
            hits.push((Who::Share(self.log_uniform(0.01, 0.5)), Effect::Unreachable {}));
        }
        for (who, effect) in hits {
            let for_s = self.random.random_range(0.0..left_s);
            self.faults.push(Fault::once(Session(1), who, effect, 0.0, for_s));
        }
        self.log_uniform(SHORTEST_BOOT_S, 600.0)
    }

    /// Puts some devices out of reach: at any time, or just as their bus votes, releases or applies.
    fn lose_devices(&mut self, session: Session, left_s: f64) {
        let (on, left_s) = self.trigger(&[Start, Start, Start, Converged, Release, Apply], left_s);
        let spread_s = self.pick(&[0.0, 1.0, self.layout.period.as_secs_f64()]).min(left_s / 2.0);
        let for_s = self.log_uniform(1.0, 1000.0).min(0.99 * left_s - spread_s);
        let (who, effect) = (self.who(), Effect::Unreachable {});
        self.faults.push(Fault { on, spread_s, ..Fault::once(session, who, effect, 0.0, for_s) });
    }

    /// Pauses a virtual machine, most often the centre's. Its monotonic clock stands still, and its datagrams wait or
    /// are lost. If no wall clock is wrong yet, its own may stand still too, and stay behind.
    fn pause_machine(&mut self, session: Session, left_s: f64) {
        let (on, left_s) = self.trigger(&[Start, Start, Start, Converged, Release, Apply], left_s);
        let left_s = 0.99 * left_s;
        let after_s = if on == Start { self.log_uniform(0.05, 90.0).min(left_s / 3.0) } else { 0.0 };
        let longest_s = self.pick(&[10.0_f64, 100.0, 500.0]);
        let for_s = self.random.random_range(longest_s / 10.0..longest_s).min(left_s - after_s);
        let bus = self.layout.sites.choose(&mut self.random).expect("a case has a bus").bus;
        let who = if self.random.random_bool(0.6) { Who::Centre } else { Who::Buses(vec![bus]) };

        let mut effects = vec![(Effect::ClockStep { by_s: -for_s }, for_s), (Effect::Pause {}, for_s)];
        if self.random.random_bool(0.5) {
            effects.push((Effect::Cut { neighbour: None, direction: Direction::In }, for_s));
        }
        let is_wrong = |fault: &Fault| matches!(fault.effect, Effect::WallClock { .. });
        let has_other_clock = match self.layout.has_witnesses {
            true => self.layout.machines.iter().any(|&machine| machine > 0),
            false => self.layout.sites.len() > 1,
        };
        if for_s >= LEAST_WALL_ERROR_S && has_other_clock && !self.faults.iter().any(is_wrong) {
            effects.push((Effect::WallClock { ahead_s: -for_s }, left_s - after_s));
        }
        for (effect, for_s) in effects {
            self.faults.push(Fault { on, ..Fault::once(session, who.clone(), effect, after_s, for_s) });
        }
    }

    /// Has some hosts reload twice: at any time, or just as their bus votes or releases.
    fn reload(&mut self, effect: Effect, session: Session, left_s: f64) {
        let (on, left_s) = self.trigger(&[Start, Start, Converged, Release], left_s);
        let left_s = 0.99 * left_s;
        let after_s = if on == Start { self.log_uniform(0.05, 90.0).min(left_s / 3.0) } else { 0.0 };
        let for_s = self.log_uniform(0.01, 500.0).min(left_s - after_s);
        let who = self.who();
        self.faults.push(Fault { on, ..Fault::once(session, who, effect, after_s, for_s) });
    }

    /// Switches a section out or moves a device, and undoes that. Hosts install each change at once, or one after the other.
    fn change_network(&mut self, session: Session, left_s: f64) {
        let (sites, left_s) = (self.layout.sites, 0.99 * left_s - CHANGE_SETTLES_S);
        if left_s <= 0.0 {
            return;
        }
        let after_s = self.random.random_range(0.0..self.layout.period.as_secs_f64().min(left_s / 2.0));
        let install_s = self.pick(&[0.0_f64, 1.0, 10.0, 100.0]).min(left_s / 4.0);
        let for_s = self.log_uniform(1.0, 500.0).min(left_s - after_s - install_s);
        let [from, to] = [(); 2].map(|()| sites.choose(&mut self.random).expect("a case has a bus"));
        let effect = if to.wiring.is_none() && !from.devices.is_empty() && self.random.random_bool(0.6) {
            Effect::MoveDevice { to: to.bus, install_s }
        } else {
            Effect::SwitchOut { install_s }
        };
        self.faults.push(Fault::once(session, Who::Buses(vec![from.bus]), effect, after_s, for_s));
    }

    /// Nothing stops the former copy of a host that has no witness, so that is not drawn.
    fn replace_host(&mut self, session: Session, left_s: f64) {
        let (bus, left_s) = (self.random.random_range(0..self.layout.sites.len()), 0.99 * left_s);
        let after_s = self.log_uniform(0.2, 200.0).min(left_s / 3.0);
        let for_s = self.log_uniform(5.0, 1000.0).min(left_s - after_s);
        let heard_after_s = self.random.random_bool(0.6).then(|| self.random.random_range(0.0..for_s));
        let effect = Effect::SecondCopy { disk: self.damage(), heard_after_s };
        if !self.layout.adjacent_machines(bus).is_empty() {
            self.faults.push(Fault::once(
                session,
                Who::Buses(vec![self.layout.sites[bus].bus]),
                effect,
                after_s,
                for_s,
            ));
        }
    }

    fn mistype_number(&mut self, session: Session) {
        let who = self.misinformed();
        self.faults.push(Fault::once(session, who, Effect::MistypedNumber {}, 0.0, 1.0));
    }

    /// The client reads its clock anew for some buses, or its clock is so far ahead that the time never comes.
    fn misdate_forecast(&mut self, session: Session) {
        let run_s = self.layout.period.as_secs_f64() * f64::from(self.layout.sessions);
        let ahead_s = if self.random.random_bool(0.5) {
            self.log_uniform(1e-4, 1.0)
        } else {
            run_s + self.log_uniform(1000.0, 1e5)
        };
        let who = self.misinformed();
        self.faults.push(Fault::once(session, who, Effect::WrongIssueTime { ahead_s }, 0.0, 1.0));
    }

    /// The buses that a client's mistake reaches, which are most often all.
    fn misinformed(&mut self) -> Who {
        if self.random.random_bool(0.6) { Who::All } else { self.who() }
    }

    /// In some sessions, cuts the path between two machines for anything up to the rest of the `faulty` ones.
    fn cut_path(&mut self, session: Session, faulty: u32) {
        if !self.random.random_bool(CUT_PATH_SHARE) {
            return;
        }
        let left_s = 0.99 * self.layout.period.as_secs_f64() * f64::from(faulty + 1 - session.0);
        let after_s = self.log_uniform(0.2, 90.0).min(left_s / 3.0);
        let direction = self.pick(&[Direction::Both, Direction::In, Direction::Out]);
        let for_s = self.random.random_range(0.0..left_s - after_s);
        let who = Who::Machine(self.pick(self.layout.machines));
        let effect = Effect::CutPath { machine: None, direction };
        self.faults.push(Fault::once(session, who, effect, after_s, for_s));
    }

    fn who(&mut self) -> Who {
        let site = self.layout.sites.choose(&mut self.random).expect("a case has a bus");
        if self.layout.has_standbys && self.random.random_bool(0.5) {
            let (one, share) = (self.pick(self.layout.machines), self.log_uniform(0.01, 0.5));
            return if self.random.random_bool(0.7) { Who::Machine(one) } else { Who::MachineShare(share) };
        }
        match self.random.random_range(0..20) {
            0..8 => Who::Buses(vec![site.bus]),
            8..12 => Who::Buses(site.neighbours.iter().copied().chain([site.bus]).collect()),
            12..15 => Who::Machine(self.pick(self.layout.machines)),
            15..19 => Who::Share(self.log_uniform(0.01, 0.5)),
            _ => Who::All,
        }
    }

    fn effect(&mut self, who: &Who, for_s: f64) -> Effect {
        match self.random.random_range(0..24) {
            0..8 => Effect::Kill { disk: self.damage() },
            8..10 => Effect::Pause {},
            10 => Effect::Straggle { factor: 100.0 },
            11 => Effect::ClockSkew { ppm: self.random.random_range(-5000.0..5000.0) },
            12 => Effect::ClockStep { by_s: self.pick(&[for_s, -for_s.min(0.5)]) },
            13 => Effect::DiskFull {},
            14 => Effect::DiskSlow { sync_s: self.log_uniform(0.02, 3.0) },
            15..19 => self.cut(who),
            19 => Effect::Loss { share: 0.3 },
            20 => Effect::Duplicate {},
            21 => Effect::Replay {},
            _ => Effect::Forecast {
                delivery: self.pick(&[Delivery::Late, Delivery::Late, Delivery::Twice, Delivery::Never]),
            },
        }
    }

    fn cut(&mut self, who: &Who) -> Effect {
        let neighbour = match who {
            Who::Buses(buses) if buses.len() > 1 => buses.last().copied(),
            _ => None,
        };
        Effect::Cut { neighbour, direction: self.pick(&[Direction::Both, Direction::In, Direction::Out]) }
    }

    fn damage(&mut self) -> DiskDamage {
        use DiskDamage::{Corrupt, Empty, Intact, Old, PowerLoss, Torn};
        self.pick(&[Intact, Intact, PowerLoss, PowerLoss, Torn, Corrupt, Old, Empty])
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }

    fn log_uniform(&mut self, low: f64, high: f64) -> f64 {
        low * (high / low).powf(self.random.random())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::BusId;
    use std::time::Duration;

    #[test]
    fn random_scripts_can_be_saved_and_spare_the_last_two_sessions() {
        let site = |bus, other| Site { neighbours: vec![BusId(other)], ..Site::new(BusId(bus)) };
        let sites = [site(4, 9), site(9, 4)];
        for (seed, period_s) in (0..600).zip([20, 90, 300].into_iter().cycle()) {
            let period = Duration::from_secs(period_s);
            let (sites, has_standbys) = (&sites, seed % 2 == 0);
            let layout = Layout {
                sites,
                machines: &[0, 1],
                has_standbys,
                has_witnesses: !has_standbys,
                centres: &[0],
                sessions: 5,
                period,
            };
            for script in
                [Script::random_with_changes(&layout, seed), Script::random_with_sites(&layout, seed)]
            {
                assert_eq!(script.to_string().parse::<Script>().unwrap(), script);
                for scheduled in script.scheduled_faults(&layout, seed).unwrap() {
                    let trigger = if scheduled.on == Start { Duration::ZERO } else { DEADLINE };
                    let ends = period * (scheduled.session.0 - 1)
                        + trigger
                        + scheduled.after
                        + scheduled.lasts.unwrap();
                    assert!(ends < period * 3, "seed {seed}: {scheduled:?}");
                }
            }
        }
    }
}
