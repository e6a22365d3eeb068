//! The files for an MQTT broker through which forecasts reach the hosts, and for the program that publishes them.
//!
//! | file | for | content |
//! | --- | --- | --- |
//! | `mosquitto.conf` | the broker | its settings |
//! | `broker.pem`, `broker.key` | the broker | its certificate, which is also in every bundle, and that one's key |
//! | `passwords`, `acl` | the broker | who may connect, and which topics each may read and write |
//! | `publisher.json` | the publisher | the broker's address, and the publisher's password |

use crate::fresh_key;
use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use feederwide_node::files::{self, PUBLIC, SECRET};
use feederwide_node::mqtt::{Topic, password_of};
use feederwide_node::{Bundle, Endpoint, Part};
use ring::pbkdf2;
use serde::{Deserialize, Serialize};
use std::fs;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

/// The broker's certificate, in the broker's folder and in each bundle.
pub const BROKER_CERTIFICATE_FILE: &str = "broker.pem";

/// Where `mosquitto.conf` expects the broker's other files.
pub const BROKER_INSTALL_DIR: &str = "/etc/mosquitto/feederwide";

/// The publisher's name at the broker. No host can have it, since their names begin with a letter or a digit.
pub const PUBLISHER: &str = "_publisher";

const LOGIN_FILE: &str = "publisher.json";

/// Mosquitto's own default. The passwords have 256 random bits, so they need no stretching.
const HASH_ROUNDS: NonZeroU32 = NonZeroU32::new(101).unwrap();

/// What a publisher needs besides the broker's certificate.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherLogin {
    /// The broker's `host:port`.
    pub address: String,
    /// The password of [`PUBLISHER`].
    pub password: String,
}

impl PublisherLogin {
    /// Reads it from the broker's folder.
    pub fn read(dir: &Path) -> Result<Self> {
        Ok(files::read_json(&dir.join(LOGIN_FILE))?)
    }
}

/// Writes all the broker's files into `dir`, and its certificate into the folders of the `bundles`.
pub fn provision_broker(dir: &Path, address: &Endpoint, bundles: &[PathBuf]) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
    let identity = rcgen::generate_simple_self_signed([address.bare_host().to_owned()])?;
    let certificate = identity.cert.pem();
    for dir in bundles.iter().map(PathBuf::as_path).chain([dir]) {
        files::write_text(&dir.join(BROKER_CERTIFICATE_FILE), &certificate, PUBLIC)?;
    }
    files::write_text(&dir.join("broker.key"), &identity.signing_key.serialize_pem(), SECRET)?;
    let fleet = Part::read(bundles.first().context("there are no hosts")?)?.fleet;
    files::write_text(&dir.join("mosquitto.conf"), &mosquitto_settings(address, fleet), PUBLIC)?;
    let login = PublisherLogin { address: address.to_string(), password: fresh_key().into() };
    files::write_json(&dir.join(LOGIN_FILE), &login, SECRET)?;
    AccessList::of(&login, bundles)?.write(dir)
}

/// Who may connect to the broker, and what each may do there.
pub struct AccessList {
    passwords: String,
    acl: String,
}

impl AccessList {
    /// For the publisher, and for the hosts whose bundles are in these folders.
    pub fn of(login: &PublisherLogin, bundles: &[PathBuf]) -> Result<Self> {
        let mut passwords = password_line(PUBLISHER, &login.password);
        let mut acl = access_rules(PUBLISHER, "+", "readwrite", "read");
        for bundle in bundles {
            let name = Bundle::read_name(bundle)?;
            passwords += &password_line(&name, &password_of(&Bundle::read_token(bundle)?));
            acl += &access_rules(&name, &name, "read", "write");
        }
        Ok(Self { passwords, acl })
    }

    /// Writes `passwords` and `acl` into `dir`.
    pub fn write(&self, dir: &Path) -> Result<()> {
        files::write_text(&dir.join("passwords"), &self.passwords, SECRET)?;
        Ok(files::write_text(&dir.join("acl"), &self.acl, PUBLIC)?)
    }
}

/// What `user` may do with the forecasts and the receipts of `host`. Mosquitto forbids all that no rule allows.
fn access_rules(user: &str, host: &str, forecasts: &str, receipts: &str) -> String {
    let rules = [
        (forecasts, Topic::Forecast),
        (forecasts, Topic::Provisional),
        (receipts, Topic::Receipt),
        (forecasts, Topic::Orders),
        (receipts, Topic::Compliance),
    ];
    let rules = rules.map(|(access, topic)| format!("topic {access} {}\n", topic.of(host)));
    format!("user {user}\n{}\n", rules.concat())
}

/// As `mosquitto_passwd` would write it.
fn password_line(user: &str, password: &str) -> String {
    let (salt, mut hash) = (rand::random::<[u8; 12]>(), [0; 64]);
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA512, HASH_ROUNDS, &salt, password.as_bytes(), &mut hash);
    format!("{user}:$7${HASH_ROUNDS}${}${}\n", BASE64_STANDARD.encode(salt), BASE64_STANDARD.encode(hash))
}

fn mosquitto_settings(address: &Endpoint, fleet: u32) -> String {
    let loopback = address.bare_host().parse().ok().filter(IpAddr::is_loopback);
    let listener = format!("{} {}", address.port, loopback.map(|ip| ip.to_string()).unwrap_or_default());
    format!(
        "listener {}
certfile {BROKER_INSTALL_DIR}/{BROKER_CERTIFICATE_FILE}
keyfile {BROKER_INSTALL_DIR}/broker.key
allow_anonymous false
password_file {BROKER_INSTALL_DIR}/passwords
acl_file {BROKER_INSTALL_DIR}/acl
set_tcp_nodelay true
# A fleet must not get the forecasts that were retained for the one before, since it cannot tell how their sessions ended.
persistence_file feederwide-{fleet}.db
# An order for a host that is away waits here, and should outlast a crash.
autosave_interval 5
# The receipts of a whole fleet wait here for the publisher.
max_queued_messages 100000
# No forecast is this long. A host could otherwise leave 256 MB here, which every publisher would have to read.
max_packet_size 16777216
",
        listener.trim_end()
    )
}
