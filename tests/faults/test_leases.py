"""A step that the ledger had not committed when its lease ended is never applied."""

import asyncio
import signal
import time

from splitledger.cluster.launcher import launch
from tests.barrier import Barrier
from tests.clusters import Run, signal_group, write_job

LEASE_S = 5.0


def test_no_step_is_saved_whose_vote_left_after_the_quorum_was_gone(tmp_path) -> None:
    """The leader takes its `Save` in time, and can commit it only long afterwards."""

    async def strike() -> tuple[Run, float, float]:
        job = write_job(tmp_path, f"studies = [1280, 1280]\nlease_s = {LEASE_S}")
        barrier = Barrier(tmp_path, steps=0)
        async with launch(job, tmp_path / "run", barrier.command) as cluster:
            roles = {}
            while sorted(roles.values()) != ["follower", "follower", "follower", "leader"]:
                await asyncio.sleep(0.1)
                roles = await cluster.operator.raft_roles(await cluster.operator.survey()) or {}
            followers = [cluster.nodes[name] for name in roles if roles[name] == "follower"]
            followers.pop()  # so that the leader is just one short of a commit
            barrier.move_to(4)
            await barrier.until_reached(cluster)
            for member in followers:
                signal_group(member.pid, signal.SIGSTOP)
            gone_at = time.time()
            barrier.lift()
            await asyncio.sleep(2.5 * LEASE_S)
            back_at = time.time()
            for member in followers:
                member.signal(signal.SIGCONT)
            await cluster.finish()
        return Run(cluster.folder), gone_at, back_at

    run, gone_at, back_at = asyncio.run(strike())
    late = {
        step
        for hospital in run.folder.job().hospitals
        for at, _, kind, step, *_ in map(str.split, run.folder.egress(hospital).open())
        if kind == "Vote" and gone_at < float(at) < back_at - LEASE_S
    }
    saved = {s["step_id"].split("/", 1)[1] for s in run.steps() if s["outcome"] == "saved"}
    assert late and not late & saved
    run.assert_promises_kept()
