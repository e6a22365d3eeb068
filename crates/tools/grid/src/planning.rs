//! The planning forecast of the sun: not the likeliest, but the most that each plant has lately had.
//!
//! A session that is planned for high sun needs no caps while the clouds are there, and is still right when they part.

use crate::table::{Cell, InputError, Table};
use crate::{Conditions, Network};
use feederwide_model::{DeviceId, DeviceKind, DeviceRange};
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

/// [`Conditions::for_high_sun`] without a network, from tables of readings like a host's history. Powers are in kW.
pub struct HighSun {
    /// In the order of the devices.
    clear: Vec<(DeviceId, DeviceRange)>,
    until_unix_s: f64,
    now_unix_s: f64,
    highest: Vec<Option<f64>>,
    /// A bit for each of the [`SPELLS`] in which it has a reading.
    seen: Vec<u16>,
}

impl HighSun {
    /// For devices with these ranges under a `clear` sky. Only the readings of [`SUN_MEMORY`] up to this time count.
    /// One from after `now_unix_s` shows a clock that is ahead, so that its plant's other readings are older than they say.
    pub fn new(clear: BTreeMap<DeviceId, DeviceRange>, until_unix_s: f64, now_unix_s: f64) -> Self {
        Self {
            highest: vec![None; clear.len()],
            seen: vec![0; clear.len()],
            clear: Vec::from_iter(clear),
            until_unix_s,
            now_unix_s,
        }
    }

    /// When the readings that count begin.
    pub fn since_unix_s(&self) -> f64 {
        self.until_unix_s - SUN_MEMORY.as_secs_f64()
    }

    /// Takes in a table, which errors will call `name`. `docs/operate/publishing.md` has its columns.
    pub fn read(&mut self, name: &Path, csv: impl Read) -> Result<(), InputError> {
        self.read_only(name, csv, |_| true)
    }

    /// The same, but only the rows of the devices for which its source `may_speak`.
    pub fn read_only(
        &mut self,
        name: &Path,
        csv: impl Read,
        may_speak: impl Fn(DeviceId) -> bool,
    ) -> Result<(), InputError> {
        let columns = ["unix_s", "device", "p_kw", "told_kw", "clear_sky_kw", "kind", "state"];
        let mut table = Table::from_reader(name, csv, columns, &columns[3..])?;
        while let Some([unix_s, device, p_kw, told_kw, clear_sky_kw, kind, state]) = table.next_row()? {
            // What holds down a device that follows no setpoint is not in the table.
            let counts = kind.optional(Cell::text)?.is_none_or(|kind| kind == "solar")
                && state.optional(Cell::text)?.is_none_or(|state| state == "following");
            let Some(unix_s) = counts.then(|| unix_s.number()).transpose()? else { continue };
            let is_misdated = unix_s > self.now_unix_s.max(self.until_unix_s) + STAMP_LEAD_S;
            let counts = is_misdated || (self.since_unix_s()..=self.until_unix_s).contains(&unix_s);
            let Some(p) = p_kw.optional(Cell::number)?.filter(|_| counts) else { continue };
            let id = DeviceId(device.integer()?);
            let place = self.clear.binary_search_by_key(&id, |&(id, _)| id).ok();
            let Some(device) = place.filter(|_| may_speak(id)) else { continue };
            let size = self.clear[device].1.p_ref;
            let clear_sky = clear_sky_kw.optional(Cell::number)?.unwrap_or(size);
            // At a cap of 0, the meter shows the plant's own use.
            let is_at = |told: f64| p.max(0.0) >= told - AT_CAP_SLACK * size.max(told);
            let is_curtailed = is_misdated || told_kw.optional(Cell::number)?.is_some_and(is_at);
            SunReading { device, p, clear_sky, is_curtailed }.raise(&mut self.highest);
            let spell = (unix_s - self.since_unix_s()) / (SUN_MEMORY / SPELLS).as_secs_f64();
            self.seen[device] |= 1 << (spell as u32).min(SPELLS - 1);
        }
        Ok(())
    }

    /// Some readings of these `devices` could not be had. Each keeps the clear sky, unless its others leave no gap.
    pub fn doubt(&mut self, devices: &BTreeSet<DeviceId>) {
        for (((device, _), seen), highest) in self.clear.iter().zip(&self.seen).zip(&mut self.highest) {
            highest.take_if(|_| devices.contains(device) && seen.count_ones() < SPELLS);
        }
    }

    /// The ranges to plan for, of the devices that have a reading.
    pub fn ranges(self) -> BTreeMap<DeviceId, DeviceRange> {
        let planned = |((device, clear), share): ((_, DeviceRange), Option<f64>)| {
            Some((device, planned_for(clear, share?)))
        };
        self.clear.into_iter().zip(self.highest).filter_map(planned).collect()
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

/// The range for this share of the `clear` sky. A plant with a limit on export keeps a trace more sun than it may give,
/// since it could otherwise go uncapped.
fn planned_for(clear: DeviceRange, share: f64) -> DeviceRange {
    let planned = with_sun(clear, share * clear.p_ref);
    let least_sun =
        if clear.p_max < clear.p_ref { planned.p_max + 1e-4 * (clear.p_ref - planned.p_max) } else { 0.0 };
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
    fn missing_readings_cost_a_plant_its_plan_only_if_the_others_leave_a_gap() {
        let is_planned = |gap: std::ops::Range<i32>| {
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
            !sun.ranges().is_empty()
        };
        assert_eq!([0..0, 100..160, 600..900, 60..1800].map(is_planned), [true, true, false, false]);
    }

    /// The home is dead, and its standby has read 3 kW for the five minutes since.
    #[test]
    #[should_panic(expected = "on a dark day")]
    fn known_issue_after_a_takeover_a_plant_is_planned_for_a_clear_sky() {
        let clear = DeviceRange { p_ref: 40.0, p_min: 0.0, p_max: 40.0 };
        let mut sun = HighSun::new(BTreeMap::from([(DeviceId(7), clear)]), 0.0, 0.0);
        let rows = String::from_iter((0..300).map(|ago_s| format!("-{ago_s},7,3\n")));
        sun.read(Path::new("history.csv"), format!("unix_s,device,p_kw\n{rows}").as_bytes()).unwrap();
        sun.doubt(&[DeviceId(7)].into());
        assert!(!sun.ranges().is_empty(), "40 kW are counted on, on a dark day");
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
}
