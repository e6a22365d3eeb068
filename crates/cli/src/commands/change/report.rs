//! What `change` tells its operator.

use feederwide_grid::{Case, Change, Switch};
use feederwide_model::{Device, KW_PER_MW};
use feederwide_provision::{Division, Effect, Host, Inquiry, Update};

pub fn report(case: &Case, change: &Change, update: Option<&Update>, has_register: bool) -> Vec<String> {
    let network = case.network();
    let (buses, devices) = (network.sites().len(), network.devices().len());
    let depth = network.trees().iter().map(|tree| tree.depth).max().unwrap_or(0);
    let mut lines = vec![format!(
        "The network is radial, with {buses} buses and {devices} devices, and is {depth} hops deep."
    )];
    if let Some(update) = update {
        let hosts = update.division().hosts().iter().filter(|host| !host.is_retired()).count();
        let retired = update.effects().filter(|(_, effect)| matches!(effect, Effect::Retired(_))).count();
        lines.push(format!("{} of {} hosts are affected.", update.effects().count(), hosts + retired));
        lines.extend(
            update.effects().map(|(name, effect)| format!("  {name}: {}", describe(effect, has_register))),
        );
        lines.extend(update.new_timers().map(|[was, is]| {
            format!(
                "The timers change: revert_s from {} to {}, and write_delay_s from {} to {}.",
                was.revert_s, is.revert_s, was.write_delay_s, is.write_delay_s
            )
        }));
        let (mut removed, seen_to) = (update.removed_devices(), update.removed_with_fallbacks());
        removed.retain(|device| !seen_to.contains(&device.id));
        lines.extend(removed.into_iter().filter_map(describe_fallback));
    }
    lines.extend(order_of_switching(case, change, update));
    lines
}

/// A real switch that closes before either of its ends has let go of its setpoints could join two sessions.
///
/// The case may have been changed by hand, or earlier and without its bundles, so those say which switches close too.
fn order_of_switching(case: &Case, change: &Change, update: Option<&Update>) -> Vec<String> {
    let is_closing = |switch: &&Switch| {
        change.close.contains(&switch.id)
            || (switch.is_closed && update.is_some_and(|update| update.is_new_line(switch.ends)))
    };
    let mut lines = Vec::new();
    for &Switch { id, ends: ends @ [a, b], .. } in case.switches().iter().filter(is_closing) {
        lines.push(format!(
            "Do not close the real switch {id} yet. Reload the hosts first, and wait until bus {a} or bus {b} shows \
             `local_control`, with all its devices `released`."
        ));
        // Neither end can catch up while the host of one is off, and that may restore its setpoints as it gets power.
        let dark = ends.into_iter().filter(|&bus| update.is_some_and(|update| update.is_new_bus(bus)));
        lines.extend(dark.map(|bus| {
            format!(
                "  If the host of bus {bus} has no power, neither may show `local_control`. Close the switch then once all \
                 devices at the other end are `released`, which takes about `revert_s` after the reload."
            )
        }));
        let shrunk = ends.into_iter().filter(|&bus| update.is_some_and(|update| update.shrinks(bus)));
        lines.extend(shrunk.map(|bus| {
            format!("  Bus {bus} does not show the device that it loses, so give that twice `revert_s` to drop its setpoint.")
        }));
    }
    // An import may have no switches, and then shows a transfer only by its lines.
    for site in case.sites().iter().filter(|_| case.switches().is_empty()) {
        let Some(ends @ [a, b]) = site.parent_port().map(|port| [site.neighbours[port], site.bus]) else {
            continue;
        };
        if update
            .is_some_and(|update| update.is_new_line(ends) && !ends.iter().any(|&bus| update.is_new_bus(bus)))
        {
            lines.push(format!(
                "Do not close the real line from bus {a} to bus {b} yet. Reload the hosts first, and wait until one of them \
                 shows `local_control`, with all its devices `released`."
            ));
        }
    }
    if !(change.open.is_empty() && lines.is_empty()) {
        lines.push("Publish no session until the real switches are as the case says.".to_owned());
    }
    lines
}

/// For one that the bundles do not drive. Its host's own settings still may.
fn describe_fallback(device: &Device) -> Option<String> {
    let cap = device.fallback_mw.map(|cap_mw| format!("cap of {} kW", (cap_mw * KW_PER_MW) as f32));
    let kept =
        Vec::from_iter(cap.into_iter().chain(device.has_curve().then(|| "curve".to_owned()))).join(" and ");
    (!kept.is_empty()).then(|| {
        format!(
            "Device {} keeps its fallback {kept} for good. To end that, clear its `fallback_kw` and `control` in a change \
             before the one that removes it, or reset it on site.",
            device.id
        )
    })
}

pub fn remarks_on_hosts(update: &Update, inquiry: &Inquiry) -> Vec<String> {
    let list = |hosts: &mut dyn Iterator<Item = &Host>| {
        Some(Vec::from_iter(hosts.map(|host| host.name.as_str())).join(" ")).filter(|names| !names.is_empty())
    };
    let overtaken = list(&mut update.overtaken()).map(|names| {
        format!(
            "warning: these bundles are older than those that are running, as if from a backup. So all buses of these hosts \
             count as changed: {names}. See that the case and any register are as the network is."
        )
    });
    let lagging = list(&mut update.lagging(inquiry))
        .map(|names| format!("note: an earlier change is still to be installed on {names}."));
    let edited = list(&mut update.edited()).map(|names| {
        format!("warning: the register replaces a [devices] table that was edited by hand, in: {names}.")
    });
    overtaken.into_iter().chain(edited).chain(lagging).collect()
}

pub fn warnings_of_groups(division: &Division) -> Vec<String> {
    let mut lines = Vec::new();
    let (stranded, vacancies) = (Vec::from_iter(division.stranded()), division.groups_with_vacancies());
    if let Some(first) = stranded.first() {
        lines.push(format!(
            "warning: if the hosts whose buses have no supply lose power, {} others lose the majority of their groups, \
             such as {}. Their trees then commit nothing.",
            stranded.len(),
            first.name
        ));
    }
    if let joint @ 1.. = division.joint_groups() {
        lines.push(format!(
            "note: {joint} groups have both their old members and their new ones. Once every host runs its new bundle, run \
             `change` with --finish-regroup."
        ));
    }
    if vacancies > 0 {
        lines.push(format!(
            "note: {vacancies} groups have a vacant seat, and bear fewer failures. Once the retired hosts are off for \
             good, run `change` with --refill-groups."
        ));
    }
    lines
}

fn describe(effect: &Effect, has_register: bool) -> String {
    match effect {
        Effect::Changed(buses) => {
            let buses: String = buses.iter().map(|bus| format!(" {bus}")).collect();
            let which = if buses.is_empty() { buses } else { format!(" (buses{buses})") };
            let settings = if has_register { "node.toml, " } else { "" };
            format!("install its {settings}sites.json and keys, and reload{which}")
        }
        Effect::New if has_register => "is new; install its bundle".to_owned(),
        Effect::New => {
            "is new; give it a driver in [devices] if the others have one, and install its bundle".to_owned()
        }
        Effect::Retired(kept_as) => {
            format!("has no bus left; switch it off. Its folder is kept as {kept_as}")
        }
    }
}
