//! One round at one bus: two sweeps of the tree, the first for the model's voltages and the second for the deviations.

use super::circuit::{Circuit, Doubted, Modelled, Phasors, tied_places};
use super::deviations::{Deviation, Panel, as_one};
use super::verdict::{Found, Own};
use super::{Metered, Stage};
use feederwide_model::{Correction, Port, Site};

/// What a round waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Awaited {
    Powers,
    Voltages,
    DeviationsBelow,
    DeviationsAbove,
}

#[derive(Clone, Debug)]
pub(super) struct Round {
    pub number: u32,
    /// Nothing until the bus's own window has closed.
    pub own: Option<Own>,
    awaited: Awaited,
    /// By port.
    heard: Vec<Stage>,
    panel: Panel,
}

impl Stage {
    fn model(&self) -> Option<&[Modelled]> {
        if let Self::Model(phases) = self { Some(phases) } else { None }
    }

    fn deviations(&self) -> Option<(&[Vec<Deviation>], &Metered)> {
        if let Self::Deviations(phases, metered) = self { Some((phases, metered)) } else { None }
    }
}

impl Round {
    pub fn new(number: u32, ports: usize) -> Self {
        Self {
            number,
            own: None,
            awaited: Awaited::Powers,
            heard: vec![Stage::Idle; ports],
            panel: Panel::default(),
        }
    }

    pub fn hear(&mut self, port: Port, stage: Stage) {
        self.heard[port] = stage;
    }

    /// Goes as far as it can, and returns its result at the end. `at_parent` has the voltages of the last round.
    pub fn advance(
        &mut self,
        site: &Site,
        at_parent: &mut Option<Phasors>,
        tell: &mut impl FnMut(Port, Stage),
    ) -> Option<Found> {
        loop {
            self.awaited = match self.awaited {
                Awaited::Powers => self.sum_powers(site, *at_parent, tell).map(|()| Awaited::Voltages),
                Awaited::Voltages => {
                    self.pass_voltages(site, at_parent, tell).map(|()| Awaited::DeviationsBelow)
                }
                Awaited::DeviationsBelow => {
                    self.gather_deviations(site, tell).map(|()| Awaited::DeviationsAbove)
                }
                Awaited::DeviationsAbove => return self.pass_deviations(site, tell),
            }?;
        }
    }

    fn sum_powers(
        &mut self,
        site: &Site,
        at_parent: Option<Phasors>,
        tell: &mut impl FnMut(Port, Stage),
    ) -> Option<()> {
        let circuit = &mut self.own.as_mut()?.circuit;
        let drawn = self.heard[site.child_ports()].iter().map(Stage::model).collect::<Option<Vec<_>>>()?;
        site.child_ports().zip(drawn).for_each(|(port, drawn)| circuit.add_child(site, port, drawn));
        if let Some(port) = site.parent_port() {
            let drawn = circuit.drawn(&at_parent.unwrap_or(circuit.no_load));
            let stage = Some(Stage::Model(drawn.at(0..circuit.parent_phases))).filter(Stage::is_plausible);
            stage.into_iter().for_each(|stage| tell(port, stage));
        }
        Some(())
    }

    fn pass_voltages(
        &mut self,
        site: &Site,
        at_parent: &mut Option<Phasors>,
        tell: &mut impl FnMut(Port, Stage),
    ) -> Option<()> {
        let own = self.own.as_mut()?;
        let given = match site.parent_port() {
            Some(port) => Doubted::of(self.heard[port].model()?),
            None => Doubted { values: own.circuit.no_load, ..Doubted::default() },
        };
        let (voltages, currents) = own.circuit.state(&given);
        let is_sound = (0..own.circuit.phases).all(|at| (0.25..4.0).contains(&voltages.values[at].norm()));
        // The losses of a first round rest on a guess.
        let had_voltages = std::mem::replace(at_parent, is_sound.then_some(given.values)).is_some();
        if !is_sound {
            self.own = None;
            return None;
        }
        site.child_ports().for_each(|port| tell(port, Stage::Model(voltages.at(tied_places(site, port)))));
        if had_voltages {
            own.compare_voltages(&voltages, &mut self.panel);
            own.compare_flow(site, &currents);
        }
        Some(())
    }

    fn gather_deviations(&mut self, site: &Site, tell: &mut impl FnMut(Port, Stage)) -> Option<()> {
        let Circuit { phases, parent_phases, fed_from, .. } = self.own.as_ref()?.circuit;
        let heard =
            self.heard[site.child_ports()].iter().map(Stage::deviations).collect::<Option<Vec<_>>>()?;
        for (port, (theirs, _)) in site.child_ports().zip(heard) {
            for (phase, nearest) in tied_places(site, port).into_iter().zip(theirs) {
                nearest.iter().for_each(|&deviation| self.panel.add(phase, Some(port), deviation));
            }
        }
        let Some(port) = site.parent_port() else { return Some(()) };
        let below = Vec::from_iter((0..phases).map(|phase| self.panel.nearest(phase, None)));
        let of_parent_phase = |at: usize| {
            let nearest = match fed_from {
                Some(places) => {
                    places[..phases].iter().position(|&own| own == at).map(|own| below[own].clone())
                }
                None => as_one(&below).map(|one| vec![one]),
            };
            nearest.into_iter().flatten().map(|deviation| across_line(site, deviation)).collect()
        };
        tell(port, Stage::Deviations((0..parent_phases).map(of_parent_phase).collect(), Metered::default()));
        Some(())
    }

    fn pass_deviations(&mut self, site: &Site, tell: &mut impl FnMut(Port, Stage)) -> Option<Found> {
        let own = self.own.as_ref()?;
        let (Circuit { phases, fed_from, .. }, mut unexplained) = (&own.circuit, own.found.unexplained);
        let mut metered = own.found.metered;
        if let Some(port) = site.parent_port() {
            let (above, Metered { current, voltages }) = self.heard[port].deviations()?;
            unexplained = unexplained.or(fed_from.and(Some(f64::from(*current) * Correction::STEP)));
            for (phase, metered) in metered.iter_mut().enumerate().take(*phases) {
                let steps = fed_from.and_then(|places| voltages.get(places[phase]));
                *metered = metered.or(steps.map(|&steps| f64::from(steps) * Correction::STEP));
                let nearest = match fed_from {
                    Some(places) => above.get(places[phase]).cloned().unwrap_or_default(),
                    None => Vec::from_iter(as_one(above)),
                };
                nearest
                    .into_iter()
                    .for_each(|deviation| self.panel.add(phase, Some(port), across_line(site, deviation)));
            }
        }
        let unexplained = unexplained.unwrap_or(0.0).min(Correction::MOST);
        let metered = metered.map(Option::unwrap_or_default);
        for port in site.child_ports() {
            let places = tied_places(site, port);
            let told = places.iter().map(|&phase| self.panel.nearest(phase, Some(port))).collect();
            let voltages =
                places.iter().map(|&phase| (metered[phase] / Correction::STEP).round() as i16).collect();
            let current = (unexplained / Correction::STEP) as u16;
            tell(port, Stage::Deviations(told, Metered { current, voltages }));
        }
        Some(self.own.take()?.conclude(site, &self.panel, unexplained, metered))
    }
}

fn across_line(site: &Site, deviation: Deviation) -> Deviation {
    let length_pu = site.line.map_or(0.0, |line| line.r_pu.hypot(line.x_pu)) as f32;
    Deviation { distance_pu: deviation.distance_pu + length_pu, ..deviation }
}
