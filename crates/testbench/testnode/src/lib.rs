//! What turns the daemon's library into `feederwide node`, the node of a test bench.
//!
//! A test bench's bundle has up to three more settings in its `node.toml`, which `feederwided` refuses. Each
//! plugs one part into the node's [`Extensions`]:
//!
//! | setting | part |
//! | --- | --- |
//! | `[emulation]` | links that lose and delay datagrams as a profile says |
//! | `driver = "plant"` | a driver for simulated devices, in [`plant`] |
//! | `record_dir` | a [`logbook`] of all that the controllers report |

mod config;
mod emulation;
pub mod logbook;
pub mod plant;
mod sampler;

pub use config::{BenchConfig, EmulationConfig};
pub use emulation::LinkLoss;

use emulation::EmulatedLinks;
use feederwide_controller::WireVersions;
use feederwide_node::extensions::Extensions;
use feederwide_node::{Bundle, BundleError};
use logbook::NodeLogbook;
use std::path::Path;

/// Reads the bundle in `dir`, and makes the parts that its settings ask for. No file is written yet.
pub fn load(dir: &Path) -> Result<(Bundle, Extensions), BundleError> {
    let (mut bundle, config) = BenchConfig::read(dir)?;
    let speaks = if config.last_release { WireVersions::LAST_RELEASE } else { WireVersions::OWN };
    let mut extensions = Extensions { speaks, ..Extensions::default() };
    if let Some(emulation) = config.emulation {
        let host = bundle.part.failover.as_ref().map(|plan| plan.host).unwrap_or_default();
        if emulation.layout == feederwide_channel::LinkLayout::Slow {
            extensions.inner_links = feederwide_controller::InnerLinks::Datagrams;
        }
        extensions.scheduler = Some(Box::new(EmulatedLinks::new(emulation, dir, host)?));
    }
    if let Some(plant) = config.plant {
        extensions.driver = Some(Box::new(plant));
    }
    if let Some(record_dir) = config.record_dir {
        // Thousands of such nodes share one disk, and their logbooks say more.
        bundle
            .config
            .history
            .get_or_insert(feederwide_node::HistoryConfig { keep_s: 0, ..Default::default() });
        extensions.observer = Some(Box::new(NodeLogbook::new(&bundle, &record_dir)));
    }
    Ok((bundle, extensions))
}
