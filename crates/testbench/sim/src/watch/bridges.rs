//! What the second promise says of a bridge: it keeps a device between its old and its new power, and for a limited time.

use super::Violation;
use feederwide_grid::Network;
use feederwide_model::timings::DEADLINE;
use feederwide_model::{Bridge, Device, Instant, Session, Setpoint};
use feederwide_plant::Mode;
use feederwide_record::Promise;
use std::time::Duration;

/// A limit or a curve is rounded to its registers' steps, which are finer than this share of the rating.
const ROUNDING_SHARE: f64 = 2e-3;

pub(super) struct Bridges<'a> {
    network: &'a Network,
    /// Only its timer ends the bridge of a device that is lost.
    longest: Duration,
    /// By device index.
    changeovers: Vec<Changeover>,
}

#[derive(Clone, Default)]
struct Changeover {
    old: (Session, Setpoint),
    /// The least real power that it has shed to from that.
    shed_mw: Option<f64>,
    /// Each bridge that it has had since, and from when. A driver may set one up in parts.
    bridges: Vec<(Instant, Bridge)>,
}

impl<'a> Bridges<'a> {
    pub fn new(network: &'a Network, revert: Duration) -> Self {
        let changeovers = vec![Changeover::default(); network.devices().len()];
        Self { network, longest: DEADLINE.max(revert), changeovers }
    }

    pub fn see_shed(&mut self, device: usize, shed_mw: f64) {
        let least = &mut self.changeovers[device].shed_mw;
        *least = Some(least.map_or(shed_mw, |least| least.min(shed_mw)));
    }

    pub fn see(&mut self, index: usize, mode: Mode, now: Instant) -> Result<(), Violation> {
        let in_time = self.check_age(index, now);
        let (changeover, (_, device)) = (&mut self.changeovers[index], &self.network.devices()[index]);
        let (old_session, old) = changeover.old;
        let (stray, next) = match mode {
            // Whatever follows, it asks no more than the old setpoint did.
            Mode::Bridge(bridge) => {
                changeover.bridges.push((now, bridge));
                (changeover.stray_on_way_to(device, Setpoint::default()), None)
            }
            Mode::Setpoint(session, new) => (
                changeover.stray_on_way_to(device, new).filter(|_| session > old_session),
                Some((session, new)),
            ),
            Mode::Local | Mode::Fallback => (None, Some(changeover.old)),
        };
        if let Some(old) = next {
            let shed_mw = changeover.shed_mw.filter(|_| old.0 == old_session);
            *changeover = Changeover { old, shed_mw, bridges: Vec::new() };
        }
        let Some(stray) = stray else { return in_time };
        Err((
            Promise::Adjacent,
            old_session,
            format!("had a device on {stray:?} between {old:?} and {mode:?}"),
        ))
    }

    pub fn check_age(&self, device: usize, now: Instant) -> Result<(), Violation> {
        let Changeover { old: (session, _), bridges, .. } = &self.changeovers[device];
        match bridges.first().map(|&(since, _)| now - since).filter(|&age| age > self.longest) {
            Some(age) => {
                Err((Promise::Adjacent, *session, format!("had kept a device on a bridge for {age:.1?}")))
            }
            None => Ok(()),
        }
    }
}

impl Changeover {
    /// A bridge that does not lie between the old setpoint and this one. Either of its powers may be left to the fallback.
    fn stray_on_way_to(&self, device: &Device, new: Setpoint) -> Option<Bridge> {
        let (old, slack) = (self.old.1, ROUNDING_SHARE * device.s_max_mva);
        let is_between = |value: f64, a: f64, b: f64| (a.min(b) - slack..=a.max(b) + slack).contains(&value);
        let [old_mw, new_mw] = [old, new].map(|setpoint| setpoint.told_p().min(device.most_p()));
        // A limit of its whole rating is its fallback, unless that has a lower cap.
        let is_whole = |mw: f64| mw >= device.most_p() - slack;
        let fits = |Bridge { cap_mw, q }: Bridge| {
            let is_cap_between = cap_mw.map(|mw| mw.min(device.most_p())).is_none_or(|mw| {
                is_between(mw, old_mw, new_mw)
                    || (is_whole(mw) && device.fallback_mw.is_none_or(is_whole))
                    || self.shed_mw.is_some_and(|shed| is_between(mw, shed, old_mw))
            });
            is_cap_between && (q == 0.0 || is_between(q, old.q, new.q))
        };
        self.bridges.iter().map(|&(_, bridge)| bridge).find(|&bridge| !fits(bridge))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{DeviceId, DeviceKind, Power};

    #[test]
    fn a_bridge_beyond_either_setpoint_is_found() {
        let device = Device::new(DeviceId(0), DeviceKind::Solar, 1.0);
        let [old, new] = [(0.6, -0.2), (0.4, -0.3)].map(|(p, q)| Setpoint::from(Power { p, q }));
        let is_found = |(cap_mw, q)| {
            let bridges = vec![(Instant::default(), Bridge { cap_mw: Some(cap_mw), q })];
            Changeover { old: (Session(1), old), shed_mw: None, bridges }
                .stray_on_way_to(&device, new)
                .is_some()
        };
        assert!(![(0.4, -0.2), (0.6, 0.0)].into_iter().any(is_found));
        assert!([(0.39, -0.2), (0.61, -0.2), (0.5, -0.19), (0.5, -0.31)].into_iter().all(is_found));
    }

    #[test]
    fn a_limit_of_the_whole_rating_is_a_stray_only_above_a_fallback_cap() {
        let is_found = |fallback_mw| {
            let device = Device { fallback_mw, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };
            let bridges = vec![(Instant::default(), Bridge { cap_mw: Some(1.0), q: 0.0 })];
            Changeover { bridges, ..Changeover::default() }
                .stray_on_way_to(&device, Setpoint::default())
                .is_some()
        };
        assert_eq!([None, Some(1.2), Some(0.9)].map(is_found), [false, false, true]);
    }
}
