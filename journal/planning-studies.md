# Hosting capacity and safe fallbacks

**Hosting capacity** is a bisection over central optima. At first it began in the middle of its whole span, at factors where nearly every session has no solution, and those are the slowest. Growing from the present size took a tree of 3,000 buses from 69 to 30 s, on three threads.

**Safe fallbacks need a proof of the whole range.** The two ends are not the worst on unbalanced feeders, and random points almost never find the worst corner.

- Sensitivities of each limit to each device would be tight, but their number grows with the square of the tree.
- Rectangles of phasors take one sweep, but each delta-wye transformer turns them by 30°, and they grow every time.
- Polygons of 72 sides add exactly and turn with little loss. Those were built. The other two were only reasoned about.

In its first form, on networks of 40 buses with every device in a range, 20 of 24 voltages were bounded within 0.0025 pu of the worst corner found, and all but one within 0.008. That one, on a very weak line, could really move by 0.35 pu, and its bound was 0.25 pu too wide.

**What failed.** With a polygon for each phase, the European low-voltage feeder had no bound at all. Its source has a huge zero-sequence impedance, which no current meets behind the delta winding, but separate polygons forget that the three currents add up to zero.
A fourth polygon for their sum mended it. On a tree of the generated region it also raised the caps from 64% to 80% of the sun.

**The gain.** On that tree (3,000 buses, six sessions at noon) the caps add up to 2,798 kW of 3,495 kW of sun, where a flat 1.5 kW leaves 951 kW. On the European feeder with tight ratings they are only 24 kW, against 43 kW for the flat cap.
On nine small networks without a warning, the worst corner under the caps came within 4 tolerances of a limit, and half as much again broke it by about 20.

The caps come from prices on the limits, which is a heuristic. One common share for all was not built, since an earlier study had found that it gives up a third to a half of the export.
