//! The address of a node, as an operator writes it.

use super::DEFAULT_PORT;
use anyhow::{Context, Result, ensure};
use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

/// A `host` or `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The host as it was written, with any brackets.
    pub host: String,
    /// The port, which is [`DEFAULT_PORT`] if none was written.
    pub port: u16,
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text, DEFAULT_PORT)
    }
}

impl Endpoint {
    /// Whether it is on this machine, whatever a name server says.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost"
            || self.bare_host().parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    }

    /// The host without any brackets.
    pub fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    /// Reads an address with another default port than the node's.
    pub fn parse(text: &str, default_port: u16) -> Result<Self> {
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|&port| port > 0).context("bad port")?),
            None => (text, default_port),
        };
        let is_host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(inner) => inner.parse::<Ipv6Addr>().is_ok(),
            None => {
                host.starts_with(|c: char| c.is_ascii_alphanumeric())
                    && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
            }
        };
        ensure!(is_host, "expected a name, an IPv4 address or an IPv6 address in brackets");
        // A resolver would take it for an address, and read `010` as 8, `0x10` as 16, and `10.1` as 10.0.0.1.
        let is_number = |label: &str| {
            label.starts_with("0x")
                || label.starts_with("0X")
                || label.bytes().all(|byte| byte.is_ascii_digit())
        };
        ensure!(
            !host.split('.').all(is_number) || host.parse::<Ipv4Addr>().is_ok(),
            "an IPv4 address has four numbers from 0 to 255, without leading zeros"
        );
        Ok(Self { host: host.to_owned(), port })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}
