//! `feederwide order`

mod report;
mod scope;

use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::{Result, anyhow};
use feederwide_node::orders::{Action, DeviceCompliance, Order};
use feederwide_publish::orders::{Book, Courier, Standing};
use feederwide_publish::{Fleet, now_unix_s};
use std::collections::BTreeSet;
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

/// Before an order is lifted that the book lacks, the hosts get this long to tell of it.
const SURVEY_TIME: Duration = Duration::from_secs(3);

pub fn run(command: &Command) -> Result<Exit> {
    let (Command::Cap { delivery, .. }
    | Command::HandBack { delivery, .. }
    | Command::Lift { delivery, .. }
    | Command::Status { delivery }) = command;
    let (fleet, route) = delivery.hosts.open_for_orders().map_err(bad_input)?;
    let (book, mut courier) = (Book::in_folder(&delivery.hosts.memory_dir()), Courier::new(&fleet, &route));
    let known = or_warn(book.orders());
    let user =
        ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok()).unwrap_or_default();
    let number =
        known.iter().map(|order| order.number.saturating_add(1)).fold((now_unix_s() * 1e3) as u64, u64::max);
    let blank = Order { number, by: user.clone(), ..Order::default() };
    let entries = match command {
        &Command::Cap { level: Level { kw, percent, total_kw }, import, ref scope, .. } => {
            let action = if import { Action::CapImport } else { Action::CapExport };
            let order = scope.complete(Order { action, kw: kw.or(total_kw), percent, ..blank }, &fleet);
            let order = if total_kw.is_some() { order.and_then(|order| scope.shared(order)) } else { order };
            vec![order.map_err(bad_input)?]
        }
        Command::HandBack { scope, .. } => {
            vec![scope.complete(Order { action: Action::HandBack, ..blank }, &fleet).map_err(bad_input)?]
        }
        Command::Lift { numbers, .. } => liftings(numbers, &known, &mut courier)?,
        Command::Status { .. } => Vec::new(),
    };
    entries.iter().for_each(|order| or_warn(book.enter(order, &user)));
    let in_force = known.iter().filter(|order| entries.is_empty() && order.is_in_force(now_unix_s()));
    // A closed terminal must not stop an order.
    entries.iter().chain(in_force).for_each(|order| _ = say!("{}", report::describe(order)));

    let orders = || {
        let mut all = book.orders().unwrap_or_default();
        let unsaved = Vec::from_iter(entries.iter().filter(|order| !all.contains(order)).cloned());
        all.extend(unsaved);
        all
    };
    let meant = if entries.is_empty() { &known } else { &entries };
    let current = meant.iter().filter(|order| !entries.is_empty() || order.is_in_force(now_unix_s()));
    let hosts = &hosts_concerned(&fleet, &entries) | &hosts_of_capped_sections(&fleet, current);
    let is_meant = |device: &DeviceCompliance| {
        entries.is_empty() || entries.iter().any(|order| device.orders.contains(&order.number))
    };
    let awaited = |standing: &Standing| {
        standing
            .unconfirmed()
            .filter(|host| hosts.contains(host))
            .chain(standing.unsettled(is_meant))
            .collect()
    };
    courier.run(Duration::from_secs(delivery.wait_s.into()), orders, awaited)?;
    let meant = Vec::from_iter(meant.iter().filter(|order| order.is_in_force(now_unix_s())));
    let outcome = report::Outcome::new(&fleet, &courier.standing, &hosts, &meant, is_meant);
    outcome.print(&orders())?;
    delivery.out.iter().try_for_each(|path| outcome.write(path))?;
    let is_for_nothing = entries.iter().any(|order| !order.is_lifted) && outcome.is_empty();
    let listed = known.iter().filter(|order| entries.is_empty() && order.is_in_force(now_unix_s()));
    let unheld = Vec::from_iter(listed.map(|order| order.number).filter(|&number| !outcome.has(number)));
    for number in &unheld {
        say!(
            "Order {number} holds for none of these hosts' devices. It may have been lifted from elsewhere."
        )?;
    }
    Ok(if outcome.is_complete() && !is_for_nothing && unheld.is_empty() {
        Exit::Success
    } else {
        Exit::CheckFailed
    })
}

/// A book that fails stops no order.
fn or_warn<T: Default>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!(
            "warning: the book of orders does not work, so only the hosts will have a record: {error:#}"
        );
        T::default()
    })
}

/// Without `numbers`, of every order in force. The hosts may have some that were given from another machine.
fn liftings(numbers: &[u64], known: &[Order], courier: &mut Courier) -> Result<Vec<Order>> {
    let find = |number: u64| known.iter().find(|order| order.number == number);
    let mut in_force = BTreeSet::from_iter(
        known.iter().filter(|order| order.is_in_force(now_unix_s())).map(|order| order.number),
    );
    if numbers.is_empty() || numbers.iter().any(|&number| find(number).is_none()) {
        courier.run(SURVEY_TIME, || known.to_vec(), |standing| standing.unconfirmed().collect())?;
        in_force.extend(courier.standing.devices().values().flat_map(|(_, device)| &device.orders));
    }
    let lifting = |&number: &u64| match find(number) {
        Some(order) => Ok(Order { is_lifted: true, ..order.clone() }),
        None if in_force.contains(&number) => {
            Ok(Order { number, action: Action::HandBack, is_lifted: true, ..Order::default() })
        }
        None => Err(bad_input(anyhow!("there is no order {number}; `feederwide order status` lists them"))),
    };
    if numbers.is_empty() {
        in_force.iter().map(lifting).collect()
    } else {
        numbers.iter().map(lifting).collect()
    }
}

/// Those with a bus that is switched out and under one of these caps. It may still have supply.
fn hosts_of_capped_sections<'a>(fleet: &Fleet, orders: impl Iterator<Item = &'a Order>) -> BTreeSet<usize> {
    let placed = BTreeSet::from_iter(fleet.placed_devices().map(|(_, device)| device));
    let caps = Vec::from_iter(orders.filter(|order| {
        let is_for_placed = order.devices.as_ref().is_some_and(|named| named.is_subset(&placed));
        order.action != Action::HandBack && !is_for_placed
    }));
    let is_capped = |bus| caps.iter().any(|cap| cap.buses.as_ref().is_none_or(|buses| buses.contains(&bus)));
    let hosts = fleet.unsupplied_buses().into_iter().enumerate();
    hosts.filter_map(|(host, buses)| buses.into_iter().any(is_capped).then_some(host)).collect()
}

/// Without `orders`, all that have devices.
fn hosts_concerned(fleet: &Fleet, orders: &[Order]) -> BTreeSet<usize> {
    let named = fleet
        .placed_devices()
        .filter(|&(bus, device)| orders.is_empty() || orders.iter().any(|order| order.names(bus, device)));
    fleet.hosts_of(&named.map(|(bus, _)| bus).collect())
}
