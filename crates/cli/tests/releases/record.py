"""Runs small fleets with the programs of one release, and packs all that they leave on their disks.

Usage: record.py FOLDER_WITH_THE_PROGRAMS ARCHIVE
The README beside this file says what the archive holds.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

DEVICE_SCRIPTS = Path(__file__).resolve().parents[1] / "python"
BLOCK, PORT = "127.74.0", 7400

CHAIN = {
    "buses": "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1.03,1.03\n"
    + "".join(f"{bus},{bus - 1},0.002,0.002,,0.95,1.05\n" for bus in range(1, 7)),
    "devices": "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw,control\n"
    "0,1,solar,1400,,0,200,50,,\n1,3,solar,1400,,0,200,50,,curve\n"
    "2,4,solar,1400,,0,200,50,300,\n3,6,battery,1400,,0,200,50,,\n",
    "switches": "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,5,6,true,0.002,0.002,\n2,4,6,false,0.002,0.002,\n",
    "forecast": "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n"
    + "".join(f"1,{bus},,50,40,,\n" for bus in range(1, 7))
    + "1,1,0,900,,0,900\n1,3,1,800,,0,800\n1,4,2,700,,0,700\n1,6,3,-100,,-200,200\n",
    "sessions": "session,energy_price,loss_price\n1,60,50\n",
}
REGULATED = {
    "buses": "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,angle_deg,g_pu\n"
    "0,,,,,1,1,1,0,\n1,0,0.001,0.001,,0.9,1.1,1,,1\n2,1,0.02,0.02,,0.9,1.1,1,,\n",
    "devices": "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n",
    "steppers": "device,bus,kind,connection,step,lowest,highest,position,wear\n"
    "8,1,regulator,1,0.00625,-16,16,0,0\n9,2,capacitor,1,100,0,1,0,0\n",
    "forecast": "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n1,2,,300,200,,,1\n",
    "sessions": CHAIN["sessions"],
}
STEPPERS = """units = []
[[devices.steppers]]
device = 8
address = "ADDRESS"
unit = 1
position = { table = "input", address = 1, value = 17 }
remote = { table = "holding", address = 0, value = 3 }
raise = { table = "holding", address = 17, value = 1 }
lower = { table = "holding", address = 17, value = -1 }
[[devices.steppers]]
device = 9
address = "ADDRESS"
unit = 2
position = { table = "discrete", address = 0, value = 0 }
remote = { table = "coil", address = 2, value = 1 }
raise = { table = "coil", address = 0, value = 1 }
lower = { table = "coil", address = 1, value = 1 }"""
FAULTS = """[[fault]]
session = 1
who = { share = 0.5 }
do = { kind = "unreachable" }

[[fault]]
session = 1
after_s = 1
for_s = 8
who = "centre"
do = { kind = "pause" }
"""


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    end = time.monotonic() + 90
    while time.monotonic() < end:
        try:
            if is_so():
                return
        except OSError:
            pass
        time.sleep(0.1)
    sys.exit(f"waited in vain until {what}")


class Fleet:
    """A case and its bundles in one folder. Its processes end with the `stack`."""

    def __init__(self, programs: Path, folder: Path, stack: ExitStack) -> None:
        self.programs, self.folder, self.stack = programs, folder, stack
        self.devices: dict[str, Any] = {}
        self.nodes: list[subprocess.Popen[str]] = []
        folder.mkdir()
        # A test may run on a machine whose clock is behind this one's, and must not find the sessions in its future.
        library = subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True).strip()
        self.past = os.environ | {"LD_PRELOAD": library, "FAKETIME": "-740d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

    def run(self, line: str) -> None:
        subprocess.run([self.programs / "feederwide", *line.split()], cwd=self.folder, env=self.past, check=True)

    def start(self, *command: str | Path, env: dict[str, str] | None = None) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env, text=True)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def write_case(self, tables: dict[str, str]) -> None:
        (self.folder / "case").mkdir()
        for name, text in tables.items():
            (self.folder / "case" / f"{name}.csv").write_text(text)

    def provision(self, buses: list[str], options: str = "") -> None:
        lines = (f"{BLOCK}.{host}:{PORT} {own}\n" for host, own in enumerate(buses, 1))
        (self.folder / "hosts").write_text("".join(lines))
        self.run(f"provision case --hosts hosts --links lan {options}")

    def bundles(self) -> list[Path]:
        return sorted(path.parent for path in self.folder.glob("bundles/*/node.toml"))

    def start_devices(self, script: str, *flavours: str) -> list[int]:
        process = self.start(sys.executable, DEVICE_SCRIPTS / script, "127.0.0.1", *flavours)
        assert process.stdout
        ports: list[int] = json.loads(process.stdout.readline())
        self.devices = {"script": script, "flavours": flavours, "ports": ports}
        return ports

    def drive(self, bundle: Path, settings: str) -> None:
        path = bundle / "node.toml"
        path.write_text(path.read_text().replace('"advisory"', f'"sunspec"\n{settings}'))

    def get(self, bundle: Path, path: str) -> str:
        headers = {"Authorization": f"Bearer {(bundle / 'token').read_text().strip()}"}
        request = urllib.request.Request(f"http://{bundle.name.replace('-', ':')}{path}", headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
            return str(answer.read().decode())

    def buses(self) -> list[Any]:
        return [bus for bundle in self.bundles() for bus in json.loads(self.get(bundle, "/v1/buses"))]

    def operate(self, size: int) -> None:
        """Applies two sessions, notes what the nodes then say, and kills them."""
        for number, bundle in enumerate(self.bundles()):
            with (bundle / "node.toml").open("a") as settings:
                settings.write("\n[history]\nevery_s = 1\n" + 'file = "samples.db"\n' * (number == 1))
            self.nodes.append(self.start(self.programs / "feederwided", "run", bundle, "--log-level", "warn", env=self.past))
        wait_until("all have joined", lambda: [bus["phase"] for bus in self.buses()] == ["idle"] * size)
        time.sleep(4)  # A forecast must be newer than the nodes.
        for session in 1, 2:
            prices = f"--session {session} --energy-price {50 + 10 * session} --loss-price 50"
            self.run(f"publish bundles table.csv {prices} --provisional table.csv")
            applied = [(session, "applied")] * size
            wait_until("all apply", lambda want=applied: [(b["session"], b["phase"]) for b in self.buses()] == want)
            time.sleep(3)
        histories = {bundle.name: self.get(bundle, "/v1/history.csv") for bundle in self.bundles()}
        seen = {"buses": self.buses(), "histories": histories, "devices": self.devices or None}
        (self.folder / "seen.json").write_text(json.dumps(seen))
        for node in self.nodes:
            node.kill()

    def simulate(self) -> None:
        (self.folder / "faults.toml").write_text(FAULTS)
        self.run("sim case --out record --links lan --faults faults.toml")
        self.run("verify case record")
        rows = (line.split(",", 1) for line in (self.folder / "case/forecast.csv").read_text().splitlines(True))
        (self.folder / "table.csv").write_text("".join(rest for _, rest in rows))


def chain(fleet: Fleet, options: str) -> int:
    fleet.write_case(CHAIN)
    fleet.provision(["0 1", "2 3", "4 5 6"], options)
    fleet.run("change case --bundles bundles --open 1 --close 2")
    ports = fleet.start_devices("inverters.py", "704", "705", "704-capped", "704")
    for number, bundle in enumerate(fleet.bundles()):
        sites = json.loads((bundle / "sites.json").read_text())["sites"]
        devices = (device["id"] for site in sites for device in site["devices"])
        units = ", ".join(f'{{ device = {one}, address = "127.0.0.1:{ports[one]}", unit = 7 }}' for one in devices)
        fleet.drive(bundle, f"revert_s = {8 + number}\nwrite_delay_s = 2\nunits = [{units}]")
    return 7


def unbalanced(fleet: Fleet) -> int:
    fleet.run("generate case --buses 12 --depth 4 --sessions 1 --unbalanced")
    fleet.provision([""] * 3)
    return 12


def regulated(fleet: Fleet) -> int:
    fleet.write_case(REGULATED)
    fleet.provision([""])
    [port] = fleet.start_devices("steppers.py")
    fleet.drive(fleet.bundles()[0], "revert_s = 4\nwrite_delay_s = 3\n" + STEPPERS.replace("ADDRESS", f"127.0.0.1:{port}"))
    return 3


def main() -> None:
    programs, archive = (Path(argument).resolve() for argument in sys.argv[1:])
    fleets: dict[str, Callable[[Fleet], int]] = {
        "chain": lambda fleet: chain(fleet, ""),
        "standbys": lambda fleet: chain(fleet, "--failover"),
        "unbalanced": unbalanced,
        "regulated": regulated,
    }
    with tempfile.TemporaryDirectory() as work:
        for name, prepare in fleets.items():
            with ExitStack() as stack:
                fleet = Fleet(programs, Path(work, name), stack)
                size = prepare(fleet)
                fleet.simulate()
                fleet.operate(size)
        with tarfile.open(archive, "w:xz") as packed:
            for name in fleets:
                packed.add(Path(work, name), name, filter=lambda file: file.replace(uid=0, gid=0, uname="", gname="", deep=False))


if __name__ == "__main__":
    main()
