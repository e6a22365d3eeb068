//! What the HTTP API says of a node and its buses.

use crate::devices::{DeviceState, DeviceStatus};
use crate::{StoreCounters, WireCounters};
use feederwide_controller::{Applied, EventKind, Exceeded, HoldUp, Measured, Phase, Status};
use feederwide_failover::{Seating, Status as FailoverStatus};
use feederwide_model::{
    BusId, DeviceId, DeviceKind, Epoch, Ground, HostId, KW_PER_MW, Session, Site, Violation,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::ops::{Add, Deref, RangeInclusive};

/// A node at a glance. Its size does not depend on the number of buses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// The version of its program.
    pub version: String,
    /// The commit that the program was built from.
    pub commit: String,
    /// The version of the datagrams that it speaks.
    pub wire_version: u8,
    /// The version of the store that it reads and writes.
    pub store_version: u32,
    /// The change of the fleet that its bundle is from, or 0. Older releases do not say.
    pub bundle_revision: Option<u64>,
    /// The [digest](crate::Bundle::digest) of the bundle that it runs. Older releases do not say.
    pub bundle_digest: Option<String>,
    /// The version of its own shard's group, if it has one. Likewise.
    pub group_seating: Option<Seating>,
    /// The other members of its groups. Likewise.
    pub group_hosts: Option<BTreeSet<HostId>>,
    /// The buses that it is the home of. Likewise.
    pub own_buses: Option<Vec<BusId>>,
    /// With standbys, the change that last altered each of its shards, by their homes.
    #[serde(default)]
    pub shard_revisions: BTreeMap<HostId, u64>,
    /// The longest timers that its devices may have been given. Likewise.
    pub longest_timers: Option<crate::Timers>,
    /// The time since it started.
    pub uptime_s: f64,
    /// Whether every bus has found the centre of its tree and caught up with its neighbours, and no former copy of the
    /// node can still be writing to its devices.
    pub ready: bool,
    /// Whether it has been emptied for maintenance.
    #[serde(default)]
    pub drain: DrainState,
    /// The epoch of its controllers. Of two copies of a node, the neighbours accept the one with the higher.
    pub epoch: Epoch,
    /// Whether a second copy of this node has been running at the same time as this process.
    pub has_seen_second_copy: bool,
    /// The newest session of which any of its buses has a forecast.
    pub session: Session,
    /// The newest session of which all of them have one.
    pub oldest_session: Session,
    /// The least, over its buses, of the newest session for which each holds a provisional forecast.
    pub provisional_session: Session,
    /// At how many buses the setpoints in force rest on a provisional forecast.
    pub provisional_buses: usize,
    /// How many of its buses are in each phase.
    pub phases: BTreeMap<Phase, usize>,
    /// How many of its real devices are in each state.
    pub devices: BTreeMap<DeviceState, usize>,
    /// How many devices the setpoints in force leave out.
    pub left_out_devices: usize,
    /// For how many of those the limits are proved only at an assumed point.
    #[serde(default)]
    pub assumed_devices: usize,
    /// The limits that a left-out device may break, if it does not do what is expected of it.
    #[serde(default)]
    pub exposed_limits: usize,
    /// How many of the devices that it drives are under an operator's order.
    #[serde(default)]
    pub ordered_devices: usize,
    /// Those of them that are not known to have taken it, or are measured beyond it.
    #[serde(default)]
    pub noncompliant_devices: usize,
    /// At how many buses the newest proof does not describe what the devices do.
    pub proof_void_buses: usize,
    /// At how many buses a voltage or a current is measured beyond its limit.
    #[serde(default)]
    pub beyond_limit_buses: usize,
    /// How many buses apply setpoints that are proved safe, at an unproved cost.
    pub unproved_buses: usize,
    /// How many limits the setpoints in force are declared to exceed.
    #[serde(default)]
    pub exceeded_limits: usize,
    /// How many link ends do not hear their neighbour.
    pub links_down: usize,
    /// Why no forecast can come from its broker, if it has one and none can.
    pub broker_problem: Option<String>,
    /// By how much its wall clock is ahead of most of its tree's, once that is known. Less than 3 s shows as 0.
    pub clock_error_s: Option<f64>,
    /// How often its buses have reported each step of a session in this incarnation.
    pub events: BTreeMap<EventKind, u64>,
    /// Why some bus's session failed or is in doubt.
    pub reason: Option<String>,
    /// With standbys: who runs the shards of its groups, and which hosts are down.
    pub failover: Option<FailoverStatus>,
    /// Its traffic.
    pub datagrams: WireCounters,
    /// Whether its modem has been too slow for that. Older releases do not say.
    #[serde(default)]
    pub uplink: feederwide_host::UplinkStatus,
    /// Whether its writes become durable within 3 s. If not, it hands its buses to a standby.
    pub has_working_disk: bool,
    /// Its disk.
    pub store: StoreCounters,
}

/// How far a host has been emptied for maintenance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    /// Not at all.
    #[default]
    InService,
    /// Some bus or device still needs it.
    Draining,
    /// It may be stopped.
    Drained,
}

impl NodeStatus {
    /// The hosts whose buses it runs in their place.
    pub fn stands_in_for(&self) -> Vec<HostId> {
        self.failover.iter().flat_map(FailoverStatus::standing_in).map(|shard| shard.home).collect()
    }

    /// The host that runs the buses of `home`, as far as it knows.
    pub fn holder_of(&self, home: HostId) -> Option<HostId> {
        self.failover.as_ref()?.shards.iter().find(|shard| shard.home == home)?.holder
    }
}

/// One bus in full.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BusStatus {
    /// What its controller says. If that gives no `reason`, and the proof is void, the `reason` says so.
    #[serde(flatten)]
    pub controller: Status,
    /// Why the newest proof does not describe what its devices do. The limits may be broken meanwhile, anywhere in
    /// its tree.
    pub proof_void: Option<String>,
    /// The voltage or current that its meter or a device measures beyond a limit.
    #[serde(default)]
    pub beyond_limit: Option<String>,
    /// How much of the newest forecast's sun is above what its solar inverters are told, while they have setpoints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub curtailed_kw: Option<f64>,
    /// Its real devices.
    pub devices: Vec<DeviceStatus>,
    /// Whether its links, setpoints, limits and measurements were left out, for want of a token.
    #[serde(default, skip_serializing)]
    pub is_withheld: bool,
}

impl Deref for BusStatus {
    type Target = Status;

    fn deref(&self) -> &Status {
        &self.controller
    }
}

impl BusStatus {
    /// From what a site's controller says, and what its supervisor says of the `devices`, if it has one.
    pub fn new(site: &Site, controller: Status, devices: Vec<DeviceStatus>) -> Self {
        let beyond_limit = beyond_limit(site, Some(1.0), controller.measured, &devices);
        let mut status = Self {
            controller,
            proof_void: None,
            beyond_limit,
            curtailed_kw: None,
            devices,
            is_withheld: false,
        };
        let solar =
            zip(&site.devices, &status.preferred_mw).filter(|(device, _)| device.kind == DeviceKind::Solar);
        let curtailed =
            solar.filter_map(|(device, sun_mw)| Some(sun_mw * KW_PER_MW - status.told_kw(device.id)?));
        status.curtailed_kw = curtailed.map(|kw| kw.max(0.0)).reduce(f64::add);

        let hold_up = status.held_up_by.filter(|_| site.equipment().next().is_some());
        let deviation = status.devices.iter().find_map(|device| match status.committed() {
            Some(applied) => deviation(applied, device),
            // A stepper stands somewhere whether or not it got its order, so what is found shows nothing.
            None if site.steppers().iter().any(|stepper| stepper.id == device.device) => {
                let why = || format!("it does not know the committed position of device {}", device.device);
                // After a restart, the commit that it awaits may not be the tree's newest.
                let saving = status.awaiting.as_ref().filter(|_| status.has_ordered);
                let shown = saving.map_or_else(|| Some(why()), |part| deviation(part, device));
                shown.filter(|_| status.lacks_setpoints)
            }
            None => deviation_from_found(device, status.lacks_setpoints),
        });
        status.proof_void = hold_up.map(|hold_up| hold_up.to_string()).or(deviation);
        if let Some(why) = &status.proof_void {
            status.controller.reason.get_or_insert(format!("the proof is void at bus {}: {why}", site.bus));
        }
        status
    }

    /// The same at a site whose voltages are `referral` times the real ones, if that is known.
    pub(crate) fn referred(self, site: &Site, referral: Option<f64>) -> Self {
        Self { beyond_limit: beyond_limit(site, referral, self.measured, &self.devices), ..self }
    }

    /// The limits that the commit in force exceeds or leaves exposed, in words, if there are any.
    pub fn exceeded(&self) -> Option<String> {
        let words = |one: &Exceeded| format!("{:#}", Violation::new(self.bus, one.limit, one.excess));
        let Applied { exceeded, exposed, .. } = self.newest_part()?;
        let exposed =
            exposed.iter().map(|one| words(one) + " if left-out devices do not do what is expected");
        let all: Vec<_> = exceeded.iter().map(words).chain(exposed).collect();
        (!all.is_empty()).then(|| all.join("; "))
    }

    /// Whether its newest forecast says what is available at this time.
    pub(crate) fn has_fresh_forecast(&self, unix_s: f64) -> bool {
        FRESH_AGES_S.contains(&(unix_s - self.forecast_ids.0.issued_ms() as f64 / 1e3))
    }

    /// The real power that a device is held to, or under, by a setpoint that it follows, or by shedding.
    pub(crate) fn told_kw(&self, device: DeviceId) -> Option<f64> {
        let told = self.applied.as_ref()?.setpoints.iter().find(|told| told.device == device)?;
        let real = self.devices.iter().find(|status| status.device == device);
        let is_followed = real.is_none_or(|real| real.state == DeviceState::Following);
        is_followed.then(|| real.and_then(|real| real.shed_kw).or(told.cap_kw).unwrap_or(told.p_kw))
    }
}

/// Those of a forecast, whose client's clock may be a little ahead.
const FRESH_AGES_S: RangeInclusive<f64> = -30.0..=900.0;

/// The optimum lies on the limits, so a measurement counts only if it is this far beyond one.
const VOLTAGE_ALLOWANCE_PU: f64 = 0.003;
const CURRENT_ALLOWANCE_SHARE: f64 = 0.01;

/// Any other voltage is that of a device which is disconnected, or whose nominal one is off by a factor of √3.
const CONNECTED_PU: RangeInclusive<f64> = 0.65..=1.5;

/// Says so if the bus's meter or one of its devices measures a limit to be broken. A source has no limits.
///
/// A meter gives the case's voltage, and a device the real one. Without a `referral`, the middle of the band may be that.
fn beyond_limit(
    site: &Site,
    referral: Option<f64>,
    meter: Option<Measured>,
    devices: &[DeviceStatus],
) -> Option<String> {
    site.line?;
    // The room for loads that jump is there to be used.
    let room = site
        .jumps
        .as_ref()
        .map_or([0.0; 2], |jumps| jumps.pushes_pu.map(|push| (1.0 + jumps.headroom) * push));
    let band @ [low, high] = [site.v_min_pu - room[0], site.v_max_pu + room[1]];
    let [one, other] = referral.map_or([1.0, (low + high) / 2.0], |referral| [referral; 2]);
    let real_band = [low / one.max(other), high / one.min(other)];
    let of_voltage = |v_pu: f64, [low, high]: [f64; 2]| {
        let limit = v_pu.max(low).min(high);
        let is_beyond = (v_pu - limit).abs() > VOLTAGE_ALLOWANCE_PU;
        is_beyond.then(|| format!("measures a voltage of {v_pu:.3} pu, where the limit is {limit:.3}"))
    };
    let overload =
        meter.and_then(|meter| meter.loading_share).filter(|&share| share > 1.0 + CURRENT_ALLOWANCE_SHARE);
    let current =
        overload.map(|share| format!("its meter measures a current of {:.0}% of the rating", 100.0 * share));
    let mut phases = meter.into_iter().flat_map(|meter| meter.v_range_pu.unwrap_or([meter.v_pu; 2]));
    let voltage =
        phases.find_map(|v_pu| Some(format!("its meter {}", of_voltage(v_pu, band)?))).or_else(|| {
            devices.iter().find_map(|status| {
                Some(format!(
                    "device {} {}",
                    status.device,
                    of_voltage(status.v_pu.filter(|v_pu| CONNECTED_PU.contains(v_pu))?, real_band)?
                ))
            })
        });
    voltage.into_iter().chain(current).reduce(|voltage, current| format!("{voltage}, and {current}"))
}

/// The time that a device has to take its order, and a regulator to get to its position, before that is shown.
const TAKING_S: f64 = 5.0;
const MOVING_S: f64 = 30.0;

/// Says so if a device is not known to do what the proof of these setpoints counts on.
fn deviation(applied: &Applied, status: &DeviceStatus) -> Option<String> {
    let DeviceStatus { device, state, position, problem, .. } = status;
    if let Some(&[low, high]) = applied.position_ranges.get(&device.to_string()) {
        let beyond = position.filter(|at| !(low..=high).contains(at));
        beyond.map(|at| format!("device {device} is in position {at}, and the proof is for {low} to {high}"))
    } else if let Some(&committed) = applied.positions.get(&device.to_string()) {
        let is_moving = *state == DeviceState::Unconfirmed && problem.is_none() && applied.age_s < MOVING_S;
        (*position != Some(committed) && !is_moving)
            .then(|| format!("device {device} has not been found in position {committed}"))
            .or_else(|| {
                (applied.unsure_positions.contains(device)).then(|| {
                    format!("device {device} has not shown a step, and may not be in position {committed}")
                })
            })
    } else if applied.limits.iter().any(|limits| limits.device == *device) {
        // The proof holds the limits that its client keeps until its next poll, and the floors of one that was silent.
        let is_capped = applied.limits.iter().any(|it| it.device == *device && it.reason == Ground::Capped);
        (problem.as_ref().filter(|_| !is_capped))
            .map(|why| format!("connection {device} may not be keeping its limits: {why}"))
            .or_else(|| {
                status
                    .order
                    .filter(|order| order.overrides_setpoint)
                    .map(|_| format!("an order has lowered the limits of connection {device}"))
            })
            .or_else(|| {
                applied.assumed.contains(device).then(|| {
                    format!("the limits are proved only for what connection {device} is assumed to do")
                })
            })
    } else if applied.left_out.contains(device) {
        (applied.unsure_caps.contains(device))
            .then(|| format!("device {device} is left out, and may keep another cap or limit than the proof assumes"))
            .or_else(|| {
                (applied.assumed.contains(device)).then(|| {
                    format!("device {device} is left out, and the limits are proved only for what it is assumed to do")
                })
            })
    } else if status.order.is_some_and(|order| order.overrides_setpoint) {
        Some(format!("an order keeps device {device} from its setpoint"))
    } else {
        let is_late = *state != DeviceState::Following && applied.age_s >= TAKING_S;
        let why = problem.as_deref().or(is_late.then_some("it has not taken that yet"))?;
        Some(format!("device {device} may not be following its setpoint: {why}"))
    }
}

/// The same at a bus that does not know its setpoints, but keeps up those that it has found.
fn deviation_from_found(status: &DeviceStatus, lacks_setpoints: bool) -> Option<String> {
    let DeviceStatus { device, state, problem, was_found_following, .. } = status;
    let has_none = matches!(state, DeviceState::Released | DeviceState::Lapsed);
    if has_none && lacks_setpoints {
        return Some(HoldUp::UnknownSetpoints.to_string());
    }
    let why = problem.as_deref().or((*state != DeviceState::Following).then_some("it has dropped that"));
    why.filter(|_| *was_found_following || (lacks_setpoints && problem.is_some()))
        .map(|why| format!("device {device} may not be following its setpoint: {why}"))
}

/// The sums and the extremes over some buses. Each is absent if none of them has such a figure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Powers {
    /// What the setpoints in force plan for the devices to inject.
    pub planned_kw: Option<f64>,
    /// What those that measure do inject.
    pub measured_kw: Option<f64>,
    /// See [`BusStatus::curtailed_kw`].
    pub curtailed_kw: Option<f64>,
    /// How many inverters an overloaded line holds down.
    pub shedding_devices: usize,
    /// Of the meters and the devices.
    pub lowest_v_pu: Option<f64>,
    /// Likewise.
    pub highest_v_pu: Option<f64>,
    /// Of the metered lines that have ratings.
    pub highest_loading_share: Option<f64>,
}

impl Powers {
    /// Of these buses.
    pub fn of<'a>(buses: impl IntoIterator<Item = &'a BusStatus> + Clone) -> Self {
        let buses = || buses.clone().into_iter();
        let (devices, meters) =
            (|| buses().flat_map(|bus| &bus.devices), || buses().flat_map(|bus| bus.measured));
        let voltages = || devices().flat_map(|device| device.v_pu).chain(meters().map(|meter| meter.v_pu));
        let setpoints = buses().flat_map(|bus| &bus.applied).flat_map(|applied| &applied.setpoints);
        Self {
            planned_kw: setpoints.map(|told| told.p_kw).reduce(f64::add),
            measured_kw: devices().flat_map(|device| device.p_kw).reduce(f64::add),
            curtailed_kw: buses().flat_map(|bus| bus.curtailed_kw).reduce(f64::add),
            shedding_devices: devices()
                .filter(|device| device.shed_kw.is_some() && device.order.is_none())
                .count(),
            lowest_v_pu: voltages().reduce(f64::min),
            highest_v_pu: voltages().reduce(f64::max),
            highest_loading_share: meters().flat_map(|meter| meter.loading_share).reduce(f64::max),
        }
    }
}

/// A part in the commit of session 1, with these further `fields`.
#[cfg(test)]
pub(crate) fn applied_with(mut fields: serde_json::Value) -> Option<Applied> {
    let mut all = serde_json::json!({"session": 1, "age_s": 1, "is_provisional": false, "is_unproved": false, "left_out": []});
    all.as_object_mut()?.append(fields.as_object_mut()?);
    serde_json::from_value(all).unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{BusId, Jumps, Line};

    #[test]
    fn a_device_s_voltage_is_held_against_the_real_band() {
        let line = Some(Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: None });
        let site = |[v_min_pu, v_max_pu]: [f64; 2]| Site { line, v_min_pu, v_max_pu, ..Site::new(BusId(1)) };
        let are_beyond = |site: &Site, referral| {
            let device = |v_pu| [DeviceStatus { v_pu: Some(v_pu), ..Default::default() }];
            [0.94, 0.955, 1.045, 1.09, 1.12]
                .map(|v_pu| beyond_limit(site, referral, None, &device(v_pu)).is_some())
        };
        let (real, behind_a_tap) = ([true, false, false, true, true], site([0.9975, 1.1025]));
        assert_eq!(are_beyond(&behind_a_tap, Some(1.05)), real);
        assert_eq!(are_beyond(&behind_a_tap, None), [true, false, false, false, true]);
        assert_eq!(are_beyond(&site([0.95, 1.05]), None), real);
        let jumps =
            Jumps { peaks: None, own_mva: 0.0, pushes_pu: [0.005; 2], headroom: 1.0, current_pu: 0.0 };
        assert_eq!(are_beyond(&Site { jumps: Some(Box::new(jumps)), ..site([0.96, 1.04]) }, Some(1.0)), real);
    }

    #[test]
    fn a_measurement_is_beyond_a_limit_unless_it_is_near_it_or_of_a_disconnected_device() {
        let line = Some(Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: Some(1.0) });
        let site = Site { line, v_min_pu: 0.95, v_max_pu: 1.05, ..Site::new(BusId(1)) };
        let of_device = |v_pu| {
            beyond_limit(&site, Some(1.0), None, &[DeviceStatus { v_pu: Some(v_pu), ..Default::default() }])
        };
        assert_eq!([0.0, 0.58, 0.948, 1.052].map(of_device), [None, None, None, None]);
        assert_eq!(
            of_device(1.12).unwrap(),
            "device 0 measures a voltage of 1.120 pu, where the limit is 1.050"
        );
        let of_meter = |v_pu, i_pu| {
            beyond_limit(
                &site,
                Some(1.0),
                Some(Measured { v_pu, v_range_pu: None, i_pu, p_kw: 0.0, loading_share: Some(i_pu) }),
                &[],
            )
        };
        assert_eq!(of_meter(1.0, 1.005), None);
        assert!(
            of_meter(0.94, 0.5).unwrap().contains("0.940 pu") && of_meter(1.0, 1.2).unwrap().contains("120%")
        );
    }

    #[test]
    fn each_phase_of_a_meter_is_held_to_the_limits() {
        let line = Some(feederwide_model::Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: None });
        let site = Site { line, v_min_pu: 0.95, v_max_pu: 1.05, ..Site::new(feederwide_model::BusId(1)) };
        let is_beyond = |range| {
            let meter =
                Measured { v_pu: 1.0, v_range_pu: Some(range), i_pu: 0.0, p_kw: 0.0, loading_share: None };
            beyond_limit(&site, None, Some(meter), &[]).is_some()
        };
        assert_eq!([[0.96, 1.04], [0.96, 1.08], [0.0, 1.0]].map(is_beyond), [false, true, true]);
    }

    #[test]
    fn a_setpoint_that_was_only_found_voids_the_proof_once_it_is_not_followed() {
        let is_void = |state, problem: Option<&str>, was_found_following| {
            let problem = problem.map(String::from);
            let status = DeviceStatus { state, problem, was_found_following, ..DeviceStatus::default() };
            deviation_from_found(&status, false).is_some()
        };
        assert!(
            is_void(DeviceState::Released, None, true)
                && is_void(DeviceState::Following, Some("a trip"), true)
        );
        assert!(
            !is_void(DeviceState::Following, None, true)
                && !is_void(DeviceState::Lapsed, Some("lost"), false)
        );
    }

    #[test]
    fn a_commit_that_a_bus_cannot_apply_is_void_if_a_device_has_no_setpoint() {
        let is_void = |state, lacks_setpoints| {
            deviation_from_found(&DeviceStatus { state, ..DeviceStatus::default() }, lacks_setpoints)
                .is_some()
        };
        assert!(is_void(DeviceState::Released, true));
        assert!(!is_void(DeviceState::Following, true) && !is_void(DeviceState::Released, false));
    }

    #[test]
    fn and_if_a_device_does_not_answer_although_its_timer_may_still_run() {
        let is_void = |problem: Option<&str>, lacks_setpoints| {
            let status = DeviceStatus { problem: problem.map(String::from), ..DeviceStatus::default() };
            deviation_from_found(&status, lacks_setpoints).is_some()
        };
        assert!(is_void(Some("no answer in time"), true));
        assert!(!is_void(None, true) && !is_void(Some("no answer in time"), false));
    }

    /// As when its writes wait for the lease.
    #[test]
    fn an_order_that_is_not_taken_voids_the_proof_although_no_visit_has_failed() {
        let is_void = |device, state, age_s: f64| {
            let applied = serde_json::json!({
                "session": 4, "age_s": age_s, "is_provisional": false, "is_unproved": false,
                "left_out": [1], "positions": {"2": 3},
            });
            let status = DeviceStatus {
                device: DeviceId(device),
                state,
                position: Some(0),
                ..DeviceStatus::default()
            };
            deviation(&serde_json::from_value(applied).unwrap(), &status).is_some()
        };
        for state in [DeviceState::Unconfirmed, DeviceState::Released] {
            assert!(!is_void(0, state, 1.0) && is_void(0, state, 6.0) && !is_void(1, state, 6.0));
        }
        assert!(!is_void(0, DeviceState::Following, 600.0));
        assert!(!is_void(2, DeviceState::Unconfirmed, 6.0) && is_void(2, DeviceState::Unconfirmed, 60.0));
    }
}
