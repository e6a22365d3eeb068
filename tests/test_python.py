"""The Python package, as its user sees it."""

import copy
import gc
import io
import multiprocessing
import os
import pickle
import resource
import select
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import feederwide
import pandapower as pp
import pandas as pd
import pytest
from conftest import ROOT
from feederwide import Case, InputError


def three_buses():
    """The tables of docs/study/python.md, with row labels that cannot be mistaken for positions."""
    buses = {"bus": [0, 1, 2], "parent": [None, 0, 1], "r_pu": [None, 0.03, 0.04], "x_pu": [None, 0.02, 0.02], "i_max_pu": None}
    limits = {"v_min_pu": [1.02, 0.95, 0.95], "v_max_pu": [1.02, 1.05, 1.05]}
    device = {"device": 7, "bus": 2, "kind": "solar", "s_max_kva": 1000, "q_per_p": None, "cost_p": -15, "cost_pp": 10, "cost_qq": 2}
    load = {"session": 1, "bus": 1, "p_kw": 300, "q_kvar": 100}
    sun = {"session": 1, "bus": 2, "device": 7, "p_kw": 900, "p_min_kw": 0, "p_max_kw": 900}
    return {
        "buses": pd.DataFrame(buses | limits, index=["substation", "village", "farm"]),
        "devices": pd.DataFrame([device], index=[40]),
        "sessions": pd.DataFrame([{"session": 1, "energy_price": 70, "loss_price": 50}]),
        "forecast": pd.DataFrame([load, sun], index=[10, 20]),
    }


def village():
    """Too much solar power, and every kind of element that becomes a device. Indices are out of order on purpose."""
    net = pp.create_empty_network()
    buses = [pp.create_bus(net, 20, index=index, min_vm_pu=0.97, max_vm_pu=1.03) for index in (9, 4, 6, 2)]
    pp.create_ext_grid(net, 9, vm_pu=1.02)
    for near, far in zip(buses, buses[1:3]):
        pp.create_line(net, near, far, 8, "48-AL1/8-ST1A 20.0")
    pp.create_switch(net, 6, 2, "b")
    pp.create_load(net, 4, 0.8, 0.2)
    pp.create_sgen(net, 6, 4.0, sn_mva=2.2, scaling=0.5, index=5)
    pp.create_sgen(net, 6, 9.0, in_service=False, index=1)
    pp.create_sgen(net, 4, 0.7, sn_mva=0.8, index=3)
    pp.create_storage(net, 6, 0.2, max_e_mwh=1, sn_mva=0.4)
    pp.create_asymmetric_sgen(net, 4, p_a_mw=0.1, p_b_mw=0.05)
    pp.create_gen(net, 4, 0.3, vm_pu=1.045, sn_mva=0.4)
    for table in ["sgen", "storage", "asymmetric_sgen"]:
        net[table]["controllable"] = True
    return net


@pytest.mark.parametrize("unbalanced", [False, True])
def test_results_are_those_of_the_command(command, tmp_path, unbalanced):
    command = partial(command, cwd=tmp_path)

    def table(*arguments):
        return pd.read_csv(io.StringIO(command(*arguments, "--format", "csv")))

    command("generate", "case", "--buses", "40", "--depth", "6", "--sessions", "2", *["--unbalanced"] * unbalanced)
    command("sim", "case", "--out", "record", "--seed", "5", "--links", "bursty")
    read = feederwide.generate(40, 6, sessions=2, unbalanced=unbalanced)
    # Through DataFrames and back, which must not change a digit.
    case = Case(read.buses, read.devices, read.sessions, read.forecast, planning=read.planning)
    record = case.simulate(links="bursty", seed=5)
    for name in ["events.csv", "setpoints.csv"]:
        assert (record.folder / name).read_text() == (tmp_path / "record" / name).read_text()
    assert list(record.sessions["outcome"]) == ["applied", "applied"]
    assert len(record.setpoints) == 2 * len(case.devices)
    # A bus that changes in place has a row for that too.
    applies = record.events[(record.events["event"] == "apply") & (record.events["reason"] != "in place")]
    assert len(applies) == len(applies.groupby(["bus", "session"])) == 2 * len(case.buses)
    assert not record.excursions.empty

    verdict = record.verify()
    assert verdict.ok
    assert list(verdict.sessions["gap_percent"]) == pytest.approx(list(table("verify", "case", "record")["gap_percent"]))
    assert list(case.solve().sessions["cost"]) == pytest.approx(list(table("solve", "case")["cost"]))
    assert list(case.check("field")["typical_s"]) == pytest.approx(list(table("check", "case", "--links", "field")["typical_s"]))
    assert "My feeder" in record.report(tmp_path / "page.html", title="My feeder").html
    assert (tmp_path / "page.html").exists()


@pytest.mark.parametrize("settings", [{"links": "lan"}, {"faults": "random", "period_s": 90, "machines": 4, "failover": True}])
def test_verify_knows_how_the_record_was_made(settings):
    assert feederwide.generate(30, 6, sessions=5).simulate(**settings).verify().breaches.to_dict("records") == []


def test_verify_finds_a_setpoint_that_breaks_a_limit():
    record = Case(**three_buses()).simulate()
    pd.read_csv(record.folder / "setpoints.csv").assign(p_kw=900, q_kvar=0).to_csv(record.folder / "setpoints.csv", index=False)
    verdict = record.verify()
    assert not verdict
    assert "converged" in set(verdict.breaches["promise"])


def test_an_edit_counts_for_the_case_but_not_for_earlier_records(tmp_path):
    case = Case(**three_buses())
    record, before = case.simulate(), case.solve().sessions["cost"][0]
    case.buses.loc["farm", "v_max_pu"] = 1.03
    assert case.solve().sessions["cost"][0] > before
    assert record.verify().ok
    case.buses = case.buses.set_index("bus")
    case.write(tmp_path)
    for same in [Case.read(tmp_path), copy.deepcopy(case), pickle.loads(pickle.dumps(case))]:
        assert same.solve().setpoints.equals(case.solve().setpoints)


@pytest.mark.parametrize(
    "table, row, column, value, message",
    [
        ("buses", "farm", "x_pu", -0.03, "buses, row 'farm': x_pu is `-0.03`, but must not be negative"),
        ("buses", "farm", "bus", 1, "buses, row 'farm': bus is `1`, which is repeated from row 'village'"),
        ("devices", 40, "bus", 99, "devices, row 40: bus is `99`, which is not in buses"),
        ("forecast", 20, "p_kw", None, "forecast, row 20: p_kw is empty, but must be a finite number"),
    ],
)
def test_bad_input_names_its_row(table, row, column, value, message):
    tables = three_buses()
    tables["buses"]["remark"] = "a line break\nmust not shift the rows"
    tables[table].loc[row, column] = value
    with pytest.raises(InputError) as raised:
        Case(**tables)
    assert (str(raised.value), raised.value.table, raised.value.row) == (message, table, row)
    assert str(pickle.loads(pickle.dumps(raised.value))) == message


def test_other_mistakes_are_named_too(tmp_path):
    case, tables = Case(**three_buses()), three_buses()
    case.write(tmp_path)
    (tmp_path / "sessions.csv").write_text("session,energy_price,loss_price\n1,dear,0\n")
    for error, message, mistake in [
        (InputError, "^buses: the column `r_pu` is missing", lambda: Case(**tables | {"buses": tables["buses"].drop(columns="r_pu")})),
        (InputError, r"sessions\.csv, row 2: energy_price is `dear`", lambda: Case.read(tmp_path)),
        (TypeError, "devices must be a DataFrame", lambda: Case(**tables | {"devices": []})),
        (ValueError, "links: .*pigeon", lambda: case.simulate(links="pigeon")),
        (ValueError, "period_s is nan", lambda: case.simulate(period_s=float("nan"))),
        (ValueError, "threads is 0", lambda: case.solve(threads=0)),
        (TypeError, "'weather'", lambda: feederwide.Simulation(case, weather="clear")),
        (ValueError, "not 9", lambda: case.simulate(machines=9)),
        (ValueError, "faults: cannot read", lambda: case.simulate(faults=tmp_path / "none.toml")),
        (ValueError, "no session 2", lambda: case.solve(2)),
        (OSError, "cannot write", lambda: case.simulate(tmp_path / "buses.csv")),
    ]:
        with pytest.raises(error, match=message):
            mistake()


@pytest.mark.parametrize("result", [Case.simulate, Case.solve])
def test_setpoints_go_back_into_pandapower(result):
    net = village()
    pp.runpp(net, numba=False)
    assert net.res_bus.vm_pu.max() > 1.04
    case = feederwide.from_pandapower(net, add_devices=1)
    assert set(case.devices["element_type"].fillna("added")) == {"sgen", "storage", "gen", "asymmetric_sgen", "added"}
    answer = result(case)
    # A second call must not add the stand-ins again.
    answer.to_pandapower(net)
    answer.to_pandapower(net)
    pp.runpp(net, numba=False)
    assert net.res_bus.vm_pu.max() == pytest.approx(1.03, abs=0.001)
    for pandapowers, ours in [("p_mw", "p_kw"), ("q_mvar", "q_kvar")]:
        injected = sum(net[table][pandapowers].sum() for table in ["res_sgen", "res_gen", "res_asymmetric_sgen"])
        assert 1000 * (injected - net.res_storage[pandapowers].sum()) == pytest.approx(answer.setpoints[ours].sum())


def test_an_import_has_curves_and_margins_unless_asked_not_to():
    case, plain = (feederwide.from_pandapower(village(), curves_and_margins=wanted) for wanted in (True, False))
    assert "volt-var curves" in case.notes[0] and case.notes[1:] == plain.notes and plain.limits is None
    assert list(case.devices["control"] == "fixed") == list(case.devices["element_type"] == "gen")
    case.limits["v_margin_price"] = 1e5  # at the usual price, one bus would rather give up its margin than megawatts
    highest_pu = [one.power_flow(1, one.solve().setpoints)["v_pu"].max() for one in (case, plain)]
    assert highest_pu == pytest.approx([1.03 - case.limits["v_margin_pu"].max(), 1.03], abs=0.001) and highest_pu[0] < 1.027
    assert case.simulate(weather="clear").comparison.at["sessions", "outside_ppm"] == 0


def test_coordinates_and_switches_survive_an_edit(tmp_path):
    net = village()
    net.bus["geo"] = [f'{{"coordinates": [{10 * bus}, 5], "type": "Point"}}' for bus in net.bus.index]
    tie = pp.create_switch(net, 9, pp.create_line(net, 9, 6, 5, "48-AL1/8-ST1A 20.0"), "l", closed=False)
    case = feederwide.from_pandapower(net)
    case.devices["cost_qq"] *= 2
    case.write(tmp_path)
    assert Case.read(tmp_path).coordinates.set_index("bus").loc[9].tolist() == [90, 5]
    assert Case.read(tmp_path).switches[["switch", "closed"]].values.tolist() == [[tie, False]]


def test_pandapower_mistakes_name_the_element_and_change_nothing():
    net = village()
    record = feederwide.from_pandapower(net).simulate()
    with pytest.raises(ValueError, match="session 2 has no setpoints"):
        record.to_pandapower(net, 2)
    net.storage = net.storage.drop(0)
    with pytest.raises(InputError, match="storage 0, which this network lacks"):
        record.to_pandapower(net)
    assert net.sgen.equals(village().sgen)
    pp.create_line(net, 9, 6, 1, "48-AL1/8-ST1A 20.0")
    with pytest.raises(InputError, match=r"^the network is meshed: line \d"):
        feederwide.from_pandapower(net)


def test_a_temporary_folder_goes_with_its_record_and_a_named_one_stays(tmp_path):
    case = Case(**three_buses())
    folders = [case.simulate().folder, case.simulate(tmp_path / "kept").folder]
    gc.collect()
    assert [folder.exists() for folder in folders] == [False, True]


def applied_sessions(case):
    return int((case.simulate().sessions["outcome"] == "applied").sum())


def test_it_works_in_a_forked_process():
    case = Case(**three_buses())
    assert applied_sessions(case) == 1
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply_async(applied_sessions, [case]).get(timeout=60) == 1


INTERRUPTED = """
import os, sys, time
import feederwide

# A shell starts background jobs with this signal ignored, and children inherit that.
import signal; signal.signal(signal.SIGINT, signal.default_int_handler)
feederwide._progress.DELAY_S = 0
case = feederwide.generate(300, 20, sessions=288)
threads = lambda: len(os.listdir("/proc/self/task"))
if sys.argv[1] in ("verify", "report"):
    # The record of one session does for both: they solve every session of the case.
    short = feederwide.generate(300, 20, sessions=1).simulate()
    short._case, case = case._checked(), short
before = threads()
try:
    getattr(case, sys.argv[1])(*["record"] * (sys.argv[1] == "simulate"), threads=1, progress=True)
except KeyboardInterrupt:
    worked = time.process_time()
    still_open = [os.path.realpath(f"/proc/self/fd/{file}") for file in os.listdir("/proc/self/fd")]
    assert not any(path.startswith(os.path.realpath("record")) for path in still_open), still_open
    # tqdm keeps one thread of its own.
    while threads() > before + 1:
        time.sleep(0.01)
    print(time.process_time() - worked)
"""


@pytest.mark.parametrize("method", ["simulate", "solve", "verify", "report"])
def test_long_work_shows_progress_and_stops_on_ctrl_c(tmp_path, method):
    command = [sys.executable, "-c", INTERRUPTED, method]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as child:
        shown = b""
        while not any(b" %d%%" % percent in shown for percent in range(1, 50)):
            assert select.select([child.stderr], [], [], 120)[0] and (more := os.read(child.stderr.fileno(), 4096)), shown
            shown += more
        child.send_signal(signal.SIGINT)
        # Processor time, which does not depend on the machine's load. Finishing would take several times as much.
        assert float(child.communicate(timeout=120)[0]) < 1
    assert not (tmp_path / "record/summary.json").exists()


def test_the_types_are_right(tmp_path):
    def check(*command):
        subprocess.run([sys.executable, "-m", *command], cwd=tmp_path, check=True)

    configuration = ROOT / "python/pyproject.toml"
    check("mypy", "--config-file", configuration, "--cache-dir", ROOT / "target/mypy", Path(feederwide.__file__).parent)
    check("mypy.stubtest", "--mypy-config-file", configuration, "feederwide._native")


def test_best_effort_names_the_limit_that_cannot_be_kept():
    case = Case(
        buses=pd.DataFrame({"bus": [0, 1], "parent": [None, 0], "r_pu": [None, 0.01], "x_pu": [None, 0.01]}).assign(
            i_max_pu=[None, 0.05], v_min_pu=[1, 0.9], v_max_pu=[1, 1.1]
        ),
        devices=pd.DataFrame(columns=["device", "bus", "kind", "s_max_kva", "q_per_p", "cost_p", "cost_pp", "cost_qq"]),
        sessions=pd.DataFrame({"session": [1], "energy_price": [0], "loss_price": [0]}),
        forecast=pd.DataFrame([[1, 1, None, 100, 0, None, None]], columns=["session", "bus", "device", "p_kw", "q_kvar", "p_min_kw", "p_max_kw"]),
        limits=pd.DataFrame({"i_excess_price": [200]}),
    )
    assert not case.solve().sessions["feasible"][0]
    assert case.solve(best_effort=True).sessions["cost"][0] == pytest.approx(200 * (0.1**2 - 0.05**2) / (2 * 0.05), rel=0.01)
    record = case.simulate(policy="best_effort")
    [(session, bus, limit, excess)] = record.exceeded.itertuples(index=False)
    assert (session, bus, limit) == (1, 1, "i_max") and 1 < excess < 1.1 and record.verify()
    assert "the current to bus 1 may be up to" in record.report().html


@pytest.mark.parametrize("is_scratch_full", [True, False])
def test_a_case_that_cannot_be_written_leaves_the_old_one_whole(tmp_path, monkeypatch, is_scratch_full):
    old = feederwide.generate(buses=200, depth=10, sessions=4)
    old.limits = pd.DataFrame({"v_margin_pu": [0.005]})
    old.write(tmp_path)
    before = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    new, limits = feederwide.generate(buses=300, depth=10, sessions=4), resource.getrlimit(resource.RLIMIT_FSIZE)
    fill = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (len(before["forecast.csv"]) // 2, limits[1]))
    try:
        with pytest.raises(OSError), monkeypatch.context() as patch:
            if is_scratch_full:
                fill()
            else:  # the tables are first written to a temporary folder
                replace = feederwide._native.replace_case
                patch.setattr(feederwide._native, "replace_case", lambda *folders: fill() or replace(*folders))
            new.write(tmp_path)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == before
    new.write(tmp_path)
    assert sorted(path.stem for path in tmp_path.iterdir()) == ["buses", "devices", "forecast", "sessions"]


def test_no_command_can_change_a_case_between_two_of_the_tables_that_are_read(tmp_path, monkeypatch):
    feederwide.generate(buses=9, depth=3, sessions=1).write(tmp_path)
    read, could_lock = feederwide._tables.read, []

    def read_and_try_the_lock(path):
        could_lock.append(subprocess.run(["flock", "--nonblock", tmp_path, "true"]).returncode == 0)
        return read(path)

    monkeypatch.setattr(feederwide._tables, "read", read_and_try_the_lock)
    feederwide.Case.read(tmp_path)
    assert could_lock and not any(could_lock)
