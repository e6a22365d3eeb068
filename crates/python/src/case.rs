//! What can be done with a case.

use crate::errors::{bad_argument, exception, parse, warn_of};
use crate::flow::{self, Phasor};
use crate::simulation::SteppedRun;
use crate::synthetic;
use crate::worker::{Interrupt, Job};
use feederwide_bench::outline::outline;
use feederwide_central::solve_sessions;
use feederwide_grid::Case;
use feederwide_model::{DeviceId, Policy, Position, Session, Site};
use feederwide_record::{Allowances, report, verify_with_progress};
use feederwide_sim::{Faults, Options};
use feederwide_studies::{hosting_capacity, safe_fallbacks};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// A case that has been read and found sound.
#[pyclass(frozen, module = "feederwide._native")]
pub struct CheckedCase(Arc<Case>);

/// The columns `session`, `device`, `p_kw` and `q_kvar`.
type SetpointColumns = (Vec<u32>, Vec<u64>, Vec<f64>, Vec<f64>);

#[derive(IntoPyObject)]
struct Margins {
    bus: u64,
    v_margin_pu: f64,
    v_margin_price: f64,
    i_margin_share: f64,
}

#[pymethods]
impl CheckedCase {
    #[new]
    fn read(py: Python, folder: PathBuf) -> PyResult<Self> {
        let case = py.detach(|| Case::read(&folder)).map_err(exception)?;
        warn_of(py, case.columns_note())?;
        Ok(Self(Arc::new(case)))
    }

    /// A row for each tree as JSON.
    fn check(&self, py: Python, links: Option<&str>) -> PyResult<String> {
        let links = links.map(|links| parse("links", links)).transpose()?;
        serde_json::to_string(&py.detach(|| outline(&self.0, links))).map_err(exception)
    }

    /// For each bus whose line has no rating and next to no resistance, a rating that its current cannot reach.
    fn safe_ratings(&self) -> BTreeMap<u64, f64> {
        self.0.unrated_reactances().iter().map(|line| (line.bus.0, line.safe_rating_pu)).collect()
    }

    /// The rows of `limits.csv` by the rule that suits any feeder.
    fn sized_margins(&self, py: Python) -> Vec<Margins> {
        let sized = py.detach(|| Case::clone(&self.0).with_sized_margins());
        let row = |Site { bus, softness, .. }: &Site| Margins {
            bus: bus.0,
            v_margin_pu: softness.voltage.margin,
            v_margin_price: softness.voltage.margin_price,
            i_margin_share: softness.current.margin,
        };
        sized.sites().iter().map(row).collect()
    }

    /// Part of a synthetic day on this network.
    fn day(&self, start_hour: f64, sessions: usize, seed: u64) -> synthetic::Sessions {
        synthetic::day(self.0.network(), start_hour, sessions, seed)
    }

    /// A row for each tree and session as JSON, and the setpoints.
    fn solve(
        &self,
        session: Option<u32>,
        best_effort: bool,
        job: Job,
    ) -> PyResult<(String, SetpointColumns)> {
        let case = if best_effort {
            Arc::new(Case::clone(&self.0).under(Policy::BestEffort))
        } else {
            self.0.clone()
        };
        job.run(Interrupt::AtOnce, move |progress| {
            let (rows, setpoints) = solve_sessions(&case, session.map(Session), progress)?;
            let columns = setpoints.iter().map(|row| (row.session.0, row.device.0, row.p_kw, row.q_kvar));
            Ok((serde_json::to_string(&rows)?, columns.collect()))
        })
    }

    /// The rows as JSON.
    fn hosting_capacity(&self, curtailed_percent: f64, job: Job) -> PyResult<String> {
        let case = self.0.clone();
        job.run(Interrupt::AtOnce, move |progress| {
            Ok(serde_json::to_string(&hosting_capacity(&case, curtailed_percent, progress)?)?)
        })
    }

    /// The rows as JSON, and the warnings.
    fn safe_fallbacks(&self, job: Job) -> PyResult<(String, Vec<String>)> {
        let case = self.0.clone();
        job.run(Interrupt::AtOnce, move |progress| {
            let found = safe_fallbacks(&case, progress)?;
            Ok((serde_json::to_string(&found.caps)?, found.warnings))
        })
    }

    /// The phasors of a session's power flow, with these devices at these kW and kvar, and these steppers in these
    /// positions. None if the voltage collapses.
    fn power_flow(
        &self,
        py: Python,
        session: u32,
        setpoints: BTreeMap<u64, (f64, f64)>,
        positions: BTreeMap<u64, Position>,
    ) -> PyResult<Option<Vec<Phasor>>> {
        if !self.0.has_session(Session(session)) {
            return Err(bad_argument("session", format!("the case has no session {session}")));
        }
        let positions = BTreeMap::from_iter(positions.into_iter().map(|(id, at)| (DeviceId(id), at)));
        for (id, &at) in &positions {
            if !self.0.network().steppers().any(|(_, stepper)| stepper.id == *id && stepper.has(at)) {
                return Err(bad_argument("positions", format!("no stepper {} has a position {at}", id.0)));
            }
        }
        let moved = (!positions.is_empty()).then(|| Case::clone(&self.0).with_steppers_fixed(&positions));
        Ok(py.detach(|| flow::phasors(moved.as_ref().unwrap_or(&self.0), Session(session), &setpoints)))
    }

    /// Writes a record into `folder`.
    fn simulate(
        &self,
        folder: PathBuf,
        settings: &Bound<PyDict>,
        weather: Option<&str>,
        job: Job,
    ) -> PyResult<()> {
        let weather = weather.map(|sky| parse("weather", sky)).transpose()?;
        let (case, options) = (self.0.clone(), Options { weather, ..options(settings)? });
        job.run(Interrupt::OnceStopped, move |progress| {
            feederwide_sim::record(&case, &options, &folder, progress)?;
            Ok(())
        })
    }

    /// Begins a run that Python steps, and whose record goes into `folder`.
    fn boot(
        &self,
        py: Python,
        folder: PathBuf,
        settings: &Bound<PyDict>,
        threads: Option<usize>,
    ) -> PyResult<SteppedRun> {
        let options = options(settings)?;
        if options.sensors(&self.0).is_some() {
            return Err(PyTypeError::new_err(
                "a Simulation takes no wrong_records or bad_sensor, since its plant is yours",
            ));
        }
        py.detach(|| SteppedRun::boot(self.0.clone(), &options, &folder, threads))
    }

    /// The verdict on the record in `folder`, as JSON.
    fn verify(&self, folder: PathBuf, job: Job) -> PyResult<String> {
        let case = self.0.clone();
        job.run(Interrupt::AtOnce, move |progress| {
            let allowances = Allowances::read(&folder)?;
            Ok(serde_json::to_string(&verify_with_progress(&case, &folder, &allowances, progress)?)?)
        })
    }

    /// Writes the web page of the record in `folder`, and returns its path.
    fn report(&self, folder: PathBuf, title: String, job: Job) -> PyResult<PathBuf> {
        let case = self.0.clone();
        job.run(Interrupt::AtOnce, move |progress| {
            Ok(report::write(
                &case,
                &folder,
                &Allowances::read(&folder)?,
                &title,
                &[],
                feederwide_plant::replay,
                progress,
            )?
            .path)
        })
    }
}

/// The default options, with those keywords of `Case.simulate` that are among the `settings`.
fn options(settings: &Bound<PyDict>) -> PyResult<Options> {
    let mut options = Options::default();
    for (name, value) in settings {
        match name.extract()? {
            "links" => options.links = parse("links", value.extract()?)?,
            "layout" => options.layout = parse("layout", value.extract()?)?,
            "seed" => options.seed = value.extract()?,
            "period_s" => options.period = Duration::from_secs_f64(value.extract()?),
            "faults" => options.faults = faults(value.extract()?)?,
            "poll_s" => value
                .extract::<Option<u64>>()?
                .into_iter()
                .for_each(|poll_s| options.devices.set_poll(Duration::from_secs(poll_s))),
            "machines" => options.machines = value.extract()?,
            "failover" => options.failover = value.extract()?,
            "wrong_records" => {
                let kinds: Vec<String> = value.extract()?;
                options.wrong_records =
                    kinds.iter().map(|kind| parse("wrong_records", kind)).collect::<PyResult<_>>()?
            }
            "bad_sensor" => {
                options.bad_sensor =
                    value.extract::<Option<&str>>()?.map(|kind| parse("bad_sensor", kind)).transpose()?
            }
            "policy" => options.policy = parse("policy", value.extract()?)?,
            other => return Err(PyTypeError::new_err(format!("unexpected keyword argument '{other}'"))),
        }
    }
    Ok(options)
}

fn faults(script: Option<PathBuf>) -> PyResult<Faults> {
    script.as_deref().map_or(Ok(Faults::None), Faults::named).map_err(|error| bad_argument("faults", error))
}
