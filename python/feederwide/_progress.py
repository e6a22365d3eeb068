"""The progress bar of long work."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tqdm import tqdm

DELAY_S = 1.0
"""Work that is done sooner shows no bar."""


@contextmanager
def progress_bar(label: str, wanted: bool | None) -> Iterator[Callable[[float], None]]:
    """Gives a function that takes the share of the work that is done. By default, only a terminal or a notebook gets a bar."""
    if wanted is None:
        wanted = "ipykernel" in sys.modules or os.isatty(2)
    layout = "{desc}: {percentage:3.0f}% |{bar}| {elapsed} so far, {remaining} to go"
    with tqdm(total=1.0, desc=label, bar_format=layout, delay=DELAY_S, miniters=0, smoothing=0, disable=not wanted) as bar:

        def show(share: float) -> None:
            bar.update(share - bar.n)

        yield show
        show(1.0)
