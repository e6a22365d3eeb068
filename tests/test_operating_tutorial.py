"""Does what the operators' tutorial says, in one shell. Any command that fails ends it."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from conftest import ROOT


def test_the_operators_tutorial_works(program: Path, tmp_path: Path) -> None:
    text = (ROOT / "docs/operate/tutorial.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```$", text, re.MULTILINE | re.DOTALL))
    environment = {**os.environ, "PATH": f"{program.parent}{os.pathsep}{os.environ['PATH']}", "no_proxy": "*"}
    with subprocess.Popen(["bash", "-ec", script], cwd=tmp_path, env=environment, start_new_session=True) as shell:
        try:
            assert shell.wait(timeout=180) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    assert ",solar,order," in (tmp_path / "history.csv").read_text()
    assert "room to export 0 kW" in (tmp_path / "service.log").read_text()
    assert "export_max" in re.findall(r'"binding":"([^"]*)"', (tmp_path / "trial/report.html").read_text())[0]
