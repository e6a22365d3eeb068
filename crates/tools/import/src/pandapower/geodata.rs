//! Where the buses are. pandapower 3 has GeoJSON in the column `geo` of `bus`, and pandapower 2 a table `bus_geodata`.

use super::frames::{Net, Row};
use feederwide_grid::{Coordinates, LARGEST_NUMBER};
use feederwide_model::BusId;
use serde_json::Value;

/// The length of a degree of latitude.
const METRES_PER_DEGREE: f64 = 111_195.0;

/// No setpoint depends on coordinates, so any that cannot be read are passed over.
pub fn read(net: &Net) -> Coordinates {
    let (buses, old) = (net.frame("bus").unwrap_or_default(), net.frame("bus_geodata").unwrap_or_default());
    let of_old =
        old.all_rows().filter_map(|row| Some((BusId(row.id), [row.optional("x")?, row.optional("y")?])));
    let of_new = buses.all_rows().filter_map(|row| Some((BusId(row.id), point(row)?)));
    let is_sound = |(_, place): &(BusId, [f64; 2])| place.iter().all(|value| value.abs() < LARGEST_NUMBER);
    let mut coordinates: Coordinates = of_old.chain(of_new).filter(is_sound).collect();
    if let Some(latitude) = latitude_if_in_degrees(&coordinates) {
        let east = METRES_PER_DEGREE * latitude.to_radians().cos();
        coordinates.values_mut().for_each(|[x, y]| (*x, *y) = (*x * east, *y * METRES_PER_DEGREE));
    }
    coordinates
}

fn point(row: Row) -> Option<[f64; 2]> {
    let geometry: Value = serde_json::from_str(row.text("geo")?).ok()?;
    Some([geometry["coordinates"][0].as_f64()?, geometry["coordinates"][1].as_f64()?])
}

/// The file does not name its unit. Buses that lie within 3 of each other, yet far from 0, are taken to be in degrees.
/// Near the equator the guess does not matter, because a degree of longitude is as long as one of latitude there.
fn latitude_if_in_degrees(coordinates: &Coordinates) -> Option<f64> {
    let &[longitude, latitude] = coordinates.values().next()?;
    let is_compact = coordinates.values().all(|[x, y]| (x - longitude).hypot(y - latitude) < 3.0);
    (is_compact && longitude.abs() <= 180.0 && (10.0..85.0).contains(&latitude.abs())).then_some(latitude)
}
