"""When the coordinator writes the entries that servers hand in, and in what order."""

import asyncio
from unittest import mock

import pytest

from splitledger.protocol.entries import GroupCommit, Refuse, Save, Seal, decode_entry
from splitledger.trunk.coordination.commits import Commits, commit_every_s
from tests.protocol.scripts import prepare, step
from tests.signing import honest
from tests.trunk.lone import Lone, alone, started

SAVES = [honest(prepare(step(sequence))) for sequence in range(4)]
SEALS = [Seal(save.step.id, 1) for save in SAVES]


async def committing(server: Lone, every_s: float = 1.0) -> Commits:
    await server.follows_the_ledger()
    commits = Commits(server.archive, server.reader, lambda: 0.0)
    with mock.patch(f"{Commits.__module__}.commit_every_s", return_value=every_s):
        await started(commits.run())
    return commits


def written(server: Lone) -> list[list[Save | Seal]]:
    entries = map(decode_entry, server.ledger.entries)
    return [list(entry.entries) for entry in entries if isinstance(entry, GroupCommit)]


@alone
async def test_an_entry_does_not_wait_for_an_earlier_write(server: Lone) -> None:
    commits, append = await committing(server), server.ledger.append
    server.ledger.append = lambda _: asyncio.Future()
    commits.add(SAVES[:1])
    await asyncio.sleep(0.05)
    server.ledger.append = append
    commits.add(SAVES[:2])
    await asyncio.sleep(0.05)
    assert written(server) == [SAVES[1:2]]


@alone
async def test_entries_gather_only_once_the_ration_is_used_up(server: Lone) -> None:
    with mock.patch(f"{Commits.__module__}.WRITES_IN_A_BURST", 4):
        commits, entries = await committing(server), [*SAVES, *SEALS]
    for entry in entries:
        commits.add([entry])
        await asyncio.sleep(0.05)
    assert written(server) == [[entry] for entry in SAVES]
    await asyncio.sleep(1)
    assert written(server)[4:] == [SEALS]


@alone
async def test_a_hospitals_seals_share_a_write_in_their_order(server: Lone) -> None:
    commits = await committing(server)
    for entries in SAVES, SEALS[:0:-1], SEALS[:1]:
        commits.add(entries)
        await asyncio.sleep(0.1)
    assert written(server) == [SAVES, SEALS] and server.state.saved == 4


@alone
async def test_a_seal_is_written_once_the_step_before_is_refused(server: Lone) -> None:
    commits = await committing(server)
    for entry in SAVES[1], SEALS[1], Seal(step(1000).id, 1):
        commits.add([entry])
        await asyncio.sleep(0.1)
    await server.reader.propose(honest(Refuse(step(0), "no-room")))
    await asyncio.sleep(0.1)
    assert written(server) == [SAVES[1:2], SEALS[1:2]] and server.state.saved == 1
    assert not commits._seals  # or a server could fill the coordinator's memory with them


@alone
async def test_it_finds_out_by_itself_that_the_ledger_is_back(server: Lone) -> None:
    commits = await committing(server, every_s=0.01)
    server.ledger.is_down = True
    commits.add(SAVES)
    await asyncio.sleep(2)
    assert commits.unanswered_s > 1.9
    server.ledger.is_down = False
    await asyncio.sleep(0.5)
    assert commits.unanswered_s == 0 and written(server) == [[]]


@pytest.mark.parametrize(
    ("servers", "step_s", "busy_share", "every_ms"),
    [
        (16, 0.3, 0.0, 4),
        (16, 0.3, 0.5, 4),
        (16, 0.36, 0.65, 12),
        (16, 0.3, 0.8, 30),
        (16, 0.3, 1.0, 30),
        (16, 5.0, 1.0, 64),
        (64, 0.3, 0.0, 16),
        (1000, 0.3, 0.0, 64),
        (4, 0.02, 1.0, 2),  # other programs have filled the cores, beside a job of quick steps
    ],
)
def test_writes_move_apart_as_the_cores_fill(servers, step_s, busy_share, every_ms) -> None:
    assert 1000 * commit_every_s(servers, step_s, busy_share) == pytest.approx(every_ms)


@alone
async def test_it_times_the_steps_by_the_log(server: Lone) -> None:
    await server.follows_the_ledger()
    commits = Commits(server.archive, server.reader, lambda: 0.9)
    with mock.patch(f"{Commits.__module__}.commit_every_s", return_value=0.0) as rule:
        await started(commits.run())
        commits.add([*SAVES[:2], *SEALS[:2]])
        await asyncio.sleep(0.1)
        commits.add(SEALS[:2])
        await asyncio.sleep(1)
    assert rule.call_args.args[1:] == (pytest.approx(server.state.in_flight / 2, 0.01), 0.9)
