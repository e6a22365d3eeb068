//! What a bus solves before it has had any forecast.

use crate::{DeviceId, DeviceRange, PhaseLoad};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What the operator expects of an unbalanced bus at the hour when its fleet starts. It is only ever a place to start from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanningRows {
    /// Its loads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub loads: Vec<PhaseLoad>,
    /// A device that has no range here is idle.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ranges: BTreeMap<DeviceId, DeviceRange>,
}
