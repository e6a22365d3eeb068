//! The options that name the hosts of a fleet.

use anyhow::{Context, Result};
use feederwide_node::DEFAULT_PORT;
use feederwide_provision::Host;
use std::fs;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct HostList {
    /// A file with one `host` or `host:port` on each line. To choose where buses go, list them after their hosts.
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Without a list of hosts: this many nodes on this machine, at 127.0.0.1, 127.0.0.2 and so on.
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "hosts")]
    nodes: u16,
}

impl HostList {
    pub fn read(&self) -> Result<Vec<Host>> {
        let Some(path) = &self.hosts else {
            return Ok(Host::on_loopback(self.nodes.into(), 0, DEFAULT_PORT));
        };
        read(path)
    }
}

pub fn read(path: &Path) -> Result<Vec<Host>> {
    let text = fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| Host::parse_list(&text)).with_context(|| path.display().to_string())
}
