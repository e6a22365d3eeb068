"""scripts/results, on tiny networks: the page shows what was measured, and hides nothing that went wrong."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from conftest import ROOT

JOBS = "field|clouds-reference-broken-12|centre|effort-planted|sweep-20000000"


@pytest.fixture(scope="module")
def results(program, tmp_path_factory):
    """Runs the command with this build. Its kit has no model checks, so `true` stands in, which lists no search."""
    kit = tmp_path_factory.mktemp("kit")
    (kit / "commit").write_text("0123abcd")
    (kit / "feederwide").symlink_to(program)
    for crate in ["agreement", "failover"]:
        (kit / f"model-check-{crate}").symlink_to(shutil.which("true"))
    environment = os.environ | {"FEEDERWIDE_KIT": str(kit), "PYTHONPATH": f"{os.environ['PYTHONPATH']}:{ROOT}/crates/testbench/bench"}
    command = [sys.executable, "-m", "results", "--quick", "--only", JOBS, "--cores", "2"]
    return lambda out, *args: subprocess.run([*command, "--out", out, *args], env=environment, capture_output=True, text=True)


def edit(path, change):
    result = json.loads(path.read_text())
    change(result)
    path.write_text(json.dumps(result))


def test_shards_add_up_to_a_page_that_shows_every_miss(results, tmp_path):
    def page(exit_code):
        done = results(tmp_path, "page")
        assert done.returncode == exit_code, done.stdout + done.stderr
        text = (tmp_path / "results.md").read_text()
        return text, next(line for line in text.splitlines() if line.startswith("| a day on `field`"))

    results(tmp_path / "0", "run", "--shard", "0/2")
    assert "**No result** from" in page(1)[0]
    results(tmp_path / "1", "run", "--shard", "1/2")
    text, day = page(0)
    assert "No promise was broken" in text and "| 2 of 2 |" in day and "missed" not in day
    assert "Feederwide" in (tmp_path / "clouds.svg").read_text()
    assert text.endswith((ROOT / "docs/results.md").read_text().rpartition("<!-- end -->")[2])

    [field], [sweep] = tmp_path.rglob("field-0.result"), tmp_path.rglob("sweep-*.result")
    edit(field, lambda result: result["sessions"][0].update(seconds=None))
    assert "missed" not in page(0)[1], "the cold session is shown apart"
    edit(field, lambda result: result["sessions"][1].update(seconds=60.1))
    assert "| 1 of 2 |" in page(0)[1] and "99% **missed**" in page(0)[1]

    edit(field, lambda result: result.update(broken=["adjacent buses differ"]))
    edit(sweep, lambda result: result.update(findings=[["20000001", "no recovery"]]))
    results(field.parent, "run", "--only", "field")
    text, _ = page(1)
    assert "adjacent buses differ" in text and "**20000001**" in text and "No promise was broken" not in text

    edit(field, lambda result: result["setup"].update(commit="4567cdef"))
    assert "cannot be mixed" in results(tmp_path, "page").stderr


def test_a_page_from_fewer_runs_says_so(results, tmp_path):
    assert results(tmp_path, "--only", "field", "--one-in", "6").returncode == 0
    assert "`--one-in 6`" in (tmp_path / "results.md").read_text()
    assert "cannot be mixed" in results(tmp_path, "--only", "field", "page").stderr
