//! The outages of a fleet on cellular and home links, at rates that were fitted to published studies of those.

use crate::schedule::Places;
use crate::{DiskDamage, Effect, Fault, Layout, Script, Who};
use feederwide_model::{Session, Site};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, StandardNormal};
use rand_pcg::Pcg64Mcg;
use std::ops::Range;

const DAY_S: f64 = 86_400.0;
/// A fifth of the sites have four fifths of the outages, and the mean is one a day.
const SITE_OUTAGES_A_DAY: [f64; 5] = [4.0, 0.25, 0.25, 0.25, 0.25];
const DEVICE_OUTAGES_A_DAY: f64 = 0.3;
const OFFLINE_DEVICE_SHARE: f64 = 0.05;
/// The lengths of both are log-normal.
const MEDIAN_S: f64 = 120.0;
const MEAN_S: f64 = 420.0;

/// An outage of much of one tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AreaOutage {
    /// 15% of its sites for 40 minutes. They are those of a subtree, or of its first part, with live sites beyond.
    Sites,
    /// 30% of its devices, anywhere, for 20 minutes.
    Devices,
}

impl Script {
    /// The outages of an ordinary time. Those that began before the run are there from the hosts' first start on.
    pub fn outages(layout: &Layout, seed: u64) -> Self {
        let mut draw = Draw { layout, random: Pcg64Mcg::seed_from_u64(seed.rotate_left(24)) };
        let offline = draw.devices(layout.sites, OFFLINE_DEVICE_SHARE);
        let offline = Fault::once(Session(1), offline, Effect::Unreachable {}, 0.0, 0.0);
        let mut faults = vec![Fault { for_s: None, ..offline }];
        let mut rates = Vec::from_iter(SITE_OUTAGES_A_DAY.into_iter().cycle().take(layout.machine_count()));
        rates.shuffle(&mut draw.random);
        for (machine, rate) in rates.into_iter().enumerate() {
            for span_s in draw.spans_s(rate) {
                let effect = draw.darkness();
                faults.push(draw.fault(Who::Machine(machine), effect, span_s));
            }
        }
        for device in layout.sites.iter().flat_map(Site::equipment) {
            for span_s in draw.spans_s(DEVICE_OUTAGES_A_DAY) {
                faults.push(draw.fault(Who::Devices(vec![device]), Effect::Unreachable {}, span_s));
            }
        }
        Self { faults, lead_in_s: Some(MEDIAN_S), from_boot: true }
    }

    /// Adds an outage in the tree that has these `buses`. It begins in the first quarter of the run.
    pub fn with_area_outage(
        mut self,
        kind: AreaOutage,
        layout: &Layout,
        buses: Range<usize>,
        seed: u64,
    ) -> Self {
        let mut draw = Draw { layout, random: Pcg64Mcg::seed_from_u64(!seed.rotate_left(24)) };
        let from_s = draw.random.random_range(0.0..draw.run_s() / 4.0);
        let (who, effect, for_s) = match kind {
            AreaOutage::Sites => (draw.area(buses, 0.15), draw.darkness(), 2400.0),
            AreaOutage::Devices => (draw.devices(&layout.sites[buses], 0.3), Effect::Unreachable {}, 1200.0),
        };
        self.faults.push(draw.fault(who, effect, from_s..from_s + for_s));
        self
    }
}

struct Draw<'a> {
    layout: &'a Layout<'a>,
    random: Pcg64Mcg,
}

impl Draw<'_> {
    fn run_s(&self) -> f64 {
        self.layout.period.as_secs_f64() * f64::from(self.layout.sessions)
    }

    /// What falls within the run of outages that have come at this rate since a day before it.
    fn spans_s(&mut self, rate_a_day: f64) -> Vec<Range<f64>> {
        let sigma = (2.0 * (MEAN_S / MEDIAN_S).ln()).sqrt();
        let (mut spans_s, mut from_s) = (Vec::new(), -DAY_S);
        loop {
            from_s += DAY_S / rate_a_day * self.random.sample::<f64, _>(Exp1);
            if from_s >= self.run_s() {
                return spans_s;
            }
            let until_s = from_s + MEDIAN_S * (sigma * self.random.sample::<f64, _>(StandardNormal)).exp();
            spans_s.extend((until_s > 0.0).then_some(from_s.max(0.0)..until_s));
        }
    }

    /// This `share` of the devices at these `sites`, which does not count their steppers.
    fn devices(&mut self, sites: &[Site], share: f64) -> Who {
        let all = Vec::from_iter(sites.iter().flat_map(|site| &site.devices).map(|device| device.id));
        let count = (share * all.len() as f64).ceil() as usize;
        Who::Devices(all.choose_multiple(&mut self.random, count).copied().collect())
    }

    /// This `share` of the machines of the tree that has these `buses`: the first that lie beyond some bus.
    fn area(&mut self, buses: Range<usize>, share: f64) -> Who {
        let (layout, places) = (self.layout, Places::new(self.layout));
        let count = (share * layout.machines_along(buses.clone()).len() as f64).ceil() as usize;
        let mut heads = Vec::from_iter(buses);
        heads.shuffle(&mut self.random);
        let beyond = |head| Some(layout.machines_along(places.fed_by(head)).get(..count)?.to_vec());
        Who::Machines(heads.into_iter().find_map(beyond).expect("all lie beyond the source"))
    }

    fn darkness(&mut self) -> Effect {
        if self.random.random_bool(0.5) {
            Effect::SiteDead { disk: DiskDamage::PowerLoss }
        } else {
            Effect::SiteCutOff {}
        }
    }

    /// Its times are whole tenths of a second. It ends with the run at the latest, since real processes are run until it does.
    fn fault(&self, who: Who, effect: Effect, span_s: Range<f64>) -> Fault {
        let (period_s, tenths) =
            (self.layout.period.as_secs_f64(), |time_s: f64| (10.0 * time_s).floor() / 10.0);
        let session = Session(1 + (span_s.start / period_s) as u32);
        Fault::once(
            session,
            who,
            effect,
            tenths(span_s.start % period_s),
            tenths(span_s.end.min(self.run_s()) - span_s.start),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::BusId;
    use std::time::Duration;

    #[test]
    fn ten_days_of_500_sites_have_the_stated_rates() {
        let sites = &Vec::from_iter((0..500).map(|bus| Site::new(BusId(bus))));
        let layout = Layout {
            sites,
            machines: &Vec::from_iter(0..500),
            has_standbys: true,
            has_witnesses: false,
            centres: &[0],
            sessions: 2880,
            period: Duration::from_secs(300),
        };
        let script = Script::outages(&layout, 1);
        let (mut lengths_s, mut counts) = (Vec::new(), [0; 500]);
        for fault in &script.faults[1..] {
            let Who::Machine(machine) = fault.who else { panic!("there are no devices") };
            counts[machine] += 1;
            lengths_s.push(fault.for_s.unwrap());
        }
        lengths_s.sort_by(f64::total_cmp);
        counts.sort_unstable();
        assert!((4750..5250).contains(&lengths_s.len()));
        assert!((110.0..130.0).contains(&lengths_s[lengths_s.len() / 2]));
        assert!((360.0..480.0).contains(&(lengths_s.iter().sum::<f64>() / lengths_s.len() as f64)));
        assert!(counts[400..].iter().sum::<usize>() > 3750);
    }
}
