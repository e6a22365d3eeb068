//! `planning.csv`: the loads and ranges that a deep unbalanced tree solves before its first forecast.

use super::read::{complete, open_forecast, read_forecast_row};
use super::write::write_if_any;
use super::{Case, Conditions, FORECAST, PHASE_LOAD_COLUMNS};
use crate::{Problem, Tree};
use feederwide_model::{BusId, DeviceId, PlanningRows};
use feederwide_table::InputError;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

pub(super) const PLANNING: &str = "planning.csv";

/// Rows that take a voltage so far below its limit, with no control, are not believed. One that is too high can be curtailed.
const MOST_EXCESS_PU: f64 = 0.1;

impl Case {
    /// The same case with these planning rows.
    pub(crate) fn with_planning(self, planning: Conditions) -> Self {
        Self { planning: Some(planning), ..self }
    }

    /// Those of each bus that gets any, by its index.
    pub fn planning_rows(&self) -> BTreeMap<usize, PlanningRows> {
        let trees =
            self.network.trees().iter().zip(self.planned_trees()).filter(|(_, is_planned)| *is_planned);
        let buses = trees.flat_map(|(tree, _)| tree.buses.clone());
        buses.filter_map(|bus| Some((bus, self.planning_rows_at(bus)?))).collect()
    }

    /// For each tree, whether it gets its rows. A balanced tree has its scenarios instead. One that could not carry
    /// its rows gets none, since its buses might never come to rest.
    pub fn planned_trees(&self) -> Vec<bool> {
        let can_use = |tree: &Tree| {
            let Some(planning) = &self.planning else { return false };
            let problem = Problem::new(&self.network, tree, planning);
            let found = problem.is_unbalanced().then(|| problem.assess(&problem.preferred_setpoints()));
            found.is_some_and(|own| own.voltage_low.amount < MOST_EXCESS_PU)
        };
        self.network.trees().iter().map(can_use).collect()
    }

    /// Those of the bus with this index, if it has any, and whether or not its tree [gets them](Self::planned_trees).
    pub fn planning_rows_at(&self, bus: usize) -> Option<PlanningRows> {
        let planning = self.planning.as_ref()?;
        let ranges = planning.ranges[self.network.devices_at(bus)].iter().copied();
        let rows = PlanningRows {
            loads: planning.phase_loads.get(&bus).cloned().unwrap_or_default(),
            ranges: self.sites()[bus].devices.iter().map(|device| device.id).zip(ranges).collect(),
        };
        (rows != PlanningRows::default()).then_some(rows)
    }

    /// The rows are only a guess, so they need not follow each change of the network. Those that have no place in it are passed over.
    pub(super) fn read_planning(&self, path: &Path) -> Result<Option<Conditions>, InputError> {
        if super::is_absent(path) {
            return Ok(None);
        }
        let (mut planning, mut table) = (self.unread(&Conditions::default()), open_forecast(path)?);
        while let Some([row @ .., _, _, _, _, _]) = table.next_row()? {
            let [_, bus, device, powers @ ..] = row;
            let Some(bus) = self.network.bus_index(BusId(bus.integer()?)) else { continue };
            let has_place = if device.is_empty() {
                powers.iter().any(|cell| !cell.is_empty())
            } else {
                let id = DeviceId(device.integer()?);
                self.sites()[bus].devices.iter().any(|own| own.id == id)
            };
            if has_place {
                read_forecast_row(row, &self.network, &mut planning)?;
            }
        }
        complete(&mut planning, &self.network, |_| false).expect("no device needs a row");
        Ok(Some(planning))
    }

    pub(super) fn write_planning(&self, folder: &Path) -> io::Result<()> {
        let rows = self.planning.iter().flat_map(|own| self.forecast_rows(0, own, own, |_| true));
        write_if_any(folder, (PLANNING, self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS)), rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{Recipe, generate, generate_planned};
    use feederwide_model::Session;

    fn recipe() -> Recipe {
        Recipe { buses: 60, depth: 12, sessions: 2, seed: 4, ..Recipe::default() }
    }

    fn planned() -> Case {
        generate_planned(&recipe()).unwrap().unbalanced(4)
    }

    #[test]
    fn they_change_nothing_else_of_a_generated_case_and_are_not_its_first_table() {
        let (case, bare) = (planned(), generate(&recipe()).unwrap().unbalanced(4));
        let (planned, real) = (&case.planning.as_ref().unwrap().loads, &case.conditions(Session(1)).loads);
        assert!(planned.iter().zip(real).all(|(planned, real)| real.p == 0.0 || planned.p != real.p));
        assert_eq!(Case { planning: None, ..case }, bare);
    }

    #[test]
    fn rows_that_have_no_place_in_the_network_are_passed_over_but_a_bad_number_is_named() {
        let folder = tempfile::tempdir().unwrap();
        planned().write(folder.path()).unwrap();
        let path = folder.path().join(PLANNING);
        let (text, before) = (std::fs::read_to_string(&path).unwrap(), Case::read(folder.path()).unwrap());
        assert_eq!(before.planning_rows().len(), planned().planning_rows().len());
        std::fs::write(&path, format!("{text}7,999,,1,0,,,1,,,,\n7,1,999,1,,0,1,,,,,\n")).unwrap();
        assert_eq!(Case::read(folder.path()).unwrap(), before);
        std::fs::write(&path, format!("{text}7,0,,much,0,,,1,,,,\n")).unwrap();
        let error = Case::read(folder.path()).unwrap_err().to_string();
        assert!(error.contains(PLANNING) && error.contains("much"), "{error}");
    }

    #[test]
    fn a_tree_gets_none_that_it_could_not_carry() {
        let mut case = planned();
        assert!(case.planning_rows().len() > 30);
        (0..60).for_each(|bus| case.planning.as_mut().unwrap().scale_load(bus, 1000.0));
        assert_eq!(case.planning_rows(), BTreeMap::new());
    }
}
