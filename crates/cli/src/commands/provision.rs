//! `feederwide provision`

use crate::exit::{Exit, bad_input};
use crate::fleet_access::MEMORY_DIR;
use crate::folders;
use crate::hosts::HostList;
use crate::scenario::{PolicyFlags, read};
use crate::standing_orders::check_renumbering;
use anyhow::{Context, Result, anyhow, ensure};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_controller::Method;
use feederwide_fleet::{Plants, fit_for_bench};
use feederwide_grid::Names;
use feederwide_model::BusId;
use feederwide_node::{Bundle, Endpoint, ZonedHost, describe_zone_losses, mqtt};
use feederwide_provision::{
    Division, Host, Numbering, Past, REGISTER_FILE, ROSTER_FILE, Register, Renumbered, Settings,
    provision_broker,
};
use feederwide_publish::orders::Book;
use feederwide_testnode::EmulationConfig;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const PLANT_PORT: u16 = 8400;
const USUAL_FOLDER: &str = "bundles";

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// The folder to write the bundles into, one for each host. It must be new or empty.
    #[arg(long, value_name = "DIR", default_value = USUAL_FOLDER)]
    out: PathBuf,
    /// The bundles of the fleet that this one replaces, whose hosts may still drive its devices. By default they are
    /// those in `bundles`, if it holds any.
    #[arg(long, value_name = "DIR")]
    replaces: Option<PathBuf>,
    /// No other fleet has driven these devices, or all its hosts are off.
    // Gains a revert timer at the first commit, beside each device that does not answer. Off since a former fleet whose
    // bundles are lost looks like none. Give it when it is true. See journal/bugs/a-moved-device-kept-its-former-setpoint.md.
    #[arg(long, conflicts_with = "replaces")]
    first_fleet: bool,
    #[command(flatten)]
    hosts: HostList,
    /// Write each bundle's `[devices]` from this register, which `feederwide register` drafts. Without one, the hosts only advise.
    // Gains tables that nobody edits by hand, and hosts that commit nothing if they disagree about them. Off since a case
    // does not have the devices' addresses. Give it for any fleet that drives devices. See journal/register.md.
    #[arg(long, value_name = "FILE", conflicts_with = "bench")]
    register: Option<PathBuf>,
    /// What the links are like, which sets the rate that the nodes keep to: lan, field, uniform, bursty, radio, cellular or narrowband.
    #[arg(long, value_name = "PROFILE", default_value_t)]
    links: Profile,
    /// Have the nodes add that profile's loss and delay to every link themselves.
    // For its gain and when to turn it on, see `BenchConfig::emulation` and journal/many-machines.md.
    #[arg(long)]
    emulate: bool,
    /// Which links are emulated: slow, for all of them, or real, for only those between hosts.
    #[arg(long, value_name = "NAME", default_value_t, requires = "emulate")]
    layout: LinkLayout,
    /// The network itself has the profile's loss, and up to this much delay. The nodes add only what goes beyond that.
    // For its gain and when to give it, see `EmulationConfig::real_delay_ms` and journal/many-machines.md.
    #[arg(long, value_name = "MS", requires = "emulate")]
    real_delay_ms: Option<u16>,
    /// The seed of the emulated losses and delays. Keys never come from it.
    #[arg(long, value_name = "N", default_value_t = 1, requires = "emulate")]
    seed: u64,
    /// For a test bench: the nodes keep logbooks, and drive the devices that `feed` simulates.
    // For its gain and when to turn it on, see `BenchConfig` and journal/layout.md.
    #[arg(long)]
    bench: bool,
    /// With `--bench`: the devices are simulated by `feederwide plant` on these machines, and not by `feed`. Each is a
    /// `host` or `host:port`, and gets an equal share of the hosts. The default port is 8400.
    // Gains simulated devices that outlive their host. That has no measured figure. Off since it needs further
    // machines. A bench with standbys must have it, and one on 1,000 machines used twenty. See
    // journal/many-machines.md.
    #[arg(long, value_name = "ADDRESS", num_args = 1.., requires = "bench", value_parser = |text: &str| Endpoint::parse(text, PLANT_PORT))]
    plant: Vec<Endpoint>,
    /// Give each host standbys, which run its controllers while it is down. They must be able to reach its devices.
    // Gains sessions while a machine is down, which otherwise fails them all: with one of 1,000 killed, frozen or cut
    // off in each session, 200 of 200 were applied. Off since standbys must reach their homes' devices, hold their
    // buses and keys, and take 1.24 times the bytes on `field` and 1.83 on `bursty`. Turn it on for any fleet in which
    // some machine is often down. See journal/failover.md.
    #[arg(long)]
    failover: bool,
    /// Let one machine hold the whole network. Nodes on this machine, which has the case anyway, need no leave.
    // Gains a fleet of one host, so there is no gain to measure. Off since no machine is to see the whole network. Turn
    // it on only for a trial, or where that does not matter. See journal/bugs/a-small-fleet-held-the-whole-network.md.
    #[arg(long)]
    whole_network: bool,
    /// The hosts take forecasts from an MQTT broker at this `host` or `host:port`; the default port is 8883.
    // For its gain and when to give it, see `NodeConfig::broker` and journal/publishing.md.
    #[arg(long, value_name = "ADDRESS", value_parser = |text: &str| Endpoint::parse(text, mqtt::DEFAULT_PORT))]
    broker: Option<Endpoint>,
    /// The folder for that broker's settings, certificate and access list. It must be new or empty.
    #[arg(long, value_name = "DIR", default_value = "broker", requires = "broker")]
    broker_out: PathBuf,
    /// The controllers' solver, of which there is one.
    #[arg(long, hide = true, value_name = "NAME", default_value_t)]
    solver: Method,
    #[command(flatten)]
    policy: PolicyFlags,
}

pub fn run(args: &Args) -> Result<Exit> {
    let case = read(&args.case)?;
    let replaced = args.replaces.as_deref().unwrap_or(Path::new(USUAL_FOLDER));
    let division =
        Division::keeping_cut(&case, args.hosts.read().map_err(bad_input)?, replaced).map_err(bad_input)?;
    let division = if args.failover { division.with_standbys().map_err(bad_input)? } else { division };
    let past = past(args).map_err(bad_input)?;
    past.check_untimed_are_kept(&case).map_err(bad_input)?;
    let serials = past.serials.clone();
    let division = division.after(past);
    // The case is valid, but a column that nothing uses may be in another encoding.
    let names = Names::read(&args.case).unwrap_or_default();
    let register = args.register.as_ref().map(|path| Register::read(path, &case, &names)).transpose()?;
    let numbering = Numbering::read(replaced, &[], register.as_ref()).map_err(bad_input)?;
    let division = match &register {
        Some(register) => {
            numbering.refuse_renumbered(&names, &[], true).map_err(bad_input)?;
            division.with_register(register).map_err(bad_input)?
        }
        None => division,
    };
    let renumbered =
        (!args.first_fleet && !args.bench).then(|| Renumbered::since(replaced, &serials, &division, &names));
    let renumbered = renumbered.transpose().map_err(bad_input)?;
    if let Some(renumbered) = &renumbered {
        check_renumbering(renumbered, replaced, Vec::new()).map_err(bad_input)?;
    }
    let (host, buses) = division.most_exposed();
    let is_here = host.address.parse().is_ok_and(|address: Endpoint| address.is_loopback());
    if buses == case.sites().len() && !is_here && !args.whole_network {
        let name = &host.name;
        return Err(bad_input(anyhow!(
            "{name} would hold the whole network. List more hosts, or give --whole-network"
        )));
    }
    if args.bench && args.failover && args.plant.is_empty() {
        return Err(bad_input(anyhow!(
            "a bench with standbys needs --plant, so that the devices outlive their host"
        )));
    }
    ensure!(
        !(args.bench && case.holds_energy()),
        "a bench's forecasts are written in advance, so its batteries cannot have capacities"
    );
    let settings = Settings {
        solver: args.solver,
        policy: args.policy.level(),
        rate_bit_s: args.links.rate_bit_s(),
        broker: args.broker.clone(),
    };
    let dirs =
        Vec::from_iter([&*args.out].into_iter().chain(args.broker.as_ref().map(|_| &*args.broker_out)));
    for dir in &dirs {
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
    }
    let request = format!("{:?}", Vec::from_iter(std::env::args_os().skip(1)));
    let Some(transaction) = folders::begin("provision", &request, &dirs)? else { return Ok(Exit::Success) };
    for dir in dirs {
        if !transaction.is_empty(dir)? {
            let dir = dir.display();
            return Err(bad_input(anyhow!("{dir} is not empty, and may hold keys that are in use")));
        }
    }
    let keep = |bundle: Bundle| {
        let (part, dir, zoned) = (&bundle.part, bundle.dir.clone(), ZonedHost::of(&bundle));
        let refed = part.sites.iter().map(|site| site.bus).filter(|bus| part.first_parents.contains_key(bus));
        (dir, zoned, Vec::from_iter(refed), (args.bench || args.emulate).then_some(bundle))
    };
    let (bundles, zoned, refed, to_fit): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        division.provision(&transaction.aside(&args.out)?, &settings, keep)?.into_iter().collect();
    Numbering::write(&names, &transaction.aside(&args.out)?)?;
    if args.first_fleet || args.bench {
        feederwide_provision::Roster::mark_as_new(&transaction.aside(&args.out)?)?;
    }
    let emulation = args.emulate.then_some(EmulationConfig {
        profile: args.links,
        layout: args.layout,
        seed: args.seed,
        real_delay_ms: args.real_delay_ms,
    });
    let addresses = args.plant.iter().map(Endpoint::to_string).collect();
    let plants = Plants { addresses, revert_s: feederwide_node::default_revert_s() };
    fit_for_bench(&Vec::from_iter(to_fit.into_iter().flatten()), args.bench.then_some(&plants), emulation)?;
    let sizes = || division.buses_of().iter().map(Vec::len);
    let (least, most) = (sizes().min().unwrap_or(0), sizes().max().unwrap_or(0));
    let (count, out) = (bundles.len(), args.out.display());
    let wrote =
        format!("Wrote {count} bundles of {least} to {most} buses into {out}. They hold secret keys.");
    let mut report = vec![wrote, describe_exposure(&division)];
    report.extend(describe_zone_losses(&Vec::from_iter(zoned.into_iter().flatten())));
    report.extend(feederwide_bench::budget::describe(&division));
    report.extend(describe_refed_buses(args, &refed.into_iter().flatten().collect()));
    report.extend(numbering.warnings(&names, &[]));
    if let Some(register) = &register {
        register.write(&transaction.aside(&args.out)?)?;
        report.push(describe_register(&args.out));
        report.extend(register.remarks());
    } else if replaced.join(REGISTER_FILE).exists() {
        let path = replaced.join(REGISTER_FILE);
        report.push(format!(
            "warning: these hosts drive nothing. To drive the devices, give --register {}.",
            path.display()
        ));
    }
    if let Some(address) = &args.broker {
        provision_broker(&transaction.aside(&args.broker_out)?, address, &bundles)?;
        report.push(format!("Wrote the broker's files into {}.", args.broker_out.display()));
    }
    if let Some(renumbered) = &renumbered {
        let all = feederwide_provision::Renumberings::after(
            replaced,
            renumbered,
            &division,
            &names,
            feederwide_publish::now_unix_s() as i64,
        )?;
        all.write(&transaction.aside(&args.out)?)?;
        report.extend(carry_orders_over(replaced, &transaction.aside(&args.out)?, renumbered)?);
    }
    report.extend(warning_of_exposure(&division).or_else(|| warning_of_whole_tree(&division)));
    folders::commit(transaction, &report)?;
    Ok(Exit::Success)
}

/// A new node keeps its host's orders, but may have buses that another host had. Returns what to tell the user.
fn carry_orders_over(replaced: &Path, out: &Path, renumbered: &Renumbered) -> Result<Vec<String>> {
    if !replaced.join(ROSTER_FILE).exists() {
        return Ok(Vec::new());
    }
    let book = Book::in_folder(&replaced.join(MEMORY_DIR));
    let is_followed = book.pass_on(&out.join(MEMORY_DIR), renumbered)?;
    let advice = "The former fleet's orders are carried over. Run `order status` as the new nodes start, to deliver them.";
    let warning = format!(
        "warning: the new log of orders is only a copy. Until the new nodes run, give `order` the new {MEMORY_DIR} as its --memory."
    );
    let is_any_standing = book.orders()?.iter().any(|order| !order.is_lifted);
    Ok(is_any_standing
        .then(|| advice.to_owned())
        .into_iter()
        .chain((!is_followed).then_some(warning))
        .collect())
}

fn past(args: &Args) -> Result<Past> {
    let usual = Path::new(USUAL_FOLDER);
    let without_bundles = if args.first_fleet || args.bench { Past::default() } else { Past::unknown() };
    match &args.replaces {
        Some(dir) => Past::read(dir)?.with_context(|| format!("{} holds no bundles", dir.display())),
        None if usual.is_dir() && args.out != usual => {
            let hint = "the new fleet takes its meters' lines and its devices' former hosts from bundles. Mend that folder, or move it away if it is not replaced";
            Ok(Past::read(usual).context(hint)?.unwrap_or(without_bundles))
        }
        None => Ok(without_bundles),
    }
}

/// Another network's buses may have the same numbers, and only the user can tell.
fn describe_refed_buses(args: &Args, refed: &BTreeSet<BusId>) -> Option<String> {
    let dir = args.replaces.as_deref().unwrap_or(Path::new(USUAL_FOLDER)).display();
    let (first, count) = (refed.first()?, refed.len());
    Some(format!(
        "By {dir}, {count} of the buses had another parent at first, such as bus {first}. Their meters are not read unless they name the present one."
    ))
}

pub fn describe_register(bundles: &Path) -> String {
    let path = bundles.join(REGISTER_FILE);
    format!(
        "The fleet's register is now {}. To change [devices], edit that and run `change`.",
        path.display()
    )
}

/// Says how much of the network an intruder could learn from one machine.
fn describe_exposure(division: &Division) -> String {
    let ((host, buses), all) = (division.most_exposed(), division.case().sites().len());
    let percent = 100.0 * buses as f64 / all as f64;
    format!("The host that sees most is {}: {buses} of {all} buses, or {percent:.1}%.", host.name)
}

pub fn warning_of_exposure(division: &Division) -> Option<String> {
    let (Host { name, .. }, buses) = division.most_exposed();
    (buses == division.case().sites().len()).then(|| format!("warning: {name} sees the whole network."))
}

/// Only a new fleet can be given other hosts for that.
fn warning_of_whole_tree(division: &Division) -> Option<String> {
    let (Host { name, .. }, source) = division.seeing_a_whole_tree()?;
    Some(format!("warning: {name} sees the whole tree that bus {source} feeds."))
}
