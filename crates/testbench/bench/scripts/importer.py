"""The Python package's OpenDSS importer. It is pure Python, and skipping the package's __init__.py saves compiling the native module."""

import importlib
import sys
import types
from pathlib import Path

sys.modules["feederwide"] = types.ModuleType("feederwide")
sys.modules["feederwide"].__path__ = [str(Path(__file__).resolve().parents[4] / "python/feederwide")]
opendss = importlib.import_module("feederwide.opendss")
