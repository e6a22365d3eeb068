//! The two decoders of numbers, the solver's and the certificate's, and the certificate's arithmetic behind it.

#![no_main]

use feederwide_certificate::{Frozen, Summary, Tactics, conclude, summarise, unbalanced};
use feederwide_controller::Estimate;
use feederwide_fuzz::{SESSION, UNBALANCED, config, forecast};
use feederwide_solver::Message;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(message) = Message::decode(input) {
        assert_eq!(Message::decode(&message.to_bytes()), Some(message), "a NaN got through");
    }

    let mut rest = input;
    let heard: Vec<_> = (0..2).map_while(|port| Some((port, Summary::decode(&mut rest)?))).collect();
    let encoded = Vec::from_iter(heard.iter().flat_map(|(_, summary)| summary.as_bytes()).copied());
    assert!(input.starts_with(&encoded));

    for bus in [1, UNBALANCED + 1, UNBALANCED + 2] {
        let (site, forecast) = (&config(bus).site, &forecast(bus, 2));
        let (_, solver) = SESSION.arrivals[bus].last().unwrap().controller.iterate();
        let (setpoints, tactics) = (solver.setpoints(), Tactics { is_thorough: true, ..Tactics::USUAL });
        let certificate = match solver.estimate() {
            Estimate::Balanced(estimate) => {
                let own = Frozen { site, forecast, setpoints, ranges: &[], spread: &Default::default(), estimate, tactics };
                heard.chunks(1).for_each(|alone| drop(summarise(&own, alone, 1 - alone[0].0)));
                conclude(&own, &heard)
            }
            Estimate::Unbalanced(estimate) => {
                let own = Frozen { site, forecast, setpoints, ranges: &[], spread: &Default::default(), estimate: &*estimate, tactics };
                heard.chunks(1).for_each(|alone| drop(unbalanced::summarise(&own, alone, 1 - alone[0].0)));
                unbalanced::conclude(&own, &heard)
            }
        };
        if let Ok(certificate) = certificate {
            assert!(certificate.gap_share <= feederwide_model::tolerance::COST_SHARE);
        }
    }
});
