"""An operator's commands go by the queue, where that knows of servers that have come or left."""

from pathlib import Path

import pytest

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError
from splitledger.jobs import offers
from splitledger.protocol.notices import Dismissed, Enrolled, Offer
from tests.clusters import write_job
from tests.installation.lonely import SERVERS, Lonelies, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.mark.parametrize("lines", [(), ("trunk_servers = 4",)])
def test_a_job_gets_the_servers_that_the_node_file_lacks(
    alliance: RunFolder, lonely: Lonelies, tmp_path: Path, lines: tuple[str, ...]
) -> None:
    node, path = lonely("trunk-0"), write_job(tmp_path, "studies = [64]", *lines)
    later = {name: node.copy.config.servers.pop(name) for name in reversed(SERVERS[2:])}
    job, digest = offers.read_job(node.copy, path, "second", draft := tmp_path / "draft")

    @played
    async def _() -> None:
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-1", has_left=True))
        for name, address in later.items():
            if name == "trunk-2":
                with pytest.raises(BadInputError, match=r"has 2\.|lacks trunk-2"):
                    await offers.plan_of(node.copy, path, "second", job, digest, draft)
            await node.hears(name, Enrolled(node.first, address))
        plan = await offers.plan_of(node.copy, path, "second", job, digest, draft)
        assert (plan.job.trunk_servers, plan.servers) == (4, alliance.node(OPERATOR).servers)


def test_a_job_whose_servers_have_left_is_not_told_to_take_more(lonely: Lonelies, tmp_path) -> None:
    node, path = lonely("trunk-0"), write_job(tmp_path, "studies = [64]", "trunk_servers = 2")
    job, digest = offers.read_job(node.copy, path, "second", draft := tmp_path / "draft")

    @played
    async def _() -> None:
        plan = await offers.plan_of(node.copy, path, "second", job, digest, draft)
        await node.hears(OPERATOR, Offer(plan.run, node.copy.queue.next_attempt, plan))
        await node.hears(OPERATOR, Dismissed(node.first, "trunk-1", has_left=True))
        for name, advice in ("second", "second already"), ("third", "Raise it"):
            with pytest.raises(BadInputError, match=advice):
                await offers.plan_of(node.copy, path, name, job, digest, draft)
