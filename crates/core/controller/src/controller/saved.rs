//! What a controller finds on its disk.

use crate::iteration::Checkpoint;
use crate::store::{ITERATE_SLOT, Records};
use crate::tree_wide::SessionHeader;
use crate::{Slot, voting};
use feederwide_model::{Fingerprint, Session, Site};
use serde::{Deserialize, Serialize};

/// What a slot is overwritten with to empty it.
const NOTHING: () = ();

/// What [`ITERATE_SLOT`] holds.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedIterate<'a> {
    pub header: SessionHeader,
    /// The session of the newest real forecast. If the header's is newer, the iterate is for a provisional one.
    pub newest_real: Session,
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
    /// Replacements for the records that spoke of sessions above the limit, so that those stay forgotten without it.
    pub rewrites: Vec<(Slot, Vec<u8>)>,
}

impl Saved {
    /// Reads the slots, and forgets all about sessions above `limit`. To the protocol, that is just an older disk.
    pub fn read(
        slots: Vec<(Slot, Vec<u8>)>,
        (site, records): (&Site, &Records),
        limit: Option<Session>,
    ) -> Self {
        let (mut saved, limit) = (Self::default(), limit.unwrap_or(Session(u32::MAX)));
        for (slot, bytes) in slots {
            let is_readable = if slot == ITERATE_SLOT {
                let checkpoint =
                    records.open::<SavedIterate>(slot, &bytes).filter(|checkpoint| checkpoint.fits(site));
                checkpoint.map(|checkpoint| saved.keep_checkpoint(checkpoint, records, limit))
            } else {
                records.open(slot, &bytes).map(|record| saved.keep_record(slot, record, records, limit))
            };
            let is_readable = is_readable.is_some() || records.open(slot, &bytes) == Some(NOTHING);
            saved.corrupt_records += u32::from(!is_readable);
        }
        saved
    }

    fn keep_checkpoint(&mut self, checkpoint: SavedIterate<'static>, records: &Records, limit: Session) {
        if checkpoint.header.session <= limit {
            self.checkpoint = Some(checkpoint);
        } else {
            self.rewrites.push((ITERATE_SLOT, records.seal(ITERATE_SLOT, &NOTHING)));
        }
    }

    fn keep_record(&mut self, slot: Slot, record: voting::Record, records: &Records, limit: Session) {
        let kept = record.clone().up_to(limit);
        match &kept {
            Some(kept) if *kept == record => {}
            Some(kept) => self.rewrites.push((slot, records.seal(slot, kept))),
            None => self.rewrites.push((slot, records.seal(slot, &NOTHING))),
        }
        self.agreement.extend(kept);
    }
}
