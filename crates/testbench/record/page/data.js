// What the page was given (see `Data` in ../src/lib.rs), and the unpacking of one session's frame.
"use strict";

const $ = (id) => document.getElementById(id);
const DATA = JSON.parse($("data").textContent);
const SESSION_HOURS = 5 / 60;

/** A session's columns by name, each by bus index with NaN for a missing value, and its `crashes`. */
async function unpackFrame(position) {
  const bytes = Uint8Array.from(atob(DATA.frames[position]), (letter) => letter.charCodeAt(0));
  const text = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  const { columns, crashes } = await new Response(text).json();
  const frame = { crashes };
  for (const [name, { unit, differences }] of Object.entries(columns)) {
    const values = (frame[name] = new Float64Array(DATA.buses.length).fill(NaN));
    let count = 0;
    differences.forEach((difference, bus) => {
      if (difference !== null) values[bus] = unit * (count += difference);
    });
  }
  return frame;
}

/** The indices of a tree's buses. */
function busesOf({ buses: [first, end] }) {
  return Array.from({ length: end - first }, (_, nth) => first + nth);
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

/** How much less of `cost_per_hour` or `losses_mw` there is with control. NaN if a voltage collapses. */
function saved(session, what) {
  return session.began && session.with && session.without ? session.without[what] - session.with[what] : NaN;
}

function outcomeOf(session) {
  if (!session.began) return "not run";
  if (session.decided_s === null) return "failed";
  return session.late ? "late" : "applied";
}
