"""Windings, neutrals and phases as public feeders have them. Each circuit is imported, controlled, and judged in OpenDSS."""

import json
import random
import time
from contextlib import closing, nullcontext, suppress
from http.client import HTTPConnection

import pandas as pd
import pytest
from feederwide import Case, ImportMismatch, InputError, OpenDssPlant, UnsupportedElement, from_opendss
from feederwide.opendss.sandbox import has_landlock
from opendssdirect import dss
from test_opendss_fidelity import DELTA, WIDE_BAND, circuit, error_pu, run  # noqa: F401 (a fixture)

pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch")

FARM = "new load.farm bus1=a.1 phases=1 kv=7.2 kw=100 kvar=30"
DELTA_CUSTOMERS = "new load.pump bus1=b.1.2 phases=1 kv=0.48 kw=20\nnew pvsystem.roof bus1=b conn=delta kv=0.48 kva=300 pmpp=300"
WYE_CUSTOMERS = "new load.shop bus1=c.1 phases=1 kv=2.4 kw=100\nnew pvsystem.field bus1=c.2 phases=1 kv=2.4 kva=900 pmpp=900"
STATION = "new transformer.station buses=[a b.1.2.3.4] conns=[delta wye] kvs=[12.47 4.16] kvas=[3000 3000] xhl=5"
ONWARDS = "new line.on bus1=b bus2=c linecode=wire length=1 units=km"
BANK = "new transformer.bank buses=[{} idle] conns=[wye delta] kvs=[4.16 0.48] kvas=[2000 2000] xhl=4"
FIELD = "new pvsystem.field bus1=b kv=12.47 kva=3000 pmpp=3000"
FOUR_WIRES = """new linecode.four nphases=4 units=km rmatrix=[0.4|0.06 0.4|0.06 0.06 0.4|0.06 0.06 0.06 0.6]
~ xmatrix=[0.8|0.5 0.8|0.45 0.5 0.8|0.5 0.45 0.5 0.9] cmatrix=[0|0 0|0 0 0|0 0 0 0]
new line.on bus1=b.1.2.3.4 bus2=c.1.2.3.4 linecode=four length=1 units=km
new load.shop bus1=c.1.4 phases=1 kv=2.4 kw=100
new pvsystem.field bus1=c.2.4 phases=1 kv=2.4 kva=900 pmpp=900"""
CIRCUITS = {
    "grounded wye to delta": ["new transformer.t buses=[a b] conns=[wye delta] kvs=[12.47 0.48] kvas=[300 300] xhl=5 %loadloss=2", DELTA_CUSTOMERS],
    "floating wye to delta": ["new transformer.t buses=[a.1.2.3.4 b] conns=[wye delta] kvs=[12.47 0.48] kvas=[300 300] %loadloss=2", DELTA_CUSTOMERS],
    "a neutral reactor": [STATION, "new reactor.neutral bus1=b.4 bus2=b.0 phases=1 x=0.5", ONWARDS, WYE_CUSTOMERS],
    "a floating capacitor": ["new capacitor.bank bus1=a bus2=a.4.4.4 kv=12.47 kvar=300", ONWARDS.replace("=b bus2=c", "=a bus2=b"), FIELD],
    "four wires": [STATION, "new reactor.neutral bus1=b.4 bus2=b.0 phases=1 r=5 x=0", FOUR_WIRES],
    "a grounding bank behind a delta": [DELTA, BANK.format("b"), ONWARDS, WYE_CUSTOMERS],
    "wye to wye behind a delta": [DELTA, "new transformer.t buses=[b c] kvs=[4.16 0.48] kvas=[300 300] %loadloss=2", DELTA_CUSTOMERS.replace("=b", "=c")],
    "an idle tertiary": [
        "new transformer.t windings=3 buses=[a b idle] conns=[delta wye delta] kvs=[12.47 4.16 0.48] kvas=[3000 3000 900] xhl=5 xht=4 xlt=3",
        ONWARDS,
        WYE_CUSTOMERS,
    ],
    "a high leg": [
        "new transformer.light phases=1 windings=3 buses=[a.1 b.1.0 b.0.2] kvs=[7.2 .12 .12] kvas=[50 50 50] %rs=[0.6 1.2 1.2] xhl=2 xht=2 xlt=1.4",
        "new transformer.power phases=1 buses=[a.2 b.2.3] kvs=[7.2 0.24] kvas=[50 50] xhl=2 %loadloss=2",
        "new load.pump bus1=b conn=delta kv=0.24 kw=10 model=2\nnew load.lamp bus1=b.1 phases=1 kv=0.12 kw=3",
        "new pvsystem.roof bus1=b conn=delta kv=0.24 kva=80 pmpp=80",
    ],
    "an inverter on two phases": ["new line.on bus1=a bus2=b linecode=wire", "new pvsystem.field bus1=b.3.1 phases=2 kv=12.47 kva=2000 pmpp=2000"],
    "an open conductor": [
        "new line.on bus1=a bus2=b linecode=wire\nnew line.far bus1=b bus2=c linecode=wire\nopen line.on term=2 cond=3",
        "new load.dead bus1=c.3 phases=1 kv=7.2 kw=0.001\nnew pvsystem.field bus1=c.2 phases=1 kv=7.2 kva=1000 pmpp=1000",
    ],
    "phases from two parents": [
        "new line.left bus1=a.1 bus2=l.1 phases=1\nnew line.join bus1=l.1 bus2=b.1 phases=1\nnew line.right bus1=a.2 bus2=b.2 phases=1",
        "new load.left bus1=l.1 phases=1 kv=7.2 kw=50\nnew line.on bus1=b.1.2 bus2=c.1.2 phases=2 r1=0.3 r0=0.3 x1=0.2 x0=0.2 c1=0 c0=0",
        "new load.end bus1=c.1 phases=1 kv=7.2 kw=50\nnew pvsystem.field bus1=c.2 phases=1 kv=7.2 kva=1000 pmpp=1000",
    ],
    "phases that part and rejoin": [
        *(f"new transformer.r{n} phases=1 buses=[a.{n} r{n}.{n}] kvs=[7.2 7.2] kvas=[2000 2000] xhl=0.1 taps=[1 1.00{n}]" for n in "123"),
        *(f"new line.r{n} bus1=r{n}.{n} bus2=b.{n} phases=1 length=0.01" for n in "123"),
        FIELD + " conn=delta",
    ],
}


@pytest.mark.parametrize("name", CIRCUITS)
def test_a_commit_has_the_same_voltages_in_opendss(circuit, tmp_path, name):
    master = circuit(FARM, *CIRCUITS[name], then=WIDE_BAND)
    plant, record = run(from_opendss(master, v_min_pu=0.9, v_max_pu=1.03, ratings=False, curves_and_margins=False), master, tmp_path)
    assert max(plant.excesses(1).values()) > 0.005
    assert abs(max(plant.excesses(1, record).values())) < 0.001


@pytest.mark.parametrize("name", ["a neutral reactor", "a floating capacitor", "a grounding bank behind a delta", "a high leg"])
def test_the_reduction_is_exact(circuit, name):
    master = circuit(FARM, *CIRCUITS[name], "batchedit pvsystem..* irradiance=0.3 vmaxpu=2", then=WIDE_BAND)
    with pytest.warns(ImportMismatch, match="zero-sequence") if "bank" in name else nullcontext():
        case = from_opendss(master, accept=["Transformer.bank"])
    assert error_pu(case, master) < 1e-5


def test_a_grounding_bank_may_be_further_on(circuit):
    master = circuit(DELTA, ONWARDS.replace("=1 ", "=0.02 "), BANK.format("c"), WYE_CUSTOMERS, "edit pvsystem.field vmaxpu=2", then=WIDE_BAND)
    with pytest.warns(ImportMismatch, match="zero-sequence"):
        case = from_opendss(master, accept=["Transformer.bank"])
    assert error_pu(case, master) < 1e-5


def test_a_transformer_keeps_its_rating_when_its_neutral_is_eliminated(circuit):
    limits = [from_opendss(circuit(*lines)).buses["i_max_pu"].max() for lines in ([STATION.replace(".4", ".0")], CIRCUITS["a neutral reactor"][:2])]
    assert limits == pytest.approx([1.1, 1.1])


def test_a_loop_is_opened_only_if_that_is_accepted_and_hardly_matters(circuit):
    ring = [f"new line.{a}{b} bus1={a} bus2={b} linecode=wire" for a, b in ["ab", "bc", "ca"]] + ["new load.b bus1=b kv=12.47 kw=900"]
    master = circuit(*ring, "new load.c bus1=c kv=12.47 kw=880", then=WIDE_BAND)
    with pytest.raises(ImportMismatch, match=r"(?s)Line.bc: in a loop.*accept=\['Line.bc'\]"):
        from_opendss(master)
    with pytest.warns(ImportMismatch, match="Line.bc: in a loop, and open in the case"):
        case = from_opendss(master, accept=["line.bc"])
    assert error_pu(case, master) < 1e-4
    with pytest.raises(UnsupportedElement, match="closes a loop"):
        from_opendss(circuit(*ring))


@pytest.mark.parametrize("is_trusted", [True, False])
def test_a_circuit_that_writes_a_trace_leaves_no_file_behind(circuit, tmp_path, monkeypatch, is_trusted):
    """Without Landlock, a circuit that is not trusted may write nothing."""
    monkeypatch.setenv("FEEDERWIDE_TRUST_CIRCUITS", str(int(is_trusted)))
    master = circuit(FARM, STATION.replace(".4", ".0"), "new regcontrol.station transformer=station winding=2 ptratio=20 debugtrace=yes")
    monkeypatch.chdir(tmp_path)
    with nullcontext() if is_trusted or has_landlock() else pytest.raises(InputError, match="If you trust the file"):
        from_opendss(master, shapes="daily", sessions=2)
    assert list(tmp_path.iterdir()) == [master]


@pytest.mark.parametrize(
    "load, sun, band",
    [("kw=2000 kvar=1500 vmaxpu=1.0295", 1, {"v_max_pu": 1.03}), ("kw=3000 kvar=1500 vminpu=0.9805", 0, {"v_min_pu": 0.98})],
    ids=["upper", "lower"],
)
def test_a_limit_holds_although_a_load_jumps_to_another_law(circuit, tmp_path, load, sun, band):
    solar = f"new pvsystem.field bus1=a kv=12.47 kva=9000 pmpp=9000 irradiance={sun}"
    master = circuit(f"new load.works bus1=a kv=12.47 model=4 cvrwatts=2 cvrvars=5 vminpu=0.5 vmaxpu=2 {load}", solar)
    case = from_opendss(master, curves_and_margins=False, **band)
    plant, record = run(case, master, tmp_path)
    assert max(plant.excesses(1, record).values()) < 0.001
    case.buses.loc[1:, list(band)] = list(band.values())
    plant, record = run(case, master, tmp_path)
    assert max(plant.excesses(1, record).values()) > 0.002


def test_the_room_in_a_limit_is_for_the_peak_of_a_series_and_for_one_phase_jumping_alone(circuit):
    def room_pu(place, **options):
        master = circuit(f"new load.works {place} model=4 cvrwatts=0.8 cvrvars=3", "new pvsystem.field bus1=a kv=12.47 kva=9000 irradiance=0")
        return 1.049 - from_opendss(master, **options).buses["v_max_pu"].iloc[-1]

    alone = room_pu("bus1=a.1 phases=1 kv=7.2 kw=300 kvar=200")
    assert alone > 0.003 and room_pu("bus1=a kv=12.47 kw=900 kvar=600") >= alone
    doubled = {("load", column): pd.DataFrame({"works": [value, 2 * value]}) for column, value in [("kw", 300), ("kvar", 200)]}
    assert room_pu("bus1=a.1 phases=1 kv=7.2 kw=300 kvar=200", profiles=doubled, step_min=5, sessions=2) == pytest.approx(2 * alone, rel=0.1)


def test_loads_that_cannot_reach_their_jumps_leave_a_regulated_feeder_its_band(circuit, tmp_path):
    lines, before = ["edit line.first length=0.1"], "a"
    for section, length in enumerate([0.76, 1.0, 1.4, 2.2, 4.7]):
        lines.append(f"new transformer.r{section} buses=[{before} r{section}] kvs=[12.47 12.47] kvas=[20000 20000] xhl=0.1 %loadloss=0.01")
        lines.append(f"new regcontrol.r{section} transformer=r{section} winding=2 vreg=124 band=1 ptratio=60")
        before = f"r{section}"
        for bus in (f"b{section}{at}" for at in range(4)):
            lines.append(f"new line.{bus} bus1={before} bus2={bus} r1=0.2 x1=0.45 r0=0.5 x0=1.3 c1=0 c0=0 length={length}")
            lines.append(f"new load.{bus} bus1={bus} kv=12.47 kw=300 pf=0.88 model=4 cvrwatts=0.8 cvrvars=3")
            before = bus
    master = circuit(*lines, f"new pvsystem.roof bus1={before} kv=12.47 kva=50 pmpp=40", then="set maxcontroliter=100")
    case = from_opendss(master)
    assert case.buses["v_min_pu"][1:].max() < 0.97 and case.buses["v_max_pu"][1:].min() > 1.03
    plant, record = run(case, master, tmp_path)
    assert max(plant.excesses(1, record).values()) < 0.001


def town_with_a_jump(circuit, *lines):
    return circuit(
        "edit vsource.source pu=1.045 mvasc3=5000 mvasc1=4500",
        "edit line.first r1=3 x1=3 r0=3 x0=3 c1=0 c0=0 length=1",
        "new load.town bus1=a kv=12.47 kw=300 kvar=3000 model=4 cvrwatts=0.8 cvrvars=4",
        "new generator.farm bus1=a kv=12.47 kw=300 kva=300 pf=1",
        *lines,
    )


def highest_after_a_swell(case, master, *edits):
    """A passing swell makes the town jump, and under the commit it must come back."""
    [told] = case.simulate(links="lan", threads=1).setpoints.to_dict("records")
    return highest_under(told, master, *edits)


def highest_under(told, master, *edits):
    engine, farm = dss.NewContext(), f"new load.farm bus1=a kv=12.47 kw={-told['p_kw']} kvar={-told['q_kvar']} vmaxpu=9"
    engine.Text.Commands([f'redirect "{master}"', "disable generator.farm", farm, *edits])
    for source_pu in (1.08, 1.045):
        engine.Text.Commands([f"edit vsource.source pu={source_pu}", "solve maxiterations=300 tolerance=1e-7"])
    return max(engine.Circuit.AllBusMagPu())


def test_a_limit_holds_while_a_large_load_that_has_no_jump_is_off(circuit):
    master = town_with_a_jump(circuit, "new load.mill bus1=a kv=12.47 kw=4500 kvar=1000", "new capacitor.bank bus1=a kv=12.47 kvar=3350")
    case = from_opendss(master, curves_and_margins=False, energy_price=200.0)
    case.forecast.loc[case.forecast["p_kw"] > 4000, ["p_kw", "q_kvar"]] = 0.0
    assert highest_after_a_swell(case, master, "disable load.mill") < 1.051


def test_a_limit_holds_with_a_device_that_was_enlarged_after_the_import(circuit):
    case = from_opendss(master := town_with_a_jump(circuit), curves_and_margins=False, energy_price=200.0)
    case.devices["s_max_kva"] = 6000.0
    case.forecast.loc[case.forecast["device"].notna(), ["p_kw", "p_max_kw"]] = 6000.0
    assert highest_after_a_swell(case, master) < 1.051


def test_a_limit_holds_with_a_device_that_was_added_after_the_import(circuit, command, tmp_path):
    from_opendss(master := town_with_a_jump(circuit), curves_and_margins=False, energy_price=200.0).write(tmp_path / "case")
    command("change", tmp_path / "case", "--add-device", "device=9,bus=2,connection=123,kind=solar,s_max_kva=6000,cost_p=0,cost_pp=1,cost_qq=1")
    case = Case.read(tmp_path / "case")
    case.forecast.loc[case.forecast["device"] == 9, ["p_kw", "p_max_kw"]] = 6000.0
    told = case.simulate(links="lan", threads=1).setpoints.set_index("device")
    assert told.at[9, "p_kw"] > 3000
    assert highest_under(told[["p_kw", "q_kvar"]].sum(), master) < 1.051


def test_a_limit_holds_with_generation_that_only_the_forecast_has(circuit):
    case = from_opendss(master := town_with_a_jump(circuit), curves_and_margins=False, energy_price=200.0)
    case.forecast.loc[len(case.forecast), ["session", "bus", "connection", "p_kw", "q_kvar"]] = 1, 2, "123", -4300.0, 0.0
    assert highest_after_a_swell(case, master, "new load.roofs bus1=a kv=12.47 kw=-4300 kvar=0 vmaxpu=9") < 1.051


def test_a_limit_holds_although_a_great_jump_lies_well_outside_the_band(circuit):
    master = town_with_a_jump(circuit, "edit load.town kvar=6000 vmaxpu=1.062", "edit generator.farm kw=12000 kva=12000")
    case = from_opendss(master, curves_and_margins=False, energy_price=2000.0)
    assert highest_after_a_swell(case, master) < 1.051


def town_with_a_large_farm(circuit):
    master = town_with_a_jump(circuit, "edit generator.farm kw=12000 kva=12000")
    return master, from_opendss(master, curves_and_margins=False, energy_price=2000.0)


@pytest.mark.parametrize("factor", [1.2, 2])
def test_a_wide_room_is_widened_for_a_session_with_heavier_loads(circuit, factor):
    master, case = town_with_a_large_farm(circuit)
    case.forecast["q_kvar"] *= factor
    assert highest_after_a_swell(case, master, f"edit load.town kvar={3000 * factor}") < 1.051
    assert case.simulate(links="lan", threads=1).verify().ok


def test_a_load_that_is_off_hides_no_heavy_one_that_jumps(circuit):
    master = town_with_a_jump(circuit, "edit generator.farm kw=12000 kva=12000", "new load.mill bus1=a kv=12.47 kw=4500 kvar=0")
    case = from_opendss(master, curves_and_margins=False, energy_price=2000.0)
    case.forecast.loc[case.forecast["p_kw"].between(4000, 5000), "p_kw"] = 0.0
    case.forecast["q_kvar"] *= 2.5
    assert highest_after_a_swell(case, master, "disable load.mill", "edit load.town kvar=7500") < 1.051


@pytest.mark.parametrize("kvar, factor", [(1000, 2), (1000, 1.05), (500, 1.5)])
def test_a_limit_holds_on_a_phase_that_alone_has_heavy_loads_and_a_great_export(circuit, kvar, factor):
    spurs = [f"new line.t{at} bus1=a.{at} bus2=t{at}.{at} phases=1 r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0" for at in (1, 2, 3)]
    towns = [f"new load.t{at} bus1=t{at}.{at} phases=1 kv=7.2 kw=100 kvar={kvar} model=4 cvrwatts=0.8 cvrvars=4" for at in (1, 2, 3)]
    place = "bus1=a.1 phases=1 kv=7.2"
    master = town_with_a_jump(circuit, "disable load.town", *spurs, *towns, f"edit generator.farm {place} kw=4000 kva=4000")
    case = from_opendss(master, curves_and_margins=False, energy_price=2000.0, v_min_pu=0.9)
    case.forecast.loc[case.forecast["connection"] == "1", "q_kvar"] *= factor
    assert highest_after_a_swell(case, master, f"edit load.t1 kvar={kvar * factor}", f"edit load.farm {place}") < 1.051


def test_a_forecast_whose_loads_could_jump_through_the_whole_band_is_refused(circuit):
    case = from_opendss(town_with_a_jump(circuit))
    heavier = case.forecast.assign(q_kvar=20 * case.forecast["q_kvar"])
    for table in ("provisional", "forecast"):
        setattr(case, table, heavier)
        with pytest.raises(InputError, match="nothing is left of the limits of bus 2"):
            case.check()
        case.provisional = None


def test_a_narrow_room_also_holds_for_loads_that_are_a_third_heavier(circuit):
    towns = [f"new load.t{at} bus1=t{at} kv=12.47 kw=50 kvar=200 model=4 cvrwatts=0.8 cvrvars=4" for at in range(6)]
    spurs = [f"new line.t{at} bus1=a bus2=t{at} r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0" for at in range(6)]
    master = town_with_a_jump(circuit, "disable load.town", *spurs, *towns, "edit generator.farm kw=4000 kva=4000")
    case = from_opendss(master, curves_and_margins=False, energy_price=2000.0)
    case.forecast.loc[case.forecast["device"].isna(), ["p_kw", "q_kvar"]] *= 1.35
    assert highest_after_a_swell(case, master, "batchedit load.t.* kw=67.5 kvar=270") < 1.051


class Node:
    """A real node that holds a whole case, whose first session is `forecast`."""

    def __init__(self, address, bundle):
        self.address, self.forecast = address, json.loads((bundle / "forecasts.jsonl").read_text())
        self.headers = {"Authorization": f"Bearer {(bundle / 'token').read_text().strip()}", "Content-Type": "application/json"}
        self.wait_for("status", lambda status: status["ready"])

    def ask(self, path, body=None):
        with closing(HTTPConnection(self.address, timeout=60)) as node:
            node.request("POST" if body else "GET", f"/v1/{path}", body and json.dumps(body), self.headers)
            return node.getresponse().read().decode()

    def wait_for(self, path, holds):
        for _ in range(600):
            with suppress(OSError):
                if holds(answer := json.loads(self.ask(path))):
                    return answer
            time.sleep(0.1)
        raise TimeoutError(self.ask(path))

    def post(self, forecast):
        return self.ask("forecasts", forecast | {"issued_unix_s": time.time()})

    def commit(self, forecast):
        assert "error" not in (answer := self.post(forecast)), answer
        return self.setpoint_of(forecast["session"])

    def setpoint_of(self, session):
        """That of the device at bus 2."""
        bus = self.wait_for("buses/2", lambda bus: (bus["applied"] or {}).get("session") == session)
        return bus["applied"]["setpoints"][0]


@pytest.fixture
def node_of(command, program, start, tmp_path):
    def started(case):
        case.write(tmp_path / "case")
        (tmp_path / "hosts.txt").write_text(address := f"127.{random.randrange(201, 250)}.1.1:{random.randrange(10_000, 30_000)}")
        command("provision", "case", "--hosts", "hosts.txt", "--whole-network", "--out", "bundles", cwd=tmp_path)
        start(program, "node", bundle := tmp_path / "bundles" / address.replace(":", "-"))
        return Node(address, bundle)

    return started


PUBLISH = "publish bundles rows.csv --session 1 --energy-price 80 --loss-price 50 --broker broker --wait-s 0".split()


def test_publish_works_out_how_heavy_the_loads_that_jump_are(circuit, command, tmp_path, capfd):
    shed = "new line.shed bus1=a bus2=b r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0\nnew load.shed bus1=b kv=12.47 kw=3 kvar=3 model=4 cvrvars=4"
    (case := from_opendss(town_with_a_jump(circuit, shed))).write(tmp_path / "case")
    from_opendss(town_with_a_jump(circuit)).write(tmp_path / "other")
    command("provision", "case", "--out", "bundles", "--broker", "127.0.0.1:1", cwd=tmp_path)

    def published(bus, factor, *options):
        """What it says before the issue, or why there is none."""
        rows = case.forecast.copy()
        rows.loc[(rows["bus"] == bus) & rows["device"].isna(), ["p_kw", "q_kvar"]] *= factor
        rows.to_csv(tmp_path / "rows.csv", index=False)
        before, is_issued, _ = command(*PUBLISH, *options, check=False, cwd=tmp_path).partition("Session 1 is issued")
        error = capfd.readouterr().err
        return before if is_issued else f"refused: {error}"

    assert not published(2, 1.05) and not published(3, 3, "--case", "case")
    assert "narrowed for loads of 2.00 times" in published(2, 2) and "narrowed for loads of 2.00 times" in published(2, 2, "--case", "case")
    assert "3.00 times their peaks. With --case" in published(3, 3)
    assert "nothing is left" in published(2, 20, "--case", "case")
    assert "not the case" in published(3, 3, "--case", "other")


def test_a_node_takes_loads_that_could_jump_further_only_with_their_factor(circuit, command, node_of, tmp_path):
    master, case = town_with_a_large_farm(circuit)
    node = node_of(case)
    heavy = node.forecast | {"rows": [row | {"q_kvar": 2 * row["q_kvar"]} if "q_kvar" in row else row for row in node.forecast["rows"]]}
    assert "jump_of_kva" in node.post(heavy)
    assert "must be from 1" in node.post(heavy | {"jump_factor": 0.5}) and "nothing is left" in node.post(heavy | {"jump_factor": 20})
    assert highest_under(node.commit(heavy | {"jump_factor": 2}), master, "edit load.town kvar=6000") < 1.051

    case.forecast.assign(session=2, q_kvar=2 * case.forecast["q_kvar"]).to_csv(tmp_path / "rows.csv", index=False)
    command("publish", "bundles", "rows.csv", "--session", "2", "--energy-price", "2000", "--loss-price", "50", cwd=tmp_path)
    assert highest_under(node.setpoint_of(2), master, "edit load.town kvar=6000") < 1.051


def test_a_factor_below_a_loads_ratio_is_taken_only_from_those_who_have_the_case(circuit, command, node_of, tmp_path):
    shed = "new line.shed bus1=a bus2=b r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0\nnew load.shed bus1=b kv=12.47 kw=3 kvar=3 model=4 cvrvars=4"
    case = from_opendss(town_with_a_jump(circuit, shed))
    case.forecast.loc[case.forecast["bus"] == 3, ["p_kw", "q_kvar"]] *= 3
    node = node_of(case)
    assert node.forecast["jump_factor"] < 1.1
    assert "jump_factor is too small" in node.post(node.forecast | {"jump_ratio": None})
    node.commit(node.forecast)

    case.forecast.assign(session=2).to_csv(tmp_path / "rows.csv", index=False)
    command("publish", "bundles", "rows.csv", "--session", "2", "--energy-price", "80", "--loss-price", "50", "--case", "case", cwd=tmp_path)
    node.setpoint_of(2)


def assert_bus_2_does_without_its_provisional_forecast(node, real):
    """Starts the `real` session at the source alone."""
    assert "error" not in node.ask("forecasts", real | {"buses": [0], "rows": []})
    node.wait_for("buses/1", lambda bus: bus["is_provisional"])
    time.sleep(1)  # Both buses have waited equally long.
    bus = json.loads(node.ask("buses/2"))
    assert (bus["session"], bus["is_provisional"]) == (1, False)


def test_no_provisional_forecast_stands_in_for_one_that_was_refused_for_its_heavy_loads(circuit, node_of):
    node = node_of(town_with_a_large_farm(circuit)[1])
    unpriced = {name: value for name, value in node.forecast.items() if "price" not in name}
    assert "error" not in node.ask("provisional-forecasts", unpriced | {"issued_unix_s": time.time()})
    real = node.forecast | {"issued_unix_s": time.time()}
    heavy = [row | {"q_kvar": 2 * row["q_kvar"]} for row in real["rows"] if row["bus"] == 2 and "q_kvar" in row]
    devices = [row for row in real["rows"] if "device" in row]
    assert "jump_factor is missing" in node.ask("forecasts", real | {"buses": [2], "rows": heavy + devices})
    assert_bus_2_does_without_its_provisional_forecast(node, real)


def test_a_provisional_forecast_stands_in_after_a_post_with_a_bad_row(circuit, node_of):
    node = node_of(town_with_a_large_farm(circuit)[1])
    node.ask("provisional-forecasts", {name: value for name, value in node.forecast.items() if "price" not in name} | {"issued_unix_s": time.time()})
    real = node.forecast | {"issued_unix_s": time.time()}
    assert "error" in node.ask("forecasts", real | {"buses": [2], "rows": [row for row in real["rows"] if row["bus"] == 2 and "device" not in row]})
    assert "error" not in node.ask("forecasts", real | {"buses": [0], "rows": []})
    node.wait_for("buses/2", lambda bus: bus["is_provisional"])


def test_a_battery_without_a_reading_gets_no_real_power(circuit, command, node_of, tmp_path):
    case = from_opendss(circuit("new storage.depot bus1=a kv=12.47 kva=100 kwrated=100 kwhrated=10 %stored=50 %idlingkw=0"), energy_price=500.0)
    case.forecast[["p_min_kw", "p_max_kw"]] = -100.0, 100.0
    node = node_of(case)
    assert abs(node.commit(node.forecast)["p_kw"]) < 0.001
    reading = {"capacity_kwh": 10, "soc": 0.5}
    read = [row | reading if "device" in row else row for row in node.forecast["rows"]]
    assert node.commit(node.forecast | {"session": 2, "rows": read})["p_kw"] == pytest.approx(4.8, abs=0.1)

    command("provision", "case", "--out", "brokered", "--broker", "127.0.0.1:1", cwd=tmp_path)
    for cells, is_unread in [({}, True), ({"capacity_kwh": 10}, True), (reading, False)]:
        case.forecast.assign(**cells).to_csv(tmp_path / "rows.csv", index=False)
        said = command("publish", "brokered", *PUBLISH[2:], check=False, cwd=tmp_path)
        assert "is issued" in said and ("for want of a soc" in said) == is_unread


def test_a_neutral_that_is_grounded_twice_is_refused_although_the_sun_is_not_up(circuit):
    grounds = [f"new reactor.{bus} bus1={bus}.4 bus2={bus}.0 phases=1 r=1 x=0" for bus in "bc"]
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(circuit(STATION, *grounds, FOUR_WIRES, "edit load.shop kw=0.1", "edit pvsystem.field irradiance=0"))
    battery = "new storage.depot bus1=c.2.4 phases=1 kv=2.4 kva=100 kwrated=100 %idlingkw=0"
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(circuit(STATION, *grounds, FOUR_WIRES, "edit load.shop kw=0.1", "disable pvsystem.field", battery))


def test_such_a_neutral_is_refused_although_only_a_later_session_or_one_phases_plants_load_it(circuit):
    grounds = [f"new reactor.{bus} bus1={bus}.4 bus2={bus}.0 phases=1 r=1 x=0" for bus in "bc"]
    quiet = lambda *more: circuit(STATION, *grounds, FOUR_WIRES, "edit load.shop kw=0.1", "disable pvsystem.field", *more, then="setkvbase c kvll=4.16")
    shop = lambda kw: {"profiles": {("load", "kw"): pd.DataFrame({"shop": [0.1, kw]})}, "step_min": 5, "sessions": 2}
    from_opendss(quiet(), **shop(0.2))
    from_opendss(circuit(STATION, FOUR_WIRES, "set year=20", then="setkvbase c kvll=4.16"), **shop(400))
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(quiet(), **shop(400))
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(quiet(*(f"new pvsystem.on{phase} bus1=c.{phase}.4 phases=1 kv=2.4 kva=300 pmpp=300" for phase in "123")))


@pytest.mark.parametrize("sessions", [3, 289])
def test_such_a_neutral_is_refused_although_the_totals_hide_the_session_that_loads_it(circuit, sessions):
    grounds = [f"new reactor.{bus} bus1={bus}.4 bus2={bus}.0 phases=1 r=1 x=0" for bus in "bc"]
    mill = "new load.mill bus1=sourcebus.1 phases=1 kv=7.2 kw=0.1 pf=1"
    master = circuit(STATION, *grounds, FOUR_WIRES, "edit load.shop kw=0.1", "disable pvsystem.field", mill, then="setkvbase c kvll=4.16")
    kw = pd.DataFrame(0.1, index=range(sessions), columns=["mill", "shop"])
    kw.loc[0, "mill"], kw.loc[1, "shop"] = 600, 400
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(master, profiles={("load", "kw"): kw}, step_min=5, sessions=sessions)


def test_the_rating_of_a_neutral_is_not_given_up_unasked(circuit):
    master = circuit(STATION, FOUR_WIRES)
    from_opendss(master)
    with pytest.raises(ImportMismatch, match="Line.on: .*neutral"):
        from_opendss(master, ratings=True)
    apart = [f"new line.{name} bus1=b.{nodes} bus2=c.{nodes} phases={phases} length=0.1" for name, nodes, phases in [("on", "1.2.3", 3), ("back", "4", 1)]]
    with pytest.raises(ImportMismatch, match="Line.back: .*neutral"):
        from_opendss(circuit(STATION, *apart, "new load.shop bus1=c.1.4 phases=1 kv=2.4 kw=100"), ratings=True)
    with pytest.warns(ImportMismatch, match="neutral"):
        from_opendss(master, ratings=True, accept=["neutrals"])


def test_nor_is_that_of_a_reactor_that_grounds_a_neutral(circuit):
    bank = "new transformer.bank buses=[a b.1.2.3.4] conns=[delta wye] kvs=[12.47 4.16] kvas=[500 500] xhl=4"
    rest = [bank, "new load.shop bus1=b.1.0 phases=1 kv=2.4 kw=100", "new reactor.earth phases=1 bus1=b.4 bus2=b.0 x=0.1"]
    from_opendss(circuit(*rest), ratings=True)
    with pytest.raises(ImportMismatch, match="Reactor.earth: .*neutral"):
        from_opendss(circuit(*rest, "edit reactor.earth normamps=10"), ratings=True)


def test_a_plant_with_a_limit_on_export_never_goes_uncapped(circuit):
    plants = [f"new pvsystem.{name} bus1=a kv=12.47 kva=100 pmpp=100 %pmpp={share}" for name, share in [("limited", 30), ("free", 100)]]
    case = from_opendss(circuit(*plants))
    case.add_curves_and_margins()
    assert list(case.devices["control"]) == ["fixed", "curve"]
    sunny = from_opendss(circuit(*plants), profiles={("pvsystem", "kw"): pd.DataFrame({"limited": [90.0, 90.0]})}, step_min=5, sessions=1)
    assert sunny.forecast.query("device == 0")["p_max_kw"].tolist() == [30]


def test_a_rating_holds_while_a_load_is_on_another_law_inside_the_band(circuit, tmp_path):
    shop = "new load.shop bus1=b kv=0.48 kw=100 kvar=60\nnew pvsystem.roof bus1=b kv=0.48 kva=400 pmpp=400 irradiance=0"
    master = circuit("new transformer.shop buses=[a b] conns=[delta wye] kvs=[12.47 0.48] kvas=[100 100] xhl=8 %loadloss=6", shop)
    case = from_opendss(master, v_min_pu=0.9, v_max_pu=1.1, curves_and_margins=False)
    case.write(tmp_path / "imported")
    case.forecast.loc[case.forecast["device"].notna(), ["p_kw", "p_max_kw"]] = 400.0
    _, record = run(case, master, tmp_path)
    plant = OpenDssPlant(master, tmp_path / "case", imported=tmp_path / "imported")
    assert 0.7 < plant.loadings(1, record)["Transformer.shop"] < 1.005


def test_every_bus_is_told_what_such_loads_can_add_to_its_flow(circuit) -> None:
    master = circuit("new load.shop bus1=a kv=12.47 kw=900 kvar=0")
    buses = from_opendss(master, v_min_pu=0.9, v_max_pu=1.1, curves_and_margins=False).buses
    source = buses[buses["parent"].isna()].iloc[0]
    assert pd.isna(source["i_max_pu"]) and 3 * source["jump_i_pu"] * source["v_max_pu"] > 0.9 * (1.1**2 / 1.05**2 - 1)


def test_a_rating_holds_for_such_a_load_that_is_heavier_than_its_peak(circuit):
    shop = "new load.shop bus1=b kv=0.48 kw=40 kvar=20 model=4 cvrwatts=3 cvrvars=4\nnew pvsystem.roof bus1=b kv=0.48 kva=400 pmpp=400 irradiance=0"
    master = circuit("new transformer.shop buses=[a b] conns=[delta wye] kvs=[12.47 0.48] kvas=[100 100] xhl=6 %loadloss=3", shop, "edit vsource.source pu=1")
    case = from_opendss(master, v_min_pu=0.9, curves_and_margins=False, energy_price=-100.0)
    case.devices["q_per_p"] = 0.0
    case.forecast.loc[case.forecast["device"].notna(), ["p_kw", "p_max_kw"]] = 400.0
    case.forecast.loc[case.forecast["device"].isna(), ["p_kw", "q_kvar"]] *= 4
    [told] = case.simulate(links="lan", threads=1).setpoints.itertuples()
    engine, roof = dss.NewContext(), f"new load.roof bus1=b kv=0.48 kw={-told.p_kw} kvar={-told.q_kvar} vminpu=0.1 vmaxpu=9"
    engine.Text.Commands([f'redirect "{master}"', "disable pvsystem.roof", roof, "edit load.shop kw=160 kvar=80", "solve maxiterations=300"])
    engine.Circuit.SetActiveElement("transformer.shop")
    assert 0.5 < max(engine.CktElement.CurrentsMagAng()[0:6:2]) / engine.CktElement.NormalAmps() < 1.005
