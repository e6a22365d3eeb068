// The controls, and the tree and session that they choose. `#session=7` in the address opens that session, and `&source=3` that tree.

const view = { tree: null, position: 0, mappedTree: null };

function chooseTree(tree, position) {
  view.tree = tree;
  $("tree").value = DATA.trees.indexOf(tree);
  showRows("table", TABLE, tree.sessions, (_, position) => chooseSession(position));
  showTakeovers(tree, chooseSession);
  showFairness(tree);
  showTiming(tree, chooseSession);
  return chooseSession(position);
}

async function chooseSession(position) {
  view.position = position;
  $("session").value = position + 1;
  const frame = await unpackFrame(position);
  if (position !== view.position) return;

  const { tree } = view;
  const session = tree.sessions[position];
  $("session-number").textContent = session.session;
  $("outcome").textContent = outcomeOf(session);
  $("outcome").style.background = COLOURS[outcomeOf(session)];
  $("story").textContent = `${story(session)}${standbysNote(tree, session)} ${roomLeft([session])}`.trim();
  [...$("table").tBodies[0].rows].forEach((row, nth) => row.classList.toggle("chosen", nth === position));
  showBars(tree.sessions, position, chooseSession);
  showMaps(tree, session, frame, document.querySelector("[name=colour]:checked").value, tree === view.mappedTree);
  showProfile(tree, frame);
  showWaves(tree, frame);
  showDevices(tree, session, frame);
  $("device-search").oninput = () => showDevices(tree, session, frame);
  view.mappedTree = tree;
  history.replaceState(null, "", `#session=${session.session}${DATA.trees.length > 1 ? `&source=${tree.source}` : ""}`);
}

function showBreaches() {
  $("breaches").hidden = DATA.breaches.length === 0;
  $("breaches").append(...DATA.breaches.map((breach) => make("li", {}, `Broken: ${breach}`)));
}

function inAddress(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** The tree in the address, or else the one that applied the fewest sessions. Of several such it is the `largest`, if that is one. */
function firstTree(largest) {
  const applied = ({ sessions }) => sessions.filter((session) => outcomeOf(session) === "applied").length;
  const worst = DATA.trees.reduce((worst, tree) => (applied(tree) < applied(worst) ? tree : worst), largest);
  return DATA.trees.find(({ source }) => source === inAddress("source")) ?? worst;
}

/** The session in the address, or else the one that control helped most. */
function firstPosition({ sessions }) {
  const asked = sessions.findIndex(({ session }) => String(session) === inAddress("session"));
  const helped = sessions.map((session) => (outcomeOf(session) === "applied" ? session.without?.buses_out_of_limits ?? Infinity : -1));
  return asked >= 0 ? asked : helped.indexOf(extent(helped)[1]);
}

function start() {
  showHeading([count(DATA.frames.length, "session"), DATA.is_unbalanced ? "unbalanced" : "balanced", ...(DATA.other_trees.length ? [`${count(DATA.other_trees.length, "more tree")} in the totals only`] : [])]);
  showVerdict();
  showBreaches();
  showTotals();
  showTrees();
  showComparison();
  showTimingTables();
  $("phases-note").hidden = !DATA.is_unbalanced;
  $("devices-part").hidden = DATA.devices.length === 0;
  const largest = offerTrees((tree) => chooseTree(tree, view.position));
  if (!largest) return;
  $("session").max = DATA.frames.length;
  $("session").oninput = () => chooseSession($("session").value - 1);
  document.getElementsByName("colour").forEach((radio) => (radio.onchange = () => chooseSession(view.position)));
  const tree = firstTree(largest);
  chooseTree(tree, firstPosition(tree));
}

start();
