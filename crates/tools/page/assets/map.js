// The map of one tree.

const UNKNOWN = "#c5ccd4";

/**
 * A scene for `makePlot`. Each line takes the colour of the bus that it feeds.
 *   colours    every colour, in the order of painting, so that the last is on top
 *   colourOf   gives the colour of a bus, by its index
 *   marks      the buses to point out, each as `{ bus, label, colour }`. One without a label is a small dot
 *   describe   puts a bus into words, by its index
 */
function mapScene(tree, { colours, colourOf, marks, describe }) {
  const points = busesOf(tree).map((bus) => ({ bus, x: DATA.buses[bus].place[0], y: DATA.buses[bus].place[1] }));
  const pointAt = (bus) => points[bus - tree.buses[0]];
  const linesByColour = new Map(colours.map((colour) => [colour, []]));
  for (const point of points.slice(1)) linesByColour.get(colourOf(point.bus)).push([pointAt(DATA.buses[point.bus].parent), point]);
  const paint = (brush) => {
    linesByColour.forEach((lines, colour) => brush.lines(lines, colour, boldness(points)));
    if (!marks.some(({ bus, label }) => label && bus === tree.buses[0])) brush.landmark(points[0], "source");
    for (const { bus, label, colour } of marks.filter(({ bus }) => pointAt(bus))) {
      if (label) brush.landmark(pointAt(bus), label, colour);
      else brush.dots([pointAt(bus)], colour, 3 * boldness(points));
    }
  };
  const [x, y] = ["x", "y"].map((axis) => padded(extent(points.map((point) => point[axis])), 0.06));
  return { x, y, isToScale: tree.is_geographic, paint, points, describe: ({ bus }) => describe(bus) };
}
