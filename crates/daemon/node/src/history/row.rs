//! What one sample keeps of a bus.

use crate::BusStatus;
use crate::devices::{DeviceState, DeviceStatus};
use feederwide_controller::Phase;
use feederwide_model::{ACCURACY_SHARE, BusId, Device, DeviceId, DeviceKind, KW_PER_MW, Session};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    pub unix_s: f64,
    pub bus: BusId,
    pub device: Option<DeviceId>,
    pub kind: Option<&'static str>,
    pub state: Option<&'static str>,
    pub session: Option<Session>,
    pub planned_kw: Option<f64>,
    pub planned_kvar: Option<f64>,
    pub told_kw: Option<f64>,
    pub p_kw: Option<f64>,
    pub q_kvar: Option<f64>,
    pub v_pu: Option<f64>,
    pub i_pu: Option<f64>,
    /// The time that it stands for.
    pub span_s: f64,
    /// What the device prefers, by the newest forecast.
    pub available_kw: Option<f64>,
    /// Of a solar inverter, the part of that which it is kept from giving.
    pub curtailed_kw: Option<f64>,
    /// What sets its power.
    pub why: Option<&'static str>,
}

/// One for its meter, and one for each device that is driven or has a setpoint.
pub(super) fn rows_of(bus: &BusStatus, models: &[Device], unix_s: f64, span_s: f64) -> Vec<Row> {
    let blank = Row { unix_s, span_s, bus: bus.bus, ..Row::default() };
    let mut devices = BTreeMap::new();
    if let Some(applied) = &bus.applied {
        for told in &applied.setpoints {
            let row = devices.entry(told.device).or_insert(blank);
            (row.session, row.told_kw) = (Some(applied.session), bus.told_kw(told.device));
            (row.planned_kw, row.planned_kvar) = (Some(told.p_kw), Some(told.q_kvar));
        }
    }
    for limits in bus.newest_part().iter().flat_map(|part| &part.limits) {
        devices.entry(limits.device).or_insert(blank);
    }
    for device in &bus.devices {
        let row = devices.entry(device.device).or_insert(blank);
        (row.state, row.told_kw) = (Some(device.state.into()), device.held_kw);
        (row.p_kw, row.q_kvar, row.v_pu) = (device.p_kw, device.q_kvar, device.v_pu);
    }
    let is_forecast_fresh = bus.has_fresh_forecast(unix_s);
    for (place, model) in models.iter().enumerate() {
        let Some(row) = devices.get_mut(&model.id) else { continue };
        let status = bus.devices.iter().find(|status| status.device == model.id);
        (row.kind, row.why) = (Some(model.kind.into()), Some(why(bus, status)));
        row.available_kw = bus.preferred_mw.get(place).filter(|_| is_forecast_fresh).map(|mw| mw * KW_PER_MW);
        if model.is_connection() {
            note_limits(row, bus, model.id, status);
        }
        if model.kind == DeviceKind::Solar {
            row.curtailed_kw = curtailed_kw(row, model).filter(|_| !status.is_some_and(is_out_of_reach));
        }
    }
    let meter = bus.meter.map(|state| Row {
        kind: Some("meter"),
        state: Some(state.into()),
        p_kw: bus.measured.map(|measured| measured.p_kw),
        v_pu: bus.measured.map(|measured| measured.v_pu),
        i_pu: bus.measured.map(|measured| measured.i_pu),
        ..blank
    });
    let named = |(device, row)| Row { device: Some(device), ..row };
    meter.into_iter().chain(devices.into_iter().map(named)).collect()
}

/// A connection is told the limit on the side that its forecast leans to, with the reason that its session gave.
fn note_limits(row: &mut Row, bus: &BusStatus, device: DeviceId, status: Option<&DeviceStatus>) {
    let is_importing = row.available_kw.is_some_and(|kw| kw < 0.0);
    let signed = |export_kw: f64, import_kw: f64| if is_importing { -import_kw } else { export_kw };
    let committed = bus
        .newest_part()
        .and_then(|part| Some((part.session, part.limits.iter().find(|it| it.device == device)?)));
    let followed = status.and_then(|status| status.limits);
    row.planned_kw = committed.map(|(_, limits)| signed(limits.export_kw, limits.import_kw));
    row.told_kw = followed.map(|limits| signed(limits.export_kw, limits.import_kw));
    row.session = followed.map_or(committed.map(|(session, _)| session), |limits| limits.session);
    row.curtailed_kw = row
        .available_kw
        .zip(row.told_kw)
        .filter(|_| !is_importing)
        .map(|(kw, limit_kw)| (kw - limit_kw).max(0.0));
    match (row.why, committed) {
        (Some("setpoint"), Some((_, limits))) => row.why = Some(limits.reason.into()),
        (Some("changeover" | "setpoint" | "old_setpoint"), _) => row.why = Some("old_limits"),
        _ => {}
    }
}

fn is_out_of_reach(status: &DeviceStatus) -> bool {
    matches!(status.state, DeviceState::Unconfirmed | DeviceState::Lapsed) && status.problem.is_some()
}

/// Whether it is under an order, and has no lower cap of its own.
fn is_set_by_order(status: &DeviceStatus) -> bool {
    status.order.is_some_and(|order| {
        let is_handed_back = order.export_kw.or(order.import_kw).is_none();
        // A device rounds an order's cap down to its steps.
        let least_kw = order
            .export_kw
            .map_or(f64::MAX, |kw| kw * (1.0 - ACCURACY_SHARE) - status.step_kw.unwrap_or(0.0));
        is_handed_back
            || status.state == DeviceState::Following
            || status.held_kw.is_none_or(|kw| kw >= least_kw)
    })
}

fn why(bus: &BusStatus, status: Option<&DeviceStatus>) -> &'static str {
    let Some(status) = status else { return "advisory" };
    match status.state {
        _ if is_out_of_reach(status) => "out_of_reach",
        _ if is_set_by_order(status) => "order",
        DeviceState::Following if status.shed_kw.is_some() => "shedding",
        DeviceState::Following if matches!(bus.phase, Phase::Failed | Phase::InDoubt) => "old_setpoint",
        DeviceState::Following => "setpoint",
        DeviceState::Unconfirmed if status.held_kw.is_none() || bus.applied.is_some() => "changeover",
        _ => "fallback",
    }
}

/// An inverter that is measured below what it is told lacks the sun, whatever the forecast says.
fn curtailed_kw(row: &Row, model: &Device) -> Option<f64> {
    let (sun_kw, error_kw) =
        (row.available_kw?.min(model.most_p() * KW_PER_MW), ACCURACY_SHARE * model.s_max_mva * KW_PER_MW);
    let held_kw = row.told_kw.filter(|told_kw| row.p_kw.is_none_or(|kw| kw >= told_kw - error_kw));
    Some(held_kw.map_or(0.0, |told_kw| (sun_kw - row.p_kw.unwrap_or_default().max(told_kw)).max(0.0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is kept of an inverter with 8 kW of sun, whose bus applies a setpoint of 3 kW.
    fn told_curtailed_and_why(device: DeviceStatus) -> (Option<f64>, Option<f64>, &'static str) {
        let devices = vec![Device::new(DeviceId(0), DeviceKind::Solar, 0.01)];
        let site = feederwide_model::Site { devices, ..feederwide_model::Site::new(BusId(1)) };
        let mut status = feederwide_controller::Status::without_controller(&site, Default::default());
        status.applied = crate::status::applied_with(
            serde_json::json!({"setpoints": [{"device": 0, "p_kw": 3, "q_kvar": 0}]}),
        );
        (status.phase, status.preferred_mw) = (Phase::Applied, vec![0.008]);
        let row = rows_of(&BusStatus::new(&site, status, vec![device]), &site.devices, 0.0, 1.0)[0];
        (row.told_kw, row.curtailed_kw, row.why.unwrap())
    }

    fn order(export_kw: Option<f64>) -> Option<feederwide_supervisor::OrderStatus> {
        let order = serde_json::json!({"compliance": "complied", "export_kw": export_kw, "is_lasting": true, "overrides_setpoint": false});
        serde_json::from_value(order).unwrap()
    }

    #[test]
    fn a_setpoint_counts_only_while_it_is_followed() {
        let following =
            DeviceStatus { state: DeviceState::Following, held_kw: Some(3.0), ..Default::default() };
        assert_eq!(told_curtailed_and_why(following), (Some(3.0), Some(5.0), "setpoint"));
        let silent =
            DeviceStatus { state: DeviceState::Lapsed, problem: Some(String::new()), ..Default::default() };
        assert_eq!(told_curtailed_and_why(silent), (None, None, "out_of_reach"));
        let handed_back = DeviceStatus {
            state: DeviceState::Released,
            order: order(None),
            p_kw: Some(5.0),
            ..Default::default()
        };
        assert_eq!(told_curtailed_and_why(handed_back), (None, Some(0.0), "order"));
    }

    #[test]
    fn a_loss_is_charged_to_the_least_cap() {
        let under = |kw| {
            let (state, held_kw) = (DeviceState::Released, Some(f64::min(kw, 1.5)));
            told_curtailed_and_why(DeviceStatus {
                state,
                held_kw,
                order: order(Some(kw)),
                ..Default::default()
            })
        };
        assert_eq!(
            [9.0, 1.0].map(under),
            [(Some(1.5), Some(6.5), "fallback"), (Some(1.0), Some(7.0), "order")]
        );
    }

    #[test]
    fn only_an_inverter_that_is_held_at_its_cap_is_curtailed() {
        let curtailed = |told_kw, p_kw| {
            let row = Row { available_kw: Some(8.0), told_kw, p_kw, ..Row::default() };
            curtailed_kw(&row, &Device::new(DeviceId(0), DeviceKind::Solar, 0.01)).unwrap()
        };
        assert_eq!(
            [Some(5.0), None, Some(2.0), Some(7.0)].map(|p_kw| curtailed(Some(5.0), p_kw)),
            [3.0, 3.0, 0.0, 1.0]
        );
        assert_eq!(curtailed(None, Some(2.0)), 0.0);
    }
}
