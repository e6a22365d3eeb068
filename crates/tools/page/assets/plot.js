// uPlot gives each plot its scales, axes and zoom. A scene says what to draw there, and what a point stands for.

const INK = "#1c2733";
const FAINT = "#5d6b7a";
const COLOURS = { applied: "#12806a", late: "#b26a00", failed: "#c8322b", "not run": "#9aa5b1" };
const REACH_PX = 14;

/**
 * Returns a function that shows a scene in the element `id`. A scene has:
 *   x, y      the ranges in view before any zoom
 *   isToScale if true, one of the ranges is widened so that a unit is equally long on both axes
 *   paint     draws with a `Brush`
 *   points    those that can be pointed at, each with x and y, and `describe` to put one into words
 *   choose    if given, is called with the point that is clicked; only x then counts, and there is no zoom
 */
function makePlot(id, { height, xLabel, yLabel, hasAxes = true, zooms = true }) {
  const element = $(id);
  let scene = null;
  const axis = (label) => ({
    show: hasAxes, label, labelSize: 18, stroke: FAINT, labelFont: "12px system-ui, sans-serif",
    font: "11px system-ui, sans-serif", grid: { stroke: "#edf0f4", width: 1 }, ticks: { show: false },
  });
  const wholeNumbers = zooms ? {} : { incrs: [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 10000], space: 30 };
  const plot = new uPlot({
    width: element.clientWidth, height, mode: 2, legend: { show: false },
    series: [{}, { paths: () => null, facets: [{ scale: "x" }, { scale: "y" }] }],
    scales: { x: { time: false, auto: false }, y: { auto: false } },
    axes: [{ ...axis(xLabel), size: 22, ...wholeNumbers }, { ...axis(yLabel), size: 48, space: 24 }],
    cursor: { x: false, y: false, points: { show: false }, dataIdx: () => null, drag: { x: zooms, y: zooms, dist: 6 }, bind: { dblclick: () => reset } },
    hooks: { draw: [() => scene && paintClipped(plot, scene)] },
  }, [null, [[0], [0]]], element);

  function reset() {
    const [[xMin, xMax], [yMin, yMax]] = scene.isToScale ? toScale(scene, element.clientWidth / height) : [scene.x, scene.y];
    plot.setScale("x", { min: xMin, max: xMax });
    plot.setScale("y", { min: yMin, max: yMax });
  }
  plot.over.addEventListener("mousemove", (event) => showTip(event, scene, nearest(plot, scene, event)));
  plot.over.addEventListener("mouseleave", (event) => showTip(event, scene, null));
  plot.over.addEventListener("click", (event) => scene.choose?.(nearest(plot, scene, event)));
  new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height })).observe(element);

  return (next, { keepsZoom = false } = {}) => {
    scene = next;
    if (!keepsZoom) reset();
    plot.redraw(false);
  };
}

/** The ranges of a scene, widened about their middles to fill a plot of this ratio of width to height. */
function toScale({ x, y }, ratio) {
  const height = Math.max(y[1] - y[0], (x[1] - x[0]) / ratio);
  const around = ([least, most], length) => [(least + most - length) / 2, (least + most + length) / 2];
  return [around(x, ratio * height), around(y, height)];
}

function nearest(plot, scene, event) {
  const box = plot.over.getBoundingClientRect();
  const [left, top] = [event.clientX - box.left, event.clientY - box.top];
  let [best, least] = [null, scene?.choose ? Infinity : REACH_PX];
  for (const point of scene?.points ?? []) {
    const down = scene.choose ? 0 : plot.valToPos(point.y, "y") - top;
    const distance = Math.hypot(plot.valToPos(point.x, "x") - left, down);
    if (distance < least) [best, least] = [point, distance];
  }
  return best;
}

function showTip({ clientX, clientY }, scene, point) {
  const tip = $("tip");
  tip.hidden = point === null;
  if (point === null) return;
  tip.textContent = scene.describe(point);
  tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
}

function paintClipped(plot, scene) {
  const { ctx, bbox } = plot;
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  scene.paint(new Brush(plot));
  ctx.restore();
}

/** Draws in the plot's own units. Sizes are in CSS pixels. */
class Brush {
  constructor(plot) {
    this.ctx = plot.ctx;
    this.box = plot.bbox;
    this.x = (value) => plot.valToPos(value, "x", true);
    this.y = (value) => plot.valToPos(value, "y", true);
  }

  dots(points, colour, size) {
    const side = size * uPlot.pxRatio;
    this.ctx.fillStyle = colour;
    for (const { x, y } of points) this.ctx.fillRect(this.x(x) - side / 2, this.y(y) - side / 2, side, side);
  }

  /** Each of `pairs` is two points. Stroking them one by one is far faster than as one path. */
  lines(pairs, colour, width) {
    const { ctx } = this;
    Object.assign(ctx, { strokeStyle: colour, lineWidth: width * uPlot.pxRatio, lineCap: "round" });
    for (const [from, to] of pairs) {
      ctx.beginPath();
      ctx.moveTo(this.x(from.x), this.y(from.y));
      ctx.lineTo(this.x(to.x), this.y(to.y));
      ctx.stroke();
    }
  }

  rectangle([left, right], [bottom, top], colour) {
    const [x, y] = [Math.round(this.x(left)), this.y(top)];
    this.ctx.fillStyle = colour;
    this.ctx.fillRect(x, y, Math.max(Math.round(this.x(right)) - x, 1), this.y(bottom) - y);
  }

  /** A dashed line across the plot, with its meaning. */
  level(y, label, colour = FAINT) {
    const { ctx, box } = this;
    Object.assign(ctx, { strokeStyle: colour, lineWidth: uPlot.pxRatio, lineCap: "butt" });
    ctx.setLineDash([5 * uPlot.pxRatio, 4 * uPlot.pxRatio]);
    ctx.beginPath();
    ctx.moveTo(box.left, this.y(y));
    ctx.lineTo(box.left + box.width, this.y(y));
    ctx.stroke();
    ctx.setLineDash([]);
    this.text(label, box.left + box.width - 4, this.y(y) - 2, colour, "right");
  }

  /** A point with a name. */
  landmark(point, label, colour = INK) {
    this.dots([point], "#fff", 11);
    this.dots([point], colour, 8);
    this.text(label, this.x(point.x) + 7 * uPlot.pxRatio, this.y(point.y) - 4 * uPlot.pxRatio, colour);
  }

  text(label, left, bottom, colour, textAlign = "left") {
    const { ctx } = this;
    Object.assign(ctx, { font: `${11 * uPlot.pxRatio}px system-ui, sans-serif`, textAlign, textBaseline: "bottom" });
    Object.assign(ctx, { fillStyle: colour, strokeStyle: "#fff", lineWidth: 3 * uPlot.pxRatio, lineJoin: "round" });
    ctx.strokeText(label, left, bottom);
    ctx.fillText(label, left, bottom);
  }
}

/** A range with a share of its length added at each end. */
function padded([least, most], share) {
  const margin = share * (most - least || Math.abs(most) || 1);
  return [least - margin, most + margin];
}

/** The size of dots and lines that suits a tree: bold for a few buses, fine for thousands. */
function boldness(buses) {
  return Math.min(Math.max(30 / buses.length ** 0.4, 1), 2.5);
}
