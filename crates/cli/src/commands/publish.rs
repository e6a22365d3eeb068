//! `feederwide publish`

use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::{Context, Result};
use feederwide_client::Client;
use feederwide_grid::planning::SunMemory;
use feederwide_model::Session;
use feederwide_node::mqtt::Topic;
use feederwide_node::{Heading, Submission};
use feederwide_publish::{
    Batch, Earlier, Fleet, Loads, Memory, Outcome, Request, SunSources, Verdict, now_unix_s,
    plan_for_high_sun, stay_new_if_unsent,
};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Of the hosts that lack a forecast, this many are named.
const NAMED_HOSTS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    hosts: FleetAccess,
    /// The session's rows for the whole network, with the columns of `forecast.csv`.
    table: PathBuf,
    /// The session's number.
    #[arg(long, value_name = "N")]
    session: u32,
    /// The price of energy drawn from the source, per MWh.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true)]
    energy_price: f64,
    /// The further price of energy lost in lines, per MWh.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true)]
    loss_price: f64,
    /// A table for the next session, which a host falls back on if the real one does not reach it.
    // Gains sessions in which some forecast is lost: with 1% of 12,000 buses lacking theirs, 40 of 40 were applied,
    // where none commits without. Off since the proof is then for the provisional rows, and 1 of those 40 passed a
    // tolerance under the real ones. Give it if forecasts get lost and the case has margins. See journal/forecasts.md
    // and journal/bugs/a-provisional-forecast-is-not-the-real-one.md.
    #[arg(long, value_name = "TABLE")]
    provisional: Option<PathBuf>,
    /// The fleet's case, if that is from OpenDSS. Loads above their imported peaks then narrow the limits less.
    // Gains wider limits under heavy loads. Its gain was not measured. Off since the publisher then holds the whole
    // network. Give it if sessions fail on limits that the jump factor has narrowed. See
    // journal/bugs/the-import-narrowed-the-band-until-nothing-fitted.md.
    #[arg(long, value_name = "DIR")]
    case: Option<PathBuf>,
    /// Take the table's sun to be that of a clear sky, and plan each plant for its highest share of that in these readings.
    // Gains money on dull days: in a separate model of the IEEE 123, 2.6% over the ideal cost against 5.7% for a clear
    // sky. Off since it needs readings, and sun that returns then meets inverters without caps: under broken clouds and
    // fronts, 358 millionths of the time outside the limits against 43. Give it with curves, if the cost matters more
    // than that. See journal/weather.md, "High sun, or a clear sky?".
    #[arg(long, value_name = "TABLE")]
    readings: Vec<PathBuf>,
    /// The same, with the readings in the hosts' histories, which are fetched over HTTP.
    // As `readings`, for hosts that have a `[history]` and an open API. See also
    // journal/bugs/forged-history-changed-the-forecast.md.
    #[arg(long)]
    history: bool,
    #[command(flatten)]
    loads: MissingLoads,
    /// The time of issue. The default is now, or that of the first copy if this number was published in the last minute.
    #[arg(long, value_name = "SECONDS")]
    issued_unix_s: Option<f64>,
    /// Wait for the session's end, and exit with 0 only if every tree has committed it. This asks the hosts over HTTP.
    // Gains an exit code that tells of the session. Off since it can take a minute, and scripts count on the code that
    // tells of the delivery. Give it when publishing by hand. See journal/service.md.
    #[arg(long)]
    outcome: bool,
    /// How long to keep trying hosts that have not answered, and for which no standby stands in.
    #[arg(long, value_name = "SECONDS", default_value_t = 40)]
    wait_s: u16,
}

#[derive(clap::Args, Clone, Copy)]
pub struct MissingLoads {
    /// Take a bus that has never had a load row for empty, although the case has a load there.
    // Gains tables without rows of 0, where the case's forecast is only an example. Off since a broken first table is
    // then proved without its loads: a line was 139% over its rating. Give it if the case has loads that the network
    // lacks. See journal/bugs/a-table-without-its-loads-was-proved.md.
    #[arg(long)]
    pub allow_missing_loads: bool,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (mut fleet, route) = args.hosts.open(args.history || args.outcome).map_err(bad_input)?;
    fleet.allows_missing_loads = args.loads.allow_missing_loads;
    let mut tables = args.tables(&fleet).map_err(bad_input)?;
    let mut memory = args.memory().map_err(bad_input)?;
    let forecast = match args.issue(&fleet, &route.clients, &mut tables, &mut memory).map_err(bad_input)? {
        Ok(forecast) => forecast,
        Err(first_unix_s) => {
            say!(
                "Nothing is sent: session {} was issued at {first_unix_s} with other rows or prices. Repeat those, or publish a new session.",
                args.session
            )?;
            return Ok(Exit::CheckFailed);
        }
    };
    tables.follow(&fleet, &forecast, or_forget(memory.loads())).map_err(bad_input)?;
    let mut batches = tables.batches(&fleet, &forecast).map_err(bad_input)?;
    if let Err(error) = batches[0].escort_by(&args.hosts.book_to_read(), &fleet) {
        eprintln!("warning: {error:#}");
    }
    say!("Session {} is issued at {}.", args.session, forecast.issued_unix_s.unwrap_or_default())?;
    if let Some(used) = forecast.loss_price_used().filter(|used| *used != args.loss_price) {
        say!("Its loss price is raised to {used}, so that wasting power in the lines does not pay.")?;
    }
    let outcomes = route.deliver(&fleet, &batches, Duration::from_secs(args.wait_s.into()));
    or_forget(memory.note(&forecast, outcomes.as_ref().map_or(&[], |outcomes| &outcomes[0])));
    let outcomes = outcomes?;
    or_forget(stay_new_if_unsent(&forecast, &outcomes[0], &args.hosts.memory_dir()));
    let saved = fleet.names().zip(&outcomes[0]).filter(|(_, outcome)| matches!(outcome, Outcome::Saved(_)));
    or_forget(memory.note_met(saved.map(|(name, _)| name), now_unix_s()));
    for (batch, outcomes) in batches.iter().zip(&outcomes) {
        print_outcomes(&fleet, batch, outcomes)?;
    }
    let mut is_complete = outcomes.iter().flatten().all(Outcome::is_success);
    if args.outcome {
        let verdict = Verdict::await_for(&fleet, &route.clients, &forecast, f64::MAX)?;
        say!("{verdict}")?;
        is_complete = verdict.is_success();
    }
    Ok(if is_complete { Exit::Success } else { Exit::CheckFailed })
}

/// The user's tables, which have been checked.
struct Tables {
    real: Submission,
    provisional: Option<Submission>,
}

impl Tables {
    /// Holds any provisional table to the `loads`, as the real `forecast` leaves them.
    fn follow(&mut self, fleet: &Fleet, forecast: &Submission, mut loads: Loads) -> Result<()> {
        loads.note(forecast);
        self.provisional
            .iter_mut()
            .try_for_each(|table| loads.complete(fleet, table))
            .context("--provisional")
    }

    /// The messages of the `forecast` that was issued for the real one, and then any provisional ones.
    fn batches(&self, fleet: &Fleet, forecast: &Submission) -> Result<Vec<Batch>> {
        let issued_unix_s = forecast.issued_unix_s;
        let provisional = self.provisional.clone().map(|table| Submission { issued_unix_s, ..table });
        [forecast].into_iter().chain(&provisional).map(|whole| Ok(fleet.cut(whole)?.packed())).collect()
    }
}

/// A memory that fails costs no session.
fn or_forget<T: Default>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("warning: the memory of what was published does not work, so a repeat may fail its session: {error:#}");
        T::default()
    })
}

impl Args {
    fn memory(&self) -> Result<Memory> {
        or_forget(Memory::open(&self.hosts.memory_dir()).map(Some)).map_or_else(Memory::transient, Ok)
    }

    fn tables(&self, fleet: &Fleet) -> Result<Tables> {
        let heading = Heading {
            session: Session(self.session),
            energy_price: Some(self.energy_price),
            loss_price: Some(self.loss_price),
            issued_unix_s: self.issued_unix_s.or(Some(0.0)),
            edition: None,
            is_first: false,
            jump_factor: None,
            trees: None,
            buses: None,
        };
        let real =
            Submission { issued_unix_s: self.issued_unix_s, ..self.read(fleet, &self.table, &heading)? };
        let session = Session(self.session.saturating_add(1));
        let next = Heading { session, energy_price: None, loss_price: None, ..heading };
        let provisional = self.provisional.as_ref().map(|path| self.read(fleet, path, &next)).transpose()?;
        Ok(Tables { real, provisional })
    }

    /// The forecast to send, which is the first one if this is a repeat. If another table has the number, its time of issue.
    fn issue(
        &self,
        fleet: &Fleet,
        clients: &[Client],
        tables: &mut Tables,
        memory: &mut Memory,
    ) -> Result<Result<Submission, f64>> {
        let request = Request::of(&tables.real);
        let earlier = match or_forget(memory.recall(&request, now_unix_s())) {
            Some(earlier) => earlier,
            None => {
                let (mut planned, loads) = (tables.real.clone(), or_forget(memory.loads()));
                loads.complete(fleet, &mut planned).with_context(|| self.table.display().to_string())?;
                tables.follow(fleet, &planned, loads)?;
                let sun = self.plan(fleet, clients, &mut planned, memory)?;
                // The 60 seconds begin only now.
                let now_unix_s = now_unix_s();
                let mut forecast = request.issue(planned, now_unix_s);
                // A table that cannot be sent must not take the number.
                tables.batches(fleet, &forecast)?;
                fleet.tell_if_first(&mut forecast, &self.hosts.memory_dir());
                match or_forget(memory.save(&request, &forecast, sun.as_ref(), now_unix_s)) {
                    Some(earlier) => earlier,
                    None => return Ok(Ok(forecast)),
                }
            }
        };
        Ok(match earlier {
            Earlier::Same(first) => Ok(*first),
            Earlier::Other(issued) => Err(issued.as_micros() as f64 / 1e6),
        })
    }

    /// Plans for high sun, if that is wanted. Returns what is to be remembered of the hosts' histories.
    fn plan(
        &self,
        fleet: &Fleet,
        clients: &[Client],
        table: &mut Submission,
        memory: &Memory,
    ) -> Result<Option<SunMemory>> {
        if !self.history && self.readings.is_empty() {
            return Ok(None);
        }
        let earlier = if self.history { or_forget(memory.sun()) } else { SunMemory::default() };
        let sources = SunSources { files: &self.readings, hosts: self.history.then_some(clients), earlier };
        let plan = plan_for_high_sun(fleet, table, sources, now_unix_s())?;
        if let Some(first) = plan.problems.first() {
            say!("{} hosts gave no history, such as {first}.", plan.problems.len())?;
        }
        say!("{} solar plants are planned from their readings.", plan.planned)?;
        if plan.capped > 0 {
            say!("{} of them stay capped, since they may have had more sun than was seen.", plan.capped)?;
        }
        if plan.unread > 0 {
            say!(
                "{} solar plants have no reading under a setpoint, and are capped near the sun that was seen.",
                plan.unread
            )?;
        }
        Ok(self.history.then_some(plan.memory))
    }

    fn read(&self, fleet: &Fleet, table: &Path, heading: &Heading) -> Result<Submission> {
        let name = || table.display().to_string();
        let mut whole =
            Submission::from_csv(heading, &fs::read(table).with_context(name)?).with_context(name)?;
        for note in fleet.complete(&mut whole, table, self.case.as_deref())? {
            say!("{note}")?;
        }
        Ok(whole)
    }
}

fn print_outcomes(fleet: &Fleet, batch: &Batch, outcomes: &[Outcome]) -> std::io::Result<()> {
    let (mut times, mut problems, mut covered) = (Vec::new(), Vec::new(), Vec::new());
    let names = Vec::from_iter(fleet.names());
    for (name, outcome) in names.iter().zip(outcomes) {
        match outcome {
            Outcome::Saved(time) => times.push(time.as_secs_f64()),
            Outcome::Refused(reason) => problems.push(format!("{name} refused it: {reason}")),
            Outcome::Late(reason) => problems.push(format!("{name} has a newer forecast: {reason}")),
            Outcome::Undecided(reason) => problems.push(format!("{name} did not answer yes or no: {reason}")),
            Outcome::Superseded => {
                covered.push(format!("{name} took it earlier, and has a newer forecast by now"))
            }
            &Outcome::Covered(standby) => {
                covered.push(format!("{name} did not answer, but {} stands in for it", names[standby]))
            }
            Outcome::Unsupplied => {
                covered.push(format!("{name} was not waited for, since its buses have no supply"))
            }
            Outcome::Unreached(reason) => problems.push(format!("{name} did not answer: {reason}")),
            Outcome::Unanswered => problems.push(format!("{name} did not answer")),
        }
    }
    problems.append(&mut covered);
    if problems.len() > NAMED_HOSTS_MAX {
        let others = problems.drain(NAMED_HOSTS_MAX..).count();
        problems.push(format!("and {others} more"));
    }
    let kind = if batch.id.topic == Topic::Provisional { "provisional forecast" } else { "forecast" };
    let last = times.iter().copied().reduce(f64::max).map(|last| format!(", the last after {last:.2} s"));
    let (saved, hosts, session) = (times.len(), outcomes.len(), batch.id.session);
    say!("{saved} of {hosts} hosts have the {kind} for session {session}{}.", last.unwrap_or_default())?;
    problems.iter().try_for_each(|problem| say!("  {problem}"))
}
