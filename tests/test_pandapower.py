"""What pandapower's branches, `controllable`, limits and energy become, checked in pandapower itself."""

import shutil

import feederwide
import numpy as np
import pandapower as pp
import pandas as pd
import pytest
import scipy.io
from feederwide import InputError

pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch", "ignore:the case has no devices")


def lane(load_mw=0.5):
    """A source, a load, and at bus 2 room for generators."""
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20, min_vm_pu=0.97, max_vm_pu=1.03)
    pp.create_ext_grid(net, 0, s_sc_max_mva=1000, rx_max=0.1, x0x_max=1, r0x0_max=0.1)
    for bus in [1, 2]:
        pp.create_line_from_parameters(net, bus - 1, bus, 8, 0.4, 0.12, 0, 1, r0_ohm_per_km=1, x0_ohm_per_km=1, c0_nf_per_km=0)
    pp.create_load(net, 1, load_mw, 0.1)
    return net


def solved(net, **options):
    """Puts the controllers' setpoints into `net`, and checks the voltages there."""
    case = feederwide.from_pandapower(net, **options)
    record = case.simulate()
    assert record.verify().ok
    record.to_pandapower(net)
    pp.runpp(net, numba=False)
    assert net.res_bus["vm_pu"].between(0.969, 1.031).all()
    return case


def note(case, words):
    [found] = [note for note in case.notes if words in note]
    return found


@pytest.mark.parametrize("unbalanced", [False, True])
@pytest.mark.parametrize("flag", [False, np.nan, "absent"])
def test_what_is_not_controllable_keeps_its_power(flag, unbalanced):
    net = lane()
    pp.create_sgen(net, 2, 3.0, 0.2, sn_mva=4, scaling=0.5)
    pp.create_storage(net, 2, -0.3, 1, sn_mva=1)
    pp.create_gen(net, 2, 2.0, sn_mva=2.0, min_q_mvar=0, max_q_mvar=0)
    for table in ["sgen", "storage"]:
        net[table] = net[table].assign(controllable=flag).drop(columns=["controllable"] * (flag == "absent"))
    before = net.sgen.iloc[0][["p_mw", "q_mvar", "scaling"]].tolist()
    case = solved(net, unbalanced=unbalanced)
    assert case.devices["element_type"].tolist() == ["gen"]
    assert note(case, "not `controllable`").endswith("of 1.800 MW (2 in all, such as sgen 0)")
    assert net.sgen.iloc[0][["p_mw", "q_mvar", "scaling"]].tolist() == before
    # The limit binds, so the case has their power too.
    assert net.res_bus["vm_pu"].max() == pytest.approx(1.03, abs=0.001)


def test_a_generators_own_voltage_band_is_kept():
    net = lane()
    pp.create_gen(net, 2, 3, min_p_mw=0, max_p_mw=3, min_q_mvar=-0.1, max_q_mvar=0.1, min_vm_pu=0.9, max_vm_pu=1.015, controllable=True)
    pp.create_gen(net, 1, 3, min_vm_pu=0.99, max_vm_pu=1.01, in_service=False)
    buses = solved(net).buses.set_index("bus")
    assert buses.loc[[1, 2], ["v_min_pu", "v_max_pu"]].values.tolist() == [[0.97, 1.03], [0.97, 1.015]]
    assert net.res_bus.at[2, "vm_pu"] < 1.016


def test_a_fixed_generator_follows_the_sun_and_not_the_load():
    net = lane()
    pp.create_sgen(net, 2, 1.0, -0.25)
    with pytest.warns(UserWarning, match="no devices.*controllable"):
        forecast = feederwide.from_pandapower(net, sessions=150, start_hour=0).forecast
    loads = forecast[forecast["bus"] == 2].set_index("session").reindex([1, 150]).fillna(0)
    assert loads.at[1, "p_kw"] == 0 and loads.at[150, "p_kw"] < -250
    assert loads.at[150, "q_kvar"] == pytest.approx(-0.25 * loads.at[150, "p_kw"])


@pytest.mark.parametrize("unbalanced", [False, True])
def test_limits_on_reactive_power_give_the_optimum_of_runopp(unbalanced):
    net = lane()
    pp.create_sgen(net, 2, 5.0, controllable=True, min_p_mw=0, max_p_mw=5, min_q_mvar=-0.3, max_q_mvar=0.3)
    pp.create_poly_cost(net, 0, "ext_grid", 70)
    pp.runopp(net, numba=False)
    theirs = net.res_sgen.loc[0].tolist()
    assert theirs[1] == pytest.approx(-0.3, abs=1e-3)
    case = solved(net, unbalanced=unbalanced, curves_and_margins=False)
    assert net.sgen.at[0, "q_mvar"] >= -0.3 - 1e-6
    # The controllers promise the cost to 1%, and not the setpoints.
    case.solve().to_pandapower(net)
    assert net.sgen.loc[0, ["p_mw", "q_mvar"]].tolist() == pytest.approx(theirs, rel=0.01)


@pytest.mark.parametrize(
    "limits, least_q_mvar",
    [
        ({"min_q_mvar": 0, "max_q_mvar": 0}, 0),
        ({"min_q_mvar": -0.1, "max_q_mvar": 0.4}, -0.1),
        ({"min_q_mvar": -0.4, "max_q_mvar": 0.1}, -0.4),
        ({"min_q_mvar": -0.1}, -0.1),
        ({"min_q_mvar": -3, "max_q_mvar": 3}, -3),
        ({"reactive_capability_curve": True}, 0),
    ],
)
def test_reactive_power_stays_within_limits_and_rating(limits, least_q_mvar):
    net = lane()
    pp.create_sgen(net, 2, 4.8, sn_mva=5, controllable=True, **limits)
    case = solved(net)
    assert net.sgen.at[0, "q_mvar"] >= least_q_mvar - 1e-6 and np.hypot(*net.res_sgen.loc[0]) <= 5 + 1e-6
    # The controllers may stop within 1% of the optimum, which is at the limit.
    case.solve().to_pandapower(net)
    assert net.sgen.at[0, "q_mvar"] == pytest.approx(least_q_mvar, abs=1e-3)


def test_reactive_limits_of_next_to_nothing_make_no_device():
    net = lane()
    pp.create_sgen(net, 2, 1.0, sn_mva=2, controllable=True, min_q_mvar=-1e-10, max_q_mvar=1e-10)
    assert len(feederwide.from_pandapower(net).devices) == 1


@pytest.mark.parametrize("limits", [{"min_q_mvar": -9999, "max_q_mvar": 9999}, {"min_p_mw": 0, "max_p_mw": 9999}])
def test_limits_of_9999_make_no_device_that_is_too_large_for_a_case(limits):
    net = lane()
    pp.create_sgen(net, 2, 1.0, controllable=True, **limits)
    assert feederwide.from_pandapower(net).devices.s_max_kva.max() == pytest.approx(1e6 if "max_p_mw" in limits else 1000 / 0.95)


def test_a_limit_of_9999_gives_a_generator_no_more_sun_than_none_does():
    def sun_kw(most_mw):
        pp.create_sgen(net := lane(), 2, 1.0, controllable=True, min_p_mw=0, max_p_mw=most_mw)
        return feederwide.from_pandapower(net, sessions=2).forecast.dropna(subset="device")["p_kw"].tolist()

    assert sun_kw(9999) == pytest.approx(sun_kw(1e9))


def test_a_generator_at_full_power_has_no_more_than_its_rating():
    net = lane()
    pp.create_sgen(net, 2, 4.0, sn_mva=4, controllable=True)
    solved(net)
    assert np.hypot(*net.res_sgen.loc[0]) <= 4 + 1e-6


@pytest.mark.parametrize("day", [{}, {"sessions": 288, "start_hour": 0}])
def test_limits_on_real_power_hold_in_every_session(day):
    net = lane()
    pp.create_sgen(net, 2, 1.0, sn_mva=2, controllable=True, min_p_mw=0.4, max_p_mw=1.1)
    pp.create_storage(net, 2, 0, 100, sn_mva=1, controllable=True, min_p_mw=-0.2, max_p_mw=0.7)
    forecast = feederwide.from_pandapower(net, **day).forecast
    plant, store = (forecast[forecast["device"] == device] for device in (0, 1))
    assert plant[["p_min_kw", "p_max_kw"]].to_numpy() == pytest.approx(np.minimum([400, 1100], plant[["p_kw"]].to_numpy()))
    assert [store["p_min_kw"].min(), store["p_max_kw"].max()] == pytest.approx([-700, 200])


@pytest.mark.parametrize("create, most_kw", [(pp.create_sgen, 200), (pp.create_gen, 1500)])
def test_only_a_gen_can_be_told_more_than_its_present_power(create, most_kw):
    net = lane()
    create(net, 2, 0.2, sn_mva=2, controllable=True, min_p_mw=0, max_p_mw=1.5)
    case = feederwide.from_pandapower(net)
    assert case.forecast.dropna(subset="device")[["p_kw", "p_max_kw"]].to_numpy() == pytest.approx(most_kw)
    assert case.solve().setpoints.at[0, "p_kw"] == pytest.approx(most_kw, rel=1e-3)


def test_storage_is_never_charged_beyond_its_capacity():
    net = lane()
    pp.create_storage(net, 2, 0, 0.5, min_e_mwh=0.1, soc_percent=80, sn_mva=0.7, controllable=True)
    case = feederwide.from_pandapower(net, sessions=24, start_hour=12)
    assert case.devices.loc[0, ["capacity_kwh", "soc"]].tolist() == pytest.approx([400, 0.75])
    charged_kwh = -case.simulate().setpoints["p_kw"].sum() / 12
    assert 50 < charged_kwh <= 100
    # `solve` takes no readings, and must not need them for the network's own state.
    assert -100 <= feederwide.from_pandapower(net).solve().setpoints.at[0, "p_kw"] < -50


def test_notes_say_what_was_assumed_or_left_out():
    net = lane()
    pp.create_storage(net, 2, 0, 0.5, sn_mva=0.1, max_p_mw=0.25, controllable=True)
    pp.create_storage(net, 2, 0, np.nan, sn_mva=0.1, controllable=True)
    net.load["controllable"], net.ext_grid["max_p_mw"] = True, 3.0
    with pytest.raises(feederwide.ImportMismatch, match=r"(?s)ext_grid 0 has limits.*accept=\['ext_grid 0'\]"):
        feederwide.from_pandapower(net)
    with pytest.warns(feederwide.ImportMismatch, match="ext_grid 0 has limits"):
        case = feederwide.from_pandapower(net, accept=["ext_grid 0"])
    for words in ["0.500 MWh of storage without `soc", "without `max_e_mwh`", "0.150 MW beyond", "0.500 MW of `controllable` loads", "sources"]:
        assert note(case, words)


@pytest.mark.parametrize(
    "create, arguments, message",
    [
        (pp.create_gen, {"controllable": False}, "gen 0 is not `controllable`, so it holds its voltage"),
        (pp.create_sgen, {"min_q_mvar": 0.1}, "sgen 0: limits on reactive power that exclude 0"),
        (pp.create_sgen, {"min_p_mw": 2, "max_p_mw": 1}, "sgen 0: min_p_mw is `2.0`, which is above max_p_mw"),
        (pp.create_storage, {"max_e_mwh": 1, "min_e_mwh": 1}, "storage 0: max_e_mwh is `1.0`"),
        (pp.create_storage, {"max_e_mwh": 1, "soc_percent": 120}, "storage 0: soc_percent is `120.0`"),
    ],
)
def test_what_a_case_cannot_express_is_refused_by_name(create, arguments, message):
    net = lane()
    create(net, 2, 0.5, **{"controllable": True} | arguments)
    with pytest.raises(InputError, match=message):
        feederwide.from_pandapower(net)


@pytest.mark.parametrize("unbalanced", [False, True])
def test_an_import_is_compared_with_pandapowers_power_flow(unbalanced):
    net = lane(load_mw=8)
    assert difference_pu(feederwide.from_pandapower(net, unbalanced=unbalanced)) < 1e-5
    with pytest.raises(feederwide.ImportMismatch, match="could not be compared"):
        feederwide.from_pandapower(lane(load_mw=800), unbalanced=unbalanced)


@pytest.mark.parametrize("cell, problem", [("r_pu", r"voltages differ .* by up to 0\.0\d+ pu, at bus [12]"), ("i_max_pu", "currents differ .* at line")])
def test_a_line_that_is_misread_is_refused_with_the_error(monkeypatch, cell, problem):
    line_cells = feederwide._pandapower.network.line_cells
    monkeypatch.setattr(feederwide._pandapower.network, "line_cells", lambda *line: (cells := line_cells(*line)) | {cell: 2 * cells[cell]})
    with pytest.raises(feederwide.ImportMismatch, match=problem):
        feederwide.from_pandapower(lane(load_mw=8))


def test_a_load_that_depends_on_the_voltage_keeps_its_law():
    net = lane(load_mw=8)
    net.load[["const_z_p_percent", "const_i_p_percent", "const_i_q_percent"]] = 70.0, 20.0, 100.0
    assert difference_pu(feederwide.from_pandapower(net)) < 1e-7
    pp.create_sgen(net, 1, 0, sn_mva=1, controllable=True)
    with pytest.raises(feederwide.ImportMismatch, match="sgen 0 shares its bus with a load that depends on the voltage"):
        feederwide.from_pandapower(net)


@pytest.mark.parametrize("series", [{}, {"profiles": {("sgen", "p_mw"): pd.DataFrame([0.4, 0.4])}, "step_min": 60, "sessions": 1}])
def test_an_inverter_that_is_smaller_than_its_panels_keeps_its_rating(series):
    net = lane()
    pp.create_sgen(net, 2, 0.3, sn_mva=0.25, controllable=True)
    solved(net, **series)
    assert 0.24 < np.hypot(*net.res_sgen.loc[0]) <= 0.25 + 1e-6


def test_an_inverter_behind_a_tap_gets_no_curve_for_voltages_that_it_cannot_measure():
    case = feederwide.from_pandapower(town())
    assert case.devices.set_index("bus")["control"].to_dict() == {13: "curve", 21: "fixed"}
    case.devices["control"] = "curve"
    with pytest.raises(InputError, match="control is `curve`, but its bus has a referral"):
        case.check()


def with_capacitor(mvar):
    """The evening peak, and a profile for noon, when the capacitor at bus 2 gives more. Bus 3 is at the end of another line."""
    net = pp.create_empty_network()
    pp.create_buses(net, 4, 20, min_vm_pu=0.9, max_vm_pu=1.05)
    pp.create_ext_grid(net, 0, vm_pu=1.02)
    for start, end, km in [(0, 1, 25), (1, 2, 0.1), (0, 3, 0.1)]:
        pp.create_line_from_parameters(net, start, end, km, 0.4, 0.35, 0, 1)
    pp.create_load(net, 2, 3, 1)
    pp.create_shunt(net, 2, -mvar)
    pp.create_sgen(net, 2, 0, sn_mva=6, controllable=True, max_p_mw=6, min_q_mvar=0, max_q_mvar=0)
    noon = {("load", "p_mw"): 1.5, ("load", "q_mvar"): mvar - 0.2, ("sgen", "p_mw"): 6.0}
    return net, {"profiles": {key: pd.DataFrame([mw, mw]) for key, mw in noon.items()}, "step_min": 60, "sessions": 1, "curves_and_margins": False}


def highest_at_noon(case, net, options):
    case.simulate(links="lan", policy="safe_but_unproved").to_pandapower(net)
    net.load[["p_mw", "q_mvar"]] = [options["profiles"]["load", column].at[0, 0] for column in ["p_mw", "q_mvar"]]
    pp.runpp(net, numba=False)
    return net.res_bus["vm_pu"].max()


@pytest.mark.parametrize("mvar, has_phases", [(0.6, False), (3, True)])
def test_a_capacitor_is_allowed_for_at_other_voltages_than_the_networks_own(mvar, has_phases):
    net, options = with_capacitor(mvar)
    case = feederwide.from_pandapower(net, **options)
    assert ("phases" in case.buses) == has_phases
    assert 1.047 < highest_at_noon(case, net, options) < 1.051


def test_a_capacitor_is_allowed_for_after_it_is_switched_to_another_line(command, tmp_path):
    net, options = with_capacitor(3)
    pp.create_switch(net, 2, 1, "l", closed=False)
    pp.create_switch(net, 2, pp.create_line_from_parameters(net, 3, 2, 0.1, 0.4, 0.35, 0, 1), "l")
    case = feederwide.from_pandapower(net, **options)
    case.buses.loc[case.buses["bus"] == 3, "v_max_pu"] = 1.04  # a limit that was edited is never widened
    case.write(tmp_path)
    command("change", tmp_path, "--open", "1", "--close", "0")
    net.switch["closed"] = True, False
    assert 1.047 < highest_at_noon(feederwide.Case.read(tmp_path), net, options) < 1.051
    command("change", tmp_path, "--open", "0", "--close", "1")
    before, after = (one.buses[["v_min_pu", "v_max_pu", "i_max_pu"]].to_numpy(float) for one in (case, feederwide.Case.read(tmp_path)))
    assert after == pytest.approx(before, abs=1e-9, nan_ok=True)


@pytest.mark.parametrize("before, after", [([1, 0, 0], [0, 1, 1]), ([1, 0, 1], [1, 1, 0])], ids=["open at both ends", "open at one end"])
def test_the_charging_of_a_cable_is_allowed_for_after_its_switches_have_moved(before, after, command, tmp_path):
    net, options = with_capacitor(0.2)
    net.shunt["in_service"] = False
    pp.create_switch(net, 3, 2, "l")
    cable = pp.create_line_from_parameters(net, 2, 3, 10, 0.2, 0.1, 300, 1)
    for end in (2, 3):
        pp.create_switch(net, end, cable, "l")
    net.switch["closed"] = np.array(before, bool)
    feederwide.from_pandapower(net, **options).write(tmp_path)
    command("change", tmp_path, *(f"--{'close' if now else 'open'}={switch}" for switch, now in enumerate(after) if now != before[switch]))
    net.switch["closed"] = np.array(after, bool)
    assert 1.044 < highest_at_noon(feederwide.Case.read(tmp_path), net, options) < 1.051


@pytest.mark.parametrize("kind", ["line", "transformer", "coupler"])
def test_the_rating_of_a_switch_holds(kind):
    net = lane()
    far = pp.create_bus(net, 0.4 if kind == "transformer" else 20)
    pp.create_sgen(net, far, 0.6, sn_mva=0.6, controllable=True)
    if kind == "line":
        pp.create_switch(net, 2, pp.create_line(net, 2, far, 1, "48-AL1/8-ST1A 20.0"), "l", in_ka=0.01)
    elif kind == "transformer":
        pp.create_switch(net, 2, pp.create_transformer(net, 2, far, "0.63 MVA 20/0.4 kV", tap_pos=-1), "t", in_ka=0.01)
    else:
        pp.create_switch(net, 2, far, "b", in_ka=0.01)
        with pytest.raises(feederwide.ImportMismatch, match="switch 0 merges its buses"):
            feederwide.from_pandapower(net)
        net.switch["z_ohm"] = 0.5
    feederwide.from_pandapower(net, curves_and_margins=False).simulate(links="lan").to_pandapower(net)
    pp.runpp(net, numba=False)
    assert 97 < net.res_switch["loading_percent"].max() < 100.5


def test_parallel_transformers_with_different_phase_shifts_are_refused():
    """The import's comparison with pandapower does not notice the current that circulates here."""
    net = lane()
    pp.create_load(net, far := pp.create_bus(net, 0.4), 0.2)
    for shift, share in [(150, 1), (150.3, 0.5)]:
        pp.create_transformer_from_parameters(net, 2, far, 0.4, 20, 0.4, 1, 6, 0, 0, shift_degree=shift, df=share)
    with pytest.raises(feederwide.UnsupportedElement, match="another ratio or phase shift"):
        feederwide.from_pandapower(net)


def town():
    """One of everything."""
    net = pp.create_empty_network(sn_mva=10, f_hz=60)
    pp.create_buses(net, 8, [110, 20, 20, 20, 20, 0.4, 0.4, 20], index=[3, 10, 11, 12, 13, 20, 21, 30])
    pp.create_ext_grid(net, 3, vm_pu=1.02)
    for bus in (10, 11):
        pp.create_transformer(net, 3, bus, "25 MVA 110/20 kV", tap_pos=-2)
    pp.create_switch(net, 10, 11, "b")
    pp.create_line(net, 10, 12, 6, "NA2XS2Y 1x185 RM/25 12/20 kV", parallel=2)
    pp.create_line(net, 13, 11, 4, "48-AL1/8-ST1A 20.0")
    pp.create_switch(net, 13, pp.create_line(net, 12, 13, 2, "NA2XS2Y 1x95 RM/25 12/20 kV"), "l", closed=False)
    pp.create_line(net, 13, 30, 1, "48-AL1/8-ST1A 20.0", in_service=False)
    tap = {"tap_side": "lv", "tap_neutral": 0, "tap_pos": 1, "tap_step_percent": 2.5, "tap_changer_type": "Ratio"}
    pp.create_transformer_from_parameters(net, 12, 20, 0.4, 20.5, 0.42, 1.4, 6, 1.2, 0.3, **tap)
    pp.create_line(net, 20, 21, 0.3, "NAYY 4x150 SE")
    pp.create_loads(net, [12, 13, 21], [6, 3, 0.12], [2, 1, 0.03], scaling=0.9)
    pp.create_load(net, 13, 50, in_service=False)
    pp.create_sgen(net, 13, 1.5, -0.2, sn_mva=2, controllable=True)
    pp.create_storage(net, 21, 0.02, 0.1, sn_mva=0.05, controllable=True)
    pp.create_shunt(net, 12, -0.5, step=2, max_step=2)
    return net


def difference_pu(case):
    return float(note(case, "voltages differ").split("up to ")[1].split()[0])


@pytest.mark.parametrize("source", [3, 13], ids=["downwards", "upwards"])
def test_taps_switches_and_shunts_give_pandapowers_voltages(source):
    net = town()
    net.ext_grid["bus"] = source
    case = feederwide.from_pandapower(net)
    assert difference_pu(case) < 1e-7 and note(case, "no source supplies").endswith("bus 30")


def test_parallel_branches_add_their_ratings_and_a_switch_comes_with_its_line():
    case = feederwide.from_pandapower(town())
    buses = case.buses.set_index("bus")
    # On this tap the primaries are full first. The rest is left for charging and magnetising currents.
    shares = buses.loc[[10, 12], "i_max_pu"] / [50 * 0.97, 2 * 0.362 * 20 * np.sqrt(3)]
    assert shares.tolist() == pytest.approx([0.9873, 0.9688], abs=1e-4)
    assert buses.at[3, "v_max_pu"] == pytest.approx(1.02 / 0.97)
    # 2 km of 0.313 ohms each, and the base impedance is 400 ohms.
    assert case.switches[["switch", "from_bus", "to_bus", "closed", "r_pu"]].values.tolist() == [[1, 12, 13, False, pytest.approx(2 * 0.313 / 400)]]


def test_devices_and_a_day_can_be_added():
    case = feederwide.from_pandapower(town(), add_devices=2, sessions=150, start_hour=0)
    sun = case.forecast.merge(case.devices.query("kind == 'solar'"), on="device").groupby("session")["p_max_kw"].sum()
    assert len(case.devices) > 2 and sun[1] == 0 and sun[150] > 500 and case.solve(150).sessions["exact"].all()


def test_no_device_is_added_that_is_too_small_for_a_case():
    own = feederwide.from_pandapower(town()).devices
    assert len(feederwide.from_pandapower(town(), add_devices=1e-9).devices) == len(own)


@pytest.mark.parametrize(
    "spoil, message",
    [
        (lambda net: pp.create_line(net, 12, 13, 1, "48-AL1/8-ST1A 20.0"), r"meshed: line \d closes a loop"),
        (lambda net: pp.create_ext_grid(net, 21), "line 4 joins two sources"),
        (lambda net: net.ext_grid.drop(0, inplace=True), "there is no source"),
        (lambda net: pp.create_impedance(net, 13, 30, 0.1, 0.1, 1), "impedance 0 is in service"),
        (lambda net: pp.create_line_from_parameters(net, 13, 30, 1, 0.1, -0.1, 0, 1), "line 5 has an impedance that is negative"),
        (lambda net: pp.create_load(net, 13, np.nan), "load 4 has a power that is not a number"),
        (lambda net: pp.create_transformer(net, 3, 10, "25 MVA 110/20 kV"), "trafo 3 runs beside a branch of another ratio"),
    ],
)
def test_what_cannot_be_imported_is_named(spoil, message):
    spoil(net := town())
    with pytest.raises(InputError, match=message):
        feederwide.from_pandapower(net)


MATPOWER = {
    "baseMVA": 10,
    "bus": [[1, 3, 0, 0, 0, 0, 1, 1, 0, 110, 1, 1, 1], [5, 1, 2, 0.6, 0, 0, 1, 1, 0, 20, 1, 1.1, 0.9], [7, 2, 0.5, 0, 0, 0, 1, 1, 0, 20, 1, 1.1, 0.9]],
    "gen": [[1, 0, 0, 9, -9, 1.03, 100, 1, 10, 0], [7, 0.2, 0, 0, 0, 1, 100, 1, 0.35, 0.05]],
    "branch": [[5, 1, 0, 0.2, 0, 0, 0, 0, 0, 0, 1], [5, 7, 0.1, 0.1, 0, 3, 0, 0, 1.05, 0, 1]],
}


def test_a_matpower_case_keeps_its_numbers_and_an_unrated_reactance_gets_a_safe_rating(tmp_path):
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER})
    with pytest.warns(feederwide.ImportMismatch, match="ext_grid 0 has limits"):
        case = feederwide.from_pandapower(feederwide.read_matpower(tmp_path / "lane.mat"), accept=["ext_grid 0"])
    buses, current = case.buses.set_index("bus"), case.power_flow().set_index("bus").at[5, "i_pu"]
    assert buses.loc[7, ["r_pu", "i_max_pu", "v_max_pu"]].tolist() == pytest.approx([0.01 * 1.05**2, 3 / 1.1 / 1.05, 1.1 * 1.05])
    assert 2 * current < buses.at[5, "i_max_pu"] < 3 * current and "feeds bus 5" in note(case, "unrated")
    assert case.forecast[["p_min_kw", "p_max_kw"]].values[-1] == pytest.approx([50, 350])


@pytest.mark.filterwarnings("error::feederwide.ImportMismatch")
def test_a_slack_whose_limits_stand_for_none_needs_no_accepting(tmp_path):
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | {"gen": [[1, 0, 0, 1e9, -1e9, 1.03, 100, 1, 1e9, -1e9], MATPOWER["gen"][1]]}})
    case = feederwide.from_pandapower(feederwide.read_matpower(tmp_path / "lane.mat"))
    assert len(case.devices) == 1 and not any("sources" in note for note in case.notes)


@pytest.mark.parametrize("v_max_pu, highest_pu", [(1.05, 1.1), (1.2, 1.2), (np.inf, 1.5)])
def test_a_matpower_rating_holds_at_the_higher_voltage_of_its_ends(tmp_path, v_max_pu, highest_pu):
    *others, last = MATPOWER["bus"]
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | {"bus": [*others, last[:11] + [v_max_pu, 0.9]]}})
    assert feederwide.read_matpower(tmp_path / "lane.mat").trafo["sn_mva"].tolist() == pytest.approx([3 / highest_pu])


def with_capability_curve(curve):
    """The generator at bus 7 has 0 to 3 MW and ±1 Mvar, and these columns from PC1 on."""
    return {"gen": [MATPOWER["gen"][0] + [0] * 6, [7, 0.2, 0, 1, -1, 1, 100, 1, 3, 0, *curve]]}


def test_matpower_limits_that_limit_nothing_are_not_refused(tmp_path):
    branches = [row + limits for row, limits in zip(MATPOWER["branch"], [[-360, 360], [0, 0]])]
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | with_capability_curve([0, 3, -2, 2, -1, 1]) | {"branch": branches}})
    assert len(feederwide.read_matpower(tmp_path / "lane.mat").gen) == 1


@pytest.mark.parametrize(
    "tables, message",
    [
        ({"branch": [MATPOWER["branch"][0], [5, 7, 0.1, 0.1, 0.05, 3, 0, 0, 1.05, 0, 1]]}, "transformer from bus 5 to bus 7 has a susceptance"),
        ({"gen": [*MATPOWER["gen"], [1, 0, 0, 9, -9, 0.99, 100, 1, 10, 0]]}, "slack bus 1 have different voltages"),
        ({"branch": [row + [-360, limit] for row, limit in zip(MATPOWER["branch"], [360, 2])]}, "from bus 5 to bus 7 limits its angle"),
        ({"branch": [row + [0, 360] for row in MATPOWER["branch"]]}, "limits its angle"),
        ({"branch": [row + [-360, 0] for row in MATPOWER["branch"]]}, "limits its angle"),
        ({"gen": [MATPOWER["gen"][0], [7, -0.2, 0, 0, -0.1, 1, 100, 1, 0, -0.3]]}, "bus 7 is a dispatchable load"),
        (with_capability_curve([0, 3, -1, 1, -1, 0.1]), "bus 7 has a capability curve"),
        (with_capability_curve([0, 3, -0.1, 1, -1, 1]), "bus 7 has a capability curve"),
    ],
)
def test_what_pandapower_would_misread_in_a_matpower_case_is_refused(tmp_path, tables, message):
    scipy.io.savemat(tmp_path / "lane.mat", {"mpc": MATPOWER | tables})
    with pytest.raises(feederwide.UnsupportedElement, match=message):
        feederwide.read_matpower(tmp_path / "lane.mat")


def test_the_code_in_a_matpower_file_is_never_skipped(tmp_path):
    tables = "".join(f"mpc.{name} = {str(table).replace('], [', ']; [')};\n" for name, table in MATPOWER.items())
    (file := tmp_path / "lane.m").write_text(f"function mpc = lane\n{tables}mpc.bus(:, 3) = mpc.bus(:, 3) / 1e3;\n")
    if shutil.which("octave-cli"):
        assert feederwide.read_matpower(file, trusted=True).load["p_mw"].tolist() == [0.002, 0.0005]
    else:
        with pytest.raises(InputError, match="needs Octave"):
            feederwide.read_matpower(file)


def test_a_matpower_program_is_run_only_if_it_is_trusted(tmp_path, monkeypatch):
    (octave := tmp_path / "octave-cli").write_text("#!/bin/sh\n: > ran\nexit 1\n")
    octave.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    for options, problem in [({}, "give trusted=True"), ({"trusted": True}, "Octave cannot run it")]:
        with pytest.raises(InputError, match=problem):
            feederwide.read_matpower(tmp_path / "lane.m", **options)
        assert (tmp_path / "ran").exists() == bool(options)


def test_a_plant_with_a_limit_on_export_never_goes_uncapped(tmp_path):
    net = lane()
    pp.create_sgen(net, 2, 0.09, sn_mva=0.1, max_p_mw=0.03, controllable=True)
    pp.create_sgen(net, 2, 0.09, sn_mva=0.1, max_p_mw=0.1, controllable=True)
    case = feederwide.from_pandapower(net)
    case.add_curves_and_margins()
    simulation = feederwide.Simulation(case, tmp_path)
    simulation.advance(60)
    limited, free = simulation.orders["p_kw"]
    assert limited <= 30 and free > 99


def test_a_plant_with_a_limit_on_export_prefers_all_its_sun():
    """Left out of a session, it is proved at what it prefers."""
    net = lane()
    pp.create_sgen(net, 2, 0.09, sn_mva=0.1, max_p_mw=0.03, controllable=True)
    profiles = {("sgen", "p_mw"): pd.DataFrame({0: [0.08, 0.08]})}
    for options in [{}, {"profiles": profiles, "step_min": 5, "sessions": 1}, {"start_hour": 12, "sessions": 2}]:
        rows = feederwide.from_pandapower(net, **options).forecast.query("device == 0")
        assert rows["p_kw"].max() > 40 and rows["p_max_kw"].max() == pytest.approx(30), options


def test_a_rating_that_was_made_up_grows_with_a_new_plant(command, tmp_path):
    net = lane()
    net.line.loc[1, ["r_ohm_per_km", "max_i_ka"]] = 0.0, np.nan
    feederwide.from_pandapower(net).write(tmp_path)
    before = feederwide.Case.read(tmp_path).buses["i_max_pu"][2]
    command("change", tmp_path, "--add-device", "device=0,bus=2,kind=solar,s_max_kva=90,cost_p=-15,cost_pp=1,cost_qq=1")
    assert before < 0.09 < feederwide.Case.read(tmp_path).buses["i_max_pu"][2]
