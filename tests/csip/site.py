"""A site behind py20305 that takes limits on its export and import. It appends each change to a file."""

import json
from pathlib import Path
from typing import Any

from py20305.connectors.base import BaseConnector


class Site(BaseConnector):
    def __init__(self, log: str) -> None:
        self.log = Path(log)
        self.told: dict[str, float | None] = {"export_w": None, "import_w": None}

    def take(self, limit: str, watts: float | None) -> None:
        if watts != self.told[limit]:
            self.told[limit] = watts
            with self.log.open("a") as log:
                print(json.dumps(self.told), file=log)

    async def update_exp_lim(self, params: dict[str, Any]) -> None:
        self.take("export_w", params.get("exp_lim_w"))

    async def update_imp_lim(self, params: dict[str, Any]) -> None:
        self.take("import_w", params.get("imp_lim_w"))
