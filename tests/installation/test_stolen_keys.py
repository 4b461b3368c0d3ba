"""After a revocation the alliance runs jobs and uses its models, whatever the thief has signed."""

import asyncio
import shutil
from pathlib import Path

import pytest

from splitledger.config.folder import node_file_in
from splitledger.errors import BadInputError
from splitledger.jobs import (
    commands,
    leaving,
)
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import (
    Close,
    Finished,
    Grown,
    Open,
    ServerReport,
    Statement,
)
from splitledger.protocol.steps import MOST_NUMBER
from splitledger.storage.log_end import LogEnd
from tests.clusters import splitledger, wait_until
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played
from tests.installation.served import OWN_NETWORK, Served
from tests.installation.test_server import server_of

__all__ = ["alliance", "lonely"]  # fixtures


def says(kit: Path, *statements: Statement) -> None:
    async def say() -> None:
        with Contacts(copy, kit / "unused") as contacts:
            await contacts.compare_with_all()
            for statement in statements:
                while not await contacts.say(statement):
                    await asyncio.sleep(0.2)

    copy = QueueReplica(node_file_in(kit))
    asyncio.run(say())


def test_jobs_run_and_models_are_used_once_a_thief_and_all_old_keys_are_revoked(tmp_path) -> None:
    with Served(tmp_path, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.kill(SITE)
        kits.submit("next", "studies = [64]", OWN_NETWORK, approved_by=(SITE,))
        later = kits.shown("next")["run"]
        says(
            shutil.copytree(kits.kit("trunk-1"), tmp_path / "stolen"),
            Open(later, 1, 1),
            Grown(later, 1000),
            ServerReport(later, 1, MOST_NUMBER, "broken"),
            Close(later, 1, has_final_snapshot=True, saved=MOST_NUMBER),
        )
        for server in kits.job.servers:
            kits.enrol(server)
            splitledger("certificate", "revoke", kits.root, server, "--keep-newest")

        kits.serve(SITE)
        splitledger("retry", kits.root, "first", status=2)
        wait_until(lambda: kits.shown("next").get("hospitals") == [SITE])  # with no `retry`
        shown = kits.until("next", "finished")
        assert (shown["hospitals"], shown["saved_steps"]) == ([SITE], 2)
        wait_until(lambda: kits.shown("first").get("hospitals") == [SITE])
        assert kits.shown("first")["saved_steps"] == 2
        splitledger("evaluate", kits.kit(SITE))


def test_an_operator_without_the_authority_removes_nothing(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        copy = lonely(SITE).copy
        for command in (
            commands.remove(copy, "first", is_confirmed=True),
            leaving.retire(copy, "trunk-0"),
            leaving.drain(copy, "trunk-0", 0, lambda: None),
        ):
            with pytest.raises(BadInputError, match="lacks the keys in authorities/"):
                await command


@pytest.mark.parametrize("is_unfinished", [False, True])
def test_only_a_revoked_keys_false_end_is_taken_back(lonely: Lonelies, is_unfinished) -> None:
    @played
    async def _() -> None:
        await (node := lonely("trunk-1")).hears_that_first_has_finished()
        server, job = server_of(node), node.copy.queue.first
        server._follower.say = node.says
        LogEnd(0, job.end, 1, is_unfinished).write(node.state)
        await server._note_whole(duty := server._keeping(job))
        await server._check(duty)
        await server._take_back_false_ends()
        await node.says(Finished(job.run, job.attempt, 0, None))
        assert job.has_final_snapshot
        node.copy.queue.revoked.add(job.closed_by)
        await server._take_back_false_ends()
        assert node.copy.queue.ready == [job] * is_unfinished
