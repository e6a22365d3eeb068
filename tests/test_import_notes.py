"""An importer keeps what a network says, or says that it has not."""

import json
import subprocess

import pandapower as pp
import pandapower.control
import pandas as pd
import pytest
from feederwide import Case, ImportMismatch, UnsupportedElement, from_opendss, from_pandapower
from test_opendss_fidelity import circuit  # noqa: F401 (a fixture)
from test_opendss_networks import FOUR_WIRES, STATION

pytestmark = pytest.mark.filterwarnings("error::feederwide.ImportMismatch")

TAPS = {"tap_side": "hv", "tap_neutral": 0, "tap_min": -2, "tap_max": 2, "tap_step_percent": 2.5, "tap_pos": -1, "tap_changer_type": "Ratio"}


def village(**taps):
    net = pp.create_empty_network()
    pp.create_buses(net, 2, [20, 0.4])
    pp.create_ext_grid(net, 0)
    pp.create_transformer_from_parameters(net, 0, 1, 0.4, 20, 0.4, 1.2, 4, 0, 0, **TAPS | taps)
    pp.create_sgen(net, 1, 0.15, sn_mva=0.16, controllable=True)
    return net


def notes(net):
    return "\n".join(from_pandapower(net).notes)


@pytest.mark.parametrize("lacking", [{}, {"tap_changer_type": None}, {"tap_side": None}, {"tap_step_percent": float("nan")}])
def test_a_tap_is_noted_just_if_pandapower_ignores_it(lacking):
    nets = village(**lacking), village(tap_pos=0)
    for net in nets:
        pp.runpp(net, numba=False)
    is_ignored = nets[0].res_bus["vm_pu"][1] == pytest.approx(nets[1].res_bus["vm_pu"][1])
    assert is_ignored == bool(lacking) == ("such as trafo 0" in notes(nets[0]))
    assert "such as trafo 0" not in notes(village(tap_pos=0, **lacking))


def test_controllers_and_costs_are_noted():
    net = village()
    pandapower.control.DiscreteTapControl(net, 0, 1.02, 1.045)
    pp.create_poly_cost(net, 0, "sgen", 10)
    assert "a DiscreteTapControl" in notes(net) and "`poly_cost`" in notes(net)
    net.controller["in_service"] = False
    assert "controller" not in notes(net)


def test_a_busbar_lies_at_its_middle_and_other_drawings_are_left_out():
    net = village()
    net.bus["geo"] = [json.dumps({"type": "LineString", "coordinates": [[100, 200], [300, 200]]}), '{"coordinates": [(1.0, 2.0)]}']
    assert from_pandapower(net).coordinates.to_numpy().tolist() == [[0, 200, 200]]


def test_a_generator_above_its_kva_keeps_its_power(circuit):  # noqa: F811
    case = from_opendss(circuit("new generator.mill bus1=a kv=12.47 kva=500 kw=900 pf=1"))
    assert case.forecast["p_kw"].tolist() == [900] and case.devices["q_max_kvar"].tolist() == [500]
    assert "Generator.mill: its kW is above its kVA" in "\n".join(case.notes)


def test_a_generators_time_series_is_not_cut_without_a_word(circuit):  # noqa: F811
    master = circuit("new generator.mill bus1=a kv=12.47 kva=500 kw=400 pf=1")
    for kw in (500, 900):
        case = from_opendss(master, profiles={("generator", "kw"): pd.DataFrame({"mill": [400, kw]})}, step_min=5, sessions=2)
        assert ("Generator.mill: its time series is cut" in "\n".join(case.notes)) == (kw > 500)


def test_a_source_at_another_frequency_is_named(circuit):  # noqa: F811
    bases = "setkvbase a kvll=12.47\nsetkvbase sourcebus kvll=12.47"
    with pytest.raises(UnsupportedElement, match="frequency of 50 Hz, and the circuit one of 60 Hz"):
        from_opendss(circuit("edit vsource.source frequency=50", "new load.farm bus1=a kv=12.47 kw=100", then=bases))


def test_an_approximated_circuit_must_be_accepted_and_its_case_says_so(circuit, program, tmp_path):  # noqa: F811
    grounds = [f"new reactor.{bus} bus1={bus}.4 bus2={bus}.0 phases=1 r=1 x=0" for bus in "bc"]
    master = circuit(STATION, *grounds, FOUR_WIRES, "edit load.shop kw=10", "disable pvsystem.field", then="setkvbase c kvll=4.16")
    with pytest.raises(ImportMismatch, match="only approximates"):
        from_opendss(master)
    with pytest.warns(ImportMismatch):
        from_opendss(master, accept=["voltages"]).write(tmp_path / "case")
    assert Case.read(tmp_path / "case").buses["differs_in"].dropna().tolist() == ["voltages"]
    said = subprocess.run([program, "provision", "case", "--out", "bundles"], cwd=tmp_path, capture_output=True, text=True, check=True)
    assert "differs from its network (voltages)" in said.stderr
    assert {json.loads(path.read_text())["differs_in"] for path in tmp_path.glob("bundles/*/sites.json")} == {"voltages"}


def test_empty_rows_and_padded_titles_read_as_in_a_clean_case(tmp_path):
    from_pandapower(village()).write(tmp_path)
    clean = Case.read(tmp_path)
    for file in tmp_path.glob("*.csv"):
        header, *rows = file.read_text().splitlines()
        file.write_text("\r\n".join([header.replace(",", " , "), *rows, "," * header.count(","), "  ", ""]))
    saved = Case.read(tmp_path)
    for table in ("buses", "devices", "sessions", "forecast"):
        pd.testing.assert_frame_equal(getattr(saved, table), getattr(clean, table), check_dtype=False)
    assert saved.buses["bus"].dtype == clean.buses["bus"].dtype
