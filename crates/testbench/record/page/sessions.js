// All sessions at a glance: the totals, a bar for each, and the table.

const ALL_TREES = [...DATA.trees, ...DATA.other_trees];

function showTotals() {
  const all = ALL_TREES.flatMap((tree) => tree.sessions);
  const applied = all.filter((session) => outcomeOf(session) === "applied");
  const times = applied.map((session) => session.seconds).sort((a, b) => a - b);
  const gaps = all.map((session) => session.certified_gap_percent ?? NaN);
  const excursions = all.map((session) => session.outside?.seconds ?? NaN);
  const comparable = all.filter((session) => Number.isFinite(saved(session, "cost_per_hour")));
  const sum = (value) => SESSION_HOURS * comparable.reduce((total, session) => total + value(session), 0);
  const broken = (side) => all.filter((session) => session[side]?.buses_out_of_limits !== 0).length;
  const saving = (what, scale, unit, noun) => {
    const [less, base] = [sum((session) => saved(session, what)), sum((session) => session.without[what])];
    const [amount, share] = [scale * less, (100 * less) / base].map((value) => figure(Math.abs(value)));
    const excuse = broken("without") > broken("with") ? ", to hold the limits" : "";
    return [amount + unit, less < 0 ? `more ${noun} (${share}%) than without control${excuse}` : `${noun} saved (${share}%) against no control`];
  };
  const solar = (what) => all.reduce((total, session) => total + session[`${what}_kwh`], 0);
  showTiles([
    [`${figure(applied.length)} of ${figure(all.length)}`, `sessions applied${applied.some((session) => session.not_applying) ? "" : " everywhere"} in ${DATA.deadline_s} s`],
    ...(times.length ? [[`${figure(times[Math.ceil(times.length / 2) - 1])} s`, `median of those; the slowest took ${figure(times.at(-1))} s`]] : []),
    ...(gaps.some(Number.isFinite) ? [[`${figure(extent(gaps)[1])}%`, "largest certified cost gap"]] : []),
    [`${figure(broken("without"))} → ${figure(broken("with"))}`, "sessions that end out of limits, without → with control"],
    [`${figure(excursions.reduce((total, seconds) => total + seconds, 0))} s`, "time out of limits, with control (out of tolerance at any bus)"],
    [`${figure(solar("curtailed"))} kWh`, `solar energy curtailed, of ${figure(solar("available"))} kWh available`],
    saving("cost_per_hour", 1, "", "cost"),
    saving("losses_mw", 1000, " kWh", "losses"),
    [`${servedPercent(all)}%`, `of the reachable devices served${ALL_TREES.length > 1 ? `; ${servedPercent(worstServed().sessions)}% in the worst tree` : ""}`],
  ]);
}

/** Rounded down, so that a miss never shows as 100. */
function servedPercent(sessions) {
  const [served, reachable] = ["served", "reachable"].map((name) => sessions.reduce((total, { devices }) => total + devices[name], 0));
  return reachable ? Math.floor((10000 * served) / reachable) / 100 : 100;
}

function worstServed() {
  return ALL_TREES.reduce((worst, tree) => (servedPercent(tree.sessions) < servedPercent(worst.sessions) ? tree : worst));
}

function showTrees() {
  const columns = {
    "Source": ({ source }) => source,
    "Buses": ({ size }) => figure(size),
    "Sessions committed": ({ sessions }) => figure(sessions.filter((session) => session.decided_s !== null).length),
    "Served, %": ({ sessions }) => String(servedPercent(sessions)),
    "Remark": ({ source, buses }) => (buses ? "" : `not drawn, to keep the page small: ask for it with --trees ${source}`),
  };
  showRows("all-trees", columns, ALL_TREES, (tree) => tree.buses && chooseTree(tree, view.position));
  $("all-trees-part").hidden = ALL_TREES.length < 2;
}

const UNSERVED = { left_out: "left out", late: "late", undelivered: "never told" };

function servedCell({ devices }) {
  const causes = Object.entries(UNSERVED).filter(([name]) => devices[name]).map(([name, words]) => `${figure(devices[name])} ${words}`);
  return [`${figure(devices.served)} of ${figure(devices.reachable)}`, ...causes].join("; ");
}

const CONTROLS = { sessions: "Feederwide", none: "No control", ieee_1547: "IEEE 1547's default curves", tuned: "Curves tuned to the limits" };

function showComparison() {
  const titles = ["Time outside the voltage limits, ppm", "Worst, pu", "Overload, line-seconds", "Solar curtailed, %", "Cost an hour"];
  const figures = titles.map((title, nth) => [title, ([, row]) => figure(row[nth])]);
  showRows("comparison", { Control: ([control]) => CONTROLS[control], ...Object.fromEntries(figures) }, DATA.comparison);
  $("comparison-part").hidden = DATA.comparison.length === 0;
}

function curtailedKw(session) {
  return 1000 * session.solar_curtailed_mw;
}

/** A failed session's bar in the first chart reaches the deadline. */
const BARS = [
  { id: "times", value: (session) => (session.began ? session.seconds ?? DATA.deadline_s : NaN), limit: [DATA.deadline_s, "deadline"] },
  { id: "gaps", value: (session) => session.certified_gap_percent ?? NaN, limit: [100 * DATA.cost_tolerance_share, "promised"] },
  { id: "money", value: (session) => saved(session, "cost_per_hour") },
  { id: "losses", value: (session) => 1000 * saved(session, "losses_mw") },
  { id: "curtailed", value: (session) => session.curtailed_kwh },
  { id: "outside", value: (session) => session.outside?.seconds ?? NaN },
].map((chart) => ({ ...chart, show: makePlot(chart.id, { height: 130, zooms: false }) }));

function showBars(sessions, chosen, choose) {
  for (const { value, limit, show } of BARS) {
    const points = sessions.map((session, position) => ({ x: position + 1, y: value(session), session }));
    const [least, most] = extent([0, limit?.[0] ?? 0, ...points.map((point) => point.y)]);
    const y = [1.08 * least, most + 0.18 * (most - least || 1)];
    const half = sessions.length > 60 ? 0.5 : 0.36;
    const paint = (brush) => {
      brush.rectangle([chosen + 0.5, chosen + 1.5], y, "#cfdbea");
      for (const { x, y, session } of points) brush.rectangle([x - half, x + half], [0, y], COLOURS[outcomeOf(session)]);
      if (limit) brush.level(...limit);
    };
    const describe = ({ x, y, session }) => `Session ${x}, ${outcomeOf(session)}: ${figure(y)}\n${story(session)}`;
    show({ x: [0.5, sessions.length + 0.5], y, paint, points, describe, choose: ({ x }) => choose(x - 1) });
  }
}

const TABLE = {
  "Session": (session) => String(session.session),
  "Outcome": (session) => make("b", { style: `color: ${COLOURS[outcomeOf(session)]}` }, outcomeOf(session)),
  "Committed, s": (session) => figure(session.decided_s),
  "Applied, s": (session) => figure(session.seconds),
  "Certified gap, %": (session) => figure(session.certified_gap_percent),
  "True gap, %": (session) => session.gap_percent?.toFixed(3).replace("-", "−") ?? "–",
  "Devices left out": (session) => figure(session.left_out),
  "Saved an hour": (session) => figure(saved(session, "cost_per_hour")),
  "Losses saved, kW": (session) => figure(1000 * saved(session, "losses_mw")),
  "Solar curtailed at the end, kW": (session) => figure(curtailedKw(session)),
  "Buses out of limits at the end": ({ without, with: managed }) =>
    `${figure(without?.buses_out_of_limits)} → ${figure(managed?.buses_out_of_limits)}`,
  "Reachable devices served": servedCell,
  "Time out of limits, s": (session) => figure(session.outside?.seconds),
  "Remark": remark,
};
