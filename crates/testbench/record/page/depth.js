// The two plots against depth: the voltage, and the waves of a session.

const DEPTH_LABEL = "hops from the source";
const PROFILES = [["without", "#f0975a"], ["with", "#1f6fb2"]];
const showProfilePlot = makePlot("profile", { height: 330, xLabel: DEPTH_LABEL, yLabel: "voltage, pu" });

function showProfile(tree, frame) {
  const buses = busesOf(tree);
  const fed = buses.slice(1).map((bus) => ({ bus, ...DATA.buses[bus] }));
  const sides = PROFILES.map(([side, colour]) => {
    const points = buses.map((bus) => ({ bus, x: DATA.buses[bus].depth, y: frame[`voltage_${side}`][bus] }));
    return { colour, points, lines: fed.map(({ bus, parent }) => [points[parent - buses[0]], points[bus - buses[0]]]) };
  });
  const points = sides.flatMap((side) => side.points);
  const [lower, upper] = [0, 1].map((end) => extent(fed.map(({ band }) => band[end])));
  const paint = (brush) => {
    for (const { lines, colour } of sides) brush.lines(lines, colour, 0.7 * boldness(buses));
    for (const [name, [least, most]] of [["lower", lower], ["upper", upper]]) {
      brush.level(least, least === most ? `${name} limit` : `${name} limits, from`, OUT_OF_LIMITS);
      if (least < most) brush.level(most, "to", OUT_OF_LIMITS);
    }
  };
  const voltages = extent(points.map((point) => point.y));
  const y = padded(extent([...voltages, ...[...lower, ...upper].filter((limit) => isNear(limit, voltages))]), 0.07);
  const x = padded(extent(points.map((point) => point.x)), 0.01);
  showProfilePlot({ x, y, paint, points, describe: ({ bus }) => busState(frame, bus) });
  showKey("profile-key", PROFILES.map(([side, colour]) => [`${side} control`, colour]));
}

/** A limit that is far from every voltage would only flatten the plot. */
function isNear(limit, [least, most]) {
  return Math.max(least - limit, limit - most) <= Math.max(most - least, 0.02) / 2;
}

const WAVES = [
  ["forecast", "starts solving", "#9aa5b1"],
  ["first_vote", "first vote", "#9cc3e6"],
  ["vote", "committed vote", "#1f5fa8"],
  ["apply", "applies", "#12a383"],
  ["in_doubt", "in doubt", COLOURS.late],
  ["failed", "fails", COLOURS.failed],
];
/** A change that is a number is the host that started the controller. */
const CHANGES = [
  ["goes down", INK, (change) => change === "killed" || change === "paused"],
  ["lease ends", "#e6ad1c", (change) => change === "lease_ended"],
  ["taken over", STANDBY, (change) => typeof change === "number"],
];
const showWavesPlot = makePlot("waves", { height: 330, xLabel: "seconds after the first forecast", yLabel: DEPTH_LABEL });

function showWaves(tree, frame) {
  const buses = busesOf(tree);
  const wave = (label, colour, size, times) => {
    const points = times.filter(([x]) => !Number.isNaN(x)).map(([x, bus]) => ({ bus, label, x, y: DATA.buses[bus].depth }));
    return { label, colour, size, points };
  };
  const waves = [
    ...WAVES.map(([step, label, colour]) => wave(label, colour, 2 * boldness(buses), buses.map((bus) => [frame[step][bus], bus]))),
    ...CHANGES.map(([label, colour, is]) => wave(label, colour, 7, frame.changes.filter(([, bus, change]) => isIn(tree, bus) && is(change)))),
  ].filter(({ points }) => points.length);
  const points = waves.flatMap(({ points }) => points);
  const paint = (brush) => {
    for (const { points, colour, size } of waves) brush.dots(points, colour, size);
    brush.level(DATA.buses[tree.centre].depth, "centre");
  };
  const [x, y] = ["x", "y"].map((axis) => padded(extent(points.map((point) => point[axis])), axis === "x" ? 0.02 : 0.05));
  const describe = ({ bus, label, x }) => `${busName(bus)}\n${label} at ${figure(x)} s`;
  showWavesPlot({ x, y, paint, points, describe });
  showKey("waves-key", waves.map(({ label, colour }) => [label, colour]));
}
