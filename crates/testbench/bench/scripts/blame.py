"""Counts how often the reason for a failed session blames a limit rightly. `solve` says which sessions are infeasible.

    scripts/python crates/testbench/bench/scripts/blame.py OUT FIRST_SEED SEEDS PROGRAM [PROGRAM ...]

The first program makes and solves the cases, and each one simulates them. OUT/sessions.csv has every failed session.
"""

import itertools
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd

QUIRKS = ["narrow", "nested", "mixed", "few", "bands", "fixedpf"]
# For each kind of trial: the buses, the depth, further quirks, and the seconds that are added to each hop.
TRIALS = {
    "edge": (60, 15, "justfits,infeasible", 0),
    "spoiled": (60, 15, "cloud", 0),
    "slow": (60, 20, "swings,justfits,infeasible", 0.5),
    "slower": (60, 20, "swings,jumps,justfits", 1),
    "slowest": (40, 12, "swings,cloud,justfits", 2),
}
LIMITS = {"v_min": "voltage.*below its limit", "v_max": "voltage.*above its limit", "i_max": "current.*above its limit"}


def run(*command):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True).stdout


def spoil(case, seed):
    """Overloads three sessions, up to voltage collapse, or turns their loads into generation."""
    forecast = pd.read_csv(case / "forecast.csv", dtype={"device": "Int64", "connection": str})
    factors = {2: 3, 4: 8, 6: 30} if seed % 2 else {2: -4, 4: -10, 6: 5}
    factor = forecast["session"].map(factors).fillna(1).where(forecast["device"].isna(), 1)
    forecast[["p_kw", "q_kvar"]] = forecast[["p_kw", "q_kvar"]].mul(factor, axis="index")
    forecast.to_csv(case / "forecast.csv", index=False)


def named_limit(reason):
    return next((name for name, words in LIMITS.items() if re.search(words, reason or "")), None)


def trial(out, programs, name, feeder, seed):
    buses, depth, quirks, delay_s = TRIALS[name]
    case = out / f"{name}-{feeder}-{seed}"
    if not (case / "solved.json").exists():
        shape = ["--buses", buses, "--depth", depth, "--with", f"{QUIRKS[seed % len(QUIRKS)]},{quirks}"]
        run(programs[0], "generate", case, *shape, "--sessions", 6, "--seed", seed, *["--unbalanced"] * (feeder == "unbalanced"))
        if name == "spoiled":
            spoil(case, seed)
        (case / "solved.json").write_text(run(programs[0], "solve", case, "--format", "json") or "[]")
    solved = {row["session"]: row for row in json.loads((case / "solved.json").read_text())}
    faults = case / "faults.toml"
    faults.write_text(f'[[fault]]\nwho = "all"\nfor_s = 290\ndo = {{ kind = "delay", by_s = {delay_s}, jitter_s = 0 }}\n')
    rows = []
    for program in programs:
        run(program, "sim", case, "--out", case / "record", "--faults", faults, "--seed", seed, "--threads", 1)
        events = pd.read_csv(case / "record/events.csv").query("event == 'failed'")
        for session, reason in events.groupby("session")["reason"].agg(lambda reasons: reasons.mode()[0]).items():
            if session in solved:
                truth = solved[session]
                kind = "infeasible" if not truth["feasible"] else "feasible" if truth["exact"] else "inexact"
                facts = {"kind": kind, "solve": truth["reason"], "reason": reason}
                rows.append({"program": program, "feeder": feeder, "case": case.name, "session": session} | facts)
    return rows


def main(out, first_seed, seeds, *programs):
    Path(out).mkdir(parents=True, exist_ok=True)
    jobs = itertools.product(TRIALS, ["balanced", "unbalanced"], range(int(first_seed), int(first_seed) + int(seeds)))
    with ThreadPoolExecutor(5) as pool:
        failed = pd.DataFrame(itertools.chain(*pool.map(lambda job: trial(Path(out), programs, *job), jobs)))
    failed.to_csv(Path(out, "sessions.csv"), index=False)
    ours, theirs = (failed[column].fillna("").map(named_limit) for column in ["reason", "solve"])
    counts = failed.assign(failed=1, blames_a_limit=ours.notna(), as_solve_does=ours.notna() & (ours == theirs))
    counts["solve_names_one"] = theirs.notna()
    print(counts.groupby(["program", "feeder", "kind"])[["failed", "blames_a_limit", "solve_names_one", "as_solve_does"]].sum().to_string())


if __name__ == "__main__":
    main(*sys.argv[1:])
