//! The published tolerances and the deadline, each defined once.

use std::time::Duration;

/// The time from a tree's first forecast by which a session is applied everywhere or has failed.
pub const DEADLINE: Duration = Duration::from_secs(60);

/// How far a voltage magnitude may lie outside its limits, per unit.
pub const VOLTAGE_PU: f64 = 1e-3;

/// How far a current may exceed its limit, as a share of the limit.
pub const CURRENT_SHARE: f64 = 5e-3;

/// How far a flow of real power may miss a [bound or a target](crate::FlowLimit), as a share of that...
pub const FLOW_SHARE: f64 = 5e-3;
/// ...or in MW, if this is more.
pub const LEAST_FLOW_MW: f64 = 1e-3;

/// How far a device may lie outside its range or circle, in MW or MVA.
pub const DEVICE_MW: f64 = 1e-6;

/// How far the cost may exceed the optimum of the relaxation, as a share of it. As a last resort, which is marked, it
/// is a share of [`cost_scale`].
pub const COST_SHARE: f64 = 0.01;

/// The least cost scale, per MWh of fixed load. A negative price takes the [cost of a lost MWh](crate::loss_price_used) no lower.
pub const LEAST_COST_SCALE_PER_MWH: f64 = 10.0;

/// What the gap of an unproved cost is measured against, for a tree with this optimum and this total fixed load.
pub fn cost_scale(optimum: f64, fixed_load_mw: f64) -> f64 {
    optimum.abs().max(LEAST_COST_SCALE_PER_MWH * fixed_load_mw).max(1e-9)
}

/// The residual that a vote stands for: how far the voltage magnitude in a bus's iterate may lie from the one
/// that the frozen setpoints give in an exact AC power flow, per unit.
pub const RESIDUAL_PU: f64 = 0.02;

/// How far a device's voltage at the proved point may lie from the middle of its volt-var curve, per unit. The curve is
/// level that far either way.
pub const CURVE_PU: f64 = 0.004;
