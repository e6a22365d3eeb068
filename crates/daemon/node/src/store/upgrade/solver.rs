//! The shape of the solver's state in stores 4 and 5. It is still saved in that form, so only its extent matters here.

use serde::{Deserialize, Serialize};

/// The iterate, the forecast `F` that it is for, and the age of its cold start.
pub type Solver<F> = (Iterate, Option<F>, f64);

#[derive(Serialize, Deserialize)]
pub enum Iterate {
    Balanced(Box<Balanced>),
    OnePhase(Box<Unbalanced<[f64; 4]>>),
    TwoPhases(Box<Unbalanced<[f64; 8]>>),
    ThreePhases(Box<Unbalanced<[f64; 12]>>),
}

#[derive(Serialize, Deserialize)]
pub struct Balanced {
    method: u8,
    ends: Vec<LineEnd<(), BalancedMessage, [f64; 3]>>,
    point: [f64; 14],
    setpoints: Vec<[f64; 2]>,
    limits: Limits,
    damping: Damping<[f64; 2]>,
    progress: Progress,
}

#[derive(Serialize, Deserialize)]
pub struct Unbalanced<Vector> {
    phases: u64,
    ends: Vec<LineEnd<u64, Vec<u8>, Vector>>,
    point: [Vector; 2],
    setpoints: Vec<[f64; 2]>,
    limits: [Limits; 6],
    multipliers: [Vec<f64>; 2],
    damping: Damping<[f64; 6]>,
    progress: Progress,
    own_price_scale: f64,
}

#[derive(Serialize, Deserialize)]
struct LineEnd<Phases, Message, Vector> {
    neighbour: u8,
    phases: Phases,
    messages: [Option<Message>; 2],
    input: Vector,
    size: f64,
}

#[derive(Serialize, Deserialize)]
struct Damping<Prices> {
    enabled: bool,
    premiums: [Prices; 2],
    variations: [f64; 2],
    anchors: Vec<[f64; 2]>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    scales: ([f64; 13], bool, [f64; 5]),
    outlay: [f64; 2],
    residual: f64,
    declared: [Reach; 3],
}

#[derive(Serialize, Deserialize)]
enum Reach {
    Kept,
    InMargin,
    Beyond(u16),
}

type BalancedMessage = ([f32; 17], bool);
type Limits = [(f64, Option<f64>, bool); 3];
