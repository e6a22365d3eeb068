// With standbys: which host took over whose buses, and when. See ../src/report/takeovers.rs.

const CAUSES = { killed: "the last host was killed", paused: "the last host froze", lease_ended: "the last host's lease ended" };
const NAMED_STANDBYS_MAX = 3;

function takeoversOf(tree) {
  return DATA.takeovers.filter(({ bus }) => isIn(tree, bus));
}

/** The takeovers by a standby that last at some time between a session's forecast and its deadline. */
function standingIn(tree, { start_s }) {
  const lasts = ({ time_s, until_s }) => start_s !== null && time_s <= start_s + DATA.deadline_s && (until_s ?? Infinity) > start_s;
  return takeoversOf(tree).filter((takeover) => takeover.host !== takeover.home && lasts(takeover));
}

/** Without the record's `machines.csv`, a standby cannot be told from a host that has come back. */
function whoRuns({ host, home, bus }) {
  if (home === null) return `host ${host} runs bus ${DATA.buses[bus].id} and its shard`;
  return host === home ? `host ${host} takes its buses back` : `host ${host} stands in for host ${home}`;
}

function standbysNote(tree, session) {
  const all = standingIn(tree, session);
  const more = all.length > NAMED_STANDBYS_MAX ? `, and ${count(all.length - NAMED_STANDBYS_MAX, "other")}` : "";
  return all.length ? ` Takeovers: ${all.slice(0, NAMED_STANDBYS_MAX).map(whoRuns).join(", ")}${more}.` : "";
}

function showTakeovers(tree, choose) {
  const positionOf = ({ time_s }) => tree.sessions.findLastIndex(({ start_s }) => start_s !== null && start_s <= time_s);
  const rows = takeoversOf(tree).map((takeover) => ({ ...takeover, position: Math.max(positionOf(takeover), 0) }));
  const columns = {
    "Session": ({ position }) => String(position + 1),
    "After its forecast, s": ({ time_s, position }) => figure(time_s - tree.sessions[position].start_s),
    "Buses": ({ buses }) => figure(buses),
    "Without a controller, s": ({ after }) => figure(after?.[1]),
    "Lasted, s": ({ time_s, until_s }) => (until_s === null ? "to the end" : figure(until_s - time_s)),
    "What happened": (row) => [CAUSES[row.after?.[0]], whoRuns(row)].filter(Boolean).join("; "),
  };
  $("takeovers-part").hidden = rows.length === 0;
  showRows("takeovers", columns, rows, ({ position }) => choose(position));
}
