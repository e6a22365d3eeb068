// The live view. It fetches a `View` (see ../src/view.rs) again and again, and draws only what has changed.

const REFRESH_MS = 500;
const ANSWER_TIME_MS = 4000;
/** A page that has had no view for longer, as in a sleeping laptop, does not know what happened meanwhile. */
const LONGEST_PAUSE_MS = 3000;
const TIMELINE_S = 600;
const NAMED_MARKS_MAX = 6;
const CHOSEN = "#8a4fc7";
const MARKS = [["a problem", COLOURS.failed], ["its host does not answer", INK], ["chosen", CHOSEN]];
const SHARD_ROWS_MAX = 100;
const LISTED_BUSES_MAX = 300;

/** Each state of a bus, with its words and its colour. Later ones are painted on top. */
const STATES = {
  applied: ["applied", "#12a383"],
  released: ["changing over", "#86bf4c"],
  buffering: ["waiting for a silent device to let go", "#b5a642"],
  voted: ["voted", "#1f5fa8"],
  solving: ["solving", "#9cc3e6"],
  behind: ["not yet in this session", UNKNOWN],
  idle: ["waiting for a forecast", "#9aa5b1"],
  failed: ["failed", COLOURS.failed],
  in_doubt: ["in doubt", COLOURS.late],
  joining: ["joining", "#8a4fc7"],
  local_control: ["under local control", "#e6ad1c"],
  displaced: ["displaced", "#d4145a"],
  unknown: ["no answer", INK],
};
/** Each `Outcome` (see ../src/outcome.rs), with its words and its colour. */
const OUTCOMES = {
  applied: ["applied", COLOURS.applied],
  running: ["running", STATES.voted[1]],
  committed: ["committed", COLOURS.late],
  starting: ["starting", STATES.joining[1]],
  waiting: ["waiting for a forecast", FAINT],
  overdue: ["next forecast overdue", COLOURS.late],
  in_doubt: ["in doubt", COLOURS.late],
  failed: ["failed", COLOURS.failed],
  no_answer: ["no answer", INK],
};
const colourOfState = (state) => STATES[state][1];

/** `timelines` has, for each tree, the numbers of buses in each state and the times at which they changed. No numbers are a gap. */
const live = { view: null, received: null, tree: null, isTreePicked: false, chosen: null, timelines: DATA.trees.map(() => []), drawn: new Map() };
const showMapPlot = makePlot("map", { height: 590, hasAxes: false });
const showTimelinePlot = makePlot("timeline", { height: 150, xLabel: "seconds before now", yLabel: "buses" });

/** Calls `draw` unless the part already shows this content. So the map is not redrawn between sessions. */
function ifChanged(part, content, draw) {
  if (live.isPressed && ["trees", "problems", "shards"].includes(part)) return;
  const text = JSON.stringify(content);
  if (live.drawn.get(part) !== text) draw(content);
  live.drawn.set(part, text);
}

/** Ends what the timelines know with the last view, if that is too old. */
function noteGap() {
  if (live.received === null || Date.now() - live.received <= LONGEST_PAUSE_MS) return;
  for (const timeline of live.timelines) {
    if (Object.keys(timeline.at(-1).counts).length) timeline.push({ time: live.received, counts: {} });
  }
}

function setTree(nth) {
  $("tree").value = nth;
  live.tree = DATA.trees[nth];
}

function take(view) {
  noteGap();
  Object.assign(live, { view, received: Date.now() });
  const isAHostLost = view.hosts.some((host) => host.answers === false);
  const worst = view.worst_tree ?? (isAHostLost ? view.tree_order[0] : null);
  if (!live.isTreePicked && worst !== null) setTree(worst);
  view.trees.forEach(({ counts }, nth) => {
    const timeline = live.timelines[nth];
    if (JSON.stringify(timeline.at(-1)?.counts) !== JSON.stringify(counts)) timeline.push({ time: live.received, counts });
    while (timeline[1]?.time < live.received - 1000 * TIMELINE_S) timeline.shift();
  });
  show();
}

function show() {
  const { view, tree } = live;
  if (!view) return;
  const nth = DATA.trees.indexOf(tree);
  ifChanged("trees", { trees: view.trees.map((one) => ({ ...one, counts: null, reason: null })), order: view.tree_order, shown: nth }, showTrees);
  ifChanged("failure", view.trees[nth].last_failure, showFailure);
  ifChanged("tiles", tiles(view), showTiles);
  ifChanged("session", { ...view.trees[nth], ...($("lost").hidden ? {} : { outcome: "no_answer" }) }, showSession);
  ifChanged("problems", { problems: view.problems, isKnown: view.hosts.some((host) => host.answers) }, showProblems);
  ifChanged("shards", view.hosts, showShards);
  // A view has the buses of one tree, which just after a choice is still the former.
  if (view.first_bus === tree.buses[0]) {
    ifChanged("map", { nth, states: view.states, marks: marks(view, view.trees[nth].last_failure) }, ({ marks }) => showMap(marks));
    ifChanged("chosen", describeChosen(), (text) => Object.assign($("chosen"), { textContent: text, hidden: !text }));
  }
  showTimeline(live.timelines[nth]);
  $("age").textContent = view.oldest_answer_s === null ? "" : `The oldest answer is ${view.oldest_answer_s.toFixed(0)} s old.`;
}

function tiles({ hosts: numbered, trees, problems, powers }) {
  const hosts = numbered.map((host, home) => ({ ...host, home })).filter((host) => host.buses);
  const tolerated = hosts.map((host) => host.failures_tolerated ?? NaN);
  const standingIn = hosts.filter(({ holder, home }) => holder !== null && holder !== home).length;
  const ofStandbys = [
    [figure(standingIn), "hosts replaced by a standby"],
    [figure(extent(tolerated)[0]), "more host failures can be borne"],
  ];
  // A bus that does not answer may have any problem.
  const total = (of) => trees.reduce((sum, tree) => sum + (of(tree) ?? 0), 0);
  const unknown = total(({ counts }) => counts.unknown);
  const found = ({ count }, meaning) =>
    unknown === DATA.trees.at(-1).buses[1] ? ["?", `${meaning}: no bus answers`] : [figure(count), unknown ? `${meaning}, among the buses that answer` : meaning];
  const applied = trees.filter(({ outcome }) => outcome === "applied").length;
  const known = (name) => total(({ served, outcome }) => (outcome === "no_answer" ? 0 : served?.[name]));
  const served = { devices: known("devices"), reachable: known("reachable") };
  const isWithheld = hosts.some((host) => host.is_withheld);
  const gap = isWithheld ? "tokens are missing" : trees.some(({ outcome }) => outcome === "no_answer") && "a tree does not answer";
  const ordered = numbered.reduce((sum, host) => sum + host.ordered_devices, 0);
  return [
    ...(ordered ? [[figure(ordered), "devices under an operator's order"]] : []),
    ...(served.reachable ? [[servedShare(served), `of ${figure(served.reachable)} reachable devices served ${whenServed(trees)}${gap ? `; more is not known, since ${gap}` : ""}`]] : gap ? [["?", `devices served: ${gap}`]] : []),
    ...(trees.length > 1 ? [[`${figure(applied)} of ${figure(trees.length)}`, "trees are on a current session"]] : []),
    [`${figure(hosts.filter((host) => host.answers).length)} of ${figure(hosts.length)}`, "hosts answer"],
    ...(tolerated.some(Number.isFinite) ? ofStandbys : []),
    isWithheld && !problems.links.count ? ["?", "links down: tokens are missing"] : found(problems.links, "links down"),
    found(problems.devices, "devices with a problem"),
    found(problems.buses, "buses with a problem"),
    ...(problems.unverified.count ? [found(problems.unverified, "devices unverified")] : []),
    ...powerTiles(powers),
  ];
}

/** Only those that some bus has a figure for. */
function powerTiles({ planned_kw, measured_kw, curtailed_kw, shedding_devices, lowest_v_pu, highest_v_pu, highest_loading_share }) {
  const kw = (value) => `${figure(Math.round(value))} kW`;
  return [
    [planned_kw, kw, "planned for the devices"],
    [measured_kw, kw, "measured at the devices"],
    [curtailed_kw, kw, "of forecast sun curtailed"],
    [lowest_v_pu, (lowest) => `${lowest.toFixed(3)} to ${highest_v_pu.toFixed(3)}`, "pu measured"],
    [highest_loading_share, (share) => `${Math.round(100 * share)}%`, `on the fullest line; ${figure(shedding_devices)} inverters shed`],
  ].filter(([value]) => value !== null).map(([value, words, label]) => [words(value), label]);
}

function showSession({ session, outcome, reason, in_force: inForce, counts }) {
  const [words, colour] = OUTCOMES[outcome];
  $("session-number").textContent = session || "–";
  $("outcome").textContent = words;
  $("outcome").style.background = colour;
  const [oldest, newest] = inForce ?? [];
  const sessions = oldest === newest ? `session ${newest}` : `sessions ${oldest} to ${newest}`;
  // After a commit, buses that have not heard of it still say what they were waiting for.
  const label = { running: "Not yet committed", failed: "Why", in_doubt: "Why" }[outcome];
  const why = reason && label ? `${label}: ${reason}. ` : "";
  const idle = counts.buffering ? `${count(counts.buffering, "bus applies", "buses apply")} nothing until a silent device has let go. ` : "";
  $("story").textContent = why + idle + (outcome === "no_answer" ? "Which setpoints are in force is not known." : inForce ? `The setpoints in force are from ${sessions}.` : "No bus reports setpoints in force.");
  const present = Object.entries(STATES).filter(([state]) => counts[state]);
  showKey("states", present.map(([state, [words, colour]]) => [`${figure(counts[state])} ${words}`, colour]));
}

function showProblems({ problems, isKnown }) {
  const listed = Object.values(problems).flatMap((list) => list.listed);
  const total = Object.values(problems).reduce((sum, { count }) => sum + count, 0);
  $("problems-note").textContent = total === 0 ? (isKnown ? "nothing" : "not known yet") : total > listed.length ? `${listed.length} of ${figure(total)} are listed` : "";
  $("problems").hidden = total === 0;
  showRows("problems", { What: ({ what }) => what, Why: ({ why }) => why }, listed, ({ bus, what }) => choose({ bus, label: shortName(what), device: what.match(/^device (\d+)/)?.[1], host: what.startsWith("host ") ? parseInt(what.slice(5)) : undefined }));
}

const SHARD_COLUMNS = {
  "Host": ({ home, address, answers }) => warnIf(answers === false, `${home} (${address})`),
  "Buses": ({ buses }) => figure(buses),
  "Run by": (shard) => warnIf(shard.holder !== shard.home || !shard.answers, holderOf(shard)),
  "Failures it still bears": ({ failures_tolerated: number }) => warnIf(number === 0, figure(number)),
};

/** A host that has just died holds its lease for a few seconds more, and so does one of which only the API is cut off. */
function holderOf({ home, holder }) {
  if (holder === null) return "none known";
  return (holder === home ? "itself" : `host ${holder}`) + (live.view.hosts[holder].answers ? "" : ", says its group");
}

/** Those that their own hosts are not running come first, and then the ones that bear the fewest failures. */
function showShards(hosts) {
  const rank = ({ home, holder, failures_tolerated: number }) => (holder === null ? -2 : holder === home ? number ?? 0 : -1);
  const shards = hosts.map((host, home) => ({ ...host, home })).filter((host) => host.buses).sort((a, b) => rank(a) - rank(b));
  $("shards-note").textContent = shards.length > SHARD_ROWS_MAX ? `the ${SHARD_ROWS_MAX} most at risk` : "";
  showRows("shards", SHARD_COLUMNS, shards.slice(0, SHARD_ROWS_MAX), ({ first_bus: bus, home }) => choose({ bus, label: `host ${home}`, host: home }));
}

const shortName = (what) => what.split(" ").slice(0, 2).join(" ");

/** Those of the tree in view. */
function busesHomedOn(isWanted) {
  return busesOf(live.tree).filter((_, nth) => isWanted(live.view.home_of[nth]));
}

/** Problems of one kind have their names on the map only if they are few, since more would hide it. Hosts are on top. */
function marks({ problems, hosts }, failure) {
  const dots = (isMarked, colour) => busesHomedOn(isMarked).map((bus) => ({ bus, colour }));
  const ofHosts = [...dots((host) => hosts[host].answers === false, INK), ...dots((host) => host === live.chosen?.host, CHOSEN)];
  const atFault = Number.isInteger(failure?.bus) ? [{ bus: failure.bus, label: `at fault in session ${failure.session}`, colour: COLOURS.failed }] : [];
  const ofKind = ({ listed }) => listed.map(({ bus, what }) => ({ bus, label: listed.length <= NAMED_MARKS_MAX && shortName(what), colour: COLOURS.failed }));
  const all = [...ofHosts, ...Object.values(problems).reverse().flatMap(ofKind), ...atFault, ...(live.chosen ? [{ ...live.chosen, colour: CHOSEN }] : [])];
  return [...new Map(all.map((mark) => [mark.bus, mark])).values()].sort((a, b) => Boolean(a.label) - Boolean(b.label));
}

function showMap(marks) {
  const colours = Object.keys(STATES).map(colourOfState);
  const { states, first_bus: first } = live.view;
  const scene = mapScene(live.tree, { colours, colourOf: (bus) => colourOfState(states[bus - first]), marks, describe });
  const shown = new Set(marks.filter(({ bus }) => isIn(live.tree, bus)).map(({ colour }) => colour));
  showKey("marks", MARKS.filter(([, colour]) => shown.has(colour)));
  showMapPlot(scene, { keepsZoom: live.mappedTree === live.tree });
  live.mappedTree = live.tree;
}

function describe(bus) {
  const lists = Object.values(live.view.problems);
  const own = lists.flatMap(({ listed }) => listed.filter((problem) => problem.bus === bus)).map(({ what, why }) => `${what}: ${why}`);
  return describeWith(bus, [...own, lists.some(({ count, listed }) => count > listed.length) && "Search for it to see any problems that are not listed"]);
}

function describeWith(bus, problems) {
  const { states, host_of: hostOf, hosts, figures } = live.view;
  const nth = bus - live.view.first_bus;
  if (!states[nth]) return busName(bus);
  const host = `On host ${hostOf[nth]} (${hosts[hostOf[nth]].address}): ${STATES[states[nth]][0]}`;
  return [busName(bus), host, figures[nth] && `In all, ${figures[nth]}`, ...problems].filter(Boolean).join("\n");
}

function describeChosen() {
  const { bus, device, host, label } = live.chosen ?? {};
  if (host === undefined) {
    const { chosen } = live.view;
    if (!isIn(live.tree, bus) || String(chosen?.asked) !== String([bus, device])) return "";
    const own = device ? `: ${chosen.device ?? "its host says nothing of it"}. Its bus:` : ".";
    return `Chosen: ${label}${own} ${describeWith(bus, chosen.problems).replaceAll("\n", ". ")}.`;
  }
  const shard = { ...live.view.hosts[host], home: host };
  const ids = busesHomedOn((home) => home === host).slice(0, LISTED_BUSES_MAX).map((own) => DATA.buses[own].id);
  const more = shard.buses > ids.length ? ` and ${figure(shard.buses - ids.length)} more` : "";
  return `Chosen: host ${host} (${shard.address}), which ${shard.answers ? "answers" : "does not answer"}. Run by: ${holderOf(shard)}. Its buses: ${ids.join(" ")}${more}.`;
}

/** A stack of the buses in each state, against time. */
function showTimeline(timeline) {
  const now = Date.now();
  const x = (time) => (time - now) / 1000;
  const paint = (brush) => timeline.forEach(({ time, counts }, nth) => {
    let bottom = 0;
    for (const state of Object.keys(STATES).filter((state) => counts[state])) {
      brush.rectangle([x(time), x(timeline[nth + 1]?.time ?? live.received)], [bottom, (bottom += counts[state])], colourOfState(state));
    }
  });
  const start = Math.max(Math.min(x(timeline[0].time), -60), -TIMELINE_S);
  showTimelinePlot({ x: [start, 0], y: [0, live.tree.buses[1] - live.tree.buses[0]], paint });
  const seen = Object.keys(STATES).filter((state) => timeline.some(({ counts }) => counts[state]));
  ifChanged("timeline-key", seen.map((state) => STATES[state]), (entries) => showKey("timeline-key", entries));
}

function pick(nth) {
  setTree(nth);
  live.isTreePicked = true;
  show();
}

/** Points out a bus, in whichever tree it is, and all those of any `host`. */
function choose({ bus, label, device, host }) {
  live.chosen = { bus, label, device, host };
  pick(DATA.trees.findIndex(({ buses: [, end] }) => bus < end));
}

/** An old picture must never pass for the present, so the page says when it has lost the server. */
async function refresh() {
  let view = null;
  try {
    const { tree } = live;
    const asked = Object.entries({ tree: DATA.trees.indexOf(tree), bus: live.chosen?.bus, device: live.chosen?.device });
    const query = new URLSearchParams(asked.filter(([, value]) => value !== undefined));
    const load = async (file, timeMs) => (await fetch(`${file}?${query}`, { signal: AbortSignal.timeout(timeMs) })).json();
    if (!DATA.buses[tree.buses[0]]) (await load("tree.json", 10 * ANSWER_TIME_MS)).forEach((bus, nth) => (DATA.buses[tree.buses[0] + nth] = bus));
    view = await load("view.json", ANSWER_TIME_MS);
  } catch {
    const since = live.received ? ` This is how the fleet was at ${new Date(live.received).toLocaleTimeString()}.` : "";
    $("lost").textContent = `The program that serves this page does not answer.${since}`;
  }
  $("lost").hidden = view !== null;
  showHeading([view ? "live" : "not live"], SIZE);
  if (view && view.instance !== DATA.instance) return location.reload();
  setTimeout(refresh, REFRESH_MS);
  if (view) take(view);
  else show();
}

const SIZE = { buses: DATA.trees.at(-1).buses[1], depth: extent(DATA.trees.map((tree) => tree.depth))[1], devices: DATA.devices };
showHeading([], SIZE);
// A row that is replaced between the press and the release gets no click.
onpointerdown = () => (live.isPressed = true);
onpointerup = onpointercancel = onblur = oncontextmenu = () => (live.isPressed = false);
live.tree = offerTrees((tree) => pick(DATA.trees.indexOf(tree)));
refresh();
