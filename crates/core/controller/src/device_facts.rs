//! What a host tells a controller of a device.

use crate::DeviceCondition;
use feederwide_model::{Capability, Power};

/// What can be ordered of a device, and what bounds it if nothing can.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeviceFacts {
    /// Whether it takes orders, and which.
    pub condition: DeviceCondition,
    /// The most that it injects without a setpoint, if that has been read back lately.
    pub cap_mw: Option<f64>,
    /// Its limits when it last answered, which may have passed since.
    pub limits: Capability,
    /// The least and the most that it has been measured to inject while it would not obey, or was without a setpoint.
    pub seen: Option<[Power; 2]>,
    /// Whether a curve that is not the node's sets its reactive power while it has no setpoint.
    pub has_foreign_curve: bool,
    /// Whether an order's cap has left it set to give no power once its timer runs out.
    pub rests_idle: bool,
    /// The older setpoint that it may still hold, since it cannot be released.
    pub lingering: Option<Lingering>,
    /// Whether it may keep that for longer than its neighbours can wait.
    pub outlasts_wait: bool,
    /// Whether it would even if no former host were renewing that, since its timer is long, dead or missing.
    pub has_long_timer: bool,
    /// Whether it fetches its orders, so that a release waits for its next poll.
    pub is_polled: bool,
    /// Whether an order hands it back to its owner. That removes its cap, and waits for no session.
    pub is_handed_back: bool,
    /// Whether it has been found to keep no curve that a node has given it for another site, as after a hand-back.
    pub is_cleared: bool,
    /// Of a connection, which has none of the above: what is known of its client.
    pub client: Option<crate::Client>,
}

/// Whose setpoint a device may still hold. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lingering {
    /// One that some incarnation of its bus has ordered.
    Ordered,
    /// That, or the [bridge](feederwide_model::Bridge) to it, which lies between it and no power at all.
    OrderedOrBridged,
    /// It has been found with another, or has come from another bus.
    Unknown,
}

/// With nothing else known.
impl From<DeviceCondition> for DeviceFacts {
    fn from(condition: DeviceCondition) -> Self {
        let limits = if let DeviceCondition::Ready(ready) = condition {
            ready.capability
        } else {
            Capability::default()
        };
        Self {
            condition,
            cap_mw: None,
            limits,
            seen: None,
            has_foreign_curve: false,
            rests_idle: false,
            lingering: None,
            outlasts_wait: false,
            has_long_timer: false,
            is_polled: false,
            is_handed_back: false,
            is_cleared: false,
            client: None,
        }
    }
}
