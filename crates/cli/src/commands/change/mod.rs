//! `feederwide change`

mod hand_back;
mod report;

use crate::exit::{Exit, bad_input};
use crate::folders;
use crate::scenario::unsupplied_note;
use crate::standing_orders::{check_removal, check_renumbering};
use anyhow::{Context, Result};
use feederwide_client::{Client, ask_all};
use feederwide_grid::{Change, DraftError, Fields};
use feederwide_model::{BusId, DeviceId};
use feederwide_provision::{
    Grouping, Host, Inquiry, NewDevices, Numbering, REGISTER_FILE, Register, Renumbered, Renumberings,
    Request, Update, hosts_in,
};
use feederwide_publish::now_unix_s;
use feederwided::access::Access;
use report::{remarks_on_hosts, report, warnings_of_groups};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case. Its files are changed.
    case: PathBuf,
    /// Also bring the bundles in this folder into line with the case, and say which hosts that affects.
    // Gains a change without provisioning anew: moving load between the substations of MV Oberrhein affected 3 of 12
    // hosts. Off since a case need not have a fleet. Give it whenever it has one. See journal/switching.md.
    #[arg(long, value_name = "DIR")]
    bundles: Option<PathBuf>,
    /// Make this file the fleet's register, and write each bundle's `[devices]` from it. By default that is any
    /// `register.csv` beside the bundles.
    // For its gain and when to give it, see `provision --register` and journal/register.md.
    #[arg(long, value_name = "FILE", requires = "bundles")]
    register: Option<PathBuf>,
    /// These hosts run their newest bundles, or are off until they do. That counts only for those that cannot be asked.
    // Gains moving a device from a host whose API is closed or which is down, so there is no gain to measure. Off since a
    // former host that still runs its old bundle then undoes the new one's writes. Give it only when a refusal names it,
    // and it is true. See journal/register.md.
    #[arg(long, value_name = "HOST", num_args = 1.., requires = "bundles")]
    vouch_for: Vec<String>,
    /// These devices have been seen to on site, so they may be removed although an order caps them, or although they are
    /// `untimed` or have a fallback, and no host shows them handed back.
    // Gains removing one that is silent or was never driven, so there is no gain to measure. Off since nothing would end
    // a setpoint that it still holds. Give it only when a refusal names it, and it is true. See journal/devices-without-timers.md.
    #[arg(long, value_name = "DEVICE", value_delimiter = ',', requires = "bundles")]
    released: Vec<u64>,
    #[command(flatten)]
    access: Access,
    /// Accept a finding that a bus is fed from another phase of its parent, such as `17=2`.
    #[arg(long, value_name = "BUS=PHASE", num_args = 1.., value_parser = of_bus::<u8>)]
    phase: Vec<(BusId, u8)>,
    /// Accept a finding that a transformer gives this many times the recorded voltage, such as `3=1.025`.
    #[arg(long, value_name = "BUS=FACTOR", num_args = 1.., value_parser = of_bus::<f64>)]
    tap: Vec<(BusId, f64)>,
    /// Ignore all that a device measures, as in `17=off`, or believe it again.
    #[arg(long, value_name = "DEVICE=off|on", num_args = 1.., value_parser = on_or_off)]
    sensor: Vec<(u64, bool)>,
    /// Let measurements correct no bus from this one on, as in `0=off` for the tree of source 0, or let them again.
    #[arg(long, value_name = "BUS=off|on", num_args = 1.., value_parser = on_or_off)]
    corrections: Vec<(u64, bool)>,
    /// Open these switches.
    #[arg(long, value_name = "SWITCH", num_args = 1..)]
    open: Vec<u64>,
    /// Close these switches.
    #[arg(long, value_name = "SWITCH", num_args = 1..)]
    close: Vec<u64>,
    /// A row for devices.csv, such as `device=90,bus=7,kind=solar,s_max_kva=10,cost_p=-15,cost_pp=1000,cost_qq=200`.
    #[arg(long, value_name = "ROW", value_parser = fields)]
    add_device: Vec<Fields>,
    /// Add the devices in this table, which has the columns of devices.csv. For the register, add `serial`, `address` and `unit`.
    #[arg(long, value_name = "FILE")]
    add_devices: Option<PathBuf>,
    /// Remove these devices.
    #[arg(long, value_name = "DEVICE", num_args = 1..)]
    remove_device: Vec<u64>,
    /// A row for buses.csv, such as `bus=31,parent=7,r_pu=0.01,x_pu=0.01,v_min_pu=0.95,v_max_pu=1.05`. It goes to its
    /// parent's host, unless `host=HOST[:PORT]` names another, which may be new.
    #[arg(long, value_name = "ROW", value_parser = fields)]
    add_bus: Vec<Fields>,
    /// Remove these buses, which must have no devices and feed no others.
    #[arg(long, value_name = "BUS", num_args = 1..)]
    remove_bus: Vec<u64>,
    /// Give each unrated line with next to no resistance a rating that its current cannot reach. That keeps the
    /// relaxation from wasting reactive power in it.
    // Gains sessions whose cost such a line keeps from being proved: with its 8 reactances rated, the IEEE 8500 applied
    // both sessions, within 0.13% of the optimum. Off since it changes the problem. Turn it on if `check` warns of such
    // lines, or a failure names one. See journal/certificate.md, "Sessions that look exact and are not".
    #[arg(long)]
    rate_reactances: bool,
    /// With standbys: give other hosts the seats that retired hosts have left in their groups. Every host that an earlier
    /// change retired must be switched off for good.
    // Gains back the failure that a group bears less for each vacant seat. That was not measured in sessions. Off since
    // a retired host that is left on can then give a shard two holders. Turn it on once all retired hosts are off for
    // good. See journal/failover-groups.md and journal/bugs/two-hosts-can-believe-in-one-lease.md.
    #[arg(long, requires = "bundles")]
    refill_groups: bool,
    /// With standbys: begin to give the fleet the groups that a new one would get, spread over its zones.
    // Gains groups that outlive an area's outage, in a fleet that has grown, has new zones or is of an earlier release. Off
    // since it takes two rounds of bundles for every host. Turn it on in those cases. See journal/failover-groups.md.
    #[arg(long, requires = "bundles", conflicts_with = "refill_groups")]
    regroup: bool,
    /// With `--regroup`: a list of hosts, as for `provision`, from which those on it take their zones.
    #[arg(long, value_name = "FILE", requires = "regroup")]
    zones: Option<PathBuf>,
    /// Take the old members out of the groups, once every host runs the bundle that `--regroup` wrote.
    #[arg(long, requires = "bundles", conflicts_with_all = ["refill_groups", "regroup"])]
    finish_regroup: bool,
    /// Only check the change, and say which hosts it would affect.
    // Gains a look at a change before it is made, so there is no gain to measure. Off since nothing is then changed.
    // Turn it on to plan a change. No journal entry covers it.
    #[arg(long)]
    dry_run: bool,
    /// Then install the changed bundles on their hosts and reload those, as `deliver` does.
    // Gains the login to each affected host, so there is no gain to measure. Off since it needs the right to log in to
    // them. Give it wherever you have that. See journal/delivery.md.
    #[arg(long, requires = "bundles", conflicts_with = "dry_run")]
    deliver: bool,
    #[command(flatten)]
    delivery: super::deliver::Options,
}

pub fn run(args: &Args) -> Result<Exit> {
    let exit = make(args)?;
    args.bundles.as_ref().filter(|_| args.deliver).map_or(Ok(exit), |bundles| args.delivery.deliver(bundles))
}

fn make(args: &Args) -> Result<Exit> {
    let (mut change, placed) = args.change().map_err(bad_input)?;
    let new_devices = args.add_devices.as_deref().map(NewDevices::read).transpose()?;
    change.add_devices.extend(new_devices.iter().flat_map(NewDevices::for_case));
    let dirs = Vec::from_iter([&*args.case].into_iter().chain(args.bundles.as_deref()));
    let zoned =
        args.zones.as_deref().map(crate::hosts::read).transpose().map_err(bad_input)?.unwrap_or_default();
    let (grouping, mut transaction) = (args.grouping(), None);
    if !args.dry_run {
        let request = format!("{change:?} {placed:?} {grouping:?} {:?} {:?}", args.zones, args.register);
        let is_named = change != Change::default() || grouping != Grouping::Keep || args.register.is_some();
        transaction = folders::begin("change", &request, &dirs)?;
        if transaction.as_ref().is_none_or(|begun| begun.has_finished_another() && !is_named) {
            return Ok(Exit::Success);
        }
    }
    let draft = change.draft(&args.case).map_err(|error| match error {
        DraftError::Input(error) => bad_input(error),
        DraftError::NewDevice { index, ref problem } => {
            match new_devices.as_ref().zip(index.checked_sub(args.add_device.len())) {
                Some((table, index)) => bad_input(table.error(index, problem)),
                None => bad_input(error),
            }
        }
        DraftError::Copy(_) => error.into(),
    })?;
    let (names, mut remarks) = (draft.names(), Vec::from_iter(unsupplied_note(&draft.case)));
    let (mut register, mut update, mut renumberings) = (None, None, Renumberings::default());
    if let Some(dir) = &args.bundles {
        let own = Some(dir.join(REGISTER_FILE)).filter(|path| path.exists());
        register = args
            .register
            .clone()
            .or(own)
            .map(|path| match &new_devices {
                Some(new) => new.add_to(&path, &draft.case, &names),
                None => Register::read(&path, &draft.case, &names),
            })
            .transpose()?;
        let numbering = Numbering::read(dir, &change.remove_devices, register.as_ref()).map_err(bad_input)?;
        let asks = register.is_some() || args.access.is_given() || args.regroup || args.finish_regroup;
        let inquiry = if asks { args.inquire(dir)? } else { Inquiry::default() };
        let removed = change.remove_devices.iter().copied().collect();
        let released = args.released.iter().copied().map(DeviceId).collect();
        let request =
            Request { placed, grouping, zoned, register: register.as_ref(), inquiry, removed, released };
        let planned = Update::plan(&draft.case, dir, &request).map_err(bad_input)?;
        let untimed = planned.devices_to_hand_back().clone();
        args.check_handed_back(untimed, hand_back::UNTIMED, dir)?;
        // A register has each device's bus, so it has been checked for this.
        let exchanged = if register.is_none() {
            numbering.exchanged(&planned, &names, &change.remove_devices)
        } else {
            Vec::new()
        };
        numbering.refuse_renumbered(&names, &exchanged, register.is_some()).map_err(bad_input)?;
        let renumbered = Renumbered::since(dir, &planned.former_serials(), planned.division(), &names)
            .map_err(bad_input)?;
        args.check_orders(dir, &planned, &renumbered, asks).map_err(bad_input)?;
        renumberings = Renumberings::after(dir, &renumbered, planned.division(), &names, now_unix_s() as i64)
            .map_err(bad_input)?;
        args.check_handed_back(
            &planned.removed_with_fallbacks() - &request.released,
            hand_back::FALLBACK,
            dir,
        )?;
        remarks.extend(numbering.warnings(&names, &exchanged));
        remarks.extend(register.iter().flat_map(Register::remarks));
        remarks.extend(remarks_on_hosts(&planned, &request.inquiry));
        remarks.extend(warnings_of_groups(planned.division()));
        remarks.extend(super::provision::warning_of_exposure(planned.division()));
        update = Some(planned);
    }
    if register.is_none() && new_devices.as_ref().is_some_and(NewDevices::needs_register) {
        return Err(bad_input(anyhow::anyhow!(
            "the new devices' addresses need a register: give --bundles, with --register unless the fleet has one"
        )));
    }
    let mut report = report(&draft.case, &change, update.as_ref(), register.is_some());
    if args.dry_run {
        report.push("Nothing was written.".to_owned());
    } else if let (Some(dir), Some(_)) = (&args.bundles, &args.register) {
        report.push(super::provision::describe_register(dir));
    }
    report.extend(remarks);
    if let Some(mut transaction) = transaction {
        let written = draft.write(&transaction.aside(&args.case)?);
        written.with_context(|| format!("writing {}", args.case.display()))?;
        update.iter().try_for_each(|update| update.write(&mut transaction))?;
        if let Some(dir) = &args.bundles {
            let aside = transaction.aside(dir)?;
            Numbering::write(&names, &aside)?;
            renumberings.write(&aside)?;
            register
                .filter(|_| args.register.is_some() || new_devices.is_some())
                .map(|register| register.write(&aside))
                .transpose()?;
        }
        folders::commit(transaction, &report)?;
    } else {
        folders::tell(&report.join("\n"))?;
    }
    // The process ends now, and a large fleet takes seconds to free.
    std::mem::forget(update);
    std::mem::forget(draft);
    Ok(Exit::Success)
}

impl Args {
    fn grouping(&self) -> Grouping {
        match (self.refill_groups, self.regroup, self.finish_regroup) {
            (true, _, _) => Grouping::Refill,
            (_, true, _) => Grouping::Begin,
            (_, _, true) => Grouping::Finish,
            _ => Grouping::Keep,
        }
    }

    /// Those hosts of the bundles in `dir` whose answers nobody can forge, and a client for each.
    fn trusted_hosts(&self, dir: &Path) -> Result<(Vec<String>, Vec<Client>)> {
        let hosts = hosts_in(dir).map_err(bad_input)?.into_iter().filter(|host| !host.is_retired());
        let addresses = Vec::from_iter(hosts.map(|host| host.address));
        let clients = addresses.iter().cloned().zip(self.access.clients(Some(dir), &addresses)?);
        Ok(clients.filter(|(_, client)| client.has_token()).unzip())
    }

    fn check_handed_back(&self, devices: BTreeSet<DeviceId>, harm: &str, dir: &Path) -> Result<()> {
        if devices.is_empty() {
            return Ok(());
        }
        hand_back::check(devices, harm, self.trusted_hosts(dir)?.1).map_err(bad_input)
    }

    /// Refuses an `update` of the bundles in `dir` that takes a device from under an order. Unless it `asks` the hosts, it goes by the log.
    fn check_orders(&self, dir: &Path, update: &Update, renumbered: &Renumbered, asks: bool) -> Result<()> {
        let hosts = || anyhow::Ok(if asks { self.trusted_hosts(dir)?.1 } else { Vec::new() });
        if *renumbered != Renumbered::default() {
            check_renumbering(renumbered, dir, hosts()?)?;
        }
        let mut removed = update.removed_at_buses();
        removed.retain(|(_, device)| !self.released.contains(&device.id.0));
        if removed.is_empty() { Ok(()) } else { check_removal(&removed, dir, hosts()?) }
    }

    /// Asks them which bundles they run.
    fn inquire(&self, dir: &Path) -> Result<Inquiry> {
        let (asked, clients) = self.trusted_hosts(dir)?;
        let answers = ask_all(clients, |client: Client| async move { client.status().await })?;
        let mut inquiry =
            Inquiry { vouched_for: self.vouch_for.iter().cloned().collect(), ..Inquiry::default() };
        for (address, status) in asked.into_iter().zip(answers) {
            status.into_iter().for_each(|status| inquiry.note(&address, status));
        }
        Ok(inquiry)
    }

    /// Also returns the hosts that were named for new buses.
    fn change(&self) -> Result<(Change, BTreeMap<BusId, Host>)> {
        let (mut add_buses, mut placed) = (self.add_bus.clone(), BTreeMap::new());
        for row in &mut add_buses {
            let Some(host) = row.remove("host") else { continue };
            let bus = row.get("bus").and_then(|bus| bus.parse().ok()).context("a new bus needs a number")?;
            placed.insert(BusId(bus), Host::parse(&host).with_context(|| format!("host={host}"))?);
        }
        let change = Change {
            rates_reactances: self.rate_reactances,
            phases: self.phase.clone(),
            taps: self.tap.clone(),
            sensors: self.sensor.iter().map(|&(device, is_on)| (DeviceId(device), is_on)).collect(),
            corrections: self.corrections.iter().map(|&(bus, is_on)| (BusId(bus), is_on)).collect(),
            open: self.open.clone(),
            close: self.close.clone(),
            remove_devices: self.remove_device.iter().copied().map(DeviceId).collect(),
            remove_buses: self.remove_bus.iter().copied().map(BusId).collect(),
            add_buses,
            add_devices: self.add_device.clone(),
        };
        Ok((change, placed))
    }
}

fn on_or_off(text: &str) -> Result<(u64, bool), &'static str> {
    match text.split_once('=').map(|(number, state)| (number.trim().parse(), state.trim())) {
        Some((Ok(number), state @ ("on" | "off"))) => Ok((number, state == "on")),
        _ => Err("expected a number, `=` and `off` or `on`"),
    }
}

fn of_bus<T: std::str::FromStr>(text: &str) -> Result<(BusId, T), &'static str> {
    let parts =
        text.split_once('=').and_then(|(bus, value)| bus.trim().parse().ok().zip(value.trim().parse().ok()));
    parts.map(|(bus, value)| (BusId(bus), value)).ok_or("expected a bus's number, `=` and a number")
}

fn fields(row: &str) -> Result<Fields, String> {
    let field = |text: &str| {
        let (column, value) = text.split_once('=').ok_or(format!("`{text}` is not COLUMN=VALUE"))?;
        Ok((column.trim().to_owned(), value.trim().to_owned()))
    };
    row.split(',').map(field).collect()
}
