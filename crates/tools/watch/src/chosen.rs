//! All that is known of the bus or the device that a page has chosen, however many problems the fleet has.

use crate::view::View;
use feederwide_grid::Network;
use feederwide_model::DeviceId;
use feederwide_node::Subject;
use serde::Serialize;

#[derive(Serialize)]
pub struct Chosen<'a> {
    /// The question, since the page may have chosen again meanwhile. A page would round a large number.
    asked: (usize, Option<String>),
    /// How the device stands, if its host says.
    device: Option<&'a str>,
    problems: Vec<String>,
}

impl<'a> Chosen<'a> {
    /// `bus` is an index.
    pub fn of(view: &'a View, network: &Network, bus: usize, device: Option<DeviceId>) -> Option<Self> {
        let (id, summary) = (network.sites().get(bus)?.bus, view.readings[view.host_of[bus]].summary());
        let notes = summary.iter().flat_map(|summary| &summary.notes).filter(|note| note.bus == id);
        let problems = notes.map(|note| match note.subject {
            Subject::Device(own) | Subject::Unverified(own) => format!("device {own}: {}", note.why),
            Subject::Bus | Subject::Link(_) => note.why.clone(),
        });
        let own = summary.and_then(|summary| summary.devices.iter().find(|(own, _)| Some(*own) == device));
        Some(Self {
            asked: (bus, device.map(|device| device.to_string())),
            device: own.map(|(_, words)| words.as_str()),
            problems: problems.collect(),
        })
    }
}
