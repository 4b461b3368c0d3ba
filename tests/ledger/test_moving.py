"""A member's successor, while the member that it replaces still votes."""

import signal
from pathlib import Path

from splitledger.config.node import Member
from splitledger.protocol.entries import Move
from tests.ledger.rig import A, B, C, running_rig, until, waited


@waited
async def test_a_successor_with_the_old_members_disk_does_not_stand_for_it(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.until_repaired()
        rig.back_up(C)
        rig.kill(A)
        for name in (B, C):  # their etcds go on committing, and they hear of nothing
            rig.processes[name].send_signal(signal.SIGSTOP)
        rig.processes["replaced"] = rig.processes.pop(C)
        rig.state(C).rename(tmp_path / f"{A}.old")  # which the rig deletes
        (tmp_path / f"{C}.old").rename(rig.state(C))
        host = rig.members[C].peer.partition(":")[0]
        rig.members[C] = place = Member(client=f"{host}:7020", peer=f"{host}:7021")
        for server in rig.servers:
            server.moves = {C: Move(C, 1, place.client, place.peer)}

        def has_bootstrapped() -> bool:
            return any("bootstrapping" in rig.output(name) for name in (A, C))

        rig.start(A, C)
        await until(lambda: has_bootstrapped() or "replaces may be voting" in rig.waiting(A))
        await rig.commit(b"in the old cluster")
        assert not has_bootstrapped()

        rig.signal(signal.SIGCONT, B)
        await rig.until_voting(A, C)
        await rig.assert_log(b"before", b"in the old cluster")

        rig.kill(A, B, C)  # now that it has had the log, one other member is enough
        rig.start(A, C)
        await rig.until_voting(A, C)


@waited
async def test_members_forget_a_move_that_the_log_has_dropped(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.kill(A, B, C)
        for server in rig.servers:
            server.is_ready = False
        rig.servers[0].moves = {C: Move(C, 1, "127.0.0.1:1", "127.0.0.1:2")}
        rig.start(A, C)
        await until(lambda: "given its place" in rig.waiting(C))
        rig.servers[0].moves = {}  # it alone had read that, and has lost its disk
        await until(lambda: all("voting" in rig.output(name) for name in (A, C)), within_s=60)
        await rig.assert_log(b"before")
