"""Tests compute what the nodes compute, so the numerics are pinned before torch is imported."""

import gc

import pytest

from splitledger.learning import numerics

numerics.pin()

# Each of these takes minutes. The seeds come first, so the alliances do not all start at once.
LONGEST = (
    "tests/simulation/test_seeds.py::",
    "tests/stored/test_upgrading.py::",
    "tests/operating/test_switching.py::",
    "tests/console/test_outages.py::",
)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Deals the longest tests to the front of the workers' shares, which are equal slices.

    An idle worker steals from the longest queue by count, so a few slow tests are otherwise left
    for last, and run while most workers have nothing to do.
    """
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    longest = [item for start in LONGEST for item in items if item.nodeid.startswith(start)]
    if workers > 1 and len(items) > 2 * len(longest):
        rest = [item for item in items if not item.nodeid.startswith(LONGEST)]
        share = len(items) // workers
        for worker in range(workers):
            start = worker * share + max(0, worker - workers + len(items) % workers)
            rest[start:start] = longest[worker::workers]
        items[:] = rest


@pytest.fixture(scope="session", autouse=True)
def _without_imported_objects() -> None:
    """Hides from Python's collector what importing the tests has made.

    A full collection would otherwise stop the process for most of a second, and the connections of
    whichever test it interrupts would fall silent.
    """
    gc.collect()
    gc.freeze()
