//! What each solar plant lost over a run, and what its tree's rule of fairness cost.

use super::DeviceEnd;
use feederwide_central::optimum;
use feederwide_grid::fairness::{Loss, Rule};
use feederwide_grid::{Case, Problem, SESSIONS_AN_HOUR, Tree};
use feederwide_model::{DeviceId, Session};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;

/// One tree. Numbers of buses and devices are text, since a page would round large ones.
#[derive(Serialize)]
pub struct Sharing {
    source: String,
    rule: Rule,
    /// Each with its bus, the worst first.
    plants: Vec<(String, String, Loss)>,
    /// Under another rule than that of the least cost: what that cost in all, and the losses that there would have been without it.
    otherwise: Option<(f64, Vec<Loss>)>,
}

impl Sharing {
    /// `posed` is the `case` with the offers of the run. The `ends` are by session and device index. They stand for
    /// a plant whose loss is not `recorded`.
    pub fn of(
        case: &Case,
        posed: &Case,
        tree: &Tree,
        ends: &[Vec<DeviceEnd>],
        recorded: &BTreeMap<DeviceId, Loss>,
    ) -> Self {
        let (network, rule) = (case.network(), case.rule_at(tree.buses.start));
        let lost = case.sessions().zip(ends).flat_map(|(session, ends)| {
            Loss::of_each(
                &case.problem(tree, session),
                ends[tree.devices.clone()].iter().map(|end| end.output),
            )
        });
        let lost =
            summed(lost).into_iter().map(|(device, loss)| (device, *recorded.get(&device).unwrap_or(&loss)));
        let placed = |(device, loss): (DeviceId, Loss)| {
            let bus = network.sites()[network.devices()[network.device_index(device)?].0].bus;
            Some((device.to_string(), bus.to_string(), loss))
        };
        let otherwise = (rule != Rule::LeastCost).then(|| {
            let sessions = Vec::from_iter(case.sessions()).into_par_iter();
            let (costs, lost): (Vec<f64>, Vec<_>) =
                sessions.filter_map(|session| without_rule(case, posed, tree, session)).unzip();
            (
                costs.iter().sum(),
                summed(lost.into_iter().flatten()).into_iter().map(|(_, loss)| loss).collect(),
            )
        });
        Self {
            source: tree.source.to_string(),
            rule,
            plants: summed(lost).into_iter().filter_map(placed).collect(),
            otherwise,
        }
    }

    /// The plants of `all` trees, as a CSV file.
    pub fn table(all: &[Self]) -> String {
        let rows = all.iter().flat_map(|Self { source, plants, .. }| {
            plants.iter().map(move |(device, bus, loss @ Loss { available_kwh, curtailed_kwh })| {
                format!(
                    "{source},{device},{bus},{available_kwh:.3},{curtailed_kwh:.3},{:.2}\n",
                    100.0 * loss.share()
                )
            })
        });
        std::iter::once("source,device,bus,available_kwh,curtailed_kwh,curtailed_percent\n".into())
            .chain(rows)
            .collect()
    }
}

/// The worst first.
fn summed(losses: impl Iterator<Item = (DeviceId, Loss)>) -> Vec<(DeviceId, Loss)> {
    let mut sums = BTreeMap::<DeviceId, Loss>::new();
    for (device, loss) in losses {
        sums.entry(device).and_modify(|sum| *sum = sum.and(1.0, loss)).or_insert(loss);
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|(_, a), (_, b)| b.share().total_cmp(&a.share()));
    sums
}

/// How much less a session's optimum would have cost without the rule, and what each plant would have lost.
fn without_rule(
    case: &Case,
    posed: &Case,
    tree: &Tree,
    session: Session,
) -> Option<(f64, Vec<(DeviceId, Loss)>)> {
    let (mut plain, own) = (posed.conditions(session).clone(), &case.conditions(session).costs);
    plain
        .costs
        .retain(|index, _| own.contains_key(index) || !case.network().devices()[*index].1.can_lose_sun());
    let plain = Problem::new(posed.network(), tree, &plain);
    let both = [posed.problem(tree, session), plain].map(Problem::with_free_bids);
    let [ruled, plain] = both.each_ref().map(|own| own.problem());
    let [ruled, least] = [ruled, plain].map(|problem| optimum(&problem).ok().flatten());
    let (ruled, least) = ruled.zip(least)?;
    let more = plain.assess(&ruled.setpoints).cost - least.physical.cost;
    Some((more / SESSIONS_AN_HOUR, Loss::of_each(&plain, least.setpoints)))
}
