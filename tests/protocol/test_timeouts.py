"""A job's `[timing]` must fit the timeouts that are fixed, and reaches the rules that use it."""

import pytest

from splitledger.config import timing
from splitledger.config.job import load_job
from splitledger.errors import BadInputError
from tests.protocol.test_timetable import Server


@pytest.mark.parametrize("line", ["silence_s = 0.3", "failover_s = 0.5", "election_s = 1.9"])
def test_a_timeout_that_contradicts_another_is_refused(tmp_path, line: str) -> None:
    (path := tmp_path / "job.toml").write_text(f"studies = [32]\n[timing]\n{line}\n")
    with pytest.raises(BadInputError, match=f"timing.{line.split()[0]}.*Set it between"):
        load_job(path)


def test_an_adopted_timeout_is_used(monkeypatch) -> None:
    server = Server(passes=1)
    silent, _ = server.ask("a"), server.ask("b")
    server.grant(now_s=0)
    silent.silent_s = lambda: 1.0
    assert server.reclaimed(now_s=0) == [silent]
    monkeypatch.setattr(timing, "_adopted", timing.Timing(reclaim_s=2.0))
    assert server.reclaimed(now_s=0) == []
