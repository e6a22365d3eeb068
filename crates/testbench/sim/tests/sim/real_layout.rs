//! The layout in which only links between machines are slow, and what a machine's modem and disk carry.

use feederwide_channel::LinkLayout;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_sim::{HostCost, Options, Summary, trial};

fn summary(layout: LinkLayout, machines: usize) -> Summary {
    let case = generate(&Recipe { buses: 60, depth: 30, sessions: 1, ..Recipe::default() }).unwrap();
    let options = Options { layout, machines: Some(machines), witnesses: true, ..Options::default() };
    let trial = trial(&case, &options).unwrap();
    assert_eq!(trial.findings, []);
    trial.summary
}

#[test]
fn one_machine_votes_before_news_could_cross_slow_links_and_sends_nothing() {
    let [slow, real] = [LinkLayout::Slow, LinkLayout::Real].map(|layout| summary(layout, 1));
    let to_the_centre_s = 15.0 * Options::default().links.min_delay().as_secs_f64();
    assert!(slow.sessions[0].voted_s.unwrap() > to_the_centre_s);
    assert!(real.sessions[0].voted_s.unwrap() < to_the_centre_s, "{:?}", real.sessions);
    assert_eq!(real.hosts[0].data_bytes(), 0);
    assert!(real.hosts[0].syncs > 0 && real.hosts[0].written_bytes > 0);
}

#[test]
fn what_one_of_two_machines_sends_is_charged_to_the_other_too() {
    let [one, other]: [HostCost; 2] = summary(LinkLayout::Real, 2).hosts.try_into().unwrap();
    assert!(one.links_out_bytes > 0 && one.failover_out_bytes > 0);
    assert_eq!(
        (one.links_out_bytes, one.failover_out_bytes),
        (other.links_in_bytes, other.failover_in_bytes)
    );
}
