//! Changing costs, prices and the weather.

use crate::draft::{Draft, scale_range};
use crate::{Member, Quirk};
use feederwide_grid::generate::Sampler;
use feederwide_model::DeviceKind;

const TIED_BATTERY_OFFER: f64 = 90.0;

pub fn vary(member: &Member, draft: &mut Draft, sampler: &mut Sampler) {
    vary_costs(member, draft, sampler);
    if member.has(Quirk::Cloud) {
        for unit in draft.units_mut().filter(|unit| unit.device.kind == DeviceKind::Solar) {
            for range in unit.ranges.iter_mut().skip(2).take(2) {
                scale_range(range, sampler.between(0.05, 0.25));
            }
        }
    }
    // The trees of a forest share a market, so its draws must not depend on the tree.
    let mut shared = Sampler::new(member.recipe.seed, 102);
    vary_prices(member, draft, &mut shared);
    if member.has(Quirk::Currency) {
        convert(draft, shared.pick(&[1000.0, 0.01]));
    }
}

fn vary_costs(member: &Member, draft: &mut Draft, sampler: &mut Sampler) {
    let (wear, compensation) = (sampler.magnitude(0.3, 3.0), sampler.pick(&[0.0, 0.3, 1.0, 1.0]));
    for device in draft.units_mut().map(|unit| &mut unit.device) {
        let mut curvature = [wear; 2];
        if device.kind == DeviceKind::Solar {
            device.cost_p *= compensation;
        }
        if member.has(Quirk::UnevenCosts) {
            curvature =
                [(); 2].map(|()| if sampler.chance(0.3) { 0.0 } else { sampler.magnitude(0.003, 30.0) });
        }
        if member.has(Quirk::LinearCosts) || member.has(Quirk::TiedCosts) {
            curvature = [0.0; 2];
        }
        if member.has(Quirk::TiedCosts) {
            device.cost_p = match device.kind {
                DeviceKind::Solar => -10.0 * compensation,
                DeviceKind::Battery => TIED_BATTERY_OFFER,
                DeviceKind::Flex | DeviceKind::Connection => 150.0,
            };
        }
        device.cost_pp *= curvature[0];
        device.cost_qq *= curvature[1];
    }
}

/// Changes begin at the third session and repeat every six, so that a warm solver meets them.
fn vary_prices(member: &Member, draft: &mut Draft, sampler: &mut Sampler) {
    for (session, (energy, loss)) in draft.prices.iter_mut().enumerate() {
        let step = session % 6;
        if member.has(Quirk::TiedCosts) && step % 2 == 1 {
            *energy = TIED_BATTERY_OFFER;
        }
        if member.has(Quirk::PriceJumps) {
            *energy *= [1.0, 1.0, 3.0, 3.0, 1.5, 0.75][step];
        }
        if member.has(Quirk::ZeroPrice) && (2..5).contains(&step) {
            *energy = 0.0;
        }
        // Where the price is below minus the loss price, losses earn money and the relaxation invents them.
        if member.has(Quirk::NegativePrice) && (3..6).contains(&step) {
            *energy = -loss.max(10.0) * sampler.between(0.1, 1.1);
        }
        if member.has(Quirk::ZeroLossPrice) {
            *loss = 0.0;
        }
    }
}

fn convert(draft: &mut Draft, rate: f64) {
    for device in draft.units_mut().map(|unit| &mut unit.device) {
        for cost in [&mut device.cost_p, &mut device.cost_pp, &mut device.cost_qq] {
            *cost *= rate;
        }
    }
    draft.prices.iter_mut().for_each(|(energy, loss)| (*energy, *loss) = (*energy * rate, *loss * rate));
}
