// What the page opens with: how the run went, and which limits bound it.

/** Of the buses at which a limit bound, and of the reasons for failures, this many are named. */
const NAMED_MAX = 3;

/** Each of the `values` with how often it occurs, the commonest first. */
function tally(values) {
  const counts = new Map();
  for (const value of values) counts.set(value, (counts.get(value) ?? 0) + 1);
  return [...counts].sort((a, b) => b[1] - a[1]);
}

/** A line for each kind of limit that bound at the central optimum of some of the `sessions`. */
function limitsThatBound(sessions) {
  const pairs = sessions.filter(({ binding }) => binding).flatMap(({ binding, binding_at }) => binding.split("+").map((kind, nth) => [kind, binding_at.split("+")[nth]]));
  return tally(pairs.map(([kind]) => kind)).map(([kind, times]) => {
    const buses = tally(pairs.filter(([own, bus]) => own === kind && bus).map(([, bus]) => bus)).map(([bus]) => bus);
    const more = buses.length > NAMED_MAX ? ` and ${figure(buses.length - NAMED_MAX)} more` : "";
    const where = buses.length ? `, tightest at ${buses.length > 1 ? "buses" : "bus"} ${buses.slice(0, NAMED_MAX).join(", ")}${more}` : "";
    return `The limit for ${LIMITS[kind]} bound in ${count(times, "session")}${where}.`;
  });
}

/** The least room that these `sessions` left within their bounds on import and export, if they had any. */
function roomLeft(sessions) {
  const parts = ["import", "export"].flatMap((way) => {
    const rooms = sessions.map((session) => session[`${way}_room_kw`]).filter(Number.isFinite);
    return rooms.length ? [`${figure(Math.max(0, Math.round(extent(rooms)[0])))} kW to ${way}`] : [];
  });
  return parts.length ? `The least room left was ${parts.join(" and ")}.` : "";
}

/** Whether it was out of limits for longer than it takes to solve a session and to change over. */
function staysOutside({ outside }) {
  return outside?.is_lasting || outside?.seconds > DATA.deadline_s;
}

/** What else the reader must know of the run. */
function circumstances(sessions) {
  const brief = sessions.filter((session) => session.outside?.seconds && !staysOutside(session)).map(({ outside }) => outside);
  const { order } = DATA;
  const until = order?.lifted_s ? `until ${figure(order.lifted_s)} s` : "on";
  return [
    brief.length && `Until new setpoints took effect, limits were broken for ${beyondLimits(brief)}.`,
    order && `An operator's order capped ${count(order.devices.length, "device")} at ${figure(1000 * order.export_mw)} kW, from ${figure(order.given_s)} s ${until}.`,
    !sessions.some((session) => session.is_recorded) && "The record does not say what the devices did. The maps and the energies take them to obey, with no power cut or order.",
  ];
}

function firstOf([{ session, source }, second]) {
  const tree = ALL_TREES.length > 1 ? ` of the tree with source ${source}` : "";
  return `${second ? "The first" : "That"} was session ${session}${tree}`;
}

/** A line for each way in which some of the `sessions` fell short. */
function shortfalls(sessions) {
  const failed = sessions.filter((session) => outcomeOf(session) === "failed");
  const reasons = tally(failed.map(whyFailed));
  const unnamed = reasons.slice(NAMED_MAX).reduce((total, [, times]) => total + times, 0);
  const number = (test) => sessions.filter(test).length;
  const all = [
    ...reasons.slice(0, NAMED_MAX).map(([reason, times]) => [times, `failed: ${reason}. ${firstOf(failed.filter((session) => whyFailed(session) === reason))}`]),
    [unnamed, "failed for other reasons"],
    [number((session) => outcomeOf(session) === "late"), "reached some bus after the deadline, or never"],
    [number((session) => outcomeOf(session) === "not run"), "had a forecast that reached no bus"],
    [number((session) => outcomeOf(session) === "applied" && session.not_applying), "had buses that applied nothing in time, since they waited for a silent device to let go"],
    [number(staysOutside), `stayed out of limits for ${beyondLimits(sessions.filter(staysOutside).map(({ outside }) => outside))}`],
    [number((session) => session.ends_in_power_cut), "ended in a power cut"],
    [number((session) => session.exceeded), "exceeded limits that could not be kept"],
    [number((session) => session.exposed || session.assumed), "did not prove the limits for all that left-out devices may do"],
    [number((session) => session.unproved), "had no proof of the cost"],
    [number((session) => session.unjudged), "had a cost that could not be checked"],
    [number((session) => session.with?.buses_out_of_limits !== 0), "ended with buses out of limits"],
  ];
  return all.filter(([times]) => times).map(([times, what]) => `${count(times, "session")} ${what}.`);
}

function showVerdict() {
  const sessions = ALL_TREES.flatMap((tree) => tree.sessions);
  const applied = sessions.filter((session) => outcomeOf(session) === "applied").length;
  const [problems, limits] = [shortfalls(sessions), limitsThatBound(sessions)];
  const kept = sessions.some((session) => session.unjudged) ? "Not every promise could be checked." : "No promise was broken.";
  const promises = DATA.breaches.length ? "A promise was broken." : kept;
  $("verdict").className = DATA.breaches.length ? "bad" : problems.length ? "warn" : "good";
  $("headline").textContent = `${promises} ${figure(applied)} of ${count(sessions.length, "session")} applied in time.`;
  const isFree = !limits.length && sessions.every((session) => session.feasible && !session.unjudged);
  const lines = [...problems, ...circumstances(sessions), ...limits, isFree && "No limit bound.", roomLeft(sessions)];
  $("findings").replaceChildren(...lines.filter(Boolean).map((line) => make("li", {}, line)));
}
