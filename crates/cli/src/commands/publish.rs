//! `feederwide publish`

use crate::exit::{Exit, bad_input};
use anyhow::{Context, Result, ensure};
use feederwide_client::{Client, Transport};
use feederwide_grid::Case;
use feederwide_grid::planning::HighSun;
use feederwide_model::{BusId, DeviceRange, Forecast, Peaks, Session};
use feederwide_node::mqtt::Topic;
use feederwide_node::{Heading, Row, Submission};
use feederwide_provision::PublisherLogin;
use feederwide_publish::{Batch, Conflict, Fleet, Outcome, clients_of, histories, over_http, through_broker};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// Of the hosts that lack a forecast, this many are named.
const NAMED_HOSTS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// A folder with the `roster.json` that `provision` wrote beside the bundles, and its `tokens.json` unless only a broker is used.
    roster: PathBuf,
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
    /// Publish through the MQTT broker whose files `provision` wrote into this folder, and not over HTTP.
    // For its gain and when to give it, see `NodeConfig::broker` and journal/publishing.md.
    #[arg(long, value_name = "DIR")]
    broker: Option<PathBuf>,
    /// Speak HTTPS to the hosts, and trust the certificates in this PEM file.
    // Needed exactly when the hosts have TLS: see `HttpConfig::tls`, and
    // journal/bugs/one-tls-key-collected-every-token.md.
    #[arg(long, value_name = "FILE")]
    trust: Option<PathBuf>,
    /// Speak HTTP without TLS to other machines. Anybody on the way can then forge forecasts.
    // Gains publishing without certificates. That has no measured figure. Off since anybody on the way can forge data,
    // and one forged reading gave 1.070 pu. Turn it on only where nobody else can reach the network. See
    // journal/bugs/forged-history-changed-the-forecast.md.
    #[arg(long, conflicts_with = "trust")]
    plain_http: bool,
    /// To publish a session again: the time of issue that was printed the first time. The default is now.
    #[arg(long, value_name = "SECONDS")]
    issued_unix_s: Option<f64>,
    /// How long to keep trying hosts that have not answered, and for which no standby stands in.
    #[arg(long, value_name = "SECONDS", default_value_t = 40)]
    wait_s: u16,
}

pub fn run(args: &Args) -> Result<Exit> {
    let fleet = Fleet::read(&args.roster).map_err(bad_input)?;
    args.broker.as_deref().map(PublisherLogin::read).transpose().map_err(bad_input)?;
    let clients = args.clients(&fleet).map_err(bad_input)?;
    let batches = args.batches(&fleet, &clients).map_err(bad_input)?;
    let issued = batches[0].id.issued_unix_s.unwrap_or_default();
    say!("Session {} is issued at {issued}.", args.session)?;
    let wait = Duration::from_secs(args.wait_s.into());
    let outcomes = match &args.broker {
        Some(dir) => match through_broker(dir, &fleet, &batches, args.issued_unix_s.is_some(), wait) {
            Err(error) if error.is::<Conflict>() => {
                say!(
                    "This one is refused: {}. Repeat the first, or publish a new session.",
                    error.root_cause()
                )?;
                return Ok(Exit::CheckFailed);
            }
            outcomes => outcomes?,
        },
        // With `--history` a repeat may differ in its plans for the sun, and must still reach the hosts that lack the first.
        None => over_http(&clients, &fleet, &batches, args.issued_unix_s.is_some() && !args.history, wait)?,
    };
    for (batch, outcomes) in batches.iter().zip(&outcomes) {
        print_outcomes(&fleet, batch, outcomes)?;
    }
    let is_complete = outcomes.iter().flatten().all(Outcome::is_success);
    Ok(if is_complete { Exit::Success } else { Exit::CheckFailed })
}

impl Args {
    /// None if no host is spoken to directly.
    fn clients(&self, fleet: &Fleet) -> Result<Vec<Client>> {
        if self.broker.is_some() && !self.history {
            return Ok(Vec::new());
        }
        let transport = Transport::trusting(self.trust.as_deref())?.allowing_plain_http(self.plain_http);
        clients_of(fleet, &self.roster, &transport)
    }

    /// The real forecast comes first. Its 60 seconds begin only after both tables have been checked.
    fn batches(&self, fleet: &Fleet, clients: &[Client]) -> Result<Vec<Batch>> {
        let heading = Heading {
            session: Session(self.session),
            energy_price: Some(self.energy_price),
            loss_price: Some(self.loss_price),
            issued_unix_s: self.issued_unix_s.or(Some(0.0)),
            edition: None,
            jump_factor: None,
            trees: None,
            buses: None,
        };
        let mut tables = vec![self.read(fleet, &self.table, &heading)?];
        if let Some(path) = &self.provisional {
            let session = Session(self.session.saturating_add(1));
            let next = Heading { session, energy_price: None, loss_price: None, ..heading };
            tables.push(self.read(fleet, path, &next)?);
        }
        if self.history || !self.readings.is_empty() {
            self.plan_for_high_sun(fleet, clients, &mut tables[0].rows)?;
        }
        let issued_unix_s = self.issued_unix_s.or(Some(UNIX_EPOCH.elapsed()?.as_millis() as f64 / 1e3));
        tables.into_iter().map(|whole| fleet.cut(&Submission { issued_unix_s, ..whole })).collect()
    }

    /// A host that gives no history costs no session: its plants are planned for a clear sky.
    fn plan_for_high_sun(&self, fleet: &Fleet, clients: &[Client], rows: &mut [Row]) -> Result<()> {
        let range =
            |row: &Row| Some(DeviceRange { p_ref: row.p_kw, p_min: row.p_min_kw?, p_max: row.p_max_kw? });
        let clear = rows.iter().filter_map(|row| row.device.zip(range(row))).collect();
        let now_unix_s = UNIX_EPOCH.elapsed()?.as_secs_f64();
        let mut sun = HighSun::new(clear, self.issued_unix_s.unwrap_or(now_unix_s), now_unix_s);
        for path in &self.readings {
            sun.read(path, fs::File::open(path).with_context(|| path.display().to_string())?)?;
        }
        // A standby's readings begin at its takeover, and the silent home may have seen more sun before that.
        let mut unseen = BTreeSet::new();
        if self.history {
            let answers = fleet.names().zip(fleet.devices()).zip(histories(clients, sun.since_unix_s())?);
            let read = |((name, own), csv): ((&str, BTreeSet<_>), Result<String>)| {
                let is_own = |device| own.contains(&device);
                let outcome = csv
                    .and_then(|csv| Ok(sun.read_only(Path::new("history.csv"), csv.as_bytes(), is_own)?));
                let error = outcome.err()?;
                unseen.extend(own);
                Some(format!("{name}: {}", error.root_cause()))
            };
            if let problems @ [first, ..] = &Vec::from_iter(answers.filter_map(read))[..] {
                say!("{} hosts gave no history, such as {first}.", problems.len())?;
            }
        }
        sun.doubt(&unseen);
        let planned = sun.ranges();
        for row in rows {
            if let Some(range) = row.device.and_then(|device| planned.get(&device)) {
                (row.p_kw, row.p_min_kw, row.p_max_kw) = (range.p_ref, Some(range.p_min), Some(range.p_max));
            }
        }
        Ok(say!("{} solar plants are planned from their readings.", planned.len())?)
    }

    fn read(&self, fleet: &Fleet, table: &Path, heading: &Heading) -> Result<Submission> {
        let name = || table.display().to_string();
        let mut whole =
            Submission::from_csv(heading, &fs::read(table).with_context(name)?).with_context(name)?;
        let unread = whole.idle_unread(&fleet.batteries);
        let forecasts = fleet.check(&whole).with_context(name)?;
        let peaks = fleet.peaks().into_iter();
        let sure = Peaks::sure_factor(peaks.map(|(bus, own)| (own, &forecasts[&bus].phase_loads[..])));
        whole.jump_factor = match self.case.as_ref().filter(|_| sure.is_some()) {
            Some(folder) => jump_factor_by_case(folder, fleet, table, whole.session, &forecasts)?,
            None => sure,
        };
        whole.jump_ratio = sure.filter(|_| sure > whole.jump_factor);
        if let Some(factor) = whole.jump_factor.filter(|&factor| factor > 1.0) {
            let hint = if self.case.is_none() { " With --case that may be less." } else { "" };
            say!("{}: the limits are narrowed for loads of {factor:.2} times their peaks.{hint}", name())?;
        }
        if let Some(first) = unread.first() {
            let (table, count) = (table.display(), unread.len());
            say!("{table}: {count} batteries get no real power for want of a soc, such as device {first}.")?;
        }
        Ok(whole)
    }
}

/// The roster has no lines, so only the case can tell how far lighter loads make up for the heaviest.
fn jump_factor_by_case(
    folder: &Path,
    fleet: &Fleet,
    table: &Path,
    session: Session,
    forecasts: &BTreeMap<BusId, Forecast>,
) -> Result<Option<f64>> {
    let (peaks, loads) = (fleet.peaks(), |bus| &forecasts[&bus].phase_loads[..]);
    let case = Case::read_without_sessions(folder)?;
    let own = case.sites().iter().filter_map(|site| Some((site.bus, site.peaks()?)));
    ensure!(BTreeMap::from_iter(own) == peaks, "{} is not the case that the roster is for", folder.display());
    let factor = case.jump_factor(|bus| loads(case.sites()[bus].bus));
    factor.iter().try_for_each(|&factor| case.check_jump_factor(table, session, factor))?;
    Ok(factor)
}

fn print_outcomes(fleet: &Fleet, batch: &Batch, outcomes: &[Outcome]) -> std::io::Result<()> {
    let (mut times, mut problems, mut covered) = (Vec::new(), Vec::new(), Vec::new());
    let names = Vec::from_iter(fleet.names());
    for (name, outcome) in names.iter().zip(outcomes) {
        match outcome {
            Outcome::Saved(time) => times.push(time.as_secs_f64()),
            Outcome::Refused(reason) => problems.push(format!("{name} refused it: {reason}")),
            Outcome::Late(reason) => problems.push(format!("{name} has a newer forecast: {reason}")),
            Outcome::Withheld => {
                problems.push(format!("{name} was not sent it. Repeat the first, or publish a new session"))
            }
            Outcome::Superseded => {
                covered.push(format!("{name} took it earlier, and has a newer forecast by now"))
            }
            &Outcome::Covered(standby) => {
                covered.push(format!("{name} did not answer, but {} stands in for it", names[standby]))
            }
            Outcome::Unsupplied => {
                covered.push(format!("{name} was not waited for, since its buses have no supply"))
            }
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
