//! Drafting a register from a case, and from the `[devices]` of any bundles that were written by hand.

use super::read::{Described, equipment_of};
use super::{COLUMNS, Entry, METER, NO_SERIAL, Thing, UNCHECKED};
use crate::hosts_in;
use anyhow::{Result, bail};
use feederwide_grid::{Case, Names};
use feederwide_model::{BusId, DeviceId};
use feederwide_node::{DevicesConfig, HOLDOVER_S, Part, Point, Timers};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// A register that may still lack something.
pub struct Draft {
    /// The file.
    pub csv: Vec<u8>,
    /// What is left to do, a line each.
    pub remarks: Vec<String>,
}

type Fields = BTreeMap<&'static str, String>;

/// What some bundles say.
#[derive(Default)]
struct Written {
    /// With the name of each host that says so. The thing's home comes first.
    entries: BTreeMap<Thing, Vec<(String, Entry)>>,
    timers: Vec<Timers>,
    holdovers_s: BTreeSet<u16>,
    has_register: bool,
    /// What has an entry, but is at no bus of its bundle.
    strays: BTreeSet<Thing>,
}

/// One with a row for each device of the `case`, filled in with all that the `bundles` say of it.
pub fn draft_register(case: &Case, names: &Names, bundles: Option<&Path>) -> Result<Draft> {
    let equipment = equipment_of(case);
    let mut written =
        bundles.map(|dir| Written::read(dir, case, &equipment)).transpose()?.unwrap_or_default();
    written.share_serials()?;
    let has_bus = |bus: &BusId| case.network().bus_index(*bus).is_some() || case.unsupplied().contains(bus);
    let things = equipment.keys().copied().map(Thing::Equipment).chain(written.entries.keys().copied());
    let (mut rows, mut unplaced, mut unnamed) = (Vec::new(), 0, 0);
    let mut lost = written.strays.clone();
    for thing in BTreeSet::from_iter(things) {
        let about = match thing {
            Thing::Equipment(device) if equipment.contains_key(&device) => {
                let mut about = fields_of(&equipment[&device]);
                about.extend([
                    ("device", device.to_string()),
                    ("name", as_text(names.of_device(device).unwrap_or_default())),
                ]);
                about
            }
            Thing::Meter(bus) if has_bus(&bus) => {
                [("bus", bus.to_string()), ("kind", METER.to_owned())].into()
            }
            _ => {
                lost.insert(thing);
                continue;
            }
        };
        let Some([(_, usual), others @ ..]) = written.entries.get(&thing).map(Vec::as_slice) else {
            unplaced += 1;
            rows.push(about);
            continue;
        };
        lost.remove(&thing);
        unnamed += usize::from(
            matches!(usual, Entry::Device(unit) if unit.serial.is_none()) && !written.has_register,
        );
        let odd =
            others.iter().filter(|(_, entry)| entry != usual).map(|(host, entry)| (host.as_str(), entry));
        for (host, entry) in [("", usual)].into_iter().chain(odd) {
            let mut row = about.clone();
            row.extend(entry.fields(written.has_register));
            row.insert("host", host.to_owned());
            rows.push(row);
        }
    }
    let mut remarks = Vec::new();
    remarks.extend(
        (unplaced > 0)
            .then(|| format!("Fill in the serial, the address and the unit of {unplaced} devices.")),
    );
    remarks.extend(
        (unnamed > 0).then(|| format!("Fill in the serial of {unnamed} devices whose units had none.")),
    );
    remarks.extend(lost.iter().map(|thing| {
        format!(
            "The entry for {thing} is not copied, since its bundle or the case has no such thing with supply."
        )
    }));
    let timers = written.timers(&mut remarks);
    let holdover_s = written.holdover_s(&mut remarks);
    if let Some(first) = rows.first_mut() {
        first.extend(holdover_s.map(|holdover_s| ("holdover_s", holdover_s.to_string())));
        first.extend([
            ("revert_s", timers.revert_s.to_string()),
            ("write_delay_s", timers.write_delay_s.to_string()),
        ]);
    }
    Ok(Draft { csv: to_csv(&rows, equipment.values().any(|it| it.is_stepper))?, remarks })
}

impl Written {
    fn read(dir: &Path, case: &Case, equipment: &BTreeMap<DeviceId, Described>) -> Result<Self> {
        let mut written = Self::default();
        for host in hosts_in(dir)?.into_iter().filter(|host| !host.is_retired()) {
            let bundle = dir.join(&host.name);
            let part = Part::read(&bundle)?;
            written.has_register |= part.registered.is_some();
            let dark_meters = case.unsupplied().iter().map(|&bus| (Thing::Meter(bus), bus));
            let dark_devices =
                case.unsupplied_devices().iter().map(|(&device, &bus)| (Thing::Equipment(device), bus));
            let mut bus_of = BTreeMap::from_iter(dark_meters.chain(dark_devices));
            for site in part.sites.iter().chain(part.former_sites.iter().map(|former| &former.site)) {
                bus_of.insert(Thing::Meter(site.bus), site.bus);
                for device in site.equipment() {
                    // The unit goes by the bundle's number, and the row would vouch for the case's.
                    if let Some(other) = equipment.get(&device).filter(|described| described.bus != site.bus)
                    {
                        bail!(
                            "device {device} is at bus {} in {}, but at bus {} in the case. Give the case that these bundles are from",
                            site.bus,
                            bundle.display(),
                            other.bus
                        );
                    }
                    bus_of.insert(Thing::Equipment(device), site.bus);
                }
            }
            let DevicesConfig::Sunspec(table) = DevicesConfig::read(&bundle)? else { continue };
            written.timers.push(table.timers());
            written.holdovers_s.insert(table.holdover_s());
            let units =
                table.units.into_iter().map(|unit| (Thing::Equipment(unit.device), Entry::Device(unit)));
            let steppers =
                table.steppers.into_iter().map(|it| (Thing::Equipment(it.device), Entry::Stepper(it)));
            let meters = table.meters.into_iter().map(|meter| (Thing::Meter(meter.bus), Entry::Meter(meter)));
            for (thing, entry) in units.chain(steppers).chain(meters) {
                let Some(bus) = bus_of.get(&thing) else {
                    written.strays.insert(thing);
                    continue;
                };
                let said = written.entries.entry(thing).or_default();
                said.insert(
                    if host.buses.contains(bus) { 0 } else { said.len() },
                    (host.name.clone(), entry),
                );
            }
        }
        Ok(written)
    }

    /// A serial number that one host has for a device counts for all.
    fn share_serials(&mut self) -> Result<()> {
        for (thing, said) in &mut self.entries {
            let mut units = Vec::from_iter(said.iter_mut().filter_map(|(host, entry)| match entry {
                Entry::Device(unit) => Some((host, unit)),
                _ => None,
            }));
            let given = BTreeMap::from_iter(
                units.iter().filter_map(|(host, unit)| Some((unit.serial.clone()?, host.to_string()))),
            );
            if let [(first, one), (second, other), ..] = Vec::from_iter(&given)[..] {
                bail!(
                    "{thing} has the serial {first:?} on {one}, and {second:?} on {other}. Mend the one that is wrong"
                );
            }
            units.iter_mut().for_each(|(_, unit)| unit.serial = given.keys().next().cloned());
        }
        Ok(())
    }

    /// Nothing, if every host has the default.
    fn holdover_s(&self, remarks: &mut Vec<String>) -> Option<u16> {
        let (&shortest, &longest) = self.holdovers_s.first().zip(self.holdovers_s.last())?;
        if shortest != longest {
            remarks.push(format!("The hosts' holdovers differ. It has the longest: holdover_s {longest}."));
        }
        (shortest != *HOLDOVER_S.end()).then_some(longest)
    }

    fn timers(&self, remarks: &mut Vec<String>) -> Timers {
        let usual = Timers {
            revert_s: feederwide_node::default_revert_s(),
            write_delay_s: feederwide_node::default_write_delay_s(),
        };
        let mut longest = self.timers.first().copied().unwrap_or(usual);
        self.timers.iter().for_each(|&timers| longest.raise(timers));
        if self.timers.iter().any(|&timers| timers != longest) {
            let Timers { revert_s, write_delay_s } = longest;
            remarks.push(format!("The hosts' timers differ. It has the longest: revert_s {revert_s}, and write_delay_s {write_delay_s}."));
        }
        longest
    }
}

fn fields_of(Described { bus, kind, s_max_kva, .. }: &Described) -> Fields {
    let rating = s_max_kva.map(|kva| (kva as f32).to_string());
    [
        ("bus", bus.to_string()),
        ("kind", kind.clone().unwrap_or_default()),
        ("s_max_kva", rating.unwrap_or_default()),
    ]
    .into()
}

impl Entry {
    /// If it `is_registered`, a serial number that is missing has been waived already.
    fn fields(&self, is_registered: bool) -> Fields {
        let (address, unit, mut fields) = match self {
            Self::Device(unit) => {
                let serial = match unit.serial.as_deref() {
                    None if is_registered => UNCHECKED.to_owned(),
                    None => String::new(),
                    Some("") => NO_SERIAL.to_owned(),
                    Some(serial) => as_text(serial),
                };
                (
                    unit.address,
                    unit.unit,
                    Fields::from([("serial", serial), ("driver", word_of(unit.driver))]),
                )
            }
            Self::Stepper(it) => {
                let points = [
                    ("position", it.position),
                    ("remote", it.remote),
                    ("raise", it.raise),
                    ("lower", it.lower),
                ];
                let cell =
                    |Point { table, address, value }| format!("{} {address} = {value}", word_of(table));
                (it.address, Some(it.unit), points.map(|(column, point)| (column, cell(point))).into())
            }
            Self::Meter(it) => {
                let parent = it.parent.map(|bus| bus.to_string()).unwrap_or_default();
                let cells = [
                    ("base_v", it.base_v.to_string()),
                    ("parent", parent),
                    ("is_reversed", it.is_reversed.to_string()),
                ];
                (it.address, Some(it.unit), cells.into())
            }
        };
        fields.extend([
            ("address", address.to_string()),
            ("unit", unit.map(|it| it.to_string()).unwrap_or_default()),
        ]);
        fields
    }
}

/// As `node.toml` spells a variant.
fn word_of(variant: impl Serialize) -> String {
    serde_json::to_value(variant)
        .ok()
        .and_then(|word| Some(word.as_str()?.to_owned()))
        .expect("it is a plain variant")
}

/// With an apostrophe before it, if a spreadsheet might take it for a number, a date or a formula, or the register for a waiver.
fn as_text(text: &str) -> String {
    let is_waiver = [NO_SERIAL, UNCHECKED].contains(&text.to_lowercase().as_str());
    let is_plain = text.chars().next().is_none_or(char::is_alphabetic) && !is_waiver;
    if is_plain { text.to_owned() } else { format!("'{text}") }
}

/// Leaves out the columns that nothing needs.
fn to_csv(rows: &[Fields], has_steppers: bool) -> Result<Vec<u8>> {
    let is_needed = |column: &&str| match *column {
        "device" | "bus" | "serial" | "address" | "unit" | "driver" => true,
        "position" | "remote" | "raise" | "lower" => has_steppers,
        _ => rows.iter().any(|row| row.get(column).is_some_and(|cell| !cell.is_empty())),
    };
    let (columns, mut writer) =
        (Vec::from_iter(COLUMNS.into_iter().filter(is_needed)), csv::Writer::from_writer(Vec::new()));
    writer.write_record(&columns)?;
    for row in rows {
        writer.write_record(columns.iter().map(|column| row.get(column).map_or("", String::as_str)))?;
    }
    Ok(writer.into_inner()?)
}
