//! Carries an iterate over a jump in the energy price, as [a balanced one](crate::balanced) is.
//!
//! The limits' gains follow the typical price, so their multipliers jump with it. The neighbours' last messages must
//! too, or each bus would answer the new multipliers with the old slopes of all the rest.

use super::Iterate;
use crate::line_end::{LineMessage, Neighbour, Reply};
use crate::unbalanced::coordinates::Part;
use crate::unbalanced::message::Message;

impl<const D: usize> Iterate<D> {
    /// Makes it the iterate of a problem whose costs are all `factor` times as great.
    pub fn scale_prices(&mut self, factor: f64) {
        let [on_supply, on_demand] = [Part::Current, Part::Voltage].map(|part| part.scaling::<D>(factor));
        self.point.supply.component_mul_assign(&on_supply);
        self.point.demand.component_mul_assign(&on_demand);
        self.toll_price *= factor;
        self.damping.scale_prices(factor);
        for end in &mut self.ends {
            let Some(received) = &end.received else { continue };
            let (on_output, on_input) = match end.neighbour {
                Neighbour::Parent => (on_supply, on_demand),
                Neighbour::Child => (on_demand, on_supply),
            };
            // It was rounded to stay true at what this bus last answered.
            let input = end.outgoing.as_ref().map_or(end.input, |own| own.response().at(&end.input));
            let (content, side) =
                (received.hinged().with_costs_times(factor, &on_output), LineMessage::<D>::side(received));
            let reply =
                Reply { content, input: input.component_mul(&on_input), side, size: side.totals.size() };
            end.received = Some(Message::new(&reply, end.phases, LineMessage::<D>::is_infeasible(received)));
            end.input.component_mul_assign(&on_output);
        }
    }
}
