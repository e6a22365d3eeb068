//! The loop: one session in each period, from its table to its outcome.

use crate::claim::{CLAIM_LASTS, Fitness};
use crate::ledger::{Entry, Issue, Ledger, Spared};
use crate::prepare::Preparer;
use crate::tables::{Listing, Stored, Tables};
use crate::vigil::Vigil;
use crate::{Service, TICK};
use anyhow::{Result, anyhow};
use feederwide_client::ask_all_within;
use feederwide_grid::planning::SunMemory;
use feederwide_model::timings::CLOCK_ERROR;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, DeviceId, Fingerprint, Session};
use feederwide_node::briefing::SessionOutcome;
use feederwide_node::{LoadPlace, Submission};
use feederwide_publish::orders::Book;
use feederwide_publish::{
    Fleet, Outcome, READING_TIME, Request, Route, SunSources, Verdict, now_unix_s, plan_for_high_sun,
};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::mem::replace;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A host that gets its rows later than this after their issue cannot vote in time.
const DELIVERY_S: f64 = 40.0;

/// What a session can take, from the reading of the charges to its outcome.
const SESSION_S: f64 = 75.0;

/// For so long a table's own `soc` counts.
const CHARGE_LASTS_S: i64 = 300;

/// What one step in making a session can take, if some host does not answer.
const PREPARATION: Duration = Duration::from_secs(15);

/// A copy that seems to be at fault waits for another to take over, but at most this often, since it may be alone.
const MAKE_WAY_EVERY: Duration = Duration::from_secs(60);

/// A host whose newest session is not among so many of the service's has had one from somebody else.
const SESSIONS_RECALLED: u32 = 32;

#[derive(Default)]
pub(crate) struct Sessions {
    made_way_at: Option<Instant>,
    /// Each bus's tree, after the period in which the hosts have told that.
    trees: (i64, BTreeMap<BusId, Fingerprint>),
    /// Whether a session has been dropped for a newer table since one was last issued.
    has_begun_anew: bool,
    vigil: Vigil,
}

/// What the hosts say just before a session.
#[derive(Default)]
struct Readings {
    /// The batteries' states of charge.
    charges: BTreeMap<DeviceId, f64>,
    highest: Session,
    /// Where each bus has a load in its last forecast.
    loads: BTreeMap<BusId, BTreeSet<LoadPlace>>,
    /// Whether any has answered, and most of those have this copy's time.
    is_in_touch: bool,
}

/// All that one session is made from, but its table.
struct Occasion<'a> {
    service: &'a Service,
    preparer: Preparer<'a>,
    route: &'a Route,
    last: &'a Issue,
}

impl Sessions {
    /// Sees an open session to its end, whichever copy has issued it, or else begins one if it is due.
    pub fn step(&mut self, service: &Service) -> Result<()> {
        let (Service { settings, ledger, fitness, .. }, now_s) = (service, now_unix_s());
        let (period_s, period_unix_s) = (i64::from(settings.period_s), settings.period_at(now_s));
        let newest = ledger.entries(1)?.pop();
        let is_open = newest.as_ref().is_some_and(|entry| entry.outcome.is_none());
        let (newest_s, is_repair) =
            (newest.map(|entry| entry.period_unix_s), ledger.has_period(period_unix_s)?);
        // The next period's session must not cut it short.
        let left_s = (period_unix_s + period_s) as f64 - now_s;
        let is_current =
            newest_s.is_some_and(|newest_s| settings.period_at(newest_s as f64) == period_unix_s);
        let mut is_due = || match is_repair {
            true => is_current && left_s >= SESSION_S && self.vigil.is_due(),
            false => left_s >= SESSION_S.min(period_s as f64 / 2.0),
        };
        if !is_open && !is_due() {
            return Ok(());
        }
        let ((fleet, route), mut issue) = ((settings.fleet)()?, ledger.newest()?);
        if !is_open {
            fitness.lasts(PREPARATION);
            let spared = match is_repair.then(|| self.spared(ledger, &fleet, &route, fitness)).transpose()? {
                Some(None) => return Ok(()),
                spared => spared.flatten(),
            };
            fitness.lasts(PREPARATION);
            let preparer = Preparer::after(&issue, settings, &fleet);
            let withheld =
                self.withheld(&Occasion { service, preparer, route: &route, last: &issue }, period_unix_s)?;
            let preparer = Preparer { fleet: &fleet.clone().without(&withheld), ..preparer };
            let next = self.next_issue(
                &Occasion { service, preparer, route: &route, last: &issue },
                withheld,
                now_s,
            )?;
            let mut next = next.map(|next| match spared {
                Some(spared) => next.repairing(&issue, spared),
                None => next,
            });
            if let Some(next) = &mut next {
                fleet.tell_if_first(&mut next.forecast, &settings.memory);
            }
            match next {
                Some(next) if ledger.save(&next, newest_s)? => issue = next,
                _ => return Ok(()),
            }
            let purpose = if is_repair { ", for trees whose proof is void or in doubt" } else { "" };
            log!("Session {} is issued, from {}{purpose}.", issue.forecast.session, issue.table);
        }
        let end_s = (settings.period_at(issue.period_unix_s as f64) + period_s) as f64;
        fitness.lasts(Duration::from_secs_f64((end_s - now_unix_s()).clamp(0.0, SESSION_S)) + CLAIM_LASTS);
        if let Err(error) = deliver(&fleet, &route, &Book::in_folder(&settings.memory), &issue, end_s) {
            log!("warning: session {} was not delivered: {error:#}", issue.forecast.session);
        }
        let judged = fleet.without(&issue.spared.buses).without_trees(&issue.spared.trees);
        let verdict = Verdict::await_for(&judged, &route.clients, &issue.forecast, end_s)?;
        fitness.lasts(CLAIM_LASTS);
        log!(
            "{}Session {}: {verdict}",
            if verdict.is_success() { "" } else { "warning: " },
            issue.forecast.session
        );
        match settings.period_at(issue.period_unix_s as f64) == issue.period_unix_s {
            true => self.vigil = Vigil::default(),
            false => self.vigil.note_repair(judged.trees(), &verdict),
        }
        // No host takes a forecast from the future.
        if verdict.trees.iter().any(|tree| tree.outcome > SessionOutcome::Unknown) {
            Tables::of(settings).drop_spent(issue.period_unix_s);
        }
        ledger.close(issue.period_unix_s, &verdict)
    }

    /// Nothing unless some tree needs a session before its time. The others are spared the changeover.
    fn spared(
        &mut self,
        ledger: &Ledger,
        fleet: &Fleet,
        route: &Route,
        fitness: &Fitness,
    ) -> Result<Option<Spared>> {
        let own = ledger.entries(SESSIONS_RECALLED)?.iter().map(Entry::id).collect();
        let unsettled = self.vigil.round(fleet, route, &own)?;
        if unsettled.is_empty() {
            return Ok(None);
        }
        fitness.lasts(PREPARATION);
        let (trees, known) = (&fleet.trees() - &unsettled, trees_by_bus(route)?);
        let told = known.into_iter().filter(|(_, tree)| trees.contains(tree)).map(|(bus, _)| bus);
        Ok(Some(Spared { buses: told.chain(fleet.buses_of_hosts_within(&trees)).collect(), trees }))
    }

    /// No bus if some table is whole. Otherwise those of the trees for which the newest lacks rows, as after a change there.
    /// It is an error if no tree can have a session.
    fn withheld(&mut self, occasion: &Occasion, period_unix_s: i64) -> Result<BTreeSet<BusId>> {
        let Occasion { service, preparer, route, .. } = occasion;
        let listing = Tables::of(&service.settings).due_at(now_unix_s() as i64);
        let (tables, is_bad) =
            (listing.tables.clone(), listing.problem.is_some() || !listing.tables.is_empty());
        let Err(refusal) =
            occasion.with_newest_good(listing, |stored| preparer.read_stored(&stored.read()?, stored))
        else {
            return Ok(BTreeSet::new());
        };
        service.has_bad_table.fetch_or(is_bad, Relaxed);
        let gaps = tables.iter().find_map(|stored| preparer.gaps(stored).ok()).unwrap_or_default();
        let mut whole = preparer.fleet.trees();
        if gaps.is_empty() || whole.len() < 2 {
            return Err(refusal);
        }
        if self.trees.0 != period_unix_s {
            self.trees = (period_unix_s, trees_by_bus(route)?);
        }
        gaps.iter().filter_map(|bus| self.trees.1.get(bus)).for_each(|tree| _ = whole.remove(tree));
        let (served, withheld): (BTreeSet<_>, _) = preparer
            .fleet
            .buses()
            .partition(|bus| self.trees.1.get(bus).is_some_and(|tree| whole.contains(tree)));
        if served.is_empty() {
            return Err(refusal);
        }
        log!("warning: the trees of {} buses get no session: {refusal:#}", withheld.len());
        Ok(withheld)
    }

    /// Nothing if it has to begin again.
    fn next_issue(
        &mut self,
        occasion: &Occasion,
        withheld: BTreeSet<BusId>,
        began_s: f64,
    ) -> Result<Option<Issue>> {
        let Service { settings, fitness, .. } = occasion.service;
        let due = || Tables::of(settings).due_at(now_unix_s() as i64);
        fitness.lasts(PREPARATION);
        let mut readings = Readings::take(occasion.preparer.fleet, occasion.route)?;
        // A pause of this copy makes every request time out.
        if !readings.is_in_touch {
            fitness.lasts(PREPARATION);
            readings = Readings::take(occasion.preparer.fleet, occasion.route)?;
        }
        if !readings.is_in_touch && self.made_way_at.is_none_or(|at| at.elapsed() > MAKE_WAY_EVERY) {
            log!("warning: the hosts do not answer, or have another time, so any other copy may take over");
            self.made_way_at = Some(Instant::now());
            fitness.lasts(Duration::ZERO);
            std::thread::sleep(CLAIM_LASTS + 8 * TICK);
            return Ok(None);
        }
        fitness.lasts(PREPARATION);
        let listing = due();
        let newest = listing.tables.first().cloned();
        let (issue, refusal) =
            occasion.with_newest_good(listing, |stored| occasion.issue(stored, &readings))?;
        // This copy may have been paused meanwhile.
        let now_s = now_unix_s();
        let is_stale =
            (now_s - began_s).abs() > SESSION_S || settings.period_at(now_s) != issue.period_unix_s;
        let is_replaced = due().tables.first() != newest.as_ref();
        if is_stale || (is_replaced && !replace(&mut self.has_begun_anew, true)) {
            return Ok(None);
        }
        self.has_begun_anew = false;
        refusal
            .iter()
            .for_each(|error| log!("warning: a table is refused, so an older one serves: {error:#}"));
        occasion.service.has_bad_table.store(refusal.is_some() || !withheld.is_empty(), Relaxed);
        Ok(Some(Issue { withheld, ..issue }))
    }
}

fn trees_by_bus(route: &Route) -> Result<BTreeMap<BusId, Fingerprint>> {
    let briefings = ask_all_within(READING_TIME, route.clients.iter().cloned(), |client| {
        client.briefing(Some(0), Duration::ZERO)
    })?;
    let groups = briefings.into_iter().flatten().flat_map(|briefing| briefing.groups);
    Ok(groups
        .flat_map(|group| group.buses.into_iter().filter_map(move |bus| Some((bus, group.tree?))))
        .collect())
}

impl Readings {
    fn take(fleet: &Fleet, route: &Route) -> Result<Self> {
        let (mut readings, asked_s, mut agreements) = (Self::default(), now_unix_s(), Vec::new());
        let briefings = ask_all_within(READING_TIME, route.clients.iter().cloned(), |client| {
            client.briefing(None, Duration::ZERO)
        })?;
        let error_s = 2.0 * CLOCK_ERROR.as_secs_f64();
        let right_s = asked_s - error_s..=now_unix_s() + error_s;
        for ((own, buses), briefing) in zip(fleet.devices(), fleet.buses_by_host()).zip(briefings) {
            let Ok(briefing) = briefing else { continue };
            for (bus, loaded) in buses.iter().zip(briefing.loaded.iter().cycle()) {
                let own = loaded.range((*bus, None)..).take_while(|place| place.0 == *bus);
                readings.loads.entry(*bus).or_default().extend(own);
            }
            let is_credible =
                |(device, soc): &(DeviceId, f64)| own.contains(device) && (0.0..=1.0).contains(soc);
            readings.charges.extend(briefing.charges.into_iter().filter(is_credible));
            readings.highest = readings.highest.max(briefing.session);
            agreements.push(briefing.unix_s.is_none_or(|unix_s| right_s.contains(&unix_s)));
        }
        let agreeing = agreements.iter().filter(|&&agrees| agrees).count();
        Ok(Self { is_in_touch: agreeing > 0 && 2 * agreeing >= agreements.len(), ..readings })
    }
}

impl Occasion<'_> {
    /// What `make` gives for the first table that it does not refuse, and why a newer one may have been passed over.
    fn with_newest_good<T>(
        &self,
        Listing { tables, mut problem }: Listing,
        make: impl Fn(&Stored) -> Result<T>,
    ) -> Result<(T, Option<anyhow::Error>)> {
        let made = tables
            .iter()
            .find_map(|stored| make(stored).map_err(|error| _ = problem.get_or_insert(error)).ok());
        let folder = self.service.settings.forecasts.display();
        match (made, problem) {
            (Some(made), problem) => Ok((made, problem)),
            (None, Some(problem)) => Err(problem),
            (None, None) => Err(anyhow!(
                "{folder} has no table for now: name it latest.csv, or by its time, such as 2027-01-08T12:05Z.csv"
            )),
        }
    }

    fn issue(&self, stored: &Stored, readings: &Readings) -> Result<Issue> {
        let (Self { preparer, last, .. }, settings) = (self, &self.service.settings);
        let (csv, charge) = (stored.read()?, |device| readings.charges.get(&device).copied());
        let mut loads = last.loads.clone();
        loads.compare(preparer.fleet, &readings.loads);
        let mut table = Preparer { loads: &loads, ..*preparer }.read_stored(&csv, stored)?;
        table.session = number_after(last, readings.highest, &csv);
        if now_unix_s() as i64 - stored.from_s > CHARGE_LASTS_S {
            let is_battery = |device| preparer.fleet.batteries.contains(&device);
            table
                .rows
                .iter_mut()
                .filter(|row| row.device.is_some_and(is_battery))
                .for_each(|row| row.soc = None);
        }
        let (sun, mut experience) = (self.plan_sun(&mut table)?, last.experience.clone());
        let mut table = preparer.prepare(table, &stored.path, charge, &mut experience)?;

        loads.note(&table);
        let next_s = settings.period_at(now_unix_s()) + i64::from(settings.period_s);
        let next = Tables::of(settings).due_at(next_s).tables.into_iter().next();
        let next = next.filter(|next| next.from_s > stored.from_s).and_then(|next| {
            let (preparer, csv) =
                (Preparer { loads: &loads, since_s: stored.from_s, ..*preparer }, next.read().ok()?);
            let rows =
                Submission { session: after(table.session), ..preparer.read_stored(&csv, &next).ok()? };
            Some((preparer.prepare(rows, &next.path, charge, &mut experience.clone()).ok()?, digest_of(&csv)))
        });
        let (provisional, provisional_digest) = next.unzip();

        // The 60 seconds begin only now.
        let now_s = now_unix_s();
        table.issued_unix_s = None;
        let unpriced =
            |next| Submission { energy_price: None, loss_price: None, issued_unix_s: Some(now_s), ..next };
        Ok(Issue {
            period_unix_s: settings.period_at(now_s),
            table: stored.path.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            table_from_s: Some(stored.from_s),
            forecast: Request::of(&table).issue(table, now_s),
            provisional: provisional.map(unpriced),
            provisional_digest,
            loads,
            withheld: BTreeSet::new(),
            spared: Spared::default(),
            sun,
            experience,
        })
    }

    /// Returns what is to be remembered for the next session.
    fn plan_sun(&self, table: &mut Submission) -> Result<SunMemory> {
        if !self.service.settings.plans_sun {
            return Ok(SunMemory::default());
        }
        table.issued_unix_s = Some(now_unix_s());
        let sources =
            SunSources { files: &[], hosts: Some(&self.route.clients), earlier: self.last.sun.clone() };
        Ok(plan_for_high_sun(self.preparer.fleet, table, sources, now_unix_s())?.memory)
    }
}

fn after(session: Session) -> Session {
    Session(session.0.checked_add(1).unwrap_or(1))
}

fn digest_of(csv: &[u8]) -> String {
    blake3::hash(csv).to_string()
}

/// The number for the table `csv`. Provisional rows stand in only for their own number, so that is skipped if they are outdated.
fn number_after(last: &Issue, highest: Session, csv: &[u8]) -> Session {
    let outdated = last.provisional.as_ref().filter(|_| last.provisional_digest != Some(digest_of(csv)));
    after(highest.max(outdated.unwrap_or(&last.forecast).session))
}

fn deliver(whole: &Fleet, route: &Route, book: &Book, issue: &Issue, end_unix_s: f64) -> Result<()> {
    let issued_s = issue.forecast.issued_unix_s.unwrap_or_default();
    let age_s = now_unix_s() - issued_s;
    if age_s > DEADLINE.as_secs_f64() {
        return Ok(());
    }
    let wait_s = (DELIVERY_S.min((end_unix_s - issued_s) / 2.0) - age_s).clamp(2.0, DELIVERY_S);
    let fleet = &whole.clone().without(&issue.withheld);
    let mut batches = [fleet.clone().without(&issue.spared.buses).cut(&issue.forecast)]
        .into_iter()
        .chain(issue.provisional.iter().map(|whole| fleet.cut(whole)))
        .map(|batch| Ok(batch?.packed()))
        .collect::<Result<Vec<_>>>()?;
    if let Err(error) = batches[0].escort_by(book, whole) {
        log!("warning: {error:#}");
    }
    let outcomes = route.deliver(fleet, &batches, Duration::from_secs_f64(wait_s))?;
    let missed =
        Vec::from_iter(zip(fleet.names(), &outcomes[0]).filter(|(_, outcome)| !outcome.is_success()));
    if let Some((name, outcome)) = missed.first() {
        let why = match outcome {
            Outcome::Refused(why)
            | Outcome::Late(why)
            | Outcome::Undecided(why)
            | Outcome::Unreached(why) => why,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn provisional_rows_cannot_stand_in_for_a_table_that_has_replaced_theirs() {
        let numbered = |number| Submission { session: Session(number), ..Submission::default() };
        let last = Issue {
            forecast: numbered(7),
            provisional: Some(numbered(8)),
            provisional_digest: Some(digest_of(b"as delivered ahead")),
            ..Issue::default()
        };
        assert_eq!(number_after(&last, Session(7), b"as delivered ahead"), Session(8));
        assert_eq!(number_after(&last, Session(7), b"with a new limit"), Session(9));
    }
}
