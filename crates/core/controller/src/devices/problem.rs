//! One bus's part of a session's problem, as its devices' conditions have shaped it.
//!
//! **Sun.** A solar plant is solved and proved within its sun. An upper bound beyond that is only its cap.
//!
//! **Published limits.** A device that can do less than the case and the forecast say is solved and proved within that.
//!
//! **Register steps.** The solver gets each range with its ends moved inwards to what the device can be told, and its
//! answer is [rounded](super::rounding) before the vote. The certificate gets the range without that, so the cost is still
//! measured against the optimum without any steps.
//!
//! **Half circles.** The solver begins with all that the certificate allows a battery with [two rates](feederwide_model::HalfCircle),
//! and the vote takes the nearest point that the battery can give. A late session solves within that point's convex part.
//!
//! **Measurements** enter here and nowhere else, as the session's [`Correction`] of the site.
//!
//! **Curves and caps** are added to the voted injections afterwards, so neither the solver nor the certificate knows of them.

use super::{Devices, LeftOut, Sensitivity};
use crate::tree_wide::short_of_nose;
use feederwide_agreement::Stance;
use feederwide_model::{
    Allotment, Bid, Correction, Curve, DeviceRange, Forecast, InjectionRange, Power, Resolution, Setpoint,
    Site,
};
use feederwide_solver::Estimate;

/// An inverter that may go uncapped is not curtailed by less than this share of its rating.
const LEAST_CURTAILMENT_SHARE: f64 = 1e-3;

#[derive(Clone, Debug)]
pub(crate) struct Problem {
    /// With each device that is left out fixed at its expected point, and each stepper where the bus aims it.
    pub site: Site,
    /// Likewise.
    pub forecast: Forecast,
    /// The site for the solver, if that differs.
    narrowed_site: Option<Site>,
    /// The ranges for the solver.
    pub narrowed: Vec<DeviceRange>,
    pub left_out: Vec<LeftOut>,
    /// The connections, by their places. The site and the forecast have each as it is [posed](Bid::posed).
    pub bids: Vec<(usize, Bid)>,
    is_assumed: bool,
    pub stance: Stance,
    pub correction: Correction,
    /// `None` for a device that gets no setpoint.
    resolutions: Vec<Option<Resolution>>,
}

impl Devices {
    pub fn problem(&self, site: &Site, forecast: &Forecast) -> Problem {
        let flow_limit = forecast.flow_limit.map(|limit| site.narrowed_flow(limit, forecast.jump_factor));
        let site = site.narrowed(forecast.jump_factor).expect("the forecast was validated for this site");
        let (mut site, correction) = (site.corrected(&self.correction), self.correction);
        let mut forecast = Forecast { flow_limit, ..forecast.clone() };
        if let Some(wiring) = &mut site.wiring {
            wiring.set_positions(&forecast.phase_loads);
            for (place, stepper) in self.steppers.iter().enumerate() {
                wiring.move_stepper(place, stepper.position());
            }
            wiring.position_ranges = self.position_ranges();
        }
        let (mut narrowed, mut resolutions, mut left_out) = (Vec::new(), Vec::new(), Vec::new());
        let (mut parts, mut bids) = (Vec::new(), Vec::new());
        for (place, (device, range)) in site.devices.iter_mut().zip(&mut forecast.ranges).enumerate() {
            *device = forecast.costs.get(&place).map_or(*device, |offer| offer.of(*device));
            if let Some(terms) = self.terms(place, device) {
                let bid = Bid::new(device, *range, terms);
                (*device, *range) = bid.posed(forecast.energy_price);
                bids.push((place, bid));
                narrowed.push(*range);
                resolutions.push(None);
                continue;
            }
            let resolution = self.states[place].resolution().filter(|_| !self.is_buffer);
            // A device whose published limits leave nothing of its range is left out too.
            let usable = resolution.and_then(|mut resolution| {
                let sunlit = device.within_sun(*range);
                if sunlit.p_max < range.p_max {
                    resolution.capability.p_max = resolution.capability.p_max.min(range.p_max);
                }
                let (device, range) = resolution.confine(*device, sunlit)?;
                let range = resolution.reaching_a_level(&device, range);
                let near = self.states[place].part_near;
                let (part, of_part) = resolution.nearest_part(device, range, near.unwrap_or_default())?;
                parts.extend(near.map(|_| (place, part)));
                let narrowed = if near.is_some() { of_part } else { resolution.narrow(&device, range)? };
                Some((resolution, (device, range), narrowed))
            });
            (*device, *range) = match usable {
                Some((_, able, _)) => able,
                None => {
                    let one =
                        self.leave_out(place, device, *range, forecast.unattended_mw.get(&place).copied());
                    left_out.push(one);
                    device.fixed_at(*range, one.range.expected.p)
                }
            };
            narrowed.push(usable.map_or(*range, |(.., range)| range));
            resolutions.push(usable.map(|(resolution, ..)| resolution));
        }
        let mut narrowed_site = None;
        for (place, part) in parts {
            narrowed_site.get_or_insert_with(|| site.clone()).devices[place] = part;
        }
        let (stance, is_assumed) = (self.stance(), self.is_assuming || self.are_too_wide);
        Problem {
            site,
            narrowed_site,
            forecast,
            narrowed,
            left_out,
            bids,
            is_assumed,
            stance,
            correction,
            resolutions,
        }
    }
}

impl Problem {
    pub fn leaves_out(&self, device: usize) -> bool {
        self.resolutions[device].is_none()
    }

    /// What the solver keeps room for, by the devices' places: what those that are left out may do, and each connection's tube.
    pub fn ranges(&self) -> Vec<(usize, InjectionRange)> {
        self.ranges_with(|_, bid| bid.tube(0.0))
    }

    /// The same with what each connection may really do, if these `injections` are committed.
    pub fn proved_ranges(&self, injections: &[Power]) -> Vec<(usize, InjectionRange)> {
        self.ranges_with(|place, bid| bid.proved(injections[place].p))
    }

    /// Those that are more than one point.
    fn ranges_with(&self, of_bid: impl Fn(usize, &Bid) -> InjectionRange) -> Vec<(usize, InjectionRange)> {
        let left_out = self.left_out.iter().map(|one| (one.device, one.range));
        let all = left_out.chain(self.bids.iter().map(|(place, bid)| (*place, of_bid(*place, bid))));
        all.filter(|(_, range)| !range.is_point()).collect()
    }

    /// What each connection gets, for these [`injections`](Self::injections).
    pub fn allotments(&self, injections: &[Power]) -> Vec<Allotment> {
        self.bids
            .iter()
            .map(|(place, bid)| bid.allot(*place, injections[*place].p, self.is_assumed))
            .collect()
    }

    /// The places of the batteries that have two rates.
    pub fn half_circles(&self) -> impl Iterator<Item = usize> {
        let has_one = |&place: &usize| self.resolutions[place].is_some_and(|one| one.half_circle.is_some());
        (0..self.resolutions.len()).filter(has_one)
    }

    /// The site as the solver is to see it.
    pub fn narrowed_site(&self) -> &Site {
        self.narrowed_site.as_ref().unwrap_or(&self.site)
    }

    /// The forecast as the solver is to see it.
    pub fn narrowed_forecast(&self) -> Forecast {
        Forecast { ranges: self.narrowed.clone(), ..self.forecast.clone() }
    }

    /// Whether any device's steps are so coarse that the direction of rounding matters.
    pub fn has_coarse_steps(&self, sensitivity: &Sensitivity) -> bool {
        self.resolutions
            .iter()
            .flatten()
            .any(|&resolution| sensitivity.coarse_steps(resolution) != Power::default())
    }

    /// What each device will inject if the solver's `wanted` setpoints are committed. Given a `sensitivity`, coarse steps
    /// are rounded in the direction that relieves the limits.
    pub fn injections(&self, wanted: &[Power], sensitivity: Option<Sensitivity>) -> Vec<Power> {
        let injection = |(index, &wanted): (usize, &Power)| {
            let (device, range) = (&self.site.devices[index], self.narrowed[index]);
            let Some(resolution) = self.resolutions[index] else { return device.nearest(range, wanted) };
            let part = resolution.half_circle.and_then(|_| resolution.nearest_part(*device, range, wanted));
            let (device, range, wanted) = part.as_ref().map_or((device, range, wanted), |(part, range)| {
                (part, *range, part.nearest(*range, part.within_circle(wanted)))
            });
            // Near the top of its circle, a little more real power costs much of the reactive power.
            let whole = device.nearest(range, Power { p: range.p_ref, ..wanted });
            let change = (range.p_ref - wanted.p).max((whole.q - wanted.q).abs());
            let is_nearly_whole = change < LEAST_CURTAILMENT_SHARE * device.s_max_mva
                && resolution.lifted_cap(device, self.forecast.ranges[index]).is_some();
            let wanted = if is_nearly_whole { whole } else { wanted };
            let leaning = sensitivity.as_ref().map(|by| by.lean(index, device, resolution, wanted));
            resolution.round(device, range, leaning.unwrap_or(wanted))
        };
        wanted.iter().enumerate().map(injection).collect()
    }

    /// What each device is to be told, for these [`injections`](Self::injections). Each dead band gets this widening.
    pub fn setpoints(
        &self,
        injections: &[Power],
        estimate: &Estimate,
        slopes: &[f64],
        widening_pu: [f64; 2],
    ) -> Vec<Option<Setpoint>> {
        let setpoint = |(index, &power): (usize, &Power)| {
            let (device, range) = (&self.site.devices[index], self.narrowed[index]);
            let resolution = self.resolutions[index]?;
            let cap =
                resolution.lifted_cap(device, self.forecast.ranges[index]).filter(|_| power.p == range.p_ref);
            let setpoint = Setpoint { cap, ..power.into() };
            if device.has_curve() && !resolution.lacks_curves && slopes[index] > 0.0 {
                let factor = self.correction.terminal_factor(&self.site);
                return Some(short_of_nose(
                    Setpoint { widening_pu: widening_pu.map(|own| scaled_widening(own, factor)), ..setpoint }
                        .with_curve(
                            device,
                            factor * estimate.terminal_voltage(&self.site, device),
                            slopes[index],
                        )
                        .sparing_real_power(&self.site, device),
                    &self.site,
                    device,
                ));
            }
            Some(setpoint)
        };
        injections.iter().enumerate().map(setpoint).collect()
    }
}

/// A curve's corners must stay on their steps, or no device could hold them.
fn scaled_widening(widening_pu: f64, factor: f64) -> f64 {
    if factor <= 1.0 {
        widening_pu
    } else {
        (factor * widening_pu / Curve::STEP_PU).ceil() / Curve::STEP_PU.recip()
    }
}
