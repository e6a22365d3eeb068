"""`Simulation`: the controllers stepped from Python."""

import feederwide
import pandas as pd
import pytest
from feederwide import InputError, Simulation


@pytest.fixture
def case():
    case = feederwide.generate(buses=90, depth=10, sessions=3)
    case.devices["control"] = "curve"
    return case


def test_steps_do_not_change_the_record(case):
    whole, stepped = case.simulate(faults="random", seed=4), Simulation(case, faults="random", seed=4)
    while stepped.next_session:
        stepped.advance(7.3)
    stepped = stepped.finish()
    for name in ["events.csv", "setpoints.csv"]:
        assert (stepped.folder / name).read_text() == (whole.folder / name).read_text()


def test_a_forecast_of_ones_own_is_solved_and_judged(case):
    simulation = Simulation(case)
    assert set(simulation.orders.state) == {"released"} and simulation.advance(300) and not simulation.advance(0)
    rows = case.forecast.query("session == 1").drop(columns="session")
    rows.loc[rows.device.isna(), "p_kw"] *= 0.5
    with pytest.raises(InputError, match="has no row for session 2"):
        simulation.forecast(rows.iloc[:-1])
    simulation.forecast(rows)
    assert simulation.advance(60) and simulation.time_s == 360 and set(simulation.orders.session) == {2}

    record = simulation.finish()
    assert list(record.sessions.outcome) == ["applied"] * 2 and record.verify().ok and record.report().html
    proved = record.setpoints.query("session == 2").set_index("device").q_kvar
    has_curve = (simulation.orders.response_s > 0).to_numpy()
    middles = [corners[1] for corners in simulation.orders.corner_v_pu]
    assert simulation.q_kvar(middles) == pytest.approx(proved.to_numpy(), abs=1e-6)
    assert (simulation.q_kvar(1.3) < simulation.q_kvar(0.7))[has_curve].all()

    (record.folder / "issued.csv").unlink()
    assert 2 in set(record.verify().breaches.session)
    with pytest.raises(RuntimeError, match="is over"):
        simulation.advance(1)


def test_a_measured_overload_lowers_the_orders_beyond_it(case):
    bus = case.buses.query("parent == 0").bus.iloc[0]
    case.buses.loc[case.buses.bus == bus, "i_max_pu"] = 10.0
    simulation = Simulation(case)
    simulation.advance(60)
    before = simulation.orders.p_kw
    for second in range(5):
        simulation.measure(pd.DataFrame({"v_pu": 1.0, "i_pu": 11 + second / 100, "p_kw": -11e3}, [bus]), before / 2)
        simulation.advance(1)
    shares = simulation.orders.p_kw / before
    assert (shares < 0.5).sum() > 3 and not (shares > 1).any()
    assert simulation.advance(30) and simulation.orders.p_kw.equals(before)
    with pytest.raises(KeyError, match="no bus 999"):
        simulation.measure(pd.DataFrame({"v_pu": 1.0, "i_pu": 1.0, "p_kw": 1.0}, [999]))


def test_a_plant_is_planned_for_its_best_recent_reading_unless_it_was_held_at_its_cap(case):
    rows = case.forecast.query("session == 1")
    clear = rows.dropna(subset="device").set_index("device")
    dull, capped, released = case.devices.query("kind == 'solar'").device.iloc[:3]
    shares = [(100, dull, 0.9), (1000, dull, 0.4), (2000, dull, 0.3), (2001, dull, 0.8), (2000, capped, 0.5), (2000, released, 0.1)]
    readings = pd.DataFrame([(at, one, share * clear.p_kw[one]) for at, one, share in shares], columns=["unix_s", "device", "p_kw"])
    readings["told_kw"] = readings.p_kw.where(readings.device == capped)
    readings["state"] = ["following"] * 5 + ["released"]
    planned = feederwide.for_high_sun(rows, readings, 2000)
    assert planned[planned.p_kw != rows.p_kw].device.tolist() == [dull]
    assert planned.query("device == @dull")[["p_kw", "p_max_kw"]].to_numpy() == pytest.approx(0.4 * clear.p_kw[dull])
    Simulation(case).forecast(planned)
    with pytest.raises(InputError, match="`p_kw` is missing"):
        feederwide.for_high_sun(rows, readings.drop(columns="p_kw"), 2000)


def test_a_record_never_answers_with_a_later_run_in_its_folder(tmp_path):
    case = feederwide.generate(20, 5, sessions=1)
    first = case.simulate(tmp_path)
    case.sessions["energy_price"] = 200
    assert len(case.simulate(tmp_path).setpoints)
    for read in [lambda: first.setpoints, first.verify]:
        with pytest.raises(RuntimeError, match="has since been replaced"):
            read()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rounding that is tried keeps the limits")
def test_known_issue_coarse_steps_commit_on_an_unbalanced_feeder_that_is_safe_with_idle_devices(command, tmp_path):
    command(*"generate whole --unbalanced --buses 30 --depth 10 --sessions 2 --start 12 --seed 1".split(), cwd=tmp_path)
    case = feederwide.Case.read(tmp_path / "whole")
    case.devices = case.devices[case.devices["kind"] == "solar"]
    case.forecast = case.forecast[case.forecast["device"].isna() | case.forecast["device"].isin(case.devices["device"])]
    case.write(tmp_path / "case")
    idle = case.power_flow(1, case.devices[["device"]].assign(p_kw=0.0, q_kvar=0.0)).merge(case.buses, on="bus")
    if len(idle.query("v_pu > v_max_pu + 1e-6 or v_pu < v_min_pu - 1e-6 or i_pu > i_max_pu")):
        pytest.fail("the case is no longer safe with idle devices")
    command(*"sim case --out record --links lan --period-s 70 --threads 1 --safe-but-unproved --device-step-w 1000".split(), cwd=tmp_path)
    assert (pd.read_csv(tmp_path / "record/events.csv")["event"] == "decide").sum() == 2


@pytest.mark.parametrize("q_share, is_left_out", [(None, False), (1.0, False), (0.0, True)])
def test_a_device_is_judged_only_by_the_powers_that_are_measured(q_share, is_left_out):
    case = feederwide.generate(buses=40, depth=10, sessions=3, start_hour=12)
    prefers = case.forecast.query("session == 1").dropna(subset="device").set_index("device")["p_kw"].sort_index()
    simulation = Simulation(case, threads=1, links="lan")
    for _ in range(400):
        simulation.advance(2)
        q_kvar = None if q_share is None else q_share * simulation.q_kvar([1] * len(prefers))
        simulation.measure(pd.DataFrame(columns=["v_pu", "i_pu", "p_kw"]), simulation.orders["p_kw"].fillna(prefers), q_kvar)
    assert (simulation.finish().sessions["left_out"].iloc[-1] > 0) == is_left_out


def test_measured_voltages_reach_the_controllers_and_a_wrong_one_is_named():
    case = feederwide.generate(buses=20, depth=6, sessions=2, start_hour=12, unbalanced=True)
    simulation, device = Simulation(case, threads=1, links="lan"), case.devices.device.min()
    lines = pd.DataFrame({"phase": [1, 2, 3], "v_pu": 1.0, "i_pu": 0.0, "p_kw": 0.0}, [case.buses.bus.iloc[1]] * 3)
    for second in range(500):
        simulation.measure(lines, v_pu=[10 + second % 2 / 100] + [None] * (len(simulation.orders) - 1))
        simulation.advance(1)
    found = simulation.findings.set_index("fault")
    assert found.device["absurd"] == device and found.bus["frozen"] == lines.index[0]
    with pytest.raises(ValueError, match="phase must be 1, 2 or 3"):
        simulation.measure(lines.assign(phase=4))


def test_a_run_with_wrong_records_corrects_them_and_verifies(tmp_path):
    case = feederwide.generate(buses=20, depth=6, sessions=2, start_hour=12)
    record = case.simulate(tmp_path, links="lan", period_s=120, wrong_records=["source"], bad_sensor="stuck")
    assert pd.read_csv(tmp_path / "corrections.csv").session.tolist().count(2) > 10
    assert record.verify().breaches.empty
