//! Reducing a circuit to trees of plain lines.
//!
//! A case has no transformer ratios. In a radial network they can be removed exactly, by referring everything
//! beyond one to its near side: with `k` the product of the ratios on the way to a bus, the case's voltages there
//! are `k` times the real ones, its impedances `k²` times and its currents `1 / k` times. Powers do not change.

use crate::circuit::{Branch, Circuit, Node, Sequences, ZeroPath};
use crate::switches::keep_switches;
use feederwide_grid::statistics::upper_median;
use feederwide_grid::{Coordinates, Switch};
use feederwide_model::Line;
use num_complex::Complex64;
use std::collections::BTreeMap;

pub struct Radial {
    pub buses: BTreeMap<u64, Bus>,
    /// Each node that a switch joins to another, and the bus that stands for both.
    pub fused: BTreeMap<u64, u64>,
    pub switches: Vec<Switch>,
    pub coordinates: Coordinates,
    pub notes: Vec<String>,
}

pub struct Bus {
    pub node: Node,
    /// The case's voltage here over the real one.
    pub referral: f64,
    pub feed: Option<Feed>,
}

/// The way from a bus's parent, per unit of the bus's own nominal voltage.
#[derive(Clone, Copy)]
pub struct Feed {
    pub parent: u64,
    pub impedance: Complex64,
    pub i_max: Option<f64>,
    pub sequences: Option<Sequences>,
}

impl Feed {
    pub fn other_sequences(&self) -> Sequences {
        self.sequences.unwrap_or(Sequences::uncoupled(self.impedance))
    }

    /// As the case has it, at a bus with this referral.
    pub fn line(&self, referral: f64) -> Line {
        let impedance = self.impedance * referral.powi(2);
        let i_max_pu = self.i_max.filter(|i_max| (1e-9..1e9).contains(i_max)).map(|i_max| i_max / referral);
        Line { r_pu: impedance.re, x_pu: impedance.im, i_max_pu }
    }
}

pub fn reduce(
    Circuit { mut nodes, branches, couplers, switches: switched, coordinates, mut notes }: Circuit,
) -> Result<Radial, String> {
    let fused = fuse(&mut nodes, &couplers);
    // A meshed network is refused as such, whatever else is wrong with it.
    let impedances = branches.iter().try_for_each(check_impedance);
    let mut outgoing: BTreeMap<u64, Vec<Branch>> = BTreeMap::new();
    for branch in &branches {
        let [from, to] = [branch.from, branch.to].map(|end| fused.get(&end).copied().unwrap_or(end));
        // A branch that a switch bypasses carries nothing.
        if from != to {
            let branch = Branch { from, to, ..branch.clone() };
            outgoing.entry(to).or_default().push(reversed(&branch));
            outgoing.entry(from).or_default().push(branch);
        }
    }
    let mut buses = BTreeMap::new();
    for (source, node) in nodes.extract_if(.., |_, node| node.source.is_some()).collect::<Vec<_>>() {
        buses.extend(grow_tree(source, node, &mut nodes, &outgoing)?);
    }
    impedances?;
    if buses.is_empty() {
        return Err("there is no source: no reference bus or external grid is in service".to_owned());
    }
    if let Some(first) = nodes.keys().next() {
        notes.push(format!(
            "{} buses that no source supplies were left out, such as bus {first}",
            nodes.len()
        ));
    }
    if !fused.is_empty() {
        notes.push(format!("{} buses behind closed switches were merged into their neighbours", fused.len()));
    }
    let referred =
        buses.values().filter(|bus| bus.feed.is_some() && (bus.referral - 1.0).abs() > 1e-9).count();
    if referred > 0 {
        notes.push(format!(
            "{referred} buses have their voltages and limits referred through off-nominal ratios"
        ));
    }
    let switches = keep_switches(&switched, &branches, (&buses, &fused));
    if switches.len() < switched.len() {
        notes.push(format!(
            "{} switches were left out, because their lines have a parallel, lack a supply or would need a ratio",
            switched.len() - switches.len()
        ));
    }
    Ok(Radial { switches, coordinates, buses, fused, notes })
}

fn check_impedance(Branch { name, impedance, .. }: &Branch) -> Result<(), String> {
    if [impedance.re, impedance.im].iter().all(|part| (0.0..1e12).contains(part)) {
        return Ok(());
    }
    Err(format!(
        "{name} has the impedance `{impedance:.3e}` pu on 1 MVA, which must be finite and not negative"
    ))
}

/// Makes each group of coupled nodes one, under its lowest id, and says where each of the others went.
fn fuse(nodes: &mut BTreeMap<u64, Node>, couplers: &[(u64, u64)]) -> BTreeMap<u64, u64> {
    let mut merged_into = BTreeMap::new();
    let survivor = |merged_into: &BTreeMap<u64, u64>, node: u64| {
        std::iter::successors(Some(node), |node| merged_into.get(node).copied()).last().unwrap_or(node)
    };
    for &(a, b) in couplers {
        let (a, b) = (survivor(&merged_into, a), survivor(&merged_into, b));
        if a != b {
            merged_into.insert(a.max(b), a.min(b));
            let absorbed = nodes.remove(&a.max(b)).unwrap_or_default();
            nodes.entry(a.min(b)).or_default().absorb(absorbed);
        }
    }
    merged_into.keys().map(|&node| (node, survivor(&merged_into, node))).collect()
}

/// The same branch, described from its other end.
fn reversed(branch: &Branch) -> Branch {
    Branch {
        name: branch.name.clone(),
        from: branch.to,
        to: branch.from,
        ratio: branch.ratio.recip(),
        impedance: branch.impedance * branch.ratio.powi(2),
        i_max: branch.i_max.map(|i_max| i_max / branch.ratio),
        sequences: branch.sequences.map(|sequences| sequences.reversed(branch.ratio)),
    }
}

/// Takes all that a source supplies out of `unreached`.
fn grow_tree(
    source: u64,
    node: Node,
    unreached: &mut BTreeMap<u64, Node>,
    outgoing: &BTreeMap<u64, Vec<Branch>>,
) -> Result<BTreeMap<u64, Bus>, String> {
    let mut tree = BTreeMap::from([(source, Bus { node, referral: 1.0, feed: None })]);
    let mut pending = vec![(source, source, 1.0)];
    while let Some((bus, parent, referral)) = pending.pop() {
        for branch in outgoing.get(&bus).into_iter().flatten().filter(|branch| branch.to != parent) {
            let feed = Feed {
                parent: bus,
                impedance: branch.impedance,
                i_max: branch.i_max,
                sequences: branch.sequences,
            };
            let referral = referral * branch.ratio;
            if let Some(node) = unreached.remove(&branch.to) {
                if feed.other_sequences().zero_path == ZeroPath::GroundedAtFrom {
                    return Err(format!("{} is fed from its wye side, which is unsupported", branch.name));
                }
                tree.insert(branch.to, Bus { node, referral, feed: Some(feed) });
                pending.push((branch.to, bus, referral));
                continue;
            }
            match tree.get_mut(&branch.to) {
                Some(Bus { feed: Some(twin), referral: theirs, .. }) if twin.parent == bus => {
                    let windings =
                        |feed: &Feed| (feed.other_sequences().shift_deg, feed.other_sequences().zero_path);
                    if (*theirs / referral - 1.0).abs() > 1e-6 || windings(twin) != windings(&feed) {
                        return Err(format!(
                            "{} runs beside a branch of another ratio, which is unsupported",
                            branch.name
                        ));
                    }
                    *twin = in_parallel(*twin, feed);
                }
                Some(_) => return Err(meshed(branch, "closes a loop")),
                None => return Err(meshed(branch, "joins two sources")),
            }
        }
    }
    favour_the_majority(&mut tree);
    Ok(tree)
}

fn meshed(Branch { name, from, to, .. }: &Branch, how: &str) -> String {
    format!(
        "the network is meshed: {name}, between buses {from} and {to}, {how}; only radial networks are supported"
    )
}

/// The pair is full as soon as either branch is.
fn in_parallel(a: Feed, b: Feed) -> Feed {
    let sum = a.impedance + b.impedance;
    if sum == Complex64::ZERO {
        return Feed { i_max: a.i_max.zip(b.i_max).map(|(a, b)| a + b), ..a };
    }
    let fills = |own: Feed, other: Feed| Some(own.i_max? * sum.norm() / other.impedance.norm());
    let i_max = fills(a, b).into_iter().chain(fills(b, a)).filter(|i_max| i_max.is_finite()).reduce(f64::min);
    let (of_a, of_b) = (a.other_sequences(), b.other_sequences());
    let both = |a: Complex64, b: Complex64| a * b / (a + b);
    let sequences =
        Sequences { negative: both(of_a.negative, of_b.negative), zero: both(of_a.zero, of_b.zero), ..of_a };
    Feed { impedance: both(a.impedance, b.impedance), i_max, sequences: Some(sequences), ..a }
}

/// Refers the tree to the level that most of its buses are on, so that their voltages are the real ones.
fn favour_the_majority(tree: &mut BTreeMap<u64, Bus>) {
    let median = upper_median(tree.values().map(|bus| bus.referral)).expect("a tree has its source");
    tree.values_mut().for_each(|bus| bus.referral /= median);
}
