//! What a client measures. It describes each quantity once, in a *mirror*, and then posts readings of it.
//!
//! Readings come once a minute or so, and may be averages. The supervisor takes each for the present, so one from before the
//! device was told otherwise is withheld.

use crate::inbound::{MeterReading, Mrid, ReadingType, Sample, UsagePoint};
use crate::nameplate::W_PER_MW;
use crate::refusal::Refusal;
use crate::schedule::seconds;
use feederwide_host::Now;
use feederwide_model::{Instant, Power, Terminals};
use feederwide_supervisor::SETTLING;
use std::collections::BTreeMap;
use std::time::Duration;

const MIRRORS_MAX: usize = 8;
const QUANTITIES_MAX: usize = 64;

/// Roles of a mirror.
const OF_PREMISES: u32 = 0x02;
const OF_DEVICE: u32 = 0x08;

/// Units.
const VOLTS: u8 = 29;
const WATTS: u8 = 38;
const VARS: u8 = 63;

/// The qualifiers of a plain or an average value, as against a maximum or a deviation.
const PLAIN: [u8; 3] = [0, 2, 12];

/// The two codes of all phases together, and of each alone.
const ALL_PHASES: &[[u8; 2]] = &[[0, 224]];
const EACH_PHASE: &[[u8; 2]] = &[[128, 129], [64, 65], [32, 33]];

/// The directions in which a positive value is injected: forward and net. In any other it is drawn.
const INJECTED: [u8; 2] = [1, 4];

/// The flags of a reading that was entered by hand, estimated, questioned or forecast.
const UNMEASURED: u32 = 0x5e;

/// The newest reading of one quantity.
#[derive(Clone, Copy)]
struct Latest {
    kind: ReadingType,
    value: f64,
    /// When the time began that it is of.
    since_s: i64,
    posted_at: Instant,
}

#[derive(Clone)]
struct Mirror {
    /// Without readings.
    point: UsagePoint,
    latest: BTreeMap<Mrid, Latest>,
}

impl Mirror {
    fn take(&mut self, meter: MeterReading, now: Now) -> Result<(), Refusal> {
        let MeterReading { mrid, sets, reading, kind } = meter;
        let known = &mut self.point.meters;
        if kind.is_some() {
            known.retain(|other| other.mrid != mrid);
            known.push(MeterReading { mrid, sets: Vec::new(), reading: None, kind });
        }
        if known.len() > QUANTITIES_MAX {
            return Err(Refusal::full(format!("a mirror can have {QUANTITIES_MAX} quantities")));
        }
        let kind = known.iter().find(|other| other.mrid == mrid).and_then(|known| known.kind);
        let kind = kind.ok_or_else(|| Refusal::invalid("a new MirrorMeterReading needs a ReadingType"))?;
        let in_sets = sets.iter().flat_map(|set| {
            set.readings
                .iter()
                .map(|&one| Sample { time_period: one.time_period.or(Some(set.time_period)), ..one })
        });
        for Sample { quality_flags, time_period, value } in in_sets.chain(reading) {
            let Some(count) = value else { continue };
            if count.unsigned_abs() >= 1 << 47 {
                return Err(Refusal::invalid("a reading has at most 48 bits"));
            }
            let since_s = time_period.map_or(i64::MAX, |period| period.start).min(seconds(now));
            let is_newest = self
                .latest
                .get(&mrid)
                .is_none_or(|last| last.since_s <= since_s || last.since_s > seconds(now));
            if is_newest && quality_flags.is_none_or(|flags| flags.0 & UNMEASURED == 0) {
                let value = count as f64 * kind.power_of_ten_multiplier.factor();
                self.latest.insert(mrid, Latest { kind, value, since_s, posted_at: now.instant });
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Mirrors(BTreeMap<Mrid, Mirror>);

impl Mirrors {
    pub fn points(&self) -> impl ExactSizeIterator<Item = &UsagePoint> {
        self.0.values().rev().map(|mirror| &mirror.point)
    }

    /// Adds a mirror, or adds to the one with its identifier. Returns whether it is new.
    pub fn describe(&mut self, mut point: UsagePoint, now: Now) -> Result<bool, Refusal> {
        let (known, meters) = (self.0.get(&point.mrid).cloned(), std::mem::take(&mut point.meters));
        let is_new = known.is_none();
        if is_new && self.0.len() == MIRRORS_MAX {
            return Err(Refusal::full(format!("a client can have {MIRRORS_MAX} mirrors")));
        }
        let latest;
        (point.meters, latest) = known.map(|known| (known.point.meters, known.latest)).unwrap_or_default();
        self.update(Mirror { point, latest }, meters, now).map(|()| is_new)
    }

    pub fn post(&mut self, mirror: Mrid, meters: Vec<MeterReading>, now: Now) -> Result<(), Refusal> {
        self.update(self.0.get(&mirror).cloned().ok_or_else(Refusal::not_found)?, meters, now)
    }

    /// Takes all of the `meters`, or none.
    fn update(&mut self, mut mirror: Mirror, meters: Vec<MeterReading>, now: Now) -> Result<(), Refusal> {
        meters.into_iter().try_for_each(|meter| mirror.take(meter, now))?;
        self.0.insert(mirror.point.mrid, mirror);
        Ok(())
    }

    pub fn remove(&mut self, mirror: Mrid) -> bool {
        self.0.remove(&mirror).is_some()
    }

    /// What the device has measured since `changed_s`, and whether that lacks the reactive power. A reading `lasts` so long.
    pub fn terminals(
        &self,
        changed_s: i64,
        lasts: Duration,
        nominal_v: Option<f64>,
        now: Instant,
    ) -> Option<(Terminals, bool)> {
        let is_current = |latest: &&Latest| match u64::try_from(latest.since_s.saturating_sub(changed_s)) {
            Ok(0) | Err(_) => false,
            // It may have caught the device on its way, and so must not be enough for a miss.
            Ok(after_s) if after_s < SETTLING.as_secs() => {
                now - latest.posted_at < lasts.min(SETTLING * 3 / 4)
            }
            Ok(_) => now - latest.posted_at < lasts,
        };
        let own = self.0.values().filter(|it| it.point.role_flags.0 & (OF_PREMISES | OF_DEVICE) == OF_DEVICE);
        let current = own.flat_map(|mirror| mirror.latest.values()).filter(is_current);
        // A quantity can be mirrored twice, as a plain and as an average value.
        let of = |unit: u8, phases: &[[u8; 2]]| {
            let wanted =
                current.clone().filter(|it| it.kind.uom == unit && PLAIN.contains(&it.kind.data_qualifier));
            BTreeMap::from_iter(wanted.filter_map(|&Latest { kind, value, .. }| {
                let phase = phases.iter().position(|codes| codes.contains(&kind.phase))?;
                Some(((phase, INJECTED.contains(&kind.flow_direction)), value))
            }))
        };
        let parts =
            |unit| [ALL_PHASES, EACH_PHASE].into_iter().map(|it| of(unit, it)).find(|it| !it.is_empty());
        let injected = |unit| {
            let signed = |((_, is_injected), value): (_, f64)| if is_injected { value } else { -value };
            parts(unit).map(|parts| parts.into_iter().map(signed).sum::<f64>() / W_PER_MW)
        };
        let volts = parts(VOLTS).map(|parts| parts.values().sum::<f64>() / parts.len() as f64);
        let (p, q) = (injected(WATTS)?, injected(VARS));
        let v_pu = volts.zip(nominal_v).map(|(volts, nominal_v)| volts / nominal_v);
        Some((Terminals { power: Power { p, q: q.unwrap_or(0.0) }, v_pu }, q.is_none()))
    }
}
