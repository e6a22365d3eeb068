//! What a standby needs of a record.

use super::{CHECKSUM_BYTES, ERASED_RECORD, RECORD_VERSION, Records, Slot};
use crate::controller::SavedIterate;
use crate::voting::Record;
use feederwide_agreement::{Vote, VoteId};
use feederwide_model::{BusId, SessionId};

/// A record without its checksum, and without the summary of any vote in it.
#[derive(Clone, Debug)]
pub struct StandbyCopy {
    /// What [`Records::restore`] makes a record of.
    pub bytes: Vec<u8>,
    /// The vote that it is, or that was chosen.
    pub vote: Option<CopiedVote>,
}

/// How a vote stands to its neighbours'.
#[derive(Clone, Debug)]
pub struct CopiedVote {
    /// The session voted in.
    pub session: SessionId,
    /// Its number.
    pub id: VoteId,
    /// The number of its slot.
    pub slot: u32,
    /// The outer neighbours' votes that it stands on.
    pub used: Vec<(BusId, VoteId)>,
    /// The neighbour that it is for.
    pub inward: Option<BusId>,
}

impl CopiedVote {
    pub(crate) fn of<S, V>(vote: &Vote<S, V>) -> Self {
        let used = vote.used.iter().map(|(bus, used)| (*bus, used.id)).collect();
        Self { session: vote.session, id: vote.id, slot: vote.slot.into(), used, inward: vote.inward }
    }
}

impl Records {
    /// A record without its checksum, unless it is damaged.
    pub fn without_checksum(&self, slot: Slot, record: &[u8]) -> Option<Vec<u8>> {
        self.content(RECORD_VERSION, slot.number(), record)?;
        Some(record[..record.len() - CHECKSUM_BYTES].to_vec())
    }

    /// The copy of a record, unless that is damaged.
    pub fn for_standby(&self, slot: Slot, record: &[u8]) -> Option<StandbyCopy> {
        if record == ERASED_RECORD {
            return Some(StandbyCopy { bytes: record.to_vec(), vote: None });
        }
        if !slot.is_of_agreement() {
            return Some(StandbyCopy { bytes: self.without_checksum(slot, record)?, vote: None });
        }
        let mut agreed = self.open::<Record>(slot, record)?;
        agreed.drop_summary();
        let vote = match &agreed {
            Record::Commit(record) => record.chosen.as_ref(),
            Record::Vote(vote) => Some(vote),
        };
        let vote = vote.map(CopiedVote::of);
        Some(StandbyCopy { bytes: Self::unsummed(&agreed), vote })
    }

    /// Whether the record of an `iterate` is for a later session than any that a `commit` record has an outcome of.
    pub fn is_ahead_of(&self, iterate: &[u8], commit: &[u8]) -> bool {
        let known = match self.open(Slot::Commit, commit) {
            Some(Record::Commit(record)) => {
                record.commit.map(|commit| commit.session).max(record.failure.map(|failure| failure.session))
            }
            _ => None,
        };
        self.open::<SavedIterate>(Slot::Iterate, iterate).map(|saved| saved.header.session) > known
    }

    /// The record that a controller can boot from, given the bytes of its copy.
    pub fn restore(&self, slot: Slot, mut bytes: Vec<u8>) -> Vec<u8> {
        if bytes != ERASED_RECORD {
            bytes.extend(self.checksum(slot.number(), &bytes));
        }
        bytes
    }
}
