"""An asymmetric network goes from pandapower through the controllers and back."""

import feederwide
import numpy as np
import pandapower as pp
import pandapower.networks
import pandas as pd
import pytest

VOLTAGES = ["vm_a_pu", "vm_b_pu", "vm_c_pu"]
LEGS = {"123": ["1", "2", "3"], "1231": ["12", "23", "13"]}


def village():
    """A weak grid and a cable, two transformers side by side, and a street with too much solar power on phase b."""
    net = pp.create_empty_network()
    grid, station, busbar, *street = [pp.create_bus(net, kv) for kv in (20, 20, 0.4, 0.4, 0.4, 0.4, 0.4)]
    pp.create_ext_grid(net, grid, vm_pu=1.01, s_sc_max_mva=20, rx_max=0.3, x0x_max=2, r0x0_max=0.2)
    zero_sequence = {"r0_ohm_per_km": 1.2, "x0_ohm_per_km": 0.3, "c0_nf_per_km": 100}
    pp.create_line_from_parameters(net, station, grid, 6, 0.3, 0.12, 250, 0.3, **zero_sequence)
    windings = {"vector_group": "Dyn", "vk0_percent": 5, "vkr0_percent": 1, "mag0_percent": 100, "mag0_rx": 0.2, "si0_hv_partial": 0.9}
    tap = {"tap_side": "hv", "tap_neutral": 0, "tap_pos": -1, "tap_step_percent": 2.5, "tap_changer_type": "Ratio"}
    for mva in [0.1, 0.16]:
        pp.create_transformer_from_parameters(net, station, busbar, mva, 20, 0.4, 1.4, 6, 0.4, 0.5, shift_degree=150, **windings, **tap)
    for near, far in zip([busbar, *street], street[:3]):
        pp.create_line_from_parameters(net, near, far, 0.12, 0.32, 0.08, 210, 0.3, **zero_sequence)
    pp.create_switch(net, street[2], street[3], "b")
    tie = pp.create_line_from_parameters(net, busbar, street[2], 0.3, 0.32, 0.08, 210, 0.3, **zero_sequence)
    pp.create_switch(net, busbar, tie, "l", closed=False)
    pp.create_switch(net, busbar, 1, "l")
    pp.create_shunt(net, street[0], q_mvar=-0.005)
    pp.create_asymmetric_load(net, station, p_a_mw=0.15, q_c_mvar=0.05)
    pp.create_load(net, street[0], 0.012, 0.003, type="delta")
    pp.create_asymmetric_load(net, street[1], p_a_mw=0.006, q_a_mvar=0.001, p_c_mw=0.002)
    pp.create_asymmetric_load(net, street[3], p_c_mw=0.004, type="delta")
    pp.create_asymmetric_sgen(net, street[3], p_a_mw=0.004, p_b_mw=0.04, scaling=0.5)
    pp.create_asymmetric_sgen(net, street[1], p_b_mw=0.003, type="delta")
    pp.create_sgen(net, street[1], 0.01, type="wye", controllable=True)
    net.asymmetric_sgen["controllable"] = True
    return net


def pandapowers_voltages(net):
    pp.runpp_3ph(net, numba=False)
    return net.res_bus_3ph[VOLTAGES]


def voltages_of(case):
    """A power flow by the equations of docs/study/case-format.md, with every device at the power that it prefers."""

    def matrix(text, default=np.zeros((3, 3))):
        return default if pd.isna(text) else np.array(str(text).split(), float).reshape(3, 3)

    buses = list(case.buses.itertuples())
    ratio = {row.bus: matrix(row.ratio, np.eye(3)) for row in buses}
    impedance = {row.bus: matrix(row.r_pu) + 1j * matrix(row.x_pu) for row in buses}
    shunt = {row.bus: matrix(row.g_pu) + 1j * matrix(row.b_pu) for row in buses}
    loads = case.forecast[case.forecast["device"].isna()]
    generation = case.devices.merge(case.forecast[["device", "p_kw"]]).eval("p_kw = -p_kw").assign(q_kvar=0)
    customers = list(pd.concat([loads, generation[["bus", "connection", "p_kw", "q_kvar"]]]).itertuples())
    voltage = {buses[0].bus: buses[0].v_max_pu * np.exp(-2j * np.pi / 3 * np.arange(3))}
    current = {row.bus: np.zeros(3) for row in buses}
    for _ in range(30):
        for row in buses[1:]:
            voltage[row.bus] = ratio[row.bus] @ voltage[row.parent] - impedance[row.bus] @ current[row.bus]
        current = {bus: shunt[bus] @ voltage[bus] for bus in voltage}
        for row in customers:
            for leg in (legs := LEGS.get(row.connection, [row.connection])):
                ends = sum(sign * np.eye(3)[int(phase) - 1] for sign, phase in zip([1, -1], leg))
                current[row.bus] += ends * np.conj(complex(row.p_kw, row.q_kvar) / 1000 / len(legs) / (ends @ voltage[row.bus]))
        for row in reversed(buses[1:]):
            current[row.parent] += ratio[row.bus].T @ current[row.bus]
    return pd.DataFrame.from_dict({bus: abs(phasors) for bus, phasors in voltage.items()}, "index", columns=VOLTAGES)


@pytest.mark.filterwarnings("ignore:tap_dependency_table")
@pytest.mark.parametrize("network", [village, pandapower.networks.ieee_european_lv_asymmetric])
def test_every_phase_of_every_bus_has_pandapowers_voltage(network):
    net = network()
    case = feederwide.from_pandapower(net, unbalanced=True, v_max_pu=1.25)
    # Beyond a tap, a case's voltages are scaled by the same factor as its limits.
    ours = voltages_of(case).mul(1.25 / case.buses.set_index("bus")["v_max_pu"], axis="index")
    difference = (ours - pandapowers_voltages(net)).dropna().abs()
    assert len(difference) == len(case.buses) - 2  # the ideal source, and the terminals of the delta
    assert difference.max(axis=None) < 1e-5


def test_applied_setpoints_hold_the_limit_in_pandapower():
    net = village()
    assert pandapowers_voltages(net).max(axis=None) > 1.08
    case = feederwide.from_pandapower(net, unbalanced=True, v_max_pu=1.05, curves_and_margins=False)
    # A further inverter, between phases b and c, which pandapower has no row for.
    further = case.devices[:1].drop(columns=["element_type", "element"]).dropna(axis="columns").assign(device=50, connection="23")
    case.devices = pd.concat([case.devices, further], ignore_index=True)
    case.forecast = pd.concat([case.forecast, case.forecast[case.forecast["device"] == 0].assign(device=50)], ignore_index=True)
    record = case.simulate()
    assert record.verify().ok
    record.to_pandapower(net)
    # The limit binds, so this also shows that the setpoints went to the right phases.
    assert pandapowers_voltages(net).max(axis=None) == pytest.approx(1.05, abs=0.001)
    assert net.asymmetric_sgen.iloc[-1][["type", "p_b_mw"]].tolist() == ["delta", record.setpoints["p_kw"].iloc[-1] / 1000]


def test_a_note_says_what_pandapower_would_leave_out():
    net = village()
    assert "runpp_3ph ignores" not in repr(feederwide.from_pandapower(net, unbalanced=True))
    pp.create_sgen(net, 3, 0.01)
    assert "runpp_3ph ignores" in repr(feederwide.from_pandapower(net, unbalanced=True))


def test_a_day_keeps_each_load_on_its_phase():
    case = feederwide.from_pandapower(village(), unbalanced=True, sessions=3, start_hour=3)
    loads = case.forecast[(case.forecast["bus"] == 4) & case.forecast["device"].isna()].pivot(index="session", columns="connection", values="p_kw")
    assert list(loads["1"] / loads["3"]) == pytest.approx([3, 3, 3])
    assert loads["1"].between(1, 3).all()


@pytest.mark.parametrize(
    "table, column, value, message",
    [
        ("line", "r0_ohm_per_km", None, "line 0: r0_ohm_per_km is missing"),
        ("line", "x0_ohm_per_km", -1, "line 0 has an impedance that is negative"),
        ("ext_grid", "s_sc_max_mva", None, "ext_grid 0: s_sc_max_mva is missing"),
        ("ext_grid", "bus", 2, "trafo 0 is fed from its wye side"),
        ("trafo", "vector_group", "YNd", "trafo 0: vector_group is `YNd`"),
        ("trafo", "shift_degree", 30, "trafo 1 runs beside a branch of another ratio"),
    ],
)
def test_what_is_not_supported_is_named(table, column, value, message):
    net = village()
    net[table].loc[0, column] = value
    with pytest.raises(feederwide.InputError, match=message):
        feederwide.from_pandapower(net, unbalanced=True)


def stiff_grid(kv):
    net = pp.create_empty_network()
    pp.create_buses(net, 2, [kv, 0.4])
    pp.create_ext_grid(net, 0, s_sc_max_mva=100, rx_max=0.1, x0x_max=1, r0x0_max=0.1)
    pp.create_load(net, 1, 0.003, type="wye")
    return net


def test_parallel_cables_with_different_neutrals_are_not_overloaded_by_a_plant_on_one_phase():
    """The plant is nearly idle in the network's own state, so the import's comparison shows nothing."""
    net = stiff_grid(0.4)
    for zero in [1.5, 6]:
        pp.create_line_from_parameters(net, 0, 1, 0.05, 0.2, 0.08, 0, 0.1, r0_ohm_per_km=0.2 * zero, x0_ohm_per_km=0.08 * zero, c0_nf_per_km=0)
    pp.create_asymmetric_sgen(net, 1, p_a_mw=0.001, sn_mva=0.1, controllable=True)
    case = feederwide.from_pandapower(net, unbalanced=True, curves_and_margins=False, sessions=1, start_hour=12)
    case.simulate(links="lan").to_pandapower(net)
    pp.runpp_3ph(net, numba=False)
    assert 70 < net.res_line_3ph["loading_percent"].max() < 100.5


def test_a_network_needs_no_line():
    net = stiff_grid(20)
    windings = {"vector_group": "Dyn", "vk0_percent": 4, "vkr0_percent": 1.2, "mag0_percent": 100, "mag0_rx": 0, "si0_hv_partial": 0.9}
    pp.create_transformer_from_parameters(net, 0, 1, 0.1, 20, 0.4, 1.2, 4, 0, 0, shift_degree=150, **windings)
    pp.create_sgen(net, 1, 0.01, type="wye", controllable=True)
    assert len(feederwide.from_pandapower(net, unbalanced=True).buses) == 4


@pytest.mark.parametrize("tap", [0, -2, 2])
@pytest.mark.parametrize("plant", [{"p_a_mw": 0.08, "type": "delta"}, {"p_a_mw": 0.05, "p_b_mw": 0.05, "p_c_mw": 0.05}])
def test_the_lines_into_a_delta_are_filled_but_not_overloaded(plant, tap):
    net = stiff_grid(20)
    windings = {"vector_group": "Dyn", "vk0_percent": 4, "vkr0_percent": 1.2, "mag0_percent": 100, "mag0_rx": 0, "si0_hv_partial": 0.9}
    taps = {"tap_side": "hv", "tap_neutral": 0, "tap_pos": tap, "tap_step_percent": 2.5, "tap_changer_type": "Ratio"}
    pp.create_transformer_from_parameters(net, 0, 1, 0.1, 20, 0.4, 1.2, 4, 0, 0, shift_degree=150, **windings, **taps)
    pp.create_asymmetric_sgen(net, 1, controllable=True, **plant)
    record = feederwide.from_pandapower(net, unbalanced=True, curves_and_margins=False).simulate(links="lan")
    assert record.verify().ok
    record.to_pandapower(net)
    pp.runpp_3ph(net, numba=False)
    assert 94 < net.res_trafo_3ph["loading_percent"].max() < 100.5
