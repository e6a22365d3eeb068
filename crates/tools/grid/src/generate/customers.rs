//! The loads and devices at each bus.

use super::Sampler;
use feederwide_model::{Device, DeviceId, DeviceKind, Power};

const MEAN_PEAK_MW: f64 = 0.003;

/// What is connected at each bus.
pub(super) struct Customers {
    /// The fixed load at the evening peak.
    pub peaks: Vec<Power>,
    pub devices: Vec<Vec<Device>>,
}

impl Customers {
    pub fn draw(buses: usize, sampler: &mut Sampler) -> Self {
        let mut peaks = vec![Power::default(); buses];
        for peak in &mut peaks[1..] {
            let p = MEAN_PEAK_MW * sampler.factor(1.1);
            *peak = Power { p, q: 0.33 * p };
        }
        let mut devices = vec![Vec::new(); buses];
        for id in 0..buses * 3 / 4 {
            devices[sampler.index(1..buses)].push(draw_device(DeviceId(id as u64), MEAN_PEAK_MW, sampler));
        }
        Self { peaks, devices }
    }
}

/// A random solar inverter, battery or flexible load, among loads whose peaks are about `typical_mw`.
pub fn draw_device(id: DeviceId, typical_mw: f64, sampler: &mut Sampler) -> Device {
    let (kind, size) = match sampler.index(0..5) {
        0 => (DeviceKind::Battery, 0.9),
        1 => (DeviceKind::Flex, 0.9),
        _ => (DeviceKind::Solar, 3.2),
    };
    priced_device(id, kind, size * typical_mw * sampler.factor(0.9), sampler)
}

pub(super) fn priced_device(id: DeviceId, kind: DeviceKind, s_max_mva: f64, sampler: &mut Sampler) -> Device {
    // The price of a first MWh, and what using all of the device adds to that.
    let (offer, wear) = match kind {
        DeviceKind::Battery => (95.0, 60.0),
        DeviceKind::Flex => (170.0, 80.0),
        DeviceKind::Solar => (-15.0, 10.0),
        DeviceKind::Connection => (15.0, 10.0),
    };
    Device {
        q_per_p: (kind == DeviceKind::Flex).then_some(0.2),
        cost_p: offer * sampler.between(0.7, 1.3),
        cost_pp: wear / s_max_mva,
        cost_qq: 2.0 / s_max_mva,
        ..Device::new(id, kind, s_max_mva)
    }
}
