//! `steppers.csv`: the regulators and capacitors that their buses command. It is optional.

use super::phases::read_connection;
use super::read::find_bus;
use super::write::{number, row, write_if_any};
use super::{Case, DEVICES, FORECAST, Layout};
use crate::BusSpec;
use crate::table::{Cell, InputError, Table};
use feederwide_model::{DeviceId, KW_PER_MW, Position, Stepper, StepperKind};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

pub(super) const STEPPERS: Layout<10> = (
    "steppers.csv",
    ["device", "bus", "kind", "connection", "step", "lowest", "highest", "position", "wear", "travel_s"],
);

/// What the file has for a step of 1. A capacitor's is in kvar.
fn unit(kind: StepperKind) -> f64 {
    if kind == StepperKind::Capacitor { KW_PER_MW } else { 1.0 }
}

/// `specs` are in the order of their buses.
pub(super) fn read(folder: &Path, specs: &mut [BusSpec]) -> Result<(), InputError> {
    let path = folder.join(STEPPERS.0);
    if super::is_absent(&path) {
        return Ok(());
    }
    let mut table = Table::open_with_optional(&path, STEPPERS.1, &["travel_s"])?;
    let mut taken: BTreeSet<_> =
        specs.iter().flat_map(|spec| &spec.devices).map(|device| device.id).collect();
    while let Some([id, bus, kind, connection, step, lowest, highest, position, wear, travel]) =
        table.next_row()?
    {
        let spec = find_bus(specs, bus)?;
        let own = spec.phases.as_mut().ok_or_else(|| bus.error("which has no phases, and so no steppers"))?;
        let kind = kind.text()?.parse().map_err(|_| kind.error("but must be regulator or capacitor"))?;
        let stepper = Stepper {
            id: DeviceId(id.integer()?),
            kind,
            connection: read_connection(connection, Some(&own.phases))?.expect("the bus has phases"),
            step: step.positive()? / unit(kind),
            lowest: lowest.integer()?,
            highest: highest.integer()?,
            position: position.integer()?,
            wear: wear.non_negative()?,
            travel_s: travel.optional(Cell::non_negative)?,
        };
        if !taken.insert(stepper.id) {
            return Err(id.error(format_args!("which is repeated, here or from {}", DEVICES.0)));
        }
        let checked = stepper.check(&own.phases, spec.feed.is_none());
        checked.map_err(|fault| InputError::in_row(&path, id.row(), fault))?;
        own.steppers.insert(own.steppers.partition_point(|other| other.id < stepper.id), stepper);
    }
    Ok(())
}

impl Case {
    /// Refuses a session that gives the tap of a commanded regulator, as a node does. Such a case can still be read, and mended.
    pub fn check_taps(&self, folder: &Path) -> Result<(), InputError> {
        for session in self.sessions() {
            for (&bus, parts) in &self.conditions(session).phase_loads {
                let site = &self.sites()[bus];
                if let Some(why) = parts.iter().find_map(|part| site.wiring.as_ref()?.check_tap(part).err()) {
                    let problem = format!("session {session}: bus {} {why}", site.bus);
                    return Err(InputError::in_file(&folder.join(FORECAST.0), problem));
                }
            }
        }
        Ok(())
    }

    /// The same case without steppers, and with their equipment fixed in these positions, or else where it starts.
    pub fn with_steppers_fixed(self, positions: &BTreeMap<DeviceId, Position>) -> Self {
        let network = self.network.clone();
        self.with_each_bus(|spec| {
            let Some(own) = spec.phases.as_mut().filter(|own| !own.steppers.is_empty()) else { return };
            let wiring_of = |bus| network.bus_index(bus).and_then(|at| network.sites()[at].wiring.clone());
            let mut wiring = wiring_of(spec.bus).expect("it has phases");
            for (place, stepper) in own.steppers.drain(..).enumerate() {
                wiring.move_stepper(place, *positions.get(&stepper.id).unwrap_or(&stepper.position));
            }
            own.shunt = wiring.shunt;
            if let Some((branch, parent)) =
                wiring.branch.zip(spec.feed.and_then(|(parent, _)| wiring_of(parent)))
            {
                let ratio = branch.ratio * parent.phases.selection(&branch.parent_phases);
                (own.ratio, own.impedance) = (ratio.transpose().as_slice().to_vec(), branch.impedance);
            }
        })
    }

    pub(super) fn write_steppers(&self, folder: &Path) -> io::Result<()> {
        let rows = self.network.steppers().map(|(bus, stepper)| {
            let Stepper { id, kind, connection, step, lowest, highest, position, wear, travel_s } = stepper;
            let (bus, step) = (self.sites()[bus].bus, number(step * unit(kind)));
            row![
                id,
                bus,
                kind,
                connection,
                step,
                lowest,
                highest,
                position,
                number(wear),
                travel_s.map(number).unwrap_or_default()
            ]
        });
        write_if_any(folder, STEPPERS, rows)
    }
}
