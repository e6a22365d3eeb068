"""What the tests of the two web pages share."""

import shutil
import subprocess

import pytest
from playwright.sync_api import sync_playwright


@pytest.fixture(scope="module")
def feederwide(program):
    """Runs a command to its end, and returns what it printed."""
    return lambda *args, check=True: subprocess.run([program, *args], check=check, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture(scope="module")
def browser():
    path = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    assert path, "these tests need Chromium on the PATH (on Debian: apt install chromium)"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


def pixels(page, plot, colour):
    """How many of a plot's pixels have a colour."""
    count = """(canvas, colour) => {
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        return data.filter((_, at) => at % 4 == 0 && colour.every((part, k) => Math.abs(data[at + k] - part) < 3)).length;
    }"""
    return page.locator(f"#{plot} canvas").evaluate(count, colour)
