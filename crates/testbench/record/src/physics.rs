//! What the plant of a run went through, which no row of the controllers shows: power cuts, orders, shedding and ramps.

use crate::files::{Format, read_optional, start};
use feederwide_grid::fairness::Loss;
use feederwide_grid::table::Cell;
use feederwide_grid::{InputError, Network, Tree};
use feederwide_model::{BusId, DeviceId, KW_PER_MW, Power, Session};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

const PERIODS: Format<6> =
    ("periods.csv", ["source", "session", "duration_s", "available_kwh", "curtailed_kwh", "power_cut"]);
const OUTPUTS: Format<5> = ("outputs.csv", ["session", "device", "p_kw", "q_kvar", "off"]);
const VOLTAGES: Format<4> = ("voltages.csv", ["session", "bus", "v_pu", "i_pu"]);
const SUN: Format<3> = ("sun.csv", ["device", "available_kwh", "curtailed_kwh"]);
pub(crate) const FILES: [&str; 4] = [PERIODS.0, OUTPUTS.0, VOLTAGES.0, SUN.0];

/// One tree, from a session's forecast until the next.
#[derive(Clone, Debug, Default)]
pub struct Period {
    /// How long that was.
    pub duration_s: f64,
    /// The solar energy of that time.
    pub sun: Loss,
    /// Whether a power cut was felt at its end.
    pub is_cut: bool,
    /// What each device injected then, and whether that cut had stopped it.
    pub outputs: Vec<(Power, bool)>,
    /// Each bus's voltage and current then, per unit. There are none if the voltage had collapsed.
    pub buses: Vec<[f32; 2]>,
}

/// The files, being written.
pub struct PhysicsFiles([BufWriter<File>; 4]);

impl PhysicsFiles {
    /// Starts them in a record's folder.
    pub fn create(folder: &Path) -> io::Result<Self> {
        Ok(Self([
            start(folder, PERIODS.0, &PERIODS.1)?,
            start(folder, OUTPUTS.0, &OUTPUTS.1)?,
            start(folder, VOLTAGES.0, &VOLTAGES.1)?,
            start(folder, SUN.0, &SUN.1)?,
        ]))
    }

    /// Adds the `periods` of one `tree`, and what each of its solar `plants` lost in all.
    pub fn add(
        &mut self,
        network: &Network,
        tree: &Tree,
        periods: &BTreeMap<Session, Period>,
        plants: &[(DeviceId, Loss)],
    ) -> io::Result<()> {
        let [of_periods, of_outputs, of_voltages, of_sun] = &mut self.0;
        for (session, Period { duration_s, sun, is_cut, outputs, buses }) in periods {
            let (source, is_cut) = (tree.source, u8::from(*is_cut));
            writeln!(
                of_periods,
                "{source},{session},{duration_s:.3},{:.6},{:.6},{is_cut}",
                sun.available_kwh, sun.curtailed_kwh
            )?;
            for ((_, device), &(Power { p, q }, is_off)) in
                network.devices()[tree.devices.clone()].iter().zip(outputs)
            {
                writeln!(
                    of_outputs,
                    "{session},{},{:.4},{:.4},{}",
                    device.id,
                    p * KW_PER_MW,
                    q * KW_PER_MW,
                    u8::from(is_off)
                )?;
            }
            for (site, [v_pu, i_pu]) in network.sites()[tree.buses.clone()].iter().zip(buses) {
                writeln!(of_voltages, "{session},{},{v_pu},{i_pu}", site.bus)?;
            }
        }
        for (device, Loss { available_kwh, curtailed_kwh }) in plants {
            writeln!(of_sun, "{device},{available_kwh:.6},{curtailed_kwh:.6}")?;
        }
        self.0.iter_mut().try_for_each(Write::flush)
    }
}

/// What those files hold. A record without a plant, or of release 0.3.0, has nothing.
pub(crate) struct Physics {
    /// By source and session.
    pub periods: BTreeMap<(BusId, Session), Period>,
    pub plants: BTreeMap<DeviceId, Loss>,
}

impl Physics {
    pub fn read(folder: &Path, network: &Network) -> Result<Self, InputError> {
        let loss = |available: Cell, curtailed: Cell| {
            Ok::<_, InputError>(Loss {
                available_kwh: available.number()?,
                curtailed_kwh: curtailed.number()?,
            })
        };
        let periods =
            read_optional(folder, PERIODS, |[source, session, duration, available, curtailed, cut]| {
                let (duration_s, sun, is_cut) =
                    (duration.number()?, loss(available, curtailed)?, cut.number()? > 0.0);
                Ok((
                    (BusId(source.integer()?), Session(session.integer()?)),
                    Period { duration_s, sun, is_cut, ..Period::default() },
                ))
            })?;
        let mut periods = BTreeMap::from_iter(periods);
        let unknown = |cell: Cell| cell.error("which is not in the case");
        read_optional(folder, OUTPUTS, |[session, device, p, q, off]| {
            let index = network.device_index(DeviceId(device.integer()?)).ok_or_else(|| unknown(device))?;
            let tree = &network.trees()[network.tree_of(network.devices()[index].0)];
            let outputs = &mut periods.entry((tree.source, Session(session.integer()?))).or_default().outputs;
            outputs.resize(tree.devices.len(), Default::default());
            outputs[index - tree.devices.start] =
                (Power { p: p.number()? / KW_PER_MW, q: q.number()? / KW_PER_MW }, off.number()? > 0.0);
            Ok(())
        })?;
        read_optional(folder, VOLTAGES, |[session, bus, v, i]| {
            let index = network.bus_index(BusId(bus.integer()?)).ok_or_else(|| unknown(bus))?;
            let tree = &network.trees()[network.tree_of(index)];
            let buses = &mut periods.entry((tree.source, Session(session.integer()?))).or_default().buses;
            buses.resize(tree.buses.len(), [f32::NAN; 2]);
            buses[index - tree.buses.start] = [v.number()? as f32, i.number()? as f32];
            Ok(())
        })?;
        let plants = read_optional(folder, SUN, |[device, available, curtailed]| {
            Ok((DeviceId(device.integer()?), loss(available, curtailed)?))
        })?;
        Ok(Self { periods, plants: plants.into_iter().collect() })
    }
}
