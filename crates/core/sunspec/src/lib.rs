//! The SunSpec driver, without its sockets. See `docs/operate/sunspec.md`.
//!
//! A [`Unit`] turns each of the supervisor's requests into Modbus calls, and their answers into a reading. Its `async`
//! functions are state machines that wait for nothing but a [`Line`], and need no runtime. The daemon gives them a socket
//! and the machine's clocks, and the simulator a map of registers and virtual time.
//!
//! | module | concern |
//! | --- | --- |
//! | `line` | what the driver needs of the world |
//! | `permission` | until when a request may write |
//! | `connection` | reading registers |
//! | `writer` | writes that are guarded and read back |
//! | `models` | a unit's own list of models |
//! | `discovery` | which registers control a device |
//! | `functions` | where each model keeps a control function |
//! | `control` | setting, reading and releasing one quantity |
//! | `pinning` | a cap in a control that has no value to revert to |
//! | `standing` | a cap in such a limit beside `WSet` |
//! | `volt_var` | reactive power that follows a curve |
//! | `controls` | all the quantities of one device, and its fallback cap |
//! | `ramp` | the ramp that a changeover borrows |
//! | `ratings`, `older` | the limits that a device publishes |
//! | `memo` | what outlasts the driver: the models that a device had, and the settings that it has displaced |
//! | `owner` | an owner's limit in an inverter that is handed back |
//! | `rivals` | functions that may override a setpoint |
//! | `quirks` | how one device departs from the standard |
//! | `quantity` | a number with its scale factor |
//! | `measuring` | what a device measures |
//! | `service` | whether a device has tripped, or is asleep |
//! | `unit` | the visits to one device |
//! | `probe` | what one device can do, for its commissioning |
//! | `meter` | what a line's meter measures |
//! | `stepper` | regulators and capacitors, over plain Modbus |

mod bridge;
mod connection;
mod control;
mod controls;
mod discovery;
mod fault;
mod functions;
mod line;
mod measuring;
mod memo;
mod meter;
mod models;
mod older;
mod owner;
mod permission;
mod pinning;
mod probe;
mod quantity;
mod quirks;
mod ramp;
mod ratings;
mod receipt;
mod rivals;
mod service;
mod standing;
mod stepper;
mod unit;
mod volt_var;
mod writer;

pub use fault::Fault;
pub use line::{Call, CallError, Line, Pending, Table};
pub use meter::{Meter, MeterSetup};
pub use permission::Permission;
pub use probe::{Dial, Finding, Verdict, probe};
pub use stepper::{Point, StepperPoints};
pub use unit::{Opened, REQUEST_TIME, Target, Unit};
