"""Tests of the built program against other people's software: a browser, pandapower and OpenDSS."""

import json
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent


@pytest.fixture(scope="session")
def program():
    """The `feederwide` executable, freshly built."""
    command = ["cargo", "build", "--workspace", "--locked", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    built = (Path(json.loads(message).get("executable") or "") for message in messages)
    return next(path for path in built if path.name == "feederwide")
