//! Dividing the load that is forecast for a transformer among its buses.

use anyhow::{Result, ensure};
use feederwide_model::{BusId, Connection};
use feederwide_node::{LoadPlace, Row, Submission};
use feederwide_table::Table;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::mem::take;
use std::path::Path;

/// By the number under which each transformer's load is forecast.
pub(crate) struct Shares(BTreeMap<BusId, Vec<Share>>);

#[derive(Clone, Copy)]
struct Share {
    bus: BusId,
    connection: Option<Connection>,
    weight: f64,
}

impl Shares {
    pub fn read(path: &Path) -> Result<Self> {
        let mut table =
            Table::open_with_optional(path, ["transformer", "bus", "weight", "connection"], &["connection"])?;
        let mut all = BTreeMap::<_, Vec<_>>::new();
        while let Some([transformer, bus, weight, connection]) = table.next_row()? {
            let connection = connection.optional(|cell| cell.integer())?;
            let share = Share { bus: BusId(bus.integer()?), connection, weight: weight.non_negative()? };
            all.entry(BusId(transformer.integer()?)).or_default().push(share);
        }
        for (transformer, shares) in &mut all {
            let total: f64 = shares.iter().map(|share| share.weight).sum();
            ensure!(total > 0.0, "{}: the weights of transformer {transformer} are all 0", path.display());
            shares.iter_mut().for_each(|share| share.weight /= total);
        }
        Ok(Self(all))
    }

    /// Replaces each transformer's load row by one for each of its buses. Errors name those by the row that they come from.
    pub fn spread(&self, table: &mut Submission) {
        let places = table.places_with_load_rows();
        for (row, number) in zip(take(&mut table.rows), take(&mut table.row_numbers)) {
            match self.0.get(&row.bus).filter(|_| row.device.is_none()) {
                None => table.rows.push(row),
                Some(shares) => table.rows.extend(divided(row, &reached_by(row, shares, &places))),
            }
            table.row_numbers.resize(table.rows.len(), number);
        }
    }
}

/// If a transformer has a row for each phase, a bus on one of those shares only in that phase's load.
fn reached_by(row: Row, shares: &[Share], places: &BTreeSet<LoadPlace>) -> Vec<Share> {
    let is_anothers = |share: &&Share| {
        row.connection
            .zip(share.connection)
            .is_some_and(|(own, its)| own != its && places.contains(&(row.bus, Some(its))))
    };
    let reached = || shares.iter().filter(|share| !is_anothers(share));
    let sum: f64 = reached().map(|share| share.weight).sum();
    if sum == 0.0 || reached().count() == shares.len() {
        return shares.to_vec();
    }
    reached().map(|&share| Share { weight: share.weight / sum, ..share }).collect()
}

/// A capacitor or a tap stays at the transformer, in a row without load.
fn divided(row: Row, shares: &[Share]) -> impl Iterator<Item = Row> {
    let part = move |weight: f64| Row {
        p_kw: weight * row.p_kw,
        q_kvar: row.q_kvar.map(|kvar| weight * kvar),
        ..row
    };
    let equipment = row.tap_pu.or(row.capacitor_kvar).map(|_| part(0.0));
    // A row for those alone must not pass for the buses' loads.
    let shares = if equipment == Some(row) { &[] } else { shares };
    equipment.into_iter().chain(shares.iter().map(move |&Share { bus, connection, weight }| Row {
        bus,
        connection: connection.or(row.connection),
        capacitor_kvar: None,
        tap_pu: None,
        ..part(weight)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transformers_rows_by_phase_keep_their_imbalance() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "transformer,bus,weight,connection\n5,6,1,1\n5,7,3,1\n5,8,4,2\n").unwrap();
        let mut table =
            crate::prepare::parse(b"bus,p_kw,connection\n5,40,1\n5,4,2\n", [Some(1.0); 2]).unwrap();
        Shares::read(file.path()).unwrap().spread(&mut table);
        assert_eq!(
            Vec::from_iter(table.rows.iter().map(|row| (row.bus.0, row.p_kw))),
            [(6, 10.0), (7, 30.0), (8, 4.0)]
        );
    }

    #[test]
    fn a_load_beside_a_capacitor_or_a_tap_is_divided_and_those_stay() {
        let shares =
            Shares([(BusId(5), vec![Share { bus: BusId(6), connection: None, weight: 1.0 }])].into());
        let csv = b"bus,p_kw,q_kvar,capacitor_kvar,tap_pu\n5,40,8,30,\n5,20,0,,1.05\n5,0,0,10,\n";
        let mut table = crate::prepare::parse(csv, [Some(1.0); 2]).unwrap();
        shares.spread(&mut table);
        let rows = table.rows.iter().map(|row| (row.bus.0, row.p_kw, row.capacitor_kvar.or(row.tap_pu)));
        assert_eq!(
            Vec::from_iter(rows),
            [
                (5, 0.0, Some(30.0)),
                (6, 40.0, None),
                (5, 0.0, Some(1.05)),
                (6, 20.0, None),
                (5, 0.0, Some(10.0))
            ]
        );
    }

    #[test]
    fn a_transformers_load_is_divided_by_weight_and_its_devices_are_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "transformer,bus,weight,connection\n5,6,1000,2\n5,7,3000,\n").unwrap();
        let csv = b"bus,device,p_kw,q_kvar\n5,,40,8\n5,1,9,\n8,,2,0\n";
        let mut table = crate::prepare::parse(csv, [Some(1.0); 2]).unwrap();
        Shares::read(file.path()).unwrap().spread(&mut table);
        let rows = Vec::from_iter(table.rows.iter().map(|row| (row.bus.0, row.p_kw, row.q_kvar)));
        assert_eq!(rows, [(6, 10.0, Some(2.0)), (7, 30.0, Some(6.0)), (5, 9.0, None), (8, 2.0, Some(0.0))]);
        assert_eq!(
            (table.rows[0].connection, table.row_numbers),
            (Some("2".parse().unwrap()), vec![2, 2, 3, 4])
        );
    }
}
