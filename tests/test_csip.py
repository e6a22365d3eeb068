"""The server for IEEE 2030.5 on running nodes, against the client py20305 and against OpenSSL."""

import http.client
import json
import os
import signal
import ssl
import sys
from pathlib import Path

import pytest
from csip.fleet import BATTERY, FALLBACK_W, SOLAR, Fleet, free_port, wait_for

FIXED_VAR, TARGET_VAR, TARGET_W = 1 << 6, 1 << 21, 1 << 22


def start_client(fleet, device):
    """The inverter's client polls, and the battery's subscribes."""
    make = {"rating_w": 10_000, "sun_w": 9_000, "modes": FIXED_VAR} if device == SOLAR else {"rating_w": 5_000, "sun_w": 0, "modes": TARGET_W | TARGET_VAR}
    own = {"type": "custom", "lfdi": fleet.lfdis[device], "class_path": "csip.inverter.Inverter", "init_kwargs": {"log": f"told-{device}", **make}}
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
