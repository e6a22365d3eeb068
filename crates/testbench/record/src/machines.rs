//! `machines.csv`: the machine that each bus was provisioned on. Only some records have it.

use feederwide_grid::Network;
use feederwide_grid::table::{InputError, Table};
use feederwide_model::{BusId, HostId};
use std::collections::BTreeMap;
use std::path::Path;

pub(crate) const MACHINES: &str = "machines.csv";

/// Writes the file into a record's folder. `machine_of` is by bus index.
pub fn write_machines(folder: &Path, network: &Network, machine_of: &[usize]) -> std::io::Result<()> {
    let rows = network.sites().iter().zip(machine_of);
    let rows: String = rows.map(|(site, machine)| format!("{},{machine}\n", site.bus)).collect();
    std::fs::write(folder.join(MACHINES), format!("bus,machine\n{rows}"))
}

/// Empty if the record lacks the file.
pub(crate) fn read_machines(folder: &Path) -> Result<BTreeMap<BusId, HostId>, InputError> {
    let (path, mut machines) = (folder.join(MACHINES), BTreeMap::new());
    if path.exists() {
        let mut table = Table::open(&path, ["bus", "machine"])?;
        while let Some([bus, machine]) = table.next_row()? {
            machines.insert(BusId(bus.integer()?), HostId(machine.integer()?));
        }
    }
    Ok(machines)
}
