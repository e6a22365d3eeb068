//! Which buses need a load row. One without consumes nothing, so a broken export would be proved as an empty network.

use crate::Fleet;
use anyhow::Result;
use feederwide_model::{BusId, Connection};
use feederwide_node::{Row, Submission};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// For each bus that has had a load in some session, whether it still has.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Loads(BTreeMap<BusId, bool>);

impl Loads {
    /// Takes in the table of a session.
    pub fn note(&mut self, table: &Submission) {
        for bus in table.buses_with_load_rows() {
            self.0.entry(bus).and_modify(|has_load| *has_load = false);
        }
        self.0.extend(table.rows.iter().filter(|row| row.has_load()).map(|row| (row.bus, true)));
    }

    fn loaded(&self, fleet: &Fleet) -> BTreeSet<BusId> {
        fleet.buses().filter(|bus| self.0.get(bus) == Some(&true)).collect()
    }

    /// The buses at which a table lacks the row of a load or of a device.
    pub fn gaps(&self, fleet: &Fleet, table: &Submission) -> BTreeSet<BusId> {
        let named = BTreeSet::from_iter(table.rows.iter().filter_map(|row| Some((row.bus, row.device?))));
        let unnamed = fleet.placed_devices().filter(|placed| !named.contains(placed));
        unnamed.map(|(bus, _)| bus).chain(&self.loaded(fleet) - &table.buses_with_load_rows()).collect()
    }

    /// Refuses a table that has lost a load. One that was taken away gets its row with 0 again, for a host that has missed that.
    pub fn complete(&self, fleet: &Fleet, table: &mut Submission) -> Result<()> {
        table.check_loads(&self.loaded(fleet))?;
        let named = table.buses_with_load_rows();
        let emptied = fleet
            .buses
            .iter()
            .filter(|own| self.0.get(&own.bus) == Some(&false) && !named.contains(&own.bus));
        table.rows.extend(emptied.map(|own| {
            Row {
                bus: own.bus,
                q_kvar: Some(0.0),
                connection: own
                    .phases
                    .as_ref()
                    .and_then(|phases| phases.digits().first().copied())
                    .map(Connection::Ground),
                ..Row::default()
            }
        }));
        Ok(())
    }
}

impl Fleet {
    /// Refuses a table that has none of the case's loads, and names those that it lacks otherwise. The case's forecast may
    /// be only an example.
    pub(crate) fn compare_loads(&self, table: &Submission) -> Result<Option<String>> {
        let lacking = &self.loaded - &table.buses_with_load_rows();
        if lacking == self.loaded && !self.has_load(table) {
            table.check_loads(&self.loaded)?;
        }
        let count = lacking.len();
        Ok(lacking.first().map(|bus| {
            format!(
                "{count} buses with loads in the case have no load row, and count as empty, such as bus {bus}"
            )
        }))
    }

    /// Whether any bus with supply has a real load by this table.
    pub fn has_load(&self, table: &Submission) -> bool {
        let supplied = BTreeSet::from_iter(self.buses());
        table.rows.iter().any(|row| row.device.is_none() && row.p_kw != 0.0 && supplied.contains(&row.bus))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet_of(buses: &[u64]) -> Fleet {
        let folder = tempfile::tempdir().unwrap();
        let buses = Vec::from_iter(
            buses.iter().map(|bus| serde_json::json!({"bus": bus, "devices": [], "is_source": false})),
        );
        let roster = serde_json::json!({"hosts": [], "buses": buses, "unsupplied": []});
        std::fs::write(folder.path().join("roster.json"), roster.to_string()).unwrap();
        Fleet::read(folder.path()).unwrap()
    }

    #[test]
    fn a_load_is_remembered_while_its_bus_has_no_supply() {
        let mut loads = Loads::default();
        let mut rows_sent = |supplied: &[u64], rows: &str| {
            let mut table =
                Submission::from_csv(&Default::default(), format!("bus,p_kw\n{rows}").as_bytes()).unwrap();
            loads.complete(&fleet_of(supplied), &mut table).ok()?;
            loads.note(&table);
            Some(table.rows.len())
        };
        assert_eq!(rows_sent(&[1, 2], "1,5\n2,5"), Some(2));
        assert_eq!(rows_sent(&[1], "1,5"), Some(1));
        assert_eq!(rows_sent(&[1, 2], "1,5"), None);
        assert_eq!(rows_sent(&[1, 2], "1,5\n2,0"), Some(2));
        assert_eq!(rows_sent(&[1, 2], "1,5"), Some(2));
    }
}
