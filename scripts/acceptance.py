#!/usr/bin/env python3
"""Simulates a region whose sites keep going dark, and prints each figure beside its target.

It exits with 1 if one is missed. A run that is in the folder already is not made again.
docs/study/region.md says what the runs are, and what they cost.
"""

import argparse
import csv
import json
import math
import secrets
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Row = dict[str, Any]

SESSIONS_A_MONTH = 30 * 288
# A group lists its home first, and then the standbys. The others see none of its buses.
CANDIDATES = 4
START_HOURS = {"noon": 11.5, "evening": 18.25}
# The hour, the layout and the faults of each run.
RUNS = {
    "real": ("noon", "real", "outages"),
    "calm": ("noon", "real", None),
    "area-sites": ("noon", "real", "area-sites"),
    "area-devices": ("noon", "real", "area-devices"),
    "real-evening": ("evening", "real", "outages"),
    "slow": ("noon", "slow", "outages"),
    "slow-evening": ("evening", "slow", "outages"),
}


@dataclass
class Run:
    """A case and its record, with what the simulator and `verify` said of that."""

    case: Path
    record: Path
    summary: Row
    verdict: Row


@dataclass
class Figure:
    """A measurement, with the bounds that it must keep."""

    name: str
    value: float
    least: float = -math.inf
    most: float = math.inf

    def is_met(self) -> bool:
        """Whether it keeps them. One that could not be measured does not."""
        return self.least <= self.value <= self.most

    def __str__(self) -> str:
        line = f"  {self.name:<58}{round(self.value, 3):>10g}"
        for word, bound in [("at least", self.least), ("at most", self.most)]:
            if math.isfinite(bound):
                line += f"   {word} {bound:g}: {'met' if self.is_met() else 'MISSED'}"
        return line


def perform(name: str, args: argparse.Namespace) -> Run:
    """Generates, simulates and verifies, as far as that has not been done."""
    hour, layout, faults = RUNS[name]
    case = args.out / f"{args.buses}-{args.trees}-{args.sessions}-{args.seed}-{hour}"
    record, verdict = case / name, case / f"{name}.json"

    def feederwide(*words: object) -> str:
        done = subprocess.run([args.program, *map(str, words)], stdout=subprocess.PIPE, text=True, check=False)
        # A broken promise also gives an exit code, but that is for the table.
        if done.returncode and not done.stdout:
            sys.exit(f"`feederwide {words[0]}` failed")
        return done.stdout

    if not (case / "area-devices.toml").exists():
        size = ["--buses", args.buses, "--trees", args.trees, "--sessions", args.sessions]
        feederwide("generate", case, "--region", *size, "--start", START_HOURS[hour], "--seed", args.seed)
    if not verdict.exists():
        fleet = ["--hosts", case / "hosts.txt", "--failover", "--links", "bursty", "--layout", layout]
        script = ["--faults", case / f"{faults}.toml"] if faults else []
        feederwide("sim", case, "--out", record, *fleet, *script, "--seed", args.seed, "--threads", args.threads)
        verdict.write_text(feederwide("verify", case, record, "--format", "json"))
    return Run(case, record, json.loads((record / "summary.json").read_text()), json.loads(verdict.read_text()))


def percentile(values: Iterable[float | None], percent: int) -> float:
    """By the nearest rank. A time that never came is infinite."""
    ranked = sorted(math.inf if value is None else value for value in values)
    return ranked[math.ceil(len(ranked) * percent / 100) - 1] if ranked else math.nan


def percent_of_reachable(rows: list[Row], count: str) -> float:
    """Of the devices that could be reached in these sessions."""
    return float(100 * sum(row[count] for row in rows) / max(1, sum(row["reachable"] for row in rows)))


def served(name: str, run: Run) -> Iterator[Figure]:
    """The promises and the served share. The largest tree is the first."""
    rows, is_area = run.verdict["served"], name.startswith("area")
    sources = sorted({row["source"] for row in rows})
    trees = [percent_of_reachable([row for row in rows if row["source"] == source], "served") for source in sources]
    yield Figure("broken promises", len(run.verdict["breaches"]), most=0)
    yield Figure("commits whose cost was not judged", sum(row["unjudged"] for row in run.verdict["sessions"]), most=0)
    yield Figure("served, %", percent_of_reachable(rows, "served"), least=95 if is_area else 99)
    yield Figure("served on the worst tree, %", min(trees), least=95 if is_area else 97)
    yield Figure("served by a commit with a mark, %", percent_of_reachable(rows, "served_exposed"))
    yield Figure("buses at risk, over all sessions", sum(row["buses_at_risk"] for row in rows))


def times(name: str, run: Run) -> Iterator[Figure]:
    """From a forecast until the last reachable device had its setpoint."""
    rows = run.verdict["served"]
    largest = [row["last_told_s"] for row in rows if row["source"] == 0 and row["last_told_s"] is not None]
    median_s, p99_s = (45, 55) if RUNS[name][1] == "slow" else (math.inf, math.inf)
    yield Figure("commits of the largest tree: median, s", percentile(largest, 50), most=median_s)
    yield Figure("commits of the largest tree: p99, s", percentile(largest, 99), most=p99_s)
    if name == "calm":
        yield Figure("all sessions: p99, s", percentile((row["last_told_s"] for row in rows), 99), most=10)


def data(run: Run) -> Iterator[Figure]:
    """The simulator has no forecasts on the wire, and no monitoring."""
    hosts, months = run.summary["hosts"], len(run.summary["work_by_session"]) / SESSIONS_A_MONTH
    kinds = ["links_in_bytes", "links_out_bytes", "failover_in_bytes", "failover_out_bytes"]
    each_gb = [sum(host[kind] for kind in kinds) / months / 1e9 for host in hosts]
    yield Figure("GB a machine and month, without forecasts and monitoring", sum(each_gb) / len(hosts), most=5)
    yield Figure("the same for the busiest", max(each_gb))


def privacy(run: Run) -> Iterator[Figure]:
    """A machine sees the buses that it can run."""
    source_of: dict[int, int] = {}
    with (run.case / "buses.csv").open(newline="") as table:
        for row in csv.DictReader(table):
            source_of[int(row["bus"])] = source_of[int(row["parent"])] if row["parent"] else int(row["bus"])
    seen: dict[int, Counter[int]] = {}
    for shard in json.loads((run.record / "allowances.json").read_text())["fault_times"]["shards"]:
        for host in shard["group"][:CANDIDATES]:
            seen.setdefault(host, Counter()).update(source_of[bus] for bus in shard["buses"])
    sizes = Counter(source_of.values())
    whole = sum(any(count == sizes[source] for source, count in own.items()) for own in seen.values())
    yield Figure("machines that see a whole tree", whole, most=0)
    yield Figure("the most buses that one sees", max(own.total() for own in seen.values()))


def cost(run: Run, calm: Run) -> Iterator[Figure]:
    """Against the same hour without faults."""
    for key, name in [("money", "money"), ("curtailed_kwh", "kWh curtailed"), ("outside_s", "s outside the limits")]:
        own, usual = run.summary["bill"][key], calm.summary["bill"][key]
        yield Figure(f"{name}, beyond the {usual:.0f} without faults", own - usual)


def main() -> None:
    """Makes the runs one after the other."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("out", type=Path, help="the folder for the cases and their records")
    parser.add_argument("--program", default="feederwide", help="the program to run")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="a new one unless it is given")
    parser.add_argument("--buses", type=int, default=120_000, help="in all the trees")
    parser.add_argument("--trees", type=int, default=10, help="of uneven size")
    parser.add_argument("--sessions", type=int, default=12, help="in each run")
    parser.add_argument("--threads", type=int, default=0, help="0 for one to a core")
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=list(RUNS), help="those to make")
    args = parser.parse_args()
    print(f"Seed {args.seed}", flush=True)
    calm, missed = perform("calm", args) if "calm" in args.runs else None, 0
    for name in args.runs:
        run = perform(name, args)
        figures = [*served(name, run), *times(name, run)]
        if name == "real":
            figures += [*data(run), *privacy(run)]
        if calm and name != "calm" and RUNS[name][:2] == RUNS["calm"][:2]:
            figures += cost(run, calm)
        print(f"{name}: {len(run.verdict['served'])} tree-sessions", *figures, sep="\n", flush=True)
        missed += sum(not figure.is_met() for figure in figures)
    sys.exit(f"{missed} missed" if missed else 0)


if __name__ == "__main__":
    main()
