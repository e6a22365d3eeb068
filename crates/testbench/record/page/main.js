// The controls, and the tree and session that they choose. `#session=7` in the address opens that session.

const view = { tree: null, position: 0, mappedTree: null };

function chooseTree(tree, position) {
  view.tree = tree;
  showTable(tree.sessions, chooseSession);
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
  $("story").textContent = story(session);
  [...$("table").tBodies[0].rows].forEach((row, nth) => row.classList.toggle("chosen", nth === position));
  showBars(tree.sessions, position, chooseSession);
  showMaps(tree, session, frame, document.querySelector("[name=colour]:checked").value, tree === view.mappedTree);
  showProfile(tree, frame);
  showWaves(tree, frame);
  view.mappedTree = tree;
  history.replaceState(null, "", `#session=${session.session}`);
}

function showHeading() {
  const devices = DATA.buses.reduce((total, bus) => total + bus.devices, 0);
  const [, depth] = extent(DATA.buses.map((bus) => bus.depth));
  document.title = `Feederwide: ${DATA.title}`;
  $("title").textContent = DATA.title;
  $("subtitle").textContent = [
    count(DATA.buses.length, "bus", "buses"), `${count(depth, "hop")} deep`, count(devices, "device"), count(DATA.frames.length, "session"),
  ].join(" · ");
  $("breaches").hidden = DATA.breaches.length === 0;
  $("breaches").append(...DATA.breaches.map((breach) => make("li", {}, `Broken: ${breach}`)));
}

/** The session in the address, or else the one that control helped most. */
function firstPosition({ sessions }) {
  const asked = sessions.findIndex(({ session }) => location.hash === `#session=${session}`);
  const helped = sessions.map((session) => (outcomeOf(session) === "applied" ? session.without?.buses_out_of_limits ?? Infinity : -1));
  return asked >= 0 ? asked : helped.indexOf(extent(helped)[1]);
}

function start() {
  showHeading();
  showTotals();
  const size = ({ buses: [first, end] }) => end - first;
  const trees = [...DATA.trees].sort((a, b) => size(b) - size(a));
  if (trees.length === 0) return;
  const label = (tree) => `Source ${DATA.buses[tree.buses[0]].id}, ${count(size(tree), "bus", "buses")}`;
  $("tree").append(...trees.map((tree) => make("option", {}, label(tree))));
  $("tree").hidden = trees.length === 1;
  $("tree").onchange = () => chooseTree(trees[$("tree").selectedIndex], view.position);
  $("session").max = DATA.frames.length;
  $("session").oninput = () => chooseSession($("session").value - 1);
  document.getElementsByName("colour").forEach((radio) => (radio.onchange = () => chooseSession(view.position)));
  chooseTree(trees[0], firstPosition(trees[0]));
}

start();
