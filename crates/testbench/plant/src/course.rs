//! What the plants of one run went through, which may each have had some of its trees.

use crate::store::Store;
use crate::{BatteryTotal, Bill, Excursion, Plant, Totals, totals, write_excursions};
use feederwide_record::PhysicsFiles;
use std::io;
use std::path::Path;

/// What is left of plants that have been run to their ends.
pub struct Course {
    excursions: Vec<Excursion>,
    unexplained: Option<Vec<Excursion>>,
    stores: Vec<Store>,
    bill: Bill,
    files: PhysicsFiles,
}

impl Course {
    /// Begins the plants' files in the record's folder.
    pub fn begin(folder: &Path) -> io::Result<Self> {
        let (excursions, unexplained, stores, bill) = Default::default();
        Ok(Self { excursions, unexplained, stores, bill, files: PhysicsFiles::create(folder)? })
    }

    /// Ends the run of one more plant at this time.
    pub fn add(&mut self, mut plant: Plant, time_s: f64) -> io::Result<()> {
        self.excursions.extend(plant.finish(time_s));
        plant.unexplained().into_iter().for_each(|own| self.unexplained.get_or_insert_default().extend(own));
        let network = plant.case.network();
        for (feeder, tree) in plant.feeders.iter().zip(network.trees()) {
            self.files.add(network, tree, &feeder.periods, &feeder.ledger.plants)?;
            self.stores.extend(feeder.units.iter().filter_map(|unit| unit.store));
            self.bill.money += feeder.ledger.money;
            self.bill.curtailed_kwh += feeder.ledger.curtailed_kwh;
        }
        Ok(())
    }

    /// Writes `excursions.csv` into the record's folder.
    pub fn write_into(mut self, folder: &Path) -> io::Result<Totals> {
        self.excursions.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        write_excursions(folder, &self.excursions)?;
        if let Some(unexplained) = &self.unexplained {
            crate::excursion::write(&folder.join(feederwide_record::UNEXPLAINED), unexplained)?;
        }
        let outside_s = self.excursions.iter().fold(0.0, |all_s, excursion| all_s + excursion.duration_s);
        let (bill, batteries) =
            (Bill { outside_s, ..self.bill }, BatteryTotal::of(self.stores.iter().copied()));
        Ok(Totals { excursions: totals(&self.excursions), bill, batteries })
    }
}
