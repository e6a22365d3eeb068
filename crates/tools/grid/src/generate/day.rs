//! A day of demand, broken cloud, battery charge and prices, in five-minute slots.

use super::Sampler;
use crate::{Conditions, Network};
use feederwide_model::{Device, DeviceKind, DeviceRange, Power};
use std::f64::consts::{PI, TAU};

const SLOTS_AN_HOUR: u64 = 12;

/// What a solar device has available under a clear sky at noon, as a share of its rating.
pub const CLEAR_SKY_SHARE: f64 = 0.95;

/// One day on one network. A slot's forecast depends on the seed and the slot alone.
pub struct Day<'a> {
    network: &'a Network,
    peaks: &'a [Power],
    seed: u64,
    /// Bands of cloud that cross the network: waves along it, radians a slot, and phase.
    clouds: [(f64, f64, f64); 4],
    /// For each device, how far its daily cycle of charge is from the common one, in radians.
    charge_phases: Vec<f64>,
}

impl<'a> Day<'a> {
    /// A day on `network`, whose buses have these loads at the evening peak.
    pub fn new(network: &'a Network, peaks: &'a [Power], seed: u64) -> Self {
        let mut sampler = Sampler::new(seed, 1);
        let clouds = [(); 4]
            .map(|()| (sampler.between(2.0, 9.0), sampler.between(0.1, 0.6), sampler.between(0.0, TAU)));
        let charge_phases = network.devices().iter().map(|_| sampler.between(-1.0, 1.0)).collect();
        Self { network, peaks, seed, clouds, charge_phases }
    }

    /// The conditions of `count` sessions in a row.
    pub fn sessions(&self, start_hour: f64, count: usize, loss_price: f64) -> Vec<Conditions> {
        (slot_of(start_hour)..).take(count).map(|slot| self.slot(slot, loss_price)).collect()
    }

    /// The solar power available at a bus in one of those sessions, counted from 0, as a share of its rating.
    pub fn sun(&self, start_hour: f64, session: usize, bus: usize) -> f64 {
        let slot = slot_of(start_hour) + session as u64;
        CLEAR_SKY_SHARE * clear_sky(hour_of(slot)) * self.through_cloud(bus, slot)
    }

    /// What an operator could expect of an hour on any day: the standard profile of the loads, the usual cloud everywhere,
    /// and batteries that are half full. It has no prices, and takes nothing from the seed.
    pub fn typical(&self, hour: f64) -> Conditions {
        let (hour, usual_sun) = (hour.round(), 0.8);
        let share = demand(hour);
        let ranges = self.network.devices().iter().map(|(_, device)| match device.kind {
            DeviceKind::Solar => solar(device, clear_sky(hour) * usual_sun),
            DeviceKind::Battery => battery(device, 0.5),
            DeviceKind::Flex => flex(device, share),
            DeviceKind::Connection => unreachable!("connections are made of the devices of a finished case"),
        });
        let loads = self.peaks.iter().map(|peak| Power { p: peak.p * share, q: peak.q * share });
        Conditions { loads: loads.collect(), ranges: ranges.collect(), ..Conditions::default() }
    }

    fn slot(&self, slot: u64, loss_price: f64) -> Conditions {
        let mut sampler = Sampler::new(self.seed, 2 + slot);
        let hour = hour_of(slot);
        let loads = self.peaks.iter().map(|peak| {
            let share = demand(hour) * sampler.factor(0.1);
            Power { p: peak.p * share, q: peak.q * share }
        });
        let loads = loads.collect();
        let devices = self.network.devices().iter().zip(&self.charge_phases);
        let ranges = devices.map(|((bus, device), phase)| match device.kind {
            DeviceKind::Solar => solar(device, clear_sky(hour) * self.through_cloud(*bus, slot)),
            DeviceKind::Battery => battery(device, 0.5 + 0.5 * (TAU * (hour - 10.0) / 24.0 + phase).sin()),
            DeviceKind::Connection => unreachable!("connections are made of the devices of a finished case"),
            DeviceKind::Flex => flex(device, demand(hour) * sampler.factor(0.1)),
        });
        let energy_price = price(hour_of(slot - slot % (SLOTS_AN_HOUR / 2)));
        Conditions { energy_price, loss_price, loads, ranges: ranges.collect(), ..Conditions::default() }
    }

    /// The share of the sun that reaches a bus. Buses with near indices are near each other.
    fn through_cloud(&self, bus: usize, slot: u64) -> f64 {
        let place = 4.0 * bus as f64 / self.peaks.len() as f64;
        let wave =
            |&(waves, speed, phase): &(f64, f64, f64)| (waves * place - speed * slot as f64 + phase).sin();
        let thickness: f64 = self.clouds.iter().map(wave).sum();
        1.0 - 0.7 / (1.0 + (3.0 * (1.0 - thickness)).exp())
    }
}

fn slot_of(hour: f64) -> u64 {
    (hour * SLOTS_AN_HOUR as f64).round() as u64
}

fn hour_of(slot: u64) -> f64 {
    (slot % (24 * SLOTS_AN_HOUR)) as f64 / SLOTS_AN_HOUR as f64
}

fn bell(hour: f64, centre: f64, width: f64) -> f64 {
    (-((hour - centre) / width).powi(2)).exp()
}

/// The load as a share of its evening peak.
fn demand(hour: f64) -> f64 {
    0.32 + 0.3 * bell(hour, 7.5, 1.5) + 0.08 * bell(hour, 13.0, 3.0) + 0.68 * bell(hour, 18.7, 2.2)
}

fn clear_sky(hour: f64) -> f64 {
    (PI * (hour - 5.5) / 14.0).sin().max(0.0).powf(1.4)
}

fn price(hour: f64) -> f64 {
    70.0 + 25.0 * bell(hour, 8.0, 2.0) - 25.0 * bell(hour, 13.0, 3.0) + 50.0 * bell(hour, 19.0, 2.0)
}

fn solar(device: &Device, sun: f64) -> DeviceRange {
    let available = CLEAR_SKY_SHARE * device.s_max_mva * sun;
    DeviceRange { p_ref: available, p_min: 0.0, p_max: available }
}

/// A battery's power tapers over the last fifth of its charge, at either end.
fn battery(device: &Device, charge: f64) -> DeviceRange {
    let power = |room: f64| device.s_max_mva * (5.0 * room).clamp(0.0, 1.0);
    DeviceRange { p_ref: 0.0, p_min: -power(1.0 - charge), p_max: power(charge) }
}

/// A flexible load can run flat out, or shed 70% of what it wants.
fn flex(device: &Device, demand: f64) -> DeviceRange {
    let most = 0.9 * device.s_max_mva;
    let wanted = most * demand.min(1.0);
    DeviceRange { p_ref: -wanted, p_min: -most, p_max: -0.3 * wanted }
}
