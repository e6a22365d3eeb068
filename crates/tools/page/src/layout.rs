//! A place on the map for each bus. A tree is drawn at its coordinates if the case has them.
//!
//! Otherwise the map is schematic, and shows only what is connected to what. A *branch* runs straight from a bus through its largest child, that child's largest child, and so on. Its
//! length grows with the buses that it feeds. The other children start branches of their own, to the left and
//! right in turn. The branches at a source spread all round it.

use feederwide_grid::{Case, Network, Tree};
use std::f64::consts::TAU;

/// A branch that feeds `n` buses is `n` to this power long. At 0.5, every bus would have the same area.
const GROWTH: f64 = 0.56;

/// The angle between a branch and a side branch, in radians.
const BRANCHING: f64 = 1.1;

/// The direction of a branch, and the length of each of its lines.
#[derive(Clone, Copy, Default)]
struct Branch {
    heading: f64,
    step: f64,
    /// Whether its next side branch goes to the left.
    turns_left: bool,
}

/// By bus index. Each tree has its source at the origin.
pub fn places(case: &Case) -> Vec<[f64; 2]> {
    let mut places = schematic(case.network());
    for tree in case.network().trees() {
        let Some(real) = geographic(case, tree) else { continue };
        places[tree.buses.clone()].copy_from_slice(&real);
    }
    places
}

/// The places of a tree's buses by their coordinates, if at least half of them have some and these are not all the same.
/// A bus without any lies on its parent, and a source without any on the first bus that has them.
pub fn geographic(case: &Case, tree: &Tree) -> Option<Vec<[f64; 2]>> {
    let known = |bus: usize| case.coordinates().get(&case.sites()[bus].bus);
    let origin = tree.buses.clone().find_map(known)?;
    let mut places: Vec<[f64; 2]> = Vec::new();
    for bus in tree.buses.clone() {
        let of_parent = case.parent(bus).map_or([0.0; 2], |parent| places[parent - tree.buses.start]);
        places.push(known(bus).map_or(of_parent, |[x, y]| [x - origin[0], y - origin[1]]));
    }
    let has_most = 2 * tree.buses.clone().filter_map(known).count() >= tree.buses.len();
    (has_most && places.iter().any(|place| *place != [0.0; 2])).then_some(places)
}

fn schematic(network: &Network) -> Vec<[f64; 2]> {
    let count = network.sites().len();
    let (mut sizes, mut hops) = (vec![1usize; count], vec![1usize; count]);
    let mut children = vec![Vec::new(); count];
    for bus in (0..count).rev() {
        children[bus].sort_by_key(|&child: &usize| std::cmp::Reverse(sizes[child]));
        hops[bus] += children[bus].first().map_or(0, |&largest| hops[largest]);
        if let Some(parent) = network.parent(bus) {
            sizes[parent] += sizes[bus];
            children[parent].push(bus);
        }
    }

    let (mut places, mut branches) = (vec![[0.0; 2]; count], vec![Branch::default(); count]);
    for (bus, children) in children.iter().enumerate() {
        let (own, sides) = (branches[bus], children.len().saturating_sub(1));
        for (nth, &child) in children.iter().enumerate() {
            let step = (sizes[child] as f64).powf(GROWTH) / hops[child] as f64;
            let branch = match (network.parent(bus), nth) {
                (None, _) => {
                    Branch { heading: TAU * nth as f64 / children.len() as f64, step, turns_left: true }
                }
                (_, 0) => Branch { turns_left: own.turns_left ^ (sides % 2 == 1), ..own },
                _ => Branch { heading: own.heading + own.turn(nth - 1, sides), step, ..own },
            };
            let (sin, cos) = branch.heading.sin_cos();
            places[child] = [places[bus][0] + branch.step * cos, places[bus][1] + branch.step * sin];
            branches[child] = branch;
        }
    }
    places
}

impl Branch {
    /// The angle of one of the side branches at a bus. Many share a fan that stays clear of the branch itself.
    fn turn(&self, nth: usize, of: usize) -> f64 {
        let angle = 2.0 * BRANCHING * (nth / 2 + 1) as f64 / (of.div_ceil(2) + 1) as f64;
        if self.turns_left ^ (nth % 2 == 1) { angle } else { -angle }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_grid::generate::{Recipe, generate};

    #[test]
    fn every_bus_has_a_place_of_its_own() {
        let case = generate(&Recipe { buses: 500, depth: 30, sessions: 1, ..Recipe::default() }).unwrap();
        let places = places(&case);
        for (bus, here) in places.iter().enumerate() {
            let distance = |there: &[f64; 2]| (here[0] - there[0]).hypot(here[1] - there[1]);
            assert!(places[..bus].iter().all(|there| distance(there) > 1e-3), "bus {bus} hides another");
        }
    }

    #[test]
    fn coordinates_are_used_if_most_buses_have_them() {
        let case = generate(&Recipe { buses: 20, depth: 5, sessions: 1, ..Recipe::default() }).unwrap();
        let with = |count: usize| {
            let known = case
                .sites()
                .iter()
                .take(count)
                .zip(0..)
                .map(|(site, nth)| (site.bus, [6e6 + f64::from(nth), 7.0]));
            places(&case.clone().with_coordinates(known.collect()))
        };
        assert_eq!(with(19)[18], [18.0, 0.0]);
        assert_eq!(with(19)[19], with(19)[case.parent(19).unwrap()]);
        assert_eq!(with(3), places(&case));
    }
}
