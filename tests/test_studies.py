"""The two planning studies, from Python."""

import pytest
from feederwide import generate


def test_both_studies_answer_in_tables():
    case = generate(buses=30, depth=6, sessions=1, start_hour=12)
    free, steered = case.hosting_capacity(5).hosted_kva
    assert 0 < free < steered
    caps = case.safe_fallbacks().set_index("device")
    assert set(caps.index) == set(case.devices.query("kind == 'solar'").device)
    assert 0 < caps.fallback_kw.sum() < caps.sun_kw.sum()
    case.devices["fallback_kw"] = case.devices.device.map(caps.fallback_kw)
    assert case.simulate().verify().ok
    with pytest.raises(ValueError, match="100"):
        case.hosting_capacity(100)
