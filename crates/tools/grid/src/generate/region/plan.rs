//! What one tree of a region is made of, and how that is joined.
//!
//! ```text
//! source ── three-phase feeders with laterals ─┬─ delta-wye transformer ── street mains ── homes on one phase, and shops
//!                                              └─ single-wire spur ── one-phase transformers ── farms
//! ```
//!
//! Some customers are metered on the mains or on a feeder itself, so buses with devices are not all leaves. Each trunk has a
//! switched capacitor, and a long one has regulators.

use crate::generate::Sampler;
use crate::generate::customers::priced_device;
use feederwide_model::{Connection, Device, DeviceId, DeviceKind, Power, Stepper, StepperKind};
use std::ops::Range;

/// The depth of each feeder, as a share of the deepest. The first two make the diameter.
const FEEDER_DEPTHS: [f64; 10] = [1.0, 0.6, 0.45, 0.4, 0.35, 0.3, 0.3, 0.25, 0.2, 0.2];
const BUSES_A_FEEDER: usize = 3000;
/// The share of the areas that are rural spurs. The others are the streets around a transformer.
const SPUR_SHARE: f64 = 0.25;
const MEAN_HOME_PEAK_MW: f64 = 0.002;
/// What a solar inverter may give on each phase without a setpoint.
const FALLBACK_MW: f64 = 0.0015;
/// The share of the poles in a street at which a home is metered, and of those on a feeder at which a business is.
const METERED_MAINS_SHARE: f64 = 0.15;
const METERED_FEEDER_SHARE: f64 = 0.04;
/// A business is as large as this many homes.
const BUSINESS_SIZE: f64 = 8.0;
/// The spans from one regulator of a trunk to the next.
const SPANS_A_REGULATOR: usize = 80;
/// Each bus has so many numbers for its equipment. The last is for a stepper.
const NUMBERS_A_BUS: usize = 5;

/// What the branch into a bus is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Branch {
    Feeder,
    SingleWire,
    Transformer,
    Mains,
    Service,
}

pub(super) struct Bus {
    /// Its place in the plan, which is before this one's. The source has its own.
    pub parent: usize,
    pub branch: Branch,
    /// Its only phase, unless it has all three.
    pub phase: Option<u8>,
    /// The first bus of its area, or outside any area that of its feeder.
    pub section: usize,
    /// The fixed load at the evening peak.
    pub peak: Power,
    pub devices: Vec<Device>,
    /// Of its load and its devices.
    pub connection: Connection,
    pub stepper: Option<Stepper>,
    depth: usize,
}

impl Bus {
    /// One with nothing connected.
    fn new(parent: usize, branch: Branch, phase: Option<u8>, section: usize, depth: usize) -> Self {
        let (peak, devices, stepper) = Default::default();
        Self { parent, branch, phase, section, peak, devices, connection: connection(phase), stepper, depth }
    }
}

fn connection(phase: Option<u8>) -> Connection {
    phase.map_or(Connection::Wye, Connection::Ground)
}

pub(super) struct Plan {
    pub buses: Vec<Bus>,
    /// The number of the source. The others follow in order.
    pub first_bus: usize,
}

impl Plan {
    pub fn draw(first_bus: usize, buses: usize, depth: usize, sampler: &mut Sampler) -> Self {
        let source = Bus::new(0, Branch::Feeder, None, 0, 0);
        let mut growth = Growth { plan: Self { buses: vec![source], first_bus }, sampler, until: 1, depth };
        let shares = &FEEDER_DEPTHS[..(buses / BUSES_A_FEEDER).clamp(2, FEEDER_DEPTHS.len())];
        for (nth, share) in shares.iter().enumerate() {
            let weights: f64 = shares[nth..].iter().map(|share| share.sqrt()).sum();
            growth.until += ((buses - growth.until) as f64 * share.sqrt() / weights).round() as usize;
            growth.depth = ((share * depth as f64).round() as usize).max(4);
            growth.feeder();
        }
        // A factory near the substation draws a tenth of what the homes do.
        let factory = &mut growth.plan.buses[1 + depth / 30];
        factory.peak = lagging(0.06 * MEAN_HOME_PEAK_MW * buses as f64);
        growth.plan
    }
}

/// A plan with the feeder that is being grown.
struct Growth<'a> {
    plan: Plan,
    sampler: &'a mut Sampler,
    /// The buses that the plan has once the feeder is whole.
    until: usize,
    /// That of the feeder's deepest meter.
    depth: usize,
}

impl Growth<'_> {
    /// A trunk that ends in a spur, and then areas on laterals, and on laterals off those.
    fn feeder(&mut self) {
        let first = self.plan.buses.len();
        let trunk = (self.depth * 5 / 6).min(self.depth - 3);
        let end = self.chain(0, trunk);
        self.spur(end, self.depth - trunk - 2);
        let mut taps = Vec::from_iter(first..=end);
        while self.plan.buses.len() < self.until {
            let (from, before) = (self.sampler.pick(&taps), self.plan.buses.len());
            let spans = (7.0 * self.sampler.factor(0.8)) as usize;
            let end = self.chain(from, spans.min(trunk - self.plan.buses[from].depth));
            taps.extend(before..self.plan.buses.len());
            if self.sampler.chance(SPUR_SHARE) {
                let spans = self.sampler.index(10..70);
                self.spur(end, spans.min(self.depth - self.plan.buses[end].depth - 2));
            } else {
                self.streets(end);
            }
        }
        for tap in taps {
            if self.sampler.chance(METERED_FEEDER_SHARE) {
                self.connect(tap, None, BUSINESS_SIZE, 0.5);
            }
        }
        self.add_steppers(first..end);
    }

    /// A capacitor two thirds along the `trunk` of a feeder that is whole, and its regulators. All begin as if they were not there.
    fn add_steppers(&mut self, trunk: Range<usize>) {
        let peak_mvar: f64 = self.plan.buses[trunk.start..].iter().map(|bus| bus.peak.q).sum();
        let capacitor = (trunk.start + trunk.len() * 2 / 3, StepperKind::Capacitor, 0.1 * peak_mvar, 0, 1);
        let regulators = trunk.step_by(SPANS_A_REGULATOR).skip(1);
        let regulators = regulators.map(|place| (place, StepperKind::Regulator, 0.00625, -16, 16));
        let all = (peak_mvar > 0.0).then_some(capacitor).into_iter().chain(regulators);
        for (place, kind, step, lowest, highest) in all {
            let (id, connection) = (self.number(place, NUMBERS_A_BUS - 1), Connection::Wye);
            let (position, wear, travel_s) = (0, 0.1, None);
            self.plan.buses[place].stepper =
                Some(Stepper { id, kind, connection, step, lowest, highest, position, wear, travel_s });
        }
    }

    fn number(&self, place: usize, nth: usize) -> DeviceId {
        DeviceId((NUMBERS_A_BUS * (self.plan.first_bus + place) + nth) as u64)
    }

    /// A single wire with a farm every few spans, and one at its end. Nothing if the feeder is full before that.
    fn spur(&mut self, from: usize, spans: usize) -> Option<()> {
        let (phase, mut pole) = (Some(self.sampler.pick(&[1, 2, 3])), from);
        for span in 1..=spans {
            pole = self.add(pole, Branch::SingleWire, phase)?;
            if span == spans || self.sampler.chance(0.25) {
                let transformer = self.add(pole, Branch::Transformer, phase)?;
                let meter = self.add(transformer, Branch::Service, phase)?;
                self.connect(meter, phase, 1.5, 0.5);
            }
        }
        Some(())
    }

    /// A transformer with its mains. Streets differ in how much solar they have, and in how fairly homes share the phases.
    fn streets(&mut self, from: usize) -> Option<()> {
        let transformer = self.add(from, Branch::Transformer, None)?;
        let solar_share = self.sampler.between(0.08, 0.7);
        let (favourite, bias) = (self.sampler.pick(&[1, 2, 3]), self.sampler.between(0.0, 0.2));
        for _ in 0..self.sampler.index(1..5) {
            let mut pole = transformer;
            for _ in 0..self.sampler.index(8..28).min(self.depth - self.plan.buses[transformer].depth - 1) {
                pole = self.add(pole, Branch::Mains, None)?;
                for nth in 0..self.sampler.pick(&[1, 1, 2, 2, 2, 3, 1]) {
                    let any = self.sampler.pick(&[1, 2, 3]);
                    let phase = if self.sampler.chance(bias) { favourite } else { any };
                    let (phase, size) =
                        if self.sampler.chance(0.01) { (None, BUSINESS_SIZE) } else { (Some(phase), 1.0) };
                    let is_at_pole = nth == 0 && self.sampler.chance(METERED_MAINS_SHARE);
                    let meter = if is_at_pole { pole } else { self.add(pole, Branch::Service, phase)? };
                    self.connect(meter, phase, size, solar_share);
                }
            }
        }
        Some(())
    }

    /// Gives the bus `meter` a customer, whose load and solar are about `size` times those of a home.
    fn connect(&mut self, meter: usize, phase: Option<u8>, size: f64, solar_share: f64) {
        let ids: [_; NUMBERS_A_BUS - 1] = std::array::from_fn(|nth| self.number(meter, nth));
        let sampler = &mut *self.sampler;
        let has_solar = sampler.chance(solar_share);
        let offers = [
            (has_solar, DeviceKind::Solar, size * sampler.pick(&[3.0, 5.0, 5.0, 5.0, 8.0, 10.0])),
            (has_solar && sampler.chance(0.31), DeviceKind::Battery, sampler.pick(&[3.3, 5.0, 5.0])),
            (sampler.chance(0.1), DeviceKind::Flex, sampler.pick(&[3.7, 7.4])),
            (sampler.chance(0.15), DeviceKind::Flex, sampler.pick(&[1.8, 2.4, 3.6])),
        ];
        let bus = &mut self.plan.buses[meter];
        bus.connection = connection(phase);
        bus.peak = lagging(size * MEAN_HOME_PEAK_MW * sampler.factor(0.7));
        for ((_, kind, kva), id) in offers.into_iter().zip(ids).filter(|((is_there, ..), _)| *is_there) {
            let cap_mw = FALLBACK_MW * if phase.is_some() { 1.0 } else { 3.0 };
            let fallback_mw = (kind == DeviceKind::Solar).then_some(cap_mw);
            bus.devices.push(Device { fallback_mw, ..priced_device(id, kind, kva / 1e3, sampler) });
        }
    }

    /// Three-phase spans in a row, as far as there is room. Returns the last bus.
    fn chain(&mut self, from: usize, spans: usize) -> usize {
        (0..spans).fold(from, |last, _| self.add(last, Branch::Feeder, None).unwrap_or(last))
    }

    /// Nothing if the feeder is full.
    fn add(&mut self, parent: usize, branch: Branch, phase: Option<u8>) -> Option<usize> {
        let (place, above) = (self.plan.buses.len(), &self.plan.buses[parent]);
        let is_head = parent == 0 || (above.branch == Branch::Feeder && branch != Branch::Feeder);
        let (section, depth) = (if is_head { place } else { above.section }, above.depth + 1);
        (place < self.until).then(|| {
            self.plan.buses.push(Bus::new(parent, branch, phase, section, depth));
            place
        })
    }
}

fn lagging(p: f64) -> Power {
    Power { p, q: 0.33 * p }
}
