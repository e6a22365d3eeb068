//! What one more MWh in one store is worth, by a recursion backwards from the end of the day.
//!
//! The recursion runs once for each of a few ways in which the outlook may be wrong, and the worth is their mean. So a
//! battery holds energy back for a peak that is only likely, in proportion to what that would cost, and no floor is set by hand.

use feederwide_grid::Storage;
use feederwide_model::{Device, DeviceRange};

/// The states of charge at which the worth is kept, from empty to full.
const LEVELS: usize = 33;
type Worths = [f64; LEVELS];

/// How much more load and less sun there may be than the outlook says, and how likely each is.
pub const SURPRISES: [(f64, f64); 5] = [(-0.1, 0.06), (-0.05, 0.24), (0.0, 0.4), (0.05, 0.24), (0.1, 0.06)];

/// An overload, or energy that a car lacks, costs this many times the day's mean price.
const DEARTH: f64 = 10.0;

/// Each rise of the price is spread over this share of a store's rating, since no share of a line is exact.
const WIDTH: f64 = 0.05;

/// What one more MW from a store earns at its bus, as a function of what it already injects.
#[derive(Clone, Copy)]
pub struct Market {
    price: f64,
    /// By how much the price falls with each MW.
    fall: f64,
    /// Below this injection, a limit cannot be kept.
    pub overloads_below: f64,
    /// Below this one, loads are shed, at this price.
    pub sheds_below: (f64, f64),
    /// Above this one, sun is curtailed, and the price is this.
    pub curtails_above: (f64, f64),
}

impl Market {
    /// No limit binds.
    pub fn open(price: f64, fall: f64) -> Self {
        Self {
            price,
            fall,
            overloads_below: f64::MIN,
            sheds_below: (f64::MIN, price),
            curtails_above: (f64::MAX, price),
        }
    }

    fn price_at(&self, p: f64, width: f64, dearth_price: f64) -> f64 {
        let part = |beyond: f64| (0.5 + beyond / width).clamp(0.0, 1.0);
        self.price - self.fall * p
            + part(self.overloads_below - p) * dearth_price
            + part(self.sheds_below.0 - p) * (self.sheds_below.1 - self.price).max(0.0)
            + part(p - self.curtails_above.0) * (self.curtails_above.1 - self.price).min(0.0)
    }
}

/// A stretch of the coming hours, with a market for each surprise.
pub struct Step {
    pub hours: f64,
    pub markets: [Market; 5],
}

struct Store<'a> {
    device: &'a Device,
    storage: Storage,
    rating: f64,
    width: f64,
    dearth_price: f64,
}

/// The price at its bus above which a store should give energy in the first of these `steps`, and below which it should take it.
pub fn offer(device: &Device, storage: Storage, steps: &[Step]) -> f64 {
    let mean = |of: fn(f64) -> f64| {
        let weighted = steps.iter().map(|step| step.hours * of(step.markets[0].price));
        weighted.sum::<f64>() / steps.iter().map(|step| step.hours).sum::<f64>()
    };
    let dearth_price = (DEARTH * mean(f64::abs)).max(device.cost_p.abs());
    let store =
        Store { device, storage, rating: device.most_p(), width: WIDTH * device.most_p(), dearth_price };
    let at_end = if storage.due_hour.is_some() { dearth_price } else { mean(|price| price) };
    let mut worths = [0.0; LEVELS];
    for (nth, (_, likelihood)) in SURPRISES.into_iter().enumerate() {
        let back = |after: Worths, step: &Step| {
            std::array::from_fn(|level| {
                store.act(level as f64 / (LEVELS - 1) as f64, step.hours, &step.markets[nth], &after).1
            })
        };
        let own = steps[1..].iter().rev().fold([at_end; LEVELS], back);
        worths.iter_mut().zip(own).for_each(|(sum, own)| *sum += likelihood * own);
    }
    let (Step { hours, markets: [market, ..] }, soc) = (&steps[0], storage.charge.soc);
    let (p, _) = store.act(soc, *hours, market, &worths);
    let worth = store.worth_at(&worths, store.soc_after(soc, p, *hours).min(1.0));
    // Losses put a kink at no power, which a session cannot pose. The expected price picks the side.
    let [charging, giving] = [worth * storage.one_way, worth / storage.one_way];
    store.earns(market, p).max(charging.min(giving)).min(charging.max(giving))
}

impl Store<'_> {
    /// Its best injection for so many `hours` from this `soc`, and what its energy is worth at their start.
    fn act(&self, soc: f64, hours: f64, market: &Market, after: &Worths) -> (f64, f64) {
        let kept = |p: f64| self.worth_at(after, self.soc_after(soc, p, hours));
        let gain = |p: f64| self.earns(market, p) - kept(p) * self.drain(p);
        let ends = self.range(soc, hours);
        let [mut low, mut high] = ends;
        for (end, is_held) in
            [gain(low) <= 0.0, gain(high.max(f64::MIN_POSITIVE)) >= 0.0].into_iter().enumerate()
        {
            if is_held {
                // More energy moves that end too.
                let moved = (self.range(soc + 0.01, hours)[end] - self.range(soc - 0.01, hours)[end])
                    / (0.02 * self.storage.charge.capacity_mwh);
                return (ends[end], kept(ends[end]) + gain(ends[end]) * hours * moved);
            }
        }
        for _ in 0..10 {
            let middle = (low + high) / 2.0;
            *if gain(middle) > 0.0 { &mut low } else { &mut high } = middle;
        }
        ((low + high) / 2.0, kept((low + high) / 2.0))
    }

    /// The least and the most that it can inject on average, as each session narrows its range anew.
    fn range(&self, soc: f64, hours: f64) -> [f64; 2] {
        let Storage { charge, one_way, due_hour } = self.storage;
        if due_hour.is_some() {
            return [((soc - 1.0) * charge.capacity_mwh / one_way / hours).max(-self.rating), 0.0];
        }
        let any = DeviceRange { p_ref: 0.0, p_min: f64::MIN, p_max: f64::MAX };
        let DeviceRange { p_min, p_max, .. } = self.storage.at(soc).narrow(any);
        [p_min, p_max].map(|p| (p / (1.0 + hours / 2.0)).clamp(-self.rating, self.rating))
    }

    fn earns(&self, market: &Market, p: f64) -> f64 {
        market.price_at(p, self.width, self.dearth_price) - 2.0 * self.device.cost_pp * p
    }

    /// The stored energy that goes for each unit that it injects.
    fn drain(&self, p: f64) -> f64 {
        if p > 0.0 { self.storage.one_way.recip() } else { self.storage.one_way }
    }

    fn soc_after(&self, soc: f64, p: f64, hours: f64) -> f64 {
        soc - p * self.drain(p) * hours / self.storage.charge.capacity_mwh
    }

    fn worth_at(&self, worths: &Worths, soc: f64) -> f64 {
        let place = soc.clamp(0.0, 1.0) * (LEVELS - 1) as f64;
        let below = (place as usize).min(LEVELS - 2);
        worths[below] + (place - below as f64) * (worths[below + 1] - worths[below])
    }
}
