"""Limits for a connection: on running nodes with the client py20305, and from Python."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import feederwide
import pandapower
import pandapower.networks
import pytest
from csip.fleet import BATTERY, FALLBACK_W, SOLAR, Fleet, wait_for
from test_csip import start_client, told

HOME, IMPORT_FLOOR_W = SOLAR, 2000


class Street(Fleet):
    """A home is in the inverter's place, beside the battery."""

    def write(self, name: str, *lines: str) -> None:
        if name == "case/devices.csv":
            lines = (f"{lines[0]},fallback_import_kw", f"0,5,connection,10,,15,5000,0,{FALLBACK_W / 1000},,{IMPORT_FLOOR_W / 1000}", f"{lines[2]},")
        super().write(name, *lines)

    def write_forecast(self, name: str, session: int, net_kw: float) -> None:
        rows = ["3,,1,0.2,,", f"5,0,{net_kw},0,{net_kw - 0.5},{net_kw + 0.5}", "4,1,0,0,-1,1"]
        self.write(name, "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw", *(f"{session},{row}" for row in rows))

    def start(self, name: str, *words: Any, env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        if words[1] == "run":
            with (words[2] / "node.toml").open("a") as settings:
                settings.write("\n[csip]\nconnection_poll_s = 10\n")
        return super().start(name, *words, env=env)

    def start_home(self) -> None:
        own = {"type": "custom", "lfdi": self.lfdis[HOME], "class_path": "csip.site.Site", "init_kwargs": {"log": f"told-{HOME}"}}
        settings = {
            "server": {"url": self.url},
            "discovery": {"enabled": False},
            "subscription": {"enabled": False},
            "connection": {"initial_delay_seconds": 1, "backoff_factor": 1},
            "tls": {"client_cert": f"device-{HOME}.pem", "client_key": f"device-{HOME}.key", "ca_cert": "authority.pem"},
            "devices": [own],
        }
        self.write("home.json", json.dumps(settings))
        (self.folder / f"told-{HOME}").touch()
        self.start("home", Path(sys.executable).with_name("py20305"), "--config", "home.json", env={**os.environ, "PYTHONPATH": str(Path(__file__).parent)})

    def limits_w(self) -> tuple[float | None, float | None]:
        last = (told(self, HOME) or [{}])[-1]
        return last.get("export_w"), last.get("import_w")

    def follows(self) -> bool:
        return [device["state"] for device in self.status("devices")] == ["following"] * 2


def test_a_client_that_we_did_not_write_takes_its_limits_through_a_takeover_and_an_order(program: Path, tmp_path: Path) -> None:
    with Street(program, tmp_path, has_standbys=True) as street:
        street.start_home()
        start_client(street, BATTERY)
        wait_for(lambda: street.limits_w() == (FALLBACK_W, IMPORT_FLOOR_W))
        wait_for(lambda: [device["problem"] for device in street.status("devices") if device["step_kw"]] == [None])
        street.publish(1, 9)
        wait_for(street.follows)
        first = street.limits_w()
        assert FALLBACK_W < first[0] < 9000 and first[1] == IMPORT_FLOOR_W

        street.nodes[-1].kill()
        wait_for(street.follows)
        assert street.limits_w() == first
        street.publish(2, -4)
        wait_for(lambda: street.limits_w()[1] > IMPORT_FLOOR_W)

        street.run("order", "cap", "bundles", "--kw", 0.5, check=False)
        wait_for(lambda: street.limits_w()[0] == 500)


def test_a_stepped_run_shows_the_limits_that_its_record_has(command: Any, tmp_path: Path) -> None:
    command("generate", tmp_path / "case", "--buses", "40", "--depth", "6", "--start", "12", "--sessions", "1", "--connections", "1")
    simulation = feederwide.Simulation(feederwide.Case.read(tmp_path / "case"), links="lan")
    assert simulation.limits["session"].isna().all()
    simulation.advance(370)
    kept, committed = simulation.limits, simulation.finish().envelopes
    assert (kept["session"] == 1).all() and list(kept["export_kw"]) == pytest.approx(list(committed["export_kw"]))


def test_the_report_shows_the_limits(command: Any, browser: Any, tmp_path: Path) -> None:
    case, record = tmp_path / "case", tmp_path / "record"
    command("generate", case, "--region", "--trees", "1", "--buses", "160", "--depth", "16", "--start", "11.5", "--sessions", "1", "--connections", "1")
    assert "curtailed 0.0 kWh" not in command("sim", case, "--out", record, "--layout", "real", "--machines", "3")
    command("report", case, record)
    page = browser.new_page()
    page.goto((record / "report.html").as_uri())
    page.locator("#devices", has_text="may export").wait_for(state="attached")


@pytest.mark.parametrize("unbalanced", [False, True])
def test_devices_become_connections_with_their_loads_and_the_same_power_flow(unbalanced: bool) -> None:
    case = feederwide.generate(30, 5, sessions=2, unbalanced=unbalanced)
    before, load_kw = case.power_flow(2), case.forecast[case.forecast["device"].isna()]["p_kw"].sum()
    case.make_connections(case.devices["kind"] != "flex", floor_kw=0.5)
    assert set(case.devices["kind"]) == {"connection", "flex"}
    assert case.forecast[case.forecast["device"].isna()]["p_kw"].sum() < load_kw
    assert list(case.power_flow(2)["v_pu"]) == pytest.approx(list(before["v_pu"]), abs=1e-6)
    record = case.simulate(links="lan")
    assert (record.sessions["outcome"] == "applied").all() and record.envelopes["export_kw"].max() > 0.5


def test_an_imported_network_gets_connections_and_safe_floors() -> None:
    net = pandapower.networks.create_kerber_landnetz_freileitung_1()
    for bus in net.load["bus"]:
        pandapower.create_sgen(net, bus, p_mw=0.03, controllable=True)
    case = feederwide.from_pandapower(net)
    case.make_connections()
    floors = case.safe_fallbacks()
    assert len(floors) == len(net.load) and (floors["fallback_kw"] < floors["sun_kw"]).any()
    assert (case.simulate(links="lan").sessions["outcome"] == "applied").all()
