"""No trunk server can make a hospital's check crash, run for ever or use unlimited memory."""

import asyncio
import itertools
import os
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.audit.replay.fetching import Fetcher
from splitledger.audit.replay.tasks import RemotePass
from splitledger.audit.sources.feed import Feed
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.hospital.rebuilding import Recomputed
from splitledger.protocol.entries import Fact, Filed, Joined, Marked, Part, Paused, Retired
from splitledger.protocol.messages import Follow, Item, News
from tests.protocol.scripts import prepare, step
from tests.signing import secret_of

SITE = "hospital-0"
Teller = Callable[[Follow], News]


def telling_of(*facts: Fact) -> Teller:
    items = [Item(1, bytes(16), fact) for fact in facts]
    return lambda follow: News(items[follow.heard :], False, [])


def read_from(**tellers: Teller) -> tuple[Log, Findings]:
    """With a feed whose servers are played by these functions."""
    asked = itertools.count()

    async def follow(server: str, follow: Follow) -> News:
        assert next(asked) < 10_000, "it goes on asking"
        return tellers[server](follow)

    feed = object.__new__(Feed)
    feed._job, feed.config = Job(studies=(64,)), mock.Mock(run="run")
    feed.config.history_path = Path(os.devnull)
    feed.config.name, feed.boundary = SITE, mock.Mock(follow=follow)
    feed.network = mock.Mock(servers=tellers, trust=mock.Mock(obstacle=None))
    with asyncio.Runner() as runner:
        feed.run = runner.run
        return feed.read_log(findings := Findings()), findings


@pytest.mark.parametrize(
    "lie",
    [
        telling_of(Marked(2**20, 0, False)),
        telling_of(Marked(1, 0, False), Marked(0, 0, False)),
        telling_of(Filed(Part(7, SITE, 1, bytes(16)), 0)),
        telling_of(Joined(SITE, 1, bytes(16), bytes(32), 2**31 - 1)),
        telling_of(Retired("hospital-9")),
        lambda _: News([Item(1, bytes(16), Paused(True))] * 64, True, []),
        lambda _: News([], True, []),
    ],
    ids=["vast", "backwards", "unmarked", "studies", "another's", "endless", "empty"],
)
def test_a_server_that_tells_of_the_impossible_is_not_believed(lie: Teller) -> None:
    with pytest.raises(FatalError, match="This check needs"):
        read_from(liar=lie)


def test_a_liar_hides_nothing_that_two_other_servers_tell() -> None:
    honest = telling_of(Paused(True))
    log, findings = read_from(liar=telling_of(Marked(2**20, 0, False)), one=honest, other=honest)
    assert len(log.items) == 1 and not findings.unchecked


def test_facts_that_only_one_server_tells_are_not_called_checked() -> None:
    _, findings = read_from(one=telling_of(Paused(True)), other=telling_of(*[Paused(True)] * 2))
    assert "no second server has confirmed" in findings.unchecked[0]


@pytest.mark.parametrize("is_forged", [False, True])
def test_replay_sends_no_batch_whose_step_the_hospital_never_signed(is_forged: bool) -> None:
    """It may have withdrawn from the job before that batch."""
    recomputer = mock.AsyncMock(**{"saved_step.return_value": Recomputed()})
    feed = mock.Mock(secret=secret_of(SITE), recomputer=lambda _: recomputer)
    fetcher, save = Fetcher(mock.Mock(feed=feed, log=mock.Mock(run="run")), {}), prepare(step(0))
    save = replace(save, step=replace(save.step, batch=9)) if is_forged else save
    asyncio.run(fetcher.fetch(RemotePass(SITE, (), (), save), [b"weights"]))
    assert recomputer.saved_step.called != is_forged
