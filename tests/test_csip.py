"""The server for IEEE 2030.5 on running nodes, against the client py20305 and against OpenSSL."""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
from pathlib import Path

import pytest
from csip.fleet import BATTERY, FALLBACK_W, SOLAR, Fleet, free_port, wait_for

FIXED_VAR, MAX_LIM_W, TARGET_VAR, TARGET_W, VOLT_VAR = 1 << 6, 1 << 20, 1 << 21, 1 << 22, 1 << 23
MAKES = {
    SOLAR: {"rating_w": 10_000, "sun_w": 9_000, "modes": MAX_LIM_W | FIXED_VAR | VOLT_VAR},
    BATTERY: {"rating_w": 5_000, "sun_w": 0, "modes": TARGET_W | TARGET_VAR | VOLT_VAR},
}


def start_client(fleet, device):
    """The inverter's client polls, and the battery's subscribes."""
    own = {"type": "custom", "lfdi": fleet.lfdis[device], "class_path": "csip.inverter.Inverter", "init_kwargs": {"log": f"told-{device}", **MAKES[device]}}
    listener = {"notification_host": "127.0.0.1", "notification_external_host": "127.0.0.1", "notification_port": free_port()}
    settings = {
        "server": {"url": fleet.url},
        "discovery": {"enabled": False},
        "connection": {"initial_delay_seconds": 1, "backoff_factor": 1},
        "tls": {"client_cert": f"device-{device}.pem", "client_key": f"device-{device}.key", "ca_cert": "authority.pem"},
        "subscription": {"enabled": device == BATTERY, "notification_client_cert_mode": "enforce", **listener},
        "telemetry": {"power_direction": "net"},
        "devices": [own],
    }
    fleet.write(f"client-{device}.json", json.dumps(settings))
    (fleet.folder / f"told-{device}").touch()
    words = [Path(sys.executable).with_name("py20305"), "--config", f"client-{device}.json"]
    return fleet.start(f"client-{device}", *words, env={**os.environ, "PYTHONPATH": str(Path(__file__).parent)})


def told(fleet, device):
    return [json.loads(line) for line in (fleet.folder / f"told-{device}").read_text().splitlines()]


def follows(fleet, session):
    buses = [bus for bus in fleet.status("buses") if bus["bus"] >= 4 and bus["applied"] == session]
    return len(buses) == 2 and [device["state"] for device in fleet.status("devices")] == ["following"] * 2


def check_setpoints(fleet):
    """Returns what each device has been told, which must be the committed setpoint."""
    for row in fleet.status("devices"):
        last = told(fleet, row["device"])[-1]
        assert (last["w"], last["var"]) == pytest.approx((1000 * row["p_kw"], 1000 * row["q_kvar"]), abs=1e-6)
    return [told(fleet, device)[-1] for device in (SOLAR, BATTERY)]


def test_clients_that_we_did_not_write_follow_sessions_through_a_reload_and_a_takeover(program, tmp_path):
    with Fleet(program, tmp_path, has_standbys=True) as fleet:
        for device in (SOLAR, BATTERY):
            start_client(fleet, device)
        wait_for(lambda: [device["problem"] for device in fleet.status("devices") if device["step_kw"]] == [None] * 2)
        fleet.publish(1, sun_kw=9)
        wait_for(lambda: follows(fleet, 1))
        first = check_setpoints(fleet)
        assert any(change["w"] == FALLBACK_W for change in told(fleet, SOLAR))
        assert FALLBACK_W < first[SOLAR]["w"] < 9000 and first[SOLAR]["var"] < 0 and first[BATTERY]["w"] < 0

        # A new certificate makes the node replace its drivers.
        fleet.authority.issue(fleet.bundles[-1] / "csip.pem")
        fleet.nodes[-1].send_signal(signal.SIGHUP)
        wait_for(lambda: [device["delivery"] for device in fleet.status("devices")] == ["verified"] * 2)
        assert check_setpoints(fleet) == first, "neither the reload nor a renewal has moved a device"

        fleet.nodes[-1].kill()
        wait_for(lambda: follows(fleet, 1))
        check_setpoints(fleet)
        fleet.publish(2, sun_kw=4)
        wait_for(lambda: follows(fleet, 2))
        second = check_setpoints(fleet)
        for device, neighbour in ((SOLAR, BATTERY), (BATTERY, SOLAR)):
            changes = itertools.pairwise(told(fleet, device))
            let_go_s = max(after["at_s"] for before, after in changes if before["w"] == first[device]["w"])
            assert let_go_s < second[neighbour]["at_s"], "adjacent buses have applied different sessions"


def test_such_clients_get_each_session_s_curves_also_from_a_standby(program, tmp_path):
    def check_curves():
        for device, last in zip((SOLAR, BATTERY), check_setpoints(fleet), strict=True):
            (_, injected), (low_v, proved), (high_v, same), (_, absorbed) = last["curve"]
            assert injected > proved == same > absorbed and 100 < low_v < high_v < 106, device

    with Fleet(program, tmp_path, has_standbys=True, control="curve") as fleet:
        for device in (SOLAR, BATTERY):
            start_client(fleet, device)
        wait_for(lambda: [device["problem"] for device in fleet.status("devices") if device["step_kw"]] == [None] * 2)
        fleet.publish(1, sun_kw=9)
        wait_for(lambda: follows(fleet, 1))
        wait_for(lambda: [device["delivery"] for device in fleet.status("devices")] == ["verified"] * 2)
        check_curves()
        fleet.nodes[-1].kill()
        wait_for(lambda: follows(fleet, 1))
        fleet.publish(2, sun_kw=8)
        wait_for(lambda: follows(fleet, 2))
        wait_for(lambda: [device["delivery"] for device in fleet.status("devices")] == ["verified"] * 2)
        check_curves()


def test_a_stranger_or_a_bad_request_is_refused_and_learns_nothing(program, tmp_path):
    with Fleet(program, tmp_path, has_standbys=False) as fleet:
        fleet.wait_until_serving()
        stranger = fleet.authority.issue(tmp_path / "stranger.pem")
        status, text = fleet.ask("stranger", "GET", "/dcap")
        assert status == 403 and f"does not serve the LFDI {stranger}" in text
        for name, ciphers in ((None, "ECDHE-ECDSA-AES128-CCM8"), ("device-0", "ECDHE-ECDSA-AES128-SHA256")):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                fleet.ask(name, "GET", "/dcap", ciphers=ciphers)

        own, other = (fleet.path_of(device) for device in (SOLAR, BATTERY))
        listed = fleet.ask("device-0", "GET", "/edev?l=9")[1]
        assert fleet.lfdis[SOLAR] in listed and fleet.lfdis[BATTERY] not in listed
        assert fleet.ask("device-0", "GET", other) == fleet.ask("device-0", "GET", "/edev/19")
        assert fleet.ask("device-0", "POST", f"{own}/mup", " " * 65537)[0] == 413
        assert fleet.ask("device-0", "PUT", f"{own}/der/1/derg", "<DERSettings/>")[0] == 400
        wait_for(lambda: any("missing field `setMaxW`" in device["problem"] for device in fleet.status("devices")))


def test_clients_count_in_the_budget_and_keep_their_connections_between_polls(program, command, tmp_path):
    with Fleet(program, tmp_path, has_standbys=False) as fleet:
        provision = ["provision", "case", "--hosts", "hosts.txt", "--first-fleet", "--out"]
        said = [command(*provision, *rest, cwd=tmp_path) for rest in (["bare"], ["again", "--register", "register.csv"])]
        without, with_clients = (float(re.search(r"([\d.]+) GB a month", text)[1]) for text in said)
        assert with_clients - without == pytest.approx(2 * 1.8, abs=0.2)

        fleet.wait_until_serving()
        with contextlib.closing(fleet.connect("device-0")) as client:
            client.request("GET", "/dcap")
            client.getresponse().read()
            # One that never begins its handshake has been waited for longer than a poll takes to come.
            with socket.create_connection((client.host, client.port)) as silent:
                assert silent.recv(1) == b""
            client.request("GET", "/dcap")
            assert client.getresponse().status == 200


def test_a_certificate_for_another_key_is_refused_before_the_node_starts(program, tmp_path):
    with Fleet(program, tmp_path, has_standbys=False) as fleet:
        fleet.wait_until_serving()
        (fleet.bundles[0] / "csip.pem").write_bytes((tmp_path / "device-0.pem").read_bytes())
        checked = subprocess.run([program.with_name("feederwided"), "validate", fleet.bundles[0]], capture_output=True, text=True)
        assert checked.returncode != 0 and "csip.pem: it does not begin with a certificate for the key" in checked.stderr


def test_a_bad_row_of_the_register_is_named(program, tmp_path):
    with Fleet(program, tmp_path, has_standbys=False) as fleet:
        good, (one, other) = (tmp_path / "register.csv").read_text(), (lfdi.lower() for lfdi in fleet.lfdis)
        for old, new, why in (
            (one, one[:39], "row 2: serial .* 40 hexadecimal digits"),
            (other, one.upper(), "row 3: .* is that of device 0 too"),
            (f":{fleet.port}", "", "row 2: address .* at which the node listens"),
            (",,30", ",1,30", "row 2: unit .* leave it empty"),
        ):
            fleet.write("bundles/register.csv", good.replace(old, new))
            changed = subprocess.run([program, "change", "case", "--bundles", "bundles"], cwd=tmp_path, capture_output=True, text=True)
            assert changed.returncode != 0 and re.search(why, changed.stderr), changed.stderr
