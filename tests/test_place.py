"""scripts/place.py, which puts a fleet on fewer machines."""

import csv
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parent.parent / "scripts/place.py"


@pytest.fixture(scope="module")
def folder(command, tmp_path_factory):
    """A region of 70 hosts, with a draft of its bundles."""
    folder = tmp_path_factory.mktemp("place")
    command("generate", "case", "--region", "--buses", "8400", "--trees", "2", "--sessions", "1", cwd=folder)
    command("provision", "case", "--hosts", "case/hosts.txt", "--failover", "--out", "draft", cwd=folder)
    return folder


def place(bundles, machines):
    names = [f"m{number}" for number in range(machines)]
    return subprocess.run([sys.executable, SCRIPT, bundles, *names], capture_output=True, text=True, check=False)


def test_a_machine_has_one_zone_and_no_two_peers(command, folder):
    (folder / "hosts.txt").write_text(place(folder / "draft", 28).stdout)
    command("provision", "case", "--hosts", "hosts.txt", "--failover", "--out", "placed", cwd=folder)
    hosts = json.loads((folder / "placed/roster.json").read_text())["hosts"]
    machine_of = [host["address"].partition(":")[0] for host in hosts]
    assert set(Counter(machine_of).values()) == {2, 3}
    assert len({(machine_of[host["number"]], host["zone"].partition("/")[0]) for host in hosts}) == 28

    home_of = {str(bus): host["number"] for host in hosts for bus in host["own_buses"]}
    with (folder / "case/buses.csv").open() as table:
        peers = [{home_of[row["bus"]], home_of[row["parent"]]} for row in csv.DictReader(table) if row["parent"]]
    for host in hosts:
        groups = json.loads((folder / "placed" / host["name"] / "sites.json").read_text())["failover"]["groups"]
        peers += [{group["home"], *group["standbys"], *group["witnesses"]} for group in groups]
    assert [some for some in peers if len({machine_of[host] for host in some}) < len(some)] == []


@pytest.mark.parametrize(("bundles", "machines", "words"), [("draft", 7, "apart"), ("draft", 3, "no machine is left"), ("case", 28, "whole fleet")])
def test_what_cannot_be_placed_gives_no_list(folder, bundles, machines, words):
    done = place(folder / bundles, machines)
    assert (done.returncode, done.stdout) == (1, "")
    assert words in done.stderr
