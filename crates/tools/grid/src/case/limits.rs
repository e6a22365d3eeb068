//! `limits.csv`: the margins and the prices of the limits. It is optional, and so is each of its columns.

use super::read::find_bus;
use super::write::{Row, number, write_if_any};
use super::{Case, Layout};
use crate::BusSpec;
use crate::table::{Cell, InputError, Table};
use feederwide_model::{Policy, Prices, Softness};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

pub(super) const LIMITS: Layout<7> = (
    "limits.csv",
    [
        "bus",
        "v_margin_pu",
        "v_margin_price",
        "v_excess_price",
        "i_margin_share",
        "i_margin_price",
        "i_excess_price",
    ],
);

/// The row without a bus is for all of them, and a bus's own row overrides it cell by cell.
pub(super) fn read(folder: &Path, specs: &mut [BusSpec]) -> Result<(), InputError> {
    let path = folder.join(LIMITS.0);
    if super::is_absent(&path) {
        return Ok(());
    }
    let (mut table, mut rows) = (Table::open_with_optional(&path, LIMITS.1, &LIMITS.1)?, BTreeMap::new());
    while let Some([bus, cells @ ..]) = table.next_row()? {
        let id = bus.optional(|bus| Ok(find_bus(specs, bus)?.bus))?;
        let read = |cell: &Cell| {
            cell.optional(if cell.column().ends_with("price") { Cell::positive } else { Cell::share })
        };
        if rows.insert(id, cells.iter().map(read).collect::<Result<Vec<_>, _>>()?).is_some() {
            return Err(bus.error("which is repeated"));
        }
    }
    for spec in specs {
        for row in [None, Some(spec.bus)].iter().filter_map(|id| rows.get(id)) {
            for (number, given) in numbers(&mut spec.softness).into_iter().zip(row) {
                *number = given.unwrap_or(*number);
            }
        }
    }
    Ok(())
}

/// In the order of the columns.
fn numbers(Softness { voltage, current, .. }: &mut Softness) -> Vec<&mut f64> {
    let of_kind = [voltage, current]
        .map(|Prices { margin, margin_price, excess_price }| [margin, margin_price, excess_price]);
    of_kind.into_iter().flatten().collect()
}

impl Case {
    pub(super) fn write_limits(&self, folder: &Path) -> io::Result<()> {
        let row = |bus: String, mut softness: Softness| -> Row {
            [bus].into_iter().chain(numbers(&mut softness).into_iter().map(|value| number(*value))).collect()
        };
        let mut rows = Vec::new();
        if self.sites().iter().any(|site| !site.softness.is_default()) {
            let common = self.sites()[0].softness;
            let others = self.sites().iter().filter(|site| site.softness != common);
            rows.push(row(String::new(), common));
            rows.extend(others.map(|site| row(site.bus.to_string(), site.softness)));
        }
        write_if_any(folder, LIMITS, rows.into_iter())
    }

    /// The same case, with this margin on every voltage limit, and this share of every rating.
    pub fn with_margins(self, voltage_pu: f64, current_share: f64) -> Self {
        self.with_each_bus(|spec| {
            (spec.softness.voltage.margin, spec.softness.current.margin) = (voltage_pu, current_share);
        })
    }

    /// The same case, with the problems that it poses under this `policy`.
    pub fn under(self, policy: Policy) -> Self {
        self.with_each_bus(|spec| spec.softness.is_best_effort = policy == Policy::BestEffort)
    }
}
