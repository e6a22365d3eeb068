//! What the two web pages, the report and the live view, have in common: a place on the map for each bus, and the
//! styles and scripts in `assets/`. A page is one file, which loads nothing from elsewhere.

mod layout;

use feederwide_grid::{Case, Tree};
use feederwide_model::Site;
use serde::Serialize;

const STYLES: [&str; 2] =
    [include_str!("../assets/uplot/uPlot.min.css"), include_str!("../assets/style.css")];

const SCRIPTS: [&str; 5] = [
    concat!("/*\n", include_str!("../assets/uplot/LICENSE"), "*/"),
    include_str!("../assets/uplot/uPlot.iife.min.js"),
    include_str!("../assets/common.js"),
    include_str!("../assets/plot.js"),
    include_str!("../assets/map.js"),
];

/// The parts that one page has to itself.
pub struct Page {
    /// Its markup, with the placeholders `/* styles */`, `/* scripts */` and `/* data */`.
    pub html: &'static str,
    /// Its scripts, which run after the shared ones.
    pub scripts: &'static [&'static str],
}

impl Page {
    /// The whole page. Its scripts see `data` as `DATA`, which must have a `title`, `buses` and `trees`.
    pub fn render(&self, data: &impl Serialize) -> String {
        // With no `<` in it, nothing in the data can close the element that holds it.
        let json = serde_json::to_string(data).expect("plain data always serialises").replace('<', "\\u003c");
        self.html
            .replace("/* styles */", &STYLES.join("\n"))
            .replace("/* scripts */", &[&SCRIPTS, self.scripts].concat().join("\n"))
            .replace("/* data */", &json)
    }
}

/// What the shared scripts know of a bus.
#[derive(Serialize)]
pub struct BusData {
    /// As text, since JavaScript would round a large number.
    id: String,
    parent: Option<usize>,
    depth: usize,
    place: [f32; 2],
    band: [f64; 2],
    devices: usize,
}

impl BusData {
    /// By bus index.
    pub fn all_of(case: &Case) -> Vec<Self> {
        let network = case.network();
        let places = layout::places(case);
        let describe = |(bus, site): (usize, &Site)| Self {
            id: site.bus.to_string(),
            parent: network.parent(bus),
            depth: network.depth(bus),
            place: places[bus].map(|coordinate| coordinate as f32),
            band: [site.v_min_pu, site.v_max_pu],
            devices: site.devices.len(),
        };
        network.sites().iter().enumerate().map(describe).collect()
    }
}

/// What the shared scripts know of a tree.
#[derive(Serialize)]
pub struct TreeData {
    /// The index of its first bus, and the index after its last.
    buses: [usize; 2],
    centre: usize,
    /// Whether its buses are at their real coordinates.
    is_geographic: bool,
}

impl TreeData {
    /// Describes one of the case's trees.
    pub fn of(case: &Case, tree: &Tree) -> Self {
        let is_geographic = layout::geographic(case, tree).is_some();
        Self { buses: [tree.buses.start, tree.buses.end], centre: tree.centre, is_geographic }
    }
}
