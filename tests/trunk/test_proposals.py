"""What a server proposes for a step that it has granted."""

import asyncio
import time
from unittest import mock

import pytest

from splitledger.config.timing import PROPOSE_AGAIN_S
from splitledger.protocol import points
from splitledger.protocol.entries import Join, Refuse, Seal
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import Submission
from splitledger.protocol.ports import DeclinedError
from splitledger.system import concurrency
from splitledger.system.concurrency import now_s
from splitledger.trunk.passes.proposals import Proposals
from tests.protocol.scripts import DIGEST, A, prepare, step
from tests.signing import honest, signer_of
from tests.trunk.lone import OPENING, Lone, alone


def opened(server: Lone, hand_in: mock.Mock, *sequences: int) -> Proposals:
    server.reads(*OPENING)
    proposals = Proposals(server.archive, server.reader, hand_in, asyncio)
    for sequence in sequences:
        proposals.open(signer_of(A).signed(Submission(step(sequence), 0)))
    return proposals


@alone
async def test_an_id_is_granted_once_and_only_while_the_log_has_it_open(server: Lone) -> None:
    proposals = opened(server, mock.Mock(), 1)
    server.reads(Refuse(step(0), "no-room"))
    for sequence in 0, 1:
        with pytest.raises(DeclinedError, match="fenced"):
            proposals.open(Submission(step(sequence), 0))


@alone
async def test_a_step_is_refused_in_its_turn_and_is_open_until_then(server: Lone) -> None:
    proposals = opened(server, mock.Mock(), 0, 1, 3)
    await server.follows_the_ledger()
    for sequence in 3, 1, 0:
        proposals.refuse(step(sequence), "hospital-lost")
        await asyncio.sleep(1)
    assert sum(b"Refuse" in entry for entry in server.ledger.entries) == server.state.refused == 2
    assert proposals.has_open
    await server.reader.propose(honest(Join(A, 2, DIGEST, ())))
    await asyncio.sleep(0.1)
    assert not proposals.has_open


@alone
async def test_a_save_and_its_seal_are_handed_in_until_they_are_read(server: Lone) -> None:
    proposals, save = opened(server, hand_in := mock.Mock(), 0), prepare(step(0))
    with mock.patch.object(points, "observers", [reached := mock.Mock()]):
        proposals.save(Lease(step(0), now_s() + 10), save)
        await asyncio.sleep(1.5 * PROPOSE_AGAIN_S)
        server.reads(save)
        await asyncio.sleep(0.01)
        first, second, seal = (call.args[0] for call in hand_in.call_args_list)
        assert first == second == save and isinstance(seal, Seal)
        server.reads(seal)
        await asyncio.sleep(0.01)
    assert (server.state.saved, proposals.has_open) == (1, False)
    assert [call.args[0] for call in reached.call_args_list] == [
        *["trunk.proposed"] * 3,
        "trunk.decided",
    ]


@alone
async def test_a_drill_strikes_only_once_the_proposal_has_had_its_turn_to_leave(
    server: Lone,
) -> None:
    """Or the drills of a step in doubt would pass without ever having made one."""
    happened: list[str] = []
    soon = asyncio.get_running_loop().call_soon
    proposals = opened(server, mock.Mock(side_effect=lambda _: soon(happened.append, "left")), 0)
    with mock.patch.object(points, "observers", [happened.append]):
        proposals.save(Lease(step(0), now_s() + 10), prepare(step(0)))
        await asyncio.sleep(0.01)
    assert happened == ["left", "trunk.proposed"]


@pytest.mark.parametrize(("jump_s", "is_in_time"), [(20, False), (2, True), (-20, True)])
def test_a_lease_runs_while_only_the_time_of_day_does(jump_s: float, is_in_time: bool) -> None:
    """A virtual machine has been suspended, and has then set its time of day."""

    @alone
    async def story(server: Lone) -> None:
        with mock.patch(f"{Proposals.__module__}.day_ahead_s", create=True) as day_ahead_s:
            day_ahead_s.return_value = 1000.0
            proposals, save = opened(server, hand_in := mock.Mock(), 0), prepare(step(0))
            proposals.save(Lease(step(0), now_s() + 10), save)
            await asyncio.sleep(0.01)
            day_ahead_s.return_value += jump_s
            server.reads(save)
            await asyncio.sleep(0.01)
        server.reads(seal := hand_in.call_args.args[0])
        assert seal.lease_left_ms <= 10_000 and server.state.saved == is_in_time

    story()


def test_a_server_notices_that_its_time_of_day_is_set_forward() -> None:
    async def noticed_s() -> float:
        before_s, real = concurrency.day_ahead_s(), time.time
        with mock.patch.object(time, "time", lambda: real() + 3600):
            return concurrency.day_ahead_s() - before_s

    with asyncio.Runner(loop_factory=concurrency.WakefulLoop) as runner:
        assert runner.run(noticed_s()) == pytest.approx(3600, abs=60)
