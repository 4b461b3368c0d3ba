"""A server's memory must do for any hospital that may yet be admitted."""

from pathlib import Path

import pytest

from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.learning.trunk import Trunk
from splitledger.trunk.process import check_budget


def test_a_job_of_small_sites_needs_room_for_a_later_site_s_full_batch() -> None:
    with pytest.raises(BadInputError, match="too small for one step"):
        check_budget(job := Job(studies=(4,), trunk_memory_mib=30), Path("job.toml"), Trunk(job))
