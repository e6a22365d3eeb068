//! What inverters and meters measure. Nothing here writes.
//!
//! | model | of | read |
//! | --- | --- | --- |
//! | 701, or else 101 to 103, or else 111 to 113 | a device | `W`, `Var`, its state, and the voltage over the nominal one of model 702 or 121 |
//! | 123, without 701 | a device | whether it has been disconnected |
//! | 201 to 204 | a line | `W`, and each phase's current and voltage |

use super::Fault;
use super::control::WATTS_PER_MEGAWATT;
use super::discovery::list_models;
use super::gateway::Route;
use super::modbus::{Connection, Register};
use super::service::State;
use crate::devices::{Answers, News};
use crate::{SunSpecMeter, clock};
use feederwide_model::{DeviceTiming, METER_INTERVAL, Measurement, Power, Terminals};
use std::convert::Infallible;
use sunspec::models::{Models, model101::Model101, model121::Model121, model201::Model201};
use sunspec::models::{model111::Model111, model123::Model123, model701::Model701, model702::Model702};
use sunspec::{Model, ModelAddr, Point, Value};
use tokio::time::{MissedTickBehavior, interval};

/// A point and its scale factor. One that has none stands in both places.
#[derive(Clone, Copy)]
struct Quantity {
    registers: [Register; 2],
    format: Format,
}

#[derive(Clone, Copy)]
enum Format {
    Signed,
    Unsigned,
    Float,
}

impl Quantity {
    /// Nothing if the device lacks the model, or has one that is too short.
    fn of<M: Model>(
        at: ModelAddr<M>,
        value: Point<M, impl Value>,
        factor: Point<M, impl Value>,
    ) -> Option<Self> {
        let is_inside = value.offset.max(factor.offset) < at.len;
        let registers = || [Register::of("a measurement", at, value), Register::of("its scale", at, factor)];
        is_inside.then(|| Self { registers: registers(), format: Format::Signed })
    }

    fn state<M: Model>(at: ModelAddr<M>, point: Point<M, impl Value>) -> Option<Self> {
        let is_inside = point.offset < at.len;
        is_inside
            .then(|| Self { registers: [Register::of("its state", at, point); 2], format: Format::Unsigned })
    }

    fn float<M: Model>(at: ModelAddr<M>, point: Point<M, impl Value>) -> Option<Self> {
        let is_inside = point.offset + 1 < at.len;
        is_inside
            .then(|| Self { registers: [Register::of("a measurement", at, point); 2], format: Format::Float })
    }

    fn unsigned(self) -> Self {
        Self { format: Format::Unsigned, ..self }
    }

    /// Nothing if the device marks it as not implemented.
    fn scaled(self, value: i32, factor: i32) -> Option<f64> {
        let (value, missing) = match self.format {
            Format::Signed => (value, i16::MIN.into()),
            Format::Unsigned => (value & 0xffff, 0xffff),
            Format::Float => {
                return Some(f64::from(f32::from_bits(value.cast_unsigned()))).filter(|it| it.is_finite());
            }
        };
        let factor = if self.registers[0] == self.registers[1] { 0 } else { factor };
        (value != missing && factor.abs() <= 10).then(|| f64::from(value) * 10_f64.powi(factor))
    }
}

/// In one round trip for each model, since scale factors can change from one to the next.
async fn read<const N: usize>(
    device: &Connection,
    quantities: [Option<Quantity>; N],
) -> Result<[Option<f64>; N], Fault> {
    let registers = Vec::from_iter(quantities.iter().flatten().flat_map(|quantity| quantity.registers));
    let mut words = device.excerpt(&registers).await?.into_iter().map(|(_, word)| word);
    Ok(quantities.map(|quantity| quantity?.scaled(words.next()?, words.next()?)))
}

/// The first that the device has, of some models that are laid out like `M`.
fn first_like<M: Model>(places: &[(u16, u16)]) -> ModelAddr<M> {
    let mut at = ModelAddr::default();
    (at.addr, at.len) = places.iter().copied().find(|&(addr, _)| addr != 0).unwrap_or_default();
    at
}

fn place<M: Model>(at: ModelAddr<M>) -> (u16, u16) {
    (at.addr, at.len)
}

/// Where a device keeps its real and reactive power, its voltage, its nominal voltage, and its [`State`].
pub(super) struct Sensors([Option<Quantity>; 9]);

impl Sensors {
    pub fn of(models: &Models) -> Self {
        use {Model101 as Old, Model111 as Floats, Model701 as New};
        let &Models { m101, m102, m103, m111, m112, m113, m121, m123, m701: new, m702, .. } = models;
        let old = first_like(&[place(m101), place(m102), place(m103)]);
        let floats = first_like(&[place(m111), place(m112), place(m113)]);
        let watts = Quantity::of(new, New::W, New::W_SF).or(Quantity::of(old, Old::W, Old::W_SF));
        let vars = Quantity::of(new, New::VAR, New::VAR_SF).or(Quantity::of(old, Old::V_AR, Old::V_AR_SF));
        let volts = Quantity::of(new, New::LNV, New::V_SF).or(Quantity::of(old, Old::PH_VPH_A, Old::V_SF));
        let rated = Quantity::of(m702, Model702::V_NOM_RTG, Model702::V_SF);
        let nominal = rated.or(Quantity::of(m121, Model121::V_REF, Model121::V_REF_SF));
        let [volts, nominal] = [volts, nominal].map(|quantity| quantity.map(Quantity::unsigned));
        let watts = watts.or(Quantity::float(floats, Floats::W));
        let vars = vars.or(Quantity::float(floats, Floats::V_AR));
        let volts = volts.or(Quantity::float(floats, Floats::PH_VPH_A));
        let (inverter, connection) = (Quantity::state(new, New::INV_ST), Quantity::state(new, New::CONN_ST));
        let older = Quantity::state(old, Old::ST).or(Quantity::state(floats, Floats::ST));
        let is_on = Quantity::state(new, New::ST);
        let switch = Quantity::state(m123, Model123::CONN).filter(|_| connection.is_none());
        Self([watts, vars, volts, nominal, inverter, connection, older, is_on, switch])
    }

    /// A device that cannot measure can still be driven, so no failure here is a fault.
    pub async fn read(&self, device: &Connection) -> Option<(Option<Terminals>, State)> {
        let [watts, vars, volts, nominal, states @ ..] = read(device, self.0).await.ok()?;
        let [inverter, connection, older, is_on, switch] =
            states.map(|state| state.map(|state| state as u16));
        let power = watts.map(|watts| Power {
            p: watts / WATTS_PER_MEGAWATT,
            q: vars.unwrap_or(0.0) / WATTS_PER_MEGAWATT,
        });
        let v_pu =
            volts.zip(nominal.filter(|&nominal| nominal > 0.0)).map(|(volts, nominal)| volts / nominal);
        Some((
            power.map(|power| Terminals { power, v_pu }),
            State { inverter, connection, older, is_on, switch },
        ))
    }
}

/// Reads a line's meter for ever. Its bus notices when the readings stop.
pub(super) async fn watch(meter: SunSpecMeter, mut route: Route, is_balanced: bool, answers: Answers) {
    let mut is_failing = false;
    loop {
        let Err(fault) = follow(meter, &mut route, is_balanced, &answers, &mut is_failing).await;
        if !is_failing {
            tracing::warn!(bus = meter.bus.0, problem = fault.to_string(), "a meter cannot be read");
        }
        is_failing = true;
        tokio::time::sleep(DeviceTiming::RETRY_AFTER).await;
    }
}

async fn follow(
    meter: SunSpecMeter,
    route: &mut Route,
    is_balanced: bool,
    answers: &Answers,
    is_failing: &mut bool,
) -> Result<Infallible, Fault> {
    use Model201 as M;
    let discover = |connection| async move { Ok(list_models(&connection).await?.models) };
    let Models { m201, m202, m203, m204, .. } = route.open(discover).await?;
    let at = first_like::<M>(&[place(m201), place(m202), place(m203), place(m204)]);
    // Models 201 and 202 are for one phase and for two, and some meters give 0 for the others.
    let most_phases = if at.addr == m201.addr {
        1
    } else if at.addr == m202.addr {
        2
    } else {
        3
    };
    let quantities = [
        Quantity::of(at, M::W, M::W_SF),
        Quantity::of(at, M::PH_V, M::V_SF),
        Quantity::of(at, M::PH_VPH_A, M::V_SF),
        Quantity::of(at, M::APH_A, M::A_SF),
        Quantity::of(at, M::APH_B, M::A_SF),
        Quantity::of(at, M::APH_C, M::A_SF),
    ];
    let measure = |connection: Connection| async move {
        connection.forget().await;
        let asked = clock::now();
        Ok((asked, read(&connection, quantities).await?, connection))
    };
    let (mut ticks, mut kept) = (interval(METER_INTERVAL), None);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let (asked, [watts, mean_volts, first_volts, amperes @ ..], connection) = match kept {
            Some(connection) => measure(connection).await?,
            None => route.open(measure).await?,
        };
        kept = Some(connection).filter(|_| !route.is_narrowed());
        let amperes = Vec::from_iter(amperes.into_iter().flatten().map(f64::abs));
        let (Some(watts), Some(volts), Some(most_amperes)) =
            (watts, mean_volts.or(first_volts), amperes.iter().copied().reduce(f64::max))
        else {
            return Err(Fault::Discovery("no power, voltage and current in any of models 201 to 204".into()));
        };
        // A balanced case has 1 MVA for all the phases together, and an unbalanced one for each.
        let phases = if is_balanced { amperes.len().min(most_phases) as f64 } else { 1.0 };
        let measurement = Measurement {
            v_pu: volts / meter.base_v,
            i_pu: phases * most_amperes * meter.base_v / WATTS_PER_MEGAWATT,
            p: if meter.is_reversed { -watts } else { watts } / WATTS_PER_MEGAWATT,
        };
        *is_failing = false;
        answers.tell(News::Measured(meter.bus, asked, measurement));
    }
}
