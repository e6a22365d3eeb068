//! A cut with few *slow hops*, which are links between hosts, from each tree's centre to its farthest bus.
//!
//! The trees are hung from their centres. A pass from the leaves finds the fewest slow hops that each subtree needs, if a host
//! takes only so many buses and links. The hosts are then filled from the centre outwards. Each takes what it must for the tree
//! to keep that depth, which is a long stretch of a main line, and then whole laterals, smallest first, since those add no link.
//! `journal/cut.md` has the alternatives.

use feederwide_grid::Network;
use std::cmp::Reverse;

/// A stretch of a main line leaves at most this many laterals to other hosts. Each link between hosts costs both of them data.
const LATERALS_MAX: usize = 12;

/// A host may have one part in this many more or fewer buses than its share.
const TOLERANCE: usize = 10;

/// How many of the waiting subtrees are tried for the room that is left on a host. The last ones are the nearest.
const TRIES: usize = 256;

/// The trees, hung from their centres. All is by bus index.
pub(crate) struct Hung {
    /// Each bus comes after its parent.
    order: Vec<usize>,
    /// The largest first.
    children: Vec<Vec<usize>>,
    sizes: Vec<usize>,
}

/// The best that can be done for the subtree of a bus.
#[derive(Clone, Copy, Default)]
struct Need {
    /// The slow hops below the bus.
    hops: usize,
    /// The buses that must then share its host, and the links that leave them.
    buses: usize,
    links: usize,
}

/// A subtree that has no host yet.
#[derive(Clone, Copy)]
struct Waiting {
    top: usize,
    /// The slow hops that it may have below its top.
    hops: usize,
}

impl Hung {
    pub fn of(network: &Network) -> Self {
        let count = network.sites().len();
        let (mut children, mut sizes) = (vec![Vec::new(); count], vec![1; count]);
        let (mut order, mut stack) =
            (Vec::new(), Vec::from_iter(network.trees().iter().map(|tree| (tree.centre, None))));
        while let Some((bus, parent)) = stack.pop() {
            order.push(bus);
            children[bus]
                .extend(network.links(bus).iter().map(|link| link.0).filter(|&other| Some(other) != parent));
            stack.extend(children[bus].iter().map(|&child| (child, Some(bus))));
        }
        for &bus in order.iter().rev() {
            children[bus].sort_by_key(|&child: &usize| Reverse(sizes[child]));
            sizes[bus] += children[bus].iter().map(|&child| sizes[child]).sum::<usize>();
        }
        Self { order, children, sizes }
    }

    /// The most slow hops from a centre to a bus, given the node of each.
    pub fn slow_hops(&self, node_of: &[usize]) -> usize {
        let mut hops = vec![0; node_of.len()];
        for &bus in &self.order {
            for &child in &self.children[bus] {
                hops[child] = hops[bus] + usize::from(node_of[child] != node_of[bus]);
            }
        }
        hops.into_iter().max().unwrap_or(0)
    }

    /// The node of each bus.
    pub fn cut(&self, network: &Network, nodes: usize) -> Vec<usize> {
        let share = self.order.len().div_ceil(nodes);
        let mut cutter = Cutter {
            hung: self,
            least_lateral: share / LATERALS_MAX,
            needs: vec![Need::default(); self.order.len()],
            waiting: Vec::new(),
        };
        cutter.find_needs(share + share / TOLERANCE);
        let centres = network.trees().iter().map(|tree| tree.centre);
        // Only the deepest tree need pay in links for the fewest hops.
        let hops = centres.clone().map(|centre| cutter.needs[centre].hops).max().unwrap_or(0);
        cutter.waiting.extend(centres.map(|top| Waiting { top, hops }));
        let (mut node_of, mut left) = (vec![0; self.order.len()], self.order.len());
        for node in 0..nodes {
            let later = nodes - node - 1;
            for bus in cutter.fill(left.div_ceil(later + 1), left - later) {
                (node_of[bus], left) = (node, left - 1);
            }
        }
        node_of
    }
}

struct Cutter<'a> {
    hung: &'a Hung,
    /// A smaller subtree stays with its parent, or some host would be filled with very many.
    least_lateral: usize,
    needs: Vec<Need>,
    waiting: Vec<Waiting>,
}

impl Cutter<'_> {
    fn is_small(&self, bus: usize) -> bool {
        self.hung.sizes[bus] < self.least_lateral
    }

    /// A bus joins its deepest children if one host can take them all, and is otherwise a hop above them.
    fn find_needs(&mut self, share: usize) {
        for &bus in self.hung.order.iter().rev() {
            let (small, large): (Vec<_>, Vec<_>) =
                self.hung.children[bus].iter().partition(|&&child| self.is_small(child));
            let hops = large.iter().map(|&&child| self.needs[child].hops).max().unwrap_or(0);
            let buses = 1 + small.iter().map(|&&child| self.hung.sizes[child]).sum::<usize>();
            let alone = Need { hops: hops + 1, buses, links: large.len() };
            let deepest = large.iter().map(|&&child| self.needs[child]).filter(|need| need.hops == hops);
            let joined = deepest.fold(Need { hops, ..alone }, |sum, need| Need {
                hops,
                buses: sum.buses + need.buses,
                links: sum.links + need.links - 1,
            });
            self.needs[bus] =
                if joined.buses <= share && joined.links <= LATERALS_MAX { joined } else { alone };
        }
    }

    /// The buses of one host: about its `share`, and at most `most`. If those are equal, it gets exactly that many.
    fn fill(&mut self, share: usize, most: usize) -> Vec<usize> {
        let leeway = (share / TOLERANCE).min(most - share);
        let mut taken = Vec::new();
        while taken.len() < share {
            let room = share + leeway - taken.len();
            let fits = |&Waiting { top, hops }: &Waiting| {
                self.needs[top].hops < hops || self.needs[top].buses <= room
            };
            let tried = (0..self.waiting.len()).rev().take(TRIES);
            let is_enough = taken.len() + leeway >= share;
            let chosen = if taken.is_empty() {
                // The hardest to place goes first, so that others are left to fill up with.
                let needed = |Waiting { top, hops }| {
                    if self.needs[top].hops < hops { 0 } else { self.needs[top].buses }
                };
                tried.clone().min_by_key(|&at| Reverse(needed(self.waiting[at])))
            } else if is_enough {
                tried.clone().find(|&at| self.hung.sizes[self.waiting[at].top] <= room)
            } else {
                // If none fits, one gets a hop more. A small one has no subtree to which that could happen again.
                let smallest = || tried.clone().min_by_key(|&at| self.hung.sizes[self.waiting[at].top]);
                tried.clone().find(|&at| fits(&self.waiting[at])).or_else(smallest)
            };
            let Some(at) = chosen else { break };
            let subtree = self.waiting.remove(at);
            let aim = if self.hung.sizes[subtree.top] <= room { share + leeway } else { share };
            self.take_top_of(subtree, [aim, share + leeway], &mut taken);
        }
        taken
    }

    /// Adds the buses that keep a subtree within its hops, up to `most` in all, and then others up to `aim`. The rest waits.
    fn take_top_of(
        &mut self,
        Waiting { top, hops }: Waiting,
        [aim, most]: [usize; 2],
        taken: &mut Vec<usize>,
    ) {
        let (mut needed, mut others) = (vec![top], Vec::new());
        while let Some(bus) = needed.pop_if(|_| taken.len() < most) {
            taken.push(bus);
            for &child in &self.hung.children[bus] {
                let is_needed = self.is_small(child) || self.needs[child].hops >= hops;
                if is_needed { &mut needed } else { &mut others }.push(child);
            }
        }
        others.append(&mut needed);
        others.sort_by_key(|&bus| Reverse(self.hung.sizes[bus]));
        while let Some(bus) =
            others.pop_if(|&mut bus| taken.len() < if self.is_small(bus) { most } else { aim })
        {
            taken.push(bus);
            others.extend(&self.hung.children[bus]);
        }
        let below = |top: usize| Waiting { top, hops: hops.saturating_sub(1).max(self.needs[top].hops) };
        self.waiting.extend(others.into_iter().map(below));
    }
}
