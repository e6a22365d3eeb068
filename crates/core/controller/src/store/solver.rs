//! The form of the solver's state on the disk.
//!
//! The fields that release 0.4.0 saved go by position, as listed here, since there are hundreds at each bus. The solver's
//! types are [free to change](super::shape):
//!
//! - Give a new field `#[serde(default)]`. It is saved under its name. Release 0.4.0 starts such a bus cold, and later ones skip it.
//! - A field that is removed stays in this list. One that is renamed keeps its name here, by `#[serde(rename)]`.

use super::shape::Shape::{self, *};
use super::shape::{put, restore, take};
use super::tagged::{Tagged, Value};
use feederwide_solver::Solver;

const PAIR: Shape = Array(2, &F64);
const TRIPLE: Shape = Array(3, &F64);
const POWER: Shape = Fields(&[("p", F64), ("q", F64)]);
const NEIGHBOUR: Shape = Variants(&[("Parent", Unit), ("Child", Unit)]);
const LIMITS: Shape = Array(3, &Fields(&[("limit", F64), ("edge", Optional(&F64)), ("has_given_way", Bool)]));
const DECLARATION: Shape = Array(3, &Variants(&[("Kept", Unit), ("InMargin", Unit), ("Beyond", Varint)]));
const OUTLAY: Shape = Fields(&[("loss_mw", F64), ("margin_price", F64), ("miss", F64)]);

#[rustfmt::skip]
const TOTALS: Shape = Fields(&[
    ("size", F64), ("device_value", F64), ("load", F64), ("bought", F64), ("other_cost", F64), ("margin_price", F64),
    ("room_price", F64),
]);

#[rustfmt::skip]
const SCALES: Shape = Fields(&[
    ("subtree", TOTALS), ("tree", TOTALS), ("impedance", F64), ("knows_source", Bool),
    ("prices", Fields(&[("typical", F64), ("resolution", F64)])), ("energy_price", F64),
    ("margin", Fields(&[("units", F64), ("budget", F64)])), ("misses", PAIR),
]);

#[rustfmt::skip]
macro_rules! damping {
    ($prices:literal) => {
        Fields(&[
            ("enabled", Always(1)), ("last_premium", Array($prices, &F64)), ("mean_premium", Array($prices, &F64)),
            ("price_deviation", F64), ("total_variation", F64), ("anchors", List(&PAIR)),
        ])
    };
}

#[rustfmt::skip]
macro_rules! ends {
    ($phases:expr, $message:expr, $coordinates:literal) => {
        List(&Fields(&[
            ("neighbour", NEIGHBOUR), ("phases", $phases), ("received", Optional(&$message)),
            ("outgoing", Optional(&$message)), ("input", Array($coordinates, &F64)), ("size", F64),
        ]))
    };
}

#[rustfmt::skip]
const MESSAGE: Shape = Fields(&[
    ("offset", Array(3, &F32)), ("slope", Array(6, &F32)), ("scale_data", Array(10, &F32)), ("infeasible", Bool),
]);

/// An iterate of textbook ADMM, whose method is 0, is of no use.
#[rustfmt::skip]
const BALANCED: Shape = Fields(&[
    ("method", Always(1)), ("ends", ends!(Unit, MESSAGE, 3)),
    ("point", Fields(&[
        ("demand", TRIPLE), ("supply", TRIPLE), ("parent_supply", TRIPLE), ("injection", PAIR), ("current", F64),
        ("voltage_multiplier", F64), ("current_multiplier", F64),
    ])),
    ("setpoints", List(&POWER)), ("limits", LIMITS), ("damping", damping!(2)), ("scales", SCALES), ("outlay", OUTLAY),
    ("residual", F64), ("declared", DECLARATION),
]);

#[rustfmt::skip]
macro_rules! unbalanced {
    ($coordinates:literal) => {
        Fields(&[
            ("phases", Varint), ("ends", ends!(Varint, Bytes, $coordinates)),
            ("point", Fields(&[
                ("supply", Array($coordinates, &F64)), ("demand", Array($coordinates, &F64)), ("setpoints", List(&POWER)),
            ])),
            ("limits", Array(6, &LIMITS)), ("voltage_multipliers", List(&F64)), ("current_multipliers", List(&F64)),
            ("damping", damping!(6)), ("scales", SCALES), ("outlay", OUTLAY), ("residual", F64), ("declared", DECLARATION),
            ("own_price_scale", F64),
        ])
    };
}

#[rustfmt::skip]
const FORECAST: Shape = Fields(&[
    ("session", Varint), ("energy_price", F64), ("loss_price", F64), ("load", POWER),
    ("phase_loads", List(&Fields(&[
        ("connection", Text), ("load", POWER), ("p_exponent", F64), ("q_exponent", F64), ("capacitor_mvar", F64),
        ("tap_pu", Optional(&F64)),
    ]))),
    ("ranges", List(&Fields(&[("p_ref", F64), ("p_min", F64), ("p_max", F64)]))),
    ("costs", Map(&Fields(&[("cost_p", Optional(&F64)), ("cost_pp", Optional(&F64))]))),
    ("jump_factor", Optional(&F64)),
]);

#[rustfmt::skip]
const SOLVER: Shape = Fields(&[
    ("iterate", Variants(&[
        ("Balanced", BALANCED), ("OnePhase", unbalanced!(4)), ("TwoPhases", unbalanced!(8)), ("ThreePhases", unbalanced!(12)),
    ])),
    ("forecast", Optional(&FORECAST)), ("cold_start", Fields(&[("age_s", F64)])),
]);

/// Stands for the listed fields. No kind of iterate has this number.
const ALL_BY_NAME: u8 = 0x7f;

/// The listed fields, and then any toll, as a string of bytes. If there are other fields, a list of that string and of them.
impl Tagged for Solver {
    fn write(&self) -> Value {
        let (mut bytes, whole) =
            (Vec::new(), || Value::serialized(self).expect("plain data always serialises"));
        // If a listed field has changed its type, all go by name.
        let rest = SOLVER.write(whole(), &mut bytes).unwrap_or_else(|| {
            bytes = vec![ALL_BY_NAME];
            whole()
        });
        self.saved_toll().into_iter().for_each(|toll| put(&mut bytes, toll));
        if rest.is_null() { bytes.into() } else { Value::Array(vec![bytes.into(), rest]) }
    }

    fn read(value: Value) -> Option<Self> {
        let (bytes, rest) = if value.is_bytes() { (value, Value::Null) } else { Tagged::read(value)? };
        let input = &mut &bytes.as_bytes()?[..];
        let whole = if input.first() == Some(&ALL_BY_NAME) {
            input.split_off_first();
            rest
        } else {
            let mut listed = SOLVER.read(input)?;
            restore(&mut listed, rest);
            listed
        };
        let toll: [f64; 2] = if input.is_empty() { [0.0; 2] } else { take(input)? };
        let is_sound =
            input.is_empty() && is_sane(&whole) && toll.iter().all(|&number| is_sane(&number.into()));
        Some(whole.deserialized::<Self>().ok().filter(|_| is_sound)?.with_toll(toll))
    }
}

/// Whether a solver's numbers can be computed with. A cold start that is over has the greatest age that there is.
fn is_sane(value: &Value) -> bool {
    const ABSURD: f64 = 1e50;
    match value {
        Value::Float(number) => number.abs() < ABSURD,
        Value::Array(parts) => parts.iter().all(is_sane),
        Value::Map(fields) => fields.iter().all(|(name, field)| {
            is_sane(field) || (name.as_text() == Some("age_s") && field.as_float() == Some(f64::MAX))
        }),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Method;
    use feederwide_model::{BusId, Forecast, Instant, Site};

    /// `crates/cli/tests/processes/releases.rs` reads every kind of iterate, as releases have saved it.
    #[test]
    fn a_solver_comes_back_whole_from_its_listed_fields_or_from_their_names() {
        let mut solver =
            Solver::new(Method::Curvature, &Site { neighbours: vec![BusId(1)], ..Site::new(BusId(0)) });
        solver.set_forecast(&Forecast { energy_price: 55.0, ..Forecast::default() }, Instant::default());
        let whole = Value::serialized(&solver).unwrap();
        assert!(
            SOLVER.write(whole.clone(), &mut Vec::new()).is_some(),
            "a listed field has changed its type"
        );
        for form in [solver.write(), Value::Array(vec![vec![ALL_BY_NAME].into(), whole.clone()])] {
            assert_eq!(Value::serialized(&Solver::read(form).unwrap()).unwrap(), whole);
        }
    }

    #[test]
    fn an_iterate_of_textbook_admm_starts_cold() {
        let mut bytes = Vec::new();
        SOLVER.write(Value::Null, &mut bytes).unwrap();
        assert!(Solver::read(bytes.clone().into()).is_some());
        bytes[1] = 0;
        assert!(Solver::read(bytes.into()).is_none());
    }
}
