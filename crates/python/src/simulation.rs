//! The compiled part of `Simulation`.

use crate::errors::{exception, warn_of};
use feederwide_grid::Case;
use feederwide_model::{
    BusId, Corner, Curve, DeviceId, KW_PER_MW, Measurement, PhaseReading, Position, Power, Terminals,
};
use feederwide_plant::{Mode, Readings};
use feederwide_sim::{Options, Simulation};
use pyo3::exceptions::{PyKeyError, PyRuntimeError};
use pyo3::prelude::*;
use rayon::ThreadPool;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A connection with its session, and its limits on export and import in kW.
type KeptLimits = (u64, Option<u32>, f64, f64);

/// Nothing once it is finished.
type Unfinished<'a> = Option<Simulation<'a>>;

self_cell::self_cell!(
    struct WithCase {
        owner: Arc<Case>,
        #[not_covariant]
        dependent: Unfinished,
    }
);

/// A simulation, and the threads that it runs on.
#[pyclass(frozen, module = "feederwide._native")]
pub struct SteppedRun {
    simulation: Mutex<WithCase>,
    pool: ThreadPool,
}

/// A row of `Simulation.orders`.
#[derive(IntoPyObject)]
struct Order {
    device: u64,
    state: &'static str,
    session: Option<u32>,
    p_kw: f64,
    corner_v_pu: [f64; 4],
    corner_q_kvar: [f64; 4],
    response_s: f64,
}

#[pymethods]
impl SteppedRun {
    /// The time since the first forecast, and the first session that has not been issued.
    fn position(&self, py: Python) -> PyResult<(f64, Option<u32>)> {
        self.with(py, |_, own| Ok((own.now().as_secs_f64(), own.next_session().map(|session| session.0))))
    }

    fn read_forecast(&self, py: Python, path: PathBuf) -> PyResult<()> {
        warn_of(py, Case::columns_note_of(&path).as_deref())?;
        self.with(py, |_, own| own.read_forecast(&path))
    }

    /// Takes each meter's bus, its phase or 0, `v_pu`, `i_pu` and `p_kw`, and each device's `p_kw`, `q_kvar` and `v_pu`.
    fn measure(
        &self,
        py: Python,
        buses: Vec<(u64, usize, [f64; 3])>,
        devices: Vec<(u64, [f64; 3])>,
    ) -> PyResult<()> {
        self.with(
            py,
            |case, own| Ok(readings(case, &buses, &devices).map(|readings| own.measure(&readings))),
        )?
    }

    /// Returns whether the orders have changed.
    fn advance(&self, py: Python, seconds: f64) -> PyResult<bool> {
        self.with(py, |_, own| own.advance(Duration::from_micros((1e6 * seconds).round() as u64)))
    }

    fn orders(&self, py: Python) -> PyResult<Vec<Order>> {
        self.with(py, |case, own| {
            let order = |(device, &mode)| Order::of(case, device, mode, own.shed_mw()[device]);
            Ok(own.modes().iter().enumerate().map(order).collect())
        })
    }

    /// Each bus that has any, with its suspect sensors and its discrepancies as JSON, and all of those in words.
    fn findings(&self, py: Python) -> PyResult<Vec<(u64, String, Vec<String>)>> {
        let row = |status: &feederwide_controller::Status| {
            let fields = serde_json::json!([status.suspects, status.discrepancies]).to_string();
            Some((status.bus.0, fields, Vec::from_iter(status.findings()))).filter(|row| !row.2.is_empty())
        };
        self.with(py, |_, own| Ok(own.buses().iter().filter_map(row).collect()))
    }

    fn positions(&self, py: Python) -> PyResult<BTreeMap<u64, Position>> {
        self.with(py, |_, own| Ok(own.positions().iter().map(|(device, &at)| (device.0, at)).collect()))
    }

    fn limits(&self, py: Python) -> PyResult<Vec<KeptLimits>> {
        self.with(py, |_, own| {
            let rows = own.limits().iter().map(|(device, (session, limits))| {
                (device.0, session.map(|it| it.0), KW_PER_MW * limits.export_mw, KW_PER_MW * limits.import_mw)
            });
            Ok(rows.collect())
        })
    }

    fn finish(&self, py: Python) -> PyResult<()> {
        self.with_slot(py, |_, slot| Some(slot.take()?.finish().map(drop)))
    }
}

impl SteppedRun {
    pub fn boot(case: Arc<Case>, options: &Options, folder: &Path, threads: Option<usize>) -> PyResult<Self> {
        let pool = crate::worker::pool(threads)?;
        let boot = || WithCase::try_new(case, |case| Simulation::new(case, options, folder).map(Some));
        Ok(Self { simulation: Mutex::new(pool.install(boot).map_err(exception)?), pool })
    }

    fn with<T: Send>(
        &self,
        py: Python,
        act: impl FnOnce(&Case, &mut Simulation) -> Result<T, feederwide_sim::Error> + Send,
    ) -> PyResult<T> {
        self.with_slot(py, |case, slot| Some(act(case, slot.as_mut()?)))
    }

    fn with_slot<T: Send>(
        &self,
        py: Python,
        act: impl FnOnce(&Case, &mut Unfinished) -> Option<Result<T, feederwide_sim::Error>> + Send,
    ) -> PyResult<T> {
        let result = py.detach(|| {
            let own = &mut *self.simulation.lock().ok()?;
            self.pool.install(|| own.with_dependent_mut(|case, slot| act(case, slot)))
        });
        result.ok_or_else(|| PyRuntimeError::new_err("the simulation is over"))?.map_err(exception)
    }
}

fn readings(
    case: &Case,
    buses: &[(u64, usize, [f64; 3])],
    devices: &[(u64, [f64; 3])],
) -> PyResult<Readings> {
    let (network, mut readings) = (case.network(), Readings::none(case));
    let unknown = |what: &str, number: u64| PyKeyError::new_err(format!("the case has no {what} {number}"));
    for &(bus, phase, [v_pu, i_pu, p_kw]) in buses {
        let index = network.bus_index(BusId(bus)).ok_or_else(|| unknown("bus", bus))?;
        let (reading, p) = (&mut readings.buses[index], p_kw / KW_PER_MW);
        let mut phases = reading.and_then(|earlier| earlier.phases).unwrap_or_default();
        *reading = match phase.checked_sub(1).and_then(|at| phases.get_mut(at)) {
            Some(slot) => {
                *slot = Some(PhaseReading { v_pu, i_pu, p });
                Some(Measurement::of_phases(phases))
            }
            None => Some(Measurement::balanced(v_pu, i_pu, p)),
        };
    }
    for &(device, [p_kw, q_kvar, v_pu]) in devices {
        let index = network.device_index(DeviceId(device)).ok_or_else(|| unknown("device", device))?;
        readings.devices[index] = Some(Terminals {
            power: Power { p: p_kw / KW_PER_MW, q: q_kvar / KW_PER_MW },
            v_pu: (!v_pu.is_nan()).then_some(v_pu),
        });
    }
    Ok(readings)
}

impl Order {
    fn of(case: &Case, index: usize, mode: Mode, shed_mw: Option<f64>) -> Self {
        let (bus, device) = &case.network().devices()[index];
        let own_curve =
            if device.has_curve() { Curve::fallback(&case.sites()[*bus], device) } else { Curve::flat(0.0) };
        let (state, session, p, Curve(corners)) = match mode {
            Mode::Setpoint(session, told) => {
                ("following", Some(session.0), shed_mw.or(Some(told.told_p())), told.curve())
            }
            Mode::Local => ("released", None, device.fallback_mw, own_curve),
            Mode::Bridge(bridge) => {
                ("released", None, bridge.cap_mw.or(device.fallback_mw), bridge.curve(own_curve))
            }
            Mode::Fallback => ("fallback", None, device.fallback_mw, own_curve),
        };
        Self {
            device: device.id.0,
            state,
            session,
            p_kw: p.map_or(f64::NAN, |p| p * KW_PER_MW),
            corner_v_pu: corners.map(|corner| corner.v_pu),
            corner_q_kvar: corners.map(|Corner { q, .. }| q * KW_PER_MW),
            response_s: if device.has_curve() { mode.response_s() } else { 0.0 },
        }
    }
}
