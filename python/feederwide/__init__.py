"""Makes unbalanced Feederwide cases from OpenDSS and pandapower. `docs/import.md` explains how."""

from .asymmetric import from_pandapower_asymmetric
from .case_files import UnsupportedElement
from .opendss import from_opendss
from .opendss_plant import OpenDssPlant

__all__ = ["OpenDssPlant", "UnsupportedElement", "from_opendss", "from_pandapower_asymmetric"]
