//! Which buses need a load row. One without consumes nothing, so a broken export would be proved as an empty network.

use crate::Fleet;
use anyhow::{Result, bail};
use feederwide_model::{BusId, PhaseLoad, Power};
use feederwide_node::{LoadPlace, Row, RowsWanted, Submission};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Where a publisher's sessions have had loads.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Loads {
    present: BTreeSet<LoadPlace>,
    ended: BTreeSet<LoadPlace>,
    /// The buses that have had only rows with 0.
    empty: BTreeSet<BusId>,
    /// The buses whose nodes have been seen with no load but those.
    compared: BTreeSet<BusId>,
}

impl Loads {
    /// Takes in the table of a session.
    pub fn note(&mut self, table: &Submission) {
        let named = table.buses_with_load_rows();
        self.ended.extend(self.present.extract_if(.., |place| named.contains(&place.0)));
        self.present
            .extend(table.rows.iter().filter(|row| row.has_load()).map(|row| (row.bus, row.connection)));
        self.ended.retain(|place| !self.present.contains(place));
        self.empty = &(&self.empty | &named) - &self.buses_that_have_had_loads();
    }

    fn buses_that_have_had_loads(&self) -> BTreeSet<BusId> {
        self.present.union(&self.ended).map(|place| place.0).collect()
    }

    /// The buses with loads in the case for which neither this `table` nor an earlier one has a row.
    fn never_named(&self, fleet: &Fleet, table: &Submission) -> BTreeSet<BusId> {
        let unnamed = &(&fleet.loaded - &table.buses_with_load_rows()) - &self.empty;
        if fleet.allows_missing_loads {
            BTreeSet::new()
        } else {
            &unnamed - &self.buses_that_have_had_loads()
        }
    }

    /// Takes in the loads that the nodes have. One that another client has added since ends with the next table, unless the
    /// case has a load there that this publisher lacks.
    pub fn compare(&mut self, fleet: &Fleet, at_nodes: &BTreeMap<BusId, BTreeSet<LoadPlace>>) {
        let lacking = &fleet.loaded - &self.present.iter().map(|place| place.0).collect();
        for (&bus, places) in at_nodes {
            let foreign = places - &self.present;
            if foreign.is_empty() {
                self.compared.insert(bus);
            } else if self.compared.contains(&bus) && !lacking.contains(&bus) {
                self.ended.extend(foreign);
            }
        }
    }

    /// Ends the loads that a `table` lacks, if one of the tables `before` it has done so and has had no session.
    /// Those come newest first.
    pub fn end_as(
        &mut self,
        mut before: impl Iterator<Item = Submission>,
        fleet: &Fleet,
        table: &Submission,
    ) {
        let mut lacking = &within(fleet, &self.present) - &table.places_with_load_rows();
        let buses = table.buses_with_lost_loads(&lacking);
        lacking.retain(|place| buses.contains(&place.0));
        while !lacking.is_empty()
            && let Some(earlier) = before.next()
        {
            let (silent, mut own) = (earlier.buses_with_lost_loads(&lacking), Self::default());
            own.note(&earlier);
            let named = lacking.extract_if(.., |place| !silent.contains(&place.0));
            self.ended.extend(named.filter(|place| !own.present.contains(place)));
        }
        self.present.retain(|place| !self.ended.contains(place));
    }

    /// The buses at which a table lacks the row of a load or of a device.
    pub fn gaps(&self, fleet: &Fleet, table: &Submission) -> BTreeSet<BusId> {
        let named = BTreeSet::from_iter(table.rows.iter().filter_map(|row| Some((row.bus, row.device?))));
        let unnamed = fleet.placed_devices().filter(|placed| !named.contains(placed));
        unnamed
            .map(|(bus, _)| bus)
            .chain(table.buses_with_lost_loads(&within(fleet, &self.present)))
            .chain(self.never_named(fleet, table))
            .collect()
    }

    /// Refuses a table that lacks a load of the last one.
    pub fn refuse_lost(&self, fleet: &Fleet, table: &Submission) -> Result<()> {
        Ok(table.check_loads(&within(fleet, &self.present))?)
    }

    /// Likewise for the case's loads. One that was taken away gets its row with 0 again, for a host that has missed that.
    pub fn complete(&self, fleet: &Fleet, table: &mut Submission) -> Result<()> {
        self.refuse_lost(fleet, table)?;
        let unnamed = self.never_named(fleet, table);
        if let Some(bus) = unnamed.first() {
            bail!(
                "it has lost its loads at {} buses that have one in every session of the case, such as bus {bus}. \
                 If that is meant, give them rows with 0, or give --allow-missing-loads",
                unnamed.len()
            );
        }
        let emptied = &within(fleet, &self.ended) - &table.places_with_load_rows();
        let row = |(bus, connection)| Row { bus, connection, q_kvar: Some(0.0), ..Row::default() };
        table.rows.extend(emptied.into_iter().map(row));
        Ok(())
    }
}

/// Those `places` that the fleet has, with supply.
fn within(fleet: &Fleet, places: &BTreeSet<LoadPlace>) -> BTreeSet<LoadPlace> {
    let buses = BTreeMap::from_iter(fleet.buses.iter().map(|wanted| (wanted.bus, wanted)));
    let exists = |(bus, connection): &LoadPlace| match (buses.get(bus), connection) {
        (Some(RowsWanted { phases: Some(phases), is_source, .. }), &Some(connection)) => {
            PhaseLoad::new(connection, Power::default()).check(phases, *is_source, &[]).is_ok()
        }
        (wanted, connection) => wanted.is_some_and(|own| own.phases.is_none() && connection.is_none()),
    };
    places.iter().copied().filter(exists).collect()
}

impl Fleet {
    /// Refuses a table that has none of the case's loads, and names those that it is allowed to lack.
    pub(crate) fn compare_loads(&self, table: &Submission) -> Result<Option<String>> {
        let lacking = &self.loaded - &table.buses_with_load_rows();
        if lacking == self.loaded && !self.has_load(table) {
            table.check_loads(&self.loaded.iter().map(|&bus| (bus, None)).collect())?;
        }
        let count = lacking.len();
        Ok(lacking.first().filter(|_| self.allows_missing_loads).map(|bus| {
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
