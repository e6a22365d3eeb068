//! What a controller finds on its disk.

use crate::iteration::Checkpoint;
use crate::store::{ERASED_RECORD, Records};
use crate::tree_wide::SessionHeader;
use crate::{Slot, voting};
use feederwide_model::{Fingerprint, SessionId, Site};

/// What [`Slot::Iterate`] holds.
pub(crate) struct SavedIterate<'a> {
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
    pub agreement: Vec<voting::Record>,
    pub corrupt_records: u32,
}

impl Saved {
    pub fn read(slots: Vec<(Slot, Vec<u8>)>, site: &Site, records: &Records) -> Self {
        let mut saved = Self::default();
        for (slot, bytes) in slots.into_iter().filter(|(_, bytes)| bytes != ERASED_RECORD) {
            if slot == Slot::Iterate {
                match records.open::<SavedIterate>(slot, &bytes) {
                    Some(checkpoint) if checkpoint.iterate.is_from_before_a_change_of(site) => {}
                    Some(checkpoint) if checkpoint.fits(site) => {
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
