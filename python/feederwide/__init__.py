"""Feederwide's bridge to OpenDSS. `docs/import.md` explains it."""

from .opendss import UnsupportedElement, from_opendss
from .opendss_plant import OpenDssPlant

__all__ = ["OpenDssPlant", "UnsupportedElement", "from_opendss"]
