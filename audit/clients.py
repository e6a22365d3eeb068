"""The forecast client and the status client. Each writes down what it sent and what it got back."""

import asyncio
import copy
import json
import time

from bench import NODE_PORT

# Every bad post carries a session this far ahead, so one that was taken after all shows in the status. A node refuses
# a jump of more than 100 for that reason alone, which would hide whether it noticed what else is wrong.
POISON = 90


async def request(node, line, headers=(), body=b"", life=None, patience_s=20):
    """Returns the status and body, or `(None, None)`. With `life`, only that life of the node is asked."""
    writer = None
    try:
        async with asyncio.timeout(patience_s):
            reader, writer = await asyncio.open_connection(node.host, NODE_PORT)
            if life not in (None, node.life):
                return None, None
            head = [f"{line} HTTP/1.1", "Host: node", "Connection: close", f"Content-Length: {len(body)}", *headers]
            writer.write("\r\n".join([*head, "", ""]).encode() + body)
            answer = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            length = int(answer.partition("content-length:")[2].split()[0])
            return int(answer.split()[1]), json.loads(await reader.readexactly(length))
    except (OSError, TimeoutError, asyncio.IncompleteReadError):
        return None, None
    finally:
        if writer:
            writer.close()


def longest_body(sites):
    """In bytes, by docs/operate/publishing.md."""
    return 32 * 1024 + sum(512 * (1 + len(site["devices"])) + 8 * 1024 * bool(site.get("wiring")) for site in sites)


class Forecaster:
    """Posts as docs/operate/publishing.md tells a client to, and also as it tells one not to."""

    def __init__(self, bench):
        self.bench, self.issued, self.withheld = bench, {}, set()

    @property
    def session(self):
        return max(self.issued, default=0)

    def forecast(self, node, session):
        return node.forecasts[session - 1] | dict(issued_unix_s=self.issued[session])

    def rows(self, session):
        """Those of the whole network. With standbys, a node's own share is only a part of what it is sent."""
        return [row for node in self.bench.nodes for row in node.forecasts[session - 1]["rows"] if self.bench.home_of[row["bus"]] == node]

    def issue(self, kind, rows_ahead=None, **details):
        """`keep_delivered` then posts it, unless there is a broker. `rows_ahead` are the next session's provisional ones."""
        session = self.session + 1
        forecast = self.bench.nodes[0].forecasts[session - 1] | dict(rows=self.rows(session), buses=None)
        self.bench.note("issue", session=session, kind=kind, forecast=forecast, layout=len(self.bench.networks) - 1, **details)
        self.issued[session] = round(time.time(), 3)
        if self.bench.broker:
            self.bench.broker.publish(kind, forecast, self.issued[session], rows_ahead)
        return session

    async def post(self, node, session):
        return await self._send(node, session, "valid", json.dumps(self.forecast(node, session)).encode())

    async def _send(self, node, session, kind, body, token=None, content_type="application/json", life=None):
        headers = [f"Authorization: Bearer {node.token if token is None else token}", f"Content-Type: {content_type}"]
        details = dict(node=node.number, session=session, kind=kind, sent=time.time(), life=node.life)
        status, _ = await request(node, "POST /v1/forecasts", headers, body, life=node.life if life is None else life)
        self.bench.note("post", status=status, **details)
        return status

    async def keep_delivered(self, node):
        """Posts the newest forecast until this life of the node has answered."""
        answered = None
        while not self.bench.broker:
            wanted = self.session, node.life
            if self.session and wanted != answered and (node.number, self.session) not in self.withheld:
                answered = wanted if await self.post(node, self.session) not in (None, 503) else None
            await asyncio.sleep(0.02 if answered else 0.2)

    async def post_conflicting(self, node):
        session, life = self.session, node.life
        if (node.number, session) not in self.withheld and await self.post(node, session) == 200:
            other = self.forecast(node, session) | dict(energy_price=-500.0)
            await self._send(node, session, "conflicting", json.dumps(other).encode(), life=life)

    async def post_bad(self, node):
        """Sends one of each kind of post that must be refused."""
        good = self.forecast(node, self.session) | dict(session=self.session + POISON)
        device = next(index for index, row in enumerate(good["rows"]) if "device" in row)

        def edited(**changes):
            forecast = copy.deepcopy(good)
            forecast["rows"][device].update(changes)
            return json.dumps(forecast).encode()

        posts = {
            "no token": dict(body=edited(), token=""),
            "wrong token": dict(body=edited(), token=node.token[:-1]),
            "another node's token": dict(body=edited(), token=self.bench.nodes[node.number - 1].token),
            "wrong type": dict(body=edited(), content_type="text/plain"),
            "no query": dict(body=b"bus,p_kw,q_kvar\n", content_type="text/csv"),
            "too long": dict(body=edited().ljust(longest_body(node.part["sites"]) + 1)),
            "not a number": dict(body=edited(p_kw=float("nan"))),
            "empty range": dict(body=edited(p_min_kw=2, p_max_kw=1)),
            "foreign device": dict(body=edited(device=10**9)),
            "cut short": dict(body=edited()[:-9]),
            "missing row": dict(body=json.dumps(good | dict(rows=[])).encode()),
        }
        for kind, post in posts.items():
            await self._send(node, good["session"], kind, **post)


async def watch_status(bench, node, every_s):
    """Asks for every bus's status, at once in each new life, and notes the buses whose answers have changed."""
    while True:
        asked, life = time.time(), node.life
        status, buses = await request(node, "GET /v1/buses", [f"Authorization: Bearer {node.token}"], life=life)
        if status == 200:
            fields = ("session", "forecast", "phase", "reason", "is_centre")
            now = {bus["bus"]: {name: bus[name] for name in fields} | _applied(bus["applied"]) for bus in buses}
            changed = {bus: view for bus, view in now.items() if node.view.get(bus) != view}
            gone = sorted(node.view.keys() - now.keys())
            bench.note("status", node=node.number, life=life, asked=asked, changed=changed, gone=gone)
            node.view, node.seen_life = now, life
        await asyncio.sleep(0.02)
        while node.seen_life == node.life and time.time() < asked + every_s:
            await asyncio.sleep(0.02)


async def note_uptime(bench, node):
    status, answer = await request(node, "GET /v1/status") if node.process else (None, None)
    if status == 200:
        bench.note("uptime", node=node.number, life=node.life, uptime_s=answer["uptime_s"])


def _applied(applied):
    setpoints = applied and [[one["device"], one["p_kw"] / 1e3, one["q_kvar"] / 1e3] for one in applied["setpoints"]]
    assumed = {name: applied and applied[name] for name in ("left_out", "is_provisional", "is_unproved", "exceeded")}
    return dict(applied=applied and applied["session"], setpoints=setpoints, **assumed)
