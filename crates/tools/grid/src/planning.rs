//! The planning forecast of the sun: not the likeliest, but the most that each plant has lately had.
//!
//! A session that is planned for high sun needs no caps while the clouds are there, and is still right when they part.

use crate::table::{Cell, InputError, Table};
use crate::{Conditions, Network};
use feederwide_model::{DeviceId, DeviceKind, DeviceRange};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::Path;
use std::time::Duration;

/// How far back the readings for a plan should go.
pub const SUN_MEMORY: Duration = Duration::from_secs(1800);

/// A plant that is this close to what it is told, as a share of its size, is taken to be held there. Its meter is no more exact.
const AT_CAP_SLACK: f64 = 0.02;

/// A reading may be stamped this long after the present: histories take time to fetch, and no clock is exact.
const STAMP_LEAD_S: f64 = 15.0;

/// A plant has been watched throughout if it has a reading in each of this many equal parts of [`SUN_MEMORY`].
const SPELLS: u32 = 15;

/// Of each plant's readings in a period this long, only the highest is remembered.
const REMEMBERED_PERIOD_S: f64 = 300.0;

/// A plant that has reached a cap which was only a precaution is next planned for this many times as much.
const RISE: f64 = 2.0;

/// What one solar plant was seen to do at one moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SunReading {
    /// Its device index.
    pub device: usize,
    /// What it injected.
    pub p: f64,
    /// What it would have had under a clear sky, in the same unit.
    pub clear_sky: f64,
    /// Whether it was at its cap or its rating, and so may have had more sun than it showed.
    pub is_curtailed: bool,
}

impl SunReading {
    /// Counts it into the `highest` share of a clear sky that each device has had.
    fn raise(self, highest: &mut [Option<f64>]) {
        if self.clear_sky > 0.0 {
            let share = if self.is_curtailed { 1.0 } else { self.p / self.clear_sky };
            highest[self.device] = Some(highest[self.device].unwrap_or(0.0).max(share.min(1.0)));
        }
    }
}

/// One row of a table of readings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sample {
    unix_s: f64,
    p_kw: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    told_kw: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clear_sky_kw: Option<f64>,
}

/// What one plan leaves for the next, which may find that the host with these readings has died.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SunMemory {
    /// For each plant and period, the reading that has shown the most sun.
    peaks: BTreeMap<DeviceId, Vec<Sample>>,
    /// Each cap in kW that was planned as a precaution, after the time of that plan.
    precautions: BTreeMap<DeviceId, Vec<(f64, f64)>>,
}

/// What the readings say of one plant.
#[derive(Default)]
struct Plant {
    /// Its highest share of a clear sky.
    highest: Option<f64>,
    /// The highest share that it has shown without a setpoint, when something else may have held it down.
    least: f64,
    /// Whether it is known to give no measurement under a setpoint, so that no reading can ever raise a cap.
    is_unmeasured: bool,
    /// A bit for each of the [`SPELLS`] in which it has a reading.
    seen: u16,
    /// Whether it may have had more sun than that, so that it must not go uncapped.
    is_in_doubt: bool,
    /// By period, the highest reading from a host, with its share.
    peaks: BTreeMap<i64, (f64, Sample)>,
    /// As in [`SunMemory`].
    precautions: Vec<(f64, f64)>,
}

impl Plant {
    /// Counts a reading of a plant of this `size`. Returns the share of a clear sky that it shows, unless it is night.
    fn count(&mut self, sample: Sample, size: f64) -> Option<f64> {
        let clear_sky = Some(sample.clear_sky_kw.unwrap_or(size)).filter(|&kw| kw > 0.0)?;
        // At a cap of 0, the meter shows the plant's own use.
        let is_at = |told: &f64| sample.p_kw.max(0.0) >= told - AT_CAP_SLACK * size.max(*told);
        let is_precaution =
            |told: f64| self.precautions.iter().any(|(_, cap)| (told - cap).abs() <= AT_CAP_SLACK * size);
        let sun_kw = match sample.told_kw.filter(is_at) {
            None => sample.p_kw,
            // The cap was put just above the sun that had been seen, so reaching it is no sign of a clear sky.
            Some(told) if is_precaution(told) => {
                self.is_in_doubt = true;
                RISE * told
            }
            Some(_) => clear_sky,
        };
        let share = (sun_kw / clear_sky).clamp(0.0, 1.0);
        self.highest = Some(self.highest.unwrap_or(0.0).max(share));
        Some(share)
    }

    fn remember(&mut self, sample: Sample, share: f64) {
        let peak =
            self.peaks.entry((sample.unix_s / REMEMBERED_PERIOD_S).floor() as i64).or_insert((share, sample));
        if share >= peak.0 {
            *peak = (share, sample);
        }
    }

    /// If it is to be capped as a precaution, at what share. That leaves room, so that steady sun does not count as being at the cap.
    fn precaution(&self) -> Option<f64> {
        Some(self.highest.unwrap_or(self.least) + 2.0 * AT_CAP_SLACK)
            .filter(|&share| self.is_in_doubt && share < 1.0)
    }

    /// Unless it has neither a reading nor a cap.
    fn range(&self, clear: DeviceRange) -> Option<DeviceRange> {
        Some(match self.precaution() {
            // It may be out of reach, and must then be proved for all the sun that it can have.
            Some(share) if self.highest.is_none() => {
                DeviceRange { p_ref: clear.p_ref, ..capped_at(clear, share) }
            }
            Some(share) => capped_at(clear, share),
            None if self.is_in_doubt => self.highest.and(Some(clear))?,
            None => planned_for(clear, self.highest?),
        })
    }
}

/// [`Conditions::for_high_sun`] without a network, from tables of readings like a host's history. Powers are in kW.
pub struct HighSun {
    /// Each with its range under a clear sky.
    plants: BTreeMap<DeviceId, (DeviceRange, Plant)>,
    until_unix_s: f64,
    now_unix_s: f64,
}

impl HighSun {
    /// For devices with these ranges under a `clear` sky. Only the readings of [`SUN_MEMORY`] up to this time count.
    /// One from after `now_unix_s` shows a clock that is ahead, so that its plant's other readings are older than they say.
    pub fn new(clear: BTreeMap<DeviceId, DeviceRange>, until_unix_s: f64, now_unix_s: f64) -> Self {
        let plants = clear.into_iter().map(|(device, clear)| (device, (clear, Plant::default()))).collect();
        Self { plants, until_unix_s, now_unix_s }
    }

    /// When the readings that count begin.
    pub fn since_unix_s(&self) -> f64 {
        self.until_unix_s - SUN_MEMORY.as_secs_f64()
    }

    fn is_in_span(&self, unix_s: f64) -> bool {
        (self.since_unix_s()..=self.until_unix_s).contains(&unix_s)
    }

    /// Takes in what an earlier plan has left. Call it before reading any table.
    pub fn recall(&mut self, SunMemory { peaks, precautions }: SunMemory) {
        // A cap stays in force until the next commit, so readings under it come later than its plan.
        let oldest_unix_s = self.since_unix_s() - SUN_MEMORY.as_secs_f64();
        for (device, mut caps) in precautions {
            caps.retain(|&(unix_s, _)| (oldest_unix_s..=self.until_unix_s).contains(&unix_s));
            if let Some((_, plant)) = self.plants.get_mut(&device) {
                plant.precautions = caps;
            }
        }
        for (device, mut samples) in peaks {
            samples.retain(|sample| self.is_in_span(sample.unix_s));
            let Some((clear, plant)) = self.plants.get_mut(&device) else { continue };
            for sample in samples {
                if let Some(share) = plant.count(sample, clear.p_ref) {
                    plant.remember(sample, share);
                }
            }
        }
    }

    /// Takes in a table, which errors will call `name`. `docs/operate/publishing.md` has its columns.
    pub fn read(&mut self, name: &Path, csv: impl Read) -> Result<(), InputError> {
        self.read_rows(name, csv, |_| true, |_, _, _| {})
    }

    /// The same for a host's history. Only the rows of the devices for which it `may_speak` count, and those are remembered.
    pub fn read_history(
        &mut self,
        name: &Path,
        csv: impl Read,
        may_speak: impl Fn(DeviceId) -> bool,
    ) -> Result<(), InputError> {
        self.read_rows(name, csv, may_speak, Plant::remember)
    }

    fn read_rows(
        &mut self,
        name: &Path,
        csv: impl Read,
        may_speak: impl Fn(DeviceId) -> bool,
        on_counted: impl Fn(&mut Plant, Sample, f64),
    ) -> Result<(), InputError> {
        let columns = ["unix_s", "device", "p_kw", "told_kw", "clear_sky_kw", "kind", "state"];
        let mut table = Table::from_reader(name, csv, columns, &columns[3..])?;
        let since_unix_s = self.since_unix_s();
        while let Some([unix_s, device, p_kw, told_kw, clear_sky_kw, kind, state]) = table.next_row()? {
            let counts = kind.optional(Cell::text)?.is_none_or(|kind| kind == "solar");
            let is_following = state.optional(Cell::text)?.is_none_or(|state| state == "following");
            let Some(unix_s) = counts.then(|| unix_s.number()).transpose()? else { continue };
            let is_misdated = unix_s > self.now_unix_s.max(self.until_unix_s) + STAMP_LEAD_S;
            let counts = is_misdated || self.is_in_span(unix_s);
            let Some(id) = counts.then(|| device.integer()).transpose()?.map(DeviceId) else { continue };
            let Some((clear, plant)) = self.plants.get_mut(&id).filter(|_| may_speak(id)) else { continue };
            let Some(p_kw) = p_kw.optional(Cell::number)? else {
                plant.is_unmeasured |= is_following;
                continue;
            };
            // What holds down a device that follows no setpoint is not in the table.
            if !is_following {
                plant.least = plant.least.max(p_kw / clear.p_ref);
                continue;
            }
            let (told_kw, clear_sky_kw) =
                (told_kw.optional(Cell::number)?, clear_sky_kw.optional(Cell::number)?);
            let sample = Sample { unix_s, p_kw, told_kw, clear_sky_kw };
            match plant.count(sample, clear.p_ref) {
                Some(_) if is_misdated => plant.highest = Some(1.0),
                Some(share) => on_counted(plant, sample, share),
                None => {}
            }
            let spell = (unix_s - since_unix_s) / (SUN_MEMORY / SPELLS).as_secs_f64();
            plant.seen |= 1 << (spell as u32).min(SPELLS - 1);
        }
        Ok(())
    }

    /// Some readings of these `devices` could not be had. Each is capped near the sun that is known, unless its others leave no gap.
    pub fn doubt(&mut self, devices: &BTreeSet<DeviceId>) {
        for (device, (_, plant)) in &mut self.plants {
            plant.is_in_doubt |= devices.contains(device) && plant.seen.count_ones() < SPELLS;
        }
    }

    /// Caps those of these `solar` plants that have no reading under a setpoint, so that no session counts on sun which
    /// nobody has seen. The cap rises with their first readings.
    pub fn cap_unread(&mut self, solar: &BTreeSet<DeviceId>) {
        for (device, (clear, plant)) in &mut self.plants {
            let is_unread = plant.highest.is_none() && !plant.is_unmeasured;
            plant.is_in_doubt |= is_unread && clear.p_ref > 0.0 && solar.contains(device);
        }
    }

    /// How many plants have a reading under a setpoint.
    pub fn read_plants(&self) -> usize {
        self.plants.values().filter(|(_, plant)| plant.highest.is_some()).count()
    }

    /// The ranges to plan for, of the devices that have a reading or a cap.
    pub fn ranges(&self) -> BTreeMap<DeviceId, DeviceRange> {
        self.plants
            .iter()
            .filter_map(|(&device, (clear, plant))| Some((device, plant.range(*clear)?)))
            .collect()
    }

    /// How many plants are capped as a precaution: of those with readings, and of those without.
    pub fn capped(&self) -> [usize; 2] {
        let capped = self.plants.values().filter(|(_, plant)| plant.precaution().is_some());
        [true, false]
            .map(|is_read| capped.clone().filter(|(_, plant)| plant.highest.is_some() == is_read).count())
    }

    /// What the next plan should [recall](Self::recall), if this one is published.
    pub fn into_memory(self) -> SunMemory {
        let mut memory = SunMemory::default();
        for (device, (clear, mut plant)) in self.plants {
            let cap = plant.precaution().map(|share| capped_at(clear, share).p_max);
            plant.precautions.extend(cap.map(|cap| (self.until_unix_s, cap)));
            if !plant.precautions.is_empty() {
                memory.precautions.insert(device, plant.precautions);
            }
            if !plant.peaks.is_empty() {
                memory.peaks.insert(device, plant.peaks.into_values().map(|(_, sample)| sample).collect());
            }
        }
        memory
    }
}

impl Conditions {
    /// Takes these conditions to be for a clear sky, and gives each solar plant its highest share of that in `readings`.
    ///
    /// The sky counts as clear for a plant that was curtailed, or that has no reading by day.
    pub fn for_high_sun(mut self, network: &Network, readings: impl IntoIterator<Item = SunReading>) -> Self {
        let mut highest = vec![None; self.ranges.len()];
        readings.into_iter().for_each(|reading| reading.raise(&mut highest));
        for ((range, highest), (_, device)) in self.ranges.iter_mut().zip(highest).zip(network.devices()) {
            if device.kind == DeviceKind::Solar {
                *range = planned_for(*range, highest.unwrap_or(1.0));
            }
        }
        self
    }
}

/// The range for this share of the `clear` sky. A plant with a limit on export must not go uncapped.
fn planned_for(clear: DeviceRange, share: f64) -> DeviceRange {
    if clear.p_max < clear.p_ref {
        return capped_at(clear, share);
    }
    let planned = with_sun(clear, share * clear.p_ref);
    if clear.p_max > clear.p_ref { DeviceRange { p_max: clear.p_max, ..planned } } else { planned }
}

/// The same for a plant that must stay capped. It keeps a trace more sun than it may give, which is what gives it a cap.
fn capped_at(clear: DeviceRange, share: f64) -> DeviceRange {
    let planned = with_sun(clear, share * clear.p_ref);
    let least_sun = planned.p_max + 1e-4 * (clear.p_ref - planned.p_max);
    DeviceRange { p_ref: planned.p_ref.max(least_sun), ..planned }
}

/// A solar plant's range if it has this much sun. A bound that was below its sun, such as a limit on export, stays.
pub fn with_sun(range: DeviceRange, sun_mw: f64) -> DeviceRange {
    let p_max = if range.p_max < range.p_ref { range.p_max.min(sun_mw) } else { sun_mw };
    DeviceRange { p_ref: sun_mw, p_min: range.p_min.min(p_max), p_max }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{Recipe, generate};
    use feederwide_model::Session;

    #[test]
    fn a_plant_gets_its_best_share_unless_it_was_curtailed_or_not_seen() {
        let case = generate(&Recipe { buses: 30, depth: 5, sessions: 1, ..Recipe::default() }).unwrap();
        let (network, clear) = (case.network(), case.conditions(Session(1)));
        let device = network.devices().iter().position(|(_, one)| one.kind == DeviceKind::Solar).unwrap();
        let share = |readings: &[(f64, f64, bool)]| {
            let read = |&(p, clear_sky, is_curtailed)| SunReading { device, p, clear_sky, is_curtailed };
            let plan = clear.clone().for_high_sun(network, readings.iter().map(read));
            plan.ranges[device].p_max / clear.ranges[device].p_max
        };
        assert_eq!(share(&[(1.0, 8.0, false), (2.0, 4.0, false), (3.0, 12.0, false)]), 0.5);
        assert_eq!(share(&[(1.0, 8.0, true), (2.0, 4.0, false)]), 1.0);
        assert_eq!([share(&[(0.0, 0.0, false)]), share(&[(9.0, 8.0, false)])], [1.0; 2]);
    }

    #[test]
    fn a_plant_at_a_small_cap_keeps_the_clear_sky_although_its_meter_shows_a_little_less() {
        let sun_kw = |p_kw: f64, told_kw: f64| {
            let clear = DeviceRange { p_ref: 32.0, p_min: 0.0, p_max: 32.0 };
            let mut sun = HighSun::new(BTreeMap::from([(DeviceId(7), clear)]), 0.0, 0.0);
            let csv = format!("unix_s,device,p_kw,told_kw\n0,7,{p_kw},{told_kw}\n");
            sun.read(Path::new("readings.csv"), csv.as_bytes()).unwrap();
            sun.ranges()[&DeviceId(7)].p_ref
        };
        assert_eq!([sun_kw(-0.02, 0.0), sun_kw(-1.0, 0.0), sun_kw(1.9, 1.99)], [32.0; 3]);
        assert_eq!(sun_kw(1.0, 2.0), 1.0);
    }

    #[test]
    fn missing_readings_cap_a_plant_only_if_the_others_leave_a_gap() {
        let is_uncapped = |gap: std::ops::Range<i32>| {
            let clear = DeviceRange { p_ref: 40.0, p_min: 0.0, p_max: 40.0 };
            let mut sun = HighSun::new(BTreeMap::from([(DeviceId(7), clear)]), 0.0, 0.0);
            let rows = (0..1800)
                .step_by(10)
                .filter(|ago_s| !gap.contains(ago_s))
                .map(|ago_s| format!("-{ago_s},7,3\n"));
            sun.read(
                Path::new("readings.csv"),
                format!("unix_s,device,p_kw\n{}", String::from_iter(rows)).as_bytes(),
            )
            .unwrap();
            sun.doubt(&[DeviceId(7)].into());
            sun.ranges()[&DeviceId(7)] == DeviceRange { p_ref: 3.0, p_min: 0.0, p_max: 3.0 }
        };
        assert_eq!([0..0, 100..160, 600..900, 60..1800].map(is_uncapped), [true, true, false, false]);
    }

    /// The plan for a plant of 40 kW in each of so many sessions. Its home dies at 0 s, and its standby reads it from 20 s on.
    fn plans_after_a_takeover(sessions: i32, sun_kw: impl Fn(i32) -> f64) -> Vec<DeviceRange> {
        let (device, clear) = (DeviceId(7), DeviceRange { p_ref: 40.0, p_min: 0.0, p_max: 40.0 });
        let (mut memory, mut plans, mut rows) = (SunMemory::default(), Vec::new(), Vec::new());
        for now_s in (-1..sessions).map(|session| 300 * session + 10) {
            let cap =
                plans.last().filter(|plan: &&DeviceRange| plan.p_max < plan.p_ref).map(|plan| plan.p_max);
            let told = cap.map(|cap| cap.to_string()).unwrap_or_default();
            let row = |at_s| (at_s, format!("{at_s},7,{},{told}\n", sun_kw(at_s).min(cap.unwrap_or(40.0))));
            rows.extend((now_s - 300..now_s).step_by(10).map(row));
            rows.retain(|&(at_s, _)| now_s < 0 || at_s >= 20);
            let csv = String::from_iter(rows.iter().map(|(_, row)| &row[..]));
            let mut sun = HighSun::new(BTreeMap::from([(device, clear)]), now_s.into(), now_s.into());
            sun.recall(memory);
            let csv = format!("unix_s,device,p_kw,told_kw\n{csv}");
            sun.read_history(Path::new("history.csv"), csv.as_bytes(), |_| true).unwrap();
            sun.doubt(&BTreeSet::from_iter((now_s > 0).then_some(device)));
            plans.push(sun.ranges().get(&device).copied().unwrap_or(clear));
            memory = serde_json::from_str(&serde_json::to_string(&sun.into_memory()).unwrap()).unwrap();
        }
        plans.split_off(1)
    }

    #[test]
    fn after_a_takeover_on_a_dark_day_a_plant_is_planned_for_little_sun_and_capped_until_it_has_been_watched()
    {
        let plans = plans_after_a_takeover(8, |_| 3.0);
        assert!(plans.iter().all(|plan| plan.p_ref < 5.0), "{plans:?}");
        let is_capped = Vec::from_iter(plans.iter().map(|plan| plan.p_max < plan.p_ref));
        assert_eq!(is_capped, [true, true, true, true, true, true, false, false]);
    }

    #[test]
    fn sun_that_outgrows_such_a_cap_raises_it_by_steps_and_never_meets_an_uncapped_plant() {
        for later_kw in [5.0, 12.0, 40.0] {
            let plans = plans_after_a_takeover(20, |at_s| if at_s < 400 { 3.0 } else { later_kw });
            for plan in &plans {
                assert!(plan.p_max < plan.p_ref || plan.p_ref >= later_kw, "{plans:?}");
                assert!(plan.p_ref < RISE * later_kw + 2.0, "{plans:?}");
            }
            assert!(plans[5].p_max >= later_kw, "{plans:?}");
            assert_eq!(plans[19], DeviceRange { p_ref: later_kw, p_min: 0.0, p_max: later_kw });
        }
    }

    #[test]
    fn no_session_counts_on_the_sun_of_a_plant_without_a_reading() {
        let (device, clear) = (DeviceId(7), DeviceRange { p_ref: 50.0, p_min: 0.0, p_max: 50.0 });
        let plan = |rows: &str, memory| {
            let mut sun = HighSun::new(BTreeMap::from([(device, clear)]), 0.0, 0.0);
            sun.recall(memory);
            let csv = format!("unix_s,device,state,told_kw,p_kw\n{rows}");
            sun.read_history(Path::new("history.csv"), csv.as_bytes(), |_| true).unwrap();
            sun.cap_unread(&[device].into());
            (sun.ranges().get(&device).copied().unwrap_or(clear), sun.into_memory())
        };
        let (unread, memory) = plan("", SunMemory::default());
        assert_eq!(unread, DeviceRange { p_max: 2.0, ..clear });
        assert_eq!(plan("0,7,following,2,2", memory).0.p_max, 6.0);
        let first = |rows| plan(rows, SunMemory::default()).0.p_max.round();
        assert_eq!(["0,7,released,,20", "0,7,lapsed,,", "0,7,following,2,"].map(first), [22.0, 2.0, 50.0]);
    }

    #[test]
    fn sun_that_the_dead_home_had_seen_still_counts() {
        let plans = plans_after_a_takeover(2, |at_s| if at_s == -400 { 30.0 } else { 3.0 });
        assert!(plans.iter().all(|plan| (30.0..32.0).contains(&plan.p_max)), "{plans:?}");
    }

    #[test]
    fn a_limit_on_export_outlasts_a_cloud() {
        let planned = |p_kw: f64| {
            let clear = DeviceRange { p_ref: 40.0, p_min: 0.0, p_max: 10.0 };
            let mut sun = HighSun::new(BTreeMap::from([(DeviceId(7), clear)]), 0.0, 0.0);
            sun.read(Path::new("readings.csv"), format!("unix_s,device,p_kw\n0,7,{p_kw}\n").as_bytes())
                .unwrap();
            let range = sun.ranges()[&DeviceId(7)];
            (range.p_ref, range.p_max)
        };
        let (sun, cap) = planned(8.0);
        assert!(cap == 8.0 && cap < sun && sun < 8.01, "{sun}, {cap}");
        assert_eq!(planned(20.0), (20.0, 10.0));
    }

    #[test]
    fn a_plant_with_a_reading_from_the_future_keeps_the_clear_sky() {
        let sun_kw = |now_unix_s: f64| {
            let clear = DeviceRange { p_ref: 32.0, p_min: 0.0, p_max: 32.0 };
            let mut sun = HighSun::new(BTreeMap::from([(DeviceId(7), clear)]), 0.0, now_unix_s);
            sun.read(Path::new("readings.csv"), &b"unix_s,device,p_kw\n-10,7,4\n120,7,26\n"[..]).unwrap();
            sun.ranges()[&DeviceId(7)].p_ref
        };
        assert_eq!(sun_kw(0.0), 32.0);
        assert_eq!(sun_kw(120.0), 4.0, "a forecast that is published again must not change");
    }

    #[test]
    fn a_limit_above_the_clear_sky_stays_in_the_plan() {
        let clear = DeviceRange { p_ref: 8.0, p_min: 0.0, p_max: 10.0 };
        assert_eq!(planned_for(clear, 0.5), DeviceRange { p_ref: 4.0, ..clear });
    }
}
