"""A server that is upgraded late mends what it has skipped, and the next one skips nothing."""

import asyncio
from unittest import mock

import msgspec
import pytest

from splitledger.errors import FatalError
from splitledger.protocol import entries, state
from splitledger.protocol.entries import Admit, Entry, Mark, Pause, Resume, encode
from splitledger.protocol.ports import DamagedError, OtherReleaseError
from splitledger.protocol.release import WIRE
from splitledger.trunk.log import archive
from splitledger.trunk.log.archive import Archive
from tests.protocol.scripts import A, close, save, step
from tests.trunk.lone import OPENING, T1, T2, T3, T4, TERMS, Lone, alone, encoded
from tests.trunk.test_own_records import write

LOG = encoded(*OPENING, Pause(0), Resume(0), Mark(0), save(step(0)), close(1, 1), Admit("late", 64))
UNKNOWN = encode(["OfALaterRelease", 1])


def upgraded(wire: int) -> bytes:
    """Releases that share no code must agree on these bytes."""
    return encode(["Upgraded", wire])


async def written_by(server: Lone, wire: int | None, skipping: type[Entry], log=LOG) -> None:
    def decode(data: bytes) -> Entry | None:
        return None if isinstance(entry := entries.decode_entry(data), skipping) else entry

    with mock.patch.object(state, "decode_entry", decode):
        await write(server.archive, log)
    checkpoint = msgspec.msgpack.decode(server.records.read("checkpoint", 0))
    del checkpoint["wire"], checkpoint["has_skipped"]  # as release 0.4.0 wrote it
    checkpoint |= {} if wire is None else {"wire": wire}
    await server.records.write([("checkpoint", 0, encode(checkpoint))])


@pytest.mark.parametrize("wire", [None, WIRE - 1])
@pytest.mark.parametrize("skipped", [Pause, Mark, Admit, entries.GroupCommit])
@alone
async def test_a_checkpoint_of_an_earlier_release_is_made_again(
    server: Lone, wire, skipped
) -> None:
    await written_by(server, wire, skipped)
    await write(mended := server.reopened(), [])
    await write((sound := Lone(server.process)).archive, LOG)
    assert (mended.state, mended.facts_hash) == (sound.state, sound.archive.facts_hash)
    assert server.disk.records.visible == sound.disk.records.visible
    with mock.patch.object(Archive, "extend", side_effect=AssertionError):
        assert server.reopened().state == sound.state


@pytest.mark.parametrize("has_skipped", [False, True])
@alone
async def test_the_next_release_reads_the_log_again_only_if_this_one_has_skipped_an_entry(
    server: Lone, has_skipped: bool
) -> None:
    await write(server.archive, [*LOG, b"", *[UNKNOWN] * has_skipped])
    await write(reopened := server.reopened(), encoded(Mark(1)))  # which must not forget that
    with (
        mock.patch.object(archive, "WIRE", WIRE + 1),
        mock.patch.object(Archive, "extend", autospec=True, side_effect=Archive.extend) as extend,
    ):
        assert server.reopened().state == reopened.state
    assert extend.call_count == reopened.state.position * has_skipped


@alone
async def test_a_sound_log_is_not_held_in_memory_to_be_read_again(server: Lone) -> None:
    await written_by(server, None, entries.Retire)
    assert not server.reopened()._recent


@alone
async def test_an_index_with_facts_that_never_were_is_set_aside(server: Lone) -> None:
    await written_by(
        server,
        None,
        entries.Retire,
        encoded(*OPENING, entries.Retire(A), save(step(0)), close(1, 1)),
    )
    with pytest.raises(DamagedError, match="an earlier release has indexed"):
        server.reopened()


@alone
async def test_a_later_releases_records_are_left_alone(server: Lone) -> None:
    await written_by(server, WIRE + 1, entries.Retire)
    with pytest.raises(FatalError, match="A later release"):
        server.reopened()


def answer(server: Lone, later: tuple[str, ...] = (), down: tuple[str, ...] = ()) -> None:
    for name in T1, T2, T3, T4:
        other = OtherReleaseError if name in later else None
        server.others[name].receive = mock.AsyncMock(side_effect=other)
        server.others[name].is_down = name in down


@pytest.mark.parametrize(
    ("later", "down", "reads_on"),
    [
        ((), (), True),  # so a liar has written it
        ((T1,), (T2,), True),
        ((T1, T2), (), False),
        ((T1,), (T2, T3), False),
        ((), (T1, T2, T3, T4), False),
    ],
)
@alone
async def test_a_server_stops_where_a_later_release_has_taken_over(
    server: Lone, later, down, reads_on
) -> None:
    answer(server, later, down)
    server.ledger.entries += [upgraded(WIRE + 1), UNKNOWN, *encoded(Mark(0))]
    await server.follows_the_ledger()
    await asyncio.sleep(20)
    assert server.reader.ready == bool(server.state.snapshots) == reads_on
    if not reads_on:
        assert server.state.position == len(OPENING) and "an upgrade" in server.waits.describe()
        written = len(server.ledger.entries)
        await asyncio.sleep(20)
        assert len(server.ledger.entries) == written
        answer(server)
        await asyncio.sleep(20)
        assert server.reader.ready and server.state.snapshots


@alone
async def test_a_liar_that_never_answers_delays_nobody(server: Lone) -> None:
    answer(server)
    server.others[T1].delay_s = 1000
    server.ledger.entries += [upgraded(WIRE + 1)] * 5 + encoded(Mark(0))
    await server.follows_the_ledger()
    assert server.state.snapshots


@pytest.mark.parametrize(
    "entry", [UNKNOWN, b"\xc1\xff", upgraded(WIRE), upgraded(-1), upgraded(WIRE + 1) + b"?"]
)
@alone
async def test_garbage_stops_no_server(server: Lone, entry: bytes) -> None:
    answer(server, down=(T1, T2, T3, T4))
    server.ledger.entries += [entry, *encoded(Mark(0))]
    await server.follows_the_ledger()
    assert server.reader.ready and server.state.snapshots


@pytest.mark.parametrize("release", [TERMS.release, "splitledger 0.4.0 (wire 16)"])
@alone
async def test_a_server_names_its_wire_in_a_log_that_an_earlier_one_began(
    server: Lone, release: str
) -> None:
    server.ledger.entries[0] = encode(msgspec.structs.replace(TERMS, release=release))
    await server.follows_the_ledger()
    assert server.reader.ready
    assert server.ledger.entries.count(upgraded(WIRE)) == (release != TERMS.release)
