//! All the node processes of a run, and the faults that are in force on them.
//!
//! A script hits buses, and a signal hits a process, so a kill or a pause takes every bus of the process.

use super::process::NodeProcess;
use anyhow::Result;
use feederwide_faults::{Direction, DiskDamage, Effect, ScheduledFault};
use feederwide_model::{BusId, HostId};
use feederwide_node::Bundle;
use feederwide_provision::Division;
use feederwide_testnode::LinkLoss;
use feederwide_testnode::logbook::{Disturbance, Happening, Logbook};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::{Signal, setpriority_process};
use std::path::PathBuf;

/// This many nodes would starve the few threads that bring them their forecasts, so they give way.
const CROWD: usize = 1000;
const CROWD_NICENESS: i32 = 19;

/// Whether real processes can be made to suffer this. The rest is for the simulator.
pub(super) fn can_inject(effect: Effect) -> bool {
    use Effect::{Cut, CutPath, Forecast, Kill, Loss, Pause, PowerCut, Unreachable};
    effect.is_of_a_site()
        || matches!(effect, Kill { .. } | Pause {} | Cut { .. } | CutPath { .. } | Loss { .. })
        || matches!(effect, Forecast { .. } | Unreachable {} | PowerCut { .. })
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Running,
    Paused,
    Down,
}

/// The faults in force at one node. They may overlap.
#[derive(Clone, Default)]
struct ActiveFaults {
    state: State,
    kills: i32,
    pauses: i32,
    cut_offs: i32,
    /// What it will find on its disk when it next starts.
    damage: Vec<DiskDamage>,
    losses: Vec<LinkLoss>,
}

pub(super) struct Nodes<'a> {
    division: &'a Division<'a>,
    program: PathBuf,
    pub processes: Vec<NodeProcess>,
    active_faults: Vec<ActiveFaults>,
    /// By bus index: the node that last started its controller.
    holders: Vec<usize>,
    logbook: Logbook,
    random: StdRng,
}

impl<'a> Nodes<'a> {
    pub fn new(division: &'a Division, bundles: &[Bundle], logbook: Logbook, seed: u64) -> Result<Self> {
        Ok(Self {
            division,
            program: std::env::current_exe()?,
            processes: bundles.iter().map(NodeProcess::new).collect(),
            active_faults: vec![ActiveFaults::default(); bundles.len()],
            holders: division.host_of().to_vec(),
            logbook,
            random: StdRng::seed_from_u64(seed),
        })
    }

    pub fn check_alive(&mut self) -> Result<()> {
        self.processes.iter_mut().try_for_each(NodeProcess::check_alive)
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        self.processes[node].start(&self.program)?;
        if self.processes.len() >= CROWD {
            // A node that has died already is noticed elsewhere.
            let _ = setpriority_process(self.processes[node].pid(), CROWD_NICENESS);
        }
        Ok(())
    }

    /// A node's logbook says that it has gained the lease of these buses.
    pub fn note_holder(&mut self, node: usize, buses: &[BusId]) {
        let network = self.division.case().network();
        buses.iter().filter_map(|&bus| network.bus_index(bus)).for_each(|bus| self.holders[bus] = node);
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.active_faults[node].state == State::Running
    }

    pub fn is_cut_off(&self, node: usize) -> bool {
        self.active_faults[node].cut_offs > 0
    }

    /// Begins or ends a fault of a node's modem. Returns whether that has cut it off, or connected it again.
    pub fn cut_off(&mut self, node: usize, begins: bool) -> Result<bool> {
        let was_cut_off = self.is_cut_off(node);
        self.active_faults[node].cut_offs += if begins { 1 } else { -1 };
        if self.is_cut_off(node) == was_cut_off {
            return Ok(false);
        }
        self.isolate(node, Direction::Both, 1.0, begins)?;
        // Without standbys a link's datagrams are not addressed to a host.
        let (division, network) = (self.division, self.division.case().network());
        for &bus in division.buses_of()[node].iter().filter(|_| !division.has_standbys()) {
            for &(other, _) in
                network.links(bus).iter().filter(|&&(other, _)| division.host_of()[other] != node)
            {
                self.spoil(bus, Some(network.sites()[other].bus), Direction::Both, 1.0, begins)?;
            }
        }
        Ok(true)
    }

    /// Begins or ends a scheduled fault. Returns the node if this has brought it back from the dead.
    pub fn inject(&mut self, scheduled: ScheduledFault, begins: bool) -> Result<Option<usize>> {
        let bus = scheduled.bus;
        let node = self.division.host_of()[bus];
        let (faults, change) = (&mut self.active_faults[node], if begins { 1 } else { -1 });
        let is_machine_wide = self.division.has_standbys() && scheduled.is_machine_wide();
        match scheduled.effect {
            Effect::Cut { direction, .. } if is_machine_wide => self.isolate(node, direction, 1.0, begins)?,
            Effect::Loss { share } if is_machine_wide => self.isolate(node, Direction::Out, share, begins)?,
            Effect::CutPath { machine, .. } => {
                let host = machine.map(|machine| HostId(machine as u32));
                self.set_loss(node, LinkLoss::Host { host, share: 1.0 }, begins)?
            }
            Effect::Kill { disk } => {
                faults.kills += change;
                faults.damage.extend(begins.then_some(disk));
            }
            Effect::Pause {} => faults.pauses += change,
            Effect::Cut { neighbour, direction } => self.spoil(bus, neighbour, direction, 1.0, begins)?,
            Effect::Loss { share } => self.spoil(bus, None, Direction::Out, share, begins)?,
            _ => {}
        }
        Ok(self.settle(node)?.then_some(node))
    }

    /// Puts the process in the state that its faults call for, and says whether that took a new incarnation.
    fn settle(&mut self, node: usize) -> Result<bool> {
        let faults = &mut self.active_faults[node];
        let wanted = match (faults.kills, faults.pauses) {
            (0, 0) => State::Running,
            (0, _) if faults.state != State::Down => State::Paused,
            _ => State::Down,
        };
        let former = std::mem::replace(&mut faults.state, wanted);
        let process = &mut self.processes[node];
        match (former, wanted) {
            _ if former == wanted => {}
            (_, State::Down) => {
                process.kill();
                self.note(node, Disturbance::Crash);
            }
            (State::Down, _) => {
                faults.damage.drain(..).try_for_each(|how| process.damage_disk(how, &mut self.random))?;
                self.note(node, Disturbance::Restart);
                self.start(node)?;
            }
            (_, State::Paused) => {
                process.signal(Signal::STOP);
                self.note(node, Disturbance::Pause);
            }
            (_, State::Running) => {
                self.note(node, Disturbance::Resume);
                self.processes[node].signal(Signal::CONT);
            }
        }
        Ok(former == State::Down && wanted == State::Running)
    }

    /// Adds or removes a loss on links of `bus`, at whichever node sends over each.
    fn spoil(
        &mut self,
        bus: usize,
        only: Option<BusId>,
        direction: Direction,
        share: f64,
        begins: bool,
    ) -> Result<()> {
        let network = self.division.case().network();
        let id = |bus: usize| network.sites()[bus].bus;
        let others = network.links(bus).iter().map(|&(other, _)| other);
        for other in others.filter(|&other| only.is_none_or(|only| only == id(other))) {
            let ways = [(bus, other, Direction::In), (other, bus, Direction::Out)];
            for (from, to, _) in ways.into_iter().filter(|&(.., spared_by)| spared_by != direction) {
                for node in self.division.candidates_of(from) {
                    self.set_loss(node, LinkLoss::Link { from: id(from), to: id(to), share }, begins)?;
                }
            }
        }
        Ok(())
    }

    /// Adds or removes a loss between a node and all the others.
    fn isolate(&mut self, node: usize, direction: Direction, share: f64, begins: bool) -> Result<()> {
        if direction != Direction::In {
            self.set_loss(node, LinkLoss::Host { host: None, share }, begins)?;
        }
        for other in (0..self.processes.len()).filter(|&other| other != node && direction != Direction::Out) {
            self.set_loss(other, LinkLoss::Host { host: Some(HostId(node as u32)), share }, begins)?;
        }
        Ok(())
    }

    fn set_loss(&mut self, node: usize, loss: LinkLoss, begins: bool) -> Result<()> {
        let losses = &mut self.active_faults[node].losses;
        if begins {
            losses.push(loss);
        } else if let Some(index) = losses.iter().position(|other| *other == loss) {
            losses.remove(index);
        }
        self.processes[node].set_losses(losses)
    }

    fn note(&mut self, node: usize, disturbance: Disturbance) {
        let sites = self.division.case().sites();
        let held = self.division.runnable_on()[node].iter().filter(|&&bus| self.holders[bus] == node);
        let buses = held.map(|&bus| sites[bus].bus).collect();
        self.logbook.note(Happening::Disturbed(buses, disturbance));
        self.logbook.flush();
    }
}

/// All are signalled before any is waited for, so that none outlives its neighbours for long.
impl Drop for Nodes<'_> {
    fn drop(&mut self) {
        self.processes.iter().for_each(|process| process.signal(Signal::KILL));
    }
}
