"""The unit of `feederwide serve`, set up as the manual says, in a folder that stands in for the root."""

import os
import re
import shlex
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import tomllib
from conftest import ROOT

UNIT = (ROOT / "packaging/feederwide-serve.service").read_text()


def test_the_package_has_the_unit_and_the_program_that_it_names() -> None:
    assets = tomllib.loads((ROOT / "crates/cli/Cargo.toml").read_text())["package"]["metadata"]["deb"]["assets"]
    installed = {f"/{folder}{os.path.basename(source)}" for source, folder, _ in assets}
    assert {"/usr/lib/systemd/system/feederwide-serve.service", re.findall(r"ExecStart=(\S+)", UNIT)[0]} <= installed


def test_its_command_runs_a_session_and_writes_only_to_its_state(
    program: Path, command: Callable[..., str], start: Callable[..., subprocess.Popen[str]], tmp_path: Path
) -> None:
    (tmp_path / "hosts").write_text("127.0.45.1")
    command("generate", tmp_path / "case", "--buses", "30", "--depth", "5", "--sessions", "1")
    command("provision", tmp_path / "case", "--hosts", tmp_path / "hosts", "--out", tmp_path / "bundles", "--links", "lan")
    start(program, "node", tmp_path / "bundles/127.0.45.1")
    settings, forecasts = tmp_path / "etc/feederwide-serve", tmp_path / "var/lib/feederwide-serve/forecasts"
    for folder in settings, forecasts:
        folder.mkdir(parents=True)
    for name in "roster.json", "tokens.json":
        shutil.copy(tmp_path / "bundles" / name, settings)
    shutil.copy(tmp_path / "case/forecast.csv", forecasts / "latest.csv")

    options = "--energy-price 80 --loss-price 50 --period-s 4 --listen 127.0.45.1:7390"
    words = shlex.split(re.findall(r"ExecStart=(.*)", UNIT)[0].replace("$OPTIONS", options))[1:]
    arguments = [f"{tmp_path}{word}" if word.startswith("/") else word for word in words]
    with subprocess.Popen(["timeout", "90", program, *arguments], stderr=subprocess.PIPE, text=True, cwd=settings) as service:
        is_applied = any("30 of 30 buses apply it" in line for line in service.stderr or [])
        service.terminate()
    assert is_applied
    assert sorted(os.listdir(settings)) == ["roster.json", "tokens.json"]
