//! The settings that a test bench adds to a bundle's `node.toml`.

use crate::plant::PlantConfig;
use feederwide_channel::{LinkLayout, Profile};
use feederwide_node::{Bundle, BundleError, CONFIG_FILE, files};
use serde::{Deserialize, Serialize};
use std::error::Error;
use std::path::{Path, PathBuf};
use toml_edit::{Array, DocumentMut, Table, value};

/// The settings that only `feederwide node` accepts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BenchConfig {
    /// Where to keep a logbook, if anywhere. A relative path starts at the bundle's folder.
    // This and `plant` gain a record of real nodes that `verify` can judge. That has no measured figure. Off since such
    // a node drives no real device, and `feederwided` refuses its bundle. Turn them on only for a test bench. See
    // journal/layout.md and journal/daemon.md, "The record must survive the fault".
    pub record_dir: Option<PathBuf>,
    /// The simulated devices, if the node drives any.
    pub plant: Option<PlantConfig>,
    /// Loss and delay to add to every link.
    // Gains slow links on a fast network: with it, warm sessions on 20 to 300 machines were within 1 s of the
    // simulator's. Off since the node then drops and delays its own datagrams. Turn it on only for a test bench. See
    // journal/many-machines.md.
    pub emulation: Option<EmulationConfig>,
    /// Whether it speaks only [the last release's wire versions](feederwide_controller::WireVersions::LAST_RELEASE).
    // Gains a test of an upgrade with one build. That has no measured figure. Off since its tree then does without the
    // newest features. Turn it on only for a test bench. See journal/formats.md.
    pub last_release: bool,
}

/// Loss and delay to add to the links.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulationConfig {
    /// The link profile.
    pub profile: Profile,
    /// Whether links between two controllers of one node have it too.
    #[serde(default)]
    pub layout: LinkLayout,
    /// The seed of its losses and delays.
    pub seed: u64,
    /// The real network has the profile's loss, and up to this much delay. Only longer delays are then added.
    // Gains spells of congestion on a network that can only be given a steady delay. That has no measured figure. Off
    // since most test networks are fast and lose nothing. Set it if yours has been slowed. See journal/many-machines.md.
    pub real_delay_ms: Option<u16>,
}

impl EmulationConfig {
    /// For a network that neither loses nor delays anything itself.
    pub fn new(profile: Profile, layout: LinkLayout, seed: u64) -> Self {
        Self { profile, layout, seed, real_delay_ms: None }
    }
}

impl BenchConfig {
    /// Reads the bundle in `dir`, and these settings apart from the daemon's.
    pub fn read(dir: &Path) -> Result<(Bundle, Self), BundleError> {
        let path = dir.join(CONFIG_FILE);
        let text = files::read_text(&path)?;
        let (config, rest) = Self::split(&text).map_err(|error| BundleError::new(path, error))?;
        Ok((Bundle::with_settings(dir, &rest)?, config))
    }

    /// Adds these settings to the bundle in `dir`.
    pub fn add_to(&self, dir: &Path) -> Result<(), BundleError> {
        let path = dir.join(CONFIG_FILE);
        let text = self.join(&files::read_text(&path)?).map_err(|error| BundleError::new(&path, error))?;
        files::write_text(&path, &text, files::PUBLIC)
    }

    /// These settings, and the text without them. The daemon's own driver is then the one that drives nothing.
    fn split(text: &str) -> Result<(Self, String), Box<dyn Error>> {
        #[derive(Deserialize)]
        struct Settings {
            record_dir: Option<PathBuf>,
            emulation: Option<EmulationConfig>,
            #[serde(default)]
            last_release: bool,
            devices: Option<toml::Table>,
        }
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields, tag = "driver", rename_all = "snake_case")]
        enum Driver {
            Plant(PlantConfig),
        }
        let Settings { record_dir, emulation, last_release, devices } = toml::from_str(text)?;
        let mut rest: DocumentMut = text.parse()?;
        rest.remove("record_dir");
        rest.remove("emulation");
        rest.remove("last_release");
        let mut plant = None;
        if let Some(devices) = devices.filter(|devices| devices.get("driver") == Some(&"plant".into())) {
            let Driver::Plant(config) = devices.try_into()?;
            plant = Some(config);
            rest["devices"] = Table::from_iter([("driver", "advisory")]).into();
        }
        Ok((Self { record_dir, plant, emulation, last_release }, rest.to_string()))
    }

    fn join(&self, text: &str) -> Result<String, Box<dyn Error>> {
        let mut settings: DocumentMut = text.parse()?;
        if let Some(dir) = &self.record_dir {
            settings["record_dir"] = value(dir.display().to_string());
        }
        if self.last_release {
            settings["last_release"] = value(true);
        }
        if let Some(PlantConfig { address, revert_s, elsewhere, host }) = &self.plant {
            let devices = &mut settings["devices"];
            devices["driver"] = value("plant");
            devices["address"] = value(address);
            devices["revert_s"] = value(i64::from(*revert_s));
            devices["host"] = value(i64::from(host.0));
            for (address, buses) in elsewhere {
                devices["elsewhere"][address] = value(Array::from_iter(buses.iter().map(|bus| bus.0 as i64)));
            }
        }
        let emulation = self.emulation.map(|emulation| toml::to_string(&emulation)).transpose()?;
        Ok(emulation
            .map_or(settings.to_string(), |emulation| format!("{settings}\n[emulation]\n{emulation}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "version = 3\n\n[devices]\ndriver = \"advisory\"\n";

    #[test]
    fn what_is_added_can_be_taken_out_again() {
        let elsewhere = [("elm:8400".into(), vec![feederwide_model::BusId(3)])].into();
        let config = BenchConfig {
            last_release: true,
            record_dir: Some("record".into()),
            plant: Some(PlantConfig {
                address: "ash:8400".into(),
                revert_s: 40,
                elsewhere,
                host: feederwide_model::HostId(2),
            }),
            emulation: Some(EmulationConfig {
                profile: Profile::Field,
                layout: LinkLayout::Real,
                seed: 7,
                real_delay_ms: Some(70),
            }),
        };
        for config in [config, BenchConfig::default()] {
            let (read, rest) = BenchConfig::split(&config.join(PLAIN).unwrap()).unwrap();
            assert_eq!((read, rest.as_str()), (config, PLAIN));
        }
    }

    #[test]
    fn an_unknown_key_among_them_is_refused() {
        for text in [
            "devices = { driver = 'plant', address = '127.0.0.1:1', novelty = 1 }",
            "emulation = { profile = 'lan', seed = 1, novelty = 1 }",
        ] {
            assert!(BenchConfig::split(text).unwrap_err().to_string().contains("unknown field `novelty`"));
        }
    }
}
