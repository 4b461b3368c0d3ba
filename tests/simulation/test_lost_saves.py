"""A `Save` that never reaches the log costs its own step, and no other hospital's."""

import pytest

from splitledger.config.job import Job
from splitledger.protocol.entries import Save
from splitledger.protocol.steps import StepId
from splitledger.trunk.coordination.commits import Commits
from splitledger.trunk.passes.proposals import Proposals
from tests.simulation.test_crowding import longest_gap_s
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_slow_sites import STUDIES, all_but_the_first, slowed

GONE = "hospital-0"


@pytest.mark.parametrize("servers", [1, 3])
def test_a_server_grants_again_though_it_cannot_yet_refuse_that_step(monkeypatch, servers) -> None:
    """The step before it was open at a server that has restarted, and its hospital is gone."""
    save, add, lost = Proposals.save, Commits.add, list[StepId]()

    def saving(proposals: Proposals, lease, entry: Save) -> None:
        if entry.step.id.hospital == GONE and alliance.world.now_s > 5:
            lost.append(entry.step.id)
            if len(lost) == 1:
                return
        save(proposals, lease, entry)

    def adding(commits: Commits, entries) -> None:
        add(commits, [it for it in entries if not (isinstance(it, Save) and it.step.id in lost)])

    monkeypatch.setattr(Proposals, "save", saving)
    monkeypatch.setattr(Commits, "add", adding)
    job = Job(studies=(STUDIES,) * 6, trunk_servers=servers, lease_s=10.0)
    with slowed(monkeypatch, job, 8, "upload", all_but_the_first(0)) as alliance:
        alliance.world.run(lambda: len(lost) > 2)
        alliance.hospitals[0].go_down(power=True)
        run_for(alliance, 12)
        from_s = alliance.world.now_s
        assert max(longest_gap_s(alliance, h, from_s, from_s + 6) for h in job.hospitals[1:]) < 2
