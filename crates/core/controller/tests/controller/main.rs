//! A few controllers on one feeder. Whole networks, real links and random faults are the simulator's business.

mod feeder;
mod forecasts;
mod restarts;
mod staleness;
mod time_scale;
