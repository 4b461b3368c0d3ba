"""An operator's key can add only so many jobs to the queue, whoever writes them to the ledger."""

import asyncio
from pathlib import Path

import pytest

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError
from splitledger.jobs import commands
from splitledger.protocol import alliance as reader
from splitledger.protocol.notices import Notice, Offer, Plan
from tests.clusters import write_job
from tests.installation.lonely import Apis, Lonelies, alliance, apis, extend, lonely, signed_by

__all__ = ["alliance", "apis", "lonely"]  # fixtures

MOST = 5


@pytest.fixture(autouse=True)
def few_offers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(reader, "MOST_OFFERS", MOST)


def offers(alliance: RunFolder, count: int) -> list[Notice]:
    first = alliance.run_id()
    plans = (Plan(first, f"job-{n}", "studies = [64]", "stand-in", {}, {}) for n in range(count))
    return [signed_by(alliance, OPERATOR, Offer(plan.run, 1, plan)) for plan in plans]


def test_a_flood_of_offers_never_reaches_the_disk(lonely: Lonelies, alliance: RunFolder) -> None:
    copy = lonely("trunk-0").copy
    asyncio.run(extend(alliance, copy, *offers(alliance, 50)))
    assert len([*copy.kit.queue.iterdir()]) == len(copy.queue.jobs) == 1 + MOST


def test_submit_refuses_a_job_for_which_the_queue_has_no_room(
    lonely: Lonelies, alliance: RunFolder, apis: Apis, tmp_path: Path
) -> None:
    copy = lonely(OPERATOR).copy
    asyncio.run(apis.append(*offers(alliance, MOST - 1)))
    write_job(tmp_path, "studies = [64]")
    for _ in range(2):  # a command may be given again
        commands.submit(copy, tmp_path / "job.toml", "last")
    with pytest.raises(BadInputError, match="Remove some"):
        commands.submit(copy, tmp_path / "job.toml", "more")
    assert not copy.queue.named("more")
