// Each device's setpoint in the chosen session, and one device's setpoints in every session.

const DEVICE_ROWS_MAX = 100;
const PREFERRED = "#f0975a";
const DEVICE_CURVES = [["preferred_kw", "preferred, kW", PREFERRED], ["p_kw", "setpoint, kW", "#1f6fb2"], ["q_kvar", "setpoint, kvar", "#12a383"]];
const showDevicePlot = makePlot("device-plot", { height: 300, xLabel: "session", zooms: false });
let curvesInProgress = null;

function limitsInWords(frame, index) {
  const [export_kw, import_kw] = [frame.device_export_kw[index], frame.device_import_kw[index]];
  return Number.isNaN(export_kw) ? "at its floors" : `may export ${figure(export_kw)} kW and import ${figure(import_kw)} kW`;
}

/** One device in one session, whose number is `session`. */
function deviceRow(frame, session, index) {
  const [id, bus, kind] = DATA.devices[index];
  const [preferred_kw, p_kw, q_kvar, from] = ["preferred_kw", "p_kw", "q_kvar", "from"].map((name) => frame[`device_${name}`][index]);
  const curtailed_kw = kind === "solar" || kind === "connection" ? frame.device_curtailed_kw[index] : NaN;
  const injected_kw = frame.device_injected_kw[index];
  const state = frame.off.has(index) ? "stopped by a power cut"
    : kind === "connection" ? limitsInWords(frame, index)
    : frame.left_out.has(index) ? "out of reach"
    : frame.at_fallback.has(index) ? "at its fallback"
    : Number.isNaN(from) ? "no setpoint"
    : from < session ? `keeps its setpoint from session ${from}`
    : DATA.order && Math.abs(injected_kw - p_kw) > 0.02 + 0.02 * Math.abs(p_kw) ? `injects ${figure(injected_kw)} kW` : "";
  return { index, id, bus, kind, preferred_kw, p_kw, q_kvar, curtailed_kw, state, session };
}

const DEVICE_COLUMNS = {
  "Device": ({ id }) => id,
  "Bus": ({ bus }) => DATA.buses[bus].id,
  "Kind": ({ kind }) => kind,
  "Preferred, kW": ({ preferred_kw }) => figure(preferred_kw),
  "Setpoint, kW": ({ p_kw }) => figure(p_kw),
  "Setpoint, kvar": ({ q_kvar }) => figure(q_kvar),
  "Curtailed, kW": ({ curtailed_kw }) => figure(curtailed_kw),
  "Remark": ({ state }) => state,
};

/** Devices that were left out come first, and then those at their fallbacks, and then those whose setpoints are furthest from what they prefer. */
function showDevices(tree, session, frame) {
  const wanted = $("device-search").value.trim().toLowerCase().replace(/\s+/g, " ");
  const names = (id, bus, kind) => ["", id, bus, kind, `device ${id}`, `bus ${bus}`];
  const isWanted = ([id, bus, kind]) => isIn(tree, bus) && names(id, DATA.buses[bus].id, kind).includes(wanted);
  const rows = DATA.devices.flatMap((device, index) => (isWanted(device) ? [deviceRow(frame, session.session, index)] : []));
  const rank = ({ index, kind, p_kw, preferred_kw, curtailed_kw }) => (kind === "connection" ? curtailed_kw : frame.left_out.has(index) ? Number.MAX_VALUE : frame.at_fallback.has(index) ? Number.MAX_VALUE / 2 : Math.abs(p_kw - preferred_kw) || 0);
  rows.sort((a, b) => rank(b) - rank(a));
  $("devices-note").textContent = rows.length > DEVICE_ROWS_MAX ? `the first ${DEVICE_ROWS_MAX} of ${figure(rows.length)}` : count(rows.length, "device");
  showRows("devices", DEVICE_COLUMNS, rows.slice(0, DEVICE_ROWS_MAX), ({ index }) => showDeviceCurves(index));
}

/** This unpacks every session, which takes a while in a long run. So the curves are drawn as they grow. */
async function showDeviceCurves(index) {
  const rows = (curvesInProgress = []);
  const [id, bus, kind] = DATA.devices[index];
  $("device-name").textContent = `Device ${id} (${kind}, bus ${DATA.buses[bus].id}) in every session`;
  showKey("device-key", DEVICE_CURVES.map(([, label, colour]) => [label, colour]));
  for (let position = 0; position < DATA.frames.length; position++) {
    const frame = await unpackFrame(position);
    if (curvesInProgress !== rows) return;
    rows.push(deviceRow(frame, position + 1, index));
    const curves = DEVICE_CURVES.map(([name, label, colour]) => {
      return { colour, points: rows.map((row) => ({ x: row.session, y: row[name], label })).filter(({ y }) => !Number.isNaN(y)) };
    });
    const points = curves.flatMap((curve) => curve.points);
    const step = ({ x, y }) => [{ x: x - 0.5, y }, { x: x + 0.5, y }];
    const paint = (brush) => curves.forEach(({ points, colour }) => brush.lines(points.map(step), colour, colour === PREFERRED ? 5 : 2));
    const describe = ({ x, y, label }) => `Session ${x}, ${label}: ${figure(y)}`;
    showDevicePlot({ x: [0.5, DATA.frames.length + 0.5], y: padded(extent([0, ...points.map(({ y }) => y)]), 0.07), paint, points, describe });
  }
}

/** A line for each device at a bus. */
function deviceLines(frame, session, bus) {
  const line = ({ id, kind, p_kw, q_kvar, state }) =>
    `device ${id}, ${kind}: ${[Number.isNaN(p_kw) ? "" : `${figure(p_kw)} kW, ${figure(q_kvar)} kvar`, state].filter(Boolean).join("; ")}`;
  return DATA.devices.flatMap(([, at], index) => (at === bus ? [line(deviceRow(frame, session.session, index))] : []));
}
