//! Summaries on the wire and in the wrong hands.

use crate::{for_seeds, random};
use feederwide_certificate::{Obstacle, Summary, conclude};
use rand::Rng;

#[test]
fn a_summary_survives_the_wire_and_the_disk() {
    let summaries = for_seeds(200, |dice| {
        let tree = random::tree(dice, 20);
        let votes = tree.votes(dice.random_range(tree.buses())).unwrap();
        for summary in votes.iter().flatten() {
            let bytes = [summary.as_bytes(), &[7]].concat();
            let mut rest = bytes.as_slice();
            assert_eq!((Summary::decode(&mut rest), rest), (Some(summary.clone()), &[7][..]));
            assert_eq!(Summary::decode(&mut &bytes[..bytes.len() - 2]), None);
            let saved = serde_json::to_string(summary).unwrap();
            assert_eq!(serde_json::from_str::<Summary>(&saved).unwrap(), *summary);
        }
        votes.len() - 1
    });
    assert!(summaries > 1000, "{summaries}");
}

#[test]
fn damaged_summaries_cause_no_panic() {
    let accepted = for_seeds(3000, |dice| {
        let tree = random::tree(dice, 6);
        let centre = dice.random_range(tree.buses());
        let mut votes = tree.votes(centre).unwrap();
        for vote in &mut votes {
            let mut bytes = vote.as_ref().map_or(vec![0], |vote| vote.as_bytes().to_vec());
            for _ in 0..3 {
                let at = dice.random_range(0..bytes.len());
                bytes[at] = if dice.random() { dice.random() } else { 0x7f };
            }
            *vote = Summary::decode(&mut bytes.as_slice());
        }
        let _ = tree.at(centre, &votes, conclude);
        for (port, &(neighbour, _)) in tree.case.network().links(centre).iter().enumerate() {
            let mut others = votes.clone();
            others[neighbour] = None;
            let _ =
                tree.at(centre, &others, |own, heard| feederwide_certificate::summarise(own, heard, port));
        }
        votes.iter().flatten().count()
    });
    assert!(accepted > 1000, "{accepted}");
}

#[test]
fn a_missing_repeated_or_misdirected_summary_is_refused() {
    let refusals = for_seeds(100, |dice| {
        let tree = random::tree(dice, 10);
        let Some(centre) = tree.buses().skip(1).find(|&bus| tree.case.network().links(bus).len() == 2) else {
            return 0;
        };
        tree.at(centre, &tree.votes(centre).unwrap(), |own, heard| {
            // For each port that is claimed, the port on which its summary was heard.
            for wrong in [&[(0, 0)][..], &[(0, 0), (0, 0)], &[(0, 0), (1, 1), (1, 1)], &[(0, 1), (1, 0)]] {
                let wrong = Vec::from_iter(wrong.iter().map(|&(port, from)| (port, heard[from].1.clone())));
                assert_eq!(conclude(own, &wrong), Err(Obstacle::Residual));
            }
        });
        1
    });
    assert!(refusals > 20, "{refusals}");
}

/// A summary that outgrew the limit would stop its controller, so the longest kind must be known to fit.
#[test]
fn the_longest_summary_is_as_long_as_is_allowed_for() {
    let longest = for_seeds(300, |dice| {
        let mut tree = random::tree(dice, 30);
        tree.blur_prices(dice);
        tree.are_thorough.fill(true);
        let votes = tree.votes(tree.buses().end - 1).unwrap_or_default();
        votes
            .iter()
            .flatten()
            .filter(|summary| summary.as_bytes().len() == Summary::MAX_BALANCED_BYTES)
            .count()
    });
    assert!(longest > 0);
}
