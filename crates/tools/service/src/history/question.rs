//! An answer from the archive and the hosts. It names each of them that it lacks.

use super::archive::Archive;
use super::{Account, HOUR_S, Hosts, Row, STEP_S, hour_of, merged};
use anyhow::{Result, ensure};
use feederwide_client::NoHistory;
use feederwide_model::DeviceId;
use feederwide_node::{ACCOUNT_COLUMNS, UNRECORDED};
use feederwide_publish::{Fleet, Memory, Route};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::path::Path;

/// For up to so many devices, hosts are asked for each alone.
const ASKED_ALONE_MAX: usize = 4;

/// A host whose clock is further off has put its rows at other times.
const CLOCK_ERROR_MAX_S: i64 = 60;

/// What is wanted of the history.
pub struct Question {
    /// In seconds since 1970. It is widened to whole steps.
    pub span: Range<i64>,
    /// The archive serves only [`STEP_S`]. Any other must divide an hour.
    pub step_s: i64,
    /// If there are none, all.
    pub devices: BTreeSet<DeviceId>,
}

/// What has been written.
#[derive(Default)]
pub struct Totals {
    /// How many rows.
    pub rows: usize,
    /// The energy that was curtailed, by what set the power.
    pub curtailed_kwh: BTreeMap<String, f64>,
    /// The hosts, devices or archive whose rows are missing, each with the reason.
    pub missing: BTreeMap<String, String>,
}

/// A host, by its name.
#[derive(Default)]
struct Source {
    /// Its place in the fleet, unless it has left that.
    place: Option<usize>,
    /// Whether it can drive one of the devices, or is known to have done so. Any other may have too, before a move.
    is_involved: bool,
    /// Why it is not asked again.
    failure: Option<String>,
    dropped_until_s: i64,
    /// When it first took a forecast of `publish`. Only that shows a lost disk if the archive has not met it.
    met_s: Option<i64>,
}

impl Source {
    /// Why the host has not given all its rows from this time on.
    fn gap_at(&self, unix_s: i64) -> Option<&str> {
        let has_dropped = self.is_involved && unix_s < self.dropped_until_s;
        self.failure
            .as_deref()
            .or(has_dropped.then_some("it has dropped samples of that time, and no archive has them"))
    }
}

/// One answer in the making.
struct Inquiry<'a, H> {
    question: &'a Question,
    hosts: &'a H,
    archive: Option<Archive>,
    sources: BTreeMap<String, Source>,
    /// The hosts that have left the fleet, each with the hour that went with it.
    departed: BTreeMap<String, i64>,
    /// The wanted devices of the fleet, and any others that are named.
    devices: BTreeSet<DeviceId>,
    totals: Totals,
}

impl Question {
    /// Writes the answer as CSV, from any archive in `memory`, and from the hosts for the hours which that lacks.
    /// The `fleet` must have the hosts that are switched out too.
    pub fn answer(&self, fleet: &Fleet, route: &Route, memory: &Path, out: impl Write) -> Result<Totals> {
        self.answer_from(&(fleet, route), memory, out)
    }

    pub(super) fn answer_from(&self, hosts: &impl Hosts, memory: &Path, out: impl Write) -> Result<Totals> {
        let renumberings = hosts.renumberings();
        let stored =
            &Self { span: self.span.clone(), devices: renumberings.with_former(&self.devices), ..*self };
        let (mut totals, mut sources) = (Totals::default(), BTreeMap::<String, Source>::new());
        let archive = Archive::read(memory).unwrap_or_else(|error| {
            totals.missing.insert("the archive".to_owned(), format!("{error:#}"));
            None
        });
        let mut places = archive.as_ref().map(Archive::places).transpose()?.unwrap_or_default();
        let mut departed = archive.as_ref().map(Archive::open_hours).transpose()?.unwrap_or_default();
        let (mut devices, met) = (self.devices.clone(), Memory::read_met(memory));
        for (place, (name, own)) in hosts.list().into_iter().enumerate() {
            departed.remove(name);
            devices.extend(own.iter().filter(|&&device| self.wants(device)));
            sources.insert(
                name.to_owned(),
                Source { place: Some(place), met_s: met.get(name).copied(), ..Source::default() },
            );
            places.extend(own.into_iter().map(|device| (device, name.to_owned())));
        }
        let mut unknown = self.devices.clone();
        for (device, name) in places.into_iter().filter(|&(device, _)| stored.wants(device)) {
            sources.entry(name).or_default().is_involved = true;
            unknown.remove(&device);
        }
        let length_s = hosts.window_s(if stored.filters() == [None] { sources.len() } else { 1 });
        let mut inquiry = Inquiry { question: stored, hosts, archive, sources, departed, devices, totals };

        let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(out);
        table.write_record(["time"].into_iter().chain(ACCOUNT_COLUMNS.split(',')).chain(["host"]))?;
        let whole = self.span.start / self.step_s * self.step_s
            ..(self.span.end + self.step_s - 1) / self.step_s * self.step_s;
        for start_s in (hour_of(whole.start)..whole.end).step_by(length_s as usize) {
            for (row, host) in
                inquiry.gather(start_s.max(whole.start)..(start_s + length_s).min(whole.end))?
            {
                let present = row.renumbered(renumberings);
                if !self.wants(present.as_ref().unwrap_or(&row).device) {
                    continue;
                }
                if present.is_none() {
                    let why = "its earlier rows are of equipment whose new number is not known";
                    inquiry.totals.missing.insert(format!("device {}", row.device), why.to_owned());
                }
                let row = present.unwrap_or(row);
                table.serialize((jiff::Timestamp::from_second(row.unix_s)?.to_string(), &row, &host))?;
                if row.why == UNRECORDED {
                    inquiry.totals.missing.insert(
                        host,
                        "it was down for some of that time, or its disk has lost those samples or did not take them".to_owned(),
                    );
                }
                *inquiry.totals.curtailed_kwh.entry(row.why).or_default() +=
                    row.curtailed_kwh.unwrap_or_default();
                inquiry.totals.rows += 1;
                unknown.remove(&row.device);
            }
        }
        table.flush()?;

        let (mut totals, why) =
            (inquiry.totals, "neither the roster, the hosts nor the archive has such a device");
        ensure!(unknown.is_empty() || unknown != self.devices || !totals.missing.is_empty(), why);
        totals.missing.extend(unknown.iter().map(|device| (format!("device {device}"), why.to_owned())));
        Ok(totals)
    }

    fn wants(&self, device: DeviceId) -> bool {
        self.devices.is_empty() || self.devices.contains(&device)
    }

    /// The device of each request to a host.
    fn filters(&self) -> Vec<Option<DeviceId>> {
        let are_few = (1..=ASKED_ALONE_MAX).contains(&self.devices.len());
        if are_few { self.devices.iter().copied().map(Some).collect() } else { vec![None] }
    }
}

impl<H: Hosts> Inquiry<'_, H> {
    /// The rows of a `span` in their order, each with its host.
    fn gather(&mut self, span: Range<i64>) -> Result<Vec<(Row, String)>> {
        // Only whole hours can be compared with the archive's.
        let hours = hour_of(span.start)..hour_of(span.end + HOUR_S - 1);
        let mut live = self.ask(if self.archive.is_some() { &hours } else { &span })?;
        let mut rows = Vec::new();
        for (name, source) in &self.sources {
            let live = live.remove(name).unwrap_or_default();
            for hour_s in hours.clone().step_by(HOUR_S as usize) {
                let mut own =
                    Vec::from_iter(live.iter().filter(|row| hour_of(row.unix_s) == hour_s).cloned());
                let mut gap = source.gap_at(hour_s.max(span.start));
                if let Some(archive) = self.archive.as_ref().filter(|_| self.question.step_s != STEP_S) {
                    let mut kept = if source.is_involved { archive.hour(name, hour_s)? } else { Vec::new() };
                    kept.retain(|row| self.question.wants(row.device));
                    let seconds = |rows: &[Row]| {
                        let steps = span.start / STEP_S..=(span.end - 1) / STEP_S;
                        let asked = rows.iter().filter(|row| steps.contains(&(row.unix_s / STEP_S)));
                        asked.filter_map(|row| row.seconds.map(u64::from)).sum::<u64>()
                    };
                    let is_short = seconds(&own) < seconds(&kept);
                    let step_s = self.question.step_s;
                    let lost = kept.into_iter().filter(|row| row.why == UNRECORDED);
                    let lost = lost.flat_map(|row| {
                        let steps =
                            (row.unix_s / step_s * step_s..row.unix_s + STEP_S).step_by(step_s as usize);
                        steps.map(move |unix_s| Row { unix_s, ..row.clone() })
                    });
                    own = merged(own.into_iter().chain(lost));
                    gap = gap
                        .or(is_short.then_some("only the archive has some of that time, in steps of 900 s"));
                } else if let Some(archive) = &self.archive {
                    if gap.is_some() && archive.has_hour(name, hour_s)? {
                        gap = None;
                    }
                    if source.is_involved || !own.is_empty() {
                        let all = archive.hour(name, hour_s)?.into_iter().chain(own);
                        own = merged(all.filter(|row| self.question.wants(row.device)));
                        archive.drop_copies(name, hour_s, &mut own)?;
                    }
                }
                self.totals.missing.extend(gap.map(|why| (name.clone(), why.to_owned())));
                rows.extend(
                    own.into_iter().filter(|row| span.contains(&row.unix_s)).map(|row| (row, name.clone())),
                );
            }
        }
        // Only one host drives a device at a time, so none can have lost anything of a step that is accounted for.
        let mut seconds = BTreeMap::<_, i64>::new();
        for (row, _) in &rows {
            *seconds.entry((row.unix_s, row.device)).or_default() += i64::from(row.seconds.unwrap_or(0));
        }
        let step_s = self.question.step_s;
        let is_short = |unix_s, device| seconds.get(&(unix_s, device)).is_none_or(|&own| own < step_s);
        rows.retain(|(row, _)| row.why != UNRECORDED || is_short(row.unix_s, row.device));
        for (name, &hour_s) in &self.departed {
            let lost = hour_s.max(span.start)..(hour_s + HOUR_S).min(span.end).min(self.hosts.now_s());
            let mut steps = lost.step_by(step_s as usize);
            if steps.any(|unix_s| self.devices.iter().any(|&device| is_short(unix_s, device))) {
                let why = "it has left the fleet, and its last hour was not archived";
                self.totals.missing.insert(name.clone(), why.to_owned());
            }
        }
        rows.sort_by_key(|(row, _)| (row.unix_s, row.device, row.session));
        Ok(rows)
    }

    /// The wanted rows of each host whose account of this `span` the archive does not have in full.
    fn ask(&mut self, span: &Range<i64>) -> Result<BTreeMap<String, Vec<Row>>> {
        let mut all = BTreeMap::<String, Vec<Row>>::new();
        for device in self.question.filters() {
            let mut asked = Vec::new();
            for (name, source) in &mut self.sources {
                let closed = self.archive.as_ref().map(|archive| archive.closed(name)).transpose()?.flatten();
                let is_closed = self.question.step_s == STEP_S
                    && closed.is_some_and(|closed| closed.start <= span.start && span.end <= closed.end);
                let place = source.place.filter(|_| source.failure.is_none() && !is_closed);
                asked.extend(place.map(|place| (place, name, source)));
            }
            let (places, asked_s) =
                (Vec::from_iter(asked.iter().map(|&(place, ..)| place)), self.hosts.now_s());
            let answers = self.hosts.fetch(&places, span, self.question.step_s, device)?;
            let right_s = asked_s - CLOCK_ERROR_MAX_S..=self.hosts.now_s() + CLOCK_ERROR_MAX_S;
            for ((place, name, source), answer) in asked.into_iter().zip(answers) {
                match answer {
                    Ok(Account { mut rows, now_s, dropped_until_s, begun_s }) => {
                        let step_s = self.question.step_s;
                        let archived = self.archive.as_ref().map(|archive| archive.has_met(name, begun_s));
                        let has_met = archived.transpose()? == Some(true);
                        let lost = match (&self.archive, source.met_s) {
                            (Some(archive), _) if has_met => {
                                archive.lost_rows(self.hosts, place, name, begun_s, span, step_s)?
                            }
                            // By this clock, its file is no older than that.
                            (_, Some(met_s)) if met_s + 1 < begun_s - now_s + asked_s => {
                                let since_s = span.start.max(met_s / step_s * step_s);
                                self.hosts.unrecorded(place, since_s..span.end.min(begun_s), step_s)
                            }
                            _ => Vec::new(),
                        };
                        rows.extend(
                            lost.into_iter().filter(|row| device.is_none_or(|own| own == row.device)),
                        );
                        source.dropped_until_s = dropped_until_s;
                        let wanted = rows.into_iter().filter(|row| self.question.wants(row.device));
                        all.entry(name.clone()).or_default().extend(wanted);
                        if !right_s.contains(&now_s) {
                            let why = format!("its clock is {:+} s from this one", now_s - asked_s);
                            self.totals.missing.insert(name.clone(), why);
                        }
                    }
                    Err(error) if error.is::<NoHistory>() && !source.is_involved => source.place = None,
                    Err(error) => source.failure = Some(error.root_cause().to_string()),
                }
            }
        }
        Ok(all)
    }
}
