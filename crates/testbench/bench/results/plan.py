"""Every row of the page, with its target and its jobs. The costs are rough, and serve only to balance machines."""

import math
from dataclasses import dataclass, field, replace
from functools import partial

from . import cases, closed_loop, measure, public_feeders
from .schedule import Job

SECONDS_A_THREAD = 480
"""A job that would take longer gets more threads. Fewer are cheaper."""

THREADS_OF_LARGE_SEARCHES = {"deep_one_lost_disk_in_two_sessions": 8, "deep_one_lost_disk_with_everything_slow": 4}

NOON = [10, 11, 12, 13]
EVERY_SESSION = "session > 0"
IEEE = {"13": "13Bus/IEEE13Nodeckt.dss", "34": "34Bus/ieee34Mod1.dss", "37": "37Bus/ieee37.dss", "123": "123Bus/IEEE123Master.dss"}
IEEE_8500, SUN = "8500-Node/Master.dss", "8500-Node/Normalized-1s-2900-pts.CSV"
EPRI = {"K1": "K1/Master_NoPV.dss", "ckt5": "ckt5/Master_ckt5.dss", "ckt7": "ckt7/Master_ckt7.dss", "ckt24": "ckt24/master_ckt24.dss"}


@dataclass
class Row:
    table: str
    """The tables `headline` and `deadline` are those of the README."""
    label: str
    jobs: list[Job]
    targets: dict[str, float] = field(default_factory=dict)
    """By their names in `tables.TARGETS`."""
    counted: str = "feasible"
    """A query that picks the sessions that count."""


def job(name, core_s, function, *arguments):
    return Job(name, partial(function, *arguments), core_s, threads=min(4, math.ceil(core_s / SECONDS_A_THREAD)))


@dataclass
class Plan:
    seed: int
    is_quick: bool
    one_in: int

    def seeds(self, count):
        return range(self.seed, self.seed + (1 if self.is_quick else math.ceil(count / self.one_in)))

    def runs(self, name, hours, sessions, session_s, generate="", sim="", change=None):
        """A new network for each of the hours. Rows that have the same hours have the same networks."""
        if self.is_quick:
            flags = [word for word in generate.split() if word in ("--unbalanced", "--curves", "--margins")]
            generate, sessions, session_s = " ".join(["--buses 60 --depth 8", *flags]), 3, 1
        jobs = []
        for index, (hour, seed) in enumerate(zip(hours[:: self.one_in], self.seeds(len(hours)))):
            options = f"{generate} --start {hour} --sessions {sessions} --seed {seed}".strip(), f"{sim} --seed {seed}".strip()
            jobs.append(job(f"{name}-{index}", sessions * session_s, measure.generated, *options, change and partial(change, seed=seed)))
        return jobs

    def members(self, name, numbers, sim):
        """Of every 25 members of the family, three have a diameter of 500 or more."""
        cost_s = lambda number: 200 if number % 25 in (7, 16, 24) else 40
        numbers = numbers[:1] if self.is_quick else numbers
        return [job(f"{name}-{number}", cost_s(number), measure.generated, f"--family 1 --first {number}", f"{sim} --seed {number}".strip()) for number in numbers]

    def reference(self):
        row, day, some_hours = partial(Row, "reference"), range(24), range(2, 24, 4)
        on_field = self.runs("field", day, 13, 60)
        yield row("a day on `field`", on_field, {"share": 99, "p50_s": 45, "p99_s": 55, "link_kb": 500})
        yield Row("deadline", "12,000 buses, for a day", on_field, {"share": 99})
        yield row("of that, 10:00 to 14:00", [one for one, hour in zip(on_field, day[:: self.one_in]) if hour in NOON], {"p99_s": 38})
        yield row("a day on `bursty`", self.runs("bursty", day, 13, 45, sim="--links bursty"), {"share": 99})
        yield row("six hours on `uniform`", self.runs("uniform", some_hours, 4, 80, sim="--links uniform"), {"share": 90})
        yield row("six hours on `radio`", self.runs("radio", some_hours, 4, 45, sim="--links radio"))
        yield row("the price moves by a factor of 10 or 60", self.runs("shock", [7, 11, 13, 18], 5, 70, change=cases.shock), {"share": 99})

    def faults(self):
        def row(label, script, hours, sessions, share):
            sim = f"--machines {20 if self.is_quick else 1000} --failover --faults examples/faults/{script}.toml"
            return Row("faults", label, self.runs(script, hours, sessions, 150, sim=sim), {"share": share})

        if not self.is_quick:  # Its script needs 1,000 machines.
            yield (day := row("a day with every fault in turn", "everything-in-turn", range(24), 13, 99))
            yield replace(day, table="deadline", label="the same on 1,000 machines, with every fault in turn")
        yield row("the centre's machine, 10 s into each session", "centre-machine-fails", NOON, 6, 90)
        yield row("1% of the machines, for good", "machines-down-for-good", [*NOON, 18], 4, 99)

    def networks(self, folder):
        row, family = partial(Row, "networks"), self.members("family", self.seeds(250), "")
        yield row("the family, diameter under 200", family, {"share": 100}, "exact and diameter < 200")
        yield row("diameter under 500", family, {"share": 99.5}, "exact and diameter < 500")
        yield row("diameter 500 or more", family, {"share": 95}, "exact and diameter >= 500")
        yield row("of those, at most 300 deep", family, {"share": 99}, "exact and diameter >= 500 and depth <= 300")
        real = []
        for buses in sorted(folder.glob("*/buses.csv"))[: 1 if self.is_quick else None] if folder else []:
            cost_s = 2 + len(buses.read_text().splitlines()) / 60
            real.append(job(f"real-{buses.parent.name}", cost_s, measure.simulated, buses.parent, f"--seed {self.seed}"))
        for table in ["networks", "deadline"]:
            yield Row(table, "real networks", real, {"share": 99}, "exact")

    def clouds(self):
        networks = {
            "reference": ("12,000 buses", "", 2, 7, 90),
            "medium": ("2,000 buses", "--buses 2000 --depth 120", 4, 8, 12),
            "small": ("300 unbalanced", "--buses 300 --depth 40 --unbalanced", 4, 8, 5),
        }
        for name, (label, size, count, sessions, session_s) in networks.items():
            for sky, hour in [("broken", 12), ("fronts", 12), ("dull", 12), ("broken", 17)]:
                is_headline = (name, sky, hour) == ("reference", "broken", 12)
                hours = [hour] * (4 if is_headline else count)
                jobs = self.runs(f"clouds-{name}-{sky}-{hour}", hours, sessions, session_s, f"{size} --curves --margins", f"--weather {sky}")
                yield Row("clouds", f"{label}, `{sky}`{', evening' * (hour == 17)}", jobs, counted=EVERY_SESSION)
                if is_headline:
                    yield Row("headline", "", jobs, {"outside_ppm": 10, "curtailed_percent": 0.5})

    def best_effort(self, feeders):
        row = partial(Row, "best-effort", targets={"share": 99}, counted=EVERY_SESSION)
        yield row("the reference case, with weak lines and a sagging end", self.runs("effort-planted", range(1, 24, 3), 4, 100, sim="--best-effort", change=cases.plant))
        # The last of the family's 27 quirks is `infeasible`.
        yield row("the family's infeasible members", self.members("effort-family", [n for n in range(self.seed, self.seed + 16 * 27) if n % 27 == 26][:: self.one_in], "--best-effort"))
        if feeders:
            shipped = lambda name, master, count, cost_s: [
                job(f"effort-ieee-{name}-{seed}", cost_s, public_feeders.as_shipped, feeders / master, 2 if self.is_quick else 6, seed) for seed in self.seeds(count)
            ]
            yield row("IEEE 13, 34, 37 and 123 as shipped", [one for name, master in IEEE.items() for one in shipped(name, master, 4, 10)])
            if not self.is_quick:
                yield row("IEEE 8500 as shipped", shipped("8500", IEEE_8500, 1, 900))

    def unbalanced(self, feeders):
        for depth, hours, session_s in [(300, [3, 12, 18], 210), (100, [12, 18], 600)]:
            jobs = self.runs(f"unbalanced-{depth}", hours, 3, session_s, f"--unbalanced --depth {depth}")
            yield Row("unbalanced", f"12,000 synthetic buses, {depth} deep", jobs)
        if not feeders:
            return

        def runs(name, master, count, session_s, is_noon=True):
            sessions, name = 2 if self.is_quick else 4, f"{name}-{'noon' if is_noon else 'evening'}"
            return [job(f"{name}-{seed}", sessions * session_s, public_feeders.with_binding_limits, feeders / master, sessions, seed, is_noon) for seed in self.seeds(count)]

        for name, master in IEEE.items():
            yield Row("unbalanced", f"IEEE {name}", runs(f"ieee-{name}", master, 8, 1) + runs(f"ieee-{name}", master, 4, 1, is_noon=False))
        loop = partial(closed_loop.closed_loop, feeders / IEEE["123"], feeders / SUN, 5, 3 if self.is_quick else 12)
        yield Row("closed-loop", "", [job(f"closed-loop-{seed}", 30, loop, seed) for seed in self.seeds(4)], {"outside_ppm": 100, "curtailed_percent": 0.5})
        if self.is_quick:
            return
        yield Row("unbalanced", "European low-voltage", runs("european", "LVTestCase/Master.dss", 6, 20), {"cold_share": 95})
        yield Row("unbalanced", "IEEE 8500, noon", runs("ieee-8500", IEEE_8500, 6, 90), {"share": 95})
        yield Row("unbalanced", "IEEE 8500, evening", runs("ieee-8500", IEEE_8500, 4, 65, is_noon=False), {"share": 99, "p50_s": 35})
        for name, master in EPRI.items():
            yield Row("epri", name, runs(f"epri-{name}", f"epri/{master}", 6, 60 if name == "ckt24" else 25), {"share": 95})

    def sweeps(self):
        """Each has seeds of its own, in jobs of 500."""
        others = ["--unbalanced", "--unbalanced --zip", "--unbalanced --steppers", "--strained", "--curves --meters"]
        first, batch = self.seed, 3 if self.is_quick else 500
        for options, count in [("", 100_000), ("--failover", 100_000), *((options, 2000) for options in others)]:
            starts = range(first, first + (batch if self.is_quick else count // self.one_in), batch)
            jobs = [job(f"sweep-{start}", 0.22 * batch, measure.swept, options, start, batch) for start in starts]
            yield Row("sweeps", " ".join(f"`feederwide sweep {options} --from {first} --seeds {starts.stop - first}`".split()), jobs)
            first += count

    def model_checks(self):
        """Some searches never end, so each has a limit."""
        limit_s = 20 if self.is_quick else 480
        for crate in ["agreement", "failover"]:
            names = measure.searches(crate, are_deep=not self.is_quick)[: 2 if self.is_quick else None]
            jobs = []
            for name in names:
                threads = THREADS_OF_LARGE_SEARCHES.get(name, 2)
                cost_s = limit_s * (threads if name in THREADS_OF_LARGE_SEARCHES else 1)
                jobs.append(Job(f"search-{crate}-{name}", partial(measure.searched, crate, name, limit_s), cost_s, threads, is_pinned=True))
            yield Row("model-checks", crate, jobs)


def plan(seed, is_quick, one_in, feeders, real_cases):
    parts = Plan(seed, is_quick, one_in)
    tables = [parts.clouds(), parts.reference(), parts.faults(), parts.networks(real_cases), parts.best_effort(feeders), parts.unbalanced(feeders)]
    return [row for rows in [*tables, parts.sweeps(), parts.model_checks()] for row in rows]
