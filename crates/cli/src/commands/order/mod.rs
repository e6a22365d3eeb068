//! `feederwide order`

mod entries;
mod report;
mod scope;

use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::Result;
use entries::{Entries, or_warn};
use feederwide_node::orders::{Action, Order};
use feederwide_publish::now_unix_s;
use feederwide_publish::orders::{Courier, Standing};
use std::cell::RefCell;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Cap what devices export or import, and say who has complied.
    Cap {
        #[command(flatten)]
        delivery: Delivery,
        #[command(flatten)]
        level: Level,
        /// Cap what batteries and flexible loads draw, and not what inverters and batteries inject.
        #[arg(long)]
        import: bool,
        #[command(flatten)]
        scope: scope::Scope,
    },
    /// Take every setpoint, cap and curve of ours out of devices, and leave them alone.
    HandBack {
        #[command(flatten)]
        delivery: Delivery,
        #[command(flatten)]
        scope: scope::Scope,
    },
    /// End orders.
    Lift {
        #[command(flatten)]
        delivery: Delivery,
        /// Their numbers.
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        numbers: Vec<u64>,
        /// End every order that is in force.
        #[arg(long)]
        all: bool,
    },
    /// Deliver the orders again, list them, and say who has complied.
    Status {
        #[command(flatten)]
        delivery: Delivery,
    },
}

#[derive(clap::Args)]
pub struct Delivery {
    #[command(flatten)]
    hosts: FleetAccess,
    /// How long to keep trying hosts that do not answer, and to wait for devices to comply.
    #[arg(long, value_name = "SECONDS", default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    wait_s: u32,
    /// Write each device's compliance to this CSV file.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Level {
    /// The cap for each device.
    #[arg(long, allow_negative_numbers = true)]
    kw: Option<f64>,
    /// The cap in per cent of each device's rating.
    #[arg(long, allow_negative_numbers = true)]
    percent: Option<f64>,
    /// The cap for all those devices together. Each gets the same share of its rating.
    #[arg(long, allow_negative_numbers = true, requires = "case")]
    total_kw: Option<f64>,
}

pub fn run(command: &Command) -> Result<Exit> {
    let (Command::Cap { delivery, .. }
    | Command::HandBack { delivery, .. }
    | Command::Lift { delivery, .. }
    | Command::Status { delivery }) = command;
    let (fleet, route) = delivery.hosts.open_for_orders().map_err(bad_input)?;
    let (book, wait) = (delivery.hosts.book(), Duration::from_secs(delivery.wait_s.into()));
    let (mut entries, mut courier) = (Entries::new(&book), Courier::new(&fleet, &route));
    let mut basis = None;
    match command {
        Command::Cap { scope, .. } | Command::HandBack { scope, .. } => {
            let is_total = matches!(command, Command::Cap { level: Level { total_kw: Some(_), .. }, .. });
            let order;
            (order, basis) = scope.complete(command.demand(), is_total, &fleet).map_err(bad_input)?;
            entries.give(order).map_err(bad_input)?;
        }
        Command::Lift { all: true, .. } => entries.lift_all(&mut courier, wait)?,
        Command::Lift { numbers, .. } => entries.lift(numbers, &mut courier, wait)?,
        Command::Status { .. } => {
            entries.orders().iter().filter(|order| order.is_in_force(now_unix_s())).for_each(report::announce)
        }
    }
    let entries = RefCell::new(entries);
    let orders = |standing: &Standing| entries.borrow_mut().orders_after(standing);
    courier.run(wait, orders, |standing| entries.borrow().audit(standing).awaited(standing))?;

    let standing = &courier.standing;
    let audit = entries.borrow().audit(standing);
    if standing.reports().count() == fleet.names().count() {
        or_warn(book.leave_former());
    }
    report::print(&fleet, standing, &audit, &entries.borrow().orders())?;
    // To ask the hosts first would delay an emergency.
    let doubt = basis.and_then(|(case, folder)| {
        Some((folder.display(), fleet.names().nth(audit.host_unlike(standing, case.sites())?)?))
    });
    if let Some((folder, host)) = &doubt {
        say!(
            "The case in {folder} is not what {host} runs, so this order may be for the wrong devices. Give it anew with the present case, and then lift this one."
        )?;
    }
    let misnumbered = book.misnumbered().unwrap_or_default();
    for number in &misnumbered {
        say!(
            "Order {number} of the former fleet is not delivered, since it names devices or buses that have other numbers here. Give it anew, and then lift that one."
        )?;
    }
    let is_any_lost = matches!(command, Command::Status { .. }) && !misnumbered.is_empty();
    delivery.out.iter().try_for_each(|path| report::write(&fleet, &audit, path))?;
    let is_done = audit.is_complete() && standing.broker_problem.is_none() && doubt.is_none() && !is_any_lost;
    Ok(if is_done { Exit::Success } else { Exit::CheckFailed })
}

impl Command {
    /// What a new order asks of each device.
    fn demand(&self) -> Order {
        let &Self::Cap { level: Level { kw, percent, total_kw }, import, .. } = self else {
            return Order { action: Action::HandBack, ..Order::default() };
        };
        let action = if import { Action::CapImport } else { Action::CapExport };
        Order { action, kw: kw.or(total_kw), percent, ..Order::default() }
    }
}
