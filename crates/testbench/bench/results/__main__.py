"""Repeats the measurements of docs/results.md, and fills in its tables. Run it through scripts/results.

    scripts/results --quick                         every kind of job, tiny; the page goes into the folder of results
    scripts/results                                 everything, on this machine: `run`, and then `page`
    scripts/results --one-in 6                      every row, from a sixth of its runs
    scripts/results list                            the jobs, and what they should cost
    scripts/results run --shard 3/30                one machine's share
    scripts/results run --only clouds-small --keep  some jobs, with their cases and records
    scripts/results page                            the tables, from the results in the folder and its subfolders

Each job leaves one file, and is skipped if that exists. Give every step the same options. The exit code is 1 if a promise
was broken, a seed or a search failed, or a job has no result. A missed target is only shown.
"""

import argparse
import os
import re
import sys
from pathlib import Path

from . import page, schedule
from .kit import COMMIT, ROOT, feederwide
from .plan import plan


def shard(text):
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError
    return index, count


def arguments():
    parser = argparse.ArgumentParser("scripts/results", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    absolute = lambda text: Path(text).resolve()
    parser.add_argument("step", nargs="?", choices=["list", "run", "page"])
    parser.add_argument("--out", type=absolute, help="the folder of results; by default out/results/COMMIT-SEED")
    parser.add_argument("--seed", type=int, default=20_000_000, help="the first of all seeds")
    # Gains a short trial of every kind of job. Its time is not on record, and the full run took 52 core-hours (docs/results.md).
    # Off since tiny networks give no results. Turn it on after a change to these scripts. No journal entry covers it.
    parser.add_argument("--quick", action="store_true")
    # Gains a whole page from one commit in about an Nth of the time. Off since a p99 of a few dozen sessions is only their worst.
    # Turn it on when the full run does not fit the machines at hand. See journal/releasing-0.3.md.
    parser.add_argument("--one-in", type=int, choices=range(1, 51), default=1, metavar="N", help="make each row from an Nth of its hours or seeds")
    parser.add_argument("--feeders", type=absolute, metavar="DIR", help="OpenDSS's folder IEEETestCases, with EPRI's circuits in `epri`")
    parser.add_argument("--cases", type=absolute, metavar="DIR", help="a folder of cases, such as crates/testbench/bench/scripts/real-cases makes")
    parser.add_argument("--only", default="", metavar="REGEX", help="leave out the jobs whose names do not start so; docs/ is then left alone")
    parser.add_argument("--shard", type=shard, default=(0, 1), metavar="I/N", help="run the Ith of N equal shares, counting from 0")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    # Gains the files with which to trace a job, so there is no gain to measure. Off since they take much disk. Turn it on with
    # --only, for a job that went wrong. No journal entry covers it.
    parser.add_argument("--keep", action="store_true", help="keep each job's case and record beside its result")
    return parser.parse_args()


def main(args):
    out = args.out or ROOT / "out/results" / f"{COMMIT}-{args.seed}{'-quick' * args.quick}"
    setup = {"version": feederwide("--version").splitlines()[0], "commit": COMMIT, "seed": args.seed, "quick": args.quick, "one_in": args.one_in}
    rows = plan(args.seed, args.quick, args.one_in, args.feeders, args.cases)
    for row in rows:
        row.jobs = [job for job in row.jobs if re.match(args.only, job.name)]
    jobs = list({job.name: job for row in rows for job in row.jobs}.values())
    own = schedule.share(jobs, *args.shard)

    if args.step == "list":
        for job in own:
            print(f"{job.name:50} {job.threads} threads, {job.core_s:5.0f} core-seconds")
        print(f"{len(own)} jobs, {sum(job.core_s for job in own) / 3600:.1f} core-hours")
    if args.step in (None, "run"):
        schedule.run(own, setup, out, args.cores, args.keep)
    if args.step in (None, "page"):
        folder = out if args.quick or args.only else page.DOCS
        return 0 if page.write([row for row in rows if row.jobs], setup, out, folder) else 1


sys.exit(main(arguments()))
