//! The shape of the solver's state in stores 4 and 5. It is written again with zero for each number that it has gained since.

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
    ends: Vec<LineEnd<u64, UnbalancedMessage, Vector>>,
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
    totals: [([f64; 6], Gained<f64>); 2],
    scales: (f64, bool, [f64; 5], Gained<[f64; 2]>),
    outlay: ([f64; 2], Gained<f64>),
    residual: f64,
    declared: [Reach; 3],
}

#[derive(Serialize, Deserialize)]
enum Reach {
    Kept,
    InMargin,
    Beyond(u16),
}

/// Takes no bytes when it is read, and is written as zero.
#[derive(Serialize, Deserialize)]
struct Gained<T: Default> {
    #[serde(skip_deserializing)]
    zero: T,
}

#[derive(Serialize, Deserialize)]
#[serde(from = "Vec<u8>")]
struct UnbalancedMessage(Vec<u8>);

/// After its first byte come the numbers of the scales. They have gained the price of room, and the nearest miss.
impl From<Vec<u8>> for UnbalancedMessage {
    fn from(mut bytes: Vec<u8>) -> Self {
        for numbers_before in [8, 6] {
            let at = bytes.len().min(1 + 4 * numbers_before);
            bytes.splice(at..at, 0_f32.to_le_bytes());
        }
        Self(bytes)
    }
}

type BalancedMessage = ([f32; 15], Gained<f32>, [f32; 2], Gained<f32>, bool);
type Limits = [(f64, Option<f64>, bool); 3];
