"""The kinds of job. Each works in the current folder, and returns what it measured."""

import json
import os
import re
import resource
import subprocess
from pathlib import Path

import pandas as pd

from .kit import ROOT, execute, feederwide

SEARCH_BYTES_A_THREAD = 3.5e9


def table(command, *arguments):
    return json.loads(feederwide(command, *arguments, "--format", "json"))


def generated(generate, sim, change=None):
    """`generate` and `sim` are the options of those commands. `change` edits the case in between."""
    feederwide("generate", "case", *generate.split())
    case = Path("case")
    if "--family" in generate:
        [case] = case.iterdir()
    if change:
        change(case)
    return simulated(case, sim) | {"command": f"feederwide generate case {generate}\nfeederwide sim {case} --out record {sim}"}


def simulated(case, sim):
    """With best effort, only the sessions that are infeasible without it count."""
    options = [ROOT / word if word.endswith(".toml") else word for word in sim.split()]
    if "--best-effort" not in options:
        feederwide("sim", case, "--out", "record", *options)
        return verified(case, Path("record"))

    infeasible = {(row["source"], row["session"]) for row in table("solve", case) if not row["feasible"]}
    if not infeasible:
        return {"sessions": []}
    feederwide("sim", case, "--out", "record", *options)
    result = verified(case, Path("record"))
    result["sessions"] = [row for row in result["sessions"] if (row["source"], row["session"]) in infeasible]
    return result


def verified(case, record):
    """A row for every session in every tree, and the promises that `verify` or the simulator itself found broken."""
    verdict, summary = table("verify", case, record), json.loads((record / "summary.json").read_text())
    trees = {tree["source"]: tree for tree in table("check", case)}
    judged = {(row["source"], row["session"]): row for row in verdict["sessions"]}
    sessions = []
    for source, tree in trees.items():
        for session in range(1, tree["sessions"] + 1):
            # A session that reached no bus has no row, and counts as missed.
            row = judged.get((source, session), {"feasible": True, "exact": True, "unproved": False})
            facts = {name: row.get(name) for name in ["feasible", "exact", "seconds", "gap_percent", "unproved", "reason"]}
            sessions.append({"source": source, "session": session, "depth": tree["depth"], "diameter": tree["diameter"]} | facts)
    result = {
        "sessions": sessions,
        "broken": [f"session {breach['session']}, {breach['promise']}: {breach['detail']}" for breach in verdict["breaches"]],
        "link_kb": summary["traffic"]["mean_bytes"] / 1000,
    }
    if (record / "comparison.csv").exists():
        result["comparison"] = pd.read_csv(record / "comparison.csv").to_dict("records")
    return result


def swept(options, first, count):
    """A panic stops a sweep. That job then has no totals, and its error names the seed."""
    done = execute("feederwide", "sweep", *options.split(), "--from", first, "--seeds", count, "--format", "json", "--threads", os.environ["RAYON_NUM_THREADS"])
    findings = re.findall(r"^seed (\d+): (.*)", done.stderr, re.MULTILINE)
    if done.returncode not in (0, 1):
        raise RuntimeError(f"the sweep ended with {done.returncode}: {findings or done.stderr.strip()}")
    [totals] = json.loads(done.stdout)
    assert totals["failing_seeds"] == len(dict(findings)), done.stderr
    return {"totals": totals, "findings": findings}


def searches(crate, are_deep):
    listed = execute(f"model-check-{crate}", "--list", *["--ignored"] * are_deep, check=True).stdout
    return re.findall(r"^(\S+): test", listed, re.MULTILINE)


def searched(crate, name, limit_s):
    limit_bytes = int(SEARCH_BYTES_A_THREAD * len(os.sched_getaffinity(0)))
    resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    try:
        done = execute(f"model-check-{crate}", name, "--exact", "--include-ignored", "--nocapture", timeout=limit_s)
    except subprocess.TimeoutExpired:
        return {"cut_short": f"after {limit_s} s"}
    if "memory allocation of" in done.stderr:
        return {"cut_short": f"at {limit_bytes / 1e9:.0f} GB"}
    if "1 passed" not in done.stdout:
        return {"broken": [f"the search failed: {done.stderr.strip()}"]}
    # A search for a planted bug stops when it finds it, and prints no count.
    return {"states": sum(map(int, re.findall(r"(\d+) states", done.stdout)))}
