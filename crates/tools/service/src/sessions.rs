//! The loop: one session in each period, from its table to its outcome.

use crate::ledger::{Issue, Ledger};
use crate::{Service, Settings, history, tables};
use anyhow::{Context, Result, anyhow};
use feederwide_client::ask_all;
use feederwide_grid::Case;
use feederwide_grid::planning::SunMemory;
use feederwide_lookahead::{Experience, plan_table};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{DeviceId, Session};
use feederwide_node::Submission;
use feederwide_publish::{
    Fleet, Outcome, Request, Route, SunSources, Verdict, now_unix_s, plan_for_high_sun,
};
use jiff::{Zoned, civil::Time};
use std::collections::BTreeMap;
use std::iter::zip;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A host that gets its rows later than this after their issue cannot vote in time.
const DELIVERY_S: f64 = 40.0;

/// What a session can take, from the reading of the charges to its outcome.
const SESSION_S: f64 = 75.0;

pub(crate) struct Sessions {
    ledger: Ledger,
}

/// All that one session is made from, but its table.
struct Occasion<'a> {
    settings: &'a Settings,
    fleet: &'a Fleet,
    route: &'a Route,
    /// The batteries' states of charge, as their nodes have just told them.
    charges: BTreeMap<DeviceId, f64>,
}

impl Sessions {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger }
    }

    /// Sees an open session to its end, whichever copy has issued it, or else begins this period's.
    pub fn step(&mut self, service: &Service) -> Result<()> {
        let (settings, now_s) = (&service.settings, now_unix_s());
        let period_s = i64::from(settings.period_s);
        let period_unix_s = now_s as i64 / period_s * period_s;
        let newest = self.ledger.entries(1)?.pop();
        let is_open = newest.as_ref().is_some_and(|entry| entry.outcome.is_none());
        // The next period's session would cut it short.
        let is_late = ((period_unix_s + period_s) as f64 - now_s) < SESSION_S.min(period_s as f64 / 2.0);
        if !is_open && (is_late || self.ledger.has_period(period_unix_s)?) {
            return Ok(());
        }
        let ((fleet, route), mut issue) = ((settings.fleet)()?, self.ledger.newest()?.unwrap_or_default());
        if !is_open {
            issue = next_issue(service, &fleet, &route, period_unix_s, issue)?;
            if !self.ledger.save(&issue, newest.map(|entry| entry.period_unix_s))? {
                return Ok(());
            }
            log!("Session {} is issued, from {}.", issue.forecast.session, issue.table);
        }
        let end_s = (issue.period_unix_s + period_s) as f64;
        if let Err(error) = deliver(&fleet, &route, &issue, end_s) {
            log!("warning: session {} was not delivered: {error:#}", issue.forecast.session);
        }
        let verdict = Verdict::await_for(&fleet, &route.clients, &issue.forecast, end_s)?;
        log!(
            "{}Session {}: {verdict}",
            if verdict.is_success() { "" } else { "warning: " },
            issue.forecast.session
        );
        self.ledger.close(issue.period_unix_s, &verdict)
    }
}

fn next_issue(
    service: &Service,
    fleet: &Fleet,
    route: &Route,
    period_unix_s: i64,
    last: Issue,
) -> Result<Issue> {
    let settings = &service.settings;
    let read = |path: &Path| {
        let csv = std::fs::read(path).map_err(anyhow::Error::from);
        csv.and_then(|csv| Ok((tables::read(&csv, settings, fleet, &last.forecast)?, csv)))
            .with_context(|| path.display().to_string())
    };
    let (from_s, path, mut table) = newest_whole(service, read)?;
    let next_s = period_unix_s + i64::from(settings.period_s);
    let next =
        tables::due_at(settings, next_s)?.into_iter().next().filter(|&(next_from_s, _)| next_from_s > from_s);
    let next = next.and_then(|(_, path)| Some((read(&path).ok()?.0, path)));

    let (mut charges, mut highest) = (BTreeMap::new(), last.forecast.session);
    let briefings = ask_all(route.clients.iter().cloned(), |client| client.briefing(None, Duration::ZERO))?;
    for (own, briefing) in
        zip(fleet.devices(), briefings).filter_map(|(own, briefing)| Some((own, briefing.ok()?)))
    {
        charges.extend(
            briefing
                .charges
                .into_iter()
                .filter(|(device, soc)| own.contains(device) && (0.0..=1.0).contains(soc)),
        );
        highest = highest.max(briefing.session);
    }
    let after = |session: Session| Session(session.0.checked_add(1).unwrap_or(1));
    table.session = after(highest);
    if now_unix_s() as i64 - from_s > settings.period_s.max(300).into() {
        let old = table
            .rows
            .iter_mut()
            .filter(|row| row.device.is_some_and(|device| fleet.batteries.contains(&device)));
        old.for_each(|row| row.soc = None);
    }
    let occasion = Occasion { settings, fleet, route, charges };
    let sun = occasion.plan_sun(&mut table, last.sun)?;
    let mut experience = last.experience;
    occasion.adjust(&mut table, &path, &mut experience)?;
    let provisional = next.and_then(|(mut next, path)| {
        next.session = after(table.session);
        occasion.adjust(&mut next, &path, &mut experience.clone()).ok()?;
        Some(Submission { energy_price: None, loss_price: None, ..next })
    });

    // The 60 seconds begin only now.
    table.issued_unix_s = None;
    let forecast = Request::of(&table).issue(table, now_unix_s());
    let provisional = provisional.map(|next| Submission { issued_unix_s: forecast.issued_unix_s, ..next });
    let table = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    Ok(Issue { period_unix_s, table, forecast, provisional, sun, experience })
}

/// The newest table that is due and is not refused, with the time from which it serves.
fn newest_whole(
    service: &Service,
    read: impl Fn(&Path) -> Result<(Submission, Vec<u8>)>,
) -> Result<(i64, PathBuf, Submission)> {
    let mut refusal = None;
    for (from_s, path) in tables::due_at(&service.settings, now_unix_s() as i64)? {
        let table = read(&path).map_err(|error| _ = refusal.get_or_insert(error));
        service.has_bad_table.store(refusal.is_some(), Relaxed);
        if let Ok((table, csv)) = table {
            if let Err(error) = tables::keep_if_latest(&service.settings, &path, from_s, &csv) {
                log!("warning: no copy of {} is kept: {error:#}", path.display());
            }
            refusal
                .iter()
                .for_each(|error| log!("warning: a table is refused, so an older one serves: {error:#}"));
            return Ok((from_s, path, table));
        }
    }
    let folder = service.settings.forecasts.display();
    Err(refusal.unwrap_or_else(|| {
        anyhow!(
            "{folder} has no table for now: name it latest.csv, or by its time, such as 2027-01-08T12:05Z.csv"
        )
    }))
}

impl Occasion<'_> {
    /// The one place where a table is adjusted before it is sent.
    fn adjust(&self, table: &mut Submission, path: &Path, experience: &mut Experience) -> Result<()> {
        for row in table.rows.iter_mut().filter(|row| row.capacity_kwh.is_some()) {
            row.soc = row.device.and_then(|device| self.charges.get(&device).copied()).or(row.soc);
        }
        // A session is worth more than its plan.
        match self.settings.case.as_deref().map(Case::read_for_planning) {
            Some(Ok(Some(case))) => {
                let since_midnight = Zoned::now().time().duration_since(Time::midnight());
                let losses = history::losses(&self.settings.memory).unwrap_or_else(|error| {
                    log!("warning: what solar plants have lost so far is not counted: {error:#}");
                    Default::default()
                });
                plan_table(&case, since_midnight.as_secs_f64() / 3600.0, &losses, experience, table);
            }
            Some(Err(error)) => log!("warning: the devices keep their fixed costs: {error}"),
            _ => {}
        }
        for note in self.fleet.complete(table, path, self.settings.case.as_deref())? {
            log!("{note}");
        }
        Ok(())
    }

    /// Returns what is to be remembered for the next session.
    fn plan_sun(&self, table: &mut Submission, earlier: SunMemory) -> Result<SunMemory> {
        if !self.settings.plans_sun {
            return Ok(SunMemory::default());
        }
        table.issued_unix_s = Some(now_unix_s());
        let sources = SunSources { files: &[], hosts: Some(&self.route.clients), earlier };
        Ok(plan_for_high_sun(self.fleet, table, sources, now_unix_s())?.memory)
    }
}

fn deliver(fleet: &Fleet, route: &Route, issue: &Issue, end_unix_s: f64) -> Result<()> {
    let issued_s = issue.forecast.issued_unix_s.unwrap_or_default();
    let age_s = now_unix_s() - issued_s;
    if age_s > DEADLINE.as_secs_f64() {
        return Ok(());
    }
    let wait_s = (DELIVERY_S.min((end_unix_s - issued_s) / 2.0) - age_s).clamp(2.0, DELIVERY_S);
    let batches = [&issue.forecast]
        .into_iter()
        .chain(&issue.provisional)
        .map(|whole| Ok(fleet.cut(whole)?.packed()))
        .collect::<Result<Vec<_>>>()?;
    let outcomes = route.deliver(fleet, &batches, Duration::from_secs_f64(wait_s))?;
    let missed =
        Vec::from_iter(zip(fleet.names(), &outcomes[0]).filter(|(_, outcome)| !outcome.is_success()));
    if let Some((name, outcome)) = missed.first() {
        let why = match outcome {
            Outcome::Refused(why) | Outcome::Late(why) | Outcome::Undecided(why) => why,
            _ => "it did not answer",
        };
        log!(
            "warning: {} hosts have not taken session {}, such as {name}: {why}",
            missed.len(),
            issue.forecast.session
        );
    }
    Ok(())
}
