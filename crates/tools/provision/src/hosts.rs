//! Where the nodes are.

use anyhow::{Context, Result, ensure};
use feederwide_model::{BusId, HostId};
use feederwide_node::Endpoint;
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Where one node will run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// The name of the node and of its bundle's folder.
    pub name: String,
    /// The `host:port` at which its neighbours reach it.
    pub address: String,
    /// What its UDP socket binds.
    pub links: SocketAddr,
    /// What its HTTP API binds, which is always on loopback.
    pub http: SocketAddr,
    /// What it shares with the hosts that go dark with it, widest first, as in `north/mast-3`. It may be empty.
    pub zone: String,
    /// The buses that it must control, as when it is wired to their devices. If no host has any, they are shared out.
    pub buses: Vec<BusId>,
}

impl Host {
    /// Keeps the place of a retired host in a list, because a host's place is its number, and no number is used twice.
    pub(crate) fn retired() -> Self {
        let nowhere = (Ipv4Addr::UNSPECIFIED, 0).into();
        Self {
            name: String::new(),
            address: String::new(),
            links: nowhere,
            http: nowhere,
            zone: String::new(),
            buses: Vec::new(),
        }
    }

    /// Whether it only keeps the place of a retired host.
    pub fn is_retired(&self) -> bool {
        self.address.is_empty()
    }

    /// Reads one `host` or `host:port` a line, and any `zone=NAME` and buses after it. Blank lines, and whatever follows a `#`, are ignored.
    pub fn parse_list(text: &str) -> Result<Vec<Self>> {
        let (mut hosts, mut addresses, mut names) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
            let entry = line.split('#').next().unwrap_or_default().trim();
            if entry.is_empty() {
                continue;
            }
            let host = Self::parse(entry).with_context(|| format!("line {}: `{entry}`", index + 1))?;
            ensure!(addresses.insert(host.address.clone()), "line {}: `{entry}` is repeated", index + 1);
            let (line, name) = (index + 1, &host.name);
            ensure!(
                names.insert(name.clone()),
                "line {line}: `{entry}` would get the bundle of another host, {name}"
            );
            hosts.push(host);
        }
        ensure!(!hosts.is_empty(), "there are no hosts");
        Ok(hosts)
    }

    /// Nodes on this machine, each with a loopback address of its own from 127.`block`.0.1 on, so that any number
    /// of them take one port and none can collide with a port that the kernel hands out.
    pub fn on_loopback(count: usize, block: u8, port: u16) -> Vec<Self> {
        let first = u32::from(Ipv4Addr::new(127, block, 0, 1));
        let host = |index: usize| {
            let address = SocketAddr::from((Ipv4Addr::from(first + index as u32), port));
            Self {
                name: format!("n{index}"),
                address: address.to_string(),
                links: address,
                http: address,
                zone: String::new(),
                buses: Vec::new(),
            }
        };
        (0..count).map(host).collect()
    }

    /// Reads one line of a list.
    pub fn parse(line: &str) -> Result<Self> {
        let mut words = line.split_whitespace();
        let entry = words.next().unwrap_or_default();
        let (settings, buses): (Vec<_>, Vec<_>) = words.partition(|word| word.contains('='));
        let buses = buses.into_iter().map(|word| {
            word.parse().map(BusId).with_context(|| format!("`{word}` is no bus, and no zone=NAME"))
        });
        let Endpoint { host, port } = entry.parse()?;
        let any: IpAddr =
            if host.starts_with('[') { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let loopback = host.trim_matches(['[', ']']).parse().ok().filter(IpAddr::is_loopback);
        Ok(Self {
            name: entry.replace(['[', ']'], "").replace(':', "-"),
            address: format!("{host}:{port}"),
            links: (loopback.unwrap_or(any), port).into(),
            http: (loopback.unwrap_or(Ipv4Addr::LOCALHOST.into()), port).into(),
            buses: buses.collect::<Result<_>>()?,
            zone: zone_in(&settings)?,
        })
    }
}

/// In lower case, since `North` and `north` are one place.
fn zone_in(settings: &[&str]) -> Result<String> {
    let [setting, rest @ ..] = settings else { return Ok(String::new()) };
    let lower = setting.to_lowercase();
    let zone = lower.strip_prefix("zone=").with_context(|| format!("`{setting}` is no zone=NAME"))?;
    ensure!(rest.is_empty(), "a host has one zone. Write one within another as zone=north/mast-3");
    let zone = zone.trim_matches(['"', '\'']);
    let is_name =
        |name: &str| !name.is_empty() && name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
    ensure!(
        zone.split('/').all(is_name),
        "a zone's name has letters, digits, `-`, `_` and `.`, as in zone=north/mast-3"
    );
    Ok(zone.to_owned())
}

/// The numbers of those of these hosts that are not retired.
pub(crate) fn present(hosts: &[Host]) -> Vec<HostId> {
    (0..).map(HostId).zip(hosts).filter(|(_, host)| !host.is_retired()).map(|(number, _)| number).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_listen_widely_and_the_api_on_loopback() {
        let hosts = Host::parse_list("# depot\nash\n\nelm:9000 # spare\n[fd00::1]\n127.0.0.9:81\n").unwrap();
        let shown: Vec<_> =
            hosts.iter().map(|h| format!("{} {} {} {}", h.name, h.address, h.links, h.http)).collect();
        let expected = [
            "ash ash:7400 0.0.0.0:7400 127.0.0.1:7400",
            "elm-9000 elm:9000 0.0.0.0:9000 127.0.0.1:9000",
            "fd00--1 [fd00::1]:7400 [::]:7400 127.0.0.1:7400",
            "127.0.0.9-81 127.0.0.9:81 127.0.0.9:81 127.0.0.9:81",
        ];
        assert_eq!(shown, expected);
    }

    #[test]
    fn a_zone_may_stand_anywhere_after_the_address() {
        for line in ["ash zone=north/m3 4 5", "ash\t4 5 Zone=\"North/M3\""] {
            let host = Host::parse(line).unwrap();
            assert_eq!((&*host.zone, host.buses), ("north/m3", vec![BusId(4), BusId(5)]));
        }
        for bad in ["zone=", "zone=a zone=b", "area=a", "zone=a//b", "zone = a", "zone=a,b"] {
            assert!(
                format!("{:#}", Host::parse(&format!("ash {bad}")).unwrap_err()).contains("zone"),
                "{bad}"
            );
        }
    }

    #[test]
    fn two_hosts_do_not_get_one_bundle() {
        for list in ["depot:7401\ndepot-7401", "[fd00::1]:2\n[fd00::1:2]"] {
            assert!(Host::parse_list(list).unwrap_err().to_string().contains("the bundle of another host"));
        }
    }

    #[test]
    fn a_bad_line_is_named() {
        for bad in
            ["ash:7400", "elm:x", "../etc", "a b", "10.0.0.010", "10.1", "0x7f.0.0.1", "10.0.0.256", "17"]
        {
            let error = format!("{:#}", Host::parse_list(&format!("ash\n{bad}\n")).unwrap_err());
            assert!(error.starts_with(&format!("line 2: `{bad}`")), "{error}");
        }
    }
}
