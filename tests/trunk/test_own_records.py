"""A server's records follow from the run's own job and from its log, and from nothing else."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.protocol.entries import NO_OP, Admit, Begin, Mark
from splitledger.protocol.messages import Health, Heartbeat
from splitledger.protocol.ports import DamagedError
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.keeper import Keeper, ServerPorts
from splitledger.trunk.log.archive import Archive
from tests.protocol.scripts import save, step
from tests.trunk.lone import JOB, OPENING, T0, T1, TERMS, Lone, alone, encoded, started

STALE_JOB = replace(JOB, epochs=3)


def keeper_on(server: Lone, job: Job, terms: Begin | None) -> Keeper:
    stores = server.records, server.blobs, server.parts
    workers = mock.Mock(), mock.Mock()
    ports = ServerPorts(server.network, server.ledger, *stores, *workers, Waits())
    return Keeper(T0, "run", job, terms, ports)


async def write(archive: Archive, entries: list[bytes]) -> None:
    archive.extend(entries)
    await race(archive.keep_writing(), archive.until_durable(archive.state.position))


@alone
async def test_no_name_of_a_hospital_touches_the_other_records(server: Lone) -> None:
    names = "log", "rounds", "owner", "checkpoint"
    await server.records.write([("owner", 0, b"this server")])
    log = encoded(*OPENING, *(Admit(name, 64) for name in names), Mark(0), Mark(1))
    await write(server.archive, log)
    again = server.reopened()
    await write(again, [])
    assert list(again.entries(0, 99)) == log
    assert [len(again.feed(name, 0, 9)) for name in names] == [3] * 4
    assert server.records.read("owner", 0) == b"this server"
    assert server.records.read("rounds", 1) is None


@alone
async def test_a_server_with_another_job_writes_nothing_of_the_run(server: Lone) -> None:
    for terms in replace(TERMS, job="stale"), None:  # None if it only keeps a closed job
        archive = keeper_on(server, STALE_JOB, terms).archive
        writing = await started(archive.keep_writing())
        with pytest.raises(FatalError, match="a different job"):
            archive.extend(encoded(*OPENING))
        await asyncio.sleep(5)
        writing.cancel()
        assert (archive.state.position, server.disk.records.visible) == (0, {})


@alone
async def test_a_checkpoint_from_before_the_terms_is_not_used_for_another_job(server: Lone) -> None:
    await write(keeper_on(server, STALE_JOB, replace(TERMS, job="stale")).archive, [NO_OP])
    archive = keeper_on(server, JOB, TERMS).archive
    assert (archive.state.position, archive.state.steps_left) == (1, JOB.total_steps)


@alone
async def test_a_stale_job_file_does_not_make_sound_records_seem_damaged(server: Lone) -> None:
    await write(server.archive, encoded(*OPENING))
    with pytest.raises(FatalError, match="a different job"):
        keeper_on(server, STALE_JOB, replace(TERMS, job="stale"))


@alone
async def test_a_checkpoint_that_was_made_by_another_job_than_the_runs_is_damaged(
    server: Lone,
) -> None:
    await write(Archive(STALE_JOB, "run", server.records), encoded(*OPENING))
    with pytest.raises(DamagedError, match="another job"):
        keeper_on(server, JOB, TERMS)


@alone
async def test_a_server_stops_if_its_coordinator_draws_other_facts_from_the_same_log(
    server: Lone,
) -> None:
    def hears(coordinator: Archive) -> None:
        state, healths = coordinator.state, {T0: Health(0, True)}
        beat = Heartbeat(
            True, healths, state.position, state.chain_hash, {}, coordinator.facts_hash
        )
        Attachment(archive, server.reader, server.peers, mock.Mock()).take(T1, beat)

    alike, unlike = Lone(server.process).archive, Lone(server.process, job=STALE_JOB).archive
    await write(server.archive, encoded(*OPENING))
    archive = server.reopened()
    for each in alike, unlike:
        each.extend(encoded(*OPENING, save(step(0)), save(step(1), private_version=1)))
    archive.extend(encoded(save(step(0)), save(step(1), private_version=1), Mark(0)))
    hears(alike)
    with pytest.raises(FatalError, match="different facts from the same log"):
        hears(unlike)
