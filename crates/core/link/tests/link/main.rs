//! Two ends of a link, over emulated channels and in virtual time.

mod delivery;
mod hostile;
mod pacing;
mod pair;
mod rivals;
mod uplink;
mod versions;
