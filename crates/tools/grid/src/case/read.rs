//! Reading a case strictly. The first fault found is reported with its file, row and value.

use super::outlook::OUTLOOK;
use super::phases::{read_connection, read_spec};
use super::planning_rows::PLANNING;
use super::switches::{SWITCHES, read_switches, unsupplied};
use super::{
    BUSES, CONNECTION, COSTS, Case, Conditions, DEVICES, FORECAST, OPTIONAL_DEVICE_COLUMNS, PHASE_COLUMNS,
    PHASE_LOAD_COLUMNS, PROVISIONAL, Provisional, SESSIONS,
};
use crate::table::{Cell, InputError, Table};
use crate::transaction::hold_still;
use crate::{BusSpec, Network, NetworkError, PhaseSpec};
use feederwide_model::{
    BusId, Charge, ControlMode, Device, DeviceId, DeviceKind, DeviceRange, FlowLimit, Forecast, KW_PER_MW,
    Line, Offer, PhaseLoad, Power, Session,
};
use feederwide_table::forecast::{OWN_SHARE, note_on, refuse_lost_limits};
use std::collections::{BTreeMap, HashMap};
use std::path::Path;

/// Each bus, with the row of `buses.csv` that it came from.
type Buses = BTreeMap<BusId, (u64, Box<BusSpec>)>;

impl Case {
    /// Reads and checks the case in a folder. The rows of buses without supply are passed over.
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let _still = hold_still(folder).map_err(|error| InputError::in_file(folder, error))?;
        let mut case = Self::read_without_sessions(folder)?;
        case.conditions = read_prices(&folder.join(SESSIONS.0))?;
        let path = folder.join(FORECAST.0);
        case.conditions = case.read_rows(&path)?;
        case.columns_note =
            Self::columns_note_of(&path).or_else(|| Self::columns_note_of(&folder.join(PROVISIONAL)));
        case.provisional = case.read_provisional(&folder.join(PROVISIONAL))?;
        case.outlook = case.read_outlook(&folder.join(OUTLOOK))?;
        let case = case.completed(&path)?.with_waiting_cars();
        case.sessions().try_for_each(|session| case.check_jumps(&path, session, case.conditions(session)))?;
        Ok(case)
    }

    /// What to tell the user, if its forecasts had columns that were not read.
    pub fn columns_note(&self) -> Option<&str> {
        self.columns_note.as_deref()
    }

    /// The same for a file like `forecast.csv`.
    pub fn columns_note_of(path: &Path) -> Option<String> {
        note_on(open_forecast(path).ok()?.unread_columns())
    }

    /// The same case with the forecasts in a file like `forecast.csv`. It ends with the last session that has a row.
    pub fn with_forecast(mut self, path: &Path) -> Result<Self, InputError> {
        self.conditions = self.read_rows(path)?;
        let last = self.conditions.iter().rposition(|session| self.buses_with_rows(session).contains(&true));
        self.conditions.truncate(1 + last.unwrap_or(0));
        self.completed(path)
    }

    /// Reads another forecast for one of its sessions from such a file.
    pub fn read_session(&self, path: &Path, session: Session) -> Result<Conditions, InputError> {
        let mut conditions = self.read_rows(path)?.swap_remove(session.0 as usize - 1);
        complete(&mut conditions, &self.network, |_| true).map_err(lacks_row(path, session))?;
        self.check_jumps(path, session, &conditions)?;
        Ok(conditions)
    }

    /// Reads all but the sessions and their forecasts.
    pub fn read_without_sessions(folder: &Path) -> Result<Self, InputError> {
        let _still = hold_still(folder).map_err(|error| InputError::in_file(folder, error))?;
        let (network, charges) = read_network(folder)?;
        let switches = read_switches(&folder.join(SWITCHES.0), &network)?;
        let unsupplied = unsupplied(&network, &switches);
        let case = Self { switches, ..Self::new(network, Vec::new()) }.without_supply_at(unsupplied);
        let placed =
            charges.into_iter().filter_map(|(id, charge)| Some((case.network.device_index(id)?, charge)));
        let case = Self {
            charges: placed.collect(),
            storage: case.read_storage(folder)?,
            planning: case.read_planning(&folder.join(PLANNING))?,
            differs_in: super::differences::read(folder)?,
            rules: super::fairness::read(folder)?,
            made_up_ratings: super::reactances::read_made_up(&folder.join(BUSES.0))?,
            referrals: read_referred(&folder.join(BUSES.0))?,
            ..case
        };
        Ok(case.with_coordinates(super::coordinates::read(folder)?))
    }

    /// The rows of a file like `forecast.csv`, with the prices of each of its sessions. What has no row is left [`UNREAD`].
    fn read_rows(&self, path: &Path) -> Result<Vec<Conditions>, InputError> {
        let mut sessions: Vec<Conditions> = self.conditions.iter().map(|own| self.unread(own)).collect();
        let mut table = open_forecast(path)?;
        while let Some([row @ .., import, export, target, tolerance, own_share]) = table.next_row()? {
            let ([session, bus, rest @ ..], of_flow) = (row, [import, export, target, tolerance]);
            if !self.unsupplied.contains(&BusId(bus.integer()?)) {
                let conditions = sessions.get_mut(session.integer::<usize>()?.wrapping_sub(1));
                let conditions = conditions.ok_or_else(|| unknown(session, SESSIONS.0))?;
                let [has_limit, has_rest] =
                    [&of_flow[..], &rest].map(|cells| cells.iter().any(|cell| !cell.is_empty()));
                if has_limit {
                    read_flow_limit(bus, of_flow, &self.network, conditions)?;
                }
                if has_rest || !has_limit {
                    read_forecast_row(row, &self.network, conditions)?;
                    let [device, _, q_kvar, ..] = rest;
                    super::own_power::read([device, own_share, q_kvar], &self.network, conditions)?;
                }
            }
        }
        Ok(sessions.into_iter().map(|conditions| self.with_jump_factor(conditions)).collect())
    }

    /// Conditions with these prices, and no rows yet.
    pub(super) fn unread(&self, &Conditions { energy_price, loss_price, .. }: &Conditions) -> Conditions {
        Conditions {
            energy_price,
            loss_price,
            loads: vec![Power { p: UNREAD, q: UNREAD }; self.sites().len()],
            ranges: vec![
                DeviceRange { p_ref: UNREAD, p_min: UNREAD, p_max: UNREAD };
                self.network.devices().len()
            ],
            ..Conditions::default()
        }
    }

    /// For each bus, whether anything of it has been read into these `conditions`.
    fn buses_with_rows(&self, conditions: &Conditions) -> Vec<bool> {
        let has_rows = |(bus, load): (usize, &Power)| {
            let ranges = &conditions.ranges[self.network.devices_at(bus)];
            !load.p.is_nan()
                || conditions.flow_limits.contains_key(&bus)
                || ranges.iter().any(|range| !range.p_ref.is_nan())
        };
        conditions.loads.iter().enumerate().map(has_rows).collect()
    }

    /// In a session that has any provisional rows, a bus is covered if it has some too, or has no real rows either.
    fn read_provisional(&self, path: &Path) -> Result<BTreeMap<Session, Provisional>, InputError> {
        let mut sessions = BTreeMap::new();
        if super::is_absent(path) {
            return Ok(sessions);
        }
        for (session, mut conditions) in self.sessions().zip(self.read_rows(path)?) {
            let [own, real] = [&conditions, self.conditions(session)].map(|rows| self.buses_with_rows(rows));
            if own.contains(&true) {
                let is_covered: Vec<_> = own.iter().zip(real).map(|(&own, real)| own || !real).collect();
                complete(&mut conditions, &self.network, |bus| is_covered[bus])
                    .map_err(lacks_row(path, session))?;
                self.check_jumps(path, session, &conditions)?;
                sessions.insert(session, Provisional { conditions, is_covered });
            }
        }
        Ok(sessions)
    }

    /// Checks that the rows from `path` cover every device in every session.
    fn completed(mut self, path: &Path) -> Result<Self, InputError> {
        for (session, conditions) in self.sessions().zip(&mut self.conditions) {
            complete(conditions, &self.network, |_| true).map_err(lacks_row(path, session))?;
        }
        Ok(self)
    }
}

/// All the buses, with supply or without, and the charges of their batteries.
pub(super) fn read_network(folder: &Path) -> Result<(Network, Vec<(DeviceId, Charge)>), InputError> {
    let path = folder.join(BUSES.0);
    let mut buses = read_buses(&path)?;
    let charges = read_devices(&folder.join(DEVICES.0), &mut buses, &read_referred(&folder.join(BUSES.0))?)?;
    let (rows, mut specs): (BTreeMap<_, _>, Vec<_>) =
        buses.into_iter().map(|(bus, (row, spec))| ((bus, row), *spec)).unzip();
    super::limits::read(folder, &mut specs)?;
    super::jumps::read(&path, &mut specs)?;
    super::steppers::read(folder, &mut specs)?;
    let network = Network::new(specs).map_err(|error| match error {
        NetworkError::UnknownParent(bus, _) | NetworkError::Loop(bus, _) | NetworkError::Wiring(bus, _) => {
            InputError::in_row(&path, rows[&bus], error)
        }
        NetworkError::RepeatedBus(_) | NetworkError::RepeatedDevice(_) => InputError::in_file(folder, error),
    })?;
    Ok((network, charges))
}

fn is_off(cell: Cell) -> Result<bool, InputError> {
    match cell.optional(Cell::text)? {
        None | Some("on") => Ok(false),
        Some("off") => Ok(true),
        Some(_) => Err(cell.error("but must be on or off")),
    }
}

fn read_buses(path: &Path) -> Result<Buses, InputError> {
    let mut table = open(path, &BUSES.1, &[&PHASE_COLUMNS[..], &[super::CORRECTIONS]].concat())?;
    let mut buses = Buses::new();
    while let Some(
        [bus, parent, r, x, i_max, v_min, v_max, phases, ratio, g, b, angles, tap_side, corrections],
    ) = table.next_row()?
    {
        let phases = if phases.is_empty() {
            expect_blank(&[ratio, g, b, angles, tap_side], "a bus without phases").map(|()| None)?
        } else {
            Some(read_spec([phases, r, x, ratio, g, b, angles, tap_side])?)
        };
        let spec = BusSpec {
            bus: BusId(bus.integer()?),
            feed: read_feed(parent, [r, x, i_max], phases.as_ref())?,
            v_min_pu: v_min.non_negative()?,
            v_max_pu: v_max.positive()?,
            softness: Default::default(),
            devices: Vec::new(),
            phases,
            jumps: None,
            ends_corrections: is_off(corrections)?,
        };
        if spec.v_min_pu > spec.v_max_pu {
            return Err(v_min.error(format_args!("which is above v_max_pu, {}", spec.v_max_pu)));
        }
        if spec.feed.is_none() && spec.v_min_pu != spec.v_max_pu {
            return Err(v_min.error(format_args!("but at a source must equal v_max_pu, {}", spec.v_max_pu)));
        }
        if let Some((earlier, _)) = buses.insert(spec.bus, (bus.row(), Box::new(spec))) {
            return Err(repeated(bus, earlier));
        }
    }
    if buses.is_empty() {
        return Err(InputError::in_file(path, "there are no buses"));
    }
    Ok(buses)
}

/// The buses whose voltages an importer has referred through a ratio, so that they are this many times the real ones.
fn read_referred(path: &Path) -> Result<BTreeMap<BusId, f64>, InputError> {
    let mut table = open(path, &["bus"], &["referral"])?;
    let mut referred = BTreeMap::new();
    while let Some([bus, referral]) = table.next_row()? {
        if let Some(factor) = referral.optional(Cell::positive)?.filter(|factor| (factor - 1.0).abs() > 1e-4)
        {
            referred.insert(BusId(bus.integer()?), factor);
        }
    }
    Ok(referred)
}

fn read_feed(
    parent: Cell,
    line: [Cell; 3],
    phases: Option<&PhaseSpec>,
) -> Result<Option<(BusId, Line)>, InputError> {
    if parent.is_empty() {
        return expect_blank(&line, "a bus without a parent").map(|()| None);
    }
    let line = read_line(line, phases)?;
    Ok(Some((BusId(parent.integer()?), line)))
}

pub(super) fn read_line([r, x, i_max]: [Cell; 3], phases: Option<&PhaseSpec>) -> Result<Line, InputError> {
    let i_max_pu = i_max.optional(Cell::positive)?;
    match phases {
        Some(phases) => Ok(phases.mean_line(i_max_pu)),
        None => Ok(Line { r_pu: r.non_negative()?, x_pu: x.non_negative()?, i_max_pu }),
    }
}

/// A limit on reactive power, which must lie on this `side` of 0.
fn read_q_limit(cell: Cell, side: f64, has_ratio: bool) -> Result<Option<f64>, InputError> {
    match cell.optional(Cell::number)? {
        Some(_) if has_ratio => Err(cell.error("but must be empty, since q_per_p is given")),
        Some(kvar) if kvar * side < 0.0 => Err(cell.error("but the range of reactive power must include 0")),
        kvar => Ok(kvar.map(|kvar| kvar / KW_PER_MW)),
    }
}

/// Adds the devices to their buses, and returns the charges of those that have one.
fn read_devices(
    path: &Path,
    buses: &mut Buses,
    referred: &BTreeMap<BusId, f64>,
) -> Result<Vec<(DeviceId, Charge)>, InputError> {
    let mut table: Table<17> =
        open(path, &DEVICES.1, &[&OPTIONAL_DEVICE_COLUMNS[..], &[CONNECTION]].concat())?;
    let [least_kva, most_kva] =
        [Device::RATINGS_MVA.start(), Device::RATINGS_MVA.end()].map(|mva| mva * KW_PER_MW);
    let (mut rows, mut charges) = (HashMap::new(), Vec::new());
    while let Some([id, bus, kind, s_max, q_per_p, cost_p, cost_pp, cost_qq, optional @ ..]) =
        table.next_row()?
    {
        let [fallback, capacity, soc, control, q_min, q_max, fallback_import, sensor, connection] = optional;
        let is_connection = kind.text()? == "connection";
        let device = Device {
            cone: None,
            is_sensor_off: is_off(sensor)?,
            id: DeviceId(id.integer()?),
            kind: match kind.text()? {
                "solar" => DeviceKind::Solar,
                "battery" => DeviceKind::Battery,
                "flex" => DeviceKind::Flex,
                "connection" => DeviceKind::Connection,
                _ => return Err(kind.error("but must be solar, battery or flex, or else connection")),
            },
            s_max_mva: s_max.within(least_kva..=most_kva)? / KW_PER_MW,
            q_per_p: q_per_p.optional(|ratio| ratio.within(Device::RATIOS))?,
            q_min_mvar: read_q_limit(q_min, -1.0, !q_per_p.is_empty() && !is_connection)?,
            q_max_mvar: read_q_limit(q_max, 1.0, !q_per_p.is_empty() && !is_connection)?,
            cost_p: cost_p.number()?,
            cost_pp: cost_pp.non_negative()?,
            cost_qq: cost_qq.non_negative()?,
            fallback_mw: fallback.optional(Cell::number)?.map(|kw| kw / KW_PER_MW),
            fallback_import_mw: fallback_import.optional(Cell::non_negative)?.map(|kw| kw / KW_PER_MW),
            control: match control.optional(Cell::text)? {
                None | Some("fixed") => ControlMode::Fixed,
                Some("curve") => ControlMode::Curve,
                Some("untimed") => ControlMode::Untimed,
                Some(_) => return Err(control.error("but must be fixed or curve, or else untimed")),
            },
        };
        let device = super::connections::checked(device, [fallback, fallback_import, control, cost_p])?;
        if let Some(earlier) = rows.insert(device.id, id.row()) {
            return Err(repeated(id, earlier));
        }
        let (_, spec) = buses.get_mut(&BusId(bus.integer()?)).ok_or_else(|| unknown(bus, BUSES.0))?;
        if device.has_curve() && referred.contains_key(&spec.bus) {
            return Err(
                control.error("but its bus has a referral, so an inverter would measure other voltages")
            );
        }
        spec.devices.reserve_exact(1);
        spec.devices.push(device);
        let connection = read_connection(connection, spec.phases.as_ref().map(|own| &own.phases))?;
        if let Some((own, connection)) = spec.phases.as_mut().zip(connection) {
            own.connections.insert(device.id, connection);
        }
        charges.extend(read_charge(device.kind, capacity, soc)?.map(|charge| (device.id, charge)));
    }
    Ok(charges)
}

fn read_charge(kind: DeviceKind, capacity: Cell, soc: Cell) -> Result<Option<Charge>, InputError> {
    if kind != DeviceKind::Battery || capacity.is_empty() {
        let kind_of_row =
            if kind == DeviceKind::Battery { "a battery without capacity_kwh" } else { "all but a battery" };
        return expect_blank(&[capacity, soc], kind_of_row).map(|()| None);
    }
    Ok(Some(Charge { capacity_mwh: capacity.positive()? / KW_PER_MW, soc: soc.share()? }))
}

/// The sessions, with nothing in them but their prices.
fn read_prices(path: &Path) -> Result<Vec<Conditions>, InputError> {
    let mut table = Table::open(path, SESSIONS.1)?;
    let mut sessions = BTreeMap::new();
    while let Some([session, energy_price, loss_price]) = table.next_row()? {
        let price = |cell: Cell| cell.within(-Forecast::LARGEST..=Forecast::LARGEST);
        let (energy_price, loss_price) = (price(energy_price)?, price(loss_price)?);
        let prices = Conditions { energy_price, loss_price, ..Conditions::default() };
        if let Some((earlier, _)) = sessions.insert(session.integer::<u32>()?, (session.row(), prices)) {
            return Err(repeated(session, earlier));
        }
    }
    if sessions.is_empty() {
        return Err(InputError::in_file(path, "there are no sessions"));
    }
    if let Some((expected, (found, (row, _)))) = (1..).zip(&sessions).find(|(n, (found, _))| n != *found) {
        let problem = format!("session is `{found}`, but sessions count 1, 2, 3 and {expected} comes next");
        return Err(InputError::in_row(path, *row, problem));
    }
    Ok(sessions.into_values().map(|(_, prices)| prices).collect())
}

/// Stands for a row not yet read. No cell reads as NaN.
const UNREAD: f64 = f64::NAN;

/// Sets to zero what has no row, unless that is a device at a bus that `needs_rows`.
pub(super) fn complete(
    conditions: &mut Conditions,
    network: &Network,
    needs_rows: impl Fn(usize) -> bool,
) -> Result<(), DeviceId> {
    let devices = network.devices().iter().zip(&mut conditions.ranges);
    for ((bus, device), range) in devices.filter(|(_, range)| range.p_ref.is_nan()) {
        if needs_rows(*bus) {
            return Err(device.id);
        }
        *range = DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 };
    }
    conditions.loads.iter_mut().filter(|load| load.p.is_nan()).for_each(|load| *load = Power::default());
    Ok(())
}

fn lacks_row(path: &Path, session: Session) -> impl Fn(DeviceId) -> InputError {
    move |device| InputError::in_file(path, format!("device `{device}` has no row for session {session}"))
}

pub(super) fn open_forecast(path: &Path) -> Result<Table<19>, InputError> {
    let table = open(
        path,
        &FORECAST.1,
        &[&PHASE_LOAD_COLUMNS[..], &COSTS, &FlowLimit::COLUMNS, &[OWN_SHARE]].concat(),
    )?;
    refuse_lost_limits(table.unread_columns()).map_err(|problem| InputError::in_row(path, 1, problem))?;
    Ok(table)
}

fn read_flow_limit(
    bus: Cell,
    cells: [Cell; 4],
    network: &Network,
    conditions: &mut Conditions,
) -> Result<(), InputError> {
    let at = network.bus_index(BusId(bus.integer()?)).ok_or_else(|| unknown(bus, BUSES.0))?;
    let [import, export, target, tolerance] = cells.map(|cell| cell.optional(Cell::number));
    let added =
        conditions.flow_limits.entry(at).or_default().add_cells([import?, export?, target?, tolerance?]);
    added.map_err(|problem| bus.error(format_args!("where {problem}")))
}

pub(super) fn read_forecast_row(
    row: [Cell; 14],
    network: &Network,
    conditions: &mut Conditions,
) -> Result<(), InputError> {
    let [
        _,
        bus,
        device,
        p,
        q,
        p_min,
        p_max,
        connection,
        capacitor,
        tap,
        p_exponent,
        q_exponent,
        cost_p,
        cost_pp,
    ] = row;
    let most_kw = Forecast::LARGEST * KW_PER_MW;
    let megawatts = |cell: Cell| cell.within(-most_kw..=most_kw).map(|kw| kw / KW_PER_MW);
    let at = network.bus_index(BusId(bus.integer()?)).ok_or_else(|| unknown(bus, BUSES.0))?;
    if device.is_empty() {
        expect_blank(&[p_min, p_max, cost_p, cost_pp], "a fixed load")?;
        let load = Power { p: megawatts(p)?, q: megawatts(q)? };
        let wiring = network.sites()[at].wiring.as_ref();
        if let Some((wiring, connection)) =
            wiring.zip(read_connection(connection, wiring.map(|own| &own.phases))?)
        {
            let part = PhaseLoad {
                connection,
                load,
                p_exponent: p_exponent.optional(Cell::number)?.unwrap_or(0.0),
                q_exponent: q_exponent.optional(Cell::number)?.unwrap_or(0.0),
                capacitor_mvar: capacitor.optional(megawatts)?.unwrap_or(0.0),
                tap_pu: tap.optional(Cell::number)?,
            };
            let earlier = conditions.phase_loads.get(&at).map_or(&[][..], Vec::as_slice);
            wiring.check_load(&part, earlier).map_err(|fault| bus.error(format_args!("which {fault}")))?;
            conditions.add_phase_load(at, part);
            return Ok(());
        }
        expect_blank(&[capacitor, tap, p_exponent, q_exponent], "a bus without phases")?;
        let earlier = std::mem::replace(&mut conditions.loads[at], load);
        return if earlier.p.is_nan() {
            Ok(())
        } else {
            Err(bus.error("whose load is repeated in this session"))
        };
    }
    expect_blank(&[capacitor, tap, p_exponent, q_exponent], "a device")?;
    let index =
        network.device_index(DeviceId(device.integer()?)).ok_or_else(|| unknown(device, DEVICES.0))?;
    let home = network.devices()[index].0;
    if home != at {
        return Err(bus.error(format_args!("but this device is at bus {}", network.sites()[home].bus)));
    }
    let range = DeviceRange { p_ref: megawatts(p)?, p_min: megawatts(p_min)?, p_max: megawatts(p_max)? };
    if range.p_min > range.p_max {
        return Err(p_min.error(format_args!("which is above p_max_kw, {}", p_max.text()?)));
    }
    let cost_p = cost_p.optional(|cell| cell.within(-Forecast::LARGEST..=Forecast::LARGEST))?;
    let cost_pp = cost_pp.optional(|cell| cell.within(0.0..=Forecast::LARGEST))?;
    conditions.costs.extend(Offer { cost_p, cost_pp }.if_any().map(|offer| (index, offer)));
    let earlier = std::mem::replace(&mut conditions.ranges[index], range);
    if earlier.p_ref.is_nan() { Ok(()) } else { Err(device.error("which is repeated in this session")) }
}

/// Opens a file for the columns that it must have, followed by those that it may lack.
pub(super) fn open<const N: usize>(
    path: &Path,
    required: &[&'static str],
    optional: &[&'static str],
) -> Result<Table<N>, InputError> {
    let names = [required, optional].concat().try_into().expect("a row has a cell for each column");
    Table::open_with_optional(path, names, optional)
}

/// The bus that `cell` names, among `specs` that are in the order of their buses.
pub(super) fn find_bus<'a>(specs: &'a mut [BusSpec], cell: Cell) -> Result<&'a mut BusSpec, InputError> {
    let found = specs.binary_search_by_key(&BusId(cell.integer()?), |spec| spec.bus);
    Ok(&mut specs[found.map_err(|_| unknown(cell, BUSES.0))?])
}

/// Cells that mean nothing for this kind of row must be empty or 0: anything else suggests a lost value.
pub(super) fn expect_blank(cells: &[Cell], kind_of_row: &str) -> Result<(), InputError> {
    match cells.iter().find(|cell| !cell.is_empty() && cell.number().ok() != Some(0.0)) {
        Some(cell) => Err(cell.error(format_args!("but must be empty for {kind_of_row}"))),
        None => Ok(()),
    }
}

fn repeated(cell: Cell, earlier_row: u64) -> InputError {
    cell.error(format_args!("which is repeated from row {earlier_row}"))
}

pub(super) fn unknown(cell: Cell, file: &str) -> InputError {
    cell.error(format_args!("which is not in {file}"))
}
