//! Gathers the records of a bus's devices from store 5, which had their parts beside the serial numbers and in the iterate.

use super::v5::{Capability, DeviceKind, SavedIterate, ShownStates};
use super::{frozen, parse};
use feederwide_controller::tagged::{Tagged, Value};
use feederwide_model::Site;
use std::collections::BTreeMap;

frozen! {
    struct DeviceRecord {
        0 make: Option<(DeviceKind, f64)>, 1 serial: Option<String>, 2 cap_mw: Option<f64>, 4 limits: Option<Capability>,
        5 learnt: Option<Learnt>, 6 steps: Option<StepRecord>,
    }

    struct Learnt { 0 service: Service }

    enum Service { 2 Out }

    struct StepRecord { 0 doubted_at: Option<i16> }
}

fn blank() -> DeviceRecord {
    DeviceRecord { make: None, serial: None, cap_mw: None, limits: None, learnt: None, steps: None }
}

/// From the contents of those two slots. Nothing if they tell nothing.
pub fn gather(serials: Option<&[u8]>, iterate: Option<&[u8]>, site: Option<&Site>) -> Option<Value> {
    let (serials, shown): (BTreeMap<u64, String>, BTreeMap<u64, ShownStates>) =
        serials.and_then(parse).unwrap_or_default();
    let mut all = BTreeMap::new();
    if let Some(SavedIterate { iterate, .. }) = iterate.and_then(parse) {
        for (published, cap_mw) in iterate.published.into_iter().zip(iterate.caps_mw) {
            let Capability { p_min, p_max, .. } = published.capability;
            let has_states = shown.get(&published.id).is_some_and(|shown| shown.inverter || shown.connection);
            let learnt = (has_states && p_min == p_max).then_some(Learnt { service: Service::Out });
            let (make, limits) = (Some(published.make), Some(published.capability));
            all.insert(published.id, DeviceRecord { make, cap_mw, limits, learnt, ..blank() });
        }
        let steppers = site.map(Site::steppers).filter(|steppers| steppers.len() == iterate.steppers.len());
        for (stepper, course) in steppers.unwrap_or_default().iter().zip(iterate.steppers) {
            let steps = Some(StepRecord { doubted_at: course.is_doubted.then_some(course.found) });
            all.insert(stepper.id.0, DeviceRecord { steps, ..blank() });
        }
    }
    for (id, serial) in serials {
        all.entry(id).or_insert_with(blank).serial = Some(serial);
    }
    (!all.is_empty()).then(|| all.write())
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::DeviceId;

    #[test]
    fn a_serial_number_reaches_the_record_of_its_device() {
        let old = (BTreeMap::from([(7_u64, "SN-7")]), BTreeMap::from([(7_u64, (true, false))]));
        let form = gather(Some(&postcard::to_allocvec(&old).unwrap()), None, None).unwrap();
        let records = BTreeMap::<DeviceId, feederwide_supervisor::DeviceRecord>::read(form).unwrap();
        assert_eq!(records[&DeviceId(7)].serial.as_deref(), Some("SN-7"));
    }
}
