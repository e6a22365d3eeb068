// The data that the page was given, and small helpers for numbers, words and elements.
"use strict";

const $ = (id) => document.getElementById(id);
const DATA = JSON.parse($("data").textContent);

/** The indices of a tree's buses. */
function busesOf({ buses: [first, end] }) {
  return Array.from({ length: end - first }, (_, nth) => first + nth);
}

function isIn({ buses: [first, end] }, bus) {
  return bus >= first && bus < end;
}

/** The least and greatest of the values that are not missing. */
function extent(values) {
  let [least, most] = [Infinity, -Infinity];
  for (const value of values) {
    if (value < least) least = value;
    if (value > most) most = value;
  }
  return least <= most ? [least, most] : [0, 0];
}

/** Three significant digits, or all those before the point. */
function figure(value) {
  if (!Number.isFinite(value)) return "–";
  const digits = Math.abs(value) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 };
  return (Math.abs(value) < 1e-6 ? 0 : value).toLocaleString("en", digits).replace("-", "−");
}

function count(number, one, many = `${one}s`) {
  return `${figure(number)} ${number === 1 ? one : many}`;
}

function busName(bus) {
  const { id, depth, devices } = DATA.buses[bus];
  return `Bus ${id}, ${count(depth, "hop")} deep, ${count(devices, "device")}`;
}

function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Fills a legend with a dot for each `[label, colour]`. */
function showKey(id, entries) {
  const entry = ([label, colour]) => [make("i", { style: `background: ${colour}` }), label];
  $(id).replaceChildren(...entries.flatMap(entry));
}

/** Fills the row of large figures with one tile for each `[value, meaning]`. */
function showTiles(tiles) {
  const tile = ([value, meaning]) => make("div", { className: "tile" }, make("b", {}, value), make("span", {}, meaning));
  $("tiles").replaceChildren(...tiles.map(tile));
}

/** Fills a table. `columns` maps each heading to a function that gives a row's cell. A click calls `choose(row, position)`. */
function showRows(id, columns, rows, choose) {
  const cells = (row) => Object.values(columns).map((cell) => make("td", {}, cell(row)));
  const line = (row, position) => make("tr", choose ? { className: "choice", onclick: () => choose(row, position) } : {}, ...cells(row));
  const head = make("tr", {}, ...Object.keys(columns).map((name) => make("th", {}, name)));
  $(id).replaceChildren(make("thead", {}, head), make("tbody", {}, ...rows.map(line)));
}

function sizeOfNetwork() {
  const devices = DATA.buses.reduce((total, bus) => total + bus.devices, 0);
  return { buses: DATA.buses.length, devices, depth: extent(DATA.buses.map((bus) => bus.depth))[1] };
}

/** Shows the title and the size of the network, followed by the facts in `more`. */
function showHeading(more, { buses, devices, depth } = sizeOfNetwork()) {
  document.title = `Feederwide: ${DATA.title}`;
  $("title").textContent = DATA.title;
  $("subtitle").textContent = [count(buses, "bus", "buses"), `${count(depth, "hop")} deep`, count(devices, "device"), ...more].join(" · ");
}

/** Fills the list from which a tree is chosen, and returns the largest tree, which comes first. */
function offerTrees(choose) {
  const size = ({ buses: [first, end] }) => end - first;
  const trees = [...DATA.trees].sort((a, b) => size(b) - size(a));
  const label = (tree) => `Source ${tree.source ?? DATA.buses[tree.buses[0]].id}, ${count(size(tree), "bus", "buses")}`;
  $("tree").append(...trees.map((tree) => make("option", { value: DATA.trees.indexOf(tree) }, label(tree))));
  $("tree").hidden = trees.length === 1;
  $("tree").onchange = () => choose(DATA.trees[$("tree").value]);
  return trees[0];
}
