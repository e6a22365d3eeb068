//! Has the connections give way whose limits leave a limit of the network without its room.
//!
//! That limit's bus asks for one step of [narrowing](Terms::narrowing) after another, and tries for its room again after each.
//! A rating asks only the buses beyond it. A voltage also asks towards the source, where the steps fade with the impedance that is
//! shared. So a weak street narrows the streets of its own transformer a little, and no others.

use feederwide_model::{Instant, Narrowing, Port, Site, Terms};
use std::time::Duration;

/// The parts of a step on the wire.
const PARTS: f64 = 1024.0;
/// A lesser share of a step is not worth taking.
const LEAST_SHARE: f64 = 0.15;

/// One bus's part in that.
#[derive(Clone, Debug, Default)]
pub(crate) struct Narrower {
    /// The steps that its own voltages have asked for, and its line's rating.
    asked: [u8; 2],
    /// By port, or none while no neighbour knows of a connection.
    heard: Vec<Narrowing>,
    /// When the last step will have shown in its spread.
    answered_at: Option<Instant>,
    /// The steps that its own connections have taken.
    taken: u8,
}

impl Narrower {
    /// Whether there are connections is still known.
    pub fn begin_session(&mut self) {
        self.heard.iter_mut().for_each(|heard| heard.steps = 0);
        (self.asked, self.answered_at, self.taken) = Default::default();
    }

    pub fn hear(&mut self, port: Port, narrowing: Narrowing) {
        if narrowing != Narrowing::default() && self.heard.len() <= port {
            self.heard.resize(port + 1, Narrowing::default());
        }
        if let Some(heard) = self.heard.get_mut(port) {
            *heard = Narrowing { steps: heard.steps.max(narrowing.steps), ..narrowing };
        }
    }

    /// Whether it has heard of any connection.
    pub fn knows_of_any(&self) -> bool {
        !self.heard.is_empty()
    }

    /// Asks for a `stride` of steps for each kind of limit that `lacks` its room, if that can help. Its own connections may be able to.
    /// Returns whether it has asked.
    pub fn ask(&mut self, site: &Site, lacks: [bool; 2], can_narrow: bool, stride: u8) -> bool {
        let can_help = [None, site.parent_port()].map(|but| can_narrow || self.can_narrow_beyond(but));
        let before = self.asked;
        for kind in (0..2).filter(|&kind| lacks[kind] && can_help[kind] && self.answered_at.is_none()) {
            self.asked[kind] = (self.asked[kind].max(self.taken) + stride).min(Terms::MOST_NARROWING);
        }
        self.asked != before
    }

    /// Has the connections at and beyond the bus take so many `steps`.
    pub fn take_at_least(&mut self, steps: u8) {
        self.asked[1] = self.asked[1].max(steps);
    }

    /// The steps for its own connections, if they are news. Those show within the time of a `crossing`.
    pub fn take_steps(
        &mut self,
        site: &Site,
        has_asked: bool,
        crossing: Duration,
        now: Instant,
    ) -> Option<u8> {
        let of_parent = site.parent_port().and_then(|port| self.heard.get(port)).map_or(0, |it| it.steps);
        let steps = (self.pressure(site).max(f64::from(of_parent) / PARTS) - LEAST_SHARE).ceil() as u8;
        let steps = steps.max(self.asked[1]).min(Terms::MOST_NARROWING);
        let is_news = std::mem::replace(&mut self.taken, steps) != steps;
        if is_news || has_asked {
            self.answered_at = Some(now + crossing);
        }
        is_news.then_some(steps)
    }

    /// Until then, any room that it has given up was given up for wider limits.
    pub fn answered_at(&self) -> Option<Instant> {
        self.answered_at
    }

    /// Returns whether that time has just come.
    pub fn take_answer(&mut self, now: Instant) -> bool {
        self.answered_at.take_if(|at| *at <= now).is_some()
    }

    /// For the neighbour on `port`, from a bus with this impedance to the source.
    pub fn advice(&self, site: &Site, port: Port, can_narrow: bool, impedance_pu: f64) -> Narrowing {
        let steps = match site.line.filter(|_| site.parent_port() == Some(port)) {
            Some(line) => self.pressure(site) * (1.0 - line.r_pu.hypot(line.x_pu) / impedance_pu).max(0.0),
            None => self.taken.into(),
        };
        Narrowing {
            steps: (PARTS * steps) as u16,
            can_narrow: can_narrow || self.can_narrow_beyond(Some(port)),
        }
    }

    fn can_narrow_beyond(&self, but: Option<Port>) -> bool {
        self.heard.iter().enumerate().any(|(port, heard)| heard.can_narrow && Some(port) != but)
    }

    /// The steps that the voltages at and beyond the bus ask of it.
    fn pressure(&self, site: &Site) -> f64 {
        let below = self.heard.iter().skip(site.child_ports().start).map(|it| f64::from(it.steps) / PARTS);
        below.fold(self.asked[0].into(), f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{BusId, Line};

    #[test]
    fn a_voltage_asks_towards_the_source_by_the_shared_impedance_and_a_rating_only_outwards() {
        let line = Some(Line { r_pu: 0.75, x_pu: 0.0, i_max_pu: None });
        let site = Site { line, neighbours: vec![BusId(0), BusId(2)], ..Site::new(BusId(1)) };
        let told = |lacks, beyond: Port| {
            let (mut own, now) = (Narrower::default(), Instant::default());
            own.hear(beyond, Narrowing { steps: 0, can_narrow: true });
            let has_asked = own.ask(&site, lacks, false, 1);
            own.take_steps(&site, has_asked, Duration::from_secs(1), now);
            assert!(!own.ask(&site, lacks, false, 1), "it waits for the answer");
            [0, 1].map(|port| own.advice(&site, port, false, 1.0).steps)
        };
        assert_eq!(told([true, false], 0), [256, 1024]);
        assert_eq!([told([false, true], 1), told([false, true], 0)], [[0, 1024], [0, 0]]);
    }
}
