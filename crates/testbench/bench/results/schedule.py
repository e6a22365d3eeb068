"""Shares jobs among machines, and runs one machine's share on its cores."""

import json
import multiprocessing
import os
import resource
import shutil
import tempfile
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import wait
from pathlib import Path


@dataclass
class Job:
    name: str
    measure: Callable[[], dict]
    """It is called in an empty working folder, in a process of its own."""
    core_s: float
    """An estimate, for the schedule."""
    threads: int = 1
    is_pinned: bool = False
    """For a program that starts a thread on every core that it may use."""


def share(jobs, index, count):
    """Each job, the dearest first, goes to the machine that has the least work so far."""
    loads_s, own = [0] * count, []
    for job in sorted(jobs, key=lambda job: -job.core_s):
        machine = loads_s.index(min(loads_s))
        loads_s[machine] += job.core_s
        if machine == index:
            own.append(job)
    return own


def run(jobs, setup, out, cores, keep):
    """Whenever cores are free, it starts the widest job that fits on them, and of those the longest."""
    out.mkdir(parents=True, exist_ok=True)
    done = {path.stem for path in out.glob("*.result")}
    waiting = sorted((job for job in jobs if job.name not in done), key=lambda job: (-job.threads, -job.core_s))
    free, running = sorted(os.sched_getaffinity(0))[:cores], {}
    cores = len(free)
    while waiting or running:
        if job := next((job for job in waiting if min(job.threads, cores) <= len(free)), None):
            waiting.remove(job)
            own, free = free[: job.threads], free[job.threads :]
            process = multiprocessing.get_context("fork").Process(target=perform, args=(job, own, setup, out, keep))
            process.start()
            running[process.sentinel] = process, own
            continue
        for sentinel in wait(running):
            process, own = running.pop(sentinel)
            process.join()
            free += own


def perform(job, cores, setup, out, keep):
    """Leaves a file of JSON. An error is a result too, so that a second attempt cannot hide it."""
    os.environ["RAYON_NUM_THREADS"] = str(len(cores))
    if job.is_pinned:
        os.sched_setaffinity(0, cores)
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            result = job.measure()
        except Exception as error:
            traceback.print_exc()
            result = {"error": f"{type(error).__name__}: {error}"}
        if keep or "error" in result or result.get("broken"):
            shutil.copytree(folder, out / f"{job.name}.kept", dirs_exist_ok=True)
    usage = [resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
    core_s, wall_s = sum(one.ru_utime + one.ru_stime for one in usage), time.monotonic() - started
    partial = Path(out, f"{job.name}.partial")
    partial.write_text(json.dumps({"job": job.name, "setup": setup, "core_s": core_s, "wall_s": wall_s} | result))
    partial.rename(out / f"{job.name}.result")
    print(f"{job.name}: {wall_s:.0f} s, {core_s:.0f} core-seconds of an estimated {job.core_s:.0f}", flush=True)
