"""Runs real nodes under faults, and checks what their clients and devices saw. Exits 1 if a promise is broken.

promises.md says what is checked, and results.md what was found.
"""

import argparse
import asyncio
import gc
import json
import os
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import broker
import checks
import fleet.checks
import fleet.forgeries
import forgeries
import halting
import soft
import unbalanced
from aimed import FullDisks, Handbacks, Muted, Replayed, Restored, Woken
from checks import DEADLINE_S, breaches
from fleet import curves, room, shedding, sites, switching, taps
from fleet.record import FleetRecord
from fleet.trial import Drills, FleetTrial, GroupDrills, SlowFleet
from record import Record
from sprint import Sprint
from trial import Published, Trial

LINKS, PERIODS_S = ["lan", "field", "bursty"], {"lan": 4, "field": 8, "bursty": 8}
SIZES, FLEET_SIZES = [(8, 8), (14, 5), (30, 8), (60, 3)], [(24, 8), (48, 16), (20, 5), (96, 8)]
STORM_S, FLEET_ROUNDS = 84, 9

# By the features that a trial must have: its checks, and the doctored records that they must notice.
SUITES = {
    ("plain",): (checks.CHECKS, {name: vars(forgeries)[name] for name in checks.CHECKS}),
    ("fleet",): (fleet.checks.CHECKS, {name: (vars(forgeries) | vars(fleet.forgeries))[name] for name in fleet.checks.CHECKS}),
    ("soft",): (soft.CHECKS, soft.FORGERIES),
    ("curves",): (curves.CHECKS, curves.FORGERIES),
    ("taps",): (taps.CHECKS, taps.FORGERIES),
    ("meters",): (shedding.CHECKS, shedding.FORGERIES),
    ("unbalanced", "plain"): ({}, unbalanced.FORGERIES),
    ("halting",): (halting.CHECKS, halting.FORGERIES),
    ("halting", "fleet"): (halting.FLEET_CHECKS, halting.FLEET_FORGERIES),
    ("broker", "plain"): (broker.CHECKS, broker.FORGERIES),
    ("sites",): (sites.CHECKS, sites.FORGERIES),
    ("switching",): (switching.CHECKS, switching.FORGERIES),
}


def cycle(choices, number):
    return choices[number % len(choices)]


def small(seed, *options, kind=Trial):
    links = cycle(LINKS, seed)
    return kind(seed, *cycle(SIZES, seed), links, round(STORM_S / PERIODS_S[links]), PERIODS_S[links], options)


def with_standbys(kind, seed, rounds, *options, sizes=FLEET_SIZES):
    return kind(seed, *cycle(sizes, seed), cycle(LINKS, seed // 2), rounds, options=options)


def softly(seed):
    options, links = ("soft", soft.KINDS[seed % 3 == 2]), cycle(LINKS[:2], seed)
    size = cycle([(14, 5), (30, 8), (60, 3), (200, 4)], seed // 2)
    kind, rounds = cycle([(FleetTrial, FLEET_ROUNDS), (Drills, 4)], seed // 2)
    yield Trial(seed, *size, links, round(STORM_S / PERIODS_S[links]), 2 * PERIODS_S[links], options)
    yield kind(seed, *FLEET_SIZES[seed % 2 * 2], links, rounds, options=(*options, "curves"))


def commanded(seed):
    links, options = cycle(LINKS[:2], seed // 2), ("soft", cycle(soft.KINDS, seed), "curves")
    return [kind(seed, buses, 5, links, FLEET_ROUNDS, options=options) for kind, buses in ((taps.Taps, 12), (shedding.Shedding, 20))]


def halted(seed):
    return small(seed, "halting"), with_standbys(FleetTrial, seed, FLEET_ROUNDS, "halting"), with_standbys(Drills, seed, 5, "halting")


def switched(seed):
    options = ["unbalanced"] if seed % 4 == 3 else []
    return [with_standbys(switching.Switching, seed, 4, *options, sizes=[(24, 8), (40, 7), (20, 5)])]


def aimed(seed):
    yield from (Replayed(seed, 14, 5, "lan", 0, 4), Muted(seed, 3000, 2, "lan", 0, 12), FullDisks(seed, 20, 5, "lan", 1))
    yield from (Restored(seed, 20, 5, "lan", 2), Woken(seed, 40, 5, "lan", 4))
    yield Handbacks(seed, 20, 5, "lan", 3, options=("soft", "strained", "curves"))


# Each kind of trial: for how many seeds it is run by default, and the trials of one seed.
KINDS = {
    "small": (30, lambda seed: [small(seed)]),
    "sprints": (6, lambda seed: [Sprint(seed, *cycle([(30, 8), (120, 4), (600, 6)], seed), "lan", 21, 4)]),
    "large": (1, lambda seed: [kind(seed, 12_000, 10, "lan", 7, 12) for kind in (Trial, Sprint)]),
    "fleets": (8, lambda seed: [with_standbys(FleetTrial, seed, FLEET_ROUNDS)]),
    "drills": (12, lambda seed: [with_standbys(Drills, seed, 5)]),
    "groups": (4, lambda seed: [GroupDrills(seed, *FLEET_SIZES[seed % 2], cycle(LINKS, seed), 4)]),
    "sites": (6, lambda seed: [with_standbys(sites.DarkSites, seed, 2, "sites", sizes=[(48, 8), (96, 8), (160, 16)])]),
    "slow": (2, lambda seed: [SlowFleet(2 * seed, *FLEET_SIZES[seed % 2], "lan", 0)]),
    "soft": (6, softly),
    "taps": (3, commanded),
    "aimed": (1, aimed),
    "unbalanced": (3, lambda seed: [small(seed, "unbalanced"), with_standbys(FleetTrial, seed, FLEET_ROUNDS, "unbalanced", "curves")]),
    "large-unbalanced": (1, lambda seed: [Trial(seed, 12_000, 10, "lan", 4, 40, ("unbalanced",))]),
    "halting": (3, halted),
    "broker": (3, lambda seed: [small(seed, kind=Published)]),
    "switching": (4, switched),
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("kinds", nargs="*", metavar="KIND[=SEEDS]", help=f"run only these of: {', '.join(KINDS)}")
    parser.add_argument("--binaries", type=Path, default=Path(__file__).parent.parent / "target/audit", help="what audit/run built")
    parser.add_argument("--out", type=Path, help="a new folder to keep all records in; otherwise only bad ones are kept")
    parser.add_argument("--seed", type=int, default=1, help="the first seed of each kind")
    parser.add_argument("--at-once", type=int, default=100, help="the most trials that run at the same time")
    parser.add_argument("--recheck", type=Path, nargs="+", metavar="RECORD", help="run nothing, and check these again")
    return parser.parse_args()


def plan(arguments):
    for name, _, seeds in (kind.partition("=") for kind in arguments.kinds or KINDS):
        usual_seeds, trials = KINDS[name]
        for seed in range(arguments.seed, arguments.seed + int(seeds or usual_seeds)):
            yield from trials(seed)


def run_and_check(trial, binaries, folder, subnet):
    folder.mkdir(parents=True)
    asyncio.run(trial.run(binaries / ("feederwide-libc" if "halting" in trial.features else "feederwide"), folder, subnet))
    return check(folder)


def outcome(folder, future):
    """A trial or a check that crashes has kept no promise, and the others are still reported."""
    try:
        return future.result()
    except Exception as error:
        traceback.print_exception(error)
        return dict(folder=folder, counts=Counter(trials=1), worst={}, breaches={"the audit itself": [repr(error)]}, group="crashed")


def read(folder):
    with open(folder / "journal.jsonl") as journal:
        return (FleetRecord if "fleet" in json.loads(journal.readline())["features"] else Record)(folder)


def checks_of(record):
    suites = (suite for needs, (suite, _) in SUITES.items() if set(needs) <= set(record.features))
    return {name: function for suite in suites for name, function in suite.items()}


def check(folder):
    gc.disable()  # A large record is millions of objects, and has no cycles.
    record = read(folder)
    unproved = {session for session in record.commits if record.decision(session).get("is_unproved")}
    counts = Counter({
        "trials": 1,
        "sessions": len(record.issues),
        "sessions committed": len(record.commits),
        "sessions applied everywhere": len(record.seconds),
        "sessions applied everywhere, but late": sum(seconds > DEADLINE_S for seconds in record.seconds.values()),
        "commits that declare an excess": sum(bool(record.declared(session)) for session in record.commits),
        "commits that are unproved": len(unproved),
        "commits with no optimum to compare": len(record.commits) - len(record.gaps),
        "orders to devices": len(record.notes["order"]),
        "posts": len(record.notes["post"]),
        "status answers": len(record.notes["status"]),
        "in_doubt reports": sum(len(events) for (_, kind), events in record.events.items() if kind == "in_doubt"),
    })
    counts.update("absurd forecasts" for issue in record.issues.values() if issue["kind"] == "absurd")
    for fault in record.notes["fault"]:
        counts.update([f"fault: {fault['kind']} {fault['disk'] or ''}".strip(), f"faults at: {fault['moment']}"])
    if "fleet" in record.features:
        counts.update(record.counts() + Counter({"writes that shed": len(shedding.shed(record))}))
    elif "-lan-" in folder.name:
        struck = [session for fault in record.notes["fault"] if (session := record.session_being_solved(fault))]
        counts["on lan: faults"] = len(record.notes["fault"])
        counts["on lan: faults in a session's sprint"] = len(struck)
        counts["on lan: sessions struck in their sprint"] = len(set(struck))
        counts["on lan: sessions struck in their sprint, and committed"] = len(record.commits.keys() & struck)
    counts.update(f"nuisance: {note['kind']}" for note in record.notes["nuisance"])
    worst = {"cost gap, %": 100 * max((record.gaps[session] for session in record.gaps.keys() - unproved), default=0)}
    worst["delay of the audit itself, s"] = max((note["seconds"] for note in record.notes["lag"]), default=0)
    for verdict in record.verdicts.values():
        for limit, excess in verdict.excess.items():
            name = f"{limit} excess, share of tolerance"
            worst[name] = max(worst.get(name, 0), excess)
    group = "large" if len(record.node_of) > 1000 else "fleet" if "fleet" in record.features else "small"
    group += "".join(f", {name}" for name in ("soft", "unbalanced", "halting", "broker", "switching") if name in record.features)
    found = breaches(record, checks_of(record))
    can_be_doctored = len(record.node_of) <= 1000 and forgeries.last(record) in record.commits
    return dict(folder=folder, counts=counts, worst=worst, breaches=found, features=record.features, buses=len(record.node_of), group=group,
                can_be_doctored=can_be_doctored)


def is_noticed(name, forge, folders):
    """Whether the check fails on one of these clean records, once it is doctored. None if none has what the forgery needs."""
    verdict = None
    for record in map(read, folders):
        try:
            forge(record)
        except StopIteration:
            continue
        if verdict := any(checks_of(record)[name](record)):
            break
    return verdict


def forgery_verdicts(clean):
    suites = [(needs, suite) for needs, (_, suite) in SUITES.items()]
    excuses = fleet.forgeries.QUIET_STORMS, *fleet.forgeries.NEAR_MISSES, room.NEAR_MISSES
    for needs, suite in [*suites, *((("fleet",), suite) for suite in excuses)]:
        models = [result for result in clean if set(needs) <= set(result["features"]) and result["can_be_doctored"]]
        folders = [model["folder"] for model in sorted(models, key=lambda model: (len(model["features"]), abs(model["buses"] - 30)))]
        if folders:
            verdicts = {name: is_noticed(name, forge, folders) for name, forge in suite.items()}
            missed, unmade = ([name for name in suite if verdicts[name] is verdict] for verdict in (False, None))
            made = len(suite) - len(unmade)
            print(f"{', '.join(needs)}: {made - len(missed)} of {made} doctored records failed their checks.", *missed)
            if unmade:
                print("    No record has what these forgeries need:", *unmade)
            yield from verdicts.values()


def report(title, results):
    print(f"\n## {title}")
    for name, count in sorted(sum((result["counts"] for result in results), Counter()).items()):
        print(f"{count:>10}  {name}")
    for name in sorted({name for result in results for name in result["worst"]}):
        print(f"{max(result['worst'].get(name, 0) for result in results):>10.3f}  worst {name}")
    for result in results:
        for name, sentences in result["breaches"].items():
            print(f"BROKEN {name} in {result['folder']}, {len(sentences)} times: {sentences[0]}")


def main():
    arguments = parse_arguments()
    out = arguments.out or Path(tempfile.mkdtemp(prefix="feederwide-audit-"))
    if arguments.recheck:
        with ProcessPoolExecutor(4) as pool:
            results = list(map(outcome, arguments.recheck, [pool.submit(check, folder) for folder in arguments.recheck]))
    else:
        trials = list(plan(arguments))
        # Each trial has loopback addresses of its own, and so, most likely, has each audit.
        subnets = [f"127.{128 + os.getpid() % 100}.{number}" for number in range(len(trials))]
        with ProcessPoolExecutor(min(len(trials), arguments.at_once), max_tasks_per_child=1) as pool:
            folders = [out.resolve() / trial.name for trial in trials]
            futures = [pool.submit(run_and_check, trial, arguments.binaries.resolve(), *place) for trial, *place in zip(trials, folders, subnets)]
            results = list(map(outcome, folders, futures))
    for group in sorted({result["group"] for result in results}):
        report(group, [result for result in results if result["group"] == group])

    clean = [result for result in results if not result["breaches"]]
    print(f"\n{len(clean)} of {len(results)} trials kept every promise.")
    missed = not all(list(forgery_verdicts(clean)))
    if not arguments.out and not arguments.recheck:
        for result in clean:
            shutil.rmtree(result["folder"])
    # The records of only some kinds need not have what every forgery needs.
    return int(len(clean) < len(results) or bool(missed and not arguments.kinds and not arguments.recheck))


if __name__ == "__main__":
    sys.exit(main())
