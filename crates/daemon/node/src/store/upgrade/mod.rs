//! Brings the records of earlier stores into the tagged form.
//!
//! Those releases saved their structs by position, in postcard's encoding. The types here are frozen copies of them, and
//! depend on none that is in use. Each of [`v5`] is written with the tags that the first tagged store gave its fields.

mod devices;
mod solver;
mod v4;
mod v5;

use super::database::Changes;
use feederwide_controller::tagged::{Tagged, Value};
use feederwide_controller::{Records, Slot};
use feederwide_model::{BusId, Site};
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

/// The oldest store that can be upgraded.
pub const OLDEST_STORE_VERSION: u32 = 4;

/// The node that opens a store. An earlier store leaves some things to its bundle.
#[derive(Clone, Copy, Default)]
pub struct Owner<'a> {
    /// The [number](crate::Part::fleet) of its fleet.
    pub fleet: u32,
    /// The buses that it can run.
    pub sites: &'a [Site],
    /// Whether it gives its setpoints to no device.
    pub is_advisory: bool,
}

/// The records of a store of this `version`, by bus and the number of their slot, as they are saved now.
///
/// One that is damaged stays as it is, so that the controller counts it.
pub fn upgraded(version: u32, old: &BTreeMap<(BusId, u32), Vec<u8>>, owner: Owner) -> Changes {
    let mut new = Changes::new();
    for (&(bus, number), record) in old {
        let records = Records::of_bus(bus);
        let content_of = |number| records.content(version as u8, number, old.get(&(bus, number))?);
        if version == 5 && [v5::ITERATE, v5::SERIALS].contains(&number) {
            let site = owner.sites.iter().find(|site| site.bus == bus);
            let form = devices::gather(content_of(v5::SERIALS), content_of(v5::ITERATE), site);
            new.extend(form.map(|form| ((bus, Slot::Devices), records.seal(Slot::Devices, &form))));
        }
        let (number, form) = match (version, number) {
            (4, _) => (number, v4::read(bus, number, content_of, owner)),
            (_, v5::REFILLS | v5::TIMERS) => {
                let [refills, timers] = [v5::REFILLS, v5::TIMERS]
                    .map(|number| old.get(&(bus, number)).map_or(&[][..], Vec::as_slice));
                (Slot::Host.number(), Some(v5::other_hosts(refills, timers)))
            }
            _ => (number, content_of(number).and_then(|content| v5::read(number, content))),
        };
        if let Some(slot) = Slot::numbered(number) {
            new.insert((bus, slot), form.map_or_else(|| record.clone(), |form| records.seal(slot, &form)));
        }
    }
    new
}

/// Reads a value that fills `content` exactly.
fn parse<T: DeserializeOwned>(content: &[u8]) -> Option<T> {
    postcard::take_from_bytes(content).ok().filter(|(_, rest)| rest.is_empty()).map(|(value, _)| value)
}

/// The same, in its tagged form.
fn retag<T: DeserializeOwned + Tagged>(content: &[u8]) -> Option<Value> {
    parse::<T>(content).map(|value| value.write())
}

/// Declares types in the order of their bytes, and gives each field and variant its tag.
macro_rules! frozen {
    () => {};
    (struct $name:ident { $($tag:literal $field:ident: $type:ty),* $(,)? } $($rest:tt)*) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name { $(pub $field: $type),* }
        feederwide_controller::tagged! { struct $name { $($tag $field),* }; }
        frozen!($($rest)*);
    };
    (enum $name:ident { $($tag:literal $variant:ident $(($($part:ident: $type:ty),*))?),* $(,)? } $($rest:tt)*) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        pub enum $name { $($variant $(($($type),*))?),* }
        feederwide_controller::tagged! { enum $name { $($tag $variant $(($($part),*))?),* }; }
        frozen!($($rest)*);
    };
}
use frozen;
