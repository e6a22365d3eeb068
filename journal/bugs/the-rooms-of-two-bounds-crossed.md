# The rooms of two bounds crossed

Found by trying to break the room for bounds on a flow, on real processes.

**How it showed.** A bus might import 50 kW and export 20, and a plant of 80 kW fell silent. Every session failed, and 72 kW were exported.

**Cause.** Each bound was narrowed by its own room, so no flow was left between them. The toll then changed its sign again and again, and never stayed hopeless for long enough to give room up. Assuming the device had been the way out, until the strict policy lost that.

**Fix.** If the rooms are wider than the window, each bound keeps its share of it, and is exposed by the rest. It costs nothing.

**Test.** `room::two_bounds_share_a_window_that_is_narrower_than_a_range`.
