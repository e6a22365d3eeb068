//! One run, from the first boot until the last outcome has reached every live bus.

use crate::engine::Engine;
use crate::host::{Detour, HANDLING, Host, Place, Wire};
use crate::log::Entry;
use crate::traffic::Traffic;
use crate::{Error, Faults, Options, Work};
use feederwide_channel::Channel;
use feederwide_controller::{Config, Key, LinkKeys, Phase};
use feederwide_grid::Case;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, Session};
use feederwide_plant::Meter;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::time::Duration;

/// Small enough to balance the load and to stay in a core's cache, and large enough to be worth a task.
const HOSTS_PER_REGION: usize = 64;

/// The virtual time between two hand-overs of the log, which bounds the memory that it takes.
const STRETCH: Duration = Duration::from_secs(5);

/// The longest wait for the controllers to find their centres, and for the last outcome to reach them all.
const LONGEST_WAIT: Duration = Duration::from_secs(900);

/// What a run shows of itself as it goes. Its times count from the first forecast.
pub(crate) enum News {
    /// The forecasts of a session are due.
    Session(Instant, Session),
    /// All that happened since the last news, up to the time given.
    Log(Instant, Vec<Entry>),
}

/// Runs `case`, telling `listener` all that happens. An error from it ends the run.
pub(crate) fn simulate(
    case: &Case,
    options: &Options,
    listener: impl FnMut(News) -> Result<(), Error>,
) -> Result<Vec<(Traffic, Work)>, Error> {
    let strikes = options.strikes(case)?;
    let mut engine = engine(case, options);
    engine.visit(|host, agenda| {
        host.plan_faults(&strikes[host.bus()]);
        host.boot(Instant::default(), agenda);
    });
    while any_bus(&mut engine, |phase| phase == Phase::Joining)
        && engine.now() - Instant::default() < LONGEST_WAIT
    {
        engine.run_until(engine.now() + STRETCH);
    }
    let mut run = Run { origin: engine.now(), engine, listener };
    let costs = case
        .sessions()
        .map(|session| run.session(case, session, options.period))
        .collect::<Result<_, _>>()?;
    run.run_for((DEADLINE + STRETCH).saturating_sub(options.period))?;
    let give_up = run.engine.now() + LONGEST_WAIT;
    let is_open =
        |phase| !matches!(phase, Phase::Idle | Phase::Applied | Phase::LocalControl | Phase::Failed);
    while any_bus(&mut run.engine, is_open) && run.engine.now() < give_up {
        run.run_for(STRETCH)?;
    }
    Ok(costs)
}

struct Run<Listener> {
    engine: Engine,
    /// The engine's time at the first forecast.
    origin: Instant,
    listener: Listener,
}

impl<Listener: FnMut(News) -> Result<(), Error>> Run<Listener> {
    fn session(&mut self, case: &Case, session: Session, period: Duration) -> Result<(Traffic, Work), Error> {
        let now = self.engine.now();
        let shown = self.shown(now);
        (self.listener)(News::Session(shown, session))?;
        self.engine.visit(|host, agenda| {
            let forecast = host.narrowed(case.forecast_at(session, host.bus()), now, agenda);
            host.start_session(&forecast, now, agenda);
        });
        let (tail, at_start, work_before) = (period / 5, self.link_bytes(), self.engine.work());
        self.run_for(period - tail)?;
        let at_tail = self.link_bytes();
        self.run_for(tail)?;
        let traffic = Traffic::between(&at_start, &at_tail, &self.link_bytes(), tail);
        Ok((traffic, self.engine.work() - work_before))
    }

    fn run_for(&mut self, span: Duration) -> Result<(), Error> {
        let end = self.engine.now() + span;
        while self.engine.now() < end {
            let until = end.min(self.engine.now() + STRETCH);
            let mut log = self.engine.run_until(until);
            log.iter_mut().for_each(|entry| entry.at = self.shown(entry.at));
            let shown = self.shown(until);
            (self.listener)(News::Log(shown, log))?;
        }
        Ok(())
    }

    /// The bytes so far on each link, both ways together.
    fn link_bytes(&mut self) -> Vec<u64> {
        let mut bytes = vec![None; self.engine.hosts().count()];
        for host in self.engine.hosts() {
            for wire in host.wires() {
                *bytes[host.bus().max(wire.peer as usize)].get_or_insert(0) += wire.sent_bytes;
            }
        }
        bytes.into_iter().flatten().collect()
    }

    fn shown(&self, time: Instant) -> Instant {
        Instant::default() + (time - self.origin)
    }
}

/// Whether any running controller is in such a phase.
fn any_bus(engine: &mut Engine, is_such: impl Fn(Phase) -> bool) -> bool {
    let now = engine.now();
    engine.hosts().filter_map(|host| host.status(now)).any(|status| is_such(status.phase))
}

fn engine(case: &Case, options: &Options) -> Engine {
    let hosts: Vec<Host> = (0..case.sites().len()).map(|bus| host(case, options, bus)).collect();
    // Without a least delay, regions could only creep. One region jumps from each event to the next.
    let floor = options.links.floor();
    let hosts_per_region = if floor.is_zero() { hosts.len() } else { HOSTS_PER_REGION };
    Engine::new(hosts, hosts_per_region, floor + HANDLING)
}

fn host(case: &Case, options: &Options, bus: usize) -> Host {
    let (site, links) = (&case.sites()[bus], case.network().links(bus));
    let random = |stream: u128, bus: usize| {
        let seed = Pcg64Mcg::seed_from_u64(options.seed).random::<u128>() ^ stream << 64;
        Pcg64Mcg::seed_from_u64(Pcg64Mcg::new(seed).random::<u64>() ^ bus as u64)
    };
    let key = |&(peer, _): &(usize, _)| LinkKeys::from(Key(random(1, bus.max(peer)).random()));
    let wire = |&(peer, peer_port): &(usize, usize)| Wire {
        peer: peer as u32,
        peer_port: peer_port as u32,
        channel: Channel::new(options.links, options.seed, site.bus, case.sites()[peer].bus),
        sent_bytes: 0,
        deaf: false,
        detour: Detour::default(),
    };
    let config = Config {
        site: site.clone(),
        method: options.method,
        keys: links.iter().map(key).collect(),
        link_rate_bit_s: options.links.rate_bit_s(),
        epoch: Default::default(),
        host: Default::default(),
    };
    let is_witnessed = options.faults != Faults::None;
    let place = Place { host: bus as u32, links: options.links, bug: options.bug, is_witnessed };
    Host::new(place, config, links.iter().map(wire).collect(), Meter::new(case, bus), random(0, bus))
}
