//! The named kinds of link.

use crate::ModemQueue;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The loss, delay and rate of a link.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase", parse_err_ty = UnknownProfile, parse_err_fn = unknown)]
pub enum Profile {
    /// No loss, no delay and no limit on the rate.
    Lan,
    /// 2% loss, 2 Mbit/s, and a log-uniform delay of 50 ms to 2 s for each datagram.
    #[default]
    Field,
    /// 2% loss, 10 Mbit/s, and a uniform delay of 50 ms to 2 s for each datagram.
    Uniform,
    /// 2% loss, 2 Mbit/s, and spells that are calm (50 to 70 ms) or congested (1 to 2 s).
    Bursty,
    /// As [`Bursty`](Self::Bursty), at 100 kbit/s.
    Radio,
    /// As [`Bursty`](Self::Bursty), behind one modem for each host, which sends 256 kbit/s and receives four times that.
    Cellular,
    /// Likewise with a modem that sends 64 kbit/s.
    Narrowband,
}

impl Profile {
    /// Every profile whose links are independent of each other.
    pub const ALL: [Self; 5] = [Self::Lan, Self::Field, Self::Uniform, Self::Bursty, Self::Radio];

    /// The others.
    pub const WITH_MODEMS: [Self; 2] = [Self::Cellular, Self::Narrowband];

    /// The queue that all of a host's datagrams to other hosts pass, if there is one.
    pub fn uplink(self) -> Option<ModemQueue> {
        self.uplink_bit_s().map(ModemQueue::new)
    }

    /// Likewise of those from other hosts.
    pub fn downlink(self) -> Option<ModemQueue> {
        self.uplink_bit_s().map(|rate_bit_s| ModemQueue::new(4 * rate_bit_s))
    }

    const fn uplink_bit_s(self) -> Option<u64> {
        match self {
            Self::Cellular => Some(256_000),
            Self::Narrowband => Some(64_000),
            _ => None,
        }
    }

    /// What each direction carries, headers included, if there is a limit.
    pub const fn rate_bit_s(self) -> Option<u64> {
        match self {
            Self::Lan => None,
            Self::Field | Self::Bursty | Self::Cellular | Self::Narrowband => Some(2_000_000),
            Self::Uniform => Some(10_000_000),
            Self::Radio => Some(100_000),
        }
    }

    /// The least delay of any datagram.
    pub const fn min_delay(self) -> Duration {
        match self {
            Self::Lan => Duration::ZERO,
            _ => Duration::from_millis(50),
        }
    }

    /// The share of datagrams that is lost.
    pub const fn loss(self) -> f64 {
        match self {
            Self::Lan => 0.0,
            _ => 0.02,
        }
    }

    /// The delay in microseconds that the share `quantile` of all datagrams stays below.
    pub(crate) fn delay_micros(self, quantile: f64, congested: bool) -> u64 {
        const LN_40: f64 = 3.688_879_454_113_936;
        let micros = match self {
            Self::Lan => 0.0,
            Self::Field => 50e3 * (LN_40 * quantile).exp(),
            Self::Uniform => 50e3 + 1950e3 * quantile,
            _ if congested => 1e6 + 1e6 * quantile,
            _ => 50e3 + 20e3 * quantile,
        };
        micros as u64
    }

    pub(crate) const fn has_spells(self) -> bool {
        matches!(self, Self::Bursty | Self::Radio | Self::Cellular | Self::Narrowband)
    }
}

/// A name that is not one of the profiles.
#[derive(Debug, thiserror::Error)]
#[error("unknown link profile `{0}`: expected lan, field, uniform, bursty, radio, cellular or narrowband")]
pub struct UnknownProfile(String);

fn unknown(name: &str) -> UnknownProfile {
    UnknownProfile(name.into())
}
