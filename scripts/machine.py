#!/usr/bin/env python3
"""Runs several hosts of a test bench with standbys on this machine, with their outages, until it is stopped.

It may be started again at any time, as after a power cut. See docs/operate/many-machines.md.
"""

import argparse
import errno
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from http.client import HTTPConnection, HTTPException
from pathlib import Path

LOOK_EVERY_S = 0.05
USAGE_COLUMNS = "time_s,pid,processor_s,resident_kib,sent_bytes,received_bytes,sent,received"


class Program:
    """A child process that runs whenever it is wanted."""

    def __init__(self, command: list[object], log: Path) -> None:
        self.command, self.log = list(map(str, command)), log
        self.process: subprocess.Popen[bytes] | None = None

    def keep(self, is_wanted: bool) -> None:
        """Starts or kills it. One that ends by itself stays so, since hiding a crash would spoil the trial."""
        if is_wanted and not self.process:
            with self.log.open("a") as log:
                self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        elif self.process and not is_wanted:
            if self.process.poll():
                print(f"`{' '.join(self.command)}` had failed. See {self.log}", file=sys.stderr)
            self.process.kill()
            self.process.wait()
            self.process = None

    def reload(self) -> bool:
        """Sends SIGHUP, unless it has only just started, and would die of that."""
        if not self.process or self.process.poll() is not None:
            return False
        is_caught = bool(int(kernel_status(self.process.pid, "SigCgt"), 16) >> (signal.SIGHUP - 1) & 1)
        if is_caught:
            self.process.send_signal(signal.SIGHUP)
        return is_caught


def kernel_status(pid: int, field: str) -> str:
    """One value that the kernel keeps of a process."""
    return str(re.findall(rf"^{field}:\s*(\S+)", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)[0])


class Host:
    """A node and its feeder."""

    def __init__(self, bundle: Path, args: argparse.Namespace) -> None:
        self.bundle, self.results = bundle, args.results / bundle.name
        for link, folder in [("data", args.disk / bundle.name), ("record", self.results)]:
            folder.mkdir(parents=True, exist_ok=True)
            (bundle / link).unlink(missing_ok=True)
            (bundle / link).symlink_to(folder.resolve())
        plan = json.loads((bundle / "sites.json").read_text()).get("failover") or sys.exit(f"{bundle} has no standbys")
        self.number, self.peers = plan["host"], set(map(int, plan["addresses"]))
        self.api = re.findall(r'^\[http\]\nlisten = "(.*)"', (bundle / "node.toml").read_text(), re.MULTILINE)[0]
        self.node = Program([args.program, "node", bundle], self.results / "node.log")
        self.feeder = Program([args.program, "feed", bundle, "--start", args.start, "--period-s", args.period_s], self.results / "feed.log")
        self.unheard: set[int] | None = None
        self.must_reload = False

    def keep(self, dead: set[int], cut_off: set[int]) -> None:
        """Does what follows if these hosts are dead, and those cut off. It is the sender that drops a datagram."""
        unheard = self.peers if self.number in cut_off else self.peers & cut_off
        if unheard != self.unheard:
            draft = self.bundle / "losses.draft"
            draft.write_text(json.dumps([{"host": peer, "share": 1} for peer in unheard]))
            draft.replace(self.bundle / "losses.json")
            self.unheard, self.must_reload = unheard, bool(self.node.process)
        if self.must_reload and self.node.reload():
            self.must_reload = False
        self.node.keep(self.number not in dead)
        self.feeder.keep(self.number not in dead | cut_off)

    def note_usage(self, start: int) -> None:
        """Adds a row for each second in which the node answers. The counts begin anew with each process."""
        with (self.results / "usage.csv").open("a", buffering=1) as table:
            if not table.tell():
                print(USAGE_COLUMNS, file=table)
            while True:
                time.sleep(1 - time.time() % 1)
                if process := self.node.process:
                    try:
                        print(f"{time.time() - start:.1f}", *self.usage(process.pid), sep=",", file=table)
                    except (OSError, HTTPException, LookupError, ValueError):
                        continue

    def usage(self, pid: int) -> list[object]:
        """The columns after the time."""
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        connection = HTTPConnection(self.api, timeout=5)
        connection.request("GET", "/v1/status", headers={"Connection": "close"})
        datagrams = json.load(connection.getresponse())["datagrams"]
        traffic = [datagrams[column] for column in USAGE_COLUMNS.split(",")[4:]]
        return [pid, sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), kernel_status(pid, "VmRSS"), *traffic]


def fill(ballast: Path) -> None:
    """Grows this file until its disk has no block left."""
    with ballast.open("ab") as file:
        step = 1 << 30
        while step >= 512:
            try:
                os.posix_fallocate(file.fileno(), ballast.stat().st_size, step)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step //= 2


def main() -> None:
    """Holds the hosts to what the outages say of each moment."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundles", type=Path, nargs="+", help="this machine's, from `provision --bench --failover --emulate`. They are written to")
    parser.add_argument("--program", default="feederwide", help="the program to run")
    parser.add_argument("--outages", type=Path, required=True, help="the file from `feederwide outages`")
    parser.add_argument("--start", type=int, required=True, help="when session 1 is due, in seconds since 1970")
    parser.add_argument("--period-s", type=float, default=300, help="the time from one forecast to the next")
    parser.add_argument("--disk", type=Path, required=True, help="the folder for the nodes' stores. `disk_full` fills its whole file system")
    parser.add_argument("--results", type=Path, required=True, help="the folder for logbooks, logs and usage")
    args = parser.parse_args()
    outages = [outage for outage in json.loads(args.outages.read_text()) if "host" in outage]
    hosts, ballast = [Host(bundle, args) for bundle in args.bundles], args.disk / "ballast"
    own = {host.number for host in hosts}
    is_filled = any(outage["loss"] == "disk_space" and outage["host"] in own for outage in outages)
    if is_filled and args.disk.stat().st_dev in {path.stat().st_dev for path in [Path("/"), args.results, *args.bundles]}:
        sys.exit(f"{args.disk} is to be filled, so it needs a file system of its own")
    ballast.touch()
    for host in hosts:
        threading.Thread(target=host.note_usage, args=[args.start], daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())

    def without(loss: str) -> set[int]:
        now_s = time.time() - args.start
        begun = (outage for outage in outages if outage["loss"] == loss and outage["from_s"] <= now_s)
        return {outage["host"] for outage in begun if outage["until_s"] is None or now_s < outage["until_s"]}

    try:
        while True:
            dead, cut_off = without("process"), without("modem")
            for host in hosts:
                host.keep(dead, cut_off)
            if own & without("disk_space"):
                fill(ballast)
            elif ballast.stat().st_size:
                os.truncate(ballast, 0)
            time.sleep(LOOK_EVERY_S)
    finally:
        for host in hosts:
            host.node.keep(False)
            host.feeder.keep(False)
        ballast.unlink()


if __name__ == "__main__":
    main()
