"""A circuit goes from OpenDSS through the controllers and back."""

import pandas as pd
import pytest
from feederwide import OpenDssPlant, UnsupportedElement, from_opendss

CIRCUIT = """
new circuit.village basekv=69 pu=1.03 mvasc3=400 mvasc1=420
new transformer.substation buses=[sourcebus a] conns=[delta wye] kvs=[69 12.47] kvas=[5000 5000] xhl=7 %imag=0.5 %noloadloss=0.1
new linecode.overhead nphases=3 r1=0.4 x1=0.5 r0=0.8 x0=1.6 c1=9 c0=4 units=km
new line.trunk bus1=a bus2=b linecode=overhead length=6 units=km
new transformer.regulator phases=3 buses=[b c] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1 taps=[1 1.00625]
new line.far bus1=c bus2=d linecode=overhead length=5 units=km
new line.lateral phases=1 bus1=d.2 bus2=e.2 r1=0.9 x1=0.6 r0=0.9 x0=0.6 length=3 units=km
new transformer.service phases=1 windings=3 buses=[e.2 f.1.0 f.0.2] kvs=[7.2 0.12 0.12] kvas=[100 100 100] xhl=2 xht=2 xlt=1.4
new capacitor.bank bus1=d kv=12.47 kvar=150
new load.mill bus1=b conn=delta kv=12.47 kw=500 kvar=200
new load.farm phases=1 bus1=d.1.3 conn=delta kv=12.47 kw=120 kvar=40
new load.house phases=2 bus1=f.1.2 kv=0.208 kw=12 kvar=3
new pvsystem.field bus1=d kv=12.47 kva=2500 pmpp=2400
new pvsystem.roofs phases=1 bus1=e.2 kv=7.2 kva=500 pmpp=480
new pvsystem.barn phases=1 bus1=f.1.2 conn=delta kv=0.24 kva=60 pmpp=58
new storage.depot bus1=c conn=delta kv=12.47 kva=200 kwrated=200 kwhrated=800
batchedit load..* vmaxpu=1.2
{more}
set voltagebases=[69 12.47 0.208]
calcvoltagebases
"""


def master(folder, more=""):
    (folder / "village.dss").write_text(CIRCUIT.format(more=more))
    return folder / "village.dss"


def test_applied_setpoints_keep_every_node_within_its_limits_in_opendss(command, tmp_path):
    circuit, case, record = master(tmp_path), tmp_path / "case", tmp_path / "record"
    imported = from_opendss(circuit, curves_and_margins=False)
    assert set(imported.buses["name"]) == {"(ideal source)", "sourcebus", *"abcdef"}
    imported.write(case)
    command("sim", case, "--out", record)
    command("verify", case, record, "--share", "1")
    plant = OpenDssPlant(circuit, case)
    assert max(plant.excesses(1).values()) > 0.02
    # The limit binds, so this also shows that the case and OpenDSS agree on the voltage there.
    assert abs(max(plant.excesses(1, record).values())) < 0.001


CONTROLS = """
edit transformer.regulator wdg=2 tap=1
new regcontrol.ganged transformer=regulator winding=2 vreg=122 band=1 ptratio=60
new transformer.single phases=1 buses=[e.2 g.2] kvs=[7.2 7.2] kvas=[500 500] xhl=0.1
new regcontrol.single transformer=single winding=2 vreg=124 band=1 ptratio=60
new load.beyond phases=1 bus1=g.2 kv=7.2 kw=50 kvar=10 vmaxpu=1.2
new capacitor.delta bus1=b conn=delta kv=13.2 kvar=300
new capcontrol.bank capacitor=bank element=line.far type=kvar onsetting=-8000 offsetting=-9000
new capcontrol.delta capacitor=delta element=line.trunk type=kvar onsetting=-8000 offsetting=-9000
"""


def test_regulators_and_capacitors_are_commanded_and_opendss_agrees_where_they_end(tmp_path, tmp_path_factory):
    circuit, record = master(tmp_path, CONTROLS), tmp_path / "record"
    assert from_opendss(circuit, curves_and_margins=False).steppers is None
    case = from_opendss(circuit, shapes="daily", sessions=4)
    assert case.steppers["connection"].tolist() == ["123", "2", "123", "1231"]
    opened = from_opendss(master(tmp_path_factory.mktemp("opened"), CONTROLS.replace("-8000", "9000").replace("-9000", "8000")))
    assert (case.steppers["position"] - opened.steppers["position"]).tolist()[2:] == [1, 1]
    mvar = lambda case, bus: sum(map(float, case.buses.set_index("bus").at[bus, "b_pu"].split()[::4]))
    bank, delta = (1000 * (mvar(case, bus) - mvar(opened, bus)) for bus in case.steppers["bus"][2:])
    assert case.steppers["step"].tolist()[2:] == pytest.approx([bank, 1.5 * delta])
    case.steppers["wear"], case.limits = 0, None
    case.write(tmp_path / "case")
    case.simulate(record)
    steps = pd.read_csv(record / "positions.csv").dropna(subset="time_s")
    assert set(steps["device"]) == set(case.steppers["device"])
    plant = OpenDssPlant(circuit, tmp_path / "case")
    assert all(abs(max(plant.excesses(session, record).values())) < 0.001 for session in range(1, 5))


@pytest.mark.parametrize("bank", ["bus1=b cuf=[5]", "bus1=b cuf=[2] conn=delta", "bus1=b.2 phases=1 cuf=[5]", "bus1=b kvar=300 basefreq=50"])
@pytest.mark.parametrize("position", [0, 1])
def test_a_capacitors_step_is_what_it_gives_however_it_is_specified(tmp_path, bank, position):
    def imported(position):
        settings = "onsetting=-8000 offsetting=-9000" if position else "onsetting=9000 offsetting=8000"
        return from_opendss(master(tmp_path, f"new capacitor.k kv=12.47 {bank}\nnew capcontrol.k capacitor=k element=line.trunk type=kvar {settings}"))

    case, other = imported(position), imported(1 - position)
    assert case.steppers["position"].tolist() == [position]
    moved = case.power_flow(1, None, other.steppers)
    assert moved["v_pu"].tolist() == pytest.approx(other.power_flow(1, None, other.steppers)["v_pu"].tolist(), abs=1e-6)


def test_a_capacitor_with_unequal_phases_is_held(tmp_path):
    case = from_opendss(master(tmp_path, "new capacitor.k bus1=b cmatrix=[5|0 4|0 0 3]\nnew capcontrol.k capacitor=k element=line.trunk"))
    assert case.steppers is None and any("held in position" in note for note in case.notes)


@pytest.mark.parametrize("command", ["open capacitor.k 2", "disable capacitor.k"])
def test_a_capacitor_that_its_control_cannot_connect_is_held(tmp_path, command):
    bank = "new capacitor.k bus1=b kv=12.47 kvar=300\nnew capcontrol.k capacitor=k element=line.trunk type=kvar onsetting=9000 offsetting=-9000"
    case = from_opendss(master(tmp_path, f"{bank}\n{command}"))
    assert case.steppers is None and any("held in position" in note for note in case.notes)


def test_the_power_flow_of_a_commit_has_its_positions(tmp_path):
    circuit = master(tmp_path, CONTROLS)
    case = from_opendss(circuit, shapes="daily", sessions=3)
    case.steppers["wear"], case.limits = 0, None
    case.write(tmp_path / "case")
    record = case.simulate(links="lan")
    with pytest.raises(ValueError, match="give their positions"):
        case.power_flow(3, record.setpoints)
    with pytest.raises(ValueError, match="has a position 99"):
        case.power_flow(3, record.setpoints, case.steppers.assign(position=99))
    theirs = OpenDssPlant(circuit, tmp_path / "case").excesses(3, record.folder)
    for positions, is_right in [(record.positions, True), (case.steppers, False)]:
        flow = case.power_flow(3, record.setpoints, positions).merge(case.buses, on="bus").query("bus > 0")
        errors = [max(row.v_min_pu - row.v_pu, row.v_pu - row.v_max_pu) - theirs[f"{row.name}.{row.phase}"] for row in flow.itertuples()]
        assert (max(map(abs, errors)) < 1e-4) == is_right


def test_buses_keep_their_coordinates(tmp_path):
    case = from_opendss(master(tmp_path, "makebuslist\nsetbusxy bus=d x=300 y=40"))
    assert case.coordinates.merge(case.buses)[["name", "x", "y"]].values.tolist() == [["d", 300, 40]]


@pytest.mark.parametrize(
    "more, message",
    [
        ("new line.tie bus1=a bus2=d linecode=overhead", "closes a loop"),
        ("new isource.injection bus1=b amps=1", "Isource.injection is not supported"),
        ("new vsource.second bus1=d basekv=12.47", "Vsource.second is not supported"),
        ("new load.floating bus1=b.1.2.3.4 kv=12.47 kw=5", "Load.floating"),
        ("new pvsystem.open phases=2 bus1=b.1.2.3 conn=delta kv=12.47", "PVSystem.open is connected to the nodes 12, 23 of bus b"),
        ("new transformer.three windings=3 buses=[b x y] kvs=[12.47 12.47 12.47]\nnew load.y bus1=y", "Transformer.three joins the three buses"),
        ("new line.half bus1=b bus2=x\nnew load.pump bus1=x conn=delta\nopen line.half term=1 cond=2", "Load.pump joins phases of bus x"),
        ("new line.half bus1=b.1.2 bus2=x.1.2 phases=2\nnew transformer.t buses=[x y] conns=[delta wye]", "Transformer.t joins phases of bus x"),
    ],
)
def test_what_is_not_supported_is_named(tmp_path, more, message):
    with pytest.raises(UnsupportedElement, match=message):
        from_opendss(master(tmp_path, more))
