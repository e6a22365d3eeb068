// The two maps of a tree, without and with control.

const MAP_HEIGHT = 400;
const OUT_OF_LIMITS = "#d4145a";
const STANDBY = "#8a4fc7";
const PROVISIONAL = "#f0691e";
const NAMED_MARKS_MAX = 12;

/** Each way to colour a map. `share` places a bus on the ramp, from 0 to 1. */
const COLOURINGS = {
  voltage: {
    ends: ["lower limit", "upper limit"],
    ramp: ["#33246e", "#2f3f96", "#2a5aa8", "#2773b5", "#2a8bbb", "#2e9fb0", "#38ad98", "#55b874", "#86bf4c", "#b8bd2e", "#e6ad1c"],
    share: (value, { band: [low, high] }) => (value - low) / (high - low),
    isOut: (value, { band: [low, high] }) => Math.max(value - high, low - value) > DATA.voltage_tolerance_pu,
  },
  loading: {
    ends: ["idle", "at its rating"],
    ramp: ["#a9cfe0", "#74b9d0", "#45a9b8", "#38ad98", "#55b874", "#86bf4c", "#b8bd2e", "#e6ad1c"],
    share: (value) => value,
    isOut: (value) => value > 1 + DATA.current_tolerance_share,
  },
};

const MAPS = ["without", "with"].map((side) => ({
  side,
  show: makePlot(`map-${side}`, { height: MAP_HEIGHT, hasAxes: false }),
}));

function showMaps(tree, session, frame, quantity, keepsZoom) {
  const colouring = COLOURINGS[quantity];
  const colours = [UNKNOWN, ...colouring.ramp, OUT_OF_LIMITS];
  const blamed = session.reason?.match(/bus (\d+)/)?.[1];
  const blame = { bus: DATA.buses.findIndex(({ id }) => id === blamed), label: `bus ${blamed}`, colour: COLOURS.failed };
  const exceeded = DATA.exceeded.filter(([number]) => number === session.session).map(([, bus, words]) => ({ bus, words }));
  const faults = faultMarks(tree, session, frame, exceeded);
  const declared = (bus) => exceeded.filter((one) => one.bus === bus).map(({ words }) => `declared: ${words}`);
  const describe = (bus) => [busState(frame, bus), ...declared(bus), ...(frame.provisional.has(bus) ? ["on a provisional forecast"] : []), ...deviceLines(frame, session, bus)].join("\n");
  for (const { side, show } of MAPS) {
    const colourOf = (bus) => colourOnRamp(colouring, frame[`${quantity}_${side}`][bus], DATA.buses[bus]);
    const marks = [...(side === "with" ? faults.flatMap(({ marks }) => marks) : []), blame];
    show(mapScene(tree, { colours, colourOf, marks, describe }), { keepsZoom });
    $(`${side}-note`).textContent = `· ${limitsNote(session[side], side === "with" && session.outside)}`;
  }
  showKey("colours", [["beyond a limit", OUT_OF_LIMITS], ...(quantity === "loading" ? [["no rating", UNKNOWN]] : []), ...faults.map(({ meaning, colour }) => [meaning, colour])]);
  const ramp = make("i", { className: "ramp", style: `background: linear-gradient(to right, ${colouring.ramp})` });
  $("colours").prepend(colouring.ends[0], ramp, colouring.ends[1]);
}

/** What a session had to do without, by kind. Each kind that occurs has its marks, and an entry for the legend. */
function faultMarks(tree, session, frame, exceeded) {
  const standbys = standingIn(tree, session);
  const kinds = [
    ["device out of reach", INK, [...frame.left_out].map((device) => ({ bus: DATA.devices[device][1] }))],
    ["applied nothing in time", COLOURS.late, session.decided_s === null ? [] : busesOf(tree).filter((bus) => !(frame.apply[bus] <= DATA.deadline_s)).map((bus) => ({ bus }))],
    ["provisional forecast", PROVISIONAL, [...frame.provisional].map((bus) => ({ bus }))],
    ["declared beyond a limit", OUT_OF_LIMITS, exceeded.map(({ bus }) => ({ bus, label: exceeded.length <= NAMED_MARKS_MAX && busName(bus) }))],
    ["taken over", STANDBY, standbys.map(({ bus, host }) => ({ bus, label: standbys.length <= NAMED_MARKS_MAX && `host ${host}` }))],
  ];
  const own = (marks, colour) => marks.filter(({ bus }) => isIn(tree, bus)).map((mark) => ({ ...mark, colour }));
  return kinds.map(([meaning, colour, marks]) => ({ meaning, colour, marks: own(marks, colour) })).filter(({ marks }) => marks.length);
}

function colourOnRamp({ ramp, share, isOut }, value, bus) {
  if (isOut(value, bus)) return OUT_OF_LIMITS;
  return ramp[Math.min(Math.max(Math.floor(ramp.length * share(value, bus)), 0), ramp.length - 1)] ?? UNKNOWN;
}
