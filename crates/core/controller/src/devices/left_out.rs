//! What a session takes a device to do that it leaves out.
//!
//! The limits are proved for the device's whole [range](InjectionRange). The session is solved and costed for one point
//! of that, which is the device's fallback. But a limit that the device has published may hold or pass, and a cap that has
//! not lately been read back may or may not be there. Nor need a battery or load stop at the end of its forecast range.
//! Its fallback is then *doubtful*, and the session takes the end of the
//! range that needs no further room. It begins at the higher, since most limits that bind are on export, and turns to the
//! lower as soon as its prices call for that. But an inverter is expected at its case's cap, with room for all its sun,
//! unless it was never seen to keep that cap and its range would fill most of its line.
//!
//! A session that runs out of time *assumes* the likeliest point, proves the limits only there, and marks the device.

use super::{Devices, State};
use feederwide_model::{
    ACCURACY_SHARE, Device, DeviceKind, DeviceRange, InjectionRange, Line, Power, Site, tolerance,
};
use serde::{Deserialize, Serialize};

/// Where limits bind on both sides, the prices would turn a device to and fro.
const MOST_TURNS: u8 = 2;

/// Room on a line is a lower rating, so there is none for a step of more than this share of that.
const WIDEST_SHARE: f64 = 0.7;

/// A device that a vote gives no setpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    /// Its place among its bus's devices.
    pub device: usize,
    /// Its rows of the forecast.
    pub forecast: DeviceRange,
    /// What it may do, with the point that the session is solved for.
    pub range: InjectionRange,
    /// Whether the limits are proved only for that point.
    pub is_assumed: bool,
}

/// Which end a session takes of a device whose fallback is doubtful.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Doubt {
    /// The one at which it injects most.
    #[default]
    Higher,
    /// The other.
    Lower,
    /// The limits cannot be kept otherwise, so the session expects the case's cap.
    CaseCap,
}

/// What the prices at a left-out device say of the point that it is solved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pull {
    /// A limit needs room in case it injects less.
    Down,
    /// Or more.
    Up,
    /// What it is taken to inject is straining a limit.
    Strained,
}

impl Devices {
    pub(super) fn leave_out(
        &self,
        place: usize,
        device: &Device,
        forecast: DeviceRange,
        line: Option<Line>,
    ) -> LeftOut {
        let state = &self.states[place];
        let mut range = state.range(device, forecast);
        if !state.has_answered && device.q_per_p.is_none() && (device.has_curve() || self.has_changed) {
            range = range.with_any_curve(device);
        }
        let [unhindered_mw, limited_mw, capped_mw] = state.likely_mw(device, forecast);
        let had_cap = device
            .fallback_mw
            .zip(state.former_cap_mw)
            .is_some_and(|(case, read)| (case - read).abs() <= ACCURACY_SHARE * device.s_max_mva);
        let rating = line.and_then(|line| line.i_max_pu).unwrap_or(f64::INFINITY);
        let has_room =
            device.fallback_mw.is_some() && capped_mw.max(unhindered_mw - capped_mw) < WIDEST_SHARE * rating;
        let p = match (state.doubt, self.is_assuming) {
            _ if !state.is_doubtful(device, forecast) => unhindered_mw,
            _ if had_cap || has_room => capped_mw,
            (Doubt::Higher, false) => range.p_mw[1],
            (Doubt::Lower, false) => range.p_mw[0],
            (Doubt::Higher | Doubt::Lower, true) => limited_mw,
            (Doubt::CaseCap, _) => capped_mw,
        };
        let p = p.clamp(-device.most_p(), device.most_p());
        range.expected = Power { p, q: range.q_per_p * p };
        LeftOut {
            device: place,
            forecast,
            range,
            is_assumed: (self.is_assuming || self.are_too_wide) && !range.is_point(),
        }
    }

    /// Moves a device whose fallback is doubtful to the point that its prices call for, until they call for another or the
    /// doubt ends. Returns whether that changes the problem.
    pub fn follow(&mut self, device: &Device, one: &LeftOut, pull: Option<Pull>) -> bool {
        let state = &mut self.states[one.device];
        if !state.is_doubtful(device, one.forecast) {
            state.doubt = Doubt::Higher;
            return false;
        }
        state.doubt = match (state.doubt, pull) {
            (Doubt::Higher, Some(Pull::Strained)) if device.fallback_mw.is_some() => Doubt::CaseCap,
            (Doubt::Higher, Some(Pull::Down)) if state.turns < MOST_TURNS => Doubt::Lower,
            (Doubt::Lower, Some(Pull::Up)) if state.turns < MOST_TURNS => Doubt::Higher,
            _ => return false,
        };
        state.turns += 1;
        true
    }

    /// Keeps the devices that were out of reach at the forecast out of this session, even if they answer its probe. News
    /// that their ranges are withdrawn would not cross a deep tree in time.
    pub fn keep_lost_out(&mut self) {
        self.states.iter_mut().for_each(|state| state.is_probing &= !state.is_left_out);
    }

    /// Whether all that a device may do, by what is known now, lies within what a vote took it to do.
    pub fn bear_out(&self, site: &Site, proved: &LeftOut) -> bool {
        let present = site.devices.get(proved.device).zip(self.states.get(proved.device));
        present.is_none_or(|(device, state)| proved.range.covers(&state.range(device, proved.forecast)))
    }
}

impl State {
    /// What the device gives if nothing hinders it, under the limits that it has published, and under the case's cap as well.
    fn likely_mw(&self, device: &Device, forecast: DeviceRange) -> [f64; 3] {
        let unhindered_mw = Device { fallback_mw: self.cap_mw, ..*device }.farthest_fallback_p(forecast);
        let case_cap_mw = device.fallback_mw.filter(|_| self.cap_mw.is_none()).unwrap_or(f64::MAX);
        let under = |cap_mw: f64| self.within_limits(device, forecast, unhindered_mw.min(cap_mw));
        [unhindered_mw, under(f64::MAX), under(case_cap_mw)]
    }

    fn is_doubtful(&self, device: &Device, forecast: DeviceRange) -> bool {
        let [unhindered_mw, _, capped_mw] = self.likely_mw(device, forecast);
        let others = [capped_mw, self.range(device, forecast).expected.p];
        others.iter().any(|p| (p - unhindered_mw).abs() > tolerance::DEVICE_MW)
    }

    fn range(&self, device: &Device, forecast: DeviceRange) -> InjectionRange {
        let corners = |[least, most]: [Power; 2]| {
            [least, most, Power { p: least.p, q: most.q }, Power { p: most.p, q: least.q }]
        };
        let unmeasured = InjectionRange::without_setpoint(device, forecast, self.cap_mw);
        let seen = self.seen_beyond(device, forecast).into_iter().flat_map(corners);
        let released = seen.fold(unmeasured, InjectionRange::including);
        match self.held.map(|held| held.extremes(device, forecast)) {
            Some(ends) if device.q_per_p.is_some() => released.holding(&ends),
            Some(ends) => released.holding(&corners(ends)),
            None => released,
        }
    }

    /// What it was measured to inject, unless its meter's error could explain that.
    fn seen_beyond(&self, device: &Device, forecast: DeviceRange) -> Option<[Power; 2]> {
        let mut explained = InjectionRange::without_setpoint(device, forecast, self.cap_mw);
        let error = ACCURACY_SHARE * device.s_max_mva;
        for [least, most] in [&mut explained.p_mw, &mut explained.q_mvar] {
            (*least, *most) = (*least - error, *most + error);
        }
        self.seen.filter(|ends| !ends.iter().all(|&end| explained.contains(end)))
    }

    /// The nearest to the real power `p` that the device was last measured or said to give.
    fn within_limits(&self, device: &Device, forecast: DeviceRange, p: f64) -> f64 {
        // What an inverter was seen to give says nothing of its sun now.
        if let Some([least, most]) =
            self.seen_beyond(device, forecast).filter(|_| device.kind != DeviceKind::Solar)
        {
            return p.min(most.p).max(least.p);
        }
        let fixed = Device { q_per_p: device.q_per_p.or(Some(0.0)), ..*device };
        let able =
            self.capability.confine(fixed, DeviceRange { p_ref: p, p_min: p.min(0.0), p_max: p.max(0.0) });
        able.map_or(0.0, |(_, able)| p.min(able.p_max).max(able.p_min))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DeviceCondition;
    use feederwide_model::{BusId, Capability, ControlMode, DeviceId, DeviceKind, Forecast, Resolution};

    const SUN: DeviceRange = DeviceRange { p_ref: 0.03, p_min: 0.001, p_max: 0.03 };
    const CHARGING: DeviceRange = DeviceRange { p_ref: -0.025, p_min: -0.04, p_max: 0.04 };

    const WEAK_LINE: Line = Line { r_pu: 0.1, x_pu: 0.1, i_max_pu: Some(0.025) };

    struct Bus {
        site: Site,
        devices: Devices,
        range: DeviceRange,
    }

    impl Bus {
        /// An inverter has a cap of 8 kW in its case.
        fn with_one(kind: DeviceKind, range: DeviceRange) -> Self {
            let fallback_mw = (kind == DeviceKind::Solar).then_some(0.008);
            let device = Device { fallback_mw, ..Device::new(DeviceId(0), kind, 0.04) };
            let site = Site { devices: vec![device], line: Some(WEAK_LINE), ..Site::new(BusId(1)) };
            Self { devices: Devices::new(&site, false), site, range }
        }

        fn publishing(mut self, p_min: f64, p_max: f64) -> Self {
            let capability = Capability { p_min, p_max, ..Capability::default() };
            self.devices
                .set_condition(0, DeviceCondition::Ready(Resolution { capability, ..Resolution::default() }));
            self
        }

        fn lost(mut self, cap_mw: Option<f64>) -> Self {
            self.devices.states[0].cap_mw = cap_mw;
            self.devices.set_condition(0, DeviceCondition::OutOfReach);
            self
        }

        fn left_out(&self) -> LeftOut {
            let forecast = Forecast { ranges: vec![self.range], ..Forecast::default() };
            let problem = self.devices.problem(&self.site, &forecast);
            let one = problem.left_out[0];
            assert_eq!(problem.injections(&[Power { p: 1.0, q: 1.0 }], None), [one.range.expected]);
            assert!(one.range.contains(one.range.expected));
            one
        }

        fn pull(&mut self, pull: Pull) {
            let one = self.left_out();
            assert!(self.devices.follow(&self.site.devices[0], &one, Some(pull)));
        }

        /// The least that it is proved for, what it is solved for, and the most, in kW.
        fn kilowatts(&self) -> [f64; 3] {
            let InjectionRange { expected, p_mw: [least, most], .. } = self.left_out().range;
            [least, expected.p, most].map(|p| (p * 1e3).round())
        }
    }

    #[test]
    fn a_lost_inverter_may_be_dead_and_keeps_only_a_cap_that_was_lately_read() {
        for (cap_mw, most) in [(Some(0.008), 8.0), (Some(0.02), 20.0), (None, 30.0)] {
            assert_eq!(Bus::with_one(DeviceKind::Solar, SUN).lost(cap_mw).kilowatts(), [0.0, most, most]);
        }
    }

    #[test]
    fn an_inverter_that_has_never_answered_is_costed_at_its_cap_and_proved_for_its_sun() {
        let mut bus = Bus::with_one(DeviceKind::Solar, SUN).lost(None);
        bus.site.line = Some(Line { i_max_pu: Some(0.04), ..WEAK_LINE });
        assert_eq!(bus.kilowatts(), [0.0, 8.0, 30.0]);
    }

    /// The cap was read from its predecessor in the last 15 minutes, and it has none. Nobody has named its serial.
    #[test]
    #[should_panic(expected = "it is proved at its predecessor's cap")]
    fn known_issue_a_new_inverter_that_has_never_answered_is_briefly_taken_for_its_predecessor() {
        let [.., most] = Bus::with_one(DeviceKind::Solar, SUN).lost(Some(0.008)).kilowatts();
        assert_eq!(most, 30.0, "it is proved at its predecessor's cap");
    }

    #[test]
    fn a_lost_battery_may_take_anything_up_to_what_it_prefers_whatever_it_has_published() {
        assert_eq!(Bus::with_one(DeviceKind::Battery, CHARGING).lost(None).kilowatts(), [-25.0, -25.0, 0.0]);
        let limited = Bus::with_one(DeviceKind::Battery, CHARGING).publishing(-0.005, 0.04);
        assert_eq!(limited.lost(None).kilowatts(), [-25.0, 0.0, 0.0]);
    }

    #[test]
    fn a_battery_that_prefers_more_than_its_range_may_take_that() {
        let bus = Bus::with_one(DeviceKind::Battery, DeviceRange { p_min: -0.01, ..CHARGING });
        let mut bus = bus.lost(None);
        assert_eq!(bus.kilowatts(), [-25.0, 0.0, 0.0]);
        bus.devices.is_assuming = true;
        assert_eq!(bus.kilowatts(), [-25.0, -25.0, 0.0], "only a setpoint would hold it to its range");
    }

    #[test]
    fn a_tripped_inverter_is_solved_for_its_sun_until_its_session_turns_to_the_trip_or_assumes_it() {
        let tripped = || Bus::with_one(DeviceKind::Solar, SUN).publishing(0.0, 0.0);
        assert_eq!((tripped().kilowatts(), tripped().left_out().is_assumed), ([0.0, 30.0, 30.0], false));
        let (mut late, mut assuming) = (tripped(), tripped());
        late.pull(Pull::Down);
        assert_eq!((late.kilowatts(), late.left_out().is_assumed), ([0.0, 0.0, 30.0], false));
        assuming.devices.is_assuming = true;
        assert_eq!((assuming.kilowatts(), assuming.left_out().is_assumed), ([0.0, 0.0, 30.0], true));
    }

    /// The inverter may never have been given that cap.
    #[test]
    fn a_late_session_assumes_the_case_s_cap_only_if_nothing_else_keeps_the_limits() {
        let mut bus = Bus::with_one(DeviceKind::Solar, SUN).lost(None);
        bus.devices.is_assuming = true;
        assert_eq!(bus.kilowatts(), [0.0, 30.0, 30.0]);
        bus.pull(Pull::Strained);
        assert_eq!(bus.kilowatts(), [0.0, 8.0, 30.0]);
    }

    #[test]
    fn a_device_that_can_do_only_one_thing_is_never_marked() {
        let mut idle = Bus::with_one(DeviceKind::Battery, DeviceRange { p_ref: 0.0, ..CHARGING }).lost(None);
        idle.devices.is_assuming = true;
        assert!(!idle.left_out().is_assumed);
    }

    #[test]
    fn what_a_device_was_measured_to_give_is_in_its_range() {
        let mut bus = Bus::with_one(DeviceKind::Battery, CHARGING).lost(None);
        let stuck = [Power { p: 0.009, q: -0.004 }, Power { p: 0.01, q: -0.002 }];
        bus.devices.states[0].seen = Some(stuck);
        assert_eq!(bus.kilowatts(), [-25.0, 10.0, 10.0]);
        assert!(stuck.iter().all(|&power| bus.left_out().range.contains(power)));
        bus.devices.states[0].seen = Some([Power { p: 0.0005, q: -0.0005 }; 2]);
        assert_eq!(
            (bus.left_out().range.p_mw[1], bus.left_out().range.q_mvar),
            (0.0, [0.0; 2]),
            "that is noise"
        );
    }

    #[test]
    fn an_inverter_that_is_found_without_its_cap_voids_the_proof_and_one_that_trips_does_not() {
        let is_borne_out = |sun_mw, upset: fn(Bus) -> Bus| {
            let range = DeviceRange { p_ref: sun_mw, p_min: 0.0, p_max: sun_mw };
            let bus = Bus::with_one(DeviceKind::Solar, range).lost(Some(0.008));
            let (proved, bus) = (bus.left_out(), upset(bus));
            bus.devices.bear_out(&bus.site, &proved)
        };
        assert!(is_borne_out(0.03, |bus| bus.publishing(0.0, 0.0)));
        assert!(is_borne_out(0.005, |bus| bus.lost(None)));
        assert!(!is_borne_out(0.03, |bus| bus.lost(None)));
        assert!(!is_borne_out(0.03, |bus| bus.lost(Some(0.04))));
    }

    #[test]
    fn an_earlier_curve_counts_until_the_inverter_is_found_without_it() {
        for (control, has_changed, keeps_other_curve, most_q) in [
            (ControlMode::Curve, false, true, 0.0176),
            (ControlMode::Curve, true, false, 0.0),
            (ControlMode::Fixed, true, true, 0.0176),
            (ControlMode::Fixed, false, true, 0.0),
        ] {
            let mut bus = Bus::with_one(DeviceKind::Solar, SUN);
            (bus.site.devices[0].control, bus.devices.has_changed) = (control, has_changed);
            let resolution = Resolution { keeps_other_curve, ..Resolution::default() };
            bus.devices.set_condition(0, DeviceCondition::Ready(resolution));
            assert_eq!(bus.lost(None).left_out().range.q_mvar, [-most_q, most_q]);
        }
    }
}
