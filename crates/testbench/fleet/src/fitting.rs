//! Fitting provisioned bundles for a test bench.

use anyhow::{Context, Result};
use feederwide_node::Bundle;
use feederwide_testnode::plant::PlantConfig;
use feederwide_testnode::{BenchConfig, EmulationConfig};
use rayon::prelude::*;
use std::net::SocketAddr;

/// In a bundle of a test bench: the logbooks.
pub(crate) const RECORD_DIR: &str = "record";

/// A host's own plant listens this far above its HTTP port.
const PLANT_PORT_OFFSET: u16 = 1000;

/// Where the simulated devices are. A node that drives any also keeps a logbook.
#[derive(Clone, Copy, Debug)]
pub enum PlantPlace {
    /// Each host simulates its own devices.
    OnEachHost,
    /// One plant at this address simulates them all.
    Shared(SocketAddr),
}

/// Has the nodes of these bundles drive a plant, emulate their links, or both.
pub fn fit_for_bench(
    bundles: &[Bundle],
    plant: Option<PlantPlace>,
    revert_s: u16,
    emulation: Option<EmulationConfig>,
) -> Result<()> {
    bundles.par_iter().try_for_each(|bundle| {
        let plant = plant.map(|place| place.address_for(bundle)).transpose()?;
        let plant = plant.map(|address| PlantConfig { address, revert_s });
        let config = BenchConfig { record_dir: plant.map(|_| RECORD_DIR.into()), plant, emulation };
        Ok(config.add_to(&bundle.dir)?)
    })
}

/// Whether the plant at `address` is the one that the bundle's own host simulates.
pub(crate) fn is_own_plant(bundle: &Bundle, address: SocketAddr) -> bool {
    PlantPlace::OnEachHost.address_for(bundle).is_ok_and(|own| own == address)
}

impl PlantPlace {
    fn address_for(self, bundle: &Bundle) -> Result<SocketAddr> {
        match self {
            Self::Shared(address) => Ok(address),
            Self::OnEachHost => {
                let http = bundle.config.http.listen;
                let port = http.port().checked_add(PLANT_PORT_OFFSET);
                let port =
                    port.with_context(|| format!("{} leaves no port for its plant", bundle.config.name))?;
                Ok((http.ip(), port).into())
            }
        }
    }
}
