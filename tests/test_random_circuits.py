"""An imported case, as it is written and without control, has OpenDSS's own voltages in every session."""

import random

import feederwide
import pandas as pd
import pytest
from feederwide import Case, ImportMismatch, InputError, OpenDssPlant, from_opendss
from opendssdirect import dss
from test_opendss_fidelity import BATTERY, LOAD, SOLAR, VOLT_WATT, WIDE_BAND, circuit, has_note, run

__all__ = ["circuit"]
pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch")
NAMES = ["mill", "mill lane", "mill=2", "mill,3", "null", "nan", "n/a", "0417", "00417", "1e5", "mühle", "o'hara (old)", "no!1"]
SESSIONS = 4


def random_lines(draw):
    buses, lines = ["a"], []
    for name in draw.sample(NAMES, 4):
        lines.append(f'new "line.{name}" bus1="{draw.choice(buses)}" bus2="{name}" linecode=wire length={draw.uniform(0.5, 3)} units=km')
        buses.append(name)
    for name in draw.sample(NAMES, 2):
        lines.append(f'new "transformer.{name}" wdg=1 bus="{draw.choice(buses)}" wdg=2 bus="{name} low" kvs=[12.47 0.48] kvas=[900 900] %imag=4')
    lines.append(f'new "capacitor.{draw.choice(NAMES)}" bus1="{draw.choice(buses)}" kv=12.47 kvar=200')
    for shape, least in [("sun", 0), ("both", -1)]:
        lines.append(f"new loadshape.{shape} npts=6 minterval=5 mult={[round(draw.uniform(least, 1), 2) for _ in range(6)]}")
    kinds = {
        "load": ["kw=500 daily=sun", "kw=400 model=2", "kw=300 model=5 daily=both", "kw=200 status=fixed"],
        "pvsystem": ["kva=500 pmpp=500 daily=sun", "kva=500 pmpp=450 %pmpp=60", "kva=300 pmpp=400 wattpriority=yes", "kva=0 pmpp=0"],
        "generator": ["kw=400", "kw=300 daily=both", "kw=-200", "kw=0", "kw=300 kva=250 daily=sun"],
        "storage": [f"kwrated=400 kva=450 kwhrated=90 %stored=50 {mode}" for mode in ["", "state=discharging", "state=charging", "dispmode=follow daily=both"]],
    }
    for kind, choices in kinds.items():
        for name in draw.sample(NAMES, 3):
            place = draw.choice(['bus1="{}" kv=12.47'] * 3 + ['bus1="{}" conn=delta kv=12.47', 'phases=1 bus1="{}.2" kv=7.2']).format(draw.choice(buses))
            reactive = draw.choice(["", "pf=1", "pf=0.9", "pf=-0.95", "kvar=80"])
            lines.append(f'new "{kind}.{name}" {place} {draw.choice(choices)} {reactive} vminpu=0.5 vmaxpu=2')
            lines.append(draw.choice([""] * 8 + [f'disable "{kind}.{name}"']))
    return lines


def their_voltages(master, shapes):
    """Those of each session, from an engine that has done nothing but run the file."""
    engine = dss.NewContext()
    engine.Text.Commands([f'redirect "{master}"', "set tolerance=1e-9 maxiterations=200", "solve"] + ["set mode=daily number=1 stepsize=0.001s"] * shapes)
    for session in range(SESSIONS if shapes else 1):
        engine.Solution.DblHour(session / 12)
        engine.Solution.Solve()
        yield dict(zip(engine.Circuit.AllNodeNames(), engine.Circuit.AllBusMagPu(), strict=True))


@pytest.mark.parametrize("seed", range(24))
def test_a_random_circuit_keeps_its_voltages_in_every_session(circuit, tmp_path, seed):
    master, shapes = circuit(*random_lines(random.Random(seed))), seed % 2
    from_opendss(master, **({"shapes": "daily", "sessions": SESSIONS} if shapes else {})).write(tmp_path / "case")
    case = Case.read(tmp_path / "case")
    for session, theirs in enumerate(their_voltages(master, shapes), 1):
        flow = case.power_flow(session).merge(case.buses, on="bus").query("bus > 0")
        assert {f"{row.name}.{row.phase}": row.v_pu for row in flow.itertuples()} == pytest.approx(theirs, abs=2e-5)


@pytest.mark.parametrize("name", ["mill lane", "mill=2", "mill,3", '6" main', "null"])
def test_elements_of_any_name_are_scaled_and_get_their_setpoints(circuit, tmp_path, name):
    spur = f"new line.spur bus1=a bus2=[{name}] linecode=wire length=0.1 units=km"
    customers = f"new [load.{name}] bus1=[{name}] kv=12.47 kw=2000", f"new [pvsystem.{name}] bus1=[{name}] kv=12.47 kva=6000 pmpp=6000"
    master = circuit(spur, "new load.mill bus1=a kv=12.47 kw=100", *customers, VOLT_WATT, then=WIDE_BAND)
    case = from_opendss(master, load_scale=0.4)
    assert case.forecast.query("device.isna()")["p_kw"].tolist() == pytest.approx([40, 800])
    case.write(tmp_path / "case")
    (file := tmp_path / "case/buses.csv").write_text(file.read_text(), encoding="utf-8-sig")
    told = case.simulate(tmp_path / "record", links="lan").setpoints.iloc[0]
    injected = OpenDssPlant(master, tmp_path / "case", load_scale=0.4).injections(1, tmp_path / "record")
    assert injected == pytest.approx({f"PVSystem.{name}": complex(told["p_kw"], told["q_kvar"])}, abs=0.5)


@pytest.mark.parametrize(
    "line, amps",
    [
        ("linecode=wire", None),
        ("switch=yes", None),
        ("linecode=wire normamps=60", 60),
        ("linecode=wire normamps=400", 400),
        ("normamps=400", 400),
        ("seasons=2 ratings=[120 100]", 100),
        ("linecode=wire seasons=2 ratings=[120 100]", 100),
        ("linecode=seasonal", 90),
        ("linecode=seasonal normamps=110", 110),
        ("linecode=rated", 400),
        ("geometry=pole", 400),
    ],
)
def test_a_line_has_the_rating_that_the_file_states(circuit, line, amps):
    codes = "new linecode.rated normamps=400", "new wiredata.thick rac=0.0001 gmrac=0.01 radius=0.02 normamps=400"
    codes += ("new linecode.seasonal seasons=2 ratings=[90 130]",)
    pole = "new linegeometry.pole nconds=1 nphases=1 cond=1 wire=thick x=0 h=10"
    buses = from_opendss(circuit(*codes, pole, f"new line.spur bus1=a bus2=b length=0.1 {line}")).buses.set_index("name")
    assert buses["i_max_pu"].dropna().to_dict() == pytest.approx({"b": amps * 7.2 / 1000} if amps else {}, rel=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the engine shows these just as it does its defaults")
def test_known_issue_a_line_that_repeats_both_defaults_after_its_code_is_rated(circuit):
    test_a_line_has_the_rating_that_the_file_states(circuit, "linecode=wire normamps=400 emergamps=600", 400)


def test_a_battery_prefers_what_it_does_and_a_generator_may_draw(circuit):
    lines = "new loadshape.swing npts=2 minterval=5 mult=[-1 1]", "new generator.pump bus1=a kv=12.47 kw=300 daily=swing"
    master = circuit(*lines, f"{BATTERY} state=discharging")
    assert from_opendss(master).forecast["p_kw"].tolist() == pytest.approx([300, 500])
    assert from_opendss(master, shapes="daily", sessions=2).forecast["p_kw"].tolist() == pytest.approx([300, 500, -300, 500])


def test_a_plant_keeps_its_power_factor_under_a_profile_and_without_its_control(circuit, tmp_path):
    sun = {("pvsystem", "kw"): pd.DataFrame({"field": [1000, 2000]})}
    case = from_opendss(circuit(f"{SOLAR} pf=-0.8"), profiles=sun, step_min=5, sessions=2)
    assert case.forecast["q_kvar"].tolist() == pytest.approx([-750, -1500])
    master = circuit(f"{SOLAR} pmpp=2000 pf=0.8", VOLT_WATT)
    plant, _ = run(from_opendss(master), master, tmp_path)
    assert plant.injections(1) == pytest.approx({"PVSystem.field": 2000 + 1500j}, abs=0.1)


def test_a_finished_case_that_differs_from_the_circuit_is_refused(circuit, monkeypatch):
    monkeypatch.setattr(feederwide._importers, "keep_own_powers", lambda *_: None)
    master = circuit("new loadshape.late npts=2 minterval=5 mult=[1 0]", "new generator.weir bus1=a kv=12.47 kw=900 daily=late")
    with pytest.raises(ImportMismatch, match="without control, session 2 is"):
        from_opendss(master, shapes="daily", sessions=2)


def test_a_generator_without_a_rating_is_left_out_unless_a_loadshape_runs_it(circuit):
    master = circuit(LOAD, "new loadshape.real npts=1 mult=[50] useactual=yes", "new generator.standby bus1=a kv=12.47 daily=real kw=0 pf=1 kva=0")
    assert has_note(from_opendss(master), "Generator.standby", "left out")
    with pytest.raises(InputError, match="Generator.standby has no kVA"):
        from_opendss(master, shapes="daily", sessions=1)


def test_a_name_in_another_encoding_is_refused_with_the_cause(circuit):
    master = circuit("new line.spur bus1=a bus2=estação linecode=wire")
    text = master.read_text()
    master.write_text(text, encoding="utf-8-sig")
    assert "estação" in from_opendss(master).buses["name"].tolist()
    master.write_text(text, encoding="cp1252")
    with pytest.raises(InputError, match="esta.* is not UTF-8"):
        from_opendss(master)
