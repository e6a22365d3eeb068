//! Plans each battery and car over the coming day, and gives the result as its `cost_p` for one session.
//!
//! Each store gets a share of the room on the lines above it, hour by hour, and works out by itself what its energy is then
//! worth. So no message passes between buses, and a wrong outlook can cost money but make no commit unsafe.
//! `docs/study/lookahead.md` is the manual, and `journal/lookahead.md` has what was tried.

mod experience;
mod losses;
mod offers;
mod room;
mod table;
mod worth;

pub use experience::Experience;
pub use offers::Offers;
pub use table::{plan_table, pose, pose_unplanned_car};

use feederwide_grid::{Case, Conditions, SESSIONS_AN_HOUR, Storage};
use losses::Losses;
use room::{Below, Needs, Room};
use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Range;
use worth::{Market, Step};

/// For how many hours an error of the outlook lasts: in its loads and its sun, and in its price.
const ERROR_LASTS_H: [f64; 2] = [4.0, 2.5];

/// What a case's outlook says of its lines. It serves all sessions.
pub struct Planner {
    /// The lines that can bind, from the source outward.
    lines: Vec<Line>,
    /// By bus index, the place among those of the nearest at or above it.
    nearest: Vec<Option<usize>>,
    losses: BTreeMap<usize, Losses>,
}

struct Line {
    bus: usize,
    room: Room,
    above: Option<usize>,
    inner: Vec<usize>,
}

/// The coming day, as it looks from one session.
pub struct Day {
    hour: f64,
    loss_price: f64,
    stretches: Vec<Stretch>,
}

struct Stretch {
    /// In hours from the session's start.
    span: Range<f64>,
    energy_price: f64,
    /// For each surprise and each line.
    needs: [Vec<Needs>; 5],
}

impl Planner {
    /// Nothing unless the case has an outlook.
    pub fn new(case: &Case) -> Option<Self> {
        let hours = Vec::from_iter(case.outlook().iter().map(|hour| Below::each_bus(case, hour)));
        if hours.is_empty() {
            return None;
        }
        let (mut lines, mut nearest) = (Vec::<Line>::new(), Vec::<Option<usize>>::new());
        for (bus, room) in Room::each_line(case, &hours).into_iter().enumerate() {
            let (place, above) = (lines.len(), case.parent(bus).and_then(|parent| nearest[parent]));
            nearest.push(if room.is_some() { Some(place) } else { above });
            if let Some(room) = room {
                above.into_iter().for_each(|above| lines[above].inner.push(place));
                lines.push(Line { bus, room, above, inner: Vec::new() });
            }
        }
        Some(Self { lines, nearest, losses: Losses::at_stores(case, &hours) })
    }

    /// The outlook from this `hour` of its day on, corrected by the forecast of the session that begins then.
    ///
    /// It is also corrected by `experience`, to which that forecast is added.
    pub fn day(&self, case: &Case, hour: f64, forecast: &Conditions, experience: &mut Experience) -> Day {
        let prices = Vec::from_iter(case.outlook().iter().map(|hour| hour.energy_price));
        let (present, seen) = (hour + 0.5 / SESSIONS_AN_HOUR, Below::each_bus(case, forecast));
        let errors = Vec::from_iter(self.lines.iter().map(|Line { bus, room, .. }| {
            experience.learn(case.sites()[*bus].bus, hour, room.error_mw(present, seen[*bus]))
        }));
        let stretch = |span: Range<f64>| {
            let middle = hour + span.start.midpoint(span.end);
            let [trust, trust_in_price] =
                ERROR_LASTS_H.map(|hours| (-((middle - present) / hours).powi(2)).exp());
            let needs = worth::SURPRISES.map(|(surprise, _)| {
                let surprise = surprise * (1.0 - trust * trust).max(0.0).sqrt();
                let mut needs = vec![Needs::default(); self.lines.len()];
                for (place, Line { bus, room, inner, .. }) in self.lines.iter().enumerate().rev() {
                    let below = room
                        .expected(middle, (present, seen[*bus]), trust, &errors[place])
                        .surprised(surprise);
                    needs[place] =
                        room.needs(below, inner.iter().map(|&at| (&self.lines[at].room, needs[at])));
                }
                needs
            });
            let error = forecast.energy_price - at_hour(&prices, present);
            Stretch { span, energy_price: at_hour(&prices, middle) + trust_in_price * error, needs }
        };
        // The first stretch is the session, and they grow to an hour.
        let after = |start: f64| start..start + (start / 4.0 + SESSIONS_AN_HOUR.recip()).min(1.0);
        let spans = successors(Some(after(0.0)), |last| (last.end < 24.0).then(|| after(last.end)));
        Day { hour, loss_price: forecast.loss_price, stretches: spans.map(stretch).collect() }
    }

    /// The `cost_p` at which the device with this index should offer the energy of this `storage`, if it prefers `p_ref`.
    pub fn offer(&self, case: &Case, day: &Day, device: usize, storage: Storage, p_ref: f64) -> f64 {
        let (bus, device) = case.network().devices()[device];
        let end = storage.due_hour.map_or(24.0, |due| 24.0 - (day.hour - due).rem_euclid(24.0));
        let step = |Stretch { span, energy_price, needs }: &Stretch| {
            let (losses, price_of_losses) = (&self.losses[&bus], (energy_price + day.loss_price).max(0.0));
            let open = Market::open(
                energy_price
                    + price_of_losses * at_hour(&losses.shares, day.hour + span.start.midpoint(span.end)),
                price_of_losses * losses.fall / storage.charge.capacity_mwh,
            );
            let mut markets = [open; 5];
            for place in successors(self.nearest[bus], |&place| self.lines[place].above) {
                for (market, needs) in markets.iter_mut().zip(needs) {
                    self.lines[place].room.narrow(market, needs[place], storage);
                }
            }
            Step { hours: span.end.min(end) - span.start, markets }
        };
        let steps = Vec::from_iter(day.stretches.iter().take_while(|own| own.span.start < end).map(step));
        worth::offer(&device, storage, &steps) + 2.0 * device.cost_pp * p_ref
    }
}

/// The value at this hour of any day, between the `means` of its hours.
fn at_hour(means: &[f64], hour: f64) -> f64 {
    let place = (hour - 0.5).rem_euclid(24.0);
    let [before, after] = [0, 1].map(|next| means[(place as usize + next) % 24]);
    before + place.fract() * (after - before)
}
