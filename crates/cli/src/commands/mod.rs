//! The subcommands. Each has a struct of arguments, and a function that runs it.

mod change;
mod check;
mod completions;
mod deliver;
mod demo;
mod drain;
mod generate;
mod history;
mod many_machines;
mod order;
mod provision;
mod publish;
mod register;
mod relays;
mod report;
mod run;
mod secrets;
mod serve;
mod sim;
mod solve;
mod studies;
mod sweep;
mod timing;
mod verify;
mod watch;

use crate::exit::Exit;
use clap::Subcommand;
use feederwided::commands::{install, probe, run as node, status, validate};

/// The commands, by who uses them.
#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Study(Study),
    #[command(flatten)]
    Operate(Operate),
    #[command(flatten)]
    Develop(Develop),
}

#[derive(Subcommand)]
pub enum Study {
    /// Show 12,000 buses agreeing on their setpoints while a host fails, and check the promises.
    Demo(demo::Args),
    /// Write a synthetic case: a folder with a network and its forecasts.
    Generate(generate::Args),
    /// Check a case, and show the shape of its trees.
    Check(check::Args),
    /// Find each session's optimum with a central solver, for comparison.
    Solve(solve::Args),
    /// Find how much more solar power each tree can host, with and without control.
    Hosting(studies::HostingArgs),
    /// Find a `fallback_kw` for each inverter that is proved safe in all of a case's sessions.
    Fallbacks(studies::Args),
    /// Simulate the controllers of a case in virtual time, and write a record of the run.
    Sim(sim::Args),
    /// Run the controllers in real time, as processes on this machine, and write a record of the run.
    Run(run::Args),
    /// Check the record of a run against every promise.
    Verify(verify::Args),
    /// Draw the record of a run as one self-contained web page.
    Report(report::Args),
    /// Say where the time of a record's sessions went, beside the least that they could take.
    Timing(timing::Args),
}

#[derive(Subcommand)]
pub enum Operate {
    /// Draft the register of a fleet's devices, from a case or from its bundles.
    Register(register::Args),
    /// Divide a case among hosts, and write the bundle of settings and keys for each.
    Provision(provision::Args),
    /// Write the files by which hosts behind a carrier's NAT reach each other through relays.
    Relays(relays::Args),
    /// Check bundles and their stores, without starting or changing anything.
    Validate(validate::Args),
    /// Say what a SunSpec device can do, and what would stop a node from driving it.
    Probe(probe::Args),
    /// Deliver one session's forecast to every host, through a broker or over HTTP.
    Publish(publish::Args),
    /// Publish a session every five minutes, report each one's outcome, and archive the history.
    Serve(serve::Args),
    /// Write what devices had available, were told and gave, the energy curtailed, and why, as CSV.
    History(history::Args),
    /// Cap devices at once, or hand them back, with no session. Also lists and lifts such orders.
    #[command(subcommand)]
    Order(order::Command),
    /// Ask running nodes how they are.
    Status(status::Args),
    /// Serve a live web page of a running fleet.
    Watch(watch::Args),
    /// Open and close switches, or add and remove devices and buses, in a case and in its bundles.
    Change(Box<change::Args>),
    /// Install the bundles that have changed on their hosts, and reload those.
    Deliver(deliver::Args),
    /// Have a host hand its buses to its standbys, so that it can be stopped for maintenance.
    Drain(drain::Args),
    /// Take the next of the three steps that replace every link's key.
    RotateKeys(secrets::RotateKeys),
    /// Write the MQTT broker's passwords and access list again, after a host or its token has changed.
    AccessList(secrets::AccessList),
    /// Print a script that completes these commands in a shell.
    Completions(completions::Args),
}

#[derive(Subcommand)]
pub enum Develop {
    /// Simulate random faults from many seeds, and check every promise in each run.
    Sweep(sweep::Args),
    /// Run a node as `feederwided run` does, but accept the settings of a test bench.
    Node(node::Args),
    /// Install a bundle as `feederwided install` does, but accept the settings of a test bench.
    Install(install::Args),
    /// Post a test bench's forecasts to one node on the wall clock, and simulate its devices.
    Feed(many_machines::Feed),
    /// Simulate a test bench's devices on a machine of their own, until stopped.
    Plant(many_machines::Plant),
    /// Turn a fault script into the list of outages that a test bench's machines carry out.
    Outages(many_machines::Outages),
    /// Pack a test bench host's logbooks into one small file.
    Collect(many_machines::Collect),
    /// Merge the logbooks of many hosts into one record.
    Merge(many_machines::Merge),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Study(Study::Demo(args)) => demo::run(&args),
            Self::Study(Study::Generate(args)) => generate::run(&args),
            Self::Study(Study::Check(args)) => check::run(&args),
            Self::Study(Study::Solve(args)) => solve::run(&args),
            Self::Study(Study::Hosting(args)) => studies::hosting(&args),
            Self::Study(Study::Fallbacks(args)) => studies::fallbacks(&args),
            Self::Study(Study::Sim(args)) => sim::run(&args),
            Self::Study(Study::Run(args)) => run::run(&args),
            Self::Study(Study::Verify(args)) => verify::run(&args),
            Self::Study(Study::Report(args)) => report::run(&args),
            Self::Study(Study::Timing(args)) => timing::run(&args),
            Self::Operate(Operate::Register(args)) => register::run(&args),
            Self::Operate(Operate::Provision(args)) => provision::run(&args),
            Self::Operate(Operate::Relays(args)) => relays::run(&args),
            Self::Operate(Operate::Validate(args)) => validate::run(&args, feederwide_testnode::load),
            Self::Operate(Operate::Probe(args)) => probe::run(&args),
            Self::Operate(Operate::Publish(args)) => publish::run(&args),
            Self::Operate(Operate::Serve(args)) => serve::run(args),
            Self::Operate(Operate::History(args)) => history::run(&args),
            Self::Operate(Operate::Order(command)) => order::run(&command),
            Self::Operate(Operate::Status(args)) => status::run(&args),
            Self::Operate(Operate::Watch(args)) => watch::run(&args),
            Self::Operate(Operate::Change(args)) => change::run(&args),
            Self::Operate(Operate::Deliver(args)) => deliver::run(&args),
            Self::Operate(Operate::Drain(args)) => drain::run(&args),
            Self::Operate(Operate::RotateKeys(args)) => secrets::rotate_keys(&args),
            Self::Operate(Operate::AccessList(args)) => secrets::access_list(&args),
            Self::Operate(Operate::Completions(args)) => completions::run(&args),
            Self::Develop(Develop::Sweep(args)) => sweep::run(&args),
            Self::Develop(Develop::Node(args)) => node::run(&args, feederwide_testnode::load),
            Self::Develop(Develop::Install(args)) => install::run(&args, feederwide_testnode::load),
            Self::Develop(Develop::Feed(args)) => many_machines::feed(&args),
            Self::Develop(Develop::Plant(args)) => many_machines::plant(&args),
            Self::Develop(Develop::Outages(args)) => many_machines::outages(&args),
            Self::Develop(Develop::Collect(args)) => many_machines::collect(&args),
            Self::Develop(Develop::Merge(args)) => many_machines::merge(&args),
        }
    }
}

/// The layout of `--help`, with a heading for each group of commands.
pub fn help_template() -> String {
    let groups = [
        list::<Study>("Studying a network"),
        list::<Operate>("Operating a fleet"),
        list::<Develop>("Changing the code"),
    ];
    format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n\n{}\nOptions:\n{{options}}{{after-help}}",
        groups.join("\n")
    )
}

fn list<Group: Subcommand>(heading: &str) -> String {
    let group = Group::augment_subcommands(clap::Command::default());
    let rows = group.get_subcommands().map(|command| {
        format!("  {:<11}  {}\n", command.get_name(), command.get_about().expect("it has a doc comment"))
    });
    format!("{heading}:\n{}", String::from_iter(rows))
}
