"""The bench and the forecast client of a fleet."""

import asyncio
import json
import re
import time
from functools import partial

from bench import Bench
from clients import Forecaster, request
from network import Network

from . import markers, modbus

MODBUS_PORT, UNITS_PER_PORT = 7510, 200


class FleetBench(Bench):
    """Each host reaches the same devices at an address of its own, which tells the audit who wrote to them.

    `node_of` has the host that last wrote to each bus's devices, and `home_of` the one that it was provisioned on.
    """

    def __init__(self, binary, folder, subnet, seed, features):
        super().__init__(binary, folder, subnet, seed, features)
        self.revert_s, self.write_delay_s = [(30, 10), (20, 4)][seed % 2]
        self.bus_of = {device["id"]: site["bus"] for node in self.nodes for site in node.sites for device in site["devices"]}
        network = Network(folder / "case")
        self.devices = {
            # One inverter in five lacks model 705, although the case gives it a curve.
            id: modbus.Device(id, s_max, -3 if markers.is_marker(id) else -1, has_curve and id % 5 > 0, self.on_change)
            for id, s_max, has_curve in zip(network.devices, network.s_max, network.has_curve)
        }

    def candidates(self, home):
        group = next(group for group in home.part["failover"]["groups"] if group["home"] == home.number)
        return [home, *(self.nodes[number] for number in group["standbys"])]

    async def connect_devices(self, node):
        candidates = [candidate.number for candidate in self.candidates(node)]
        self.note("shard", home=node.number, candidates=candidates)
        ids, lines = [device["id"] for site in node.part["sites"] for device in site["devices"]], []
        for port, first in enumerate(range(0, len(ids), UNITS_PER_PORT), MODBUS_PORT):
            units = dict(enumerate((self.devices[id] for id in ids[first:first + UNITS_PER_PORT]), 1))
            await asyncio.start_server(partial(modbus.serve, units, partial(self.on_write, node), host=node), node.host, port, backlog=1024)
            lines += [f'{{ device = {one.id}, address = "{node.host}:{port}", unit = {unit} }}' for unit, one in units.items()]
        table = f'driver = "sunspec"\nrevert_s = {self.revert_s}\nwrite_delay_s = {self.write_delay_s}\nunits = [{",".join(lines)}]\n'
        settings = (node.bundle / "node.toml").read_text()
        (node.bundle / "node.toml").write_text(re.sub(r"(?<=\[devices]\n)(.+\n)+", table, settings))

    def on_write(self, node, device, address, words, arrived):
        self.note("write", node=node.number, device=device.id, address=address, words=words, arrived=arrived)
        self.node_of[self.bus_of[device.id]] = node

    def on_change(self, device, before, cause):
        bus = self.bus_of[device.id]
        self.note("device", device=device.id, bus=bus, cause=cause, node=self.node_of[bus].number, **device.state)
        if markers.is_marker(device.id) and before["p"] != device.state["p"]:
            self.following[bus] = markers.session_of(device.state["p"])
            for hook in list(self.before_confirming):
                hook(bus, "apply" if self.following[bus] else "release")

    def set_reachable(self, devices, is_reachable):
        self.note("reach", devices=devices, is_reachable=is_reachable)
        for id in devices:
            self.devices[id].is_reachable = is_reachable


class FleetForecaster(Forecaster):
    """Posts to the standbys too, and posts each session's provisional forecast along with the session before.

    That has the rows of the session before. `unforecast` has, by session, the buses whose real forecast is sent to nobody,
    and `unprovided` those whose provisional one is not.
    """

    def __init__(self, bench):
        super().__init__(bench)
        self.unforecast, self.unprovided = {}, {}
        for forecast in (forecast for node in bench.nodes for forecast in node.forecasts):
            forecast["rows"] = markers.mark(forecast["rows"], forecast["session"], False)

    def issue(self, kind):
        session = self.session + 1
        return super().issue(
            kind, markers.mark(self.rows(session), session + 1, True),
            provisional_rows=markers.mark(self.rows(max(1, session - 1)), session, True),
            unforecast=self.unforecast.get(session, []), unprovided=self.unprovided.get(session, []),
        )

    async def post(self, node, session):
        real = _without(self.forecast(node, session), self.unforecast.get(session, []))
        status = await self._send(node, session, "valid", json.dumps(real).encode()) if real["buses"] else 200
        rows = markers.mark(node.forecasts[session - 1]["rows"], session + 1, True)
        ahead = {key: real[key] for key in ("issued_unix_s", "trees")}
        ahead |= dict(session=session + 1, buses=node.forecasts[0]["buses"], rows=rows)
        ahead = _without(ahead, self.unprovided.get(session + 1, []))
        headers = [f"Authorization: Bearer {node.token}", "Content-Type: application/json"]
        sent = time.time()
        answer, _ = await request(node, "POST /v1/provisional-forecasts", headers, json.dumps(ahead).encode())
        self.bench.note("provisional", node=node.number, session=session + 1, sent=sent, status=answer)
        return answer and status

    async def post_conflicting(self, node):
        """A host that runs none of its shards just now has no controller to refuse a changed forecast."""


def _without(forecast, buses):
    rows = [row for row in forecast["rows"] if row["bus"] not in buses]
    return forecast | dict(rows=rows, buses=[bus for bus in forecast["buses"] if bus not in buses])
