//! `feederwided probe`

use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::Result;
use feederwide_model::DeviceKind;
use feederwide_node::devices::{Finding, Verdict, probe};
use feederwide_node::{REVERT_S, default_revert_s};
use std::io::{self, Write};
use std::net::{AddrParseError, SocketAddr};
use std::time::Duration;

const MODBUS_PORT: u16 = 502;

/// Which device to probe, and whether to test it.
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if anything would stop a node from driving the device.")]
pub struct Args {
    /// Its IP address, with a port unless that is 502.
    #[arg(value_parser = address)]
    address: SocketAddr,
    /// Its Modbus unit identifier.
    #[arg(long, default_value_t = 1)]
    unit: u8,
    /// solar, battery or flex. By default a battery if it has a model for storage, and otherwise solar.
    #[arg(long, value_parser = kind)]
    kind: Option<DeviceKind>,
    /// Also give it a setpoint for about a minute, to test its response and its timer, and then put it back as it was.
    // Gains what no register shows: a wrong sign, a setpoint that is ignored, or a dead timer. Off since it moves a real
    // plant. Give it for one device of each make. See journal/devices-without-timers.md.
    #[arg(long)]
    test: bool,
    /// The length of the timer to test.
    #[arg(long, value_name = "SECONDS", requires = "test", default_value_t = default_revert_s())]
    #[arg(value_parser = clap::value_parser!(u16).range(i64::from(*REVERT_S.start())..=i64::from(*REVERT_S.end())))]
    revert_s: u16,
    /// How to print the findings.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

fn address(text: &str) -> Result<SocketAddr, AddrParseError> {
    text.parse().or_else(|_| Ok(SocketAddr::new(text.parse()?, MODBUS_PORT)))
}

fn kind(text: &str) -> serde_json::Result<DeviceKind> {
    serde_json::from_value(text.into())
}

/// Probes the device, and prints what that finds.
pub fn run(args: &Args) -> Result<Exit> {
    let test_timer = args.test.then(|| Duration::from_secs(args.revert_s.into()));
    let findings = probe(args.address, args.unit, args.kind, test_timer)?;
    if args.format == Format::Table {
        for Finding { topic, verdict, finding } in &findings {
            // Some of it is the device's own text.
            let (verdict, finding) = (<&str>::from(verdict), finding.replace(char::is_control, "?"));
            writeln!(io::stdout(), "{verdict:4}  {topic:17}  {finding}")?;
        }
    } else {
        output::print(&findings, args.format)?;
    }
    let is_stopped = findings.iter().any(|finding| finding.verdict == Verdict::Stop);
    Ok(if is_stopped { Exit::CheckFailed } else { Exit::Success })
}
