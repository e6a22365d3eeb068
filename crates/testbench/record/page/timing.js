// Where the time went: each phase of a tree's sessions, and the tables of `feederwide timing`. See ../src/timing.

const TIMED_PHASES = [
  ["forecast", "forecast", "#9aa5b1"],
  ["first_vote", "first vote", "#9cc3e6"],
  ["vote", "committed vote", "#1f5fa8"],
  ["release", "release", "#e6ad1c"],
  ["apply", "apply", "#12a383"],
];
const showTimingPlot = makePlot("timing", { height: 260, xLabel: "session", yLabel: "seconds after the forecast", zooms: false });

/** A thick line goes from half of the hosts to 90% of them, and a thin one on to the last. */
function showTiming(tree, choose) {
  const rows = DATA.timing.filter((_, nth) => DATA.timing_sources[nth] === tree.source);
  const phases = TIMED_PHASES.map(([name, label, colour], nth) => {
    const spans = rows.flatMap((row, position) => {
      const times = ["half", "90", "last"].map((share) => row[`${name}_${share}_s`]);
      return times.includes(null) ? [] : [times.map((y) => ({ x: row.session + 0.14 * (nth - 2), y, position, label, times }))];
    });
    return { label, colour, spans };
  });
  const points = phases.flatMap(({ spans }) => spans.flat());
  const limit = rows[0]?.limit_s ?? 0;
  const width = Math.max(1, Math.min(7, 90 / rows.length));
  const paint = (brush) => {
    for (const { colour, spans } of phases) {
      brush.lines(spans.map(([, most, last]) => [most, last]), colour, 1);
      brush.lines(spans.map(([half, most]) => [half, most]), colour, width);
      brush.dots(spans.map(([, , last]) => last), colour, 3);
    }
    brush.level(limit, "the limit");
  };
  const describe = ({ position, label, times: [half, most, last] }) =>
    `Session ${position + 1}, ${label}\nhalf of the hosts after ${figure(half)} s, 90% after ${figure(most)} s, the last after ${figure(last)} s`;
  const y = [0, 1.05 * Math.max(limit, 0.1, ...points.map((point) => point.y))];
  showTimingPlot({ x: [0.5, rows.length + 0.5], y, paint, points, describe, choose: (point) => point && choose(point.position) });
  showKey("timing-key", phases.map(({ label, colour }) => [label, colour]));
}

function showTimingTables() {
  DATA.timing_tables.forEach(({ head, rows, note }, nth) => {
    const id = `timing-table-${nth}`;
    $("timing-tables").append(make("div", { className: "scroll" }, make("table", { id })), make("p", { className: "key" }, note.replaceAll("*", "")));
    showRows(id, Object.fromEntries(head.map((name, column) => [name, (row) => row[column]])), rows);
  });
}
