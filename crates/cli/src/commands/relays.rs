//! `feederwide relays`

use crate::exit::{Exit, bad_input};
use crate::folders;
use anyhow::{Context, Result};
use feederwide_node::Endpoint;
use feederwide_provision::{RELAY_PORT, RelayFiles, RelayRequest};
use ipnet::Ipv4Net;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(
    after_help = "Run it again after a host has been added or retired, or has a new token. It keeps all keys."
)]
pub struct Args {
    /// The folder of all the bundles.
    bundles: PathBuf,
    /// Each relay's public `host` or `host:port`, always in the same order. The default port is 51820, and the next is used too.
    #[arg(required = true, value_name = "RELAY", value_parser = |text: &str| Endpoint::parse(text, RELAY_PORT))]
    relays: Vec<Endpoint>,
    /// The folder for the files of the relays, and of the machines that publish or watch.
    #[arg(long, value_name = "DIR", default_value = "relays")]
    out: PathBuf,
    /// How many such machines there are.
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=250))]
    operators: u8,
    /// The addresses inside the tunnels, which no machine may use otherwise. No carrier or site should have the default.
    #[arg(long, value_name = "CIDR", default_value = "198.18.0.0/15")]
    network: Ipv4Net,
}

pub fn run(Args { bundles, relays, out, operators, network }: &Args) -> Result<Exit> {
    std::fs::create_dir_all(out).with_context(|| format!("making {}", out.display()))?;
    // What an interrupted run wrote may be out of date, so no run counts as a repeat.
    let now = feederwide_node::unix_micros().to_string();
    let Some(transaction) = folders::begin("relays", &now, &[bundles, out])? else {
        return Ok(Exit::Success);
    };
    let request = RelayRequest { bundles, out, relays, network: *network, operators: *operators };
    let files = RelayFiles::plan(&request).map_err(bad_input)?;
    files.write(&transaction.aside(bundles)?, &transaction.aside(out)?)?;
    let mut report = vec![format!("Wrote the relays' files into {}. They hold secret keys.", out.display())];
    report.push(match Vec::from_iter(files.changed).join(" ") {
        none if none.is_empty() => "No bundle has changed.".to_owned(),
        hosts => format!("Install these bundles by hand, with their tunnels: {hosts}"),
    });
    if relays.len() == 1 {
        report.push("warning: with one relay, its loss stops every host that needs it.".to_owned());
    }
    folders::commit(transaction, &report)?;
    Ok(Exit::Success)
}
