"""The console is tested in a real browser."""

import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=120_000)


@pytest.fixture
def page() -> Iterator[Page]:
    """A tab of headless Chromium. A script's error, or a breach of the policy, fails the test."""
    program = shutil.which("chromium") or shutil.which("chromium-browser")
    assert program, "`make browser` installs Chromium."
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=program, args=["--disable-gpu"])
        tab = browser.new_page()
        tab.set_default_timeout(120_000)
        tab.on("pageerror", lambda error: errors.append(str(error)))
        tab.on("console", lambda line: "Security Policy" in line.text and errors.append(line.text))
        yield tab
        browser.close()
    assert not errors
