"""A case that is read and written again is the same case, and what a call cannot use is not passed over in silence."""

import random

import feederwide
import pytest
from feederwide import Case

BIG = 541234567890123457
CELLS = [b"00417", b"0417", b"12.10", b"12.5", b"1e5", b"7", b"-0", b"NA", b"null", b"nan", b"None", b"true", b"True", b"", b"%d" % BIG, b"9" * 25]
CELLS += ["Mühle".encode(), "Mühle".encode("cp1252"), "Möhle".encode("cp1252"), b'"a, ""b"""', b'"two\nlines"']


def tables(bus):
    return {
        "buses": [b"bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu", b"%d,,,,,1.02,1.02" % bus, b"1,%d,0.01,0.02,2.5,0.95,1.05" % bus],
        "devices": [b"device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq", b"%d,1,solar,10,,-15,10,2" % BIG, b"1,1,solar,10,,-15,10,2"],
        "sessions": [b"session,energy_price,loss_price", b"1,70,50"],
        "forecast": [b"session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw", b"1,1,%d,9,,0.5,9.5" % BIG, b"1,1,1,9,,0.5,9.5", b"1,1,,3,1.5,,"],
        "limits": [b"bus,v_margin_pu", b",0.01", b"%d,0.0" % bus],
    }


@pytest.mark.filterwarnings("ignore:these columns of the forecast")
@pytest.mark.parametrize("seed", range(40))
def test_a_case_as_a_spreadsheet_saves_it_keeps_every_cell(tmp_path, seed):
    draw, expected = random.Random(seed), {}
    for name, (header, *rows) in tables(draw.choice([0, BIG, 2**64 - 2])).items():
        titles = draw.sample([b"name", b"meter", b"element", b"switch", b"position", b"note", b"note", "Straße".encode("cp1252")], 3)
        lines = [b",".join([header, *titles]), *(b",".join([row, *draw.choices(CELLS, k=3)]) for row in rows)]
        expected[name] = b"\n".join([*lines, b""])
        for _ in range(draw.randrange(3)):
            lines.insert(draw.randint(0, len(lines)), b"," * draw.randrange(14))
        (tmp_path / f"{name}.csv").write_bytes(draw.choice([b"", b"\xef\xbb\xbf"]) + draw.choice([b"\n", b"\r\n", b"\r"]).join(lines))
    case = Case.read(tmp_path)
    case.write(tmp_path)
    assert {name: (tmp_path / f"{name}.csv").read_bytes() for name in expected} == expected
    assert sorted(case.solve().setpoints["device"]) == [1, BIG]


def test_numbers_in_a_column_of_ones_own_come_back_as_numbers(tmp_path):
    case = feederwide.generate(3, 2, sessions=1)
    own = {"customers": [0, 12, 7], "length": [0.5, float("nan"), 2.0], "is_rural": [True, False, True]}
    case.buses = case.buses.assign(**own)
    case.write(tmp_path)
    assert Case.read(tmp_path).buses[list(own)].equals(case.buses[list(own)])


def test_a_power_flow_tells_of_setpoints_that_it_cannot_use():
    case = feederwide.generate(30, 6, sessions=2)
    setpoints = case.solve(2).setpoints
    with pytest.warns(UserWarning, match="no row for session 1"):
        case.power_flow(setpoints=setpoints)
    with pytest.raises(ValueError, match="no device 1000"):
        case.power_flow(2, setpoints.assign(device=setpoints["device"] + 1000))


def test_a_simulation_tells_of_the_columns_of_a_forecast_that_it_does_not_read():
    case = feederwide.generate(9, 3, sessions=1)
    with pytest.warns(UserWarning, match="`soc`, `energy_price`"):
        feederwide.Simulation(case).forecast(case.forecast.assign(soc=0.02, energy_price=1))
