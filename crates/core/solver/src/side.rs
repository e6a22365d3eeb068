//! One bus's end of one line: what it heard, what it says, and whether that is news.

use crate::response::{Response, Triple, closed_loop};
use crate::scale::{Bearings, Figures, PriceScale, Totals};
use crate::{Message, Method};
use nalgebra::Matrix3;
use serde::{Deserialize, Serialize};

/// The penalties of `plain`, in typical prices and the line's size.
const PLAIN_FLOW_PENALTY: f64 = 0.3;
const PLAIN_VOLTAGE_PENALTY: f64 = 10.0;

/// The least moves worth a message: of a flow or a large price, of a squared voltage, of any price, and the
/// relative change of a slope or a scale.
const LEAST_SHARE: f64 = 1e-4;
const LEAST_V: f64 = 1e-5;
const LEAST_RESOLUTIONS: f64 = 0.1;
const LEAST_STEERING: f64 = 0.1;

/// Which neighbour lies on a side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Facing {
    /// It is told a demand, and answers with a supply.
    Parent,
    /// It is told a supply, and answers with a demand.
    Child,
}

/// A supply travels as its premium over the energy price. Every bus learns of a new energy price from its own
/// forecast, so that news need not cross the tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    facing: Facing,
    pub heard: Option<Message>,
    pub said: Option<Message>,
    /// The neighbour's output at the last solution, where `said` matters most.
    input: Triple,
    /// The scale of the flow on this line.
    size: f64,
}

/// What a bus has to tell one neighbour.
pub struct Reply {
    pub response: Response,
    pub input: Triple,
    pub figures: Figures,
    pub size: f64,
}

/// What all of one step's replies have in common.
#[derive(Clone, Copy)]
pub struct Voice {
    pub method: Method,
    pub prices: PriceScale,
    pub turbulence: f64,
    /// How many of the bus and its neighbours say that a limit cannot be met.
    pub infeasible_reports: usize,
}

impl Side {
    pub fn new(facing: Facing) -> Self {
        Self { facing, heard: None, said: None, input: Triple::zeros(), size: 1.0 }
    }

    /// The neighbour's response; nothing, until it has spoken.
    pub fn response(&self) -> Response {
        self.heard.map_or_else(Response::default, |heard| heard.response())
    }

    /// What lies behind a child.
    pub fn totals(&self) -> Totals {
        self.heard.map_or_else(Totals::default, |heard| heard.figures().into())
    }

    /// Corrects the parent's last supply for a change in the energy price, until the parent speaks again.
    pub fn reprice(&mut self, change: f64) {
        if let (Facing::Parent, Some(heard)) = (self.facing, &mut self.heard) {
            let kept_out = Triple::x() * change * Bearings::from(heard.figures()).shelter;
            let supply = heard.response() - Response::constant(kept_out);
            *heard = Message::new(&supply, &self.input, heard.figures(), heard.infeasible());
        }
    }

    pub fn say(&mut self, reply: Reply, voice: Voice) {
        (self.input, self.size) = (reply.input, reply.size);
        let response = match (voice.method, self.facing, self.said) {
            (Method::Plain, ..) => self.with_fixed_penalty(&reply.response, voice.prices),
            (Method::Curvature, Facing::Parent, Some(said)) if voice.turbulence > 0.0 => {
                reply.response.towards(&said.response(), voice.turbulence / 2.0)
            }
            (Method::Curvature, ..) => reply.response,
        };
        let infeasible = voice.infeasible_reports > usize::from(self.reports_infeasible());
        self.said = Some(Message::new(&response, &reply.input, reply.figures, infeasible));
    }

    /// Whether the neighbour says that some limit on its side cannot be met.
    pub fn reports_infeasible(&self) -> bool {
        self.heard.is_some_and(|heard| heard.infeasible())
    }

    /// ADMM in its message-passing form. The two ends of a line use slopes that are minus each other's inverse,
    /// which makes a step a Peaceman-Rachford reflection; averaging with the last offset makes it ADMM.
    fn with_fixed_penalty(&self, exact: &Response, prices: PriceScale) -> Response {
        let flow = PLAIN_FLOW_PENALTY * prices.typical / self.size;
        let voltage = PLAIN_VOLTAGE_PENALTY * prices.typical * self.size;
        let diagonal = match self.facing {
            Facing::Parent => Triple::new(-1.0 / flow, -1.0 / flow, voltage),
            Facing::Child => Triple::new(flow, flow, -1.0 / voltage),
        };
        let output = exact.at(&self.input);
        let before = self.said.map_or(output, |said| said.response().at(&self.input));
        Response::through(&self.input, &((output + before) / 2.0), Matrix3::from_diagonal(&diagonal))
    }

    /// How far the line's state would move if the neighbour heard `said` in place of `last_sent`, in units of
    /// the least move worth a message. `impedance` is that from the source to this bus.
    pub fn news(&self, last_sent: &Message, prices: PriceScale, impedance: f64) -> f64 {
        let Some(said) = self.said.filter(|said| said != last_sent) else { return 0.0 };
        let (new, old, other) = (said.response(), last_sent.response(), self.response());
        let own_move = closed_loop(new.slope * other.slope) * (new.at(&self.input) - old.at(&self.input));
        let (demand, supply) = match self.facing {
            Facing::Parent => (own_move, other.slope * own_move),
            Facing::Child => (other.slope * own_move, own_move),
        };
        let price = if self.facing == Facing::Parent { self.input } else { new.at(&self.input) }.xy().norm();
        let price_move = supply.xy().abs().sum() + 2.0 * impedance * demand.z.abs();
        let moved = demand.xy().abs().sum() / (LEAST_SHARE * self.size)
            + supply.z.abs() / LEAST_V
            + price_move / (LEAST_RESOLUTIONS * prices.resolution).max(LEAST_SHARE * price);

        // The rest only steers the search, so it can be worth a message but is never urgent.
        let loop_gains =
            |response: &Response| response.slope.diagonal().component_mul(&other.slope.diagonal()).abs();
        let bent =
            loop_gains(&new).zip_map(&loop_gains(&old), |new, old| (new - old).abs() / (1.0 + new.min(old)));
        let flipped = f64::from(said.infeasible() != last_sent.infeasible());
        let steering = bent.max().max(self.rescaling(&said, last_sent, prices)).max(flipped) / LEAST_STEERING;
        moved.max(steering.min(2.0))
    }

    /// The largest relative change in the figures of scale.
    fn rescaling(&self, said: &Message, last_sent: &Message, prices: PriceScale) -> f64 {
        let (new, old) = (said.figures(), last_sent.figures());
        let least = match self.facing {
            Facing::Parent => {
                [0.0, prices.typical, 1.0, 100.0 * prices.resolution].map(|unit| unit * self.size)
            }
            Facing::Child => [0.0, 0.0, 0.0, 1.0],
        };
        let change =
            |index: usize| (new[index] - old[index]).abs() / (new[index].abs() + least[index] + 1e-12);
        (0..new.len()).map(change).fold(0.0, f64::max)
    }
}
