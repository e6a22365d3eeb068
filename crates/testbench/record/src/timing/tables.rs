//! The tables that sum up where the time of some sessions went.

use super::TimingRow;
use feederwide_grid::statistics::percentile;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display};

/// A table of text. It is shown as Markdown.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Table {
    /// The heads of the columns. The first says what the table is about.
    pub head: Vec<String>,
    /// The cells.
    pub rows: Vec<Vec<String>>,
    /// What follows it, such as how its figures are counted.
    pub note: &'static str,
}

impl Table {
    fn new<const N: usize>(
        head: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
        note: &'static str,
    ) -> Self {
        Self { head: head.map(str::to_owned).into(), rows: rows.into_iter().map(Vec::from).collect(), note }
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for row in [&self.head, &vec!["---".to_owned(); self.head.len()]].into_iter().chain(&self.rows) {
            writeln!(
                f,
                "| {} |",
                Vec::from_iter(row.iter().map(|cell| cell.replace('|', "\\|"))).join(" | ")
            )?;
        }
        if self.note.is_empty() { Ok(()) } else { writeln!(f, "\n{}", self.note) }
    }
}

type Column = fn(&TimingRow) -> Option<f64>;

/// Those that have anything to say of these sessions.
pub fn tables(rows: &[TimingRow]) -> Vec<Table> {
    let commits = &Vec::from_iter(rows.iter().filter(|row| row.decided_s.is_some()));
    let all = [trees(rows), phases(commits), waits(commits), work(commits), causes(commits), failures(rows)];
    all.into_iter().filter(|table| !table.rows.is_empty()).collect()
}

fn trees(rows: &[TimingRow]) -> Table {
    let mut by_size = BTreeMap::<_, Vec<_>>::new();
    rows.iter()
        .for_each(|row| by_size.entry((std::cmp::Reverse(row.buses), row.source)).or_default().push(row));
    let each = by_size.values().map(|own| {
        (format!("{}: {} buses, {} hosts", own[0].source, own[0].buses, own[0].hosts), own.clone())
    });
    let all = (by_size.len() > 1).then(|| ("all".to_owned(), rows.iter().collect()));
    let line = |(name, own): (String, Vec<&TimingRow>)| {
        let commits = &Vec::from_iter(own.iter().copied().filter(|row| row.decided_s.is_some()));
        let [served, reachable] = own.iter().fold([0, 0], |[a, b], row| [a + row.served, b + row.reachable]);
        let told: Column = |row| (row.reachable > 0).then_some(row.told_999_s.unwrap_or(f64::INFINITY));
        let typical_and_worst = |column| format!("{}; {}", at(commits, column, 50), at(commits, column, 99));
        [
            name,
            format!("{} of {}", commits.len(), own.len()),
            (10_000 * served)
                .checked_div(reachable)
                .map_or("-".into(), |parts| format!("{:.2}", parts as f64 / 100.0)),
            at(&own, |row| Some(row.limit_s), 50),
            typical_and_worst(|row| row.decided_s),
            typical_and_worst(told),
            at(
                commits,
                |row| Some(row.told_999_s.unwrap_or(f64::INFINITY) / Some(row.limit_s).filter(|s| *s > 0.0)?),
                50,
            ),
            format!(
                "{}; {}",
                at(&own, |row| row.mean_votes, 50),
                whole(&own, |row| row.most_votes.map(f64::from), 100)
            ),
            whole(commits, |row| Some(row.marks as f64), 50),
            whole(commits, |row| Some(row.absent_hosts? as f64), 100),
        ]
    };
    let head = [
        "the tree of source",
        "commits",
        "served, %",
        "the limit, s",
        "decided, s: median; p99",
        "99.9% told, s: median; p99",
        "that median, in limits",
        "a bus's votes: mean; most",
        "marks",
        "absent hosts: most",
    ];
    let note = "The limit is the least delay of a slow link, times the most such links on one path through the tree: every setpoint \
        depends on every forecast, so news must cross it once. Times are of commits, and *told* is of their reachable devices.";
    Table::new(head, each.chain(all).map(line), note)
}

fn phases(commits: &[&TimingRow]) -> Table {
    let phases: [(&str, [Column; 3]); 5] = [
        (
            "have the forecast",
            [|row| row.forecast_half_s, |row| row.forecast_90_s, |row| row.forecast_last_s],
        ),
        (
            "have voted once",
            [|row| row.first_vote_half_s, |row| row.first_vote_90_s, |row| row.first_vote_last_s],
        ),
        (
            "have cast the vote that counts",
            [|row| row.vote_half_s, |row| row.vote_90_s, |row| row.vote_last_s],
        ),
        (
            "have released for the commit",
            [|row| row.release_half_s, |row| row.release_90_s, |row| row.release_last_s],
        ),
        ("have applied", [|row| row.apply_half_s, |row| row.apply_90_s, |row| row.apply_last_s]),
    ];
    let line = |(name, [half, most, last]): (&str, [Column; 3])| {
        [
            name.into(),
            at(commits, half, 50),
            at(commits, most, 50),
            at(commits, last, 50),
            at(commits, last, 99),
        ]
    };
    let head = [
        "seconds from the forecast, in the median commit",
        "half of the hosts",
        "90%",
        "the last",
        "the last, at the p99",
    ];
    let note =
        "A bus counts if it got so far by the deadline, or within twice the time that the decision took.";
    Table::new(head, phases.map(line).into_iter().filter(|_| !commits.is_empty()), note)
}

fn waits(commits: &[&TimingRow]) -> Table {
    let parts: [(&str, Column); 6] = [
        ("waiting for the forecast", |row| row.for_forecast_percent),
        ("solving with its neighbours, until its vote", |row| row.for_solving_percent),
        ("waiting for the other votes", |row| row.for_votes_percent),
        ("waiting for the commit to come", |row| row.for_commit_percent),
        ("waiting for devices and neighbours to release", |row| row.for_changeover_percent),
        ("done", |row| {
            let until_vote = row.for_forecast_percent? + row.for_solving_percent?;
            Some(
                (100.0
                    - until_vote
                    - row.for_votes_percent?
                    - row.for_commit_percent?
                    - row.for_changeover_percent?)
                    .max(0.0),
            )
        }),
    ];
    shares("until 90% had applied, the average host was", commits, &parts, "")
}

fn work(commits: &[&TimingRow]) -> Table {
    let parts: [(&str, Column); 5] = [
        ("computing", |row| row.computing_percent),
        ("in the kernel, which includes sending", |row| row.kernel_percent),
        ("on disk", |row| row.disk_percent),
        ("queueing for a core", |row| row.queueing_percent),
        ("waiting", |row| {
            Some(
                (100.0
                    - row.computing_percent?
                    - row.kernel_percent?
                    - row.disk_percent?
                    - row.queueing_percent?)
                    .max(0.0),
            )
        }),
    ];
    let note = "Each node measures its own process. Its store has a thread of its own, so the disk can overlap the rest.";
    shares("in that time, its process was", commits, &parts, note)
}

fn shares(title: &str, commits: &[&TimingRow], parts: &[(&str, Column)], note: &'static str) -> Table {
    let known = parts.iter().filter(|(_, column)| commits.iter().any(|row| column(row).is_some()));
    let line = |&(name, column): &(&str, Column)| {
        [name.into(), at(commits, column, 50), at(commits, column, 0), at(commits, column, 100)]
    };
    Table::new([title, "% in the median commit", "least", "most"], known.map(line), note)
}

fn causes(commits: &[&TimingRow]) -> Table {
    let mut lost_s = BTreeMap::<_, Vec<f64>>::new();
    for row in commits {
        if let Some((cause, own_s)) = row.late_voter_cause.zip(row.late_voter_lost_s) {
            lost_s.entry(format!("before the decision: {cause}")).or_default().push(own_s);
        }
        if let Some((cause, (most_s, last_s))) = row.last_bus_cause.zip(row.apply_90_s.zip(row.apply_last_s))
        {
            lost_s.entry(format!("the last to apply: {cause}")).or_default().push(last_s - most_s);
        }
    }
    let line = |(cause, all_s): (String, Vec<f64>)| {
        let [median, most] = [50, 100].map(|percent| figure(percentile(all_s.iter().copied(), percent)));
        [cause, all_s.len().to_string(), median, most]
    };
    let note = "Before the decision, this is the longest step in the chain of votes that came last. For the last to apply, it is the tail after 90% had.";
    Table::new(
        ["why the last were last", "commits", "seconds lost: median", "most"],
        lost_s.into_iter().map(line),
        note,
    )
}

fn failures(rows: &[TimingRow]) -> Table {
    let line = |row: &TimingRow| {
        let why = row.failure.clone().unwrap_or_else(|| "no bus reported on it".into());
        [format!("session {} of source {}", row.session, row.source), row.reachable.to_string(), why]
    };
    Table::new(
        ["not committed", "reachable devices", "why"],
        rows.iter().filter(|row| row.decided_s.is_none()).map(line),
        "",
    )
}

fn of(rows: &[&TimingRow], column: Column, percent: usize) -> Option<f64> {
    let values = Vec::from_iter(rows.iter().filter_map(|row| column(row)));
    (!values.is_empty()).then(|| percentile(values, percent))
}

fn at(rows: &[&TimingRow], column: Column, percent: usize) -> String {
    of(rows, column, percent).map_or("-".into(), figure)
}

fn whole(rows: &[&TimingRow], column: Column, percent: usize) -> String {
    of(rows, column, percent).map_or("-".into(), |count| count.to_string())
}

fn figure(value: f64) -> String {
    match value {
        f64::INFINITY => "never".into(),
        ..1.0 => format!("{value:.2}"),
        _ => format!("{value:.1}"),
    }
}
