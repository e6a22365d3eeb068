//! Joining the page, its styles, its scripts and its data into one file.

use serde::Serialize;

const STYLES: [&str; 2] =
    [include_str!("../../page/uplot/uPlot.min.css"), include_str!("../../page/style.css")];

const SCRIPTS: [&str; 9] = [
    concat!("/*\n", include_str!("../../page/uplot/LICENSE"), "*/"),
    include_str!("../../page/uplot/uPlot.iife.min.js"),
    include_str!("../../page/data.js"),
    include_str!("../../page/plot.js"),
    include_str!("../../page/words.js"),
    include_str!("../../page/sessions.js"),
    include_str!("../../page/map.js"),
    include_str!("../../page/depth.js"),
    include_str!("../../page/main.js"),
];

pub fn render(data: &impl Serialize) -> String {
    // With no `<` in it, nothing in a record can close the element that holds it.
    let json = serde_json::to_string(data).expect("plain data always serialises").replace('<', "\\u003c");
    include_str!("../../page/index.html")
        .replace("/* styles */", &STYLES.join("\n"))
        .replace("/* scripts */", &SCRIPTS.join("\n"))
        .replace("/* data */", &json)
}
