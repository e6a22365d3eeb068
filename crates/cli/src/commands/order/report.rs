//! Who has an order, and who has complied.

use anyhow::{Context, Result};
use feederwide_node::orders::{Action, Compliance, DeviceCompliance, Order};
use feederwide_publish::orders::{Audit, Finding, Standing};
use feederwide_publish::{Fleet, now_unix_s};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// Of the hosts or devices with one fault, this many are named.
const NAMED_MAX: usize = 12;

/// A closed terminal must not stop an order.
pub fn announce(order: &Order) {
    let _ = say!("{}", describe(order));
}

fn describe(order: &Order) -> String {
    let Order { number, action, kw, percent, buses, devices, kind, until_unix_s, reason, .. } = order;
    if order.is_lifted {
        return format!("Order {number} is lifted.");
    }
    let kind = kind.map(|kind| format!("{} ", <&str>::from(kind))).unwrap_or_default();
    let whom = match (devices, buses) {
        (Some(devices), _) => format!("{kind}device {}", list(devices)),
        (None, Some(buses)) => format!("each {kind}device at {} buses", buses.len()),
        (None, None) => format!("each {kind}device of the fleet"),
    };
    let level = kw.map_or(format!("{}% of its rating", percent.unwrap_or_default()), |kw| format!("{kw} kW"));
    let what = match action {
        Action::CapExport => format!("caps the export of {whom} at {level}"),
        Action::CapImport => format!("caps the import of {whom} at {level}"),
        Action::HandBack => format!("hands back {whom}"),
    };
    let end = until_unix_s
        .map_or("until it is lifted".to_owned(), |until| format!("for {:.0} s", until - now_unix_s()));
    format!("Order {number} {what}, {end}. {reason}").trim_end().to_owned()
}

fn list(all: impl IntoIterator<Item = impl ToString>) -> String {
    let mut names = Vec::from_iter(all.into_iter().map(|one| one.to_string()));
    if names.len() > NAMED_MAX {
        let others = names.drain(NAMED_MAX..).count();
        names.push(format!("and {others} more"));
    }
    names.join(", ")
}

/// `known` are the orders of the book.
pub fn print(fleet: &Fleet, standing: &Standing, audit: &Audit, known: &[Order]) -> std::io::Result<()> {
    let names = Vec::from_iter(fleet.names());
    let answers =
        Vec::from_iter(audit.hosts.iter().filter_map(|&host| Some((names[host], standing.report(host)?))));
    say!("{} of {} hosts have answered.", answers.len(), audit.hosts.len())?;
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for &finding in &audit.findings {
        let (words, whom) = explain(finding, &names);
        found.entry(words).or_default().push(whom);
    }
    found.into_iter().try_for_each(|(words, all)| say!("  {}", words.replace('_', &list(all))))?;
    let errors = audit.hosts.iter().filter_map(|&host| Some((names[host], standing.problem(host)?)));
    let errors = standing.broker_problem.iter().map(|problem| ("the broker", problem)).chain(errors);
    errors.take(NAMED_MAX).try_for_each(|(who, error)| say!("  {who}: {error}"))?;
    let mut shown = BTreeSet::from_iter(answers.iter().flat_map(|(_, report)| report.in_force()));
    for (name, lost) in answers.iter().filter_map(|(name, report)| Some((name, report.lost()?))) {
        shown.remove(&lost.number);
        let trace = match lost.devices.len() {
            0 => "it cannot open the copy that other hosts keep".to_owned(),
            _ => format!(
                "device {} keeps a cap that no order explains, and is left at it",
                list(&lost.devices)
            ),
        };
        say!(
            "Order {} stands for what {name} has lost with its disk: {trace}. Give anew any order that is missing. Then lift this one, if it is still listed.",
            lost.number
        )?;
    }
    for number in shown.difference(&known.iter().map(|order| order.number).collect()) {
        say!("Order {number} was given from elsewhere. The hosts' logs say what it is.")?;
    }
    print_devices(&Vec::from_iter(audit.devices.values().map(|(_, device)| device)))?;
    let alone = Vec::from_iter(answers.iter().filter(|(_, it)| it.is_only_copy).map(|(name, _)| name));
    if !alone.is_empty() {
        say!(
            "No other host keeps the orders of {}. After the loss of such a disk, run `feederwide order status`.",
            list(alone)
        )?;
    }
    Ok(())
}

/// Words with a gap, and what goes there.
fn explain(finding: Finding, names: &[&str]) -> (&'static str, String) {
    match finding {
        Finding::Silent(host) => ("no answer from _", names[host].into()),
        Finding::Unconfirmed(host) => ("not all is confirmed by _", names[host].into()),
        Finding::OtherNetwork(host) => (
            "the roster is of another network than the bundle of _, so devices may be missed. Install the newest of each",
            names[host].into(),
        ),
        Finding::Outlived(host, number) => {
            ("ended, but still in force: _", format!("order {number} at {}", names[host]))
        }
        Finding::Lacking(host, number) => (
            "given from elsewhere, and missed or lifted: _. If it is to stand, give it anew. Then lift that one",
            format!("order {number} at {}", names[host]),
        ),
        Finding::Lost(host) => ("orders may have been lost by _", names[host].into()),
        Finding::Missed(device) => (
            "no host has device _ under all its orders. Check its host's bundle and the clocks",
            device.to_string(),
        ),
        Finding::Unheld(number) => (
            "order _ holds for none of these hosts' devices. It may have been lifted from elsewhere",
            number.to_string(),
        ),
        Finding::LiftedElsewhere(number) => (
            "order _ may have been lifted from elsewhere, since a host has its lifting. Lift it here too, or give it anew",
            number.to_string(),
        ),
    }
}

fn print_devices(devices: &[&DeviceCompliance]) -> std::io::Result<()> {
    if devices.is_empty() {
        return say!("They have no device under such an order.");
    }
    let with =
        |wanted| Vec::from_iter(devices.iter().filter(|one| one.compliance == wanted).map(|one| one.device));
    say!("{} of {} devices have complied.", with(Compliance::Complied).len(), devices.len())?;
    for (compliance, words) in [
        (Compliance::Unmeasured, "have taken the cap, and cannot measure"),
        (Compliance::Exceeding, "have taken the cap, and are measured beyond it"),
        (Compliance::Unreachable, "do not answer, or refuse it"),
        (Compliance::Pending, "have yet to take it, or to measure under it"),
        (Compliance::NotDriven, "are driven under it by no host that has answered"),
    ] {
        let found = with(compliance);
        if !found.is_empty() {
            say!("  {} {words}: {}", found.len(), list(&found))?;
        }
    }
    match devices.iter().filter(|one| one.compliance >= Compliance::Exceeding && !one.is_lasting).count() {
        0 => Ok(()),
        count => say!("{count} devices keep the cap only while a host reaches them."),
    }
}

pub fn write(fleet: &Fleet, audit: &Audit, path: &Path) -> Result<()> {
    let names = Vec::from_iter(fleet.names());
    let mut table = csv::Writer::from_path(path).with_context(|| path.display().to_string())?;
    table.write_record(["device", "bus", "host", "orders", "compliance", "p_kw", "is_lasting"])?;
    for (host, DeviceCompliance { device, bus, orders, compliance, p_kw, is_lasting, .. }) in
        audit.devices.values()
    {
        let orders = Vec::from_iter(orders.iter().map(u64::to_string)).join(" ");
        table.serialize((device, bus, names[*host], orders, compliance, p_kw, is_lasting))?;
    }
    Ok(table.flush()?)
}
