"""A step that no message could carry is refused before the job begins."""

from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.operations.sizing import check_payloads
from splitledger.protocol.models import Cut


@pytest.mark.parametrize("cut", [Cut(64 << 20, 32), Cut(32, 64 << 20)])
def test_a_step_of_2_gib_at_either_cut_is_refused(cut: Cut) -> None:
    with mock.patch("splitledger.learning.network.building.network_of") as network_of:
        network_of.return_value.cut = cut
        check_payloads(Job(studies=(64,), batch_size=31), Path("job.toml"))
        with pytest.raises(BadInputError, match="Lower `batch_size` to 31"):
            check_payloads(Job(studies=(64,), batch_size=32), Path("job.toml"))
