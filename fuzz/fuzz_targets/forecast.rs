//! Edited bodies of `POST /v1/forecasts`, as far as a controller that solves on them.

#![no_main]

use feederwide_fuzz::{SESSION, TextEdit, config, retold};
use feederwide_node::{ForecastKind, Heading, Submission};
use std::time::Duration;

const BUS: usize = 1;
const CSV: &str = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,capacity_kwh,soc
3,1,,100,30,,,,
3,1,1,0,,-100,150,400,0.5
";
const QUERY: &str = "session=3&energy_price=80&loss_price=50&issued_unix_s=999&trees=7&buses=1";
const JSON: &str = r#"{"session": 3, "energy_price": 80, "loss_price": 50, "issued_unix_s": 999, "trees": [7], "buses": [1], "rows": [
{"bus": 1, "p_kw": 100, "q_kvar": 30},
{"bus": 1, "device": 1, "p_kw": 0, "p_min_kw": -100, "p_max_kw": 150, "capacity_kwh": 400, "soc": 0.5}
]}"#;

fn decode(body: &[TextEdit], query: Option<&[TextEdit]>) -> Option<Submission> {
    let Some(query) = query else { return Submission::from_json(&retold(JSON.as_bytes(), body)).ok() };
    let heading: Heading = serde_urlencoded::from_bytes(&retold(QUERY.as_bytes(), query)).ok()?;
    Submission::from_csv(&heading, &retold(CSV.as_bytes(), body)).ok()
}

libfuzzer_sys::fuzz_target!(|input: (Vec<TextEdit>, Option<Vec<TextEdit>>)| {
    let submission = decode(&input.0, input.1.as_deref());
    let records = submission.and_then(|submission| submission.records(ForecastKind::Real, &[config(BUS).site]).ok());
    assert!(records.is_some() || !input.0.is_empty() || input.1.is_some_and(|edits| !edits.is_empty()));
    let Some((_, record)) = records.and_then(|mut all| all.pop()) else { return };

    let last = SESSION.arrivals[BUS].last().unwrap();
    let mut controller = last.controller.clone();
    if controller.on_forecast(last.at, record).is_ok() {
        for after_ms in [0, 100] {
            controller.poll(last.at + Duration::from_millis(after_ms), &mut Vec::new());
        }
        assert!(
            controller.iterate().1.setpoints().iter().all(|power| power.p.is_finite() && power.q.is_finite())
        );
    }
});
