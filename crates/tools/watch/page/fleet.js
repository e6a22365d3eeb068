// The whole fleet: a row for each tree, the last failure of the one in view, and the search.

/** The section of the runbook for each `Cause` that has its own. */
const RUNBOOK = { inexact: "the-relaxation-is-inexact", no_forecast: "a-host-gets-no-forecasts" };
/** A tree that serves less is marked. */
const SERVED_SHARE_MIN = 0.97;

const sizeOf = ({ buses: [first, end] }) => end - first;
const clock = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");

/** With the date, unless that is today's. */
function moment(unixMs) {
  const date = new Date(unixMs);
  return date.toDateString() === new Date().toDateString() ? clock(unixMs) : date.toLocaleString("en-GB");
}

function warnIf(isBad, text) {
  return isBad ? make("b", { style: `color: ${COLOURS.failed}` }, text) : text;
}

/** Rounded down, so that only all devices are 100%. */
function servedShare(served) {
  return served?.reachable ? `${Math.floor((1000 * served.devices) / served.reachable) / 10}%` : "–";
}

/** Which sessions a share of the devices is about. Each may be long past. */
function whenServed(trees) {
  const [oldest, other] = trees.filter(({ served, outcome }) => served && outcome !== "no_answer").map(({ served }) => served).sort((a, b) => a.issued_unix_ms - b.issued_unix_ms);
  const issued = live.view.unix_ms === null ? "" : `, ${other ? "the oldest " : ""}issued at ${moment(oldest.issued_unix_ms)}`;
  return `in ${other ? "each tree's last session" : `session ${oldest.number}`}${issued}`;
}

function lastApplied({ last_applied: last }) {
  if (!last) return "none seen";
  if (live.view.unix_ms === null) return `session ${last.session}`;
  return `session ${last.session}, ${last.unix_ms ? `at ${moment(last.unix_ms)}` : `issued at ${moment(last.issued_unix_ms)}`}`;
}

function nextDue({ next_due_unix_ms: due, outcome }) {
  return due === null ? "–" : warnIf(outcome === "overdue", moment(due));
}

const TREE_COLUMNS = {
  "Tree": ({ nth }) => `Source ${DATA.trees[nth].source}`,
  "Buses": ({ nth }) => figure(sizeOf(DATA.trees[nth])),
  "Session": ({ session }) => session || "–",
  "State": ({ outcome }) => make("span", { className: "badge", style: `background: ${OUTCOMES[outcome][1]}` }, OUTCOMES[outcome][0]),
  "Served": ({ served, outcome }) => outcome === "no_answer" ? "–" : warnIf(served?.devices < SERVED_SHARE_MIN * served?.reachable, servedShare(served)),
  "Last applied": lastApplied,
  "Next due": nextDue,
  "Last failure": ({ last_failure: failure }) => (failure ? `session ${failure.session}${failure.is_in_doubt ? ", in doubt" : ""}: ${failure.reason ?? "no reason was given"}` : ""),
};

function showTrees({ trees, order, shown }) {
  showRows("trees", TREE_COLUMNS, order.map((nth) => ({ ...trees[nth], nth })), ({ nth }) => pick(nth));
  $("trees").tBodies[0].rows[order.indexOf(shown)].classList.add("chosen");
}

function showFailure(failure) {
  $("failure").hidden = !failure;
  if (!failure) return;
  const { session, issued_unix_ms: issued, cause, reason } = failure;
  const link = make("a", { href: `runbook#${RUNBOOK[cause] ?? "a-session-keeps-failing"}`, target: "_blank" }, "What to do");
  const when = live.view.unix_ms === null ? "" : `, issued at ${moment(issued)}`;
  $("failure").replaceChildren(`This tree's last failure was session ${session}${when}${failure.is_in_doubt ? ", in doubt" : ""}: ${reason ?? "no reason was given"}. ${cause ? `The runbook calls that ${cause}. ` : ""}`, link);
}

/** Takes a number or a host's address, perhaps after `bus`, `device` or `host`. Returns what it may mean, each as for `choose`. */
async function lookUp(text) {
  const [, kind, name] = text.trim().toLowerCase().match(/^(?:(bus|device|host)(?:\s+|(?=\d+$)))?(.*)$/s);
  const number = /^\d+$/.test(name) ? String(BigInt(name)) : null;
  const answer = number && (await fetch(`find.json?number=${number}`));
  const places = answer?.ok ? await answer.json() : {};
  const numbered = ["bus", "device"].filter((own) => Number.isInteger(places[own])).map((own) => ({ kind: own, bus: places[own], device: own === "device" ? number : undefined, label: `${own} ${number}` }));
  const isNamed = (address) => [name, text.trim().toLowerCase()].some((word) => address === word || address.startsWith(`${word}:`));
  const hosts = live.view.hosts.flatMap(({ address, buses, first_bus: bus }, host) =>
    buses && (String(host) === number || isNamed(address.toLowerCase())) ? [{ kind: "host", bus, host, label: `host ${host}` }] : []);
  return [...numbered, ...hosts].filter((found) => !kind || found.kind === kind);
}

$("search").onsubmit = async (event) => {
  event.preventDefault();
  const found = await lookUp($("sought").value).catch(() => null);
  const others = (found ?? []).slice(1).map((other) => make("button", { type: "button", onclick: () => choose(other) }, `or ${other.label}`));
  $("found").replaceChildren(...(found?.length ? others : [found ? "No such bus, device or host." : "The search got no answer."]));
  live.chosen = null;
  if (found?.length) choose(found[0]);
  else show();
};
