"""Random networks are imported and controlled. The commits then go back into the tool that they came from, which judges every
voltage and the current at every terminal. `IMPORT_SEEDS=100-400` tries other networks than the usual few.
"""

import os

import feederwide
import numpy as np
import pandapower as pp
import pandas as pd
import pytest
from opendssdirect import dss

FIRST, LAST = map(int, os.environ.get("IMPORT_SEEDS", "0-5").split("-"))
VOLTAGE_TOLERANCE_PU, MOST_LOADING = 0.001, 1.005

pytestmark = [pytest.mark.parametrize("seed", range(FIRST, LAST + 1)), pytest.mark.parametrize("margins", [True, False], ids=["margins", "plain"])]


def random_network(random):
    """A substation, cables, and villages behind taps, in the evening. The profiles are of a sunny noon, at which limits bind."""
    net = pp.create_empty_network()
    bus = lambda kv: pp.create_bus(net, kv, min_vm_pu=0.94, max_vm_pu=1.05)
    grid, medium, tap = bus(110), [bus(20)], random.integers(-9, 4)
    pp.create_ext_grid(net, grid, vm_pu=1.02 * (1 + 0.015 * tap))
    pp.create_transformer(net, grid, medium[0], "25 MVA 110/20 kV", tap_pos=tap, df=random.choice([0.3, 1]))
    for _ in range(5):
        kind = random.choice(["NA2XS2Y 1x95 RM/25 12/20 kV", "149-AL1/24-ST1A 20.0"])
        pp.create_line(net, random.choice(medium[-2:]), far := bus(20), random.uniform(1, 4), kind, df=random.choice([0.5, 1]))
        medium.append(far)
    for at in medium[1::2]:
        pp.create_load(net, at, random.uniform(0.5, 1.2), 0.3)
    for at in medium[2::2]:
        pp.create_sgen(net, at, 0, sn_mva=random.uniform(3, 7), controllable=True)
    for at in random.choice(medium, 2):
        pp.create_transformer(net, at, board := bus(0.4), "0.25 MVA 20/0.4 kV", tap_pos=random.integers(0, 2))
        pp.create_line(net, board, farm := bus(0.4), random.uniform(0.02, 0.15), "NAYY 4x150 SE", parallel=2)
        pp.create_load(net, board, 0.04, 0.01)
        pp.create_sgen(net, farm, 0, sn_mva=0.4, controllable=True)
    pp.create_shunt(net, medium[-1], -random.choice([0, 0.2, 1.2]))
    net.load["const_z_p_percent"] = net.load["const_i_q_percent"] = random.choice([0.0, 0.0, 70.0])
    noon = {("load", "p_mw"): 0.3 * net.load["p_mw"], ("sgen", "p_mw"): 1.05 * net.sgen["sn_mva"]}
    return net, {key: pd.DataFrame([powers, powers]) for key, powers in noon.items()}


def test_a_commit_holds_in_pandapower(seed, margins):
    net, profiles = random_network(np.random.default_rng(seed))
    case = feederwide.from_pandapower(net, profiles=profiles, step_min=60, sessions=1, curves_and_margins=margins)
    simulation = feederwide.Simulation(case, links="lan", threads=1, policy="safe_but_unproved")
    simulation.advance(70)
    assert (simulation.orders["state"] == "following").all()
    simulation.finish().to_pandapower(net)
    net.load["p_mw"] = profiles["load", "p_mw"].iloc[0]
    pp.runpp(net, numba=False)
    assert net.res_bus["vm_pu"][1:].between(0.94 - VOLTAGE_TOLERANCE_PU, 1.05 + VOLTAGE_TOLERANCE_PU).all()
    assert max(*net.res_line["loading_percent"], *net.res_trafo["loading_percent"]) <= 100 * MOST_LOADING
    assert (np.hypot(net.sgen["p_mw"], net.sgen["q_mvar"]) <= 1.001 * net.sgen["sn_mva"]).all()
    # Each curve passes near the committed point, at the voltage that its inverter really has.
    v_pu, told_kvar = net.res_bus["vm_pu"][case.devices["bus"]].to_numpy(), 1000 * net.sgen["q_mvar"][case.devices["element"]].to_numpy()
    assert (simulation.q_kvar(v_pu + 0.005) <= told_kvar + 1).all() and (told_kvar - 1 <= simulation.q_kvar(v_pu - 0.005)).all()


def random_circuit(random):
    """A tap changer, a regulator and capacitors. The sessions have solar power and batteries, and several times the snapshot's load."""
    source_pu, is_evening = random.uniform(0.98, 1.02), random.random() < 0.5
    text = f"""new circuit.random basekv=69 pu={source_pu} mvasc3=2000 mvasc1=1800
    new transformer.station buses=[sourcebus b0] kvs=[69 12.47] kvas=[4000 4000] xhl=8 %loadloss=0.6 %imag=1 %noloadloss=0.2
    new regcontrol.station transformer=station winding=2 vreg=120 band=2 ptratio=60
    new loadshape.later npts=2 interval=12 mult=[{"5 5" if is_evening else "0.5 0.5"}]
    new transformer.boost buses=[b2 boosted] kvs=[12.47 12.47] kvas=[3000 3000] xhl=0.1 %loadloss=0.01
    new regcontrol.boost transformer=boost winding=2 vreg=120 band=2 ptratio=60
    new capacitor.fixed bus1=b1 kv=12.47 kvar={random.uniform(50, 300)}
    new capacitor.switched bus1=b4 kv=12.47 kvar={random.uniform(100, 300)}
    new capcontrol.switched capacitor=switched element=transformer.boost type=kvar onsetting=900 offsetting=-900
    new transformer.shop buses=[b1 shop] conns=[delta wye] kvs=[12.47 0.48] kvas=[200 200] xhl=2 %imag=2 %noloadloss=1
    new pvsystem.shop bus1=shop kv=0.48 kva=400 pmpp=400 irradiance={0.0 if is_evening else 1}
    """
    for number, parent in enumerate(["b0", "b1", "boosted", "b3"], 1):
        model = f"model={random.choice([1, 2, 4, 5])} cvrwatts=0.8 cvrvars=3"
        text += f"""new line.b{number} bus1={parent} bus2=b{number} r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=200 c0=100 length={random.uniform(1, 3)} normamps=230
        new load.b{number} bus1=b{number} kv=12.47 kw={random.uniform(200, 300)} pf=0.95 daily=later {model}
        """
    for phase in "123":
        place = f"bus1=b{random.integers(3, 5)}.{phase} phases=1 kv=7.2"
        battery = f"storage.p{phase} {place} kva=900 kwrated=900 kwhrated=90000 %stored=50 %idlingkw=0"
        text += f"new {battery if is_evening else f'pvsystem.p{phase} {place} kva=1500 pmpp={random.uniform(1200, 1400)}'}\n"
    return text + "set voltagebases=[69 12.47 0.48]\ncalcvoltagebases\nset maxcontroliter=100\n"


def in_opendss(master, case, record, session):
    """Each device becomes a load of constant power, so nothing rests on how the import read it."""
    engine = dss.NewContext()
    engine.Text.Commands([f'redirect "{master}"', "set maxiterations=300 tolerance=1e-7", "batchedit load..* model=1 vminpu=0.1 vmaxpu=9", "solve"])
    engine.Text.Commands([line.replace("new", "edit") + " vminpu=0.95 vmaxpu=1.05" for line in master.read_text().splitlines() if "new load." in line])
    element = engine.CktElement
    for row in record.setpoints.query("session == @session").merge(case.devices, on="device").itertuples():
        engine.Circuit.SetActiveElement(row.name)
        place = f"phases={element.NumPhases()} bus1={element.BusNames()[0]} kv={engine.Properties.Value('kV')}"
        power = f"kw={-row.p_kw or 1e-9} kvar={-row.q_kvar} status=fixed vminpu=0.1 vmaxpu=9"
        engine.Text.Commands([f"disable {row.name}", f"new load.device{row.device} {place} {power}"])
    for row in record.positions.query("session == @session").merge(case.steppers[["device", "name", "step"]]).itertuples() if case.steppers is not None else []:
        is_tap = row.name.startswith("Transformer")
        engine.Text.Command(f"edit {row.name} wdg=2 tap={1 + row.step * row.position}" if is_tap else f"edit {row.name} states=[{row.position}]")
        engine.Text.Command("" if is_tap else f"close {row.name} term=1")
    engine.Text.Commands(["set mode=daily number=1 stepsize=0.001s controlmode=off hour=1", "solve"])
    assert engine.Solution.Converged()
    return engine


def loadings(engine):
    element = engine.CktElement
    terminals = lambda: np.reshape(element.CurrentsMagAng()[::2], (2, -1))[:, :3].max(axis=1)
    for _ in engine.Lines:
        yield from terminals() / element.NormalAmps()
    for transformer in engine.Transformers:
        for winding, amps in enumerate(terminals(), 1):
            transformer.Wdg(winding)
            yield amps * np.sqrt(3) * transformer.kV() / (1.1 * transformer.kVA())


def test_commits_hold_in_opendss(seed, margins, tmp_path):
    (master := tmp_path / "Master.dss").write_text(random_circuit(np.random.default_rng(seed)))
    case = feederwide.from_opendss(master, ratings=True, shapes="daily", start_hour=1, sessions=8 if margins else 1, curves_and_margins=margins)
    record = case.simulate(links="lan", period_s=70, threads=1, policy="safe_but_unproved")
    assert (record.sessions["outcome"] == "applied").all()
    for session in case.sessions["session"]:
        engine = in_opendss(master, case, record, session)
        voltages = pd.Series(engine.Circuit.AllBusMagPu())
        assert voltages.between(0.95 - VOLTAGE_TOLERANCE_PU, 1.05 + VOLTAGE_TOLERANCE_PU).all()
        assert max(loadings(engine)) <= MOST_LOADING
