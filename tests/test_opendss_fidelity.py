"""What `from_opendss` must read rightly, refuse or note, each on a circuit of three buses. And that `OpenDssPlant` sees an error."""

import numpy as np
import pandas as pd
import pytest
from feederwide import ImportMismatch, InputError, OpenDssPlant, UnsupportedElement, from_opendss
from feederwide.opendss.circuit import Circuit
from opendssdirect import dss

pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch")

HEAD = """new circuit.lane basekv=12.47 pu=1.02 mvasc3=250 mvasc1=200
new linecode.wire units=km rmatrix=[0.3|0.11 0.32|0.09 0.1 0.28] xmatrix=[0.6|0.32 0.66|0.22 0.27 0.64] cmatrix=[10|-3 11|-1 -2 9]
new line.first bus1=sourcebus bus2=a linecode=wire length=8 units=km"""
TAIL = "set voltagebases=[12.47 4.16 0.48 0.208]\ncalcvoltagebases"
LOAD = "new load.town bus1=a kv=12.47 kw=2000 kvar=500"
SOLAR = "new pvsystem.field bus1=a kv=12.47 kva=5000 pmpp=4500"
BATTERY = "new storage.depot bus1=a kv=12.47 kva=500 kwrated=500 kwhrated=1000"
DELTA = "new transformer.delta buses=[a b] conns=[delta delta] kvs=[12.47 4.16] kvas=[1500 1500] xhl=5"
SMALL = "new transformer.small buses=[a b] conns=[delta wye] kvs=[12.47 0.48] kvas=[100 100] xhl=2"
CURVES = """new xycurve.flat npts=2 xarray=[0 100] yarray=[0.9 0.9]
new xycurve.falling npts=4 xarray=[0 1 1.1 2] yarray=[1 1 0 0]"""
WIDE_BAND = "batchedit load..* vminpu=0.5 vmaxpu=2"  # in which loads have constant power
VOLT_WATT = "new invcontrol.watts mode=voltwatt voltwatt_curve=falling"


@pytest.fixture
def circuit(tmp_path):
    """Writes a circuit with these further lines, and returns its path."""

    def write(*lines, then=""):
        path = tmp_path / f"{len(list(tmp_path.glob('*.dss')))}.dss"
        path.write_text("\n".join([HEAD, CURVES, *lines, TAIL, then, ""]))
        return path

    return write


def error_pu(case, master):
    """The greatest difference from the untouched file's voltages, over the case's buses."""
    engine = dss.NewContext()
    engine.Text.Commands([f'redirect "{master}"', "solve tolerance=1e-9 maxiterations=100"])
    theirs = dict(zip(engine.Circuit.AllNodeNames(), engine.Circuit.AllBusMagPu()))
    flow = case.power_flow().merge(case.buses, on="bus").query("bus > 0")
    return max(abs(row.v_pu - theirs[f"{row.name}.{row.phase}"]) for row in flow.itertuples())


def run(case, master, folder):
    """The plant, and the folder of a record in which every session was applied."""
    case.write(folder / "case")
    assert (case.simulate(folder / "record", links="lan").sessions["outcome"] == "applied").all()
    return OpenDssPlant(master, folder / "case"), folder / "record"


def has_note(case, *parts):
    return any(all(part in note for part in parts) for note in case.notes)


@pytest.mark.parametrize(
    "load, then, scale, kw",
    [
        (LOAD, "set loadmult=0.3", 1, 600),
        (LOAD, "set loadmult=0.3", 0.5, 300),
        (LOAD + " status=fixed", "set loadmult=0.3", 0.5, 1000),
        (LOAD, "set %growth=10 year=3", 1, 2420),
    ],
)
def test_loads_have_the_files_multipliers(circuit, load, then, scale, kw):
    case = from_opendss(circuit(load, then=then), load_scale=scale)
    assert case.forecast[["p_kw", "q_kvar"]].values.tolist() == [[kw, kw / 4]]


@pytest.mark.parametrize("name, devices, loads", [("Load.town", 2, 0), ("PVSystem.field", 1, 1), ("Storage.depot", 1, 1)])
def test_an_open_customer_is_left_out(circuit, name, devices, loads):
    case = from_opendss(circuit(LOAD, SOLAR, BATTERY, then=f"open {name} term=1\nsolve"))
    assert (len(case.devices), case.forecast["device"].isna().sum()) == (devices, loads)
    assert has_note(case, name, "open")


def test_a_partly_open_customer_is_refused(circuit):
    with pytest.raises(UnsupportedElement, match="Load.town has only some of its conductors open"):
        from_opendss(circuit(LOAD, then="open load.town term=1 cond=2"))


@pytest.mark.parametrize("terminal", [1, 2])
@pytest.mark.parametrize("feed", [SMALL + " %imag=5", "new line.small bus1=a bus2=b linecode=wire", "new reactor.small bus1=a bus2=b x=1"])
def test_nothing_is_fed_through_an_open_element(circuit, feed, terminal):
    master = circuit(LOAD, feed, "new load.shop bus1=b kv=0.48 kw=0.05", then=f"open {feed.split()[1]} term={terminal}")
    case = from_opendss(master)
    assert "b" not in set(case.buses["name"]) and has_note(case, "bus b", "not connected")
    assert error_pu(case, master) < 1e-6


def test_a_negative_sequence_keeps_its_phase_order(circuit):
    master = circuit(LOAD, "new load.farm bus1=a.1 phases=1 kv=7.2 kw=400", "edit vsource.source sequence=negative", then=WIDE_BAND)
    assert error_pu(from_opendss(master), master) < 1e-6


@pytest.mark.parametrize(
    "name, rest",
    [
        ("Load.wye", "bus1=c kv=4.16 kw=100"),
        ("Load.single", "bus1=c.1 phases=1 kv=2.4 kw=1"),
        ("PVSystem.wye", "bus1=c kv=4.16 kva=50 pmpp=50 irradiance=0"),
        ("Capacitor.single", "bus1=c.1 phases=1 kv=2.4 kvar=1"),
        ("Load.beyond", "bus1=d.1 phases=1 kv=0.12 kw=1\nnew transformer.pole phases=1 buses=[c.1.0 d.1.0] kvs=[2.4 0.12] kvas=[25 25]"),
        ("Load.beyond", "bus1=d kv=0.48 kw=1\nnew transformer.wye buses=[c d] kvs=[4.16 0.48] kvas=[100 100]"),
    ],
)
def test_a_ground_behind_a_delta_winding_is_refused(circuit, name, rest):
    with pytest.raises(UnsupportedElement, match=f"{name} is connected to ground at bus [cd], which Transformer.delta leaves ungrounded"):
        from_opendss(circuit(DELTA, "new line.on bus1=b bus2=c linecode=wire", f"new {name} {rest}"))


def test_a_delta_system_may_have_a_balanced_bank_and_a_newly_grounded_secondary(circuit):
    lines = ["new capacitor.bank bus1=b kv=4.16 kvar=90", "new transformer.down buses=[b c] conns=[delta wye] kvs=[4.16 0.48] kvas=[300 300]"]
    master = circuit(DELTA, *lines, "new load.shop bus1=c.2 phases=1 kv=0.277 kw=40")
    case = from_opendss(master)
    assert error_pu(case, master) < 1e-5 and has_note(case, "bus b: ungrounded")


def unequal_charging(amps):
    cable = f"new line.cable bus1=b bus2=c linecode=wire normamps={amps}"
    return DELTA, cable, "new line.spur bus1=b.1 bus2=d.1 phases=1 c1=300 c0=300", "new capacitor.bank bus1=c kv=4.16 kvar=20"


def test_current_limits_leave_room_for_charging_behind_a_delta_winding(circuit, tmp_path):
    master = circuit(*unequal_charging(3))
    case = from_opendss(master, ratings=True)
    case.write(tmp_path / "case")
    ours = case.power_flow().merge(case.buses, on="bus").query("name == 'c'").eval("i_pu / i_max_pu").max()
    assert ours - 0.1 < OpenDssPlant(master, tmp_path / "case").loadings(1)["Line.cable"] <= ours
    assert has_note(case, "bus c", "i_max_pu is lowered")


def test_currents_that_differ_by_more_than_can_be_left_are_refused(circuit):
    with pytest.raises(ImportMismatch, match="currents differ .* at Line.cable"):
        from_opendss(circuit(*unequal_charging(0.1)), ratings=True)


@pytest.mark.parametrize(
    "device, limits",
    [
        (SOLAR + " kvarmax=100 kvarmaxabs=100", {"q_min_kvar": -100, "q_max_kvar": 100}),
        (SOLAR + " kvarmaxabs=0", {"q_min_kvar": 0}),
        (BATTERY + " kvarmax=50 kvarmaxabs=30", {"q_min_kvar": -30, "q_max_kvar": 50}),
        ("new generator.mill bus1=a kv=12.47 kw=300 maxkvar=20 minkvar=-10", {"q_min_kvar": -10, "q_max_kvar": 20}),
    ],
)
def test_a_limit_on_reactive_power_is_never_exceeded(circuit, device, limits):
    devices = from_opendss(circuit(LOAD, device)).devices
    assert devices.filter(like="_kvar").iloc[0].dropna().to_dict() == limits and devices["q_per_p"].isna().all()


def test_a_device_that_needs_real_power_for_its_reactive_power_gets_none(circuit):
    case = from_opendss(circuit(LOAD, SOLAR + " %pminnovars=20"))
    assert case.devices["q_per_p"].tolist() == [0] and has_note(case, "reactive power", "5000 kvar")


@pytest.mark.parametrize(
    "device, then, kw",
    [
        (SOLAR + " %pmpp=40", "", 1800),
        (SOLAR + " effcurve=flat", "", 4050),
        (SOLAR + " p-tcurve=flat irradiance=0.5", "", 2025),
        (SOLAR + " irradiance=0.1", "", 0),
        ("new generator.mill bus1=a kv=12.47 kw=300 pf=1", "set genmult=0.5", 150),
    ],
)
def test_a_device_offers_what_it_delivers_in_opendss(circuit, device, then, kw):
    master = circuit(LOAD, device, then=then)
    case = from_opendss(master)
    assert case.forecast["p_max_kw"].iloc[-1] == pytest.approx(kw) and case.devices["q_per_p"].isna().all()
    assert error_pu(case, master) < 1e-6


@pytest.mark.parametrize("stored, soc, kw", [(100, 1, [0, 500]), (60, 0.5, [-500, 500]), (22, 0.025, [-500, 216]), (20, 0, [-500, 0])])
def test_a_battery_keeps_its_energy(circuit, stored, soc, kw):
    case = from_opendss(circuit(LOAD, f"{BATTERY} %stored={stored} %reserve=20 %effdischarge=90"))
    assert case.devices[["capacity_kwh", "soc"]].values[0] == pytest.approx([720, soc])
    assert case.forecast[["p_min_kw", "p_max_kw"]].values[-1] == pytest.approx(kw)
    assert has_note(case, "Storage.depot", "19% of a round trip") and has_note(case, "5 kW of %IdlingkW")


def test_a_batterys_inverter_takes_its_share_of_the_energy(circuit):
    case = from_opendss(circuit(LOAD, f"{BATTERY} %reserve=20 %effdischarge=90 effcurve=flat"))
    assert case.devices["capacity_kwh"][0] == pytest.approx(648)


def test_a_battery_that_cuts_out_at_low_power_must_be_accepted(circuit):
    master = circuit(LOAD, f"{BATTERY} %cutin=20 %cutout=20")
    with pytest.raises(ImportMismatch, match="Storage.depot: .* below 100 kW"):
        from_opendss(master)
    with pytest.warns(ImportMismatch, match="%CutOut"):
        from_opendss(master, accept=["Storage.depot"])


def test_a_series_reactor_has_the_rating_that_the_file_gives_it(circuit):
    def limit(feed, ratings=True):
        others = ["new reactor.shunt bus1=b kv=12.47 kvar=100 normamps=1", "new load.shop bus1=b kv=12.47 kw=50"]
        return from_opendss(circuit(feed, *others, then=WIDE_BAND), ratings=ratings).buses.set_index("name")["i_max_pu"]["b"]

    reactor, line = "new reactor.choke bus1=a bus2=b x=1", "new line.choke bus1=a bus2=b r1=0 r0=0 x1=1 x0=1 c1=0 c0=0"
    assert limit(f"{reactor} normamps=10") == pytest.approx(limit(f"{line} normamps=10"))
    assert np.isnan([limit(reactor), limit(f"{reactor} normamps=10", ratings="transformers")]).all()


@pytest.mark.parametrize("own, is_noted", [("", False), ("model=2", True), ("vmaxpu=1.03", True), ("vminpu=0.97", True)])
def test_a_device_whose_power_depends_on_its_voltage_is_noted(circuit, own, is_noted):
    assert has_note(from_opendss(circuit(LOAD, f"{SOLAR} {own}")), "PVSystem.field", "Vmaxpu") == is_noted


TWO_FEEDS = [
    "new line.near bus1=a bus2=near length=0.1",
    "new line.far bus1=a bus2=far length=3",
    "new line.old bus1=near bus2=moved switch=yes",
    "new line.tie bus1=far bus2=moved switch=yes",
    "new load.moved bus1=moved kv=12.47 kw=1000",
]
SWITCHES = "new swtcontrol.old switchedobj=line.old normal=close\nnew swtcontrol.tie switchedobj=line.tie normal=open\n"
TRANSFERS = {
    "state": SWITCHES + "edit swtcontrol.old state=open\nedit swtcontrol.tie state=close",
    "action that is still due": SWITCHES + "edit swtcontrol.old action=open\nedit swtcontrol.tie action=close",
    "in another mode": SWITCHES + "set mode=daily\nedit swtcontrol.old action=open\nedit swtcontrol.tie action=close",
    "recloser": "new recloser.old monitoredobj=line.old phasetrip=4000 groundtrip=4000 normal=close state=open",
    "relay": "new relay.old monitoredobj=line.old normal=close state=open",
    "command": "new swtcontrol.old switchedobj=line.old\nsolve\nopen line.old 1",
    "fuse": "new fuse.old monitoredobj=line.old ratedcurrent=4000\nopen line.old 1",
}


@pytest.mark.parametrize("transfer", TRANSFERS)
def test_a_switch_stays_as_the_file_leaves_it_and_not_in_its_normal_state(circuit, transfer):
    buses = from_opendss(circuit(*TWO_FEEDS, then=TRANSFERS[transfer])).buses.set_index("name")
    assert buses["parent"]["moved"] == buses["bus"]["far"]


def test_a_capacitor_stays_open_although_its_control_began_closed(circuit):
    bank = "new capacitor.bank bus1=far kv=12.47 kvar=900\nnew capcontrol.bank capacitor=bank element=line.far type=voltage ptratio=60 on=100 off=140"
    held = Circuit(circuit(TWO_FEEDS[1], bank, then="open capacitor.bank 1"), 1)
    is_open = lambda: [held.engine.CktElement.IsOpen(1, 0) for _ in held.each("capacitor")]
    assert is_open() == [True]
    held.use_shapes("daily")
    assert is_open() == [True]


def test_a_held_regulator_is_where_the_files_own_load_models_put_it(circuit):
    regulator = "new transformer.reg buses=[a b] conns=[wye wye] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.01\nnew regcontrol.reg transformer=reg winding=2 vreg=122 band=1 ptratio=60"
    master = circuit("new load.works bus1=a kv=14.4 kw=4000 pf=0.9 model=2", regulator, "new load.shop bus1=b kv=12.47 kw=10 model=2")
    assert error_pu(from_opendss(master, curves_and_margins=False), master) < 1e-6


def test_a_device_that_balances_its_currents_must_be_accepted(circuit):
    with pytest.raises(ImportMismatch, match="Storage.depot: .*Balanced"):
        from_opendss(circuit(LOAD, f"{BATTERY} balanced=yes"))


def test_a_profile_of_reactive_power_is_refused_for_a_load_that_keeps_its_own(circuit):
    kvar = {("load", "kvar"): pd.DataFrame({"town": [900, 900]})}
    with pytest.raises(UnsupportedElement, match="Load.town .*kvar"):
        from_opendss(circuit(f"{LOAD} model=6", then=WIDE_BAND), profiles=kvar, step_min=5, sessions=1)


def test_a_plant_with_a_limit_on_export_prefers_all_its_sun(circuit):
    """Left out of a session, it is proved at what it prefers."""
    master = circuit("new pvsystem.roof bus1=a kv=12.47 kva=100 pmpp=100 irradiance=0.9 %pmpp=30")
    sun = {("pvsystem", "kw"): pd.DataFrame({"roof": [80.0, 80.0]})}
    for options, sun_kw in [({}, 90), ({"shapes": "daily", "sessions": 1}, 90), ({"profiles": sun, "step_min": 5, "sessions": 1}, 80)]:
        row = from_opendss(master, **options).forecast.query("device == 0").iloc[0]
        assert [row["p_kw"], row["p_max_kw"]] == pytest.approx([sun_kw, 30])


def test_a_profile_does_not_lift_a_limit_on_export(circuit):
    sun = {("pvsystem", "kw"): pd.DataFrame({"field": [1000, 4000]})}
    case = from_opendss(circuit(LOAD, SOLAR + " %pmpp=40"), profiles=sun, step_min=5, sessions=2)
    assert list(case.forecast["p_max_kw"].dropna()) == pytest.approx([1000, 1800])


def test_an_inverter_control_is_noted_and_gives_way_to_the_setpoints(circuit, tmp_path):
    master = circuit(SOLAR, BATTERY.replace("500", "1"), VOLT_WATT, then="set maxcontroliter=100\nsolve")
    case = from_opendss(master, v_max_pu=1.1)
    assert case.forecast["p_max_kw"][0] == 4500 and has_note(case, "InvControl.watts", "must be off")
    case.write(tmp_path / "case")
    assert OpenDssPlant(master, tmp_path / "case").injections(1)["PVSystem.field"] == pytest.approx(4500, abs=0.01)


def test_an_inverter_does_not_overload_its_transformer(circuit, tmp_path):
    master = circuit(SMALL, "new pvsystem.roof bus1=b kv=0.48 kva=300 pmpp=300")
    plant, record = run(from_opendss(master, v_max_pu=1.1), master, tmp_path)
    assert plant.loadings(1)["Transformer.small"] > 2
    assert 0.97 < plant.loadings(1, record)["Transformer.small"] < 1.005
    assert from_opendss(master, ratings=False).buses["i_max_pu"].isna().all()


def single_phase(name, primary, secondary, kvs):
    return f"new transformer.{name} phases=1 buses=[a.{primary} b.{secondary}] kvs=[{kvs}] kvas=[50 50]"


@pytest.mark.parametrize(
    "lines, load, least",
    [
        ([SMALL, SMALL.replace("small", "twin")], "kv=0.48", 1),
        ([SMALL + " taps=[0.975 1.025]"], "kv=0.48 vmaxpu=2", 1),
        ([DELTA], "conn=delta kv=4.16", 1),
        ([single_phase("one", "1.2", "1.2", "12.47 0.48"), single_phase("two", "2.3", "2.3", "12.47 0.48")], "conn=delta kv=0.48", 1),
        ([single_phase(f"t{a}", f"{a}.{b}", f"{a}.{b}", "12.47 0.48") for a, b in ["12", "23", "31"]], "conn=delta kv=0.48", 0.86),
        (["new transformer.pole phases=1 windings=3 buses=[a.1 b.1.0 b.0.2] kvs=[7.2 .12 .12] kvas=[50 50 50] xhl=2 xht=2 xlt=1.4"],
         "bus1=b.1.2 phases=1 kv=0.24", 1),
    ],
    ids=["parallel", "tapped", "delta", "open delta", "closed delta", "centre tap"],
)
def test_a_bank_is_rated_by_its_fullest_transformer(circuit, tmp_path, lines, load, least):
    master = circuit(*lines, f"new load.shop bus1=b {load} kw=30 vminpu=0.5")
    case = from_opendss(master)
    case.write(tmp_path / "case")
    theirs = max(share for name, share in OpenDssPlant(master, tmp_path / "case").loadings(1).items() if name.startswith("Transformer"))
    ours = case.power_flow().merge(case.buses, on="bus").eval("i_pu / i_max_pu").max()
    assert least - 0.005 < theirs / ours < 1.005


def test_a_bank_whose_primary_carries_a_zero_sequence_is_refused_if_it_is_rated(circuit):
    master = circuit(SMALL.replace("[delta wye]", "[wye delta]"), "new load.pump bus1=b conn=delta kv=0.48 kw=50")
    with pytest.raises(ImportMismatch, match="Transformer.small: carries a zero-sequence"):
        from_opendss(master)
    assert error_pu(from_opendss(master, ratings=False), master) < 1e-5


def test_a_source_that_follows_a_loadshape_is_refused_unless_that_is_flat(circuit):
    master = circuit(LOAD, "new loadshape.grid npts=4 interval=6 mult=[1.02 1.04 1.02 1.02]", "edit vsource.source daily=grid")
    from_opendss(master, shapes="daily", start_hour=18, sessions=3)
    with pytest.raises(ImportMismatch, match="Vsource.source follows a loadshape, by 1.96% at hour 12"):
        from_opendss(master, shapes="daily", start_hour=12, sessions=3)


def test_a_transformer_that_its_load_overloads_is_named(circuit):
    assert has_note(from_opendss(circuit(SMALL, "new load.shop bus1=b kv=0.48 kw=130 pf=1")), "Transformer.small: overloaded")


@pytest.mark.parametrize("winding, tap", [(2, 1.05), (1, 1 / 1.05)])
def test_tap_pu_does_what_the_tap_changer_does(circuit, winding, tap):
    station = "new transformer.station buses=[a b] conns=[delta wye] kvs=[12.47 4.16] kvas=[2000 2000] xhl=8"
    lines = [station, f"new regcontrol.station transformer=station winding=2 tapwinding={winding}", "set controlmode=off"]
    lines.append("new load.works bus1=b kv=4.16 kw=1700 kvar=900 vminpu=0.5")
    case = from_opendss(circuit(*lines))
    taps = pd.DataFrame({"session": 1, "bus": 3, "connection": list("123"), "p_kw": 0, "q_kvar": 0, "tap_pu": 1.05})
    case.forecast = pd.concat([case.forecast, taps], ignore_index=True)
    assert error_pu(case, circuit(*lines, f"edit transformer.station wdg={winding} tap={tap}")) < 1e-6


@pytest.mark.parametrize("model", range(1, 9))
@pytest.mark.parametrize("edges", ["vminpu=0.5 vmaxpu=2", "vminpu=1.2 vmaxpu=2", "vminpu=0.6 vmaxpu=0.8", "vlowpu=1.2 vminpu=1.3 vmaxpu=2"])
def test_each_piece_of_each_load_model_is_carried(circuit, model, edges):
    law = f"model={model} {edges} cvrwatts=0.8 cvrvars=3 zipv=[0.5 0.8 -0.3 1.5 -1 0.5 0]"
    places = ["bus1=a kv=12", "bus1=a.1.3 phases=1 conn=delta kv=13", "bus1=a.2 phases=1 kv=7"]
    master = circuit(*(f"new load.n{n} {place} kw={900 - 300 * n} kvar=300 {law}" for n, place in enumerate(places)), then="set loadmult=0.8")
    assert error_pu(from_opendss(master), master) < 1e-6


def test_a_load_that_devices_bring_into_the_band_has_the_law_that_holds_there(circuit, tmp_path):
    master = circuit(LOAD + " model=4 cvrwatts=0.8 cvrvars=3 vmaxpu=1.027", SOLAR)
    case = from_opendss(master, v_max_pu=1.025)
    assert error_pu(case, master) > 1e-4 and has_note(case, "Load.town", "Vminpu")
    plant, record = run(case, master, tmp_path)
    flow = case.power_flow(1, pd.read_csv(record / "setpoints.csv")).merge(case.buses, on="bus").query("bus > 0")
    assert max(plant.excesses(1, record).values()) == pytest.approx(flow.eval("v_pu - v_max_pu").max(), abs=1e-6)
    assert not has_note(from_opendss(master, v_min_pu=0.97, v_max_pu=1.015), "Vminpu")


def test_a_circuit_with_a_mistake_or_without_a_power_flow_is_refused(circuit):
    with pytest.raises(InputError, match=r"(?s)0\.dss: OpenDSS cannot run it.*colour"):
        from_opendss(circuit(LOAD + " colour=red"))
    with pytest.raises(InputError, match="OpenDSS finds no power flow"):
        from_opendss(circuit(LOAD), load_scale=50)


@pytest.mark.parametrize(
    "then", ["set loadmult=0.1", "open load.town term=1", "edit pvsystem.field kvarmax=0 kvarmaxabs=0"], ids=["loadmult", "open", "kvarMax"]
)
def test_the_plant_shows_a_case_that_is_not_of_its_circuit(circuit, tmp_path, then):
    master = circuit(LOAD, SOLAR)
    plant, record = run(from_opendss(master, v_max_pu=1.025, curves_and_margins=False), master, tmp_path)
    assert abs(max(plant.excesses(1, record).values())) < 0.001
    assert max(OpenDssPlant(circuit(LOAD, SOLAR, then=then), plant.case).excesses(1, record).values()) > 0.005


def test_the_plant_judges_an_ungrounded_bus_between_its_phases(circuit, tmp_path):
    spur = "new line.spur bus1=b.1.2 bus2=c.1.2 phases=2 c1=300 c0=300\nnew line.stub bus1=c.1 bus2=d.1 phases=1 c1=90 c0=90"
    master = circuit(DELTA, spur, "new load.pump bus1=c.1.2 phases=1 kv=4.16 kw=20")
    from_opendss(master).write(tmp_path / "case")
    excesses = OpenDssPlant(master, tmp_path / "case").excesses(1)
    assert "c.1" not in excesses and excesses["c.1.2"] == pytest.approx(1.02 - 1.05, abs=0.005)


def test_the_plant_follows_the_forecast_from_session_to_session(circuit, tmp_path):
    devices = [SOLAR + " irradiance=0.3 effcurve=flat", BATTERY + " %stored=50", "new generator.mill bus1=a kv=12.47 kw=300"]
    master = circuit(LOAD + " vmaxpu=2", *devices, then="set loadmult=0.5 genmult=0.5 %growth=10 year=3")
    case = from_opendss(master)
    later = case.forecast.assign(session=2)
    later.loc[0, ["p_kw", "q_kvar"]] = 300, 50
    later.loc[1, ["p_kw", "p_max_kw"]] = 4000
    case.forecast = pd.concat([case.forecast, later], ignore_index=True)
    case.sessions = pd.DataFrame({"session": [1, 2], "energy_price": [140, 20], "loss_price": 50})
    plant, record = run(case, master, tmp_path)
    for session, told in pd.read_csv(record / "setpoints.csv").sort_values("device").groupby("session"):
        assert list(plant.injections(session, record).values()) == pytest.approx(list(told["p_kw"] + 1j * told["q_kvar"]), abs=0.01)
        voltages = case.power_flow(session, told).query("bus > 0")["v_pu"]
        assert max(plant.excesses(session, record).values()) == pytest.approx(np.maximum(voltages - 1.05, 0.95 - voltages).max(), abs=1e-5)


def test_a_relative_path_is_read_from_the_working_folder(circuit, monkeypatch):
    master = circuit(LOAD)
    expected_kw = from_opendss(master).forecast.p_kw.sum()
    monkeypatch.chdir(master.parent)
    assert from_opendss(master.name).forecast.p_kw.sum() == expected_kw


STREET = """new circuit.street basekv=33 pu=1.04
new transformer.t buses=[sourcebus busbar] conns=[delta wye] kvs=[33 0.433] kvas=[100 100] taps=[1.025 1]
new line.l bus1=busbar bus2=home r1=0.1 x1=0.1 r0=0.1 x0=0.1 length=1
new load.home bus1=home.1 phases=1 kv={rated} kw=1 vminpu=0.5 vmaxpu=1.5
{bases}"""


@pytest.mark.parametrize(
    "bases, rated, nominal_v, is_noted",
    [
        ("calcvoltagebases", 0.23, 230, True),  # OpenDSS takes 34.5 kV and 480 V
        ("", 0.23, 230, True),
        ("set voltagebases=[33]\ncalcvoltagebases", 0.24, 240, True),
        ("set voltagebases=[34.5 0.4]\ncalcvoltagebases", 0.23, 400 / 3**0.5, True),
        ("set voltagebases=[33 0.4]\ncalcvoltagebases", 0.24, 400 / 3**0.5, False),
        ("set voltagebases=[33 0.433]\ncalcvoltagebases", 0.23, 433 / 3**0.5, False),
    ],
)
def test_limits_are_shares_of_a_voltage_that_the_equipment_is_rated_for(tmp_path, bases, rated, nominal_v, is_noted):
    master = tmp_path / "street.dss"
    master.write_text(STREET.format(bases=bases, rated=rated))
    case = from_opendss(master, v_min_pu=0.9, v_max_pu=1.15)
    engine = dss.NewContext()
    engine.Text.Commands([f'redirect "{master}"', "solve"])
    volts = dict(zip(engine.Circuit.AllNodeNames(), engine.Circuit.AllBusVMag()))
    v_pu = case.power_flow().merge(case.buses, on="bus").query("phase == 1").set_index("name")["v_pu"]
    assert volts["home.1"] / v_pu["home"] == pytest.approx(nominal_v, rel=1e-3)
    assert volts["sourcebus.1"] / v_pu["sourcebus"] == pytest.approx(33e3 / 3**0.5, rel=1e-3)
    assert has_note(case, "base voltage") == is_noted
