import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.alliance.kits import Kits
from tests.ledger.test_started_by_hand import HOSPITAL, state


@pytest.fixture
def kits(tmp_path: Path) -> Iterator[Kits]:
    """An alliance that is training, with no launcher to watch it."""
    with Kits(tmp_path, "studies = [64000]", "trunk_servers = 3", "in_flight = 1") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved(HOSPITAL)
        yield kits
    for name in kits.job.members:  # etcd reserves 128 MB for its write-ahead log
        shutil.rmtree(state(kits, name), ignore_errors=True)
