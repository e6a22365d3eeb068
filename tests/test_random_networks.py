"""An imported case, as it is written and without control, has pandapower's own voltages in every session."""

import feederwide
import numpy as np
import pandapower as pp
import pandas as pd
import pytest
import scipy.io
import scipy.sparse
from test_pandapower import MATPOWER, lane, note

pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch", "ignore:the case has no devices")
SESSIONS = 3


def random_network(draw, unbalanced):
    net = lane()
    for _ in range(4):
        ends = draw.choice(net.bus.index), pp.create_bus(net, 20, name=draw.choice(["null", "0417", "a b"]))
        line = pp.create_line_from_parameters(net, *ends, draw.uniform(1, 6), 0.3, 0.35, 0, 1, r0_ohm_per_km=1, x0_ohm_per_km=1, c0_nf_per_km=0)
    pp.create_switch(net, ends[1], line, "l", closed=draw.random() < 0.7)
    for _ in range(6):
        mw, mvar = draw.choice([0, 1, 1, 1], 2) * draw.uniform([-0.2, -0.3], [0.8, 0.3])
        choices = {"sn_mva": 0.7, "min_p_mw": -0.4, "max_p_mw": 0.6, "min_q_mvar": -0.1, "max_q_mvar": 0.4, "scaling": 0.8}
        own = {key: value for key, value in choices.items() if draw.random() < 0.5} | {"in_service": draw.random() < 0.85}
        bus, kind, is_told = draw.choice(net.bus.index[1:]), draw.integers(4), draw.random() < 0.8
        if kind == 0:
            pp.create_sgen(net, bus, mw, mvar, type="wye", controllable=is_told, **own)
        elif kind == 1 and not unbalanced:
            pp.create_storage(net, bus, -mw, 0.5, mvar, soc_percent=draw.uniform(0, 100), controllable=is_told, **own)
        elif kind == 2:
            pp.create_load(net, bus, mw, mvar, in_service=own["in_service"])
        else:
            shares = draw.dirichlet([1, 1, 1])
            pp.create_asymmetric_sgen(net, bus, *mw * shares, *mvar * shares, controllable=is_told, **own)
    return net


def worst_difference(case, session, net, unbalanced):
    (pp.runpp_3ph if unbalanced else pp.runpp)(net, numba=False)
    theirs = net.res_bus_3ph[["vm_a_pu", "vm_b_pu", "vm_c_pu"]] if unbalanced else net.res_bus[["vm_pu"]]
    rows = (row for row in case.power_flow(session).itertuples() if row.bus in theirs.index)
    return np.max([abs(row.v_pu - theirs.loc[row.bus].iloc[row.phase - 1]) for row in rows])


@pytest.mark.parametrize("seed", range(24))
def test_a_random_network_keeps_its_voltages_in_every_session(tmp_path, seed):
    draw, unbalanced = np.random.default_rng(seed), seed % 2 == 1
    net = random_network(draw, unbalanced)
    keys = [(table, column) for table in ("load", "sgen", "storage") for column in ("p_mw", "q_mvar") if seed % 3 and draw.random() < 0.7]
    profiles = {key: pd.DataFrame(draw.uniform(-0.3, 0.8, (SESSIONS, len(net[key[0]]))), columns=net[key[0]].index) for key in keys}
    series = {"profiles": profiles, "step_min": 5, "sessions": SESSIONS} if keys else {}
    feederwide.from_pandapower(net, unbalanced=unbalanced, **series).write(tmp_path)
    case = feederwide.Case.read(tmp_path)
    for session in case.sessions["session"]:
        for (table, column), frame in profiles.items():
            net[table][column] = frame.iloc[session - 1]
        assert worst_difference(case, session, net, unbalanced) < 2e-5


@pytest.mark.parametrize("mvar", [1.2, -1.2])
def test_a_safe_cap_holds_with_a_plants_own_power_factor_and_without(mvar):
    pp.create_sgen(net := lane(), 2, 3.0, mvar, sn_mva=3.4, controllable=True)
    mw = feederwide.from_pandapower(net).safe_fallbacks().at[0, "fallback_kw"] / 1000
    for share in (0, mw / 3):
        net.sgen[["p_mw", "q_mvar"]] = mw, share * mvar
        pp.runpp(net, numba=False)
        assert 1.02 < net.res_bus["vm_pu"].max() < 1.031


def test_a_finished_case_that_differs_from_the_network_is_refused(monkeypatch):
    monkeypatch.setattr(feederwide._pandapower.case, "keep_own_powers", lambda *_: None)
    pp.create_sgen(net := lane(), 2, 1.0, sn_mva=2, controllable=True)
    with pytest.raises(feederwide.ImportMismatch, match="without control, session 2 is"):
        feederwide.from_pandapower(net, profiles={("sgen", "q_mvar"): pd.DataFrame([0, 1.0])}, step_min=5, sessions=2)


def test_an_uneven_generator_keeps_the_power_of_each_phase_within_its_rating():
    pp.create_asymmetric_sgen(net := lane(), 2, 0.5, 0.1, 0.1, sn_mva=0.75, max_p_mw=0.72, controllable=True)
    case = feederwide.from_pandapower(net, unbalanced=True)
    assert case.forecast["p_max_kw"].dropna().tolist() == pytest.approx([500, 100, 100])
    assert case.devices["s_max_kva"].sum() == pytest.approx(750)
    net.asymmetric_sgen["sn_a_mva"] = 0.51
    assert feederwide.from_pandapower(net, unbalanced=True).devices["s_max_kva"].max() == pytest.approx(510)


def test_only_plants_that_have_sun_count_as_hosted():
    pp.create_sgen(net := lane(), 2, 0.45, sn_mva=0.5, controllable=True, min_q_mvar=-0.1, max_q_mvar=0.15)
    pp.create_storage(net, 1, 0, 4, sn_mva=1.5, soc_percent=50, controllable=True, min_q_mvar=-1, max_q_mvar=0.5)
    pp.create_sgen(net, 2, 0, controllable=True, min_q_mvar=-1, max_q_mvar=1)
    case = feederwide.from_pandapower(net)
    assert case.hosting_capacity()["present_kva"].tolist() == [500, 500]
    assert case.devices[["q_min_kvar", "q_max_kvar"]].dropna().values.tolist() == [[-500, 1000], [-100, 150]]


def test_a_three_winding_transformer_that_is_switched_out_is_left_out():
    net = lane()
    spare = pp.create_transformer3w(net, pp.create_bus(net, 110), 2, pp.create_bus(net, 10), "63/25/38 MVA 110/20/10 kV", in_service=False)
    pp.create_switch(net, 2, spare, "t3", closed=False)
    assert feederwide.from_pandapower(net).buses["bus"].tolist() == [0, 1, 2]


def test_notes_tell_of_an_idle_element_and_of_what_a_synthetic_day_makes_of_a_fixed_one():
    pp.create_sgen(net := lane(), 2, 0, controllable=True)
    pp.create_sgen(net, 2, 0.5, sn_mva=5, controllable=False)
    case = feederwide.from_pandapower(net, sessions=1)
    assert "sgen 0" in note(case, "no size") and "5.000 MVA" in note(case, "synthetic day")


@pytest.mark.parametrize("field, content", [("A", np.ones(8)), ("A", scipy.sparse.eye(2, 8)), ("if", {"lims": [1, -1, 1]}), ("reserves", {"req": 1})])
def test_matpowers_further_constraints_are_refused(tmp_path, field, content):
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | {field: content}})
    with pytest.raises(feederwide.UnsupportedElement, match=f"mpc.{field} has constraints"):
        feederwide.read_matpower(tmp_path / "lane.mat")


def test_matpowers_other_fields_are_named_in_a_note(tmp_path):
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | {"A": [], "gencost": [2, 0, 0, 2, 1, 0], "owner": "us"}})
    with pytest.warns(feederwide.ImportMismatch):
        case = feederwide.from_pandapower(feederwide.read_matpower(tmp_path / "lane.mat"), accept=["ext_grid 0"])
    assert note(case, "MATPOWER").endswith(": gencost, owner")
