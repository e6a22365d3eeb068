//! The table `[devices]` of `node.toml`: how a node reaches its equipment. It is written from the fleet's register, or by hand.

use super::{BundleError, CONFIG_FILE, files};
use anyhow::{Context, Result, anyhow, bail, ensure};
pub use feederwide_csip::Lfdi;
use feederwide_model::timings::HOLDOVER;
use feederwide_model::{BusId, DeviceId, DeviceTiming, Site};
pub use feederwide_sunspec::{Point, Table as PointTable};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

/// A shorter timer could run out between two refreshes, and a longer one is of no use.
pub const REVERT_S: RangeInclusive<u16> = 4..=3600;

/// The kernel may go on repeating a frozen node's write for two seconds.
pub const WRITE_DELAY_S: RangeInclusive<u16> = 2..=300;

/// A host that has not been heard is taken to have the longest.
pub const HOLDOVER_S: RangeInclusive<u16> = 30..=HOLDOVER.as_secs() as u16;

/// How setpoints reach the equipment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "driver", rename_all = "snake_case", try_from = "DevicesTable")]
pub enum DevicesConfig {
    /// Nothing is driven: the setpoints are only shown in the status.
    Advisory {},
    /// Real devices, over SunSpec Modbus TCP.
    // Gains setpoints that reach the equipment. That was not measured on any physical device. `provision` writes
    // `advisory` unless it is given a register, since a case does not have the devices' addresses. Turn it on once the
    // advice looks right. See journal/devices.md and journal/register.md.
    Sunspec(SunSpecConfig),
}

/// As it is written. A tagged enum is read from a copy of the table, so its errors would not know their lines.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DevicesTable {
    driver: TableDriver,
    revert_s: Option<u16>,
    write_delay_s: Option<u16>,
    holdover_s: Option<u16>,
    units: Option<Vec<SunSpecUnit>>,
    #[serde(default)]
    steppers: Vec<StepperUnit>,
    #[serde(default)]
    meters: Vec<SunSpecMeter>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TableDriver {
    Advisory,
    Sunspec,
}

impl TryFrom<DevicesTable> for DevicesConfig {
    type Error = &'static str;

    fn try_from(table: DevicesTable) -> Result<Self, Self::Error> {
        let DevicesTable { driver, revert_s, write_delay_s, holdover_s, units, steppers, meters } = table;
        let is_bare = revert_s.or(write_delay_s).or(holdover_s).is_none()
            && units.is_none()
            && steppers.len() + meters.len() == 0;
        match driver {
            TableDriver::Advisory if is_bare => Ok(Self::Advisory {}),
            TableDriver::Advisory => Err("the driver \"advisory\" drives nothing, and takes no other key"),
            TableDriver::Sunspec => Ok(Self::Sunspec(SunSpecConfig {
                revert_s: revert_s.unwrap_or_else(default_revert_s),
                write_delay_s: write_delay_s.unwrap_or_else(default_write_delay_s),
                holdover_s,
                units: units.ok_or("missing field `units`")?,
                steppers,
                meters,
            })),
        }
    }
}

impl DevicesConfig {
    /// Reads only that of the bundle in `dir`.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        #[derive(Deserialize)]
        struct AnyConfig {
            devices: DevicesConfig,
        }
        let path = dir.join(CONFIG_FILE);
        let config: AnyConfig =
            toml::from_str(&files::read_text(&path)?).map_err(|error| BundleError::new(path, error))?;
        Ok(config.devices)
    }

    /// The first thing in which it departs from the `registered` one, in words.
    pub fn departure_from(&self, registered: &Self) -> Option<String> {
        let (Self::Sunspec(own), Self::Sunspec(registered)) = (self, registered) else {
            return (self != registered).then(|| "`driver`".to_owned());
        };
        fn odd<'a, T: PartialEq>(a: &'a [T], b: &'a [T]) -> Option<&'a T> {
            let lone = || a.iter().find(|it| !b.contains(it)).or_else(|| b.iter().find(|it| !a.contains(it)));
            (a != b).then(lone).flatten()
        }
        let timer =
            |name, own, registered| (own != registered).then(|| format!("`{name}`, {own} for {registered}"));
        timer("revert_s", own.revert_s, registered.revert_s)
            .or_else(|| timer("write_delay_s", own.write_delay_s, registered.write_delay_s))
            .or_else(|| timer("holdover_s", own.holdover_s(), registered.holdover_s()))
            .or_else(|| odd(&own.units, &registered.units).map(|it| format!("device {}", it.device)))
            .or_else(|| odd(&own.steppers, &registered.steppers).map(|it| format!("device {}", it.device)))
            .or_else(|| odd(&own.meters, &registered.meters).map(|it| format!("the meter of bus {}", it.bus)))
    }
}

/// The protocol that one device is driven with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnitDriver {
    /// SunSpec over Modbus TCP.
    #[default]
    Sunspec,
    /// IEEE 2030.5 with CSIP-AUS. The device connects to the node.
    Csip,
}

impl UnitDriver {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Real devices, over SunSpec Modbus TCP.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SunSpecConfig {
    /// How long a device keeps a setpoint without hearing from the node.
    #[serde(default = "default_revert_s")]
    pub revert_s: u16,
    /// The longest that a write can take to be carried out, as in a gateway's queue, after the node has sent it.
    #[serde(default = "default_write_delay_s")]
    pub write_delay_s: u16,
    /// With standbys, for how long it keeps its setpoints up once it has lost its lease, if not for the longest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holdover_s: Option<u16>,
    /// One for each device of the node.
    pub units: Vec<SunSpecUnit>,
    /// One for each regulator and capacitor that the node commands.
    // Needed exactly when the case has steppers: see `Wiring::steppers`, and journal/regulators.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steppers: Vec<StepperUnit>,
    /// At most one for each bus.
    // Gains the shedding of overloads by export between sessions: 964 line-seconds became 8 on 300 unbalanced buses,
    // for 0.1% of the sun, but two networks whose ratings bind both ways gained only 2% and 10%. Off since it needs
    // real meters, and a wrong but plausible one is believed. List one for each line that exports near its rating. See
    // journal/weather.md, "Shedding".
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub meters: Vec<SunSpecMeter>,
}

/// The meter at a bus, on the line that feeds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SunSpecMeter {
    /// The bus.
    pub bus: BusId,
    /// The bus at the other end of its line. By default, the one that fed the bus when that was provisioned or added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<BusId>,
    /// Its IP address and port.
    pub address: SocketAddr,
    /// Its Modbus unit identifier.
    pub unit: u8,
    /// The volts from phase to neutral that are 1 pu at the bus.
    pub base_v: f64,
    /// Whether it counts export as positive.
    // Gains the right sign from such a meter, so there is no gain to measure. Off since it would turn any other meter's
    // import into export. Turn it on only for one that counts that way. No journal entry covers it.
    #[serde(default)]
    pub is_reversed: bool,
}

/// The timers of a host's driver. Those of a host that only advises are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timers {
    /// As in [`SunSpecConfig`].
    pub revert_s: u16,
    /// Likewise.
    pub write_delay_s: u16,
}

impl Timers {
    /// Reads only those of the bundle in `dir`, which may be of any version.
    pub fn read(dir: &Path) -> Result<Self, BundleError> {
        #[derive(Deserialize)]
        struct AnyConfig {
            devices: Option<AnyDriver>,
        }
        #[derive(Deserialize)]
        struct AnyDriver {
            driver: String,
            #[serde(default = "default_revert_s")]
            revert_s: u16,
            #[serde(default = "default_write_delay_s")]
            write_delay_s: u16,
        }
        let path = dir.join(CONFIG_FILE);
        let AnyConfig { devices } =
            toml::from_str(&files::read_text(&path)?).map_err(|error| BundleError::new(path, error))?;
        // The file may not have been validated yet, and no node has run with longer ones.
        let of_driver = |own: AnyDriver| Self {
            revert_s: own.revert_s.min(*REVERT_S.end()),
            write_delay_s: own.write_delay_s.min(*WRITE_DELAY_S.end()),
        };
        Ok(devices.filter(|own| own.driver != "advisory").map(of_driver).unwrap_or_default())
    }

    /// Makes each the longer of its own and the other's.
    pub fn raise(&mut self, other: Self) {
        self.revert_s = self.revert_s.max(other.revert_s);
        self.write_delay_s = self.write_delay_s.max(other.write_delay_s);
    }

    /// As durations.
    pub fn timing(self) -> DeviceTiming {
        let [revert, write_delay] =
            [self.revert_s, self.write_delay_s].map(|s| Duration::from_secs(s.into()));
        DeviceTiming { revert, write_delay, holdover: HOLDOVER }
    }
}

/// The `revert_s` of a bundle that gives none.
pub fn default_revert_s() -> u16 {
    DeviceTiming::default().revert.as_secs() as u16
}

/// Likewise its `write_delay_s`.
pub fn default_write_delay_s() -> u16 {
    DeviceTiming::default().write_delay.as_secs() as u16
}

/// Where one device answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SunSpecUnit {
    /// The device, as the case numbers it.
    pub device: DeviceId,
    /// Its protocol.
    #[serde(default, skip_serializing_if = "UnitDriver::is_default")]
    pub driver: UnitDriver,
    /// Its IP address and port. For IEEE 2030.5, those at which the node listens for it.
    pub address: SocketAddr,
    /// Its Modbus unit identifier. IEEE 2030.5 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unit: Option<u8>,
    /// The serial number that it must give, so that no other device is driven in its place. For IEEE 2030.5, its LFDI.
    // Gains a check of addresses that are already swapped at the first start; without it the first serial number that
    // is read counts. A swap once had a battery discharge 40 kW that was to charge at 40 kW; how often that happens was
    // not measured. Off since a case has no serial numbers; a register asks for them. See
    // journal/bugs/swapped-devices-took-each-others-setpoints.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial: Option<String>,
}

impl SunSpecUnit {
    /// The identifier of its client's certificate, if it speaks IEEE 2030.5.
    pub fn lfdi(&self) -> Result<Lfdi, &'static str> {
        self.serial.as_deref().unwrap_or_default().parse()
    }

    /// Where it answers Modbus, if it does.
    pub fn place(&self) -> Option<(SocketAddr, u8)> {
        self.unit.map(|unit| (self.address, unit))
    }
}

/// Where the control of one regulator or capacitor answers, and its registers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StepperUnit {
    /// The stepper, as the case numbers it.
    pub device: DeviceId,
    /// Its IP address and port.
    pub address: SocketAddr,
    /// Its Modbus unit identifier.
    pub unit: u8,
    /// Has its value in position 0, and one more for each step up.
    pub position: Point,
    /// Has its value while the control takes remote orders, and makes no moves of its own.
    pub remote: Point,
    /// Given its value, it makes one step up, or closes the capacitor.
    pub raise: Point,
    /// Likewise down, or open.
    pub lower: Point,
}

impl SunSpecConfig {
    /// Its timers.
    pub fn timers(&self) -> Timers {
        Timers { revert_s: self.revert_s, write_delay_s: self.write_delay_s }
    }

    /// Its holdover, or the default.
    pub fn holdover_s(&self) -> u16 {
        self.holdover_s.unwrap_or(*HOLDOVER_S.end())
    }

    /// Those and its holdover, as durations.
    pub fn timing(&self) -> DeviceTiming {
        DeviceTiming { holdover: Duration::from_secs(self.holdover_s().into()), ..self.timers().timing() }
    }

    /// Where a device answers.
    pub fn unit_of(&self, device: DeviceId) -> Option<&SunSpecUnit> {
        self.units.iter().find(|unit| unit.device == device)
    }

    /// Where a stepper does.
    pub fn stepper_of(&self, device: DeviceId) -> Option<StepperUnit> {
        self.steppers.iter().find(|unit| unit.device == device).copied()
    }

    /// A device that is left out would silently ignore the setpoints that its neighbours count on. A unit of a device that
    /// the node does not have is never used, and may wait for a section to be switched in again.
    pub fn check(&self, sites: &[Site]) -> Result<()> {
        let timers = [
            ("revert_s", self.revert_s, REVERT_S),
            ("write_delay_s", self.write_delay_s, WRITE_DELAY_S),
            ("holdover_s", self.holdover_s(), HOLDOVER_S),
        ];
        for (name, value, range) in timers {
            ensure!(range.contains(&value), "devices.{name} is {value}, and must be in {range:?}");
        }
        sites.iter().flat_map(Site::steppers).try_for_each(|stepper| self.check_stepper(stepper.id))?;
        let mut metered = BTreeSet::new();
        for SunSpecMeter { bus, base_v, .. } in &self.meters {
            let is_sound = base_v.is_normal() && *base_v > 0.0 && metered.insert(bus);
            ensure!(is_sound, "devices.meters: bus {bus} must have one meter, with a base_v above 0");
        }
        let (mut listed, mut at, mut clients) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for own @ SunSpecUnit { device, address, .. } in &self.units {
            ensure!(listed.insert(device), "devices.units: device {device} is repeated");
            match (own.driver, own.unit) {
                (UnitDriver::Sunspec, Some(unit)) => {
                    ensure!(
                        at.insert((address, unit)),
                        "devices.units: two devices are unit {unit} at {address}"
                    )
                }
                (UnitDriver::Sunspec, None) => bail!("devices.units: device {device} lacks its `unit`"),
                (UnitDriver::Csip, Some(_)) => {
                    bail!("devices.units: device {device} speaks IEEE 2030.5, which has no `unit`")
                }
                (UnitDriver::Csip, None) => {
                    let lfdi = own.lfdi().map_err(|why| {
                        anyhow!("devices.units: device {device} needs its LFDI as `serial`, and {why}")
                    })?;
                    ensure!(clients.insert(lfdi), "devices.units: two devices have the LFDI {lfdi}");
                }
            }
        }
        for device in sites.iter().flat_map(|site| &site.devices) {
            ensure!(listed.contains(&device.id), "devices.units: device {} is missing", device.id);
            ensure!(
                !device.is_connection()
                    || self.unit_of(device.id).is_some_and(|it| it.driver == UnitDriver::Csip),
                "device {} is a connection, whose limits only the driver `csip` can carry",
                device.id
            );
            let is_timed = device.has_timer()
                || self.unit_of(device.id).is_some_and(|it| it.driver == UnitDriver::Sunspec);
            ensure!(
                is_timed,
                "device {} speaks IEEE 2030.5, whose controls end, so its case must not say that it has no timer",
                device.id
            );
        }
        Ok(())
    }

    fn check_stepper(&self, id: DeviceId) -> Result<()> {
        let name = format!("devices.steppers: device {id}");
        let own = self.stepper_of(id).with_context(|| format!("{name} is missing"))?;
        let place = |stepper: &StepperUnit| (stepper.address, stepper.unit, stepper.raise);
        let alike = self.steppers.iter().filter(|other| other.device == id || place(other) == place(&own));
        ensure!(alike.count() == 1, "{name} is repeated, or shares its registers with another");
        let is_writable = |point: Point| matches!(point.table, PointTable::Coil | PointTable::Holding);
        let can_step = own.raise != own.lower && is_writable(own.raise) && is_writable(own.lower);
        ensure!(can_step, "{name} needs a raise and a lower that differ, each a coil or a holding register");
        Ok(())
    }
}
