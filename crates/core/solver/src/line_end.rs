//! One bus's end of one line: the last message received, the next to send, and whether that is worth sending.

use crate::response::{Response, Vector, through_loop};
use crate::scale::{Scales, Side};
use feederwide_model::Site;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;

/// The least moves worth a message: of a flow or a large price, of a squared voltage, of any price, and the
/// relative change of a slope or a scale.
const LEAST_SHARE: f64 = 1e-4;
const LEAST_V: f64 = 1e-5;
const LEAST_RESOLUTIONS: f64 = 0.1;
const LEAST_STEERING: f64 = 0.1;

/// The [nearest miss](crate::nearest_miss) is wanted only to a share of itself. For each of its tolerances, those moves are this much greater.
const COARSENESS: f64 = 5.0;

/// What only steers the search can be worth a message, but is never urgent.
const MOST_STEERING_NEWS: f64 = 2.0;

/// The message of a formulation whose responses have `D` coordinates.
pub trait LineMessage<const D: usize>: PartialEq + Sized {
    /// A response, with whatever else travels in it.
    type Content;
    /// What the two ends of a line must agree on.
    type Phases: Copy + Debug + PartialEq + Serialize + DeserializeOwned;

    /// Rounds a reply, so that it stays as true as it can at its input.
    fn new(reply: &Reply<Self::Content, D>, phases: Self::Phases, is_infeasible: bool) -> Self;
    fn phases(&self) -> Self::Phases;
    fn response(&self) -> Response<D>;
    fn side(&self) -> Side;
    /// Whether some limit behind the sender cannot be met.
    fn is_infeasible(&self) -> bool;
    /// The size of the prices in a supply.
    fn price(supply: &Vector<D>) -> f64;
    /// The sizes of the parts of a move of its line's demand and supply.
    fn measure(&self, demand: &Vector<D>, supply: &Vector<D>) -> Move;
    /// The relative change since `old` of what it holds besides its response and its side.
    fn other_change(&self, _old: &Self, _input: &Vector<D>) -> f64 {
        0.0
    }
}

/// How far the state of a line moves.
pub struct Move {
    pub flow: f64,
    /// The squared voltage.
    pub v: f64,
    pub price: f64,
    /// The price of the voltage's magnitude.
    pub voltage_price: f64,
}

/// What a bus has to tell one neighbour.
pub struct Reply<Content, const D: usize> {
    pub content: Content,
    /// The neighbour's output at the last solution, where the reply matters most.
    pub input: Vector<D>,
    pub side: Side,
    /// The scale of the flow on the line.
    pub size: f64,
}

/// Which neighbour lies on a side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Neighbour {
    /// It is told a demand, and answers with a supply.
    Parent,
    /// It is told a supply, and answers with a demand.
    Child,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LineEnd<M: LineMessage<D>, const D: usize> {
    pub neighbour: Neighbour,
    pub phases: M::Phases,
    pub received: Option<M>,
    pub outgoing: Option<M>,
    /// As in the last [`Reply`].
    pub input: Vector<D>,
    size: f64,
}

impl<M: LineMessage<D>, const D: usize> LineEnd<M, D> {
    /// Whether the `saved` ends are those that a `cold` iterate has.
    pub fn are_alike(saved: &[Self], cold: &[Self]) -> bool {
        saved.len() == cold.len() && saved.iter().zip(cold).all(|(saved, cold)| saved.is_like(cold))
    }

    pub fn new(neighbour: Neighbour, phases: M::Phases) -> Self {
        Self { neighbour, phases, received: None, outgoing: None, input: Vector::zeros(), size: 1.0 }
    }

    /// Whether it is the same end as `cold`, and holds only messages for its own phases.
    fn is_like(&self, cold: &Self) -> bool {
        (self.neighbour, self.phases) == (cold.neighbour, cold.phases)
            && self.received.iter().chain(&self.outgoing).all(|message| message.phases() == self.phases)
    }

    /// A message for other phases comes from a neighbour that was provisioned differently, and is ignored.
    pub fn hear(&mut self, message: M) {
        if message.phases() == self.phases {
            self.received = Some(message);
        }
    }

    /// The neighbour's response; nothing, until it has spoken.
    pub fn response(&self) -> Response<D> {
        self.received.as_ref().map_or(Response::constant(Vector::zeros()), M::response)
    }

    /// The scale of the neighbour's side.
    pub fn side(&self) -> Side {
        self.received.as_ref().map_or_else(Side::default, M::side)
    }

    /// The scale of the flow to a child. Until that has spoken, the bus's whole subtree stands in for it.
    pub fn child_size(&self, scales: &Scales) -> f64 {
        self.received.as_ref().map_or(scales.subtree, |received| received.side().totals).size()
    }

    /// The height of the subtree that the line feeds.
    pub fn height(&self, scales: &Scales) -> f64 {
        if self.neighbour == Neighbour::Parent { scales.height } else { self.side().height }
    }

    /// Whether the neighbour says that some limit on its side cannot be met.
    pub fn reports_infeasible(&self) -> bool {
        self.received.as_ref().is_some_and(M::is_infeasible)
    }

    /// Of the bus at `site` and its neighbours, `infeasible_reports` say that a limit cannot be met. No neighbour gets its
    /// own report back. The source passes on none, because its feeders cannot affect each other.
    pub fn set_outgoing(&mut self, reply: Reply<M::Content, D>, site: &Site, infeasible_reports: usize) {
        let is_infeasible =
            site.line.is_some() && infeasible_reports > usize::from(self.reports_infeasible());
        self.outgoing = Some(M::new(&reply, self.phases, is_infeasible));
        (self.input, self.size) = (reply.input, reply.size);
    }

    /// How far the line's state would move if the neighbour received `outgoing` in place of `last_sent`, in units of
    /// the least move worth a message.
    pub fn news(&self, last_sent: &M, scales: &Scales) -> f64 {
        let Some(outgoing) = self.outgoing.as_ref().filter(|outgoing| *outgoing != last_sent) else {
            return 0.0;
        };
        // Every bus must hear that a session is infeasible before the next begins, or only some will go back.
        if outgoing.is_infeasible() != last_sent.is_infeasible() {
            return f64::INFINITY;
        }
        let (side, old_side) = (outgoing.side(), last_sent.side());
        if side.impedance.is_some() != old_side.impedance.is_some() {
            return f64::INFINITY;
        }
        let (new, old, other) = (outgoing.response(), last_sent.response(), self.response());
        let output = new.at(&self.input);
        let own_move = through_loop(&new.slope, &other.slope, output - old.at(&self.input));
        let (Move { flow, v, price, voltage_price }, supply) = match self.neighbour {
            Neighbour::Parent => (outgoing.measure(&own_move, &(other.slope * own_move)), self.input),
            Neighbour::Child => (outgoing.measure(&(other.slope * own_move), &own_move), output),
        };
        let least_price = (LEAST_RESOLUTIONS * scales.prices.resolution).max(LEAST_SHARE * M::price(&supply));
        let moved = flow / (LEAST_SHARE * self.size)
            + v / LEAST_V
            + (price + scales.impedance * voltage_price) / least_price;
        let moved = moved / scales.miss().map_or(1.0, |worst| COARSENESS * worst);
        if moved >= MOST_STEERING_NEWS {
            return moved;
        }

        let loop_gains =
            |response: &Response<D>| response.slope.diagonal().component_mul(&other.slope.diagonal()).abs();
        let bent =
            loop_gains(&new).zip_map(&loop_gains(&old), |new, old| (new - old).abs() / (1.0 + new.min(old)));
        let rescaled = scales.change(side, old_side);
        let steering = bent.max().max(rescaled).max(outgoing.other_change(last_sent, &self.input));
        moved.max((steering / LEAST_STEERING).min(MOST_STEERING_NEWS))
    }
}
