//! The real layout, in which a host's connected buses are solved in sweeps and vote in waves.

use crate::{at_bus, clean_sweep, events, passed, sunny, verdicts, with_script};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_family::{Member, Quirk};
use feederwide_grid::generate::{Recipe, Shape, generate, generate_region, region_depth};
use feederwide_record::Kind;
use feederwide_sim::{Options, Verdict, as_shipped};
use std::time::Duration;

fn real(machines: usize, options: Options) -> Options {
    Options { layout: LinkLayout::Real, links: Profile::Bursty, machines: Some(machines), ..options }
}

#[test]
fn a_short_sweep_in_the_real_layout_finds_nothing() {
    let totals = clean_sweep(0..100, |seed| {
        let (case, options) = crate::seeds::mixed_scenario(seed);
        let options = Options { layout: LinkLayout::Real, ..as_shipped(&case, options) };
        (case, options)
    });
    assert!(totals.applied > 250 && totals.failed > 10 && totals.takeovers > 10, "{totals:?}");
}

#[test]
fn the_buses_of_one_host_agree_without_a_datagram() {
    for case in [sunny(60, 20, 2), sunny(60, 20, 2).unbalanced(1)] {
        let summary = passed(&case, &real(1, Options::default())).summary;
        assert_eq!(verdicts(&summary.sessions), [Verdict::Applied; 2]);
        assert!(summary.work_by_session.iter().all(|work| work.datagrams == 0 && work.solves > 0));
    }
}

/// Its inner buses pass their votes on before those are durable.
#[test]
fn no_vote_leaves_a_host_whose_disk_is_full_and_the_failure_names_it() {
    let case = sunny(30, 12, 3);
    for bus in [0, 10, 20, 29] {
        let script = at_bus(bus, "session = 2; for_s = 100", "'disk_full'");
        let trial = passed(&case, &real(3, with_script(&script)));
        assert_eq!(
            verdicts(&trial.summary.sessions),
            [Verdict::Applied, Verdict::Failed, Verdict::Applied],
            "bus {bus}"
        );
        let reasons = Vec::from_iter(events(&trial.record, Kind::Failed).map(|row| format!("{row:?}")));
        assert!(reasons.iter().all(|reason| reason.contains("cannot save its vote")), "{reasons:?}");
    }
}

/// A bus that has slept through the step would take it for a leap of its monotonic clock, and its session for younger.
#[test]
fn a_wall_clock_that_is_set_back_delays_no_report_inside_a_block() {
    let script = crate::script("session = 2; for_s = 100; who = { machine = 2 }", "'kill', disk = 'intact'")
        + &at_bus(0, "session = 2; after_s = 59.5; for_s = 100", "'wall_clock', ahead_s = -9.4");
    let record = passed(&sunny(30, 12, 3), &real(3, with_script(&script))).record;
    let reports = Vec::from_iter(events(&record, Kind::Failed).chain(events(&record, Kind::InDoubt)));
    let own = reports.iter().filter(|row| row.bus.0 == 0).map(|row| row.time_s);
    assert!(own.reduce(f64::min).is_some_and(|time_s| time_s < 361.0), "{reports:?}");
}

/// Bus 0 is handed back just before the forecast, and the centre dies as soon as bus 2 has voted.
#[test]
fn a_session_outlasts_a_centre_that_dies_before_its_neighbour_has_caught_up() {
    for after_s in (525..535).map(|tenths| f64::from(tenths) / 10.0) {
        let script =
            at_bus(0, &format!("session = 1; after_s = {after_s}; for_s = 0.3"), "'kill', disk = 'intact'")
                + &at_bus(1, "session = 2; after_s = 0.003; for_s = 0.3", "'kill', disk = 'intact'");
        let period = Duration::from_secs(70);
        let options = Options { links: Profile::Lan, period, ..crate::on_machines(3, &script) };
        assert_eq!(
            crate::unchecked(&sunny(3, 2, 2), &options).1.sessions[1].outcome,
            Verdict::Applied,
            "the session is lost"
        );
    }
}

/// If the buses between the source and the centre voted from the inside out, each wave would take news only one bus further.
#[test]
fn one_wave_takes_the_newest_vote_of_the_source_to_the_centre() {
    let recipe = Recipe {
        buses: 300,
        depth: 40,
        shape: Shape::Comb,
        sessions: 1,
        start_hour: 12.0,
        ..Recipe::default()
    };
    let record = passed(&generate(&recipe).unwrap(), &real(1, Options::default())).record;
    let decided_s = events(&record, Kind::Decide).next().unwrap().time_s;
    let of_source = events(&record, Kind::Converged).filter(|row| row.bus.0 == 0);
    let voted_s = of_source.map(|row| row.time_s).fold(0.0, f64::max);
    assert!(decided_s > 0.1, "it takes many waves");
    assert!(decided_s - voted_s < 0.005, "the source voted at {voted_s} s, for a commit at {decided_s} s");
}

/// Voting after every step takes 4 to 9 votes.
#[test]
fn the_buses_of_a_region_vote_again_only_after_a_drift() {
    let (buses, depth) = (1200, region_depth(1200, 1));
    let recipe = Recipe { buses, depth, sessions: 3, start_hour: 12.5, seed: 66701, ..Recipe::default() };
    let options = Options { witnesses: true, period: Duration::from_secs(70), ..Options::default() };
    let summary = passed(&generate_region(&recipe, 1).unwrap(), &real(10, options)).summary;
    assert_eq!(verdicts(&summary.sessions), [Verdict::Applied; 3]);
    let votes =
        Vec::from_iter(summary.work_by_session[1..].iter().map(|work| work.votes as f64 / buses as f64));
    assert!(votes.iter().all(|&of_a_bus| of_a_bus < 2.5), "{votes:?}");
}

/// The votes name all the ranges, so none can be committed before the last of those has been heard of.
#[test]
fn nor_do_they_vote_while_news_of_silent_devices_is_on_its_way() {
    let (buses, depth) = (3000, region_depth(3000, 1));
    let recipe = Recipe { buses, depth, sessions: 2, start_hour: 19.0, seed: 66002, ..Recipe::default() };
    let case = generate_region(&recipe, 1).unwrap();
    let devices = case.sites().iter().flat_map(|site| &site.devices);
    let silent = Vec::from_iter(devices.step_by(20).map(|device| device.id.0));
    let fault = crate::script(&format!("session = 1; who = {{ devices = {silent:?} }}"), "'unreachable'");
    let script = with_script(&format!("lead_in_s = 120\n{fault}"));
    let options = Options { witnesses: true, period: Duration::from_secs(70), ..script };
    let summary = passed(&case, &real(25, options)).summary;
    let votes = summary.work_by_session[1].votes as f64 / buses as f64;
    assert!(summary.sessions[1].decided_s.is_some() && votes < 2.5, "{votes}, {:?}", summary.sessions);
}

/// Coarse votes prove these narrow bands only by chance, after 7 to 22 s.
#[test]
fn a_session_that_coarse_votes_cannot_prove_is_refined() {
    let recipe =
        Recipe { buses: 300, depth: 40, sessions: 4, seed: 66624, start_hour: 12.5, ..Recipe::default() };
    let case = Member { recipe, quirks: [Quirk::NarrowBand].into() }.build().unwrap();
    let options =
        Options { witnesses: true, period: Duration::from_secs(70), seed: 66624, ..Options::default() };
    let sessions = passed(&case.unbalanced(66624).with_sized_margins(), &real(6, options)).summary.sessions;
    assert!(
        sessions.iter().all(|session| session.decided_s.is_some_and(|after_s| after_s < 9.0)),
        "{sessions:?}"
    );
}

/// It then resumes from the iterate that the session began with.
#[test]
fn a_host_that_restarts_between_sessions_is_ready_for_the_next() {
    let script = crate::script(
        "session = 2; after_s = 30; for_s = 1; who = { machine = 1 }",
        "'kill', disk = 'intact'",
    );
    let options = Options { period: Duration::from_secs(70), ..with_script(&script) };
    let sessions = passed(&sunny(90, 20, 3).unbalanced(1), &real(3, options)).summary.sessions;
    assert!(sessions[2].decided_s.is_some_and(|after_s| after_s < 5.0), "{sessions:?}");
}
