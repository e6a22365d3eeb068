//! Offers for the rows of a forecast that is about to be published.

use crate::{Experience, Planner};
use feederwide_grid::fairness::Losses;
use feederwide_grid::{Case, Conditions, Storage};
use feederwide_model::{Charge, DeviceRange, KW_PER_MW, Offer};
use feederwide_node::{Row, Submission};

/// Gives an offer to each store whose row has a `soc` and no `cost_p`, and to each solar plant under a rule of fairness.
///
/// The table is for the session that begins at this `hour` of the day.
pub fn plan_table(
    case: &Case,
    hour: f64,
    losses: &Losses,
    experience: &mut Experience,
    table: &mut Submission,
) {
    let forecast = conditions(case, table);
    let offers = losses.offers(case, &forecast);
    for row in table.rows.iter_mut().filter(|row| row.cost_p.or(row.cost_pp).is_none()) {
        if let Some(&offer) = row.device.and_then(|device| offers.get(&case.network().device_index(device)?))
        {
            pose(row, None, offer);
        }
    }
    let planner = Planner::new(case);
    let plan = planner.as_ref().map(|planner| (planner, planner.day(case, hour, &forecast, experience)));
    for row in &mut table.rows {
        let Some(index) = row.device.and_then(|device| case.network().device_index(device)) else { continue };
        let Some((listed, soc)) = case.storage(index).zip(row.soc) else { continue };
        let capacity_mwh = row.capacity_kwh.map_or(listed.charge.capacity_mwh, |kwh| kwh / KW_PER_MW);
        let storage = Storage { charge: Charge { capacity_mwh, soc }, ..listed };
        let p_ref = storage.narrow(range(row)).p_ref;
        let offer = || plan.as_ref().map(|(planner, day)| planner.offer(case, day, index, storage, p_ref));
        pose(row, Some(storage), Offer { cost_p: row.cost_p.or_else(offer), cost_pp: None });
    }
}

/// Gives a device's row of a forecast its offer, and a store's what its charge allows.
pub fn pose(row: &mut Row, storage: Option<Storage>, offer: Offer) {
    (row.cost_p, row.cost_pp) = (offer.cost_p.or(row.cost_p), offer.cost_pp.or(row.cost_pp));
    let Some(storage) = storage else { return };
    if storage.due_hour.is_none() {
        // A node knows of no losses.
        let most_kw =
            storage.narrow(DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: f64::MAX }).p_max * KW_PER_MW;
        [row.p_min_kw, row.p_max_kw] = [row.p_min_kw, row.p_max_kw].map(|kw| Some(kw?.min(most_kw)));
        return row.set_charge(storage.charge);
    }
    let any = DeviceRange { p_ref: 0.0, p_min: f64::MIN, p_max: 0.0 };
    let within_need = |kw: f64| kw.max(storage.narrow(any).p_min * KW_PER_MW);
    row.unattended_kw = row.unattended_kw.or(Some(row.p_kw).filter(|&kw| kw < within_need(kw)));
    (row.p_kw, row.capacity_kwh, row.soc) = (within_need(row.p_kw), None, None);
    [row.p_min_kw, row.p_max_kw] = [row.p_min_kw, row.p_max_kw].map(|kw| kw.map(within_need));
}

/// Holds a car that no plan has posed to what it needs. A node would take its `capacity_kwh` and `soc` for a battery's.
pub fn pose_unplanned_car(row: &mut Row) {
    let charge =
        row.capacity_kwh.zip(row.soc).map(|(kwh, soc)| Charge { capacity_mwh: kwh / KW_PER_MW, soc });
    pose(row, charge.map(|charge| Storage { charge, one_way: 1.0, due_hour: Some(0.0) }), Offer::default());
}

fn range(row: &Row) -> DeviceRange {
    let [p_ref, p_min, p_max] =
        [Some(row.p_kw), row.p_min_kw, row.p_max_kw].map(|kw| kw.unwrap_or(0.0) / KW_PER_MW);
    DeviceRange { p_ref, p_min, p_max }
}

/// As much of a table as a plan needs: its prices and its real powers.
fn conditions(case: &Case, table: &Submission) -> Conditions {
    let network = case.network();
    let mut conditions = Conditions {
        energy_price: table.energy_price.unwrap_or_default(),
        loss_price: table.loss_price.unwrap_or_default(),
        loads: vec![Default::default(); network.sites().len()],
        ranges: vec![range(&Row::default()); network.devices().len()],
        ..Conditions::default()
    };
    for row in &table.rows {
        match (row.device.map(|device| network.device_index(device)), network.bus_index(row.bus)) {
            (Some(Some(index)), _) => conditions.ranges[index] = range(row),
            (None, Some(bus)) => conditions.loads[bus].p += row.p_kw / KW_PER_MW,
            _ => {}
        }
    }
    conditions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn posed(p_kw: f64, soc: f64, one_way: f64, due_hour: Option<f64>) -> Row {
        let mut row = Row { p_kw, p_min_kw: Some(-22.0), p_max_kw: Some(22.0), ..Row::default() };
        let charge = Charge { capacity_mwh: 0.01, soc };
        pose(&mut row, Some(Storage { charge, one_way, due_hour }), Offer::default());
        row
    }

    #[test]
    fn a_car_that_needs_little_more_may_still_draw_all_that_its_row_says() {
        let row = posed(-22.0, 0.98, 1.0, Some(7.0));
        assert_eq!(((10.0 * row.p_kw).round(), row.unattended_kw), (-24.0, Some(-22.0)));
        assert_eq!(posed(-22.0, 0.5, 1.0, Some(7.0)).unattended_kw, None);
    }

    #[test]
    fn a_battery_s_row_allows_for_its_losses() {
        assert!((posed(0.0, 0.52, 0.9, None).p_max_kw.unwrap() - 4.5).abs() < 1e-9);
    }
}
