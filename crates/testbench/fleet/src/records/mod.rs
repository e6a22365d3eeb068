//! From the logbooks of nodes and plants to the record of a run.

mod incarnations;
mod leases;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, ensure};
use feederwide_controller::EventKind;
use feederwide_grid::Case;
use feederwide_model::Offer;
use feederwide_plant::{Mode, Plant, PowerCut, Totals};
use feederwide_record::timing::write_usage;
use feederwide_record::{ChargeRow, Files, Recorder, What};
use feederwide_testnode::logbook::{Disturbance, Entry, Happening};
use flate2::write::GzEncoder;
use incarnations::Incarnation;
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::slice::from_ref;

/// The plant runs on for this long after the last entry, so that the devices finish their ramps.
const SETTLING_S: f64 = 60.0;

/// Logbooks in memory, without the votes that no record needs.
pub struct Logbooks {
    /// By name, and then oldest first.
    incarnations: Vec<Incarnation>,
    cuts: Vec<PowerCut>,
}

impl Logbooks {
    /// Reads all the logbooks in or below these places.
    ///
    /// An incarnation may be there twice, as when a host was collected more than once. The longer copy counts.
    pub fn read(places: &[PathBuf]) -> Result<Self> {
        let files = incarnations::find(places)?.into_par_iter().map(|path| incarnations::read(&path));
        let mut incarnations: Vec<Incarnation> =
            files.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
        ensure!(!incarnations.is_empty(), "there is no logbook in {places:?}");
        incarnations.sort_by_cached_key(|incarnation| {
            (incarnation.name.clone(), incarnation.began_us, std::cmp::Reverse(incarnation.last_us))
        });
        incarnations
            .dedup_by(|later, earlier| later.name == earlier.name && later.began_us == earlier.began_us);
        Ok(Self { incarnations, cuts: Vec::new() })
    }

    /// The same, of a run whose plant had these.
    pub(crate) fn with_power_cuts(self, cuts: Vec<PowerCut>) -> Self {
        Self { cuts, ..self }
    }

    /// Writes them as one small file, which [`read`](Self::read) finds if its name ends in `.jsonl.gz`.
    pub fn pack(&self, out: &Path) -> Result<()> {
        let file = File::create(out).with_context(|| format!("creating {}", out.display()))?;
        let mut packed = BufWriter::new(GzEncoder::new(file, flate2::Compression::default()));
        for entry in self.incarnations.iter().flat_map(|incarnation| &incarnation.entries) {
            serde_json::to_writer(&mut packed, entry)?;
            packed.write_all(b"\n")?;
        }
        packed.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    /// Fails unless they cover exactly the buses of `case`. A record that lacks a host would show promises as
    /// broken that were kept.
    pub fn check_complete(&self, case: &Case) -> Result<()> {
        let logged: BTreeSet<_> =
            self.incarnations.iter().flat_map(|incarnation| incarnation.buses.iter().copied()).collect();
        let known: BTreeSet<_> = case.sites().iter().map(|site| site.bus).collect();
        if let Some(bus) = logged.difference(&known).next() {
            anyhow::bail!("the logbooks are not of this case, which has no bus {bus}");
        }
        let missing: Vec<_> = known.difference(&logged).collect();
        ensure!(missing.is_empty(), "no logbook covers bus {}, nor {} others", missing[0], missing.len() - 1);
        Ok(())
    }

    /// How many hosts kept them, and how many plants. With standbys, only that shows whether one is missing.
    pub fn count(&self) -> (usize, usize) {
        let logbooks = self.incarnations.chunk_by(|a, b| a.name == b.name).map(|own| &own[0]);
        let (others, hosts): (Vec<_>, Vec<_>) = logbooks.partition(|logbook| logbook.buses.is_empty());
        (hosts.len(), others.iter().filter(|logbook| logbook.name.contains("plant")).count())
    }

    /// Writes their record into the folder `out`, with the first forecast at time 0.
    pub fn merge(self, case: &Case, out: &Path) -> Result<Totals> {
        self.merge_around(case, case, out)
    }

    /// The same, if the plant was the `real` network.
    pub(crate) fn merge_around(self, real: &Case, case: &Case, out: &Path) -> Result<Totals> {
        let timed = from_first_forecast(in_order(self.incarnations));
        let (plant, written) = rayon::join(
            || run_plant(Plant::new(real).recorded_as(case).with_power_cuts(self.cuts), case, &timed),
            || write_record(case, &timed, out),
        );
        let end_s = timed
            .iter()
            .rfind(|(_, what)| !matches!(what, Happening::Used(..)))
            .map_or(0.0, |(time_s, _)| time_s + SETTLING_S);
        written
            .and_then(|()| plant.finish_into(out, end_s))
            .with_context(|| format!("writing {}", out.display()))
    }
}

fn from_first_forecast(entries: Vec<Entry>) -> Vec<(f64, Happening)> {
    let is_forecast = |entry: &&Entry| matches!(&entry.what, Happening::Reported(_, event) if event.kind == EventKind::Forecast);
    let origin_us = entries.iter().find(is_forecast).or(entries.last()).map_or(0, |entry| entry.unix_us);
    entries.into_iter().map(|entry| ((entry.unix_us as f64 - origin_us as f64) / 1e6, entry.what)).collect()
}

/// Where no test bench noted what it did, a node that began a new incarnation is taken to have crashed after the last
/// entry of its former one.
fn in_order(incarnations: Vec<Incarnation>) -> Vec<Entry> {
    let is_disturbance = |entry: &Entry| matches!(entry.what, Happening::Disturbed(..));
    let entries = || incarnations.iter().flat_map(|incarnation| &incarnation.entries);
    let has_standbys = entries().any(|entry| matches!(entry.what, Happening::LeaseGained(..)));
    let mut inferred = Vec::new();
    if !has_standbys && !entries().any(is_disturbance) {
        for [former, next] in incarnations.array_windows().filter(|[former, next]| former.name == next.name) {
            let at = |unix_us, what| Entry { unix_us, what: Happening::Disturbed(next.buses.clone(), what) };
            inferred.extend([
                at(former.last_us + 1, Disturbance::Crash),
                at(next.began_us, Disturbance::Restart),
            ]);
        }
    }
    inferred.extend(incarnations.into_iter().flat_map(|incarnation| incarnation.entries));
    inferred.par_sort_by_key(|entry| entry.unix_us);
    if has_standbys {
        inferred = leases::reconcile(inferred);
        inferred.par_sort_by_key(|entry| entry.unix_us);
    }
    inferred
}

fn write_record(case: &Case, timed: &[(f64, Happening)], out: &Path) -> std::io::Result<()> {
    let mut recorder = Recorder::new(case.network(), Files::create(out, case.network())?);
    for &(time_s, ref happening) in timed {
        let (buses, what) = match happening {
            Happening::Reported(bus, event) => (from_ref(bus), What::Report(event.clone())),
            Happening::Steered(bus, device, mode) => (from_ref(bus), mode.observed_at(*device)),
            Happening::Limited(bus, device, session, limits) => {
                (from_ref(bus), What::Limited(*device, *session, *limits))
            }
            Happening::Moved(bus, device, session, to) => {
                (from_ref(bus), What::Moved(*device, *session, *to))
            }
            &Happening::Metered { ref bus, session, device, soc, cost_p, cost_pp } => (
                from_ref(bus),
                What::Metered(ChargeRow { session, device, soc, offer: Offer { cost_p, cost_pp } }),
            ),
            Happening::Disturbed(buses, Disturbance::Crash) => (&buses[..], What::Crash),
            Happening::Disturbed(buses, Disturbance::Restart) => (&buses[..], What::Restart),
            Happening::Disturbed(buses, Disturbance::Pause) => (&buses[..], What::Pause),
            Happening::Disturbed(buses, Disturbance::Resume) => (&buses[..], What::Resume),
            Happening::LeaseGained(buses, host) => (&buses[..], What::LeaseGained(*host)),
            Happening::LeaseEnded(buses, _) => (&buses[..], What::LeaseEnded),
            Happening::Outvoted(session, counts) => {
                for &(bus, votes) in counts {
                    recorder.push(feederwide_record::Entry {
                        time_s,
                        bus,
                        what: What::Outvoted(*session, votes),
                    })?;
                }
                continue;
            }
            Happening::Started { .. } | Happening::Used(..) => continue,
        };
        for &bus in buses {
            recorder.push(feederwide_record::Entry { time_s, bus, what: what.clone() })?;
        }
    }
    recorder.finish()?;
    let samples = timed.iter().filter_map(|(time_s, what)| match *what {
        Happening::Used(host, usage) => Some((*time_s, host, usage)),
        _ => None,
    });
    write_usage(out, samples)
}

/// The conditions of a session begin when its first forecast arrives anywhere.
fn run_plant<'a>(mut plant: Plant<'a>, case: &Case, timed: &[(f64, Happening)]) -> Plant<'a> {
    let (network, mut newest) = (case.network(), Default::default());
    for &(time_s, ref happening) in timed {
        match happening {
            Happening::Reported(bus, event) => {
                if event.session > newest && case.has_session(event.session) {
                    newest = event.session;
                    plant.forecast(time_s, newest);
                }
                let bus = network.bus_index(*bus).filter(|_| event.kind == EventKind::Apply);
                let devices = bus.into_iter().flat_map(|bus| network.devices_at(bus)).zip(&event.setpoints);
                let left_out = devices.filter(|(_, setpoint)| setpoint.is_none());
                left_out.for_each(|(device, _)| plant.steer(time_s, device, Mode::Fallback));
            }
            other => follow(&mut plant, network, time_s, other),
        }
    }
    plant
}

/// Gives `plant` what a device or a stepper has done.
pub(crate) fn follow(plant: &mut Plant, network: &feederwide_grid::Network, time_s: f64, what: &Happening) {
    match *what {
        Happening::Steered(_, device, mode) if let Some(device) = network.device_index(device) => {
            plant.steer(time_s, device, mode)
        }
        Happening::Limited(_, device, _, limits) if let Some(device) = network.device_index(device) => {
            plant.limit(time_s, device, limits)
        }
        Happening::Moved(bus, device, _, to) if let Some(bus) = network.bus_index(bus) => {
            plant.move_stepper(time_s, bus, device, to)
        }
        _ => {}
    }
}
