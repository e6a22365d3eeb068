//! A connection's limits on export and import, and how a session chooses them.
//!
//! A connection cannot be dispatched. Its row of the forecast says what the site may want to inject, from `p_min` to `p_max`,
//! and its limits cut that off. What is left is a [range](InjectionRange), and the certificate proves that like any other.
//!
//! The solver chooses one of the two limits, as the real power of an ordinary device whose cost is for what it is refused. It
//! plans with a *tube*: steps of fixed length about that power, which hold the range wherever the power ends up. So the room
//! for a connection stands still while its limit moves.
//!
//! A client keeps its former limits until it polls, so the range holds those too. A lower limit therefore frees no room before the
//! next session. Where that will not do, the buses raise the [`narrowing`](Terms::narrowing). `journal/envelopes.md` has the other designs.

use crate::{Device, DeviceKind, DeviceRange, InjectionRange, Power, tolerance};
use serde::{Deserialize, Serialize};

/// Unless its area is strained, a limit falls by at most this share of the rating in a session. The tube is that much longer.
const DRIFT_SHARE: f64 = 0.02;
/// The proof overstates how far ranges move a limit, so each end of the tube has this share of the range to spare.
const RESERVE_SHARE: f64 = 0.2;

/// For each [`narrowing`](Terms::narrowing): the share of its rise that a limit may make, and of its height above the floor that it may keep.
const STEPS: [(f64, f64); 7] =
    [(1.0, 1.0), (0.3, 1.0), (0.0, 1.0), (0.0, 1.0), (0.0, 0.6), (0.0, 0.3), (0.0, 0.0)];

/// The most real power that a site may export and import. Neither is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// Into the network.
    pub export_mw: f64,
    /// Out of it.
    pub import_mw: f64,
}

impl Envelope {
    /// What a site injects under these limits, if it wants to inject `mw`.
    pub fn cut(self, mw: f64) -> f64 {
        mw.min(self.export_mw).max(-self.import_mw)
    }

    /// The lesser of each limit.
    pub fn min(self, other: Self) -> Self {
        self.zip(other, f64::min)
    }

    /// The greater of each.
    pub fn max(self, other: Self) -> Self {
        self.zip(other, f64::max)
    }

    fn zip(self, other: Self, with: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            export_mw: with(self.export_mw, other.export_mw),
            import_mw: with(self.import_mw, other.import_mw),
        }
    }

    fn both(mw: f64) -> Self {
        Self { export_mw: mw, import_mw: mw }
    }

    fn of(&mut self, is_export: bool) -> &mut f64 {
        if is_export { &mut self.export_mw } else { &mut self.import_mw }
    }
}

/// All the limits from the `least` to the `most`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EnvelopeSpan {
    /// Of export and of import, each by itself.
    pub least: Envelope,
    /// Likewise.
    pub most: Envelope,
}

impl From<Envelope> for EnvelopeSpan {
    fn from(limits: Envelope) -> Self {
        Self { least: limits, most: limits }
    }
}

impl EnvelopeSpan {
    /// One that holds the `other` too.
    pub fn with(self, other: impl Into<Self>) -> Self {
        let other = other.into();
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    /// Whether it holds these `limits`, within the tolerance.
    pub fn contains(self, limits: Envelope) -> bool {
        let slack = Envelope::both(tolerance::DEVICE_MW);
        let (least, most) = (self.least.zip(slack, |a, b| a - b), self.most.zip(slack, |a, b| a + b));
        limits.max(least).min(most) == limits
    }

    /// The least and the most that a site injects under any of them, if it may want anything in `wanted`.
    pub fn cut(self, wanted: DeviceRange) -> [f64; 2] {
        let Self { least, most } = self;
        [
            Envelope { import_mw: most.import_mw, ..least }.cut(wanted.p_min),
            Envelope { export_mw: most.export_mw, ..least }.cut(wanted.p_max),
        ]
    }
}

impl Device {
    /// Whether it is given limits, and never a setpoint.
    pub fn is_connection(&self) -> bool {
        self.kind == DeviceKind::Connection
    }

    /// Whether the export that it prefers is its customer's sun, which is lost unless it is taken.
    pub fn can_lose_sun(&self) -> bool {
        matches!(self.kind, DeviceKind::Solar | DeviceKind::Connection)
    }

    /// The limits of a connection that no session goes below. Its client also keeps them while it has no others.
    pub fn floors(&self) -> Envelope {
        let floor = |mw: Option<f64>| mw.unwrap_or(f64::MAX).clamp(0.0, self.most_p());
        Envelope { export_mw: floor(self.fallback_mw), import_mw: floor(self.fallback_import_mw) }
    }

    /// The limits that a connection needs, to do all that its row of the forecast allows for.
    pub fn asked(&self, wanted: DeviceRange) -> Envelope {
        let asked = Envelope { export_mw: wanted.p_max, import_mw: -wanted.p_min };
        asked.min(self.unlimited()).max(self.floors())
    }

    /// All that a connection may do under its floors, if it may also rest.
    pub fn range_at_floors(&self, wanted: DeviceRange) -> InjectionRange {
        let wanted = DeviceRange { p_min: wanted.p_min.min(0.0), p_max: wanted.p_max.max(0.0), ..wanted };
        let bid =
            Bid::new(self, wanted, Terms { narrowing: Terms::MOST_NARROWING, ..Terms::at_floors(self) });
        bid.proved(bid.highest_mw())
    }

    /// The limits of a connection that cut nothing off.
    pub fn unlimited(&self) -> Envelope {
        Envelope::both(self.most_p())
    }
}

/// What a bus knows of one connection, beside the case and the forecast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The limits that its client may keep until it has fetched new ones.
    pub held: EnvelopeSpan,
    /// The most that its limits may be, by an operator's order or since its client is silent. That overrides the floors.
    pub ceiling: Option<Envelope>,
    /// How far a limit may rise above the held ones, if it has lately been contested. A long rise needs a long tube.
    pub rise_mw: Option<f64>,
    /// How many steps its area has taken towards the floors, since a limit of the network lacks its room.
    pub narrowing: u8,
}

impl Terms {
    /// From this [`narrowing`](Self::narrowing) on, a limit may fall to its floor at once.
    pub const FALLING_FROM: u8 = 3;
    /// At this [`narrowing`](Self::narrowing) a connection has its floors.
    pub const MOST_NARROWING: u8 = STEPS.len() as u8 - 1;

    /// For a connection that may have anything from its floors to all that it asks.
    pub fn free(device: &Device) -> Self {
        Self { held: device.unlimited().into(), narrowing: Self::FALLING_FROM, ..Self::default() }
    }

    /// For a client that holds nothing but its floors.
    pub fn at_floors(device: &Device) -> Self {
        Self { held: device.floors().into(), ..Self::default() }
    }
}

/// Why a connection has the limits that it has.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Ground {
    /// They are all that its forecast asks for.
    #[default]
    Asked,
    /// They are less, and rise as fast as can be proved beside the former ones.
    Rising,
    /// It shares the room of a limit of the network with others.
    Shared,
    /// Likewise, and it is down to its floor.
    Floor,
    /// An order caps it, or its client is silent or keeps no limits.
    Capped,
}

/// What a vote gives one connection.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allotment {
    /// Its place among its bus's devices.
    pub device: usize,
    /// Its new limits.
    pub limits: Envelope,
    /// Why they are so.
    pub ground: Ground,
    /// What they were chosen under.
    pub terms: Terms,
    /// The real power that the session is solved and costed for.
    pub expected_mw: f64,
    /// Whether best effort has proved the network's limits only there.
    pub is_assumed: bool,
}

impl Allotment {
    /// All the limits that the client may keep while this is the newest.
    pub fn span(&self) -> EnvelopeSpan {
        self.terms.held.with(self.limits)
    }

    /// The next session's [`Terms::rise_mw`]: twice the last rise, or two drifts.
    pub fn next_rise_mw(&self, device: &Device) -> Option<f64> {
        let risen = self.limits.zip(self.terms.held.most, |new, held| new - held);
        let least_mw = DRIFT_SHARE * device.most_p();
        matches!(self.ground, Ground::Rising | Ground::Shared | Ground::Floor)
            .then(|| 2.0 * risen.export_mw.max(risen.import_mw).max(least_mw))
    }
}

/// One connection in one session's problem.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bid {
    device: Device,
    /// Within the rating.
    wanted: DeviceRange,
    terms: Terms,
    /// Whether the solver chooses the limit on export, and not that on import.
    is_export: bool,
    /// The most that the limits may be.
    highest: Envelope,
    /// How far the chosen one may be below that.
    fall_mw: f64,
}

impl Bid {
    /// For a connection with this row of the forecast.
    pub fn new(device: &Device, wanted: DeviceRange, terms: Terms) -> Self {
        let [p_min, p_max] = [wanted.p_min, wanted.p_max].map(|mw| device.unlimited().cut(mw));
        let wanted = DeviceRange { p_ref: wanted.p_ref.min(p_max).max(p_min), p_min, p_max };
        let ceiling = terms.ceiling.unwrap_or(device.unlimited());
        let (mut floors, asked) = (device.floors().min(ceiling), device.asked(wanted).min(ceiling));
        let is_export = match wanted.p_ref >= 0.0 {
            true => asked.export_mw > floors.export_mw,
            false => asked.import_mw <= floors.import_mw,
        };
        let (rise_share, kept_share) = STEPS[usize::from(terms.narrowing.min(Terms::MOST_NARROWING))];
        let mut held = terms.held.most.max(floors).min(asked);
        // No price holds the other limit back, so it would creep into the room of one that is contested.
        let mut rise = Envelope::both(terms.rise_mw.unwrap_or(f64::MAX));
        *rise.of(!is_export) *= f64::from(terms.rise_mw.is_none());
        let rise = rise.min(asked.zip(held, |asked, held| asked - held));
        let risen = held.zip(rise, |held, rise| held + rise_share * rise);
        let kept = risen.zip(floors, |own, floor| own - (1.0 - kept_share) * (own - floor));
        // Rounding must not leave it above what is asked, nor the last step above the floors.
        let mut highest = if kept_share > 0.0 { kept.min(asked) } else { floors };
        let drifted_mw = *held.of(is_export) - DRIFT_SHARE * device.most_p();
        let lowest_mw = if terms.narrowing < Terms::FALLING_FROM { drifted_mw } else { 0.0 };
        let fall_mw = (*highest.of(is_export) - floors.of(is_export).max(lowest_mw)).max(0.0);
        Self { device: *device, wanted, terms, is_export, highest, fall_mw }
    }

    /// The ordinary device and range whose real power stands for the chosen limit.
    ///
    /// A MWh that it is refused costs its `cost_p` and any positive `energy_price`, and more by its `cost_pp`.
    pub fn posed(&self, energy_price: f64) -> (Device, DeviceRange) {
        let refusal = energy_price.max(0.0) + self.device.cost_p;
        let refused_mw = *self.asked().of(self.is_export) - *self.highest.clone().of(self.is_export);
        let [p_min, p_max] = self.ends_mw();
        let q_per_p = self.device.q_per_p.unwrap_or(0.0);
        let device = Device {
            q_per_p: Some(q_per_p),
            cost_p: energy_price - self.sign() * refusal,
            cost_pp: self.device.cost_pp,
            ..Device::new(
                self.device.id,
                if self.is_export { DeviceKind::Solar } else { DeviceKind::Flex },
                self.device.s_max_mva.max(p_max.max(-p_min) * q_per_p.hypot(1.0)),
            )
        };
        (device, DeviceRange { p_ref: self.highest_mw() + self.sign() * refused_mw, p_min, p_max })
    }

    /// The tube: the steps from its expected point that the solver keeps room for.
    pub fn tube(&self, expected_mw: f64) -> InjectionRange {
        let ends = |p: f64| {
            let new = EnvelopeSpan::from(self.limits(p));
            let span = if self.holds_former() { new.with(self.terms.held) } else { new };
            span.cut(self.wanted)
        };
        let [one, other] = self.ends_mw().map(|p| ends(p).map(|end| end - p));
        let steps = [one[0].min(other[0]).min(0.0), one[1].max(other[1]).max(0.0)];
        let spare = |[least, most]: [f64; 2], of: [f64; 2]| {
            let spare = RESERVE_SHARE * (of[1] - of[0]);
            [least - spare, most + spare]
        };
        let range =
            self.range(expected_mw, spare(steps.map(|step| expected_mw + step), ends(self.highest_mw())));
        InjectionRange { q_mvar: spare(range.q_mvar, range.q_mvar), ..range }
    }

    /// All that the site may do under the limits that this real power stands for, or under those that it holds.
    pub fn proved(&self, expected_mw: f64) -> InjectionRange {
        let [least, most] = self.terms.held.with(self.limits(expected_mw)).cut(self.wanted);
        self.range(expected_mw, [least.min(expected_mw), most.max(expected_mw)])
    }

    /// What the connection in this place gets, if the solver's answer is `expected_mw`.
    pub fn allot(&self, device: usize, expected_mw: f64, is_assumed: bool) -> Allotment {
        let (mut limits, asked) = (self.limits(expected_mw), self.asked());
        let reaches = |most: Envelope| EnvelopeSpan::from(most).contains(limits);
        let ground = match () {
            _ if reaches(self.device.asked(self.wanted)) => Ground::Asked,
            _ if reaches(asked) => Ground::Capped,
            _ if reaches(self.highest) && self.terms.narrowing == 0 => Ground::Rising,
            _ if *limits.of(self.is_export)
                > *self.device.floors().of(self.is_export) + tolerance::DEVICE_MW =>
            {
                Ground::Shared
            }
            _ => Ground::Floor,
        };
        Allotment { device, limits, ground, terms: self.terms, expected_mw, is_assumed }
    }

    /// Whether more [`narrowing`](Terms::narrowing) could still lower a limit.
    pub fn can_narrow(&self) -> bool {
        self.highest.max(self.device.floors()) != self.device.floors()
    }

    /// Whether its tube holds the former limits. No fall could make room for those.
    fn holds_former(&self) -> bool {
        !(Terms::FALLING_FROM..Terms::MOST_NARROWING).contains(&self.terms.narrowing)
    }

    fn asked(&self) -> Envelope {
        self.device.asked(self.wanted).min(self.terms.ceiling.unwrap_or(self.device.unlimited()))
    }

    fn sign(&self) -> f64 {
        if self.is_export { 1.0 } else { -1.0 }
    }

    /// The real power that stands for the highest limits.
    fn highest_mw(&self) -> f64 {
        self.highest.cut(self.wanted.p_ref)
    }

    fn ends_mw(&self) -> [f64; 2] {
        let (highest_mw, lowest_mw) = (self.highest_mw(), self.highest_mw() - self.sign() * self.fall_mw);
        [highest_mw.min(lowest_mw), highest_mw.max(lowest_mw)]
    }

    fn limits(&self, expected_mw: f64) -> Envelope {
        let mut limits = self.highest;
        let fallen_mw = (self.sign() * (self.highest_mw() - expected_mw)).clamp(0.0, self.fall_mw);
        *limits.of(self.is_export) = (*limits.of(self.is_export) - fallen_mw).max(0.0);
        limits
    }

    fn range(&self, p: f64, p_mw: [f64; 2]) -> InjectionRange {
        let q_per_p = self.device.q_per_p.unwrap_or(0.0);
        let q_mvar = [self.device.q_min_mvar, self.device.q_max_mvar].map(Option::unwrap_or_default);
        InjectionRange { expected: Power { p, q: q_per_p * p }, p_mw, q_per_p, q_mvar, ..Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DeviceId;
    use proptest::prelude::*;

    fn connection(floors: Envelope) -> Device {
        let (fallback_mw, fallback_import_mw) = (Some(floors.export_mw), Some(floors.import_mw));
        Device { fallback_mw, fallback_import_mw, ..Device::new(DeviceId(0), DeviceKind::Connection, 0.01) }
    }

    fn any_limits(most_mw: f64) -> impl Strategy<Value = Envelope> {
        (0.0..most_mw, 0.0..most_mw).prop_map(|(export_mw, import_mw)| Envelope { export_mw, import_mw })
    }

    proptest! {
        #[test]
        fn any_answer_keeps_the_floors_and_is_proved_for_all_that_the_site_may_do(
            (floors, held) in (any_limits(0.004), [any_limits(0.01), any_limits(0.01)]),
            mut row in prop::array::uniform3(-0.012..0.012f64),
            (rise_mw, ceiling) in (prop::option::of(0.0..0.005), prop::option::of(any_limits(0.01))),
            (narrowing, shares) in (0..=Terms::MOST_NARROWING, prop::array::uniform2(0.0..=1.0)),
        ) {
            row.sort_by(f64::total_cmp);
            let (device, wanted) = (connection(floors), DeviceRange { p_min: row[0], p_ref: row[1], p_max: row[2] });
            let terms = Terms { held: EnvelopeSpan::from(held[0]).with(held[1]), ceiling, rise_mw, narrowing };
            let bid = Bid::new(&device, wanted, terms);
            let (posed, range) = bid.posed(60.0);
            let p = range.p_min + shares[0] * (range.p_max - range.p_min);
            let limits = bid.allot(0, p, false).limits;
            let ceiling = ceiling.unwrap_or(device.unlimited());
            let allowed = EnvelopeSpan { least: floors.min(ceiling), most: device.asked(wanted).min(ceiling) };
            prop_assert!(allowed.contains(limits) && p.abs() <= posed.most_p());
            prop_assert_eq!(posed.within_sun(range), range);
            for kept in [limits, held[0], held[1]] {
                let p_done = kept.cut(row[0] + shares[1] * (row[2] - row[0]));
                let done = Power { p: p_done, q: 0.0 };
                prop_assert!(bid.proved(p).contains(done));
            }
            prop_assert!(!bid.holds_former() || bid.tube(p).covers(&bid.proved(p)));
            prop_assert!(narrowing < Terms::MOST_NARROWING || !bid.can_narrow());
        }
    }

    #[test]
    fn a_negative_price_of_energy_is_no_reason_to_lower_a_limit() {
        let device = Device { cost_p: 15.0, ..connection(Envelope::both(0.0015)) };
        for (sign, energy_price) in [(1.0, -50.0), (-1.0, 300.0)] {
            let wanted = DeviceRange { p_ref: sign * 0.005, p_min: -0.006, p_max: 0.006 };
            let (posed, _) = Bid::new(&device, wanted, Terms::at_floors(&device)).posed(energy_price);
            assert!(sign * (energy_price - posed.cost_p) >= 15.0);
        }
    }
}
