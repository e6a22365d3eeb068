//! What a controller finds on its disk.

use crate::iteration::Checkpoint;
use crate::store::{ERASED_RECORD, ITERATE_SLOT, Records};
use crate::tree_wide::SessionHeader;
use crate::{Slot, voting};
use feederwide_model::{Capability, Fingerprint, SessionId, Site};
use serde::{Deserialize, Serialize};

/// What [`ITERATE_SLOT`] holds.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedIterate<'a> {
    pub header: SessionHeader,
    /// The session of the newest real forecast. If the header's is newer, the iterate is for a provisional one.
    pub newest_real: SessionId,
    /// The trees that the iterate's forecast is meant for.
    pub trees: Vec<Fingerprint>,
    pub iterate: Checkpoint<'a>,
}

impl SavedIterate<'_> {
    /// A checksum shows that a record is undamaged, but not that it makes sense.
    fn fits(&self, site: &Site) -> bool {
        self.newest_real <= self.header.session && self.iterate.is_for(site, self.header.session)
    }
}

#[derive(Default)]
pub(super) struct Saved {
    pub checkpoint: Option<SavedIterate<'static>>,
    /// By the devices' places. These outlast a change of the site, which the rest of a checkpoint does not.
    pub capabilities: Vec<(usize, Capability)>,
    pub agreement: Vec<voting::Record>,
    pub corrupt_records: u32,
}

impl Saved {
    pub fn read(slots: Vec<(Slot, Vec<u8>)>, site: &Site, records: &Records) -> Self {
        let mut saved = Self::default();
        for (slot, bytes) in slots.into_iter().filter(|(_, bytes)| bytes != ERASED_RECORD) {
            if slot == ITERATE_SLOT {
                match records.open::<SavedIterate>(slot, &bytes) {
                    Some(checkpoint) if checkpoint.iterate.is_from_before_a_change_of(site) => {
                        saved.capabilities = checkpoint.iterate.capabilities_in(site);
                    }
                    Some(checkpoint) if checkpoint.fits(site) => {
                        saved.capabilities = checkpoint.iterate.capabilities_in(site);
                        saved.checkpoint = Some(checkpoint);
                    }
                    _ => saved.corrupt_records += 1,
                }
            } else if let Some(record) = records.open(slot, &bytes) {
                saved.agreement.push(record);
            } else {
                saved.corrupt_records += 1;
            }
        }
        saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Forecasts;
    use feederwide_model::BusId;
    use serde_json::to_value;

    /// If this fails, a record's encoding has changed: raise `RECORD_VERSION`, and then run `scripts/pin-records`.
    /// The digest shows which value went into which field, so a field that was only renamed needs only a new digest.
    #[test]
    fn the_pinned_records_of_this_version_still_mean_the_same() {
        let mut digest = blake3::Hasher::new();
        for row in include_str!("../../tests/records.txt").lines() {
            let [bus, slot, bytes] = Vec::from_iter(row.split(' '))[..] else { panic!("{row}") };
            let (records, bytes) =
                (Records::of_bus(BusId(bus.parse().unwrap())), hex::decode(bytes).unwrap());
            let slot = Slot(slot.parse().unwrap());
            let meaning = match slot {
                ITERATE_SLOT => records.open::<SavedIterate>(slot, &bytes).map(to_value),
                Forecasts::SLOT => records.open::<Forecasts>(slot, &bytes).map(to_value),
                _ => records.open::<voting::Record>(slot, &bytes).map(to_value),
            };
            let meaning = meaning.unwrap_or_else(|| panic!("{slot:?} of bus {bus} can no longer be read"));
            digest.update(meaning.unwrap().to_string().as_bytes());
        }
        assert_eq!(&digest.finalize().to_hex()[..16], "9a635225b6a88288");
    }
}
