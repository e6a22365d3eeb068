//! What a controller finds on its disk.

use crate::corrections::Estimates;
use crate::iteration::Checkpoint;
use crate::store::{ERASED_RECORD, Records};
use crate::tree_wide::SessionHeader;
use crate::{Slot, voting};
use feederwide_model::{Device, Fingerprint, SessionId, Setpoint, Site, UnixTime};

/// What [`Slot::Iterate`] holds.
pub(crate) struct SavedIterate<'a> {
    pub header: SessionHeader,
    /// The session of the newest real forecast. If the header's is newer, the iterate is for a provisional one.
    pub newest_real: SessionId,
    /// The trees that the iterate's forecast is meant for.
    pub trees: Vec<Fingerprint>,
    /// When the last round of corrections had begun.
    pub measured_at: UnixTime,
    pub iterate: Checkpoint<'a>,
}

impl SavedIterate<'_> {
    /// A checksum shows that a record is undamaged, but not that it makes sense.
    fn fits(&self, site: &Site) -> bool {
        self.newest_real <= self.header.session && self.iterate.is_for(site, self.header.session)
    }
}

/// Whether a record belongs in its `slot`, and any vote in it can be applied. One with another `footing` never is.
fn is_usable(record: &voting::Record, slot: Slot, site: &Site, footing: Fingerprint) -> bool {
    let (own_slot, vote) = match record {
        voting::Record::Commit(record) => (0, record.chosen.as_ref()),
        voting::Record::Vote(vote) => (vote.slot, Some(vote)),
    };
    u32::from(own_slot) == slot.number()
        && vote.is_none_or(|vote| vote.footing != footing || is_for(&vote.setpoints, site))
}

fn is_for(plan: &voting::Plan, site: &Site) -> bool {
    const ROUNDING: f64 = 1.05;
    let is_rated_for = |(setpoint, device): (&Option<Setpoint>, &Device)| {
        setpoint.is_none_or(|it| it.p.hypot(it.q) <= ROUNDING * device.s_max_mva)
    };
    (plan.setpoints.len(), plan.positions.len()) == (site.devices.len(), site.steppers().len())
        && plan.setpoints.iter().zip(&site.devices).all(is_rated_for)
        && plan.left_out.iter().all(|one| one.device < site.devices.len())
}

#[derive(Default)]
pub(super) struct Saved {
    pub checkpoint: Option<SavedIterate<'static>>,
    pub agreement: Vec<voting::Record>,
    pub corrupt_records: u32,
}

impl Saved {
    pub fn read(slots: Vec<(Slot, Vec<u8>)>, site: &Site, footing: Fingerprint, records: &Records) -> Self {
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
            } else if let Some(record) =
                records.open(slot, &bytes).filter(|record| is_usable(record, slot, site, footing))
            {
                saved.agreement.push(record);
            } else {
                saved.corrupt_records += 1;
            }
        }
        saved
    }

    /// The newest correction on record. A standby may have only the votes, which are dated by their session.
    pub fn estimates(&self, footing: Fingerprint) -> Estimates {
        let votes = self.agreement.iter().filter_map(|record| match record {
            voting::Record::Commit(record) => record.chosen.as_ref(),
            voting::Record::Vote(vote) => Some(vote),
        });
        let tree = votes.clone().max_by_key(|vote| vote.session).map(|vote| vote.tree);
        let voted = (votes.filter(|vote| vote.footing == footing))
            .map(|vote| (vote.session, vote.session.issued(), vote.setpoints.correction));
        let iterated =
            self.checkpoint.iter().map(|it| (it.header.session, it.measured_at, it.iterate.correction));
        let newest =
            voted.chain(iterated).max_by_key(|&(session, ..)| session).filter(|(.., own)| !own.is_none());
        newest.map(|(_, at, correction)| Estimates::inheriting(at, correction, tree)).unwrap_or_default()
    }
}
