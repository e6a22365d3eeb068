//! Writing a case.

use super::outlook::OUTLOOK;
use super::planning_rows::PLANNING;
use super::storage::STORAGE;
use super::{
    BUSES, CONNECTION, COSTS, Case, Conditions, DEVICES, FORECAST, OPTIONAL_DEVICE_COLUMNS, PHASE_COLUMNS,
    PHASE_LOAD_COLUMNS, PROVISIONAL, SESSIONS, phases,
};
use super::{coordinates::COORDINATES, limits::LIMITS, steppers::STEPPERS, switches::SWITCHES};
use crate::BusSpec;
use crate::transaction::Transaction;
use feederwide_model::{ControlMode, Device, KW_PER_MW, PhaseLoad, Power};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

/// All the files that a case can have.
const FILES: [&str; 12] = [
    BUSES.0,
    DEVICES.0,
    SESSIONS.0,
    FORECAST.0,
    PROVISIONAL,
    COORDINATES.0,
    LIMITS.0,
    STEPPERS.0,
    SWITCHES.0,
    STORAGE.0,
    OUTLOOK,
    PLANNING,
];

/// The cells of one row. Those beyond the file's columns are left out, and those that it lacks are empty.
pub(super) type Row = Vec<String>;

macro_rules! row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}
pub(super) use row;

impl Case {
    /// Writes the files into a folder, which is made if need be. Numbers keep nine significant digits, and buses without
    /// supply are left out. A folder that holds another case is refused, with [`ErrorKind::InvalidInput`].
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        Self::replace_files(folder, |aside| {
            self.write_files(aside)?;
            let is_lost = |name: &&str| {
                folder.join(name).exists()
                    && fs::read(folder.join(name)).ok() != fs::read(aside.join(name)).ok()
            };
            let Some(name) = FILES.into_iter().find(is_lost) else { return Ok(()) };
            let problem = format!("it holds another case, whose {name} would be lost. Choose a new folder");
            Err(io::Error::new(ErrorKind::InvalidInput, problem))
        })
    }

    /// The same, in place of any case that is there.
    pub fn overwrite(&self, folder: &Path) -> io::Result<()> {
        Self::replace_files(folder, |aside| self.write_files(aside))
    }

    /// Replaces any case in `folder`, wholly or not at all, with the files that `write` puts into the folder that it is given.
    pub fn replace_files(folder: &Path, write: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let (unique, silently) = (rand::random::<u64>().to_string(), &|_: &str| Ok(()));
        let transaction = Transaction::begin("write", &unique, &[folder], silently)?;
        let mut transaction = transaction.expect("no earlier run had this request");
        write(&transaction.aside(folder)?)?;
        // An optional file that an earlier case left would be read as part of this one.
        FILES.iter().try_for_each(|name| transaction.remove(folder, name))?;
        transaction.commit("", silently)
    }

    fn write_files(&self, folder: &Path) -> io::Result<()> {
        let mut columns = self.columns(&BUSES.1, &PHASE_COLUMNS);
        let (count, has_uncorrected) = (columns.len(), self.sites().iter().any(|site| site.is_uncorrected));
        columns.extend(has_uncorrected.then_some(super::CORRECTIONS));
        columns.extend((!self.rules.is_empty()).then_some(super::fairness::COLUMN));
        let buses = self.network.specs().into_iter().map(|spec| {
            let rule = self.rules.get(&spec.bus).map(ToString::to_string);
            let corrections = has_uncorrected.then(|| off_if(spec.ends_corrections));
            bus_row(spec).into_iter().take(count).chain(corrections).chain(rule).collect()
        });
        write_file(folder, (BUSES.0, columns), buses)?;
        self.write_devices(folder)?;
        self.write_coordinates(folder)?;
        self.write_limits(folder)?;
        self.write_steppers(folder)?;
        self.write_switches(folder)?;
        self.write_storage(folder)?;
        self.write_outlook(folder)?;
        self.write_planning(folder)?;
        let prices = self.sessions().zip(&self.conditions);
        write_file(
            folder,
            SESSIONS,
            prices.map(|(n, own)| row![n, number(own.energy_price), number(own.loss_price)]),
        )?;
        self.write_forecast(folder, FORECAST.0)?;
        let provisional = self.provisional.iter().flat_map(|(&session, provisional)| {
            self.forecast_rows(session.0, &provisional.conditions, self.conditions(session), |bus| {
                provisional.is_covered[bus]
            })
        });
        write_if_any(folder, (PROVISIONAL, self.forecast_columns()), provisional)
    }

    /// Writes only what `forecast.csv` holds, under this name.
    pub fn write_forecast(&self, folder: &Path, name: &str) -> io::Result<()> {
        let rows = self
            .sessions()
            .flat_map(|n| self.forecast_rows(n.0, self.conditions(n), self.conditions(n), |_| true));
        write_file(folder, (name, self.forecast_columns()), rows)
    }

    fn forecast_columns(&self) -> Vec<&'static str> {
        let all = || self.conditions.iter().chain(self.provisional.values().map(|own| &own.conditions));
        let mut columns = self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS);
        let has_shares =
            all().flat_map(|own| own.own_powers.values()).any(|own| own.p_per_preferred.is_some());
        let has_flow_limits = has_shares || all().any(|own| !own.flow_limits.is_empty());
        if has_flow_limits || all().any(|own| !own.costs.is_empty()) {
            columns.extend(COSTS);
        }
        if has_flow_limits {
            columns.extend(feederwide_model::FlowLimit::COLUMNS);
        }
        columns.extend(has_shares.then_some(feederwide_table::forecast::OWN_SHARE));
        columns
    }

    pub(super) fn columns(&self, common: &[&'static str], unbalanced: &[&'static str]) -> Vec<&'static str> {
        [common, if self.network.is_unbalanced() { unbalanced } else { &[] }].concat()
    }

    /// The optional columns go as far as the last one that has a value.
    fn write_devices(&self, folder: &Path) -> io::Result<()> {
        let any = |value: fn(&Device) -> Option<f64>| {
            self.network.devices().iter().any(|(_, one)| value(one).is_some())
        };
        let has_values = [
            any(|one| one.fallback_mw),
            self.holds_energy(),
            self.holds_energy(),
            self.network.devices().iter().any(|(_, one)| one.control != ControlMode::Fixed),
            any(|one| one.q_min_mvar),
            any(|one| one.q_max_mvar),
            any(|one| one.fallback_import_mw),
            self.network.devices().iter().any(|(_, one)| one.is_sensor_off),
        ];
        let needed = has_values.iter().rposition(|&has_value| has_value).map_or(0, |last| last + 1);
        let columns = [&DEVICES.1[..], &OPTIONAL_DEVICE_COLUMNS[..needed]].concat();
        let rows = self.network.devices().iter().enumerate().map(|(index, (bus, device))| {
            let (site, charge) = (&self.sites()[*bus], self.charge(index));
            let kind: &str = device.kind.into();
            let mut row = row![device.id, site.bus, kind, kilo(device.s_max_mva), optional(device.q_per_p)];
            row.extend([device.cost_p, device.cost_pp, device.cost_qq].map(number));
            row.extend([
                device.fallback_mw.map(kilo).unwrap_or_default(),
                charge.map(|charge| kilo(charge.capacity_mwh)).unwrap_or_default(),
                optional(charge.map(|charge| charge.soc)),
                <&str>::from(device.control).to_owned(),
            ]);
            row.extend(
                [device.q_min_mvar, device.q_max_mvar, device.fallback_import_mw]
                    .map(|limit| limit.map(kilo).unwrap_or_default()),
            );
            row.push(off_if(device.is_sensor_off));
            row.truncate(columns.len());
            row.extend(site.wiring.as_ref().map(|wiring| wiring.connections[&device.id].to_string()));
            row
        });
        write_file(folder, (DEVICES.0, self.columns(&columns, &[CONNECTION])), rows)
    }

    /// The rows of the buses that are `wanted`. A load of zero has one only where the real load has.
    pub(super) fn forecast_rows(
        &self,
        session: u32,
        conditions: &Conditions,
        real: &Conditions,
        wanted: impl Fn(usize) -> bool,
    ) -> Vec<Row> {
        let mut rows = Vec::new();
        for (bus, site) in self.sites().iter().enumerate().filter(|&(bus, _)| wanted(bus)) {
            let load_row = |load: Power| row![session, site.bus, "", kilo(load.p), kilo(load.q), "", ""];
            for part in conditions.phase_loads.get(&bus).into_iter().flatten() {
                rows.push([load_row(part.load), phase_load_cells(part)].concat());
            }
            let has_load = [conditions, real].iter().any(|either| either.loads[bus] != Power::default());
            if site.wiring.is_none() && has_load {
                rows.push(load_row(conditions.loads[bus]));
            }
            if let Some(limit) = conditions.flow_limits.get(&bus) {
                let mut row = row![session, site.bus];
                row.resize(self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS).len() + COSTS.len(), String::new());
                row.extend(limit.cells_kw().map(optional));
                rows.push(row);
            }
        }
        let devices = self.network.devices().iter().zip(conditions.ranges.iter().enumerate());
        for ((bus, device), (index, range)) in devices.filter(|((bus, _), _)| wanted(*bus)) {
            let [p_ref, p_min, p_max] = [range.p_ref, range.p_min, range.p_max].map(kilo);
            let own = conditions.own_powers.get(&device.id).copied().unwrap_or_default();
            let q = own.q_per_rating.map(|share| kilo(share * device.s_max_mva)).unwrap_or_default();
            let mut row = row![session, self.sites()[*bus].bus, device.id, p_ref, q, p_min, p_max];
            if let Some(offer) = conditions.costs.get(&index) {
                row.resize(self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS).len(), String::new());
                row.extend([offer.cost_p, offer.cost_pp].map(optional));
            }
            if let Some(share) = own.p_per_preferred {
                let later = COSTS.len() + feederwide_model::FlowLimit::COLUMNS.len();
                row.resize(self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS).len() + later, String::new());
                row.push(number(share));
            }
            rows.push(row);
        }
        rows
    }
}

fn bus_row(spec: BusSpec) -> Row {
    let (parent, line) = spec.feed.unzip();
    let parent = parent.map(|parent| parent.to_string()).unwrap_or_default();
    let [phases, r, x, rest @ ..] = phases::cells(spec.phases.as_ref(), line);
    let i_max = optional(line.and_then(|line| line.i_max_pu));
    let mut row = row![spec.bus, parent, r, x, i_max, number(spec.v_min_pu), number(spec.v_max_pu), phases];
    row.extend(rest);
    row
}

fn phase_load_cells(part: &PhaseLoad) -> Row {
    let [capacitor, p_exponent, q_exponent] =
        [part.capacitor_mvar * KW_PER_MW, part.p_exponent, part.q_exponent]
            .map(|value| optional(Some(value).filter(|value| *value != 0.0)));
    row![part.connection, capacitor, optional(part.tap_pu), p_exponent, q_exponent]
}

fn write_file(
    folder: &Path,
    (name, columns): (&str, impl AsRef<[&'static str]>),
    rows: impl Iterator<Item = Row>,
) -> io::Result<()> {
    let mut out = csv::Writer::from_writer(File::create(folder.join(name))?);
    out.write_record(columns.as_ref())?;
    for mut row in rows {
        row.resize(columns.as_ref().len(), String::new());
        out.write_record(row)?;
    }
    out.flush()
}

/// Writes an optional file, if it has rows.
pub(super) fn write_if_any(
    folder: &Path,
    layout: (&str, impl AsRef<[&'static str]>),
    rows: impl Iterator<Item = Row>,
) -> io::Result<()> {
    let mut rows = rows.peekable();
    match rows.peek() {
        Some(_) => write_file(folder, layout, rows),
        None => Ok(()),
    }
}

/// Nine significant digits, without trailing zeros.
pub(super) fn number(value: f64) -> String {
    // Powers of ten are exact up to 1e22, so the quotient prints as the short decimal it stands for.
    let scale = 10f64.powi((8.0 - value.abs().log10().floor()).clamp(0.0, 22.0) as i32);
    // Adding 0 turns -0 into 0.
    ((value * scale).round() / scale + 0.0).to_string()
}

pub(super) fn optional(value: Option<f64>) -> String {
    value.map(number).unwrap_or_default()
}

fn kilo(megawatts: f64) -> String {
    number(megawatts * KW_PER_MW)
}

fn off_if(is_off: bool) -> String {
    if is_off { "off".to_owned() } else { String::new() }
}
