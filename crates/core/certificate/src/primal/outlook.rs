//! What a balanced bus keeps of a vote, to narrow its marks once that is committed.
//!
//! The votes prove that for every choice within the ranges there is a power flow, with each voltage in its range half's interval.
//! A [sweep](super::upstream) maps an interval that holds that voltage to another, given what the side towards the centre does. The
//! centre knows all sides. It tells each child its voltages, and its parent the flows that it draws, and each of those does likewise.

use super::equivalent_load::EquivalentLoad;
use super::flow_spread::{FlowSpread, SpreadFlow};
use super::taylor::TaylorModel;
use super::{Downstream, LineFlow, Upstream};
use crate::limit::reach_of;
use crate::plane::Vec2;
use crate::tuning::NARROWING_SWEEPS;
use crate::wire::{Reader, Writer};
use crate::{Frozen, Narrowed};
use feederwide_model::{Declaration, Limit, Line, Port};

/// One vote's view of its bus.
#[derive(Clone, Debug)]
pub struct Outlook {
    line: Option<Line>,
    /// The bus and the subtrees that it has heard, as a range half.
    rest: Downstream,
    upstream: Option<Upstream>,
    /// The ports of those subtrees, and of what is upstream.
    children: Vec<Port>,
    parent: Option<Port>,
    /// A source's squared voltage.
    held_v: f64,
    /// The magnitude of each of [`Limit::ALL`], unless its marks must stay as they were declared.
    limits: Option<[Option<f64>; 3]>,
}

impl Outlook {
    /// Of a bus that has `heard` these ports.
    pub(crate) fn new(
        own: &Frozen,
        rest: Downstream,
        upstream: Option<Upstream>,
        heard: impl Iterator<Item = Port>,
    ) -> Self {
        let (site, parent) = (own.site, own.site.parent_port());
        // The range of a fallback curve depends on the marks of its bus.
        let has_lost_curve = own.ranges.iter().any(|(device, _)| site.devices[*device].has_curve());
        Self {
            line: site.line,
            children: heard.filter(|&port| Some(port) != parent).collect(),
            parent: parent.filter(|_| upstream.is_some()),
            held_v: site.v_max_pu.powi(2),
            limits: (!has_lost_curve).then(|| Limit::ALL.map(|kind| Some(site.limit_cost(kind)?.limit.at))),
            rest,
            upstream,
        }
    }

    /// Once the vote is part of a decision, and the next bus inward has `told` of its input. The centre is told nothing.
    pub fn narrowed(&self, told: &[u8]) -> Option<Narrowed> {
        let Some(line) = &self.line else {
            return Some(Narrowed { exposure: None, inputs: self.inputs([self.held_v; 2], None) });
        };
        let (input, mut rest, mut at_parent) = (&mut Reader(told), self.rest, TaylorModel::default());
        if self.upstream.is_none() {
            at_parent = within([input.finite()?, input.finite()?]);
        } else if !told.is_empty() {
            rest.spread = Some(rest.spread? + FlowSpread::read(input)?);
            rest.load += EquivalentLoad::fixed(input.vector()?).widened(input.size()?);
        }
        let mut v = rest.v_range();
        let flows_at = |v| {
            let delivered =
                SpreadFlow { middle: rest.load.at(within(v)), spread: rest.spread, likely_offset: 0.0 };
            Some((delivered, LineFlow::new(line, &delivered, within(v))?))
        };
        for _ in 0..NARROWING_SWEEPS {
            let LineFlow { sent, drop, .. } = flows_at(v)?.1;
            let swept = self.upstream.as_ref().map_or(at_parent, |above| above.v_at(&sent)) - drop;
            v = [v[0].max(swept.value - swept.error), v[1].min(swept.value + swept.error)];
            (v[0] <= v[1]).then_some(())?;
        }
        let (delivered, LineFlow { sent, .. }) = flows_at(v)?;
        let square = delivered.norm_squared();
        let l = (square.value + square.error + delivered.linear_part_of_square()) / v[0];
        let exposure = |limits: [Option<f64>; 3]| {
            let reach = |(kind, square): (Limit, f64)| {
                limits[kind as usize].map(|limit| reach_of(kind, limit, square.sqrt())).unwrap_or_default()
            };
            Declaration(
                [(Limit::VoltageHigh, v[1]), (Limit::VoltageLow, v[0]), (Limit::Current, l)].map(reach),
            )
        };
        input
            .0
            .is_empty()
            .then(|| Narrowed { exposure: self.limits.map(exposure), inputs: self.inputs(v, Some(sent)) })
    }

    /// For a bus whose squared voltage is within `v`, and to which so much is `sent`.
    fn inputs(&self, [low, high]: [f64; 2], sent: Option<SpreadFlow>) -> Vec<(Port, Vec<u8>)> {
        let written = |write: &dyn Fn(&mut Writer)| {
            let mut bytes = Vec::new();
            write(&mut Writer(&mut bytes));
            bytes
        };
        let voltages = written(&|out| _ = (out.down(low), out.up(high)));
        let of_parent = self.parent.zip(sent).map(|(port, SpreadFlow { middle, spread, .. })| {
            let flows = written(&|out| {
                let rounding = spread.unwrap_or_default().write(out) + out.vector(middle.value());
                out.up(Vec2::new(middle.p.error, middle.q.error).max() + rounding);
            });
            (port, flows)
        });
        self.children.iter().map(|&port| (port, voltages.clone())).chain(of_parent).collect()
    }
}

/// A quantity that may be anywhere in an interval.
fn within([low, high]: [f64; 2]) -> TaylorModel {
    TaylorModel::constant(f64::midpoint(low, high)).widened((high - low).abs() / 2.0)
}
