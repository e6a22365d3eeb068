// The unpacking of one session's frame. `DATA` is described by `Data` in ../src/report/mod.rs.

const SESSION_HOURS = 5 / 60;

/** A session's columns by name, each by bus or device index with NaN for a missing value, and its lists. */
async function unpackFrame(position) {
  const bytes = Uint8Array.from(atob(DATA.frames[position]), (letter) => letter.charCodeAt(0));
  const text = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  const { columns, lists } = await new Response(text).json();
  const frame = { changes: lists.changes, left_out: new Set(lists.left_out), at_fallback: new Set(lists.at_fallback), off: new Set(lists.off), provisional: new Set(lists.provisional) };
  for (const [name, { unit, differences }] of Object.entries(columns)) {
    const values = (frame[name] = new Float64Array(name.startsWith("device") ? DATA.devices.length : DATA.buses.length).fill(NaN));
    let count = 0;
    differences.forEach((difference, index) => {
      if (difference !== null) values[index] = unit * (count += difference);
    });
  }
  return frame;
}

/** How much less of `cost_per_hour` or `losses_mw` there is with control. NaN if a voltage collapses, or in a power cut. */
function saved(session, what) {
  return (session.without?.[what] ?? NaN) - (session.with?.[what] ?? NaN);
}

function outcomeOf(session) {
  if (!session.began) return "not run";
  if (session.decided_s === null) return "failed";
  return session.late ? "late" : "applied";
}
