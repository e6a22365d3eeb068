//! What a tree's links allow, before anything is installed.
//!
//! No bus may apply until it knows that every bus has voted, so news must cross the tree's diameter once. The
//! time of a hop is sampled from the link model itself, for three senders: an ideal one that repeats the smallest
//! possible datagram without pause, and the controllers' trains of votes and of decisions. The last two are then
//! played over the real tree, in to its centre and out again, since the slowest of all the paths sets the time.
//!
//! The centre commits only while enough time is left for its decision to reach every bus. That margin is not
//! modelled here: it comes from the agreement's own [`PathDelay`], given the sampled delay of a decision.

use feederwide_agreement::{Link, PathDelay};
use feederwide_channel::{Channel, Profile};
use feederwide_grid::generate::Sampler;
use feederwide_grid::statistics::percentile;
use feederwide_grid::{Network, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, HEADER_BYTES, Instant, Train};
use serde::Serialize;
use std::time::Duration;

const HOP_SAMPLES: u64 = 4000;
const TRIALS: usize = 300;

/// Payloads in bytes: a bare authentication tag, a vote with its summary, and a decision.
const LEAST_BYTES: usize = 16;
const VOTE_BYTES: usize = 190;
const DECISION_BYTES: usize = 70;

/// How long a controller's train of copies lasts, and when it sends another for want of an acknowledgement.
const TRAIN: Duration = Duration::from_millis(30);
const RETRY: Duration = Duration::from_millis(200);

/// Solving takes about as long as this share of the votes' journey, in a warm session with binding limits.
const SOLVING_SHARE: f64 = 0.4;

/// Hops that every session needs whatever its diameter: a few iterations, a neighbour's echo of the decision, the releases.
const FIXED_HOPS: f64 = 12.0;

/// Whether the deadline can be met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Nearly every warm session should be applied in time.
    Yes,
    /// A typical session fits, but a good share will fail.
    Marginal,
    /// Most sessions will fail, safely.
    No,
    /// No method that talks only to neighbours could meet it.
    Impossible,
}

/// The prospects of one tree, in seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Prediction {
    /// The diameter times the least delay of a link.
    pub floor_s: f64,
    /// The mean time in which an ideal sender crosses the diameter, with nothing to solve.
    pub fastest_s: f64,
    /// An estimate of the median warm session.
    pub typical_s: f64,
    /// An estimate of the deadline that 99% of warm sessions would meet.
    pub deadline_needed_s: f64,
    /// What that means for the real deadline.
    pub within_reach: Verdict,
}

/// Samples of how long a hop takes on one kind of link.
pub struct Hops {
    floor_s: f64,
    ideal_mean_s: f64,
    votes: Vec<f64>,
    decisions: Vec<f64>,
}

impl Hops {
    /// Samples a profile.
    pub fn of(profile: Profile) -> Self {
        Self {
            floor_s: profile.min_delay().as_secs_f64(),
            ideal_mean_s: mean(&sample(profile, LEAST_BYTES, TRAIN)),
            votes: sample(profile, VOTE_BYTES, RETRY),
            decisions: sample(profile, DECISION_BYTES, RETRY),
        }
    }

    /// The prospects of a tree whose links are all of this kind.
    pub fn predict(&self, network: &Network, tree: &Tree) -> Prediction {
        let (links, mut sampler) = (outward_links(network, tree), Sampler::new(0, 0));
        let lead_s = lead(&links, &self.decisions).as_secs_f64();
        let trial = |_| {
            let inward_s = (1.0 + SOLVING_SHARE) * slowest_path(&links, &self.votes, &mut sampler);
            let outward_s = slowest_path(&links, &self.decisions, &mut sampler);
            let decided_s = inward_s + FIXED_HOPS * mean(&self.votes);
            (decided_s + outward_s, decided_s + outward_s.max(lead_s))
        };
        let (sessions, needs): (Vec<f64>, Vec<f64>) = (0..TRIALS).map(trial).unzip();
        let (fastest_s, deadline_needed_s) =
            (self.ideal_mean_s * tree.diameter as f64, percentile(needs, 99));
        let (typical_s, deadline_s) = (percentile(sessions, 50), DEADLINE.as_secs_f64());
        let within_reach = match () {
            () if deadline_needed_s <= deadline_s => Verdict::Yes,
            () if typical_s <= deadline_s => Verdict::Marginal,
            () if fastest_s <= deadline_s => Verdict::No,
            () => Verdict::Impossible,
        };
        let floor_s = self.floor_s * tree.diameter as f64;
        Prediction { floor_s, fastest_s, typical_s, deadline_needed_s, within_reach }
    }
}

/// The time until the first copy arrives, if a train of copies at the link's rate starts every `period`.
fn sample(profile: Profile, payload_bytes: usize, period: Duration) -> Vec<f64> {
    let bits = 8.0 * (payload_bytes + HEADER_BYTES) as f64;
    let gap = profile.rate_bit_s().map_or(TRAIN, |rate| Duration::from_secs_f64(bits / rate as f64));
    let train = Train { payload_bytes, copies: TRAIN.div_duration_f64(gap).ceil() as u16, gap };
    let hop = |seed| {
        let mut channel = Channel::new(profile, seed, BusId(0), BusId(1));
        let (mut now, mut first) = (Instant::default(), None);
        while first.is_none_or(|arrival| now + profile.min_delay() < arrival) {
            first = first.into_iter().chain(channel.send(now, train)).min();
            now = now + period.max(gap * train.copies.into());
        }
        first.map_or(0.0, Instant::as_secs_f64)
    };
    (0..HOP_SAMPLES).map(hop).collect()
}

/// The tree's links, outward from its centre. Link `k` reaches place `k + 1` from the place it holds.
fn outward_links(network: &Network, tree: &Tree) -> Vec<usize> {
    let (mut links, mut pending) = (Vec::new(), vec![(tree.centre, tree.centre, 0)]);
    while let Some((bus, came_from, place)) = pending.pop() {
        for &(next, _) in network.links(bus).iter().filter(|&&(next, _)| next != came_from) {
            links.push(place);
            pending.push((next, bus, links.len()));
        }
    }
    links
}

/// The time that the centre wants in hand when it commits, if every link has measured these `hops`.
fn lead(links: &[usize], hops: &[f64]) -> Duration {
    let mean_s = mean(hops);
    let variance_s2 = mean(&Vec::from_iter(hops.iter().map(|hop| (hop - mean_s).powi(2))));
    let link = Link {
        mean: Duration::from_secs_f64(mean_s),
        deviation: Duration::from_secs_f64(variance_s2.sqrt()),
        ..Link::default()
    };
    let mut beyond = vec![PathDelay::default(); links.len() + 1];
    for (k, &from) in links.iter().enumerate().rev() {
        beyond[from] = PathDelay::longest([beyond[from], PathDelay::over(&link, beyond[k + 1])]);
    }
    beyond[0].lead()
}

fn slowest_path(links: &[usize], hops: &[f64], sampler: &mut Sampler) -> f64 {
    let mut times = vec![0.0];
    links.iter().for_each(|&from| times.push(times[from] + sampler.pick(hops)));
    times.into_iter().fold(0.0, f64::max)
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}
