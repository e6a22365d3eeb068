//! A few controllers on one feeder. Whole networks, real links and random faults are the simulator's business.

mod corrections;
mod feeder;
mod forecasts;
mod parameters;
mod provisional;
mod reports;
mod restarts;
mod second_copy;
mod session_numbers;
mod staleness;
mod switching;
mod time_scale;
mod wall_clocks;
