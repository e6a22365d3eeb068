//! Bounds, for one session, on the real power that a bus and all below it take in.

use crate::{Forecast, KW_PER_MW, Limit, tolerance};
use serde::{Deserialize, Serialize};

/// What a forecast asks of the real power that arrives at a bus over its line, summed over the phases. At a source it is
/// the power that the whole tree draws.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FlowLimit {
    /// The most that may arrive.
    pub import_max_mw: Option<f64>,
    /// The most that may leave.
    pub export_max_mw: Option<f64>,
    /// What is to arrive while every left-out device does what is expected of it. An export is negative.
    pub target_mw: Option<f64>,
    /// By how much each of those may be missed, in place of [the usual](tolerance::FLOW_SHARE).
    pub tolerance_mw: Option<f64>,
}

/// One inequality: `kind.sign() * flow <= most_mw`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FlowBound {
    /// [`Limit::Import`] or [`Limit::Export`].
    pub kind: Limit,
    /// The most that may flow that way.
    pub most_mw: f64,
    /// By how much that may be exceeded.
    pub tolerance_mw: f64,
    /// Whether it is one side of a target, and so need not hold for the ranges of left-out devices.
    pub is_target: bool,
}

impl FlowBound {
    /// By how much the power that arrives is beyond it.
    pub fn excess_mw(self, flow_mw: f64) -> f64 {
        self.kind.sign() * flow_mw - self.most_mw
    }
}

impl FlowLimit {
    /// The columns of a forecast that hold it.
    pub const COLUMNS: [&str; 4] = ["import_max_kw", "export_max_kw", "target_kw", "tolerance_kw"];

    /// Its values in those.
    pub fn cells_kw(self) -> [Option<f64>; 4] {
        [self.import_max_mw, self.export_max_mw, self.target_mw, self.tolerance_mw]
            .map(|mw| Some(mw? * KW_PER_MW))
    }

    /// Takes those of one more row of its bus.
    pub fn add_cells(&mut self, cells_kw: [Option<f64>; 4]) -> Result<(), String> {
        let Self { import_max_mw, export_max_mw, target_mw, tolerance_mw } = self;
        let fields = [import_max_mw, export_max_mw, target_mw, tolerance_mw].into_iter().zip(Self::COLUMNS);
        for ((field, name), kw) in fields.zip(cells_kw) {
            if kw.is_some_and(|kw| {
                field.replace(kw / KW_PER_MW).is_some_and(|earlier| earlier != kw / KW_PER_MW)
            }) {
                return Err(format!("an earlier row of this bus has another {name}"));
            }
        }
        self.check()
    }

    /// Refuses one that makes no sense.
    pub fn check(self) -> Result<(), String> {
        let most = Forecast::LARGEST * KW_PER_MW;
        let least = [0.0, 0.0, -most, 10.0 * tolerance::DEVICE_MW * KW_PER_MW];
        for ((name, kw), least) in Self::COLUMNS.into_iter().zip(self.cells_kw()).zip(least) {
            match kw.filter(|kw| !(least..=most).contains(kw)) {
                Some(kw) if kw.abs() <= most => {
                    return Err(format!("{name} is {kw}, but must be at least {least}"));
                }
                Some(kw) => return Err(format!("{name} is {kw:e}, not within ±{most:e}")),
                None => {}
            }
        }
        if self.bounds().next().is_none() {
            return Err(
                "tolerance_kw needs an import_max_kw, export_max_kw or target_kw beside it".to_owned()
            );
        }
        match self.target_mw.and_then(|target| self.bounds().find(|bound| bound.excess_mw(target) > 0.0)) {
            Some(bound) => Err(format!("target_kw is beyond {}_kw. An export is negative there", bound.kind)),
            None => Ok(()),
        }
    }

    /// All its inequalities. A target makes two.
    pub fn bounds(self) -> impl Iterator<Item = FlowBound> {
        let all = [
            (Limit::Import, self.import_max_mw, false),
            (Limit::Export, self.export_max_mw, false),
            (Limit::Import, self.target_mw, true),
            (Limit::Export, self.target_mw.map(|mw| -mw), true),
        ];
        all.into_iter().filter_map(move |(kind, most_mw, is_target)| {
            let usual_mw = (tolerance::FLOW_SHARE * most_mw?.abs()).max(tolerance::LEAST_FLOW_MW);
            Some(FlowBound {
                kind,
                most_mw: most_mw?,
                tolerance_mw: self.tolerance_mw.unwrap_or(usual_mw),
                is_target,
            })
        })
    }

    /// With its bounds on import, and on export, lowered by so much.
    pub fn narrowed(self, [import_mw, export_mw]: [f64; 2]) -> Self {
        Self {
            import_max_mw: self.import_max_mw.map(|most| most - import_mw),
            export_max_mw: self.export_max_mw.map(|most| most - export_mw),
            ..self
        }
    }

    /// How much more could be imported, and exported, than with this flow.
    pub fn room_mw(self, flow_mw: f64) -> [Option<f64>; 2] {
        [self.import_max_mw.map(|most| most - flow_mw), self.export_max_mw.map(|most| most + flow_mw)]
    }
}

impl Forecast {
    /// Those of its [`FlowLimit`], if it has one.
    pub fn flow_bounds(&self) -> impl Iterator<Item = FlowBound> + use<> {
        self.flow_limit.into_iter().flat_map(FlowLimit::bounds)
    }
}
