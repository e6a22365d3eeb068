"""The live view of real node processes, opened in Chromium."""

import json
import random
import re
import signal
import time
import urllib.error
import urllib.request
import zlib
from functools import partial

import pandas as pd
import pytest
from conftest import pixels
from playwright.sync_api import expect

APPLIED = [0x12, 0xA3, 0x83]
NO_ANSWER = [0x1C, 0x27, 0x33]
PATIENTLY = {"timeout": 90_000}


@pytest.fixture
def page(browser):
    """Any error in a script fails the test, and so does any request but a GET to this machine."""
    page, problems = browser.new_page(viewport={"width": 1400, "height": 1100}), []
    page.on("pageerror", lambda error: problems.append(error.stack))
    is_local_read = lambda request: request.method == "GET" and request.url.startswith("http://127.0.0.1:")
    page.on("request", lambda request: is_local_read(request) or problems.append(request.url))
    yield page
    page.close()
    assert problems == []


def url_of(process):
    """The address that a command prints for its live view."""
    return next(found[0] for line in process.stdout if (found := re.search(r"http://\S+", line)))


def tile(page, meaning):
    return page.locator(".tile", has_text=meaning).locator("b")


def problem(page, what):
    return page.locator("#problems tr", has=page.locator("td:first-child", has_text=what))


class Fleet:
    """Five provisioned nodes on this machine, and their live view. `start` starts a `feederwide` command."""

    def __init__(self, command, start, folder, options):
        self.start, self.case, self.hosts = start, folder / "case", folder / "hosts.txt"
        block, port = random.randrange(201, 250), random.randrange(10_000, 30_000)
        self.addresses = [f"127.{block}.0.{nth + 1}:{port}" for nth in range(5)]
        self.hosts.write_text("\n".join(self.addresses))
        command("generate", self.case, "--buses", "100", "--depth", "8", "--sessions", "3")
        command("provision", self.case, "--hosts", self.hosts, "--out", folder / "bundles", "--links", "lan", *options)
        self.bundles = [folder / "bundles" / address.replace(":", "-") for address in self.addresses]
        self.nodes = [start("node", bundle) for bundle in self.bundles]
        self.watcher = self.watch()

    def watch(self, *options, listen="127.0.0.1:0"):
        return self.start("watch", self.case, "--hosts", self.hosts, "--listen", listen, *options)

    def post(self, session, hosts):
        issued = time.time()
        for host in hosts:
            body = json.loads((self.bundles[host] / "forecasts.jsonl").read_text().splitlines()[session - 1])
            token = (self.bundles[host] / "token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            data = json.dumps(body | {"issued_unix_s": issued}).encode()
            urllib.request.urlopen(urllib.request.Request(f"http://{self.addresses[host]}/v1/forecasts", data, headers))


@pytest.fixture
def fleet(request, command, start, program, page, tmp_path):
    """A fleet that waits for its first forecast, in view on the `page`. A parameter gives options of `provision`."""
    fleet = Fleet(command, partial(start, program), tmp_path, getattr(request, "param", []))
    page.goto(url_of(fleet.watcher))
    expect(page.locator("#states")).to_have_text("100 waiting for a forecast", **PATIENTLY)
    return fleet


def expect_session(page, number, outcome):
    expect(page.locator("nav")).to_contain_text(re.compile(rf"Session {number}\s+{outcome}"), **PATIENTLY)


@pytest.mark.parametrize("fleet", [["--failover"]], indirect=True, ids=["failover"])
def test_a_takeover_and_the_return_of_the_host_are_shown(fleet, page, command):
    fleet.post(1, range(5))
    expect_session(page, 1, "applied")
    expect(tile(page, "more host failures")).to_have_text("2")
    expect(tile(page, "planned for the devices")).to_contain_text(" kW")
    expect(tile(page, "measured at the devices")).to_have_count(0)
    expect(page.locator("#problems-note")).to_have_text("nothing")
    assert pixels(page, "map", APPLIED) > 500

    fleet.nodes[2].kill()
    expect(problem(page, "host 2")).to_contain_text(re.compile(r"not answered.*refused.*host \d stands in"), **PATIENTLY)
    shards = json.loads(command("status", "--show", "shards", "--format", "json", *fleet.addresses[:2], *fleet.addresses[3:], check=False))
    standby = next(row["host"] for row in shards if row["home"] == 2 and row["holder"] == row["host"])
    expect(page.locator("#shards tbody tr").first.locator("td")).to_have_text([f"2 ({fleet.addresses[2]})", re.compile(r"\d+"), f"host {standby}", "1"])
    expect(tile(page, "hosts answer")).to_have_text("4 of 5")
    fleet.post(2, [0, 1, 3, 4])
    expect_session(page, 2, "applied")

    fleet.start("node", fleet.bundles[2])
    expect(page.locator("#problems-note")).to_have_text("nothing", **PATIENTLY)
    expect(tile(page, "replaced by a standby")).to_have_text("0")


def test_the_fleet_s_table_and_the_search(fleet, page):
    find = partial(search, page)
    fleet.post(1, range(5))
    expect(page.locator("#trees tbody tr")).to_contain_text(re.compile(r"applied100%session 1, at [\d:]{16}"), **PATIENTLY)
    expect(tile(page, "reachable devices served")).to_have_text("100%")
    expect(page.locator(".tile", has_text="devices served")).to_contain_text(re.compile(r"in session 1, issued at [\d:]{8}"))
    device = pd.read_csv(fleet.case / "devices.csv", dtype=str).iloc[-1]
    expect(find("17")).to_contain_text("Bus 17,")
    expect(find(f" Device {device.device}")).to_contain_text(f"Bus {device.bus},")
    for nothing in ("bus 12345", "9" * 30, "<b>"):
        find(nothing)
        expect(page.locator("#found")).to_have_text("No such bus, device or host.")
        expect(page.locator("#chosen")).to_be_hidden()

    fleet.nodes[2].kill()
    expect(find(fleet.addresses[2].split(":")[0])).to_contain_text("does not answer", **PATIENTLY)
    roster = json.loads((fleet.bundles[2].parent / "roster.json").read_text())
    listed = page.locator("#chosen").inner_text().split("Its buses: ")[1].rstrip(".").split()
    assert sorted(map(int, listed)) == roster["hosts"][2]["own_buses"]


def test_a_node_tells_only_a_reader_of_its_changes_and_nothing_twice(fleet):
    url = f"http://{fleet.addresses[0]}/v1/summaries"
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(url)
    token = (fleet.bundles[0] / "token").read_text().strip()
    text, inflater = b"", zlib.decompressobj(wbits=31)
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})) as stream:
        while text.count(b"\n") < 20 and not text.endswith(b"\n{}\n"):
            text += inflater.decompress(stream.read1())
    first, *_, last = map(json.loads, text.splitlines())
    assert first["lines"] and last == {}


def test_a_frozen_host_is_not_shown_as_it_last_was(fleet, page):
    fleet.post(1, range(5))
    expect_session(page, 1, "applied")
    dark = pixels(page, "map", NO_ANSWER)

    fleet.nodes[3].send_signal(signal.SIGSTOP)
    fleet.post(2, [0, 1, 2, 4])
    expect(problem(page, "host 3")).to_contain_text("timed out", **PATIENTLY)
    expect_session(page, 2, "running")
    assert pixels(page, "map", NO_ANSWER) > dark + 50 and pixels(page, "map", APPLIED) == 0
    expect(problem(page, "link").first).to_contain_text(re.compile(r"bus \d+ has not heard bus \d+ for \d+ s"), **PATIENTLY)


def test_the_page_says_when_it_has_lost_its_server_and_sessions_go_on(fleet, page):
    url, watch = page.url, fleet.watcher
    for request, status in [({"method": "POST"}, 405), ({"headers": {"Host": "attacker.example"}}, 403)]:
        with pytest.raises(urllib.error.HTTPError, match=str(status)):
            urllib.request.urlopen(urllib.request.Request(f"{url}view.json", **request))

    watch.send_signal(signal.SIGSTOP)
    fleet.post(1, range(5))
    expect(page.locator("#lost")).to_contain_text("does not answer", **PATIENTLY)
    watch.kill()
    watch.wait()

    # The page comes back by itself. This time the list of hosts is in the wrong order.
    fleet.hosts.write_text("\n".join(reversed(fleet.addresses)))
    fleet.watch(listen=url.split("/")[2])
    expect_session(page, 1, "applied")
    expect(page.locator("#lost")).to_be_hidden()
    expect(problem(page, "host 0")).to_contain_text("which the list of hosts puts elsewhere")


def test_a_forecast_that_is_overdue_is_a_problem_until_the_next_has_come(fleet, page):
    page.goto(url_of(fleet.watch("--period-s", "8")))
    for session in 1, 2:
        fleet.post(session, range(5))
        expect_session(page, session, "applied")
        expect(page.locator("#problems-note")).to_have_text("nothing")
        expect_session(page, session, "next forecast overdue")
        expect(problem(page, "tree 0")).to_contain_text(re.compile(r"overdue, since none has come for \d+ s"))


def test_a_fleet_that_is_down_has_no_counts_and_one_that_has_restarted_runs_no_session(fleet, page):
    fleet.post(1, range(5))
    expect_session(page, 1, "applied")
    counts = [tile(page, meaning) for meaning in ("links down", "devices with a problem", "buses with a problem")]
    for node in fleet.nodes:
        node.kill()
        node.wait()
    expect(tile(page, "hosts answer")).to_have_text("0 of 5", **PATIENTLY)
    assert [count.inner_text() for count in counts] == ["?"] * 3

    for bundle in fleet.bundles:
        fleet.start("node", bundle)
    expect_session(page, 1, "waiting for a forecast")
    expect(problem(page, "tree 0")).to_contain_text("session 1 is not being run or applied")
    fleet.post(2, range(5))
    expect_session(page, 2, "applied")
    expect(page.locator("#problems-note")).to_have_text("nothing", **PATIENTLY)
    assert [count.inner_text() for count in counts] == ["0"] * 3


def test_the_time_without_the_server_is_a_gap_in_the_timeline(fleet, page):
    def applied_columns():
        """For each column of the timeline's pixels, whether it shows the buses as applied."""
        read = """(canvas, colour) => {
            const { data } = canvas.getContext("2d").getImageData(0, Math.round(canvas.height / 3), canvas.width, 1);
            const isApplied = (x) => colour.every((part, k) => Math.abs(data[4 * x + k] - part) < 3);
            return Array.from({ length: canvas.width }, (_, x) => (isApplied(x) ? "#" : " ")).join("");
        }"""
        return page.locator("#timeline canvas").evaluate(read, APPLIED).strip()

    fleet.post(1, range(5))
    expect_session(page, 1, "applied")
    # The pauses are what is drawn.
    page.wait_for_timeout(2000)
    fleet.watcher.send_signal(signal.SIGSTOP)
    expect_session(page, 1, "no answer")
    page.wait_for_timeout(5000)
    fleet.watcher.send_signal(signal.SIGCONT)
    expect_session(page, 1, "applied")
    page.wait_for_timeout(2000)
    assert re.search("# {30,}#", applied_columns())


def test_the_page_opens_on_a_small_tree_whose_session_has_failed(command, start, program, page, tmp_path):
    case, bundles = tmp_path / "case", tmp_path / "bundles"
    (tmp_path / "hosts.txt").write_text(f"127.{random.randrange(201, 250)}.0.1:{random.randrange(10_000, 30_000)}")
    command("generate", case, "--buses", "60", "--depth", "6", "--sessions", "1", "--with", "forest")
    buses = pd.read_csv(case / "buses.csv", dtype=str)
    parents = dict(zip(buses.bus, buses.parent, strict=True))

    def source_of(bus):
        return bus if pd.isna(parents[bus]) else source_of(parents[bus])

    sources = buses.bus.map(source_of)
    small = sources.value_counts().index[1]
    # No device can lift the voltage so far.
    buses.loc[(sources == small) & buses.parent.notna(), ["v_min_pu", "v_max_pu"]] = ["1.4", "1.5"]
    buses.to_csv(case / "buses.csv", index=False)
    command("provision", case, "--hosts", tmp_path / "hosts.txt", "--out", bundles, "--links", "lan", "--whole-network")
    start(program, "node", next(bundles.glob("127.*")))
    url = url_of(start(program, "watch", case, "--bundles", bundles, "--listen", "127.0.0.1:0"))
    page.goto(url)
    expect(page.locator("#outcome")).to_have_text("waiting for a forecast", **PATIENTLY)
    command("publish", bundles, case / "forecast.csv", "--session", "1", "--energy-price", "80", "--loss-price", "50")
    expect_session(page, 1, "failed")

    page.goto(url)
    expect_session(page, 1, "failed")
    expect(page.locator("#tree option:checked")).to_contain_text(f"Source {small},")
    expect(problem(page, f"tree {small}")).to_contain_text("session 1 has failed")
    expect(tile(page, "trees are on")).to_have_text(f"{sources.nunique() - 1} of {sources.nunique()}")
    expect(page.locator("#trees tbody tr").first).to_contain_text(re.compile(rf"Source {small}.*failed0%"))
    expect(page.locator("#failure")).to_contain_text(re.compile(r"last failure was session 1.*bus \d+"))
    assert page.evaluate("marks(live.view, live.view.trees[live.view.worst_tree].last_failure).at(-1).label") == "at fault in session 1"
    path, anchor = page.locator("#failure a").get_attribute("href").split("#")
    runbook = urllib.request.urlopen(url + path).read().decode()
    assert f'id="{anchor}"' in runbook and "<td><code>limit</code></td>" in runbook
    expect(page.locator("#failure")).to_contain_text("The runbook calls that limit.")
    expect(page.locator("#marks")).to_have_text("a problem")
    page.locator("#tree").select_option(index=0)
    expect_session(page, 1, "applied")
    expect(problem(page, f"tree {small}")).to_be_visible()


def test_a_host_that_has_not_taken_a_change_of_network_is_named(fleet, page, command, tmp_path):
    row = "bus=500,parent=7,r_pu=0.01,x_pu=0.01,v_min_pu=0.9,v_max_pu=1.1"
    command("change", fleet.case, "--bundles", tmp_path / "bundles", "--add-bus", row)

    page.goto(url_of(fleet.start("watch", fleet.case, "--bundles", tmp_path / "bundles", "--listen", "127.0.0.1:0")))
    expect(page.locator("#problems")).to_contain_text("its bus 7 is missing from the case, or has other neighbours there")
    for node in fleet.nodes:
        node.send_signal(signal.SIGHUP)
    expect(page.locator("#states")).to_have_text("101 waiting for a forecast", **PATIENTLY)
    expect(page.locator("#problems-note")).to_have_text("nothing", **PATIENTLY)


FAULTS = """
[[fault]]
session = 1
who = { devices = [3] }
do = { kind = "unreachable" }

[[fault]]
session = 2
who = { buses = [17] }
do = { kind = "forecast", delivery = "never" }
"""


def test_devices_out_of_reach_and_provisional_forecasts_are_listed(command, start, program, page, tmp_path):
    (tmp_path / "faults.toml").write_text(FAULTS)
    command("generate", tmp_path / "case", "--buses", "40", "--depth", "5", "--sessions", "3", "--provisional", "--unbalanced")
    options = "--out record --links lan --processes 2 --period-s 25 --revert-s 4 --faults faults.toml --watch"
    page.goto(url_of(start(program, "run", "case", *options.split())))
    expect(problem(page, "device 3 ")).to_contain_text("left it out", **PATIENTLY)
    expect(page.locator("#problems")).to_contain_text("it had no forecast for session 2", **PATIENTLY)


def search(page, text):
    page.locator("#sought").fill(text)
    page.locator("#sought").press("Enter")
    return page.locator("#chosen")


@pytest.fixture
def with_devices(command, start, program, page, tmp_path):
    """One node that drives over a hundred devices, in view. Their plant is yet to be started."""
    case, bundles = tmp_path / "case", tmp_path / "bundles"
    block = random.randrange(201, 250)
    (tmp_path / "hosts.txt").write_text(f"127.{block}.0.1:{random.randrange(10_000, 30_000)}")
    command("generate", case, "--buses", "220", "--depth", "6", "--sessions", "1")
    plant = f"127.{block}.1.1:{random.randrange(10_000, 30_000)}"
    command("provision", case, "--hosts", tmp_path / "hosts.txt", "--out", bundles, "--links", "lan", "--bench", "--plant", plant)
    start(program, "node", next(bundles.glob("127.*")))
    page.goto(url_of(start(program, "watch", case, "--bundles", bundles, "--listen", "127.0.0.1:0")))
    return pd.read_csv(case / "devices.csv"), plant


def test_a_device_shows_its_own_setpoint_and_its_order(with_devices, command, start, program, page, tmp_path):
    devices, plant = with_devices
    start(program, "plant", "--record", "record", "--listen", plant)
    inverter = devices.query("kind == 'solar'").device.iloc[0]
    expect(search(page, f"device {inverter}")).to_contain_text(f"device {inverter}: released", **PATIENTLY)
    expect(page.locator("#states")).to_have_text("220 waiting for a forecast", **PATIENTLY)
    command("publish", "bundles", "case/forecast.csv", "--session", "1", "--energy-price", "80", "--loss-price", "50", cwd=tmp_path)
    expect(page.locator("#chosen")).to_contain_text(re.compile(rf"device {inverter}: following, [\d.]+ kW and -?[\d.]+ kvar planned. Its bus"), **PATIENTLY)
    command("order", "cap", "bundles", "--kw", "0", "--device", str(inverter), "--reason", "a test", cwd=tmp_path)
    expect(page.locator("#chosen")).to_contain_text("capped at 0.00 kW by an order", **PATIENTLY)


def test_a_silent_device_shows_its_problem_although_the_list_is_cut_off(with_devices, page):
    devices, _ = with_devices
    expect(tile(page, "devices with a problem")).to_have_text(str(len(devices)), **PATIENTLY)
    listed = page.locator("#problems").inner_text()
    unlisted = next(device for device in devices.device if f"device {device} at" not in listed)
    expect(search(page, f"device {unlisted}")).to_contain_text(re.compile(rf"device {unlisted}: (unconfirmed|lapsed). Its bus.*device {unlisted}: "))


def test_the_served_share_does_not_fall_when_a_host_dies_and_is_unknown_when_all_have(fleet, page):
    fleet.post(1, range(5))
    expect(tile(page, "devices served")).to_have_text("100%", **PATIENTLY)
    for answering, node in zip(range(4, -1, -1), fleet.nodes):
        node.kill()
        expect(tile(page, "hosts answer")).to_have_text(f"{answering} of 5", **PATIENTLY)
        assert tile(page, "devices served").inner_text() == ("100%" if answering else "?")


def test_a_session_that_is_replaced_before_it_commits_is_a_failure(fleet, page):
    fleet.post(1, range(5))
    expect_session(page, 1, "applied")
    for session in 2, 3:
        fleet.post(session, range(4))
        expect_session(page, session, "running")
    expect(page.locator("#failure")).to_contain_text(re.compile("session 2.*before a commit"))
    expect(problem(page, "tree 0")).to_contain_text("session 2 was not applied")
    expect(tile(page, "devices served")).to_have_text("0%")


def test_a_view_without_tokens_says_so_and_makes_up_no_fault(fleet, page, tmp_path):
    fleet.post(1, range(5))
    (tmp_path / "bundles").rename(tmp_path / "elsewhere")
    page.goto(url_of(fleet.watch()))
    (tmp_path / "elsewhere").rename(tmp_path / "bundles")
    expect_session(page, 1, "applied")
    expect(problem(page, "host 0")).to_contain_text("its token is missing")
    expect(page.locator("#problems")).not_to_contain_text("other neighbours")
    assert [tile(page, meaning).inner_text() for meaning in ("devices served", "links down")] == ["?", "?"]
