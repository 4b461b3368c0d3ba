"""The count of replicas looks twice, and the two looks may hear different servers."""

from unittest import mock

from splitledger.protocol.messages import Holdings
from splitledger.protocol.steps import Blob, StepId
from splitledger.trunk.replicas.census import Census
from tests.trunk.lone import T0, T1, T2, Lone, alone

LOGGED = Blob("sum", "1", bytes(16))
OPEN = Blob.gradient(StepId("hospital-0", 1, 0), bytes(16))


def holding(*blobs: Blob) -> Holdings:
    return Holdings(blobs=[*blobs], placing=[], parts=0, durable=0, is_checked=True)


@alone
async def test_a_server_that_the_first_look_missed_may_have_an_open_steps_only_replica(
    server: Lone,
) -> None:
    async def needed(answers: dict[str, Holdings]) -> dict[Blob, None]:
        return {blob: None for each in answers.values() for blob in each.blobs}

    first = {T0: holding(LOGGED), T2: holding()}
    second = {T0: holding(LOGGED), T1: holding(LOGGED, OPEN), T2: holding()}
    census = Census(server.archive, mock.Mock(needed_position=0), server.peers, *[mock.Mock()] * 7)
    with mock.patch.multiple(
        census, _look=mock.AsyncMock(side_effect=[first, second]), _needed=needed
    ):
        assert "1 gradient" in await census.shortfall()


@alone
async def test_a_silent_server_may_save_a_step_while_the_others_are_counted(server: Lone) -> None:
    """By the end of the count that step is over, and it came too late to be counted."""
    census = Census(server.archive, mock.Mock(needed_position=0), server.peers, *[mock.Mock()] * 7)
    look = mock.AsyncMock(return_value={T0: holding(LOGGED), T2: holding(LOGGED)})
    with mock.patch.multiple(
        census,
        _look=look,
        _needed=mock.AsyncMock(return_value={LOGGED: None}),
        _may_hide_a_step=lambda _: not look.called,
    ):
        assert "an open step may have only one replica" in await census.shortfall()
        assert not await census.shortfall()
