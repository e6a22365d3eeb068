//! What a client measures. It describes each quantity once, in a *mirror*, and then posts readings of it.
//!
//! Readings come once a minute or so, and may be averages. The supervisor takes each for the present, so one from before the
//! device was told otherwise is withheld.
//!
//! A device's export is *forward* in the standard's edition of 2023. In that of 2018, on which CSIP-AUS rests, it is *reverse*.

use crate::inbound::{Bits, MeterReading, Mrid, ReadingType, Sample, UsagePoint};
use crate::nameplate::{IDEAL_V, W_PER_MW};
use crate::refusal::Refusal;
use crate::schedule::seconds;
use feederwide_host::Now;
use feederwide_model::{ACCURACY_SHARE, Device, DeviceKind, Instant, Power, Terminals};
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

/// Directions. A positive value is injected if it is net, and drawn if it has no direction.
const FORWARD: u8 = 1;
const NET: u8 = 4;
const REVERSE: u8 = 19;

/// The enterprise number that ends the identifiers of py20305, which speaks CSIP-AUS with the signs of 2023.
const PY20305: u32 = 53_630;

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
    /// The direction that a solar inverter's output has shown to be export.
    shown_export: Option<u8>,
}

impl Mirror {
    /// Which of forward and reverse is injected. Only the edition of 2023 has net readings.
    fn export(&self, is_australian: bool) -> u8 {
        let has_net =
            self.point.meters.iter().any(|it| it.kind.is_some_and(|kind| kind.flow_direction == NET));
        let is_older = is_australian && !has_net && self.point.mrid.0 as u32 != PY20305;
        self.shown_export.unwrap_or(if is_older { REVERSE } else { FORWARD })
    }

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
        let shown_export = known.as_ref().and_then(|known| known.shown_export);
        let latest;
        (point.meters, latest) = known.map(|known| (known.point.meters, known.latest)).unwrap_or_default();
        self.update(Mirror { point, latest, shown_export }, meters, now).map(|()| is_new)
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

    /// The same for a simulated client, which has one mirror.
    pub fn take_ideal(&mut self, Terminals { power, v_pu }: Terminals, is_of_premises: bool, now: Now) {
        let (role, w_per_mw) = if is_of_premises { (OF_PREMISES, -W_PER_MW) } else { (OF_DEVICE, W_PER_MW) };
        let values = [
            (WATTS, power.p * w_per_mw),
            (VARS, power.q * w_per_mw),
            (VOLTS, v_pu.unwrap_or(f64::NAN) * IDEAL_V),
        ];
        let latest = values.into_iter().filter(|(_, value)| value.is_finite()).map(|(uom, value)| {
            let mut kind = ReadingType::default();
            (kind.uom, kind.flow_direction) = (uom, NET);
            (Mrid(uom.into()), Latest { kind, value, since_s: seconds(now), posted_at: now.instant })
        });
        let point = UsagePoint::with_roles(Bits(role));
        self.0.insert(point.mrid, Mirror { point, latest: latest.collect(), shown_export: None });
    }

    pub fn remove(&mut self, mirror: Mrid) -> bool {
        self.0.remove(&mirror).is_some()
    }

    /// A solar inverter draws next to nothing, so any real power to speak of settles its client's signs.
    pub fn learn_signs(&mut self, device: &Device) {
        let least_w = ACCURACY_SHARE * device.s_max_mva * W_PER_MW;
        for mirror in self.0.values_mut().filter(|_| device.kind == DeviceKind::Solar) {
            let real = mirror
                .latest
                .values()
                .filter(|it| it.kind.uom == WATTS && PLAIN.contains(&it.kind.data_qualifier));
            let forward_w: f64 = real
                .map(|it| match it.kind.flow_direction {
                    FORWARD => it.value,
                    REVERSE => -it.value,
                    _ => 0.0,
                })
                .sum();
            if forward_w.abs() > least_w {
                mirror.shown_export = Some(if forward_w > 0.0 { FORWARD } else { REVERSE });
            }
        }
    }

    /// What a connection's site has last measured. A meter of premises counts its import as forward, in either edition.
    pub fn of_premises(&self, lasts: Duration, nominal_v: Option<f64>, now: Instant) -> Option<Terminals> {
        let own = self.0.values().filter(|it| it.point.role_flags.0 & OF_PREMISES != 0);
        let current =
            own.flat_map(|mirror| mirror.latest.values()).filter(|latest| now - latest.posted_at < lasts);
        let directed = current.map(|&Latest { kind, value, .. }| match kind.flow_direction {
            NET if kind.uom != VOLTS => (kind, NET, -value),
            REVERSE => (kind, FORWARD, value),
            _ => (kind, REVERSE, value),
        });
        Some(Self::combined(directed, nominal_v)?.0)
    }

    /// What the device has measured since `changed_s`, and whether that lacks the reactive power. A reading `lasts` so long.
    pub fn terminals(
        &self,
        changed_s: i64,
        lasts: Duration,
        nominal_v: Option<f64>,
        is_australian: bool,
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
        let current = own.flat_map(|mirror| {
            let export = mirror.export(is_australian);
            mirror.latest.values().filter(is_current).map(move |&Latest { kind, value, .. }| {
                match kind.flow_direction {
                    NET => (kind, NET, value),
                    direction if direction == export => (kind, FORWARD, value),
                    _ => (kind, REVERSE, value),
                }
            })
        });
        Self::combined(current, nominal_v)
    }

    /// Of `current` readings in which forward is injected.
    fn combined(
        current: impl Iterator<Item = (ReadingType, u8, f64)> + Clone,
        nominal_v: Option<f64>,
    ) -> Option<(Terminals, bool)> {
        // A quantity can be mirrored twice, as a plain and as an average value.
        let of = |unit: u8, phases: &[[u8; 2]]| {
            let wanted =
                current.clone().filter(|(kind, ..)| kind.uom == unit && PLAIN.contains(&kind.data_qualifier));
            BTreeMap::from_iter(wanted.filter_map(|(kind, direction, value)| {
                Some(((phases.iter().position(|codes| codes.contains(&kind.phase))?, direction), value))
            }))
        };
        let parts =
            |unit| [ALL_PHASES, EACH_PHASE].into_iter().map(|it| of(unit, it)).find(|it| !it.is_empty());
        let injected = |unit| {
            let parts = parts(unit)?;
            let signed = parts.iter().map(|(&(phase, direction), &value)| match direction {
                NET => value,
                _ if parts.contains_key(&(phase, NET)) => 0.0,
                FORWARD => value,
                _ => -value,
            });
            Some(signed.sum::<f64>() / W_PER_MW)
        };
        let volts = parts(VOLTS).map(|parts| parts.values().sum::<f64>() / parts.len() as f64);
        let (p, q) = (injected(WATTS)?, injected(VARS));
        let v_pu = volts.zip(nominal_v).map(|(volts, nominal_v)| volts / nominal_v);
        Some((Terminals { power: Power { p, q: q.unwrap_or(0.0) }, v_pu }, q.is_none()))
    }
}
