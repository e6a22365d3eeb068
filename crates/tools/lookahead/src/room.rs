//! How much real power each line can carry each way, and how much of that the outlook leaves to the stores below it.
//!
//! One power flow at a tree's hour of most import, and one at that of most export, turn ratings and voltage limits into
//! real power. A bus whose voltage has used half of its room may double what it draws or gives.

use crate::at_hour;
use crate::worth::Market;
use feederwide_grid::{Case, Conditions, Problem, Storage, Tree};
use feederwide_model::{DeviceKind, Limit, Power, Reach};

/// A line is left out unless it could bind with this many times the outlook's flow.
const GREATEST_SURPRISE: f64 = 2.0;

/// An area is near its voltage limits if its flows may grow by less than this factor on average.
const NEAR_LIMITS: f64 = 1.2;

/// A line carries up to this many times more real power once the inverters behind it supply the reactive power.
const REACTIVE_GAIN: f64 = 1.06;

/// Inverters are taken to support the voltage with this share of their ratings, which costs far less than real power.
const REACTIVE_SHARE: f64 = 0.44;

/// What is at and below a bus, in MW, apart from the stores.
#[derive(Clone, Copy, Default)]
pub struct Below {
    /// What the loads would draw.
    demand: f64,
    /// What of that can be shed.
    flexible: f64,
    sun: f64,
}

impl Below {
    pub fn each_bus(case: &Case, conditions: &Conditions) -> Vec<Self> {
        let sums = sum_below(case, own_powers(case, conditions));
        sums.into_iter().map(|[demand, flexible, sun]| Self { demand, flexible, sun }).collect()
    }

    /// With this share more demand, and as much less sun.
    pub fn surprised(self, share: f64) -> Self {
        Self { demand: self.demand * (1.0 + share), sun: self.sun * (1.0 - share), ..self }
    }

    pub fn net(self) -> f64 {
        self.demand - self.sun
    }
}

/// See [`Room::needs`].
pub type Needs = [f64; 3];

/// A line that can bind.
pub struct Room {
    /// The most that may be imported over it, and exported.
    limits_mw: [f64; 2],
    /// The three parts of [`Below`], by hour.
    outlook: [Vec<f64>; 3],
    /// The capacity of the batteries below it, and of all stores.
    capacities_mwh: [f64; 2],
    /// The mean cost of a MWh of load that is shed there, and of one of sun that is curtailed.
    prices: [f64; 2],
}

impl Room {
    /// By bus index.
    pub fn each_line(case: &Case, hours: &[Vec<Below>]) -> Vec<Option<Self>> {
        let mut own = vec![[0.0; 7]; case.sites().len()];
        for (index, (bus, device)) in case.network().devices().iter().enumerate() {
            let [batteries, stores, power, flex, shedding, solar, curtailing] = &mut own[*bus];
            let rating = device.most_p();
            if let Some(Storage { charge, due_hour, .. }) = case.storage(index) {
                *batteries += if due_hour.is_none() { charge.capacity_mwh } else { 0.0 };
                *stores += charge.capacity_mwh;
                *power += rating;
            } else if device.kind == DeviceKind::Solar {
                (*solar, *curtailing) = (*solar + rating, *curtailing - rating * device.cost_p);
            } else {
                (*flex, *shedding) =
                    (*flex + rating, *shedding + rating * (device.cost_p + 0.5 * device.cost_pp * rating));
            }
        }
        let [imports, exports] =
            [Limit::VoltageLow, Limit::VoltageHigh].map(|kind| limits_mw(case, hours, kind));
        let room =
            |(bus, [batteries, stores, power, flex, shedding, solar, curtailing]): (usize, [f64; 7])| {
                let limits_mw = [imports[bus], exports[bus]];
                let could_bind = hours.iter().any(|hour| {
                    let flow = GREATEST_SURPRISE * hour[bus].net();
                    power + flow > limits_mw[0] || power - flow > limits_mw[1]
                });
                let parts = |hour: &Vec<Below>| [hour[bus].demand, hour[bus].flexible, hour[bus].sun];
                (stores > 0.0 && could_bind).then(|| Self {
                    limits_mw,
                    outlook: [0, 1, 2].map(|part| hours.iter().map(|hour| parts(hour)[part]).collect()),
                    capacities_mwh: [batteries, stores],
                    prices: [
                        shedding / flex.max(f64::MIN_POSITIVE),
                        curtailing / solar.max(f64::MIN_POSITIVE),
                    ],
                })
            };
        sum_below(case, own).into_iter().enumerate().map(room).collect()
    }

    /// How much more demand has been `seen` at this hour than the outlook has.
    pub fn error_mw(&self, hour: f64, seen: Below) -> f64 {
        seen.demand - at_hour(&self.outlook[0], hour)
    }

    /// The outlook for this hour, with this much `trust` that the error that has been `seen` at another still lasts.
    ///
    /// Its demand has had these `errors` on earlier days.
    pub fn expected(&self, hour: f64, (seen_at, seen): (f64, Below), trust: f64, errors: &[f64]) -> Below {
        let [demand, flexible, sun] =
            [(0, seen.demand, errors), (1, seen.flexible, &[0.0; 24]), (2, seen.sun, &[0.0; 24])].map(
                |(part, seen, errors)| {
                    let [then, later] = [seen_at, hour]
                        .map(|hour| at_hour(&self.outlook[part], hour) + at_hour(errors, hour));
                    // An error at dawn says little of noon.
                    let size = then.abs().max(later.abs() / 2.0).max(f64::MIN_POSITIVE);
                    later + trust * (seen - then) * (later.abs() / size)
                },
            );
        Below { demand, flexible, sun }
    }

    /// What the stores must do together when this is `below` them: give to avoid an overload, give to shed no load, and take to curtail no sun.
    ///
    /// It is in MW for each MWh of their capacity. Those behind `inner` lines that need more than that relieve the others.
    pub fn needs<'a>(&self, below: Below, inner: impl Iterator<Item = (&'a Self, Needs)> + Clone) -> Needs {
        let [import, export] = self.limits_mw;
        let wanted = [below.net() - below.flexible - import, below.net() - import, -below.net() - export];
        std::array::from_fn(|part| {
            let (mut mw, mut mwh) = (wanted[part], self.capacities_mwh[1]);
            let even = mw / mwh;
            for (room, own) in inner.clone().filter(|(_, own)| own[part] > even) {
                (mw, mwh) = (mw - own[part] * room.capacities_mwh[1], mwh - room.capacities_mwh[1]);
            }
            mw / mwh.max(1e-6 * self.capacities_mwh[1])
        })
    }

    /// Holds one store to its share of those `needs`. So stores do not herd.
    pub fn narrow(&self, market: &mut Market, needs: Needs, storage: Storage) {
        let ([batteries, stores], [shedding, curtailing]) = (self.capacities_mwh, self.prices);
        // A battery does not count on cars, which may be full or gone.
        let share = if storage.due_hour.is_some() { 1.0 } else { stores / batteries };
        let [firm, unshed, surplus] = needs.map(|need| need * share * storage.charge.capacity_mwh);
        market.overloads_below = market.overloads_below.max(firm);
        if unshed > market.sheds_below.0 {
            market.sheds_below = (unshed, shedding);
        }
        if -surplus < market.curtails_above.0 {
            market.curtails_above = (-surplus, -curtailing);
        }
    }
}

/// The parts of [`Below`] at each bus by itself.
fn own_powers(case: &Case, conditions: &Conditions) -> Vec<[f64; 3]> {
    let mut own = Vec::from_iter(conditions.loads.iter().map(|load| [load.p, 0.0, 0.0]));
    for (index, ((bus, device), range)) in case.network().devices().iter().zip(&conditions.ranges).enumerate()
    {
        let [demand, flexible, sun] = &mut own[*bus];
        if device.kind == DeviceKind::Solar {
            *sun += range.p_ref.min(range.p_max);
        } else if case.storage(index).is_none() {
            (*demand, *flexible) = (*demand - range.p_ref, *flexible + (range.p_max - range.p_ref).max(0.0));
        }
    }
    own
}

pub fn sum_below<const N: usize>(case: &Case, mut values: Vec<[f64; N]>) -> Vec<[f64; N]> {
    for bus in (0..values.len()).rev() {
        if let Some(parent) = case.parent(bus) {
            values[parent] = std::array::from_fn(|part| values[parent][part] + values[bus][part]);
        }
    }
    values
}

/// By bus index, the most that may flow over its line in the direction that leads to this `kind` of voltage.
fn limits_mw(case: &Case, hours: &[Vec<Below>], kind: Limit) -> Vec<f64> {
    let count = case.sites().len();
    let (mut by_voltage, mut by_current) = (vec![[0.0; 2]; count], vec![f64::INFINITY; count]);
    let mut peaks = vec![0.0; count];
    let flow = |hour: usize, bus: usize| -kind.sign() * hours[hour][bus].net();
    for tree @ Tree { buses, .. } in case.network().trees() {
        let mut heaviest = Vec::from_iter(0..hours.len());
        heaviest.sort_by(|&a, &b| flow(b, buses.start).total_cmp(&flow(a, buses.start)));
        let with_flow = heaviest.into_iter().find_map(|hour| {
            let problem = Problem::new(case.network(), tree, &case.outlook()[hour]);
            let unless_stored = |(index, power)| case.storage(index).map_or(power, |_| Power::default());
            let plain =
                Vec::from_iter(tree.devices.clone().zip(problem.preferred_setpoints()).map(unless_stored));
            let helping = problem.devices().zip(&plain).map(|((_, device, _), &Power { p, q })| {
                let (least, most) = device.q_range(p);
                let help = (-kind.sign() * REACTIVE_SHARE * device.s_max_mva).clamp(least, most);
                Power { p, q: if device.q_per_p.is_some() { q } else { help } }
            });
            Some((hour, problem.power_flow(&plain)?, problem.power_flow(&Vec::from_iter(helping))?))
        });
        let Some((hour, state, helped)) = with_flow else { continue };
        let own = own_powers(case, &case.outlook()[hour]);
        for (at, bus) in buses.clone().enumerate().skip(1) {
            let site = &case.sites()[bus];
            let edge = |kind| site.limit_cost(kind).map(|cost| cost.bound(Reach::Kept, 0.0));
            let at_rest = site.wiring.as_ref().map_or(state.v[0].sqrt(), |wiring| wiring.no_load[0].norm());
            let [moved, room] =
                [helped.v[at].sqrt(), edge(kind).unwrap_or(at_rest)].map(|v| kind.sign() * (v - at_rest));
            let weight = (kind.sign() * (own[bus][2] - own[bus][0])).max(0.0);
            by_voltage[bus] = [weight, weight * (room.max(0.0) / moved.max(1e-9)).min(GREATEST_SURPRISE)];
            peaks[bus] = flow(hour, bus);
            let Power { p, q } = state.flow[at];
            let carried = if peaks[bus] > p.hypot(q) / 2.0 { peaks[bus] } else { p.hypot(q) };
            let mw_per_unit = if state.l[at] > 0.0 { carried / state.l[at].sqrt() } else { 1.0 };
            // An export also gains by the losses on its way.
            let gain = if p > 0.0 { (p.hypot(q) / p).min(REACTIVE_GAIN) } else { REACTIVE_GAIN };
            by_current[bus] = edge(Limit::Current).map_or(f64::INFINITY, |most| most * mw_per_unit * gain);
        }
    }
    // A voltage rests on all that is near it. So only the first line into an area that is near its limits gets one.
    let (mut limits, mut is_in_area) = (by_current, vec![false; count]);
    for (bus, [weight, factors]) in sum_below(case, by_voltage).into_iter().enumerate() {
        let Some(parent) = case.parent(bus) else { continue };
        is_in_area[bus] = is_in_area[parent] || peaks[bus] > 0.0 && factors < NEAR_LIMITS * weight;
        if is_in_area[bus] && !is_in_area[parent] {
            limits[bus] = limits[bus].min(REACTIVE_GAIN * peaks[bus] * factors / weight);
        }
    }
    limits
}
