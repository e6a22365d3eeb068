"""`feederwide report`, opened in Chromium."""

import json
import math
import re
import shutil

import pandapower
import pandapower.networks
import pandas as pd
import pytest
from conftest import pixels
from feederwide import from_pandapower, generate
from playwright.sync_api import expect

OUT_OF_LIMITS = [0xD4, 0x14, 0x5A]
APPLIES = [0x12, 0xA3, 0x83]
FAILS = [0xC8, 0x32, 0x2B]
SETPOINT = [0x1F, 0x6F, 0xB2]
STANDBY = [0x8A, 0x4F, 0xC7]
PROVISIONAL = [0xF0, 0x69, 0x1E]

# One bus is dead throughout session 3, which therefore fails.
FAULT = """
[[fault]]
session = 3
who = { buses = [17] }
for_s = 100
do = { kind = "kill" }
"""


@pytest.fixture(scope="module")
def run(command, tmp_path_factory):
    """A folder with a `case` and its `record`, with the page."""
    folder = tmp_path_factory.mktemp("run")
    (folder / "faults.toml").write_text(FAULT)
    command("generate", folder / "case", "--buses", "300", "--depth", "20", "--sessions", "4")
    command("sim", folder / "case", "--out", folder / "record", "--faults", folder / "faults.toml")
    command("report", folder / "case", folder / "record")
    return folder


@pytest.fixture
def visit(browser):
    """Opens a record's page with no network. Any error or further request fails the test."""
    page, problems = browser.new_page(offline=True, viewport={"width": 1400, "height": 1500}), []
    page.on("pageerror", lambda error: problems.append(error.stack))
    page.on("console", lambda message: message.type != "error" or problems.append(message.text))
    page.on("request", lambda request: request.is_navigation_request() or problems.append(request.url))

    def open_page(record, session):
        page.goto(f"{(record / 'report.html').as_uri()}#session={session}")
        expect(page.locator("#session-number")).to_have_text(str(session), timeout=60_000)
        return page

    yield open_page
    page.close()
    assert problems == []


def cells(page, table):
    return [row.locator("td").all_inner_texts() for row in page.locator(f"#{table} tbody tr").all()]


def number(text):
    return float(text.replace("−", "-").replace(",", ""))


def curtailed_kwh(record):
    return json.loads((record / "summary.json").read_text())["bill"]["curtailed_kwh"]


def test_the_table_agrees_with_verify(run, command, visit):
    verdict = json.loads(command("verify", run / "case", run / "record", "--faults", "--format", "json"))
    page = visit(run / "record", 1)
    rows = cells(page, "table")
    assert [row[1] for row in rows] == ["applied", "applied", "failed", "applied"]
    for row, session in zip(rows, verdict["sessions"], strict=True):
        if row[1] == "applied":
            shown = [float(cell) for cell in row[2:5]]
            judged = [session[key] for key in ("decided_s", "seconds", "certified_gap_percent")]
            assert shown == pytest.approx(judged, rel=0.006)
    expect(page.locator(".tile b").first).to_have_text("3 of 4")
    expect(page.locator("#breaches")).to_be_hidden()


def test_the_time_out_of_tolerance_is_shown_beside_the_sessions_that_end_within_it(run, visit):
    by_session = pd.read_csv(run / "record" / "excursions.csv").groupby("session").duration_s.sum()
    assert by_session.sum() > 0
    page = visit(run / "record", 1)
    tile = page.locator(".tile", has_text="out of tolerance").locator("b").inner_text()
    assert float(tile.removesuffix(" s")) == pytest.approx(by_session.sum(), rel=0.006)
    shown = [number(row[-2]) for row in cells(page, "table")]
    assert shown == pytest.approx(list(by_session.reindex(range(1, 5), fill_value=0)), rel=0.006, abs=1e-6)


def test_a_run_under_weather_is_set_beside_local_control(run, command, visit, tmp_path):
    expect(visit(run / "record", 1).locator("#comparison")).to_be_hidden()
    command("sim", run / "case", "--out", tmp_path, "--weather", "broken")
    command("report", run / "case", tmp_path)
    rows = cells(visit(tmp_path, 1), "comparison")
    assert [row[0] for row in rows[:2]] == ["Feederwide", "No control"]
    shown = [number(cell) for row in rows for cell in row[1:]]
    assert shown == pytest.approx(pd.read_csv(tmp_path / "comparison.csv", index_col=0).to_numpy().ravel(), rel=0.006, abs=1e-6)


def test_only_the_map_without_control_shows_broken_limits(run, visit):
    page = visit(run / "record", 2)
    assert pixels(page, "map-without", OUT_OF_LIMITS) > 20
    assert pixels(page, "map-with", OUT_OF_LIMITS) == 0
    expect(page.locator("#with-note")).to_contain_text("every limit holds")

    by_voltage = page.locator("#map-with canvas").screenshot()
    page.get_by_label("loading").check()
    expect(page.locator("#colours")).to_contain_text("at its rating")
    assert page.locator("#map-with canvas").screenshot() != by_voltage


def test_a_failed_session_says_why(run, visit):
    page = visit(run / "record", 2)
    assert pixels(page, "waves", APPLIES) > 100 and pixels(page, "waves", FAILS) == 0
    bars = page.locator("#times .u-over")
    bars.click(position={"x": bars.bounding_box()["width"] * 2.5 / 4, "y": 40})
    expect(page.locator("#outcome")).to_have_text("failed")
    expect(page.locator("#story")).to_contain_text("bus 17 is down or cut off")
    assert pixels(page, "waves", APPLIES) == 0 and pixels(page, "waves", FAILS) > 100


def test_the_last_point_of_the_commit_wave_is_the_last_bus_to_apply(run, visit):
    events = pd.read_csv(run / "record" / "events.csv").query("session == 2")
    # Bus 17 orders the same setpoints again when it comes back, long after the wave.
    applied = events.query("event == 'apply'").groupby("bus").time_s.min()
    assert len(applied) == 300
    seconds = applied.max() - events.query("event == 'forecast'").time_s.min()
    page = visit(run / "record", 2)
    last = page.evaluate("unpackFrame(1).then((frame) => Math.max(...frame.apply))")
    assert last == pytest.approx(seconds, rel=0.002)


def test_a_plot_can_be_pointed_at_and_zoomed(run, visit):
    page = visit(run / "record", 2)
    plot, canvas = page.locator("#profile .u-over"), page.locator("#profile canvas")
    box = plot.bounding_box()
    for share in range(1, 20):
        plot.hover(position={"x": box["width"] / 4, "y": box["height"] * share / 20})
        if page.locator("#tip").is_visible():
            break
    expect(page.locator("#tip")).to_have_text(re.compile(r"Bus \d+, \d+ hops deep.*with control: 1\.0\d{3} pu", re.S))

    picture = lambda: canvas.evaluate("(canvas) => canvas.toDataURL()")
    whole = picture()
    plot.drag_to(plot, source_position={"x": 20, "y": 20}, target_position={"x": 200, "y": 150})
    assert picture() != whole
    plot.dblclick()
    assert picture() == whole


def test_a_tampered_record_is_called_out_and_cannot_inject_markup(run, command, visit, tmp_path):
    record = shutil.copytree(run / "record", tmp_path / "record")
    setpoints = pd.read_csv(record / "setpoints.csv")
    setpoints.loc[setpoints.session == 2, "p_kw"] *= 3
    setpoints.to_csv(record / "setpoints.csv", index=False)
    markup = "</script><script>throw 1</script>"
    (record / "events.csv").write_text((record / "events.csv").read_text().replace("is down or cut off", markup))
    command("report", run / "case", record)

    page = visit(record, 3)
    expect(page.locator("#breaches")).to_contain_text("session 2: limits are broken")
    expect(page.locator("#story")).to_contain_text(markup)


def test_the_page_and_verify_give_one_verdict(command, visit, tmp_path):
    """On `lan`, news is faster than `field` links allow. The record says which it had, and an option overrides that."""
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "30", "--depth", "5", "--sessions", "2")
    command("sim", case, "--out", record, "--links", "lan")

    def broken(*options):
        printed = command("verify", case, record, *options, check=False)
        command("report", case, record, *options)
        page = visit(record, 1)
        page.reload()
        shown = page.locator("#breaches li").all_inner_texts()
        assert [line.replace("Broken", "BROKEN", 1) for line in shown] == re.findall("BROKEN.*", printed)
        return len(shown)

    assert [broken(), broken("--min-delay-ms", "50")] == [0, 2]
    (record / "allowances.json").unlink()
    assert broken() == 2


def test_each_tree_of_a_forest_on_real_processes_can_be_chosen(command, visit, tmp_path):
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "60", "--depth", "6", "--sessions", "1", "--with", "forest")
    command("run", case, "--out", record, "--links", "lan", "--processes", "2")
    command("report", case, record)

    page = visit(record, 1)
    expect(page.locator("#tree option")).to_have_count(int(pd.read_csv(case / "buses.csv").parent.isna().sum()))
    expect(page.locator("#breaches")).to_be_hidden()
    first = page.locator("#story").inner_text()
    page.locator("#tree").select_option(index=1)
    expect(page.locator("#story")).not_to_have_text(first)
    assert pixels(page, "waves", APPLIES) > 0


def test_an_unproved_session_is_marked_with_its_gap(command, visit, tmp_path):
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "30", "--depth", "5", "--sessions", "1")
    (case / "sessions.csv").write_text("session,energy_price,loss_price\n1,200,-190\n")
    command("sim", case, "--out", record, "--safe-but-unproved")
    command("report", case, record)
    page = visit(record, 1)
    expect(page.locator("#table")).to_contain_text("safe but unproved")
    expect(page.locator("body")).to_contain_text(re.compile(r"its cost was proved only to be within [\d.]+% of"))


def test_setpoints_and_curtailment_are_those_of_the_record(run, visit):
    told = pd.read_csv(run / "record" / "setpoints.csv").query("session == 2").groupby("device").first()
    available = pd.read_csv(run / "case" / "forecast.csv").query("session == 2").dropna(subset="device").set_index("device").p_kw
    solar = pd.read_csv(run / "case" / "devices.csv").query("kind == 'solar'").device
    curtailed = (available[solar] - told.p_kw[solar]).sum()
    assert curtailed > 1

    page = visit(run / "record", 2)
    assert number(cells(page, "table")[1][9]) == pytest.approx(curtailed, rel=0.006)
    in_all = curtailed_kwh(run / "record")
    tile = page.locator(".tile", has_text="solar energy curtailed").locator("b").inner_text()
    assert number(tile.removesuffix(" kWh")) == pytest.approx(in_all, rel=0.006)
    rows = cells(page, "devices")
    assert len(rows) == 100
    for device, _, _, *powers, _, _ in rows:
        expected = [available[int(device)], *told.loc[int(device), ["p_kw", "q_kvar"]]]
        assert list(map(number, powers)) == pytest.approx(expected, rel=0.006, abs=0.006)

    unlisted = next(str(device) for device in told.index if str(device) not in [row[0] for row in rows])
    page.get_by_label("Find a device").fill(unlisted)
    page.locator("#devices tr", has=page.locator("td:first-child", has_text=re.compile(f"^{unlisted}$"))).click()
    expect(page.locator("#device-name")).to_contain_text(f"Device {unlisted} ")
    page.locator("#session").fill("3")
    expect(page.locator("#devices")).to_contain_text("keeps its setpoint from session 2")
    assert pixels(page, "device-plot", SETPOINT) > 100


def test_the_money_saved_is_that_of_energy_losses_and_devices_without_the_prices_of_margins(visit):
    case = generate(60, 10, sessions=1)
    case.add_curves_and_margins()
    record = case.simulate()
    record.report()
    [prices], r_pu = case.sessions.itertuples(), case.buses.set_index("bus").r_pu
    losses_mw = lambda setpoints: (case.power_flow(1, setpoints).set_index("bus").i_pu ** 2 * r_pu).sum()
    less_lost_mw = losses_mw(None) - losses_mw(record.setpoints)

    devices, told = case.devices.set_index("device"), record.setpoints.set_index("device")[["p_kw", "q_kvar"]] / 1000
    preferred_mw = case.forecast.dropna(subset="device").set_index("device").p_kw / 1000
    more_mw, more_q_squared = told.p_kw - preferred_mw, told.q_kvar**2 - (preferred_mw * devices.q_per_p.fillna(0)) ** 2
    paid_to_devices = (devices.cost_p * more_mw + devices.cost_pp * more_mw**2 + devices.cost_qq * more_q_squared).sum()
    saved = prices.energy_price * (more_mw.sum() + less_lost_mw) + prices.loss_price * less_lost_mw - paid_to_devices
    [row] = cells(visit(record.folder, 1), "table")
    assert [number(row[7]), number(row[8])] == pytest.approx([saved, 1000 * less_lost_mw], rel=0.006)


# Machine 3 is dead from session 2 until shortly before session 4.
MANY_FAULTS = """
[[fault]]
session = 2
after_s = 1
for_s = 500
who = { machine = 3 }
do = { kind = "kill" }

[[fault]]
session = 1
who = { devices = [5] }
do = { kind = "unreachable" }

[[fault]]
session = 3
who = { buses = [17] }
do = { kind = "forecast", delivery = "never" }
"""


@pytest.mark.parametrize("model", [[], ["--unbalanced"]])
def test_takeovers_devices_out_of_reach_and_provisional_forecasts_are_shown(command, visit, tmp_path, model):
    case, record, faults = tmp_path / "case", tmp_path / "record", tmp_path / "faults.toml"
    faults.write_text(MANY_FAULTS)
    command("generate", case, "--buses", "120", "--depth", "10", "--sessions", "4", "--provisional", *model)
    command("sim", case, "--out", record, "--faults", faults, "--machines", "8", "--failover")
    command("report", case, record)
    events, shard = pd.read_csv(record / "events.csv"), pd.read_csv(record / "machines.csv").query("machine == 3").bus
    killed, taken_over = (row for _, row in events[events.bus == shard.iloc[0]].query("event in ('crash', 'restart')").head(2).iterrows())

    page = visit(record, 3)
    expect(page.locator("#breaches")).to_be_hidden()
    expect(page.locator("#phases-note")).to_be_visible(visible=bool(model))
    takeover, handback = cells(page, "takeovers")
    assert [takeover[0], takeover[2], takeover[5]] == ["2", str(len(shard)), f"the last host was killed; {taken_over.reason} stands in for host 3"]
    assert number(takeover[3]) == pytest.approx(taken_over.time_s - killed.time_s, rel=0.006)
    assert handback[5] == "the last host's lease ended; host 3 takes its buses back"
    expect(page.locator("#story")).to_contain_text(f"{taken_over.reason} stands in for host 3")
    expect(page.locator("#colours")).to_contain_text("device out of reachprovisional forecasttaken over")
    assert pixels(page, "map-with", STANDBY) > 20 and pixels(page, "map-with", PROVISIONAL) > 20
    assert cells(page, "devices")[0][::7] == ["5", "out of reach"]

    page.locator("#takeovers tbody tr").first.click()
    expect(page.locator("#waves-key")).to_contain_text("goes downtaken over")
    page.locator("#session").fill("4")
    expect(page.locator("#story")).not_to_contain_text("stands in")


def test_a_pandapower_network_is_drawn_at_its_coordinates(command, visit, tmp_path):
    net, case, record = pandapower.networks.mv_oberrhein(), tmp_path / "case", tmp_path / "record"
    from_pandapower(net).write(case)
    command("sim", case, "--out", record)
    command("report", case, record)
    page = visit(record, 1)
    first, last = page.evaluate("[DATA.buses[view.tree.buses[0]], DATA.buses[view.tree.buses[1] - 1]]")
    (west, south), (east, north) = (json.loads(net.bus.geo[int(bus["id"])])["coordinates"] for bus in (first, last))
    metres = [111_195 * math.cos(math.radians(south)) * (east - west), 111_195 * (north - south)]
    assert last["place"] == pytest.approx(metres, rel=0.005) and page.evaluate("view.tree.is_geographic")


NO_FORECASTS_AT_ONE_BUS = """
[[fault]]
session = 7
every = 1
for_s = 200
who = { buses = [163] }
do = { kind = "forecast", delivery = "never" }
"""

NO_FORECAST_AND_A_DEAD_HOST = """
[[fault]]
session = 3
who = "all"
for_s = 200
do = { kind = "forecast", delivery = "never" }

[[fault]]
session = 7
after_s = 0.5
who = { machine = 2 }
do = { kind = "kill" }
"""


def an_hour_with_curves(command, folder, faults, *options):
    """The case and the record, with its page."""
    case, record = folder / "case", folder / "record"
    (folder / "faults.toml").write_text(faults)
    command("generate", case, "--buses", "300", "--depth", "25", "--sessions", "12", "--curves")
    command("sim", case, "--out", record, "--faults", folder / "faults.toml", *options)
    command("report", case, record)
    return case, record


def sessions_that_end_out_of_limits(record):
    excursions = pd.read_csv(record / "excursions.csv")
    ends_s = excursions.start_s + excursions.duration_s
    last = excursions.groupby("session").start_s.transform("max") == excursions.start_s
    return set(excursions.session[last & (ends_s >= 300 * excursions.session - 1)])


def shown_out_of_limits(page):
    return {int(row[0]) for row in cells(page, "table") if not row[10].endswith("→ 0")}


def test_inverters_on_old_setpoints_follow_their_caps_and_curves_as_in_the_plant(command, visit, tmp_path):
    case, record = an_hour_with_curves(command, tmp_path, NO_FORECASTS_AT_ONE_BUS)
    solar = pd.read_csv(case / "devices.csv").query("kind == 'solar'").device
    sun = pd.read_csv(case / "forecast.csv").dropna(subset="device").pivot(index="session", columns="device", values="p_kw")[solar]
    told = pd.read_csv(record / "setpoints.csv").dropna(subset="session")
    told["cap_kw"] = told.cap_kw.fillna(told.p_kw)
    caps = told.groupby(["session", "device"]).cap_kw.last().unstack().reindex(sun.index).ffill()[solar]
    assert told.session.max() == 6

    page = visit(record, 7)
    tile = page.locator(".tile", has_text="solar energy curtailed").locator("b").inner_text()
    # An inverter at its rating also gives up a little real power for the reactive power of its curve.
    assert 1 <= number(tile.removesuffix(" kWh")) / ((sun - caps).clip(lower=0).sum().sum() / 12) < 1.2
    assert shown_out_of_limits(page) == sessions_that_end_out_of_limits(record) != set()


def test_a_session_without_a_forecast_counts_and_a_dead_hosts_devices_are_at_their_fallbacks(command, visit, tmp_path):
    _, record = an_hour_with_curves(command, tmp_path, NO_FORECAST_AND_A_DEAD_HOST, "--machines", "8")
    page = visit(record, 9)
    expect(page.locator(".tile b").first).to_have_text("5 of 12")
    broken = sessions_that_end_out_of_limits(record)
    assert shown_out_of_limits(page) == broken and 3 in broken
    expect(page.locator(".tile", has_text="sessions that end out of limits").locator("b")).to_contain_text(f"→ {len(broken)}")
    fallen = set(pd.read_csv(record / "setpoints.csv").query("session != session").device)
    assert {int(row[0]) for row in cells(page, "devices") if row[7] == "at its fallback"} == fallen != set()


def test_a_commit_on_an_assumed_point_is_marked(command, visit, tmp_path):
    case, record, faults = tmp_path / "case", tmp_path / "record", tmp_path / "faults.toml"
    faults.write_text('[[fault]]\nsession = 1\nwho = { devices = [5] }\ndo = { kind = "unreachable" }\n')
    command("generate", case, "--buses", "30", "--depth", "5", "--sessions", "2")
    command("sim", case, "--out", record, "--faults", faults)
    rows = pd.read_csv(record / "assumed.csv", dtype=str)
    rows["assumed"] = "true"
    rows.to_csv(record / "assumed.csv", index=False)
    command("report", case, record)
    page = visit(record, 2)
    expect(page.locator("#story")).to_contain_text("For 1 of them, the limits were proved only at an assumed power.")
    assert "1 device only assumed" in cells(page, "table")[1][-1]


def test_it_gives_each_plant_s_loss_and_what_the_rule_cost(command, tmp_path, visit):
    case = tmp_path / "case"
    command("generate", case, "--buses", "120", "--depth", "20", "--start", "12", "--sessions", "6", "--seed", "4511")
    buses, lost = pd.read_csv(case / "buses.csv", dtype=str), {}
    for rule in ("least_cost", "proportional"):
        buses.assign(fairness=buses.parent.isna().map({True: rule})).to_csv(case / "buses.csv", index=False)
        command("sim", case, "--out", tmp_path / rule)
        command("report", case, tmp_path / rule)
        lost[rule] = pd.read_csv(tmp_path / rule / "curtailment.csv")
    page = visit(tmp_path / "proportional", 1)
    story = page.locator("#fairness-story").inner_text()
    worst, otherwise = map(float, re.findall(r"([\d.]+)% of its sun", story))
    assert worst == pytest.approx(lost["proportional"].curtailed_percent.max(), abs=0.1)
    assert otherwise == pytest.approx(lost["least_cost"].curtailed_percent.max(), abs=5)
    assert worst < otherwise
    assert float(re.search(r"The rule cost (\d+\.?\d*)", story)[1]) > 0
    expect(page.locator("#fairness tbody tr")).to_have_count(int((pd.read_csv(case / "devices.csv").kind == "solar").sum()))


def test_it_opens_with_a_verdict_that_names_the_limits_that_bound(run, command, visit):
    judged = json.loads(command("verify", run / "case", run / "record", "--faults", "--format", "json"))["sessions"]
    page = visit(run / "record", 1)
    expect(page.locator("main > :first-child #headline")).to_have_text("No promise was broken. 3 of 4 sessions applied in time.")
    expect(page.locator("#verdict")).to_have_class("warn")
    expect(page.locator("#findings li").first).to_contain_text(f"1 session failed: {judged[2]['reason']}")
    high = [one["binding_at"].split("+")[0] for one in judged if one["binding"].startswith("v_max")]
    expect(page.locator("#findings li", has_text="high voltage")).to_contain_text(re.compile(rf"bound in {len(high)} sessions?, tightest at .*\b{high[0]}\b"))


def test_a_bound_from_python_is_kept_and_its_room_is_shown(command, visit, tmp_path):
    case = generate(buses=60, depth=8, sessions=1, start_hour=12)
    source = int(case.buses.bus[case.buses.parent.isna()].iloc[0])
    case.forecast.loc[case.forecast.device.isna(), ["p_kw", "q_kvar"]] *= 0.1
    case.forecast = pd.concat([case.forecast, pd.DataFrame([dict(session=1, bus=source, import_max_kw=300, export_max_kw=20)])], ignore_index=True)
    case.write(tmp_path / "case")
    command("sim", tmp_path / "case", "--out", tmp_path / "record")
    command("report", tmp_path / "case", tmp_path / "record")
    page = visit(tmp_path / "record", 1)
    expect(page.locator("#verdict")).to_have_class("good")
    expect(page.locator("#findings")).to_contain_text(f"The limit for export bound in 1 session, tightest at bus {source}.")
    expect(page.locator("#findings")).to_contain_text(re.compile("3(19|20|21) kW to import and [01] kW to export"))


def test_it_can_be_read_on_a_phone(run, browser):
    page = browser.new_page(viewport={"width": 360, "height": 740}, is_mobile=True, has_touch=True)
    page.goto((run / "record" / "report.html").as_uri())
    expect(page.locator("#story")).not_to_be_empty()
    assert page.evaluate("document.documentElement.scrollWidth") == 360
    expect(page.locator("#verdict")).to_be_in_viewport(ratio=1)
    page.locator("#table tbody tr").nth(2).locator("td").first.tap()
    expect(page.locator("#outcome")).to_have_text("failed")
    expect(page.locator("nav")).not_to_be_in_viewport()
    page.close()


POWER_CUT = 'fault = [{ session = 2, who = { machine = 3 }, after_s = 200, for_s = 700, do = { kind = "power_cut" } }]'
DARK_SITE = 'fault = [{ session = 3, who = { machine = 3 }, after_s = 10, for_s = 260, do = { kind = "site_dead", disk = "intact" } }]'


def troubled_record(command, folder, faults, *options):
    """Without `faults`, it has an order."""
    (folder / "faults.toml").write_text(faults)
    command(*"generate case --buses 120 --depth 8 --sessions 6 --trees 2".split(), *options, cwd=folder)
    command(*"sim case --out record --failover --layout real".split(), *(["--faults", "faults.toml"] if faults else ["--orders"]), cwd=folder)
    command("report", "case", "record", cwd=folder)
    return folder / "record"


@pytest.mark.parametrize(
    "faults, options, words",
    [(POWER_CUT, ["--fallback-kw", "1"], "ended in a power cut"), (DARK_SITE, [], "stayed out of limits"), ("", [], "An operator's order capped")],
    ids=["power cut", "dark site", "order"],
)
def test_it_shows_what_the_plant_went_through(command, visit, tmp_path, faults, options, words):
    record = troubled_record(command, tmp_path, faults, *options)
    excursions = pd.read_csv(record / "excursions.csv")
    page = visit(record, 1)
    tile = page.locator(".tile", has_text="solar energy curtailed").locator("b").inner_text()
    by_plant = pd.read_csv(record / "curtailment.csv").curtailed_kwh.sum()
    assert [number(tile.removesuffix(" kWh")), by_plant] == pytest.approx([curtailed_kwh(record)] * 2, rel=0.006)
    findings = page.locator("#findings").inner_text()
    assert words in findings
    assert max(map(float, re.findall(r"([\d.]+) pu beyond", findings))) == pytest.approx(excursions.voltage_pu.max(), rel=0.006)
    expect(page.locator("#verdict")).to_have_class("warn")
    at_ends = excursions.query("start_s + duration_s >= 300 * session - 0.001")
    expect(page.locator(".tile", has_text="sessions that end out of limits").locator("b")).to_have_text(re.compile(f"→ {len(at_ends)}$"))


def test_it_tells_of_buses_that_apply_nothing_and_of_the_room_for_their_devices(command, visit, tmp_path):
    record = troubled_record(command, tmp_path, DARK_SITE.replace("260", "800"), "--fallback-kw", "1")
    judged = json.loads(command("verify", tmp_path / "case", record, "--format", "json"))["sessions"]
    dark = next(one for one in judged if one["gap_with_room_percent"] is not None and not one["unproved"])
    events = pd.read_csv(record / "events.csv").query(f"session == {dark['session']}")
    applying = events.query("event == 'apply' and time_s <= 300 * (session - 1) + 60").bus.nunique()
    page = visit(record, dark["session"])
    page.locator("#tree").select_option(index=int(dark["source"] > 0))
    expect(page.locator("#story")).to_contain_text(re.compile(f"applied at all but {120 - applying} buses.*optimum that keeps room"))


def test_a_record_without_the_plant_s_files_and_an_unjudged_cost_are_named(run, command, visit, tmp_path):
    record = shutil.copytree(run / "record", tmp_path / "record", ignore=lambda *_: ["periods.csv", "outputs.csv", "voltages.csv", "sun.csv"])
    command("report", run / "case", record)
    page = visit(record, 1)
    expect(page.locator("#findings")).to_contain_text("The record does not say what the devices did")
    page.evaluate("DATA.trees[0].sessions[0].unjudged = true; showVerdict()")
    expect(page.locator("#headline")).to_contain_text("Not every promise could be checked")


def test_a_limit_binds_at_its_margin(command, visit, tmp_path):
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "150", "--depth", "10", "--sessions", "6", "--margins")
    command("sim", case, "--out", record)
    command("report", case, record)
    expect(visit(record, 1).locator("#findings")).to_contain_text(re.compile(r"high voltage bound in \d sessions?, tightest at bus"))


def test_under_weather_the_limits_are_judged_by_the_plant(command, visit, tmp_path):
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "200", "--depth", "12", "--trees", "2", "--sessions", "6")
    command("sim", case, "--out", record, "--weather", "clear")
    command("report", case, record)
    ends = pd.read_csv(record / "voltages.csv").merge(pd.read_csv(case / "buses.csv"), on="bus")
    assert len(ends.query("v_pu > v_max_pu + 0.001 or i_pu > 1.005 * i_max_pu")) > 0
    expect(visit(record, 1).locator("#findings")).to_contain_text("ended with buses out of limits")


def test_it_opens_on_the_tree_that_failed_and_names_it(command, visit, tmp_path):
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--buses", "60", "--depth", "6", "--trees", "2", "--sessions", "1")
    buses = pd.read_csv(case / "buses.csv", dtype=str)
    first, second = buses[buses.parent.isna()].bus
    buses.loc[buses.parent == second, ["v_min_pu", "v_max_pu"]] = ["1.4", "1.5"]
    buses.to_csv(case / "buses.csv", index=False)
    command("sim", case, "--out", record, "--links", "lan", check=False)
    command("report", case, record, check=False)

    page = visit(record, 1)
    expect(page.locator("#outcome")).to_have_text("failed")
    expect(page.locator("#findings")).to_contain_text(f"That was session 1 of the tree with source {second}.")
    expect(page.locator("#findings")).not_to_contain_text("No limit bound")
    page.locator("#all-trees tbody tr").first.click()
    expect(page.locator("#outcome")).to_have_text("applied")
    page.reload()
    expect(page.locator("#tree option:checked")).to_contain_text(f"Source {first},")
    expect(page.locator("#outcome")).to_have_text("applied")
    device = cells(page, "devices")[0]
    page.locator("#device-search").fill(f"Device {device[0]}")
    assert cells(page, "devices") == [device]


def test_the_tables_of_where_the_time_went_are_those_of_the_command(run, command, visit):
    printed = command("timing", run / "case", run / "record")
    page = visit(run / "record", 1)
    page.locator("#timing-tables summary").click()
    rows = [row for nth in range(2) for row in cells(page, f"timing-table-{nth}")]
    assert rows[0][1] == "3 of 4" and len(rows) == 6
    assert all(f"| {' | '.join(row)} |" in printed for row in rows)
    expect(page.locator("#timing-key")).to_contain_text("committed vote")
