//! A run that leaves a record. Without weather, each stretch is written, and put through the plant, while the hosts run the next.

use crate::log::{Entry, HostEvent};
use crate::observer::Observer;
use crate::parts::{Part, Parts};
use crate::run::{LONGEST_STRETCH, Run, Stretch};
use crate::steering::Steering;
use crate::{Error, Meters, Options, Summary, Viewer};
use feederwide_grid::Case;
use feederwide_grid::progress::Progress;
use feederwide_model::{BusId, Instant, METER_INTERVAL};
use feederwide_plant::{Course, Excursion, Plant, Weather, write_scores};
use feederwide_record::{Files, Record, Sink};
use std::borrow::Cow;
use std::path::Path;
use std::{fs, io};

/// Runs `case`, and writes its record, `excursions.csv`, `summary.json` and any `faults.toml` into `folder`.
///
/// `progress` is told the share of the sessions' virtual time that has passed. A cancelled run leaves an incomplete record.
pub fn record(case: &Case, options: &Options, folder: &Path, progress: Progress) -> Result<Summary, Error> {
    record_in_view(case, options, folder, progress, None)
}

/// Does as [`record`] does, and shows the running machines to `viewer`. That does not change the record.
pub fn record_in_view(
    case: &Case,
    options: &Options,
    folder: &Path,
    progress: Progress,
    mut viewer: Option<Viewer>,
) -> Result<Summary, Error> {
    let mut files = open_record(case, options, folder)?;
    let (mut summary, mut course) = (Summary::default(), Course::begin(folder)?);
    for part in Parts::new(case, options, viewer.is_some())?.iter() {
        let [before, own] =
            [part.buses.start, part.buses.len()].map(|buses| buses as f64 / case.sites().len() as f64);
        let progress = |share| progress(before + own * share);
        let own = record_part(&part, &mut files, &mut course, folder, &progress, &mut viewer)?;
        part.add_to(&mut summary, own);
    }
    summary.plant = course.write_into(folder)?;
    Ok(close_record(&summary, options, folder).map(|()| summary)?)
}

/// Adds what its plant went through to `course`, and not to its summary.
fn record_part(
    part: &Part,
    files: &mut Files,
    course: &mut Course,
    folder: &Path,
    progress: Progress,
    viewer: &mut Option<Viewer>,
) -> Result<Summary, Error> {
    let (case, options) = (&*part.case, &part.options);
    let mut observer = Observer::new(case, options, files)?;
    observer.numbers.clone_from(&part.numbers);
    let mut run = Run::boot(case, options, viewer)?;
    let true_case = options.true_case(case);
    let real_case = options.weather.map(|_| Weather::real_case(&true_case, options.seed));
    let real_case = real_case.as_ref().unwrap_or(&true_case);
    let mut plant = Plant::new(real_case).with_power_cuts(options.power_cuts(case)?);
    if options.weather.is_none() {
        plant = plant.recorded_as(case);
    }
    let mut weather = options.weather.map(|sky| Weather::new(real_case, sky, options.seed));
    let step = if weather.is_some() { Weather::STEP } else { step_of(&run) };
    let span = options.period * case.sessions().len() as u32;
    let (mut unwritten, mut steering) = (None, Steering::new(case.network()));
    loop {
        if let Some(weather) = &mut weather {
            // Readings close the loop, so here the plant cannot lag behind the hosts.
            if let Some(Stretch { log, .. }) = unwritten.take() {
                steer(case, log, &mut steering, &mut plant, &mut observer)?;
            }
            if let Some(session) = run.due_session() {
                *run.posed.to_mut().conditions_mut(session) = weather.forecast(session);
            }
            weather.step(run.now().as_secs_f64(), run.due_session(), &mut plant);
            if run.sensors.is_none() && options.meters == Meters::Plant && case.network().has_curves() {
                run.measure(&plant.readings());
            }
        }
        if let Some(stretch) = unwritten.take_if(|_| run.sensors.is_some()) {
            play(case, stretch, &mut steering, &mut plant, &mut observer)?;
        }
        run.sense(&mut plant);
        let mut written = Ok(());
        unwritten = rayon::in_place_scope(|scope| {
            if let Some(stretch) = unwritten {
                let (steering, plant, observer, written) =
                    (&mut steering, &mut plant, &mut observer, &mut written);
                scope.spawn(move |_| *written = play(case, stretch, steering, plant, observer));
            }
            run.next_stretch(step, viewer)
        });
        written?;
        progress((run.now() - Instant::default()).div_duration_f64(span).min(1.0))?;
        if unwritten.is_none() {
            break;
        }
    }
    let comparison = weather.as_ref().map(Weather::scores).unwrap_or_default();
    if !comparison.is_empty() {
        write_scores(folder, &comparison)?;
    }
    course.add(plant, run.now().as_secs_f64())?;
    write_issued(&run, folder)?;
    Ok(Summary { comparison, findings: findings(&mut run), ..observer.finish(&run)?.1 })
}

/// Runs `case` with the plant and without weather, and keeps the record in memory.
pub(crate) fn record_in_memory(case: &Case, options: &Options) -> Result<(Record, Summary), Error> {
    let mut observer = Observer::new(case, options, Record::default())?;
    let true_case = options.true_case(case);
    let mut plant = Plant::new(&true_case).recorded_as(case).with_power_cuts(options.power_cuts(case)?);
    let (mut run, mut steering) = (Run::boot(case, options, &mut None)?, Steering::new(case.network()));
    while let Some(stretch) = run.next_stretch(step_of(&run), &mut None) {
        play(case, stretch, &mut steering, &mut plant, &mut observer)?;
        run.sense(&mut plant);
    }
    let all = plant.finish(run.now().as_secs_f64());
    let excursions = plant.unexplained().unwrap_or(all).iter().filter_map(Excursion::applied).collect();
    let (record, summary) = observer.finish(&run)?;
    Ok((Record { excursions, ..record }, Summary { findings: findings(&mut run), ..summary }))
}

fn step_of(run: &Run) -> std::time::Duration {
    if run.sensors.is_some() { METER_INTERVAL } else { LONGEST_STRETCH }
}

fn findings(run: &mut Run) -> Vec<(BusId, String)> {
    let statuses = if run.sensors.is_some() { run.statuses() } else { Vec::new() };
    statuses.iter().flat_map(|status| status.findings().map(|text| (status.bus, text))).collect()
}

/// Puts a stretch through a plant whose forecasts come true.
fn play(
    case: &Case,
    Stretch { from, begins, log }: Stretch,
    steering: &mut Steering,
    plant: &mut Plant,
    observer: &mut Observer<impl Sink>,
) -> io::Result<()> {
    begins.into_iter().for_each(|session| plant.forecast(from.as_secs_f64(), session));
    steer(case, log, steering, plant, observer)
}

fn steer(
    case: &Case,
    log: Vec<Entry>,
    steering: &mut Steering,
    plant: &mut Plant,
    observer: &mut Observer<impl Sink>,
) -> io::Result<()> {
    log.into_iter().try_for_each(|entry| {
        let time_s = entry.at.as_secs_f64();
        steering
            .modes(&entry, case.network())
            .into_iter()
            .for_each(|(device, mode)| plant.steer(time_s, device, mode));
        match entry.what {
            HostEvent::Shed(device, shed_mw) => plant.shed(time_s, device, shed_mw),
            HostEvent::Bound(device, bound_mw) => plant.bound(time_s, device, bound_mw),
            HostEvent::Limited(device, _, limits) => plant.limit(time_s, device, limits),
            HostEvent::Moved(stepper, _, position) => {
                plant.move_stepper(time_s, entry.bus, stepper, position)
            }
            _ => {}
        }
        observer.see(entry)
    })
}

/// Writes all that is known before a run.
pub(crate) fn open_record(case: &Case, options: &Options, folder: &Path) -> Result<Files, Error> {
    let files = Files::create(folder, case.network())?;
    options.write_into(case, folder)?;
    Ok(files)
}

/// Writes the forecasts of a run, if they were not the case's own.
pub(crate) fn write_issued(run: &Run, folder: &Path) -> io::Result<()> {
    let Cow::Owned(posed) = &run.posed else { return Ok(()) };
    posed.write_forecast(folder, feederwide_record::ISSUED)
}

/// Writes the rest of what is known only afterwards.
pub(crate) fn close_record(summary: &Summary, options: &Options, folder: &Path) -> io::Result<()> {
    summary.allowances(options).write(folder)?;
    fs::write(folder.join(feederwide_record::SUMMARY), serde_json::to_string_pretty(summary)?)
}
