//! A whole case on this machine, in real time: node processes, their plant and their forecasts.

mod damage;
mod meters;
mod nodes;
mod orchestrator;
mod process;
mod progress;
mod sensing;
mod step_queue;
mod tail;
mod usage;

pub use progress::SessionOutcome;
pub use usage::Usage;

use crate::allowances::allowances;
use crate::{Logbooks, gateway};
use anyhow::{Context, Result, bail};
use feederwide_faults::ScheduledFault;
use feederwide_grid::Case;
use feederwide_plant::Totals;
use feederwide_provision::{Division, Host};
use feederwide_record::{ServedRow, served_in};
use feederwide_sim::{Faults, Options};
use feederwide_testnode::logbook;
use nodes::can_inject;
use orchestrator::Orchestrator;
use std::borrow::Cow;
use std::fs;
use std::path::Path;
use std::time::Duration;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// The folder, inside a run's output, that holds the nodes' bundles, disks and logbooks while it runs.
const NODES_DIR: &str = "nodes";

/// The threads that post forecasts and play the devices.
const BENCH_THREADS: usize = 8;

/// A case divided among processes on this machine. Each is this very program, as `feederwide node`.
pub struct Run<'a> {
    division: Division<'a>,
    true_case: Cow<'a, Case>,
    options: Options,
    scheduled_faults: Vec<ScheduledFault>,
}

/// How a run went.
#[derive(Clone, Debug)]
pub struct Summary {
    /// Each session that began.
    pub sessions: Vec<SessionOutcome>,
    /// How many devices each served, in each tree.
    pub served: Vec<ServedRow>,
    /// What the plant went through.
    pub plant: Totals,
    /// What each node cost.
    pub usage: Vec<Usage>,
    /// The time for which the nodes ran.
    pub elapsed: Duration,
}

impl<'a> Run<'a> {
    /// Takes a simulation's options, with a process for each machine, but has no weather, meters on lines or register steps.
    /// Random faults are cut down to what real processes can suffer.
    ///
    /// Each run draws its own addresses, so that several can share a machine.
    pub fn new(case: &'a Case, processes: usize, mut options: Options) -> Result<Self> {
        let (block, port) = (rand::random_range(1..=200), rand::random_range(10_000..30_000));
        let division = Division::new(case, Host::on_loopback(processes, block, port))?;
        let division = if options.failover { division.with_standbys()? } else { division };
        options.machines = Some(processes);
        if matches!(options.faults, Faults::Random | Faults::RandomWithSites) {
            let mut script = options.script(case)?;
            script.faults.retain(|fault| can_inject(fault.effect));
            options.faults = Faults::Scripted(script);
        }
        let (script, scheduled_faults) = options.draw_faults(case)?;
        if let Some(index) = script.faults.iter().position(|fault| !can_inject(fault.effect)) {
            let kinds =
                "kill, pause, cut, loss, forecast, unreachable, site_dead, site_cut_off and power_cut";
            bail!("fault {} of the script: `run` has {kinds}, and the other kinds are for `sim`", index + 1);
        }
        Ok(Self { division, true_case: options.true_case(case), options, scheduled_faults })
    }

    /// The hosts, and the buses of each.
    pub fn division(&self) -> &Division<'a> {
        &self.division
    }

    /// Runs the case, and writes its record into `out`. Call this from the main thread.
    ///
    /// Nothing is left running, however this process ends. After SIGINT or SIGTERM the record so far is
    /// written, and the result is an error. After any error the nodes' folders stay.
    pub fn perform(&self, out: &Path, say: &dyn Fn(&str)) -> Result<Summary> {
        let (case, dir) = (self.division.case(), out.join(NODES_DIR));
        prepare(&dir).with_context(|| format!("preparing {}", dir.display()))?;
        // Once now, in case this process is killed, and again after the merge, which starts the record afresh.
        self.options.write_into(case, out)?;
        let runtime = Builder::new_multi_thread().worker_threads(BENCH_THREADS).enable_all().build()?;
        let summary = runtime.block_on(self.orchestrate(&dir, say));
        drop(runtime);
        let plant = Logbooks::read(std::slice::from_ref(&dir)).and_then(|all| {
            all.with_power_cuts(self.options.power_cuts(case)?).merge_around(&self.true_case, case, out)
        });
        self.options.write_into(case, out)?;
        let summary = summary.and_then(|summary| Ok(Summary { plant: plant?, ..summary }))?;
        let mut allowances = allowances(&self.division, &self.options, &self.scheduled_faults);
        allowances.quick_poll_s = Some(self.options.connection_poll().as_secs_f64());
        allowances.write(out)?;
        fs::remove_dir_all(&dir).with_context(|| format!("removing {}", dir.display()))?;
        Ok(Summary { served: served_in(case, out, &allowances)?, ..summary })
    }

    async fn orchestrate(&self, dir: &Path, say: &dyn Fn(&str)) -> Result<Summary> {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        tokio::select! {
            summary = Orchestrator::new(self, dir, say)?.orchestrate() => summary,
            _ = interrupts.recv() => bail!("interrupted"),
            _ = terminations.recv() => bail!("terminated"),
        }
    }
}

/// Clears away what an earlier run left, and allows a connection from each of thousands of nodes.
fn prepare(dir: &Path) -> std::io::Result<()> {
    if logbook::path(dir, "plant").exists() {
        fs::remove_dir_all(dir)?;
    }
    dir.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::create_dir(dir)?;
    gateway::allow_many_connections()
}
