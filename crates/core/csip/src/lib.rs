//! The IEEE 2030.5 server for one device, with CSIP-AUS, without its sockets. See `docs/operate/csip.md`.
//!
//! A client cannot be written to. So an [`EndDevice`] stands between it and the supervisor, and answers both at once. A write
//! publishes a *control*, and is [pending](feederwide_supervisor::Reading::pending) until the client reports that it has
//! started that. A [`Server`] puts this into HTTP and XML for the daemon. The simulator's clients do without.
//!
//! | module | concern |
//! | --- | --- |
//! | `end_device` | the supervisor's requests |
//! | `connection` | the same, for a site that is given limits |
//! | `schedule` | the controls, and which of them the client may be following |
//! | `attendance` | whether the client polls often enough |
//! | `nameplate` | which controls it takes, and their steps |
//! | `condition` | whether it is in service, and how full it is |
//! | `mirrors` | what it measures |
//! | `subscriptions` | when it is to be notified, and where |
//! | `lfdi` | the identifier that follows from its certificate |
//! | `server`, `place`, `refusal` | its requests, their paths, and what it is told of a bad one |
//! | `inbound`, `outbound` | the XML that it sends, and that it gets |

mod attendance;
mod condition;
mod connection;
mod end_device;
mod inbound;
mod lfdi;
mod mirrors;
mod nameplate;
mod outbound;
mod place;
mod refusal;
mod schedule;
mod server;
mod subscriptions;

pub use attendance::LONGEST_POLL;
pub use connection::LONGEST_CONNECTION_POLL;
pub use end_device::{EndDevice, Setup, UNVISITED};
pub use lfdi::Lfdi;
pub use schedule::{Offer, Purpose, Report};
pub use server::{BODY_BYTES_MAX, MEDIA_TYPE, Server};
pub use subscriptions::Notification;
