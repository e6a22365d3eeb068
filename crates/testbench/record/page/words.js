// Outcomes in words.

const LIMITS = { v_max: "high voltage", v_min: "low voltage", i_max: "current", import_max: "import", export_max: "export", target: "a target power" };

function limitsHeld({ binding }) {
  return binding.split("+").filter(Boolean).map((kind) => LIMITS[kind]).join(" and ");
}

function whyFailed(session) {
  const reason = session.reason ?? "no bus gave a reason";
  if (!session.feasible) return `${reason}; the central solver finds no setpoints that keep the limits either`;
  if (!session.exact) return `${reason}; even the central optimum of the relaxation breaks a limit in the AC power flow`;
  return reason;
}

/** The last column of the table. */
function remark(session) {
  if (!session.began) return "no bus received the forecast";
  if (outcomeOf(session) === "failed") return whyFailed(session);
  const provisional = session.provisional && `${count(session.provisional, "bus", "buses")} on a provisional forecast`;
  const assumed = session.assumed && `${count(session.assumed, "device")} only assumed`;
  const exposed = session.exposed && `${count(session.exposed, "limit")} exposed to left-out devices`;
  const room = session.gap_with_room_percent !== null && `the true gap is ${figure(session.gap_with_room_percent)}% with room for left-out devices`;
  const idle = session.not_applying && `${count(session.not_applying, "bus", "buses")} applied nothing in time`;
  return [idle, room, assumed, exposed, session.exceeded && `${count(session.exceeded, "limit")} exceeded`, session.unproved && "safe but unproved", session.cost_skipped && "cost not checked", session.binding && `at the limit for ${limitsHeld(session)}`, provisional].filter(Boolean).join("; ");
}

/** What the setpoints do under the real forecast, if they were proved for a provisional one. */
function exposure(session) {
  if (!session.provisional) return "";
  const [voltage, current] = [session.real_voltage_excess_pu, session.real_current_excess_percent].map(figure);
  const buses = count(session.provisional, "bus", "buses");
  return ` The proof is for provisional forecasts at ${buses}. Under the real ones, voltages are up to ${voltage} pu and currents up to ${current}% beyond their limits.`;
}

/** What was proved of the cost. */
function costProof({ unproved, certified_gap_percent: gap, gap_percent: whole, gap_with_room_percent: withRoom }) {
  if (!unproved && withRoom !== null) {
    return ` Certified within ${figure(gap)}% of the optimum that keeps room for what left-out devices may do. It is ${figure(whole)}% above the one without that room.`;
  }
  if (!unproved) return gap === null ? "" : ` Certified within ${figure(gap)}% of the optimum.`;
  const bound = gap === null ? "no bound on its cost was proved" : `its cost was proved only to be within ${figure(gap)}% of the optimum, or of 10 per MWh of fixed load if that is more`;
  return ` Safe but unproved: the limits were proved, but ${bound}.`;
}

function story(session) {
  const doubt = session.in_doubt ? ` ${count(session.in_doubt, "bus was", "buses were")} in doubt at the deadline.` : "";
  if (!session.began) return "No bus received this forecast.";
  if (outcomeOf(session) === "failed") return `Why: ${whyFailed(session)}. No device was given a new setpoint.${doubt}`;
  const where = session.not_applying && !session.late ? `at all but ${count(session.not_applying, "bus", "buses")}` : "everywhere";
  const applied = session.seconds === null ? "never applied everywhere" : `applied ${where} after ${figure(session.seconds)} s`;
  const proof = costProof(session) + (session.cost_skipped ? ` Its cost could not be checked: ${session.cost_skipped}.` : "");
  const without = session.left_out ? ` It left out ${count(session.left_out, "device")} that could not be reached, each at its fallback.` : "";
  const assumed = session.assumed ? ` For ${figure(session.assumed)} of them, the limits were proved only at an assumed power.` : "";
  const exceeded = session.exceeded ? ` It exceeds ${count(session.exceeded, "limit")} that could not be kept. At worst, ${session.worst_excess}.` : "";
  return `Committed after ${figure(session.decided_s)} s, ${applied}.${proof}${exceeded}${without}${assumed}${exposure(session)}${doubt}`;
}

/** For how long and how far trees were out of tolerance, in all of these spells. */
function beyondLimits(spells) {
  const [voltage, current] = ["voltage_pu", "current_share"].map((name) => spells.reduce((most, spell) => Math.max(most, spell[name] ?? Infinity), 0));
  const parts = [voltage > DATA.voltage_tolerance_pu && `${figure(voltage)} pu beyond a limit`, current > DATA.current_tolerance_share && `${figure(100 * current)}% above a rating`];
  const worst = voltage === Infinity ? "a collapse of the voltage" : parts.filter(Boolean).join(" and ");
  return `${figure(spells.reduce((total, { seconds }) => total + seconds, 0))} s, at worst ${worst}`;
}

function limitsNote(totals, outside) {
  if (totals === null) return "the voltage collapses";
  const number = totals.buses_out_of_limits;
  const end = number ? `${count(number, "bus", "buses")} out of limits` : "every limit holds";
  return outside?.seconds ? `out of limits for ${beyondLimits([outside])}; at the end, ${end}` : end;
}

/** The voltage and loading of a bus on both sides. */
function busState(frame, bus) {
  const side = (label) => {
    const [voltage, loading] = [frame[`voltage_${label}`][bus], frame[`loading_${label}`][bus]];
    const line = Number.isNaN(loading) ? "" : `, line at ${(100 * loading).toFixed(0)}%`;
    return `${label} control: ${Number.isNaN(voltage) ? "collapse" : `${voltage.toFixed(4)} pu${line}`}`;
  };
  return [busName(bus), side("without"), side("with")].join("\n");
}
