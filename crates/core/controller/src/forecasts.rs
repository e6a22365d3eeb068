//! The record in which a forecast reaches a bus, and the one rule for keeping such records.

use crate::store::Records;
use crate::voting::Record;
use crate::{Event, EventKind, ForecastError, Slot, forecast};
use feederwide_model::timings::HORIZON;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, DeviceId, Edition, Fingerprint, Forecast, Session, SessionId, Site, UnixTime};
use serde::{Deserialize, Serialize};
use std::cmp::{Ordering, Reverse};
use std::time::Duration;

/// A provisional forecast stands in only for a session that is issued within three periods of it.
const PROVISIONAL_LIFETIME: Duration = Duration::from_secs(15 * 60);

const UNRECORDED_MAX: usize = 4;

/// What a forecast is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForecastKind {
    /// It starts its session.
    Real,
    /// It stands in if the real one does not come. Its prices, jump factor and trees are ignored: the session's own are used.
    Provisional,
}

impl ForecastKind {
    /// Two provisional ones are needed: the next session's comes just when this session's real forecast fails to.
    fn kept_max(self) -> usize {
        match self {
            Self::Real => 1,
            Self::Provisional => 4,
        }
    }
}

/// One bus's share of a forecast, with all that says when and where it may be used.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForecastRecord {
    /// What it is for.
    pub kind: ForecastKind,
    /// When it was first sent to any bus.
    pub issued: UnixTime,
    /// The trees that it is meant for. The bus votes on it only if its own is among them.
    pub trees: Vec<Fingerprint>,
    /// The device of each of the forecast's ranges. The bus may have others by the time that the record is used.
    pub devices: Vec<DeviceId>,
    /// The session, prices, loads and ranges.
    pub forecast: Forecast,
    /// The table that it was cut from. Only buses with the same one commit together. That of a provisional one is ignored.
    pub edition: Edition,
    /// Whether the client knows that the fleet has had no session before this one.
    #[serde(default)]
    pub is_first: bool,
}

impl ForecastRecord {
    /// The record of a `forecast` whose ranges are in the order of this site's devices.
    pub fn new(
        site: &Site,
        kind: ForecastKind,
        issued: UnixTime,
        trees: Vec<Fingerprint>,
        forecast: Forecast,
    ) -> Self {
        let devices = site.devices.iter().map(|device| device.id).collect();
        Self { kind, issued, trees, devices, forecast, edition: Edition::default(), is_first: false }
    }

    /// The session that it starts, if it is a real one.
    pub fn session(&self) -> SessionId {
        SessionId::new(self.issued, self.forecast.session)
    }

    /// The same with a row for each device that `site` has now, in their order, if it is valid there.
    pub(crate) fn fitted_to(mut self, site: &Site) -> Result<Self, ForecastError> {
        let devices: Vec<_> = site.devices.iter().map(|device| device.id).collect();
        if devices != self.devices {
            let former_place = |device: &DeviceId| {
                let missing = || ForecastError::Invalid(format!("device {device} has no row"));
                self.devices
                    .iter()
                    .take(self.forecast.ranges.len())
                    .position(|id| id == device)
                    .ok_or_else(missing)
            };
            let places: Vec<_> = devices.iter().map(former_place).collect::<Result<_, _>>()?;
            self.forecast = self.forecast.for_devices_at(&places);
            self.devices = devices;
        }
        forecast::validate(site, &self.forecast).map_err(ForecastError::Invalid)?;
        Ok(self)
    }

    /// Whether it may stand in for the real forecast of `session`, which was `issued` at this time.
    fn stands_in_for(&self, session: Session, issued: UnixTime) -> bool {
        let apart = (issued - self.issued).max(self.issued - issued);
        self.kind == ForecastKind::Provisional
            && self.forecast.session == session
            && apart <= PROVISIONAL_LIFETIME
    }
}

/// By a bus's record in slot 0: the newest session that it has applied, and the revision that its site had then.
pub fn last_applied(bus: BusId, commit: Option<&[u8]>) -> (SessionId, u64) {
    match commit.and_then(|record| Records::of_bus(bus).open(Slot::Commit, record)) {
        Some(Record::Commit(commit)) => (commit.applied, commit.revision),
        _ => (SessionId(0), 0),
    }
}

/// By the same record: the revision of the newest commit.
pub fn commit_revision(bus: BusId, commit: Option<&[u8]>) -> Option<u64> {
    let Record::Commit(record) = Records::of_bus(bus).open(Slot::Commit, commit?)? else { return None };
    Some(record.commit?.revision)
}

/// A bus remembers this many refusals, so that a client's mistakes do not push out the one that matters.
const REFUSED_MAX: usize = 8;

const SUPERSEDED_MAX: usize = 128;

/// The records that are kept for one bus: of each kind, those that were issued last, and one for each session.
///
/// A host saves these for every bus that it can run, and gives them to each controller that it starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecasts {
    pub(crate) records: Vec<ForecastRecord>,
    /// The sessions that were taken and are not on record yet. A controller may not be running, or may have no true answer
    /// while it is catching up or is cut off by an old bundle. Its successor may, so these are kept even when newer ones come.
    pub(crate) unrecorded: Vec<SessionId>,
    /// The session of the last real one that lacked a device of the one before.
    pub(crate) shrunk_in: SessionId,
    /// The sessions of the last few real ones that were refused, and that a provisional one could stand in for.
    pub(crate) refused: Vec<SessionId>,
    /// The last sessions, oldest first, that had a real one or were released, but for that of the newest real one.
    pub(crate) superseded: Vec<SessionId>,
}

impl Forecasts {
    /// Keeps `record` unless later ones leave no room for it. Returns whether anything has changed.
    ///
    /// A real one that is current at this `time` disproves those from the future, which would keep it out. One that is kept
    /// already came before them, and proves nothing. Provisional ones from the future are kept beside the others: they start no
    /// session, and it may be the clock that is wrong.
    pub fn keep(&mut self, record: ForecastRecord, time: UnixTime) -> bool {
        let (before, kind) = (self.clone(), record.kind);
        let is_real = kind == ForecastKind::Real;
        let (mut rivals, others): (Vec<_>, Vec<_>) =
            self.records.drain(..).partition(|kept| kept.kind == kind);
        let is_news = is_real && !rivals.contains(&record);
        rivals.retain(|kept| !(is_news && kept.is_early_at(time) && record.is_current_at(time)));
        rivals.insert(0, record);
        let is_aside = |kept: &ForecastRecord| !is_real && kept.is_early_at(time);
        let name = |kept: &ForecastRecord| (kept.forecast.session, is_real.then(|| kept.session()));
        rivals.sort_by_key(|kept| (is_aside(kept), Reverse(kept.session())));
        for rival in rivals {
            let is_repeated = self.iter().any(|kept| name(kept) == name(&rival));
            let alike = self.iter().filter(|kept| is_aside(kept) == is_aside(&rival)).count();
            let is_owed = is_real && self.unrecorded.contains(&rival.session());
            if !is_repeated && (alike < kind.kept_max() || is_owed) {
                self.records.push(rival);
            }
        }
        self.records.extend(others);
        self.records.shrink_to_fit();
        self.records.sort_by_key(|kept| kept.kind == ForecastKind::Provisional);
        if let Some((old, new)) = before.newest_real().zip(self.newest_real()) {
            let has_shrunk = old.devices.iter().any(|device| !new.devices.contains(device));
            let (old, new) = (old.session(), new.session());
            self.shrunk_in = if has_shrunk { new } else { self.shrunk_in.min(new) };
            if old != new {
                self.superseded.retain(|&known| known < new && !known.is_namesake_of(new));
            }
            if old < new && !old.is_namesake_of(new) {
                self.note_superseded(old);
            }
        }
        *self != before
    }

    /// Keeps those that can still have a namesake, and the one before them, which shows a skip. Returns whether it is news.
    fn note_superseded(&mut self, session: SessionId) -> bool {
        let Err(at) = self.superseded.binary_search(&session) else { return false };
        self.superseded.insert(at, session);
        let past = self.superseded.partition_point(|known| session.issued() - known.issued() >= DEADLINE);
        let excess = self.superseded.len().saturating_sub(SUPERSEDED_MAX);
        self.superseded.drain(..past.saturating_sub(1).max(excess));
        true
    }

    /// Drops the real one of a `void` session, which has turned out to be from the future, and all that the client sent
    /// before it. The one that came `last` may have a lower number only because the void one's was wrong too.
    pub fn drop_void(&mut self, void: SessionId, last: SessionId) {
        let stays = |session: SessionId| {
            session != void && (session == last || session.number() > void.number() || session > void)
        };
        self.records.retain(|kept| kept.kind != ForecastKind::Real || stays(kept.session()));
        self.unrecorded.retain(|&session| stays(session));
        self.superseded.clear();
    }

    /// Notes that a real one was `refused`. If its very session is then run, the provisional rows are known to be outdated.
    /// They still stand in at any other time of issue, since this one may be a mistake. Returns whether that is news.
    pub fn note_refused(&mut self, refused: &ForecastRecord) -> bool {
        let is_news =
            refused.kind == ForecastKind::Real && self.stand_in(refused.session(), refused.issued).is_some();
        if is_news {
            self.refused.insert(0, refused.session());
            self.refused.truncate(REFUSED_MAX);
        }
        is_news
    }

    /// The provisional one that may be used in `session`, which was `issued` at this time.
    pub(crate) fn stand_in(&self, session: SessionId, issued: UnixTime) -> Option<&ForecastRecord> {
        self.iter()
            .find(|kept| !self.refused.contains(&session) && kept.stands_in_for(session.number(), issued))
    }

    /// Takes over which sessions the `held` ones know to be refused or superseded.
    pub(crate) fn recall(&mut self, held: &Self) {
        self.refused.clone_from(&held.refused);
        self.superseded.clone_from(&held.superseded);
    }

    /// Whether a superseded session, or `another`, holds the number of `session`, now that `newest` has come.
    ///
    /// Running buses free a number that has skipped one once it is committed, which is not known here. To refuse it would
    /// tell the client that nothing has changed, while they commit it.
    pub(crate) fn hold_number_of(
        &self,
        session: SessionId,
        another: Option<SessionId>,
        newest: SessionId,
    ) -> bool {
        let known = Vec::from_iter(self.superseded.iter().copied().chain(another));
        session > newest && session.is_number_held(&known, known.iter().copied().fold(newest, SessionId::max))
    }

    /// The real one that was issued last.
    pub fn newest_real(&self) -> Option<&ForecastRecord> {
        self.iter().find(|kept| kept.kind == ForecastKind::Real)
    }

    /// Whether the bus has had a device that `site` lacks, and may not have applied any session since. Its bundle
    /// says when it was last `shrunk_at`, and `commit` is its record in slot 0.
    ///
    /// That time is from another machine's clock. One that lies ahead of `wall` would have every start wait until then.
    pub fn tell_of_removed_device(
        &self,
        site: &Site,
        shrunk_at: Option<UnixTime>,
        commit: Option<&[u8]>,
        wall: UnixTime,
    ) -> bool {
        let (applied, _) = last_applied(site.bus, commit);
        let mut named = self.newest_real().into_iter().flat_map(|kept| &kept.devices);
        applied < self.shrunk_in
            || shrunk_at
                .is_some_and(|at| applied == SessionId(0) || (applied.issued() < at && at - HORIZON <= wall))
            || named.any(|&id| site.equipment().all(|own| own != id))
    }

    /// The newest real one, unless a `record` that is current at this `time` shows it to be from the future.
    pub fn rival_of(&self, record: &ForecastRecord, time: UnixTime) -> Option<&ForecastRecord> {
        let is_disproved = |kept: &ForecastRecord| kept.is_early_at(time) && record.is_current_at(time);
        self.iter().find(|kept| kept.kind == ForecastKind::Real && !is_disproved(kept))
    }

    /// Refuses a real one whose session or number belongs to another, as of this `time`.
    pub fn check_number(&self, record: &ForecastRecord, time: UnixTime) -> Result<(), ForecastError> {
        let Some(rival) = self.rival_of(record, time).filter(|&rival| rival != record) else { return Ok(()) };
        let (session, newest) = (record.session(), rival.session());
        let is_taken = match session.cmp(&newest) {
            Ordering::Less => session.is_namesake_of(newest),
            Ordering::Equal => true,
            Ordering::Greater => self.hold_number_of(session, Some(newest), newest),
        };
        if is_taken { Err(ForecastError::Conflicting(record.forecast.session)) } else { Ok(()) }
    }

    /// Notes that the real forecast of `session` has been taken, and is to be put on record.
    pub fn note_taken(&mut self, session: SessionId) {
        if !self.unrecorded.contains(&session) {
            self.unrecorded.push(session);
            self.unrecorded.drain(..self.unrecorded.len().saturating_sub(UNRECORDED_MAX));
        }
    }

    /// Only the real ones that are yet to be put on record, if there are any.
    pub fn into_unrecorded(self) -> Option<Self> {
        let Self { mut records, unrecorded, .. } = self;
        records.retain(|kept| kept.kind == ForecastKind::Real && unrecorded.contains(&kept.session()));
        (!records.is_empty()).then(|| Self { records, unrecorded, ..Self::default() })
    }

    /// Notes what it has reported. A commit also ends all older sessions.
    ///
    /// Returns whether they must be saved, because it has released a session whose real one it lacks.
    pub fn note_report(&mut self, event: &Event) -> bool {
        self.unrecorded.retain(|&session| match event.kind {
            EventKind::Release => session > event.id,
            _ => session != event.id,
        });
        let newest = self.newest(ForecastKind::Real);
        let is_newest = event.id == newest || event.id.is_namesake_of(newest);
        event.kind == EventKind::Release && !is_newest && self.note_superseded(event.id)
    }

    /// The real ones and then the provisional ones, each from the newest to the oldest.
    pub fn iter(&self) -> impl Iterator<Item = &ForecastRecord> {
        self.records.iter()
    }

    /// The session of the newest one of this kind, or 0.
    pub fn newest(&self, kind: ForecastKind) -> SessionId {
        self.iter().find(|kept| kept.kind == kind).map_or(SessionId(0), ForecastRecord::session)
    }

    /// What to save for `bus` in [`Slot::Forecasts`].
    pub fn seal(&self, bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Slot::Forecasts, self)
    }

    /// What was saved for `bus`, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Self> {
        Records::of_bus(bus).open(Slot::Forecasts, record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A real forecast that was issued this many seconds from `now`.
    fn real(session: u32, issued_s: i64, energy_price: f64) -> ForecastRecord {
        let forecast = Forecast { session: Session(session), energy_price, ..Forecast::default() };
        let (kind, issued) = (ForecastKind::Real, UnixTime::from_micros((1000 + issued_s) * 1_000_000));
        ForecastRecord {
            kind,
            issued,
            trees: Vec::new(),
            devices: Vec::new(),
            forecast,
            edition: Edition(0),
            is_first: false,
        }
    }

    fn now() -> UnixTime {
        UnixTime::from_secs_f64(1000.0)
    }

    /// Gives real forecasts, each with its session and how many seconds from now it was issued. Returns which are kept.
    fn kept_after(posts: &[(u32, i64)]) -> Vec<usize> {
        let mut forecasts = Forecasts::default();
        for (index, &(session, issued_s)) in posts.iter().enumerate() {
            forecasts.keep(real(session, issued_s, index as f64), now());
        }
        forecasts.iter().map(|kept| kept.forecast.energy_price as usize).collect()
    }

    #[test]
    fn a_standby_refuses_a_number_of_the_last_minute_unless_that_had_skipped_one() {
        let takes = |posts: [(u32, i64); 3], session| {
            let mut forecasts = Forecasts::default();
            posts.into_iter().for_each(|(session, at)| _ = forecasts.keep(real(session, at, 0.0), now()));
            forecasts.check_number(&real(session, 0, 0.0), now()).is_ok()
        };
        assert!(!takes([(1, -300), (2, -20), (3, -10)], 2));
        assert!(takes([(1, -300), (2, -61), (3, -10)], 2));
        assert!(takes([(1, -300), (3, -20), (2, -10)], 3));
        assert!(!takes([(1, -300), (3, -20), (4, -10)], 3));
    }

    fn standby_after(posts: impl IntoIterator<Item = (u32, i64)>) -> Forecasts {
        let mut forecasts = Forecasts::default();
        posts.into_iter().for_each(|(session, at)| _ = forecasts.keep(real(session, at, 0.0), now()));
        forecasts
    }

    #[test]
    fn a_standby_takes_the_newest_number_again_if_that_had_skipped_one() {
        let takes = |held: &Forecasts, at| held.check_number(&real(3, at, 1.0), now()).is_ok();
        let skipped = standby_after([(1, -300), (3, -10)]);
        assert!(takes(&skipped, 0));
        assert!(!takes(&skipped, -10) && !takes(&skipped, -11));
        assert!(!takes(&standby_after([(1, -300), (2, -20), (3, -10)]), 0));
    }

    #[test]
    fn a_standby_remembers_every_number_of_the_last_minute_and_few_others() {
        let mut held = standby_after((1..=20).map(|session| (session, i64::from(session) - 30)));
        assert!((1..=20).all(|session| held.check_number(&real(session, 0, 0.0), now()).is_err()));
        for (session, at) in [(21, 300), (22, 600)] {
            let record = real(session, at, 0.0);
            held.keep(record.clone(), record.issued);
        }
        assert_eq!(held.superseded.len(), 2);
    }

    #[test]
    fn one_that_is_late_is_dropped() {
        assert_eq!(kept_after(&[(6, -300), (7, -5), (6, -300), (7, -6)]), [1]);
    }

    #[test]
    fn a_wall_clock_that_is_behind_does_not_lose_the_newest() {
        assert_eq!(kept_after(&[(6, -280), (7, 20), (6, -280)]), [1]);
    }

    #[test]
    fn one_that_corrects_a_time_in_the_future_or_a_number_is_kept() {
        assert_eq!(kept_after(&[(7, 3600), (7, 0)]), [1]);
        assert_eq!(kept_after(&[(14, 3600), (2, 0)]), [1]);
        assert_eq!(kept_after(&[(7000, -300), (8, 0)]), [1]);
    }

    #[test]
    fn an_offer_stays_with_its_device_when_another_is_removed() {
        use feederwide_model::{Device, DeviceKind, DeviceRange, Offer};
        let offer = |cost_p| Offer { cost_p: Some(cost_p), cost_pp: None };
        let mut record = ForecastRecord { devices: [1, 2, 3].map(DeviceId).into(), ..real(1, 0, 0.0) };
        record.forecast.ranges = vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 }; 3];
        record.forecast.costs = [(0, offer(1.0)), (1, offer(2.0)), (2, offer(3.0))].into();
        record.forecast.unattended_mw = [(2, 0.5)].into();
        let devices = [2, 3].map(|id| Device::new(DeviceId(id), DeviceKind::Solar, 1.0)).into();
        let fitted = record.fitted_to(&Site { devices, ..Site::new(BusId(0)) }).unwrap().forecast;
        assert_eq!(fitted.costs, [(0, offer(2.0)), (1, offer(3.0))].into());
        assert_eq!(fitted.unattended_mw, [(1, 0.5)].into());
    }
}
