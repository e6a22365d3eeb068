"""Real node processes on loopback, and all that surrounds them: the wires, the devices and the journal.

Every datagram between two nodes passes through a relay here, and every order to a device ends here.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import time
from collections import deque

import halting
import plant
from broker import Broker
from network import Network

NODE_PORT, RELAY_PORT, PLANT_PORT = 7500, 7501, 7502


class Node:
    """One `feederwide node` process, through all its incarnations. Its peers know it by the address of its relay."""

    def __init__(self, bench, number):
        self.bench, self.number = bench, number
        self.host = f"{bench.subnet}.{number + 1}"
        self.name = f"{self.host}-{RELAY_PORT}"
        self.original = bench.folder / "bundles" / self.name
        self.bundle = shutil.copytree(self.original, bench.folder / f"n{number}")
        self.clocks = halting.Clocks(self) if "halting" in bench.features else None
        self.data, self.backup = self.bundle / "data", self.bundle / "backup"
        self.process, self.life = None, 0
        self.token = (self.bundle / "token").read_text().strip()
        self.forecasts = [json.loads(line) for line in (self.bundle / "forecasts.jsonl").read_text().splitlines()]
        self.part = json.loads((self.bundle / "sites.json").read_text())
        # With standbys, a bundle also has the buses of the hosts that this one stands by for.
        own = self.part.get("failover") and self.part["failover"]["shards"][str(number)]
        self.sites = [site for site in self.part["sites"] if not own or site["bus"] in own]
        self.buses = [site["bus"] for site in self.sites]
        self.watchers, self.view, self.seen_life = [], {}, None

    def install(self):
        """Copies what `change` and `rotate-keys` rewrite."""
        self.bench.note("install", node=self.number, layout=len(self.bench.networks) - 1)
        for path in self.original.glob("*.json"):
            os.replace(shutil.copy(path, self.bundle / "new"), self.bundle / path.name)

    def set_up(self):
        settings = (self.bundle / "node.toml").read_text()
        settings = re.sub(r'listen = ".*"', f'listen = "{self.host}:{NODE_PORT}"', settings)
        settings = re.sub(r'(?<="plant"\n)address = ".*"', f'address = "{self.host}:{PLANT_PORT}"', settings)
        (self.bundle / "node.toml").write_text(settings)
        (self.bundle / "record").mkdir()
        self._drain(self.bundle / "record" / f"{self.name}.jsonl", f"n{self.number}.logbook")
        self.stderr = self._drain(self.bundle / "stderr", f"n{self.number}.stderr")

    def _drain(self, path, name):
        """The node writes into a pipe, so that a full disk does not cost the evidence."""
        os.mkfifo(path)
        pipe = os.open(path, os.O_RDWR | os.O_NONBLOCK)
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20 if len(self.buses) > 100 else 1 << 16)
        copy = self.bench.cleanup.enter_context(open(self.bench.folder / name, "wb"))

        def read():
            text = os.read(pipe, 1 << 20)
            copy.write(text)
            for watcher in list(self.watchers):
                watcher(text)

        asyncio.get_running_loop().add_reader(pipe, read)
        return path

    def start(self):
        self.life += 1
        self.bench.note("start", node=self.number, life=self.life)
        with open(self.stderr, "wb") as stderr:
            # Python ignores SIGXFSZ. The node inherits that, so a file size limit looks to it like a full disk.
            command, environment = [self.bench.binary, "node", self.bundle], self.clocks and os.environ | self.clocks.environment
            self.process = subprocess.Popen(command, stdout=stderr, stderr=stderr, env=environment, restore_signals=False)

    def kill(self):
        if self.process.poll() is not None:
            self.bench.note("died", node=self.number, code=self.process.returncode)
        else:
            status = open(f"/proc/{self.process.pid}/status").read()
            self.bench.note("memory", node=self.number, kb=int(re.search(r"VmHWM:\s*(\d+)", status)[1]))
        self.process.kill()
        self.process.wait()
        self.process = None

    def has_caught_up(self, bus):
        view = self.view.get(bus, {})
        return self.seen_life == self.life and view.get("is_centre") is not None and view["phase"] != "joining"

    def pause(self, is_paused):
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def _limit_files(self, size):
        if self.process.poll() is None:
            resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def fill_disk(self):
        self._limit_files(0)

    def free_disk(self):
        """A node that cannot open its store exits with 3, as documented. Its service would start it again."""
        if self.seen_life != self.life and self.process.poll() == 3:
            return self.start()
        self._limit_files(resource.RLIM_INFINITY)

    def records_written(self):
        with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(self.data / "state.db")) as store:
            return store.execute("SELECT max(rowid) FROM records").fetchone()[0] or 0
        return 0

    def back_up(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        with contextlib.suppress(OSError):
            shutil.copytree(self.data, self.backup)

    def damage(self, disk, random):
        """Does to the folder of a dead node what docs/operate/many-machines.md says of each kind of disk."""
        if disk in ("empty", "old"):
            shutil.rmtree(self.data, ignore_errors=True)
            if disk == "old" and self.backup.exists():
                shutil.copytree(self.backup, self.data)
        for path in sorted(self.data.glob("state.db*")) if disk in ("torn", "corrupt") else []:
            content = bytearray(path.read_bytes())
            if content and disk == "torn":
                del content[random.randrange(len(content)):]
            for _ in range(random.choice([1, 8, 64]) if content and disk == "corrupt" else 0):
                content[random.randrange(len(content))] ^= 1 << random.randrange(8)
            path.write_bytes(content)


class Relay:
    """Carries datagrams to one node, a few milliseconds late, and keeps some for a stranger to use."""

    def __init__(self, bench, node):
        self.bench, self.node, self.overheard = bench, node, deque(maxlen=4000)
        self.socket = bench.cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self.socket.bind((node.host, RELAY_PORT))
        asyncio.get_running_loop().add_reader(self.socket, self.drain)
        bench.cleanup.callback(asyncio.get_running_loop().remove_reader, self.socket)

    def drain(self):
        """Takes all that is waiting, or a busy audit would be a link that is seconds slow. Copies in a row go as one."""
        last = None
        with contextlib.suppress(BlockingIOError):
            for _ in range(2000):
                if (received := self.socket.recvfrom(2048)) != last or self.bench.losses:
                    self.datagram_received(*received)
                last = received

    def datagram_received(self, datagram, sender):
        if len(self.overheard) < 2000 or self.bench.noise.random() < 0.05:
            self.overheard.append(datagram)
        detour_s = sum(by_s for direction, by_s in self.bench.detours if direction == (sender[0], self.node.host))
        delay_s = self.bench.noise.uniform(0.002, 0.01) + detour_s
        asyncio.get_running_loop().call_later(delay_s, self.forward, datagram, sender[0])

    def forward(self, datagram, sender):
        losses = (share for (source, to), share in self.bench.losses if (source, to) == (sender, self.node.host))
        if self.bench.noise.random() >= max(losses, default=0):
            self.inject(datagram, next((relay for relay in self.bench.relays if relay.node.host == sender), None))

    def inject(self, datagram, source=None):
        """A node answers where a datagram has come from, so a peer's comes from that peer's relay."""
        with contextlib.suppress(OSError):
            (source or self).socket.sendto(datagram, (self.node.host, NODE_PORT))


class Bench:
    """A provisioned network. Use it with `async with`, which leaves no process behind."""

    def __init__(self, binary, folder, subnet, seed, features):
        self.binary, self.folder, self.subnet, self.features = binary, folder, subnet, features
        self.noise, self.cleanup, self.networks = random.Random(seed), contextlib.ExitStack(), []
        self.broker = Broker(self) if "broker" in features else None
        self.nodes = [Node(self, number) for number in range(len(list(folder.glob("bundles/*/node.toml"))))]
        self.node_of = {bus: node for node in self.nodes for bus in node.buses}
        self.home_of = dict(self.node_of)
        self.relays, self.losses, self.detours, self.following = [], [], [], {}
        self.devices_at, self.inverters, self.before_confirming, self.mishaps = {}, set(), [], []

    async def __aenter__(self):
        self.journal = self.cleanup.enter_context(open(self.folder / "journal.jsonl", "w"))
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, context: self.mishaps.append(context))
        self.note("trial", features=self.features)
        self.note_layout()
        if "halting" in self.features:
            halting.build_library(self.folder)
        if self.broker:
            self.broker.start()
        for node in self.nodes:
            devices = {site["bus"]: [device["id"] for device in site["devices"]] for site in node.sites}
            self.note("node", node=node.number, devices=devices, buses_held=len(node.part["sites"]))
            node.set_up()
            self.relays.append(Relay(self, node))
            await self.connect_devices(node)
        for node in self.nodes:
            node.start()
        self.lag_watcher = asyncio.create_task(self.watch_lag())
        return self

    def note_layout(self, closed=None):
        """The network with these switches closed, and the order in which the bundles now list each bus's neighbours."""
        self.networks.append(Network(self.folder / "case", closed))
        sites = (site for node in self.nodes for site in json.loads((node.original / "sites.json").read_text())["sites"])
        self.note("layout", closed=closed, ports={site["bus"]: site["neighbours"] for site in sites})

    async def watch_lag(self):
        """Notes when the audit itself was held up, and with it all links and devices."""
        while True:
            due = time.time() + 0.1
            await asyncio.sleep(0.1)
            if (lag_s := time.time() - due) > 0.25:
                self.note("lag", seconds=lag_s)

    async def __aexit__(self, *_):
        self.note("end")
        if self.broker:
            await asyncio.gather(*self.broker.runs)
            self.broker.kill()
        self.lag_watcher.cancel()
        for node in self.nodes:
            if node.process:
                node.kill()
            size = sum(path.stat().st_size for path in node.data.glob("state.db*"))
            self.note("store", node=node.number, bytes=size, records=node.records_written())
        await asyncio.sleep(0.5)
        self.cleanup.close()
        if self.mishaps:
            raise RuntimeError(f"the audit itself failed, so its record is void: {self.mishaps[0]}")

    def note(self, what, **details):
        if not self.journal.closed:
            self.journal.write(json.dumps(dict(what=what, time=time.time(), **details)) + "\n")

    async def connect_devices(self, node):
        self.devices_at |= {site["bus"]: {one["id"]: plant.Device(one["id"]) for one in site["devices"]} for site in node.sites}
        self.inverters |= {one["id"] for site in node.sites for one in site["devices"] if one["kind"] == "solar"}
        await asyncio.start_server(self.play_devices, node.host, PLANT_PORT, limit=1 << 26)

    async def play_devices(self, reader, writer):
        """Answers lines of requests. A line that a kill cut short reaches no device."""
        with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while True:
                answers, orders = [], []
                for call in json.loads(await reader.readuntil(b"\n")):
                    device = self.devices_at[call["bus"]][call["device"]]
                    may_overwrite = device.session is not None and device.id not in self.inverters
                    answer, is_order = device.serve(call["request"])
                    answers.append(answer)
                    orders += [(call["bus"], device.session, may_overwrite)] if is_order else []
                for bus, session, is_in_place in dict.fromkeys(orders):
                    self.take(bus, session, is_in_place)
                writer.write(json.dumps(answers).encode() + b"\n")
        writer.close()

    def take(self, bus, session, is_in_place=False):
        """Notes that some of a bus's devices have been given a session, or released. The others may follow in a later line."""
        devices = self.devices_at[bus].values()
        setpoints = [[device.id, device.p, device.q] for device in devices if session and device.session == session]
        holding = sorted({device.session for device in devices} - {None})
        is_whole = all(device.session == session for device in devices)
        self.note("order", bus=bus, session=session, setpoints=setpoints, holding=holding, is_whole=is_whole, is_in_place=is_in_place)
        self.following[bus] = session if is_whole else None
        for hook in list(self.before_confirming):
            hook(bus, "apply" if session else "release")
