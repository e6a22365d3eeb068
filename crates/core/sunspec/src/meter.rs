//! What a line's meter measures: `W`, and each phase's current, voltage and power, from one of models 201 to 204 or 211 to 214.

use crate::connection::{Connection, MOST_WORDS};
use crate::control::WATTS_PER_MEGAWATT;
use crate::models::Models;
use crate::quantity::{self, Quantity};
use crate::quirks::LongestRead;
use crate::{Fault, Line};
use feederwide_model::{Measurement, PhaseReading};
use std::iter::zip;
use sunspec::models::{model201::Model201, model211::Model211};

/// For one phase, two, three with a neutral, and three without.
const INTEGERS: [u16; 4] = [201, 202, 203, 204];
const FLOATS: [u16; 4] = [211, 212, 213, 214];

/// A terminal that is not wired shows less than this share of the base voltage.
const UNWIRED_PU: f64 = 0.25;

/// The phases' powers add up to the total within this share of the apparent power, unless the meter fills in zeros for them.
const SUM_SLACK: f64 = 0.1;

/// How a meter's readings become those of its line.
#[derive(Clone, Copy)]
pub struct MeterSetup {
    /// The volts from phase to neutral that are 1 pu.
    pub base_v: f64,
    /// Whether it counts export as positive.
    pub is_reversed: bool,
    /// A balanced case has 1 MVA for all the phases together, and an unbalanced one for each.
    pub is_balanced: bool,
}

/// Where a meter keeps its readings.
#[derive(Clone, Copy)]
pub struct Meter {
    setup: MeterSetup,
    quantities: [Option<Quantity>; 12],
    /// The phases that have had a voltage. One of those that has none has lost its supply.
    were_live: [bool; 3],
    most_phases: usize,
    longest_read: LongestRead,
    /// Whether its unit lists other meters after it.
    pub is_one_of_several: bool,
}

impl Meter {
    /// Finds the first meter that a unit lists.
    pub async fn discover(line: Box<dyn Line>, setup: MeterSetup) -> Result<Self, Fault> {
        use {Model201 as I, Model211 as F};
        let models = Models::list(&mut Connection::new(line, MOST_WORDS)).await?;
        let id = models.first_of(&[INTEGERS, FLOATS].concat());
        let id = id.ok_or(Fault::Discovery("it has none of models 201 to 204 and 211 to 214".into()))?;
        let quantities = if INTEGERS.contains(&id) {
            let at = models.like(&[id]);
            [
                Quantity::signed(at, I::W, I::W_SF),
                Quantity::signed(at, I::PH_V, I::V_SF),
                Quantity::signed(at, I::PPV, I::V_SF),
                Quantity::signed(at, I::PH_VPH_A, I::V_SF),
                Quantity::signed(at, I::PH_VPH_B, I::V_SF),
                Quantity::signed(at, I::PH_VPH_C, I::V_SF),
                Quantity::signed(at, I::APH_A, I::A_SF),
                Quantity::signed(at, I::APH_B, I::A_SF),
                Quantity::signed(at, I::APH_C, I::A_SF),
                Quantity::signed(at, I::WPH_A, I::W_SF),
                Quantity::signed(at, I::WPH_B, I::W_SF),
                Quantity::signed(at, I::WPH_C, I::W_SF),
            ]
        } else {
            let at = models.like(&[id]);
            [
                Quantity::float(at, F::W),
                Quantity::float(at, F::PH_V),
                Quantity::float(at, F::PPV),
                Quantity::float(at, F::PH_VPH_A),
                Quantity::float(at, F::PH_VPH_B),
                Quantity::float(at, F::PH_VPH_C),
                Quantity::float(at, F::APH_A),
                Quantity::float(at, F::APH_B),
                Quantity::float(at, F::APH_C),
                Quantity::float(at, F::WPH_A),
                Quantity::float(at, F::WPH_B),
                Quantity::float(at, F::WPH_C),
            ]
        };
        let is_one_of_several = models.count(&INTEGERS).max(models.count(&FLOATS)) > 1;
        let most_phases = usize::from(id % 10).min(3);
        Ok(Self {
            setup,
            quantities,
            were_live: [false; 3],
            most_phases,
            longest_read: LongestRead::default(),
            is_one_of_several,
        })
    }

    /// Takes one reading.
    pub async fn read(&mut self, line: Box<dyn Line>) -> Result<Measurement, Fault> {
        let began = line.now().instant;
        let mut connection = Connection::new(line, self.longest_read.at(began));
        let measurement = self.measurement(quantity::read(&mut connection, self.quantities).await?);
        self.longest_read.note(connection.most_words, began);
        measurement.ok_or(Fault::Discovery("its meter gives no power, voltage and current".into()))
    }

    /// Some meters give 0 for a phase that their model or their wiring lacks, and count that in their mean voltage.
    fn measurement(
        &mut self,
        [watts, mean, between, a, b, c, i_a, i_b, i_c, own_watts @ ..]: [Option<f64>; 12],
    ) -> Option<Measurement> {
        let (watts, amperes) = (watts?, [i_a, i_b, i_c].map(|amperes| amperes.map(f64::abs)));
        let MeterSetup { base_v, is_reversed, is_balanced } = self.setup;
        let is_live = |volts: &f64| *volts > UNWIRED_PU * base_v;
        let live = Vec::from_iter([a, b, c].into_iter().flatten().filter(is_live));
        let is_unwired = |volts: Option<f64>| !live.is_empty() && volts.is_some_and(|volts| !is_live(&volts));
        let volts = if [a, b, c].into_iter().any(is_unwired) {
            live.iter().sum::<f64>() / live.len() as f64
        } else {
            let of_delta = between.filter(|_| self.most_phases == 3).map(|volts| volts / 3_f64.sqrt());
            [mean, a, of_delta].into_iter().flatten().find(is_live).or(mean).or(a)?
        };
        let most_amperes = amperes.into_iter().flatten().reduce(f64::max)?;
        let wired =
            zip([a, b, c], amperes).filter(|&(volts, amperes)| amperes.is_some() && !is_unwired(volts));
        let phases = if is_balanced { wired.count().clamp(1, self.most_phases) } else { 1 };
        let (to_pu, sign) = (phases as f64 / WATTS_PER_MEGAWATT, if is_reversed { -1.0 } else { 1.0 });
        let each = [0, 1, 2].map(|nth| {
            let own_volts = [a, b, c][nth];
            self.were_live[nth] |= own_volts.as_ref().is_some_and(is_live);
            let shared = amperes[nth].and(Some(volts)).filter(|_| !is_unwired(own_volts));
            Some((own_volts.filter(|_| self.were_live[nth]).or(shared)?, amperes[nth].unwrap_or(0.0)))
        });
        let apparent = each.map(|phase| phase.map_or(0.0, |(volts, amperes)| volts * amperes));
        let real = watts_by_phase(watts, own_watts, apparent, is_balanced);
        let reading = |nth: usize| {
            let (volts, amperes) = each[nth]?;
            Some(PhaseReading {
                v_pu: volts / base_v,
                i_pu: to_pu * amperes * base_v,
                p: sign * to_pu * real[nth],
            })
        };
        Some(Measurement {
            v_pu: volts / base_v,
            i_pu: to_pu * most_amperes * base_v,
            p: sign * watts / WATTS_PER_MEGAWATT,
            phases: (each != [None; 3]).then(|| [0, 1, 2].map(reading)),
        })
    }
}

/// The phases' `own` powers are optional. Without them each gets its share of the `total`, unless the others could carry all
/// of that, so that its power may flow either way.
fn watts_by_phase(total: f64, own: [Option<f64>; 3], apparent: [f64; 3], is_balanced: bool) -> [f64; 3] {
    let (own, all) = (own.map(|watts| watts.unwrap_or(0.0)), apparent.iter().sum::<f64>());
    if (own.iter().sum::<f64>() - total).abs() <= SUM_SLACK * all {
        return own;
    }
    apparent.map(
        |its| if its > 0.0 && (is_balanced || total.abs() > all - its) { total * its / all } else { 0.0 },
    )
}
