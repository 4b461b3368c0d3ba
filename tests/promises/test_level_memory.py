"""The one row that is known to break: see journal/bugs/a-servers-memory-rises-as-it-warms-up.md."""

from pathlib import Path

import pytest

from tests.promises.__main__ import LONGER, LONGEST_S, play
from tests.promises.judge import judge
from tests.promises.rig import SetUpError


@pytest.mark.drill
@pytest.mark.timeout(LONGER["months"] * LONGEST_S + 600)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server's caches keep filling")
def test_a_servers_memory_stays_level_through_the_drill(tmp_path: Path) -> None:
    record = play(8101, "months", tmp_path)
    if isinstance(record, str) or len(record["levels"]) < 2:
        raise SetUpError(f"The processes were not weighed twice. See {tmp_path}.")
    _, broken = judge(record)["M12"]
    assert not broken
