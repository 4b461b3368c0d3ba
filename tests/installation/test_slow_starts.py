"""A job keeps its turn beside others, however long its network takes to build."""

import asyncio
from unittest import mock

import msgspec
import pytest

from splitledger.jobs import lifecycle
from splitledger.jobs.queue_follower import MOST_HELD
from splitledger.operations.operator import Operator
from splitledger.storage.queue_log import Bookmark, BookmarkFile
from splitledger.trunk import process
from splitledger.trunk.keeper import Keeper
from splitledger.trunk.share import Share
from tests.clusters import splitledger, wait_until
from tests.installation.lonely import SITE, alliance, lonely, played
from tests.installation.served import NETWORK, OWN_NETWORK, Served
from tests.installation.test_lifecycle import training
from tests.installation.test_server import server_of
from tests.installation.watching import Watcher

__all__ = ["alliance", "lonely"]  # fixtures

SLOW = """def build(setting):
    import time
    while (HOME / "slow").exists():
        time.sleep(1)
"""


def test_a_server_stores_the_log_while_it_builds_the_network(lonely, monkeypatch):
    model = mock.Mock(until_built=lambda: asyncio.Event().wait())
    monkeypatch.setattr(process, "ForkedTrunk", lambda *_, **__: model)
    monkeypatch.setattr(process, "CLOSED_BUILD_S", 0)
    monkeypatch.setattr(process, "_live", live := mock.AsyncMock(side_effect=EOFError))

    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await BookmarkFile(node.copy.kit.queue).write(Bookmark(MOST_HELD, open={"a": 1, "b": 1}))
        share = msgspec.json.decode(server._arguments(*server._duties())[1], type=Share)
        with pytest.raises(EOFError):
            await process.run_server(node.copy.config, share)
        assert Keeper.run_while_starting in live.call_args.args


@pytest.mark.parametrize("other", ["alike", "behind", "forked", "silent"])
def test_the_ledger_is_freed_only_of_what_two_machines_have_alike(lonely, monkeypatch, other):
    @played
    async def _():
        node, api = lonely("trunk-0"), mock.Mock()
        own, theirs = (
            mock.Mock(durable=durable, chain_hash=chain_hash, generation=api.generation_of())
            for durable, chain_hash in [
                (MOST_HELD, "alike"),
                (10 if other == "behind" else MOST_HELD, other),
            ]
        )
        survey = {"trunk-0": own, "trunk-1": None if other == "silent" else theirs}
        monkeypatch.setattr(Operator, "survey", mock.AsyncMock(return_value=survey))
        follower, released = mock.AsyncMock(position=MOST_HELD), 0
        watching = lifecycle.JobLifecycle(node.copy, follower, api, node.contacts)
        for _ in range(3):
            released = await watching._release(node.copy.queue.first, own, released)
        assert follower.release.call_count == (other == "alike")


def test_it_is_freed_by_the_last_status_while_the_jobs_process_is_down(lonely, monkeypatch):
    monkeypatch.setattr(lifecycle.JobLifecycle, "_release", release := mock.AsyncMock())

    @played
    async def _():
        await Watcher(lonely("trunk-0")).sees([own := training(SITE), None, None])
        assert [call.args[1] for call in release.await_args_list] == [own, own]


@pytest.mark.drill
@pytest.mark.timeout(1800)
def test_a_slow_job_begins_beside_one_that_fills_the_ledger(tmp_path):
    with Served(tmp_path, "studies = [32, 32]", "trunk_servers = 3") as kits:
        (tmp_path / "code" / "tiny.py").write_text(NETWORK.replace("def build(setting):\n", SLOW))
        kits.serve()
        kits.until_queue_answers()
        kits.submit("slow", "studies = { hospital-1 = 64 }", OWN_NETWORK)
        brakes = [kits.folder("slow", name) / "slow" for name in kits.job.servers]
        for brake in brakes:
            brake.touch()
        splitledger("approve", kits.kit("hospital-1"), "slow")
        busy = "studies = [640000]", "batch_size = 2", OWN_NETWORK
        kits.submit("busy", *busy, approved_by=("hospital-0",))
        bookmarks = BookmarkFile(kits.kit("trunk-0") / "jobs" / ".queue")
        wait_until(lambda: bookmarks.read().position > MOST_HELD + 1000, within_s=1200)
        for brake in brakes:
            brake.unlink()
        kits.until("slow", "finished")
        assert not any("gives up its turn" in kits.said_by(name) for name in kits.job.servers)
        splitledger("cancel", kits.root, "busy")
        kits.check("slow", "hospital-1")
        splitledger("verify", kits.folder("busy"))
