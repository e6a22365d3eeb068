//! The column `fairness` of `buses.csv`, in which a source names its tree's rule.

use super::read::open;
use super::{BUSES, Case};
use crate::fairness::Rule;
use feederwide_model::BusId;
use feederwide_table::InputError;
use std::collections::BTreeMap;
use std::path::Path;

pub(super) const COLUMN: &str = "fairness";

impl Case {
    /// The rule of the tree that has the bus with this index.
    pub fn rule_at(&self, bus: usize) -> Rule {
        let trees = self.network.trees();
        let source = trees[trees.partition_point(|tree| tree.buses.end <= bus)].source;
        self.rules.get(&source).copied().unwrap_or_default()
    }
}

pub(super) fn read(folder: &Path) -> Result<BTreeMap<BusId, Rule>, InputError> {
    let (mut table, mut rules) =
        (open(&folder.join(BUSES.0), &["bus", "parent"], &[COLUMN])?, BTreeMap::new());
    while let Some([bus, parent, name]) = table.next_row()? {
        if name.is_empty() {
            continue;
        }
        if !parent.is_empty() {
            return Err(name.error("but only a source names the rule of its tree"));
        }
        let rule =
            name.text()?.parse().map_err(|_| name.error("but must be least_cost, proportional or evened"))?;
        if rule != Rule::LeastCost {
            rules.insert(BusId(bus.integer()?), rule);
        }
    }
    Ok(rules)
}
