"""The example alerts: each fires when it should, rests on metrics that exist, and is in the runbook."""

import os
import re
import shutil
import subprocess

from conftest import ROOT

RULES = (ROOT / "packaging/alerts.yml").read_text()
ALERTS = set(re.findall(r"- alert: (\w+)", RULES))


def test_promtool_passes_them():
    promtool = shutil.which("promtool", path=f"{ROOT}/target/tools/bin:{os.environ['PATH']}")
    assert promtool, "this test needs promtool, which scripts/setup gets"
    subprocess.run([promtool, "test", "rules", "alerts.test.yml", "service-alerts.test.yml"], cwd=ROOT / "packaging", check=True)


def test_each_fires_in_some_test():
    tests = (ROOT / "packaging/alerts.test.yml").read_text()
    assert set(re.findall(r"alertname: (\w+)\s+exp_alerts:\s+- ", tests)) == ALERTS


def test_the_runbook_has_a_row_for_each():
    section = (ROOT / "docs/operate/runbook.md").read_text().split("## Alerts")[1].split("\n## ")[0]
    first_cells = " ".join(re.findall(r"^\|([^|]*)\|", section, re.MULTILINE))
    assert set(re.findall(r"`(\w+)`", first_cells)) == ALERTS


def test_their_metrics_are_documented():
    """Another test holds that page to what a node serves."""
    documented = set(re.findall(r"`(\w+)`", (ROOT / "docs/operate/monitoring.md").read_text()))
    assert set(re.findall(r"feederwide_(\w+)", RULES)) <= documented
