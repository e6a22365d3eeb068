//! The files by which hosts behind a NAT reach each other, and are reached. `docs/operate/mobile-networks.md` is the manual.
//!
//! | file | for | content |
//! | --- | --- | --- |
//! | `relay-N/wireguard.conf`, `relay-N/turnserver.conf` | each relay | its tunnels and their firewall, and its TURN server's settings |
//! | `operator-N.conf` | each machine that publishes or watches | its tunnels |
//! | `hosts`, `trusted.pem` | the same | the hosts' addresses at the relays, and their certificates |
//! | `wireguard.conf`, `chain.pem`, `key.pem` in a bundle | its host | its tunnels, and its API's identity |
//!
//! A key is kept for as long as its file is, so a second run changes only what has to change.

mod tunnels;

use crate::{Host, hosts_in};
use anyhow::{Context, Result, ensure};
use feederwide_model::HostId;
use feederwide_node::files::{self, PUBLIC, SECRET};
use feederwide_node::{Bundle, CONFIG_FILE, Endpoint, NodeConfig, RelayConfig};
use ipnet::Ipv4Net;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use toml_edit::{Array, DocumentMut, InlineTable, value};
use tunnels::{PrivateKey, Relay, Spoke};

/// The port of a relay's tunnels, unless its address names another. Its TURN server has the next.
pub const RELAY_PORT: u16 = 51820;

/// The network is divided into this many parts however many relays there are, so a further one moves no address.
const RELAYS_MAX: usize = 4;

const TUNNELS_FILE: &str = "wireguard.conf";

/// What the operator asks for.
pub struct RelayRequest<'a> {
    /// The folder of all the bundles.
    pub bundles: &'a Path,
    /// The folder of the other files, which may have those of an earlier run.
    pub out: &'a Path,
    /// The relays' public addresses.
    pub relays: &'a [Endpoint],
    /// The addresses inside the tunnels.
    pub network: Ipv4Net,
    /// How many machines publish or watch.
    pub operators: u8,
}

/// All the files, each with its mode.
#[derive(Default)]
pub struct RelayFiles {
    in_bundles: Vec<(PathBuf, String, u32)>,
    others: Vec<(PathBuf, String, u32)>,
    /// The hosts whose bundles they change.
    pub changed: BTreeSet<String>,
}

impl RelayFiles {
    /// Reads what there is, and writes nothing.
    pub fn plan(request: &RelayRequest) -> Result<Self> {
        let relays = request.relays()?;
        // The nodes of one machine share its tunnels.
        let mut machines = BTreeMap::<String, Vec<(HostId, Host)>>::new();
        for (host, number) in hosts_in(request.bundles)?.into_iter().zip(0..).filter(|it| !it.0.is_retired())
        {
            let name = host.address.parse::<Endpoint>()?.bare_host().to_owned();
            machines.entry(name).or_default().push((HostId(number), host));
        }
        let (mut planned, mut spokes) = (Self::default(), request.operators(&relays)?);
        for operator in &spokes {
            planned.others.push((
                format!("{}.conf", operator.name).into(),
                operator.settings(&relays),
                SECRET,
            ));
        }
        let (mut names, mut trusted, mut users) = (String::new(), String::new(), Vec::new());
        for (name, nodes) in machines {
            let addresses = nodes.iter().map(|&(number, _)| {
                relays.iter().map(|relay| relay.config.address_of(number)).collect::<Result<Vec<_>>>()
            });
            let key = PrivateKey::kept_in(&request.bundles.join(&nodes[0].1.name).join(TUNNELS_FILE))?;
            let machine = Spoke { name, key, addresses: addresses.collect::<Result<_>>()? };
            for (_, host) in &nodes {
                let bundle = Bundle::read_token(&request.bundles.join(&host.name))?;
                users.push((host.name.clone(), RelayConfig::password_of(&bundle)));
                trusted += &planned.fit_bundle(request.bundles, host, &machine, &relays)?;
            }
            if machine.name.parse::<IpAddr>().is_err() {
                names.extend(
                    machine.addresses[0].iter().map(|address| format!("{address} {}\n", machine.name)),
                );
            }
            spokes.push(machine);
        }
        for (place, relay) in relays.iter().enumerate() {
            let dir = relay_dir(place);
            planned.others.push((dir.join(TUNNELS_FILE), relay.settings(place, &spokes)?, SECRET));
            planned.others.push((dir.join("turnserver.conf"), relay.turn_settings(&users)?, SECRET));
        }
        planned.others.extend([("hosts".into(), names, PUBLIC), ("trusted.pem".into(), trusted, PUBLIC)]);
        Ok(planned)
    }

    /// Writes them into these folders.
    pub fn write(&self, bundles: &Path, out: &Path) -> Result<()> {
        for (dir, all) in [(bundles, &self.in_bundles), (out, &self.others)] {
            for (path, text, mode) in all {
                let path = dir.join(path);
                let folder = path.parent().expect("a file has a folder");
                fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
                files::write_text(&path, text, *mode)?;
            }
        }
        Ok(())
    }

    /// Gives a host the relays, and opens its API with TLS, since a relay can read what is in its tunnels. Returns its certificate.
    fn fit_bundle(
        &mut self,
        bundles: &Path,
        host: &Host,
        machine: &Spoke,
        relays: &[Relay],
    ) -> Result<String> {
        let dir = bundles.join(&host.name);
        let NodeConfig { links, http, .. } = NodeConfig::read(&dir)?;
        ensure!(
            links.listen.ip().is_unspecified(),
            "{} has links.listen = \"{}\", so nothing from a relay would reach it. Make that 0.0.0.0",
            host.name,
            links.listen
        );
        let mut put = |file: &str, text: String, mode| {
            if !fs::read_to_string(dir.join(file)).is_ok_and(|old| old == text) {
                self.changed.insert(host.name.clone());
                self.in_bundles.push((Path::new(&host.name).join(file), text, mode));
            }
        };
        let mut settings: DocumentMut = files::read_text(&dir.join(CONFIG_FILE))?.parse()?;
        let entry = |Relay { config, .. }: &Relay| {
            let turn = config.turn.iter().map(|turn| ("turn", turn.clone()));
            InlineTable::from_iter([("network", config.network.to_string())].into_iter().chain(turn))
        };
        let wanted = Vec::from_iter(relays.iter().map(|relay| relay.config.clone()));
        if links.relays != wanted {
            settings["links"]["relays"] = value(Array::from_iter(relays.iter().map(entry)));
        }
        if !http.listen.ip().is_unspecified() {
            let listen = SocketAddr::from((Ipv4Addr::UNSPECIFIED, http.listen.port()));
            settings["http"]["listen"] = value(listen.to_string());
        }
        let certificate = match http.tls {
            Some(tls) => files::read_text(&dir.join(tls.certificate))?,
            None => {
                let identity = rcgen::generate_simple_self_signed([machine.name.clone()])?;
                put("chain.pem", identity.cert.pem(), PUBLIC);
                put("key.pem", identity.signing_key.serialize_pem(), SECRET);
                settings["http"]["tls"] =
                    value(InlineTable::from_iter([("certificate", "chain.pem"), ("key", "key.pem")]));
                identity.cert.pem()
            }
        };
        put(CONFIG_FILE, settings.to_string(), PUBLIC);
        put(TUNNELS_FILE, machine.settings(relays), SECRET);
        Ok(format!("{}\n", certificate.trim_end()))
    }
}

impl RelayRequest<'_> {
    fn relays(&self) -> Result<Vec<Relay>> {
        ensure!(self.relays.len() <= RELAYS_MAX, "a fleet has at most {RELAYS_MAX} relays");
        let parts = self.network.trunc().subnets(self.network.prefix_len() + RELAYS_MAX.ilog2() as u8);
        let parts = parts.ok().with_context(|| format!("{} is too small", self.network))?;
        let relay = |((place, address), network): ((usize, &Endpoint), Ipv4Net)| {
            let is_repeated = self.relays[..place].iter().any(|other| other.host == address.host);
            ensure!(!is_repeated, "the relay {} is repeated", address.host);
            let port = address.port.checked_add(1).context("a relay needs the next port too")?;
            let turn = Some(Endpoint { port, ..address.clone() }.to_string());
            let key = PrivateKey::kept_in(&self.out.join(relay_dir(place)).join(TUNNELS_FILE))?;
            Ok(Relay { address: address.clone(), config: RelayConfig { network, turn }, key })
        };
        self.relays.iter().enumerate().zip(parts).map(relay).collect()
    }

    /// Their addresses follow each relay's own.
    fn operators(&self, relays: &[Relay]) -> Result<Vec<Spoke>> {
        let operator = |number: u8| {
            let name = format!("operator-{number}");
            let at = |relay: &Relay| (relay.config.own_address().to_bits() + u32::from(number)).into();
            let key = PrivateKey::kept_in(&self.out.join(format!("{name}.conf")))?;
            Ok(Spoke { name, key, addresses: vec![relays.iter().map(at).collect()] })
        };
        (1..=self.operators).map(operator).collect()
    }
}

fn relay_dir(place: usize) -> PathBuf {
    format!("relay-{}", place + 1).into()
}
