//! An unbalanced session settles whatever the energy price was in the one before.

use crate::checked;
use crate::obedience::case_of;
use feederwide_channel::{LinkLayout, Profile};
use feederwide_grid::Case;
use feederwide_sim::{Options, Verdict};
use std::time::Duration;

const PRICES: [f64; 6] = [-1000.0, -300.0, 5.0, 300.0, 2000.0, 15_000.0];

/// One transformer feeds 24 services with weak neutrals, and half of them have a three-phase inverter. Their reactive power
/// is nearly free, and can take it past its rating either way. A large plant before it moves its voltage.
fn estate(seed: u64) -> Case {
    let draw = |n: u64| ((seed + 3) * (n + 5) * (n + seed + 11) % 47) as f64 / 46.0;
    let line = |[r, r_mutual]: [f64; 2], [x, x_mutual]: [f64; 2]| {
        let matrix = |a, b| format!("{a} {b} {b} {b} {a} {b} {b} {b} {a}");
        format!("123,{},{}", matrix(r, r_mutual), matrix(x, x_mutual))
    };
    let mut buses = format!(
        "bus,parent,phases,r_pu,x_pu,ratio,tap_side,i_max_pu,v_min_pu,v_max_pu,angle_deg
         0,,123,,,,,,1.03,1.03,0 -120 120
         1,0,{},,,,0.95,1.05,
         2,1,{},0.57735 0 -0.57735 -0.57735 0.57735 0 0 -0.57735 0.57735,secondary,0.18,0.95,1.05,\n",
        line([0.01, 0.0], [0.02, 0.0]),
        line([0.066, 0.0], [0.336, 0.0]),
    );
    let services = 3..27;
    for bus in services.clone() {
        buses += &format!("{bus},2,{},,,,0.95,1.05,\n", line([0.11, 0.018], [0.275, 0.24]));
    }
    let roofs = services.clone().step_by(2).map(|bus| (bus, 15.0 + 50.0 * draw(bus)));
    let inverters = Vec::from_iter(roofs.chain([(1, 8000.0)]));
    let mut devices = "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n".to_owned();
    for (bus, kva) in &inverters {
        devices += &format!("{bus},{bus},123,solar,{kva},,-15,{},{}\n", 1e4 / kva, 2e3 / kva);
    }
    let mut sessions = "session,energy_price,loss_price\n".to_owned();
    let mut forecast = "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw\n".to_owned();
    for session in 1..=5 {
        let price = if session == 1 { 50.0 } else { PRICES[(draw(98 + session) * 5.99) as usize] };
        sessions += &format!("{session},{price},50\n");
        forecast += &format!("{session},1,,123,2500,800,,\n");
        for bus in services.clone() {
            forecast +=
                &format!("{session},{bus},,{},{},1,,\n", 1 + bus % 3, 1.0 + 4.0 * draw(bus + session));
        }
        for (bus, kva) in &inverters {
            let kw = kva * (0.5 + 0.45 * draw(session));
            forecast += &format!("{session},{bus},{bus},123,{kw},,0,{kw}\n");
        }
    }
    case_of([&buses, &devices, &sessions, &forecast]).with_margins(0.015, 0.02)
}

#[test]
fn every_session_on_a_path_of_extreme_prices_is_decided_within_ten_seconds() {
    for seed in 1..=10 {
        let options = Options {
            links: Profile::Bursty,
            layout: LinkLayout::Real,
            machines: Some(3),
            period: Duration::from_secs(62),
            seed,
            ..Options::default()
        };
        for one in checked(&estate(seed), &options) {
            let is_soon = one.decided_s.is_some_and(|after_s| after_s < 10.0);
            assert!(one.outcome == Verdict::Applied && is_soon, "seed {seed}: {one:?}");
        }
    }
}
