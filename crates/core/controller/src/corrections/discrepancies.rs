//! What many rounds together say is wrong with the records. No session uses it: it is for the operator to accept.
//!
//! **A phase.** A single-phase child's sensors imply a voltage at this bus. That is compared with each of the bus's phases, as the
//! other deviations have them. Both the level and the changes from minute to minute must fit another phase far better than the
//! recorded one. A sensor's own error, or a tap's, could fake the level but not the changes.

use feederwide_model::{BusId, KW_PER_MW, MOST_PHASES, Port, Site};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Nothing is said before so many rounds, and those of a day count.
const LEAST_ROUNDS: u32 = 30;
const MOST_ROUNDS: u32 = 1440;

/// The phase that is found must fit so many times as well as any other.
const BETTER_FIT: f64 = 1.5;

/// Half a step of a distribution transformer's tap.
const LEAST_TAP_SHARE: f64 = 0.0125;

/// The least unexplained load that is worth a report, as a share of what the line can carry.
const LEAST_LOAD_SHARE: f64 = 0.15;

/// Something that the measurements of so many `minutes` say is wrong with the records of a `bus`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages say what the fields are")]
pub enum Discrepancy {
    #[error(
        "bus {bus} seems to be fed from phase {found}, and not {recorded}: over {minutes} minutes its voltage was {found_misfit_pu:.4} pu \
         from that phase's, and {recorded_misfit_pu:.4} from this one's. To accept that: change --phase {bus}={found}"
    )]
    Phase { bus: BusId, recorded: u8, found: u8, recorded_misfit_pu: f64, found_misfit_pu: f64, minutes: u32 },
    #[error(
        "over {minutes} minutes, the voltages from bus {bus} on were {factor} times what the records give. If its transformer's tap is the \
         cause: change --tap {bus}={factor}"
    )]
    Tap { bus: BusId, factor: f64, minutes: u32 },
    #[error(
        "over {minutes} minutes, the line to bus {bus} brought {kw:+.1} kW beyond the forecast loads and the devices"
    )]
    Load { bus: BusId, kw: f64, minutes: u32 },
}

/// What one round has to add.
#[derive(Clone, Debug, Default)]
pub(super) struct Clues {
    /// By what share the voltages beyond the bus's transformer are further above the model than those before it.
    pub tap_share: Option<f64>,
    /// What the meter reads beyond the model.
    pub load_mw: Option<f64>,
    /// For children with one phase: how far the voltage that each implies is from each of this bus's.
    pub misfits_pu: Vec<(Port, [f64; MOST_PHASES])>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    rounds: u32,
    mean: f64,
    square: f64,
}

impl Moments {
    fn add(&mut self, value: f64) {
        self.rounds = (self.rounds + 1).min(MOST_ROUNDS);
        self.mean += (value - self.mean) / f64::from(self.rounds);
        self.square += (value * value - self.square) / f64::from(self.rounds);
    }

    /// The root of the mean square, and the standard deviation.
    fn misfits(&self) -> [f64; 2] {
        [self.square, self.square - self.mean.powi(2)].map(|square| square.max(0.0).sqrt())
    }

    fn is_beyond(&self, least: f64) -> bool {
        self.rounds >= LEAST_ROUNDS && self.mean.abs() > least.max(self.misfits()[1])
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Evidence {
    tap: Moments,
    load: Moments,
    phases: BTreeMap<Port, [Moments; MOST_PHASES]>,
}

impl Evidence {
    pub fn add(&mut self, Clues { tap_share, load_mw, misfits_pu }: Clues) {
        tap_share.into_iter().for_each(|share| self.tap.add(share));
        load_mw.into_iter().for_each(|mw| self.load.add(mw));
        for (port, misfits) in misfits_pu {
            self.phases.entry(port).or_default().iter_mut().zip(misfits).for_each(|(all, one)| all.add(one));
        }
    }

    pub fn discrepancies(&self, site: &Site) -> Vec<Discrepancy> {
        let (bus, Self { tap, load, .. }) = (site.bus, self);
        let factor = (1e3 * (1.0 + tap.mean)).round() / 1e3;
        let phases = site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count());
        let most_mw = site.line.and_then(|line| line.i_max_pu).map_or(f64::MAX, |most| most * phases as f64);
        let tap =
            tap.is_beyond(LEAST_TAP_SHARE).then_some(Discrepancy::Tap { bus, factor, minutes: tap.rounds });
        let kw = load.mean * KW_PER_MW;
        let load = load.is_beyond(LEAST_LOAD_SHARE * most_mw).then_some(Discrepancy::Load {
            bus,
            kw,
            minutes: load.rounds,
        });
        let phases = self.phases.iter().filter_map(|(&port, fits)| other_phase(site, port, fits));
        tap.into_iter().chain(load).chain(phases).collect()
    }
}

fn other_phase(site: &Site, port: Port, fits: &[Moments; MOST_PHASES]) -> Option<Discrepancy> {
    let wiring = site.wiring.as_ref().filter(|_| fits[0].rounds >= LEAST_ROUNDS)?;
    let (digits, recorded) =
        (wiring.phases.digits(), wiring.children[port - site.child_ports().start].phases.digits()[0]);
    let beats = |one: usize, other: usize| {
        one == other || (0..2).all(|nth| BETTER_FIT * fits[one].misfits()[nth] < fits[other].misfits()[nth])
    };
    let best = (0..digits.len()).find(|&one| (0..digits.len()).all(|other| beats(one, other)))?;
    (digits[best] != recorded).then_some(Discrepancy::Phase {
        bus: site.neighbours[port],
        recorded,
        found: digits[best],
        recorded_misfit_pu: fits[wiring.phases.position(recorded)?].misfits()[0],
        found_misfit_pu: fits[best].misfits()[0],
        minutes: fits[0].rounds,
    })
}
