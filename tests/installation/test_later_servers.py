"""A hospital's commands find the servers that were enrolled after its kit was made."""

import re

import pytest

from splitledger.config.folder import RunFolder
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.site import Site
from splitledger.protocol.notices import Enrolled
from tests.installation.lonely import SITE, Lonelies, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.mark.parametrize("which", ["first", "declined"])
def test_a_closed_job_is_checked_at_the_later_servers(lonely: Lonelies, which: str) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        copy, job = node.copy, node.copy.job(node.first)
        del copy.config.servers["trunk-2"]
        copy.node_file.write_text(re.sub(r"trunk-2 = .*", "", copy.node_file.read_text()))
        await node.hears_that_first_has_finished()
        if which == "declined":
            job = await node.hears_of_an_offer()
            await node.answers(job, "approved")
            await node.hears_it_open(job.run)
            await node.answers(job, "declined")
            await node.hears_it_end(job.run)
            lay_out(copy, copy.job(job.run))
        await node.hears("trunk-2", Enrolled(node.first, "later:7000"))
        await Site(copy, node.contacts, "text", None)._note_addresses()

        assert RunFolder(folder_of(copy, job).root).lone_node().servers["trunk-2"] == "later:7000"
        assert "trunk-2" in lay_out(copy, copy.job(job.run)).servers
