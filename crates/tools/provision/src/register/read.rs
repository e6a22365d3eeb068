//! Reading a register, and holding each row against the case.

use super::{COLUMNS, Entry, METER, NO_SERIAL, Register, Row, Thing, UNCHECKED, serial_of};
use feederwide_grid::table::{Cell, Table};
use feederwide_grid::{Case, InputError, Names};
use feederwide_model::{BusId, DeviceId, KW_PER_MW};
use feederwide_node::{
    HOLDOVER_S, Lfdi, Point, REVERT_S, StepperUnit, SunSpecMeter, SunSpecUnit, UnitDriver, WRITE_DELAY_S,
};
use serde::de::DeserializeOwned;
use serde::de::value::{Error as WordError, StrDeserializer};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;

const REQUIRED: [&str; 5] = ["device", "bus", "serial", "address", "unit"];
const MODBUS_PORT: u16 = 502;
const ADVISORY: &str = "advisory";
/// Model 1 has no room for more.
const SERIAL_BYTES_MAX: usize = 32;
/// A rating may have been rounded for display.
const RATING_TOLERANCE: f64 = 1e-3;

/// What the case says of a device or a stepper.
pub(super) struct Described {
    pub bus: BusId,
    /// Neither is known of a device that is switched out, and a stepper has no rating.
    pub kind: Option<String>,
    pub s_max_kva: Option<f64>,
    pub is_stepper: bool,
    pub is_untimed: bool,
}

/// All of a case's devices, and the steppers that have supply.
pub(super) fn equipment_of(case: &Case) -> BTreeMap<DeviceId, Described> {
    let switched_out = |(&id, &bus)| {
        (id, Described { bus, kind: None, s_max_kva: None, is_stepper: false, is_untimed: false })
    };
    let mut all = BTreeMap::from_iter(case.unsupplied_devices().iter().map(switched_out));
    for site in case.sites() {
        for device in &site.devices {
            let (kind, s_max_kva) = (<&str>::from(device.kind).to_owned(), device.s_max_mva * KW_PER_MW);
            all.insert(
                device.id,
                Described {
                    bus: site.bus,
                    kind: Some(kind),
                    s_max_kva: Some(s_max_kva),
                    is_stepper: false,
                    is_untimed: !device.has_timer(),
                },
            );
        }
        for stepper in site.steppers() {
            let kind = Some(stepper.kind.to_string());
            all.insert(
                stepper.id,
                Described { bus: site.bus, kind, s_max_kva: None, is_stepper: true, is_untimed: false },
            );
        }
    }
    all
}

/// The cells of one row.
struct Cells<'a>([Cell<'a>; COLUMNS.len()]);

/// A value that is the same for the whole fleet, with the first row that gives it.
struct Shared<T>(Option<(T, u64)>);

impl Register {
    /// Reads the one at `path`, for a case whose devices have these `names`.
    pub fn read(path: &Path, case: &Case, names: &Names) -> Result<Self, InputError> {
        let bytes = std::fs::read(path).map_err(|error| InputError::in_file(path, error))?;
        Self::parse(path, bytes, case, names)
    }

    /// Errors will call it `path`.
    pub(super) fn parse(path: &Path, bytes: Vec<u8>, case: &Case, names: &Names) -> Result<Self, InputError> {
        let optional = Vec::from_iter(COLUMNS.into_iter().filter(|column| !REQUIRED.contains(column)));
        let mut table = Table::from_reader(path, &bytes[..], COLUMNS, &optional)?;
        let (equipment, mut rows) = (equipment_of(case), BTreeMap::<_, BTreeMap<_, Box<Row>>>::new());
        let (mut revert_s, mut write_delay_s, mut is_advisory) = (Shared(None), Shared(None), Shared(None));
        let mut holdover_s = Shared(None);
        let (mut named, mut unused) = (BTreeSet::new(), Vec::new());
        while let Some(cells) = table.next_row()?.map(Cells) {
            revert_s.note_timer(cells.get("revert_s"), REVERT_S)?;
            write_delay_s.note_timer(cells.get("write_delay_s"), WRITE_DELAY_S)?;
            holdover_s.note_timer(cells.get("holdover_s"), HOLDOVER_S)?;
            let (number, bus) = (cells.get("bus").row(), BusId(cells.get("bus").integer()?));
            let (thing, entry) = if cells.word("kind")? == METER {
                if case.network().bus_index(bus).is_none() {
                    unused.extend((!case.unsupplied().contains(&bus)).then_some(number));
                    continue;
                }
                (Thing::Meter(bus), Entry::Meter(cells.meter(bus)?))
            } else {
                let device = DeviceId(cells.get("device").integer()?);
                let Some(described) = equipment.get(&device) else {
                    unused.extend(names.of_device(device).is_none().then_some(number));
                    continue;
                };
                let name = names.of_device(device).unwrap_or_default();
                cells.check_against(device, described, name)?;
                named.extend((!name.is_empty() && !cells.get("name").is_empty()).then_some(device));
                (Thing::Equipment(device), cells.equipment(device, described)?)
            };
            let why = "A fleet drives all its devices or none";
            is_advisory.note(cells.word("driver")? == ADVISORY, cells.get("driver"), why)?;
            let host = cells.get("host").optional(text_in)?.map(str::to_owned);
            if let Some(first) = rows.entry(thing).or_default().insert(host, Box::new(Row { number, entry }))
            {
                return Err(InputError::in_row(
                    path,
                    number,
                    format!("{thing} is in row {} too", first.number),
                ));
            }
        }
        drop(table);
        let [revert_s, write_delay_s, holdover_s] =
            [revert_s, write_delay_s, holdover_s].map(|it| it.value());
        let (path, is_advisory) = (path.to_owned(), is_advisory.value() == Some(true));
        let register =
            Self { path, bytes, revert_s, write_delay_s, holdover_s, is_advisory, rows, named, unused };
        register.check_serials()?;
        register.check_is_complete(case)?;
        Ok(register)
    }

    /// A device that has two numbers would get two setpoints.
    fn check_serials(&self) -> Result<(), InputError> {
        let (mut by_serial, mut by_device) = (HashMap::new(), HashMap::new());
        for Row { number, entry } in self.rows.values().flat_map(BTreeMap::values).map(Box::as_ref) {
            let Entry::Device(unit) = entry else { continue };
            let refuse = |problem: String| Err(InputError::in_row(&self.path, *number, problem));
            let (serial, row) = *by_device.entry(unit.device).or_insert((&unit.serial, number));
            if *serial != unit.serial {
                return refuse(format!("device {} has another serial in row {row}", unit.device));
            }
            let Some(serial) = serial_of(unit) else { continue };
            let (device, row) = *by_serial.entry(serial).or_insert((unit.device, number));
            if device != unit.device {
                return refuse(format!(
                    "the serial `{serial}` is that of device {device} too, in row {row}. If it is one device, remove \
                     it under its old number first. If two really share it, write `{UNCHECKED}` for both"
                ));
            }
        }
        Ok(())
    }

    fn check_is_complete(&self, case: &Case) -> Result<(), InputError> {
        let all = case.sites().iter().flat_map(|site| site.equipment().map(|device| (device, site.bus)));
        let missing = BTreeMap::from_iter(
            all.filter(|(device, _)| !self.rows.contains_key(&Thing::Equipment(*device))),
        );
        let Some((device, bus)) = missing.first_key_value() else { return Ok(()) };
        let more =
            if missing.len() > 1 { format!(", nor for {} more", missing.len() - 1) } else { String::new() };
        Err(InputError::in_file(&self.path, format!("it has no row for device {device} at bus {bus}{more}")))
    }
}

impl<T: Copy + PartialEq> Shared<T> {
    fn note(&mut self, value: T, cell: Cell, why: &str) -> Result<(), InputError> {
        let (first, row) = *self.0.get_or_insert((value, cell.row()));
        if first == value { Ok(()) } else { Err(cell.error(format!("but row {row} has another. {why}"))) }
    }

    fn value(self) -> Option<T> {
        self.0.map(|(value, _)| value)
    }
}

impl Shared<u16> {
    fn note_timer(&mut self, cell: Cell, range: RangeInclusive<u16>) -> Result<(), InputError> {
        if cell.is_empty() {
            return Ok(());
        }
        cell.within(f64::from(*range.start())..=f64::from(*range.end()))?;
        self.note(cell.integer()?, cell, "A fleet has only one")
    }
}

impl<'a> Cells<'a> {
    fn get(&self, column: &str) -> Cell<'a> {
        *self.0.iter().find(|cell| cell.column() == column).expect("it is one of the columns")
    }

    /// A keyword, which a spreadsheet may have given capitals.
    fn word(&self, column: &str) -> Result<String, InputError> {
        Ok(self.get(column).text()?.to_lowercase())
    }

    /// Another import may have given the number to another device, which would then get this one's setpoints.
    fn check_against(&self, device: DeviceId, described: &Described, name: &str) -> Result<(), InputError> {
        let refuse = |column, in_case: String| {
            let hint = "If the case has been imported again, its devices may have other numbers. Mend the register or the case";
            Err(self.get(column).error(format!("but the case has {in_case} for device {device}. {hint}")))
        };
        if BusId(self.get("bus").integer()?) != described.bus {
            return refuse("bus", format!("bus {}", described.bus));
        }
        let own_kind = self.word("kind")?;
        if let Some(kind) = described.kind.as_ref().filter(|&kind| !own_kind.is_empty() && *kind != own_kind)
        {
            return refuse("kind", format!("`{kind}`"));
        }
        let ratings = self.get("s_max_kva").optional(Cell::positive)?.zip(described.s_max_kva);
        if let Some((_, rating)) =
            ratings.filter(|(own, rating)| (own / rating - 1.0).abs() > RATING_TOLERANCE)
        {
            return refuse("s_max_kva", (rating as f32).to_string());
        }
        if !name.is_empty() && self.get("name").optional(text_in)?.is_some_and(|own| own != name) {
            return refuse("name", format!("`{name}`"));
        }
        Ok(())
    }

    fn equipment(&self, device: DeviceId, described: &Described) -> Result<Entry, InputError> {
        if !described.is_stepper && self.driver()? == UnitDriver::Csip {
            if described.is_untimed {
                let why = "A client must end each control on time, so give it the `control` `fixed`";
                return Err(self
                    .get("driver")
                    .error(format!("but the case has device {device} as `untimed`. {why}")));
            }
            return self.client(device).map(Entry::Device);
        }
        if described.kind.as_deref() == Some("connection") {
            let why = format!(
                "but the case has device {device} as a connection, whose limits only `csip` can carry"
            );
            return Err(self.get("driver").error(why));
        }
        let (address, unit) = self.place()?;
        if !described.is_stepper {
            let (driver, serial) = (self.driver()?, self.serial()?);
            return Ok(Entry::Device(SunSpecUnit { device, driver, address, unit: Some(unit), serial }));
        }
        self.check_driver("modbus")?;
        let [position, remote, raise, lower] =
            ["position", "remote", "raise", "lower"].map(|it| self.point(it));
        let (position, remote, raise, lower) = (position?, remote?, raise?, lower?);
        Ok(Entry::Stepper(StepperUnit { device, address, unit, position, remote, raise, lower }))
    }

    /// A device that speaks IEEE 2030.5.
    fn client(&self, device: DeviceId) -> Result<SunSpecUnit, InputError> {
        let [serial, address, unit] = ["serial", "address", "unit"].map(|column| self.get(column));
        let lfdi: Lfdi = text_in(serial)?
            .parse()
            .map_err(|why| serial.error(format!("but must be the client's LFDI, and {why}")))?;
        let address =
            address.text()?.parse().ok().filter(|it: &SocketAddr| it.port() > 0).ok_or_else(|| {
                address.error(
                    "but must be the address and the port at which the node listens, as in `0.0.0.0:8443`",
                )
            })?;
        if !unit.is_empty() {
            return Err(unit.error("but IEEE 2030.5 has no units, so leave it empty"));
        }
        Ok(SunSpecUnit {
            device,
            driver: UnitDriver::Csip,
            address,
            unit: None,
            serial: Some(lfdi.to_string()),
        })
    }

    fn meter(&self, bus: BusId) -> Result<SunSpecMeter, InputError> {
        if !self.get("device").is_empty() {
            return Err(self.get("device").error("but a meter goes by its bus alone"));
        }
        self.check_driver("sunspec")?;
        let (address, unit) = self.place()?;
        let parent = self.get("parent").optional(Cell::integer)?.map(BusId);
        let is_reversed = match self.word("is_reversed")?.as_str() {
            "true" | "1" => true,
            "false" | "0" | "" => false,
            _ => return Err(self.get("is_reversed").error("but must be true or false")),
        };
        Ok(SunSpecMeter { bus, parent, address, unit, base_v: self.get("base_v").positive()?, is_reversed })
    }

    fn place(&self) -> Result<(SocketAddr, u8), InputError> {
        let (cell, unit) = (self.get("address"), self.get("unit"));
        let text = cell.text()?;
        let bare = || text.trim_matches(['[', ']']).parse().ok().map(|ip: IpAddr| (ip, MODBUS_PORT).into());
        let is_somewhere = |address: &SocketAddr| address.port() > 0 && !address.ip().is_unspecified();
        let address = text.parse().ok().or_else(bare).filter(is_somewhere).ok_or_else(|| {
            cell.error(
                "but must be an IP address without leading zeros, and any port, as in `10.20.0.14:502`",
            )
        })?;
        unit.within(0.0..=f64::from(u8::MAX))?;
        Ok((address, unit.integer()?))
    }

    fn driver(&self) -> Result<UnitDriver, InputError> {
        match self.word("driver")?.as_str() {
            "" | ADVISORY => Ok(UnitDriver::default()),
            word => variant(word)
                .map_err(|error| self.get("driver").error(format!("which is no driver: {error}"))),
        }
    }

    /// For what has only this one.
    fn check_driver(&self, only: &str) -> Result<(), InputError> {
        let is_known = ["", ADVISORY, only].contains(&self.word("driver")?.as_str());
        is_known.then_some(()).ok_or_else(|| self.get("driver").error(format!("but must be `{only}` here")))
    }

    fn serial(&self) -> Result<Option<String>, InputError> {
        let (cell, word) = (self.get("serial"), self.word("serial")?);
        let is_rounded = (word.contains("e+") || word.ends_with(".0")) && word.parse::<f64>().is_ok();
        match word.as_str() {
            NO_SERIAL => Ok(Some(String::new())),
            UNCHECKED => Ok(None),
            "" | "'" => Err(cell.error(format!(
                "but only a serial number shows that the right device is at an address. Give the one on its nameplate, \
                 `{NO_SERIAL}` if it has none, or `{UNCHECKED}` to believe the first that answers"
            ))),
            _ if word.chars().any(|letter| letter.is_control() || letter.is_whitespace() && letter != ' ') => {
                Err(cell.error("which has a line break or an invisible character in it"))
            }
            _ if is_rounded => Err(cell.error("which a spreadsheet has taken for a number. Type it again, after an apostrophe")),
            _ if text_in(cell)?.len() > SERIAL_BYTES_MAX => {
                Err(cell.error(format!("but a device gives at most {SERIAL_BYTES_MAX} characters")))
            }
            _ => Ok(Some(text_in(cell)?.to_owned())),
        }
    }

    fn point(&self, column: &str) -> Result<Point, InputError> {
        let parse = |text: &str| {
            let (place, value) = text.split_once('=')?;
            let (table, address) = place.split_once(' ')?;
            Some(Point {
                table: variant(table).ok()?,
                address: address.trim().parse().ok()?,
                value: value.trim().parse().ok()?,
            })
        };
        let form = "but must be a table (coil, discrete, input or holding), an address and a value, as in `holding 17 = 1`";
        parse(&self.word(column)?).ok_or_else(|| self.get(column).error(form))
    }
}

/// An apostrophe before it keeps a spreadsheet from taking it for a number or a formula.
fn text_in(cell: Cell<'_>) -> Result<&str, InputError> {
    cell.text().map(|text| text.strip_prefix('\'').unwrap_or(text).trim())
}

/// The variant that `node.toml` spells so.
fn variant<T: DeserializeOwned>(word: &str) -> Result<T, WordError> {
    T::deserialize(StrDeserializer::new(word))
}
