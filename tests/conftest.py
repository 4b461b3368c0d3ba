"""Tests compute what the nodes compute, so the numerics are pinned before torch is imported."""

import gc

import pytest

from splitledger.learning import numerics

numerics.pin()


@pytest.fixture(scope="module", autouse=True)
def _without_earlier_objects() -> None:
    """Hides from Python's collector what the other files of tests have made.

    Once all tests are imported, a full collection stops the process for most of a second, and the
    connections of whichever test it interrupts fall silent. It would also finalise other tests'
    garbage there, with their warnings.
    """
    gc.collect()
    gc.freeze()
