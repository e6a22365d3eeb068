//! The votes of one bus in one session that may yet be committed.
//!
//! A slow session has a hundred for each bus, so they share their allocations.

use feederwide_controller::{Event, LeftOut};
use feederwide_model::{Allotment, Correction, Port, Position, PositionRange, Setpoint, Violation};

#[derive(Default)]
pub(crate) struct OpenVotes {
    heads: Vec<Head>,
    setpoints: Vec<Option<Setpoint>>,
    merged: Vec<(Port, u64)>,
    /// By number. Only the centre's votes have one.
    gap_shares: Vec<(u64, f64)>,
    /// By the place of the first vote that has each. It seldom changes.
    corrections: Vec<(usize, Correction)>,
    exceeded: Vec<Violation>,
    positions: Vec<Position>,
    left_out: Vec<LeftOut>,
    exposed: Vec<Violation>,
    position_ranges: Vec<PositionRange>,
    allotments: Vec<Allotment>,
}

struct Head {
    number: u64,
    time_s: f64,
    is_provisional: bool,
    is_unproved: bool,
    /// Where its part of each list ends, and the next vote's begins.
    ends: [u32; 8],
}

#[derive(Clone, Copy)]
pub(crate) struct Vote<'a> {
    pub time_s: f64,
    pub gap_share: Option<f64>,
    pub is_unproved: bool,
    pub setpoints: &'a [Option<Setpoint>],
    pub is_provisional: bool,
    pub correction: Correction,
    pub merged: &'a [(Port, u64)],
    pub exceeded: &'a [Violation],
    pub positions: &'a [Position],
    pub left_out: &'a [LeftOut],
    pub exposed: &'a [Violation],
    pub position_ranges: &'a [PositionRange],
    pub allotments: &'a [Allotment],
}

impl OpenVotes {
    /// A vote without a number is left out, since no commit can name it.
    pub fn push(&mut self, time_s: f64, event: &Event) {
        let Some(number) = event.vote else { return };
        self.setpoints.extend(&event.setpoints);
        self.merged.extend(&event.merged);
        self.exceeded.extend(&event.exceeded);
        self.positions.extend(&event.positions);
        self.left_out.extend(&event.left_out);
        self.exposed.extend(&event.exposed);
        self.position_ranges.extend(&event.position_ranges);
        self.allotments.extend(&event.allotments);
        self.gap_shares.extend(event.gap_share.map(|share| (number, share)));
        let correction = event.correction.as_deref().copied().unwrap_or_default();
        if correction != self.correction_at(self.heads.len()) {
            self.corrections.push((self.heads.len(), correction));
        }
        let lengths = [
            self.setpoints.len(),
            self.merged.len(),
            self.exceeded.len(),
            self.positions.len(),
            self.left_out.len(),
            self.exposed.len(),
            self.position_ranges.len(),
            self.allotments.len(),
        ];
        let ends = lengths.map(|end| end as u32);
        let &Event { is_provisional, is_unproved, .. } = event;
        self.heads.push(Head { number, time_s, is_provisional, is_unproved, ends });
    }

    /// A bus that restarts reports its vote again. While it has an old bundle it can name only some of the votes that it
    /// merged, so the first of the fullest reports counts.
    pub fn find(&self, number: u64) -> Option<Vote<'_>> {
        let places = (0..self.heads.len()).filter(|&place| self.heads[place].number == number);
        places.map(|place| self.at(place)).min_by_key(|vote| std::cmp::Reverse(vote.merged.len()))
    }

    fn correction_at(&self, place: usize) -> Correction {
        self.corrections.iter().rfind(|&&(first, _)| first <= place).map(|&(_, own)| own).unwrap_or_default()
    }

    fn at(&self, place: usize) -> Vote<'_> {
        let head = &self.heads[place];
        let starts = self.heads[..place].last().map_or([0; 8], |before| before.ends);
        let part = |list: usize| starts[list] as usize..head.ends[list] as usize;
        Vote {
            time_s: head.time_s,
            gap_share: self.gap_shares.iter().find(|(own, _)| *own == head.number).map(|&(_, share)| share),
            setpoints: &self.setpoints[part(0)],
            is_provisional: head.is_provisional,
            is_unproved: head.is_unproved,
            correction: self.correction_at(place),
            merged: &self.merged[part(1)],
            exceeded: &self.exceeded[part(2)],
            positions: &self.positions[part(3)],
            left_out: &self.left_out[part(4)],
            exposed: &self.exposed[part(5)],
            position_ranges: &self.position_ranges[part(6)],
            allotments: &self.allotments[part(7)],
        }
    }
}
