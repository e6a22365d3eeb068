// The unpacking of one session's frame. `DATA` is described by `Data` in ../src/report/mod.rs.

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

/** How much less of `cost_per_hour` or `losses_mw` there is with control. NaN if a voltage collapses. */
function saved(session, what) {
  return session.began && session.with && session.without ? session.without[what] - session.with[what] : NaN;
}

function outcomeOf(session) {
  if (!session.began) return "not run";
  if (session.decided_s === null) return "failed";
  return session.late ? "late" : "applied";
}
