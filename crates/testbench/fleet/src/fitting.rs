//! Fitting provisioned bundles for a test bench.

use anyhow::{Context, Result};
use feederwide_model::HostId;
use feederwide_node::Bundle;
use feederwide_testnode::plant::PlantConfig;
use feederwide_testnode::{BenchConfig, EmulationConfig};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// In a bundle of a test bench: the logbooks.
pub(crate) const RECORD_DIR: &str = "record";

/// A host's own plant listens this far above its HTTP port.
const PLANT_PORT_OFFSET: u16 = 1000;

/// The simulated devices of a test bench. A node that drives any also keeps a logbook.
pub struct Plants {
    /// The `host:port` of each plant. They take equal runs of consecutive hosts, since a host's standbys are mostly
    /// next to it. With none, each host simulates its own devices.
    pub addresses: Vec<String>,
    /// How long a device keeps a setpoint without hearing from its node.
    pub revert_s: u16,
}

/// Has the nodes of a whole fleet's bundles drive plants, emulate their links, or both.
pub fn fit_for_bench(
    bundles: &[Bundle],
    plants: Option<&Plants>,
    emulation: Option<EmulationConfig>,
) -> Result<()> {
    (0..bundles.len()).into_par_iter().try_for_each(|host| {
        let plant = plants.map(|plants| plants.config_of(bundles, host)).transpose()?;
        let config = BenchConfig {
            record_dir: plants.map(|_| RECORD_DIR.into()),
            plant,
            emulation,
            last_release: false,
        };
        Ok(config.add_to(&bundles[host].dir)?)
    })
}

/// Where the plant listens, if the bundle's own host simulates it.
pub(crate) fn own_plant(bundle: &Bundle) -> Result<SocketAddr> {
    let (http, name) = (bundle.config.http.listen, &bundle.config.name);
    let port = http.port().checked_add(PLANT_PORT_OFFSET);
    Ok((http.ip(), port.with_context(|| format!("{name} leaves no port for its plant"))?).into())
}

impl Plants {
    fn config_of(&self, bundles: &[Bundle], host: usize) -> Result<PlantConfig> {
        let plant_of = |home: usize| match self.addresses.len() {
            0 => own_plant(&bundles[home]).map(|address| address.to_string()),
            plants => Ok(self.addresses[home * plants / bundles.len()].clone()),
        };
        let (address, mut elsewhere) = (plant_of(host)?, BTreeMap::<_, Vec<_>>::new());
        for (home, buses) in bundles[host].part.failover.iter().flat_map(|plan| &plan.shards) {
            elsewhere.entry(plant_of(home.0 as usize)?).or_default().extend(buses);
        }
        elsewhere.remove(&address);
        Ok(PlantConfig { address, revert_s: self.revert_s, elsewhere, host: HostId(host as u32) })
    }
}
