//! What a posted forecast asks of the real power that arrives at a bus.

use feederwide_controller::FlowStatus;
use feederwide_model::{BusId, Forecast};
use serde::{Deserialize, Serialize};

/// As a [`FlowLimit`](feederwide_model::FlowLimit), in kW. A bus may have several, if they do not disagree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowRow {
    /// The bus.
    pub bus: BusId,
    #[serde(skip_serializing_if = "Option::is_none")]
    import_max_kw: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    export_max_kw: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target_kw: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tolerance_kw: Option<f64>,
}

impl FlowRow {
    /// Nothing if all the cells are empty.
    pub(super) fn new(bus: BusId, cells_kw: [Option<f64>; 4]) -> Option<Self> {
        let [import_max_kw, export_max_kw, target_kw, tolerance_kw] = cells_kw;
        (cells_kw != [None; 4]).then_some(Self { bus, import_max_kw, export_max_kw, target_kw, tolerance_kw })
    }

    /// The one that gives `bus` the limit in this forecast, if it has any.
    pub fn of(bus: BusId, forecast: &Forecast) -> Option<Self> {
        Self::new(bus, forecast.flow_limit?.cells_kw())
    }

    /// Whether a commit that reports this `flow` has just these bounds and this target.
    pub fn shows_in(self, flow: FlowStatus) -> bool {
        let pairs = [
            (self.import_max_kw, flow.import_room_kw.map(|room_kw| room_kw + flow.p_kw)),
            (self.export_max_kw, flow.export_room_kw.map(|room_kw| room_kw - flow.p_kw)),
            (self.target_kw, flow.target_kw),
        ];
        pairs
            .into_iter()
            .all(|(own, shown)| own.is_none_or(|own| shown.is_some_and(|kw| (kw - own).abs() < 1e-3)))
    }

    pub(super) fn cells_kw(self) -> [Option<f64>; 4] {
        [self.import_max_kw, self.export_max_kw, self.target_kw, self.tolerance_kw]
    }
}
