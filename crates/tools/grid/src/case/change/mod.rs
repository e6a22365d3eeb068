//! Changing the network of a case in its files: switching, and adding or removing devices and buses.

mod names;
mod refeed;
mod room;
mod sheet;
mod wiring;

pub use names::Names;
pub use sheet::Fields;

use super::limits::LIMITS;
use super::reactances::MADE_UP;
use super::read::read_network;
use super::switches::SWITCHES;
use super::{
    BUSES, CONNECTION, Case, DEVICES, FORECAST, OPTIONAL_DEVICE_COLUMNS, PHASE_COLUMNS, PROVISIONAL,
    SESSIONS, Switch,
};
use crate::transaction::hold_still;
use crate::{InputError, Network};
use feederwide_model::{BusId, DeviceId, Session};
use refeed::{Described, refeed};
use sheet::{Sheet, parse_id};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use tempfile::TempDir;

/// What `buses.csv` and `switches.csv` both say of a line.
const LINE_COLUMNS: [&str; 5] = ["r_pu", "x_pu", "i_max_pu", MADE_UP, "phases"];

/// What `limits.csv` says of the line that feeds a bus. `switches.csv` keeps it for one that is out of service.
const LINE_LIMITS: [&str; 3] = ["i_margin_share", "i_margin_price", "i_excess_price"];

/// What to do to a case. The steps are taken in the order of these fields.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Change {
    /// Buses that are fed from one phase, each with the phase of its parent that it is really on.
    pub phases: Vec<(BusId, u8)>,
    /// Buses, each with a factor on the ratio of its branch.
    pub taps: Vec<(BusId, f64)>,
    /// Devices, each with whether its sensor is to be believed.
    pub sensors: Vec<(DeviceId, bool)>,
    /// Buses, each with whether measurements are to correct the model from there on.
    pub corrections: Vec<(BusId, bool)>,
    /// Switches to open.
    pub open: Vec<u64>,
    /// Switches to close.
    pub close: Vec<u64>,
    /// Devices to remove, with their rows in the forecasts.
    pub remove_devices: Vec<DeviceId>,
    /// Buses to remove, with their loads and switches. Each must have no devices and feed no bus.
    pub remove_buses: Vec<BusId>,
    /// New rows of `buses.csv`.
    pub add_buses: Vec<Fields>,
    /// New rows of `devices.csv`. In the case's own forecasts, such a device can inject no real power.
    pub add_devices: Vec<Fields>,
    /// Whether to give each of the [unrated reactances](Case::unrated_reactances) its safe rating. Later changes keep it safe.
    pub rates_reactances: bool,
}

/// A changed case that has been checked, and has not yet taken the place of the old one.
pub struct Draft {
    /// The case as it will be.
    pub case: Case,
    files: Files,
}

/// Why there is no [`Draft`].
#[derive(Debug, thiserror::Error)]
pub enum DraftError {
    /// The case or the change is wrong.
    #[error(transparent)]
    Input(#[from] InputError),
    /// One of the [new devices](Change::add_devices) is wrong.
    #[error("new device {}: {problem}", index + 1)]
    NewDevice {
        /// Its place among them.
        index: usize,
        /// What is wrong, with the column and value.
        problem: String,
    },
    /// The copy that is checked cannot be written.
    #[error("writing a copy of the case into {}: {}", std::env::temp_dir().display(), .0)]
    Copy(io::Error),
}

impl Change {
    /// Makes the change in a copy of the case in `folder`, and checks the result as strictly as any case.
    pub fn draft(&self, folder: &Path) -> Result<Draft, DraftError> {
        let refuse = |problem: String| InputError::in_file(folder, problem);
        let _still = hold_still(folder).map_err(|error| InputError::in_file(folder, error))?;
        // The case is read on this thread, which may hold its folder's lock.
        let mut files = None;
        let old = rayon::in_place_scope(|scope| {
            scope.spawn(|_| files = Some(Files::read(folder)));
            Case::read(folder)
        })?;
        // A utility's network takes gigabytes, so there is never more than one in memory.
        let (switches, sessions) = (old.switches().to_vec(), Vec::from_iter(old.sessions()));
        let whole = old.unsupplied().is_empty().then(|| old.into_parts().0);
        let whole = whole.map_or_else(|| read_network(folder).map(|(network, _)| network), Ok)?;
        let mut files = files.expect("the scope has ended")?;
        let moves_shunts =
            self.open.len() + self.close.len() + self.add_buses.len() + self.remove_buses.len() > 0;
        files.unrate_reactances();
        wiring::correct(&mut files.buses, &whole, &self.phases, &self.taps).map_err(refuse)?;
        for &(device, is_on) in &self.sensors {
            turn(&mut files.devices, ("device", device.0), super::SENSOR, is_on).map_err(refuse)?;
        }
        for &(bus, is_on) in &self.corrections {
            turn(&mut files.buses, ("bus", bus.0), super::CORRECTIONS, is_on).map_err(refuse)?;
        }
        if moves_shunts {
            room::remove(&mut files.buses, &files.switches).map_err(refuse)?;
        }
        let is_transfer = files.switch(switches, &whole, self).map_err(refuse)?;
        drop(whole);
        self.remove_devices.iter().try_for_each(|&device| files.remove_device(device)).map_err(refuse)?;
        self.remove_buses.iter().try_for_each(|&bus| files.remove_bus(bus)).map_err(refuse)?;
        files.add_buses(&self.add_buses).map_err(refuse)?;
        if moves_shunts {
            room::add(&mut files.buses, &files.switches).map_err(refuse)?;
        }
        for (index, row) in self.add_devices.iter().enumerate() {
            files.add_device(&sessions, row).map_err(|problem| DraftError::NewDevice { index, problem })?;
        }

        let (mut case, has_telling_jumps) = files.check(folder, is_transfer)?;
        if has_telling_jumps {
            let problem = "no bus can be fed in another way, since the limits need room for loads that jump. Import the circuit again as it will be";
            return Err(refuse(problem.to_owned()).into());
        }
        if files.rate_reactances(&case, self.rates_reactances) {
            drop(case);
            case = files.check(folder, false)?.0;
        }
        let is_still_off =
            |bus| case.network().bus_index(bus).is_some_and(|at| case.sites()[at].is_uncorrected);
        if let Some((bus, _)) = self.corrections.iter().find(|&&(bus, is_on)| is_on && is_still_off(bus)) {
            return Err(refuse(format!(
                "corrections are off for bus {bus} since they are for a bus that feeds it"
            ))
            .into());
        }
        Ok(Draft { case, files })
    }
}

/// Turns a `column` on or off in the row of a bus or a device.
fn turn(sheet: &mut Sheet, (kind, id): (&str, u64), column: &str, is_on: bool) -> Result<(), String> {
    let &row = sheet.rows_with(kind, id).first().ok_or(format!("there is no {kind} {id}"))?;
    sheet.set(row, column, if is_on { "" } else { "off" });
    Ok(())
}

impl Draft {
    /// Writes the files that are to replace those of the old case.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        Ok(self.files.write(folder)?)
    }

    /// The names in the changed case.
    pub fn names(&self) -> Names {
        Names::of(&self.files.devices, &self.files.steppers, &self.files.buses)
    }
}

struct Files {
    buses: Sheet,
    devices: Sheet,
    limits: Sheet,
    steppers: Sheet,
    switches: Sheet,
    sessions: Sheet,
    forecast: Sheet,
    provisional: Sheet,
    outlook: Sheet,
    planning: Sheet,
    storage: Sheet,
    /// How many of the last rows of `devices` the change has added.
    new_devices: usize,
}

impl Files {
    fn read(folder: &Path) -> Result<Self, InputError> {
        Ok(Self {
            buses: Sheet::read(folder, BUSES.0)?,
            devices: Sheet::read(folder, DEVICES.0)?,
            limits: Sheet::read(folder, LIMITS.0)?,
            steppers: Sheet::read(folder, super::steppers::STEPPERS.0)?,
            switches: Sheet::read(folder, SWITCHES.0)?,
            sessions: Sheet::read(folder, SESSIONS.0)?,
            forecast: Sheet::read(folder, FORECAST.0)?,
            provisional: Sheet::read(folder, PROVISIONAL)?,
            outlook: Sheet::read(folder, super::outlook::OUTLOOK)?,
            planning: Sheet::read(folder, super::planning_rows::PLANNING)?,
            storage: Sheet::read(folder, super::storage::STORAGE.0)?,
            new_devices: 0,
        })
    }

    fn write(&self, folder: &Path) -> csv::Result<()> {
        let Self {
            buses,
            devices,
            limits,
            steppers,
            switches,
            sessions,
            forecast,
            provisional,
            outlook,
            planning,
            storage,
            new_devices: _,
        } = self;
        [
            buses,
            devices,
            limits,
            steppers,
            switches,
            sessions,
            forecast,
            provisional,
            outlook,
            planning,
            storage,
        ]
        .iter()
        .try_for_each(|sheet| sheet.write(folder))
    }

    /// Reads a copy, and tells of an old row's error as one in `folder`. If it `is_transfer`, also says whether jumps tell,
    /// at buses with supply or without.
    fn check(&self, folder: &Path, is_transfer: bool) -> Result<(Case, bool), DraftError> {
        let copy = TempDir::new().map_err(DraftError::Copy)?;
        self.write(copy.path()).map_err(|error| DraftError::Copy(error.into()))?;
        let are_telling = is_transfer
            .then(|| read_network(copy.path()).map(|(whole, _)| super::jumps::are_telling(&whole)));
        let read = Case::read(copy.path()).and_then(|case| Ok((case, are_telling.unwrap_or(Ok(false))?)));
        read.map_err(|error| {
            if let Some(index) = self.new_device_at_fault(&error) {
                return DraftError::NewDevice { index, problem: error.problem };
            }
            let file = folder.join(error.file.strip_prefix(copy.path()).unwrap_or(&error.file));
            InputError { file, problem: format!("after the change, {}", error.problem), ..error }.into()
        })
    }

    fn new_device_at_fault(&self, error: &InputError) -> Option<usize> {
        let line = error.row.filter(|_| error.file.ends_with(self.devices.name))?;
        self.new_devices.checked_sub(1 + self.devices.rows_after_line(line))
    }

    fn unrate_reactances(&mut self) {
        for row in Vec::from_iter(self.buses.rows_that_have(MADE_UP)) {
            if self.buses.number(row, "i_max_pu") == self.buses.number(row, MADE_UP) {
                self.buses.set(row, "i_max_pu", "");
            }
        }
    }

    /// Rates `all` the unrated reactances of `case`, or those that were rated before. Returns whether there were any.
    /// No rating falls, since that would alter a bus for nothing.
    fn rate_reactances(&mut self, case: &Case, all: bool) -> bool {
        if !all && !self.buses.has_column(MADE_UP) {
            return false;
        }
        let mut has_rated = false;
        for line in case.unrated_reactances() {
            let row = self.buses.rows_with("bus", line.bus.0)[0];
            if let Some(before) = self.buses.number(row, MADE_UP).or(all.then_some(0.0)) {
                let is_enough = before >= (1.0 - 1e-6) * line.safe_rating_pu;
                for column in ["i_max_pu", MADE_UP] {
                    self.buses.set(row, column, if is_enough { before } else { line.safe_rating_pu });
                }
                has_rated = true;
            }
        }
        has_rated
    }

    /// `whole` has the buses without supply too. Returns whether any bus gets another feed.
    fn switch(
        &mut self,
        mut switches: Vec<Switch>,
        whole: &Network,
        change: &Change,
    ) -> Result<bool, String> {
        let (open, close) = (change.open.iter(), change.close.iter());
        for (&id, is_closed) in open.map(|id| (id, false)).chain(close.map(|id| (id, true))) {
            let row = switches.iter().position(|switch| switch.id == id);
            let row = row.ok_or(format!("there is no switch {id}"))?;
            if std::mem::replace(&mut switches[row].is_closed, is_closed) == is_closed {
                return Err(format!("switch {id} is {} already", if is_closed { "closed" } else { "open" }));
            }
            self.switches.set(row, "closed", is_closed);
        }
        if switches.is_empty() {
            return Ok(false);
        }
        let (old_buses, regulated) = (self.buses.clone(), self.regulated_buses());
        let row_of = |bus: BusId| old_buses.rows_with("bus", bus.0)[0];
        let old_limits = self.limits.clone();
        let limits_of = |bus: BusId| {
            let row = old_limits.rows_with("bus", bus.0).pop();
            row.map_or(LINE_LIMITS.map(|column| (column.to_owned(), String::new())).into(), |row| {
                old_limits.fields(row, LINE_LIMITS)
            })
        };
        let feeds = refeed(whole, &switches)?;
        for (&bus, &(parent, described)) in &feeds {
            if regulated.contains(&bus) {
                return Err(format!(
                    "bus {bus} is fed through a transformer or a regulator, and cannot be fed in another way"
                ));
            }
            let (line, limits) = match described {
                Described::AtBus(other) => (old_buses.fields(row_of(other), LINE_COLUMNS), limits_of(other)),
                Described::AtSwitch(row) => {
                    // An import gives every bus its own row. The source's is for no line, so it is the usual one.
                    let (mut limits, own) =
                        (limits_of(whole.sites()[0].bus), self.switches.fields(row, LINE_LIMITS));
                    limits.extend(own.into_iter().filter(|(_, cell)| !cell.is_empty()));
                    (self.switches.fields(row, LINE_COLUMNS), limits)
                }
            };
            let (row, old_line) = (row_of(bus), old_buses.fields(row_of(bus), LINE_COLUMNS));
            let [needed, offered] = [&old_line, &line].map(|line| parse_id(&line["phases"]).unwrap_or(0));
            if needed != offered {
                return Err(format!(
                    "bus {bus} has the phases `{}`, but the line from bus {parent} has `{}`",
                    old_line["phases"], line["phases"]
                ));
            }
            // The line that it leaves may go out of service, and must come back as it was.
            let old_ends = [bus, BusId(parse_id(old_buses.get(row, "parent")).expect("it is no source"))];
            for row in (0..switches.len()).filter(|&row| switches[row].joins(old_ends)) {
                self.switches.set_all(row, &old_line);
                self.switches.set_all(row, &limits_of(bus));
            }
            self.buses.set(row, "parent", parent);
            self.buses.set_all(row, &line);
            if limits != limits_of(bus) {
                if old_limits.rows_with("bus", bus.0).is_empty() {
                    self.limits.add([("bus", bus)]);
                }
                self.limits.set_all(self.limits.rows_with("bus", bus.0)[0], &limits);
            }
        }
        Ok(!feeds.is_empty())
    }

    /// The buses whose line has a ratio, of its own, in a forecast or from a stepper.
    fn regulated_buses(&self) -> BTreeSet<BusId> {
        let buses =
            [(&self.buses, "ratio"), (&self.forecast, "tap_pu")].into_iter().flat_map(|(sheet, column)| {
                sheet.rows_that_have(column).filter_map(|row| parse_id(sheet.get(row, "bus")))
            });
        let regulators =
            self.steppers.rows_that_have("kind").filter(|&row| self.steppers.get(row, "kind") == "regulator");
        buses.chain(regulators.filter_map(|row| parse_id(self.steppers.get(row, "bus")))).map(BusId).collect()
    }

    fn remove_device(&mut self, device: DeviceId) -> Result<(), String> {
        self.forecast.remove("device", device.0);
        self.provisional.remove("device", device.0);
        self.outlook.remove("device", device.0);
        self.storage.remove("device", device.0);
        self.devices.remove("device", device.0).then_some(()).ok_or(format!("there is no device {device}"))
    }

    fn remove_bus(&mut self, bus: BusId) -> Result<(), String> {
        if let Some(&row) = self.buses.rows_with("parent", bus.0).first() {
            let child = self.buses.get(row, "bus");
            return Err(format!("bus {bus} cannot be removed while it feeds bus {child}"));
        }
        if let Some(&row) = self.devices.rows_with("bus", bus.0).first() {
            let device = self.devices.get(row, "device");
            return Err(format!("bus {bus} cannot be removed while it has device {device}"));
        }
        self.forecast.remove("bus", bus.0);
        self.provisional.remove("bus", bus.0);
        self.outlook.remove("bus", bus.0);
        self.limits.remove("bus", bus.0);
        self.switches.remove("from_bus", bus.0);
        self.switches.remove("to_bus", bus.0);
        self.buses.remove("bus", bus.0).then_some(()).ok_or(format!("there is no bus {bus}"))
    }

    /// Parents first.
    fn add_buses(&mut self, rows: &[Fields]) -> Result<(), String> {
        let id = |row: &Fields, column| row.get(column).and_then(|cell| parse_id(cell));
        let mut rest = Vec::from_iter(rows);
        while !rest.is_empty() {
            let is_ready = |row: &&Fields| rest.iter().all(|other| id(other, "bus") != id(row, "parent"));
            let next = rest.iter().position(is_ready).unwrap_or(0);
            self.add_bus(rest.remove(next))?;
        }
        Ok(())
    }

    fn add_bus(&mut self, fields: &Fields) -> Result<(), String> {
        // A plain line changes no voltage, so the new bus is behind the same taps as its parent.
        let mut fields = fields.clone();
        let parent = fields.get("parent").and_then(|cell| parse_id(cell));
        let row = parent.and_then(|parent| self.buses.rows_with("bus", parent).pop());
        if let Some(row) = row.filter(|_| self.buses.has_column("referral")) {
            fields.entry("referral".to_owned()).or_insert(self.buses.get(row, "referral").to_owned());
        }
        if let Some(row) = row {
            room::for_jumps(&self.buses, row, &mut fields);
        }
        add_row(&mut self.buses, &fields, &[&BUSES.1[..], &PHASE_COLUMNS].concat())
    }

    fn add_device(&mut self, sessions: &[Session], fields: &Fields) -> Result<(), String> {
        add_row(
            &mut self.devices,
            fields,
            &[&DEVICES.1[..], &OPTIONAL_DEVICE_COLUMNS, &[CONNECTION]].concat(),
        )?;
        self.new_devices += 1;
        let id = |column| fields.get(column).and_then(|cell| parse_id(cell));
        let (bus, device) =
            id("bus").zip(id("device")).ok_or("a new device needs numbers for `device` and `bus`")?;
        let columns = ["session", "bus", "device", "p_kw", "p_min_kw", "p_max_kw"];
        let idle = |session| columns.into_iter().zip([session, bus, device, 0, 0, 0]);
        sessions.iter().for_each(|session| self.forecast.add(idle(session.0.into())));
        let covered = self.provisional.rows_with("bus", bus).into_iter();
        let covered: BTreeSet<_> =
            covered.filter_map(|row| parse_id(self.provisional.get(row, "session"))).collect();
        covered.into_iter().for_each(|session| self.provisional.add(idle(session)));
        Ok(())
    }
}

/// A misspelt column would otherwise be added, and ignored for ever.
fn add_row(sheet: &mut Sheet, fields: &Fields, known: &[&str]) -> Result<(), String> {
    if let Some(column) =
        fields.keys().find(|column| !known.contains(&column.as_str()) && !sheet.has_column(column))
    {
        return Err(format!("{} has no column `{column}`", sheet.name));
    }
    sheet.add(fields);
    Ok(())
}
