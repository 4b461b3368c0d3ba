"""A competent forger: whatever it changes has valid checksums, signatures and links."""

import asyncio
import contextlib
import itertools
import json
import math
import struct
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from splitledger.audit import disks
from splitledger.audit.log import read_facts
from splitledger.audit.replay import tasks
from splitledger.audit.verify.command import verify
from splitledger.cluster.logbook import Logbook
from splitledger.config.folder import RunFolder
from splitledger.data.opening import open_hospital
from splitledger.hospital.state import HospitalState
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import (
    Entry,
    GroupCommit,
    Part,
    Save,
    Saved,
    Seal,
    decode_entry,
    encode,
)
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import private_digest, step_name, vote_digest
from splitledger.storage.files import part_path
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.log.archive import Archive
from tests.signing import hospital_of

Line = dict[str, Any]


class Forger:
    def __init__(self, folder: RunFolder) -> None:
        self.folder = folder
        self.log = read_facts(folder)
        self._signers = {
            name: Signer(disks.secret_of(folder, name), self.log.run) for name in self.log.feeds
        }
        self.final = len(self.log.state.snapshots) - 1
        # Only the entries that counted, so that no retry stands in for one that is taken out.
        # A `Save` stands where its step was decided, and is sealed when the log is published.
        self.entries: list[Entry] = []
        self.lease_left_ms: dict[Save, int] = {}
        for position, items in itertools.groupby(self.log.items, lambda item: item.position):
            entry = decode_entry(self.log.rows[position - 1].entry)
            if isinstance(entry, GroupCommit):
                self.entries += [i.fact.save for i in items if isinstance(i.fact, Saved)]
            else:
                self.entries.append(entry)

    def saved(self, hospital: str) -> list[Saved]:
        return [each for each in self.log.facts(Saved) if each.save.step.id.hospital == hospital]

    def final_part(self, party: str) -> Part:
        parts = (entry for entry in self.entries if isinstance(entry, Part))
        return next(part for part in parts if (part.snapshot, part.party) == (self.final, party))

    def substitute(self, old: Entry, *new: Entry) -> None:
        place = self.entries.index(old)
        self.entries[place : place + 1] = new

    def swap(self, one: Save, other: Save) -> None:
        first, second = self.entries.index(one), self.entries.index(other)
        self.entries[first], self.entries[second] = other, one

    def publish(self, servers: Iterable[str] | None = None) -> None:
        """Gives servers the forged log, and moves each hospital's checkpoint over to it."""
        for server in servers or self.log.job.servers:
            asyncio.run(self._archive(server))
        for note in self.folder.root.glob("credentials/*/stored-*"):  # of the true log's length
            note.unlink()
        replace(Logbook.load(self.folder), seen=None).save(self.folder)
        for hospital, feed in read_facts(self.folder).feeds.items():
            last = feed[-1]
            self.amend_hospital_state(
                hospital, heard=len(feed), position=last.position, chain_hash=last.chain_hash
            )

    async def _archive(self, server: str) -> None:
        for path in self.folder.state(server).glob("records.*"):
            path.unlink()
        with contextlib.closing(SqliteRecords(self.folder.state(server), Waits())) as records:
            archive = Archive(self.log.job, self.log.run, records)
            for entry in self.entries:
                archive.extend([encode(self._signed(entry))])
                if isinstance(entry, Save):
                    archive.extend([encode(Seal(entry.step.id, self.lease_left_ms.get(entry, 1)))])
            written = archive.until_durable(archive.state.position)
            await race(archive.keep_writing(), written)

    def _signed(self, entry: Entry) -> Entry:
        hospital = hospital_of(entry)
        return self._signers[hospital].signed(entry) if hospital else entry

    def hospital_state(self, hospital: str) -> HospitalState:
        return disks.read_hospital_state(self.folder.state(hospital))

    def amend_hospital_state(self, hospital: str, **fields: Any) -> None:
        self.write_record(
            hospital, "checkpoint", 0, replace(self.hospital_state(hospital), **fields)
        )

    def write_record(self, node: str, table: str, key: int, value: msgspec.Struct) -> None:
        with contextlib.closing(SqliteRecords(self.folder.state(node), Waits())) as records:
            asyncio.run(records.write([(table, key, encode(value))]))

    def retried(self, saved: Saved) -> Save:
        """The step under the next ID, with the digest that its hospital would have voted then."""
        again, gradient = under_next_id(saved.save), tasks.gradients_of(saved.index)[0]
        secret = disks.secret_of(self.folder, again.step.id.hospital)
        step = step_name(self.log.run, again.step)
        return replace(again, private_digest=vote_digest(secret, step, self._true()[1][gradient]))

    def _true(self) -> tuple[dict[str, Any], dict[str, bytes]]:
        """The hospitals' models, and every value that the true log leads to."""
        job, values = self.log.job, {}
        secrets = {name: disks.secret_of(self.folder, name) for name in job.hospitals}
        models = {name: open_hospital(job, name, secret) for name, secret in secrets.items()}
        performer = tasks.Performer(Trunk(job), models, secrets)
        for task in tasks.plan(self.log, gone=set()):
            _, made = performer.perform(encode(task), [values[name] for name in task.needs])
            values |= zip(task.makes, made, strict=True)
        return models, values

    def weights_after(self, hospital: str, steps: list[Saved]) -> bytes:
        """What the hospital would hold had it applied the true gradients of `steps`."""
        models, values = self._true()
        state = models[hospital].initial_state()
        for saved in steps:
            gradient = values[tasks.gradients_of(saved.index)[0]]
            state = models[hospital].apply(state, gradient, saved.progress)
        return state

    def end_with(self, hospital: str, weights: bytes, filed: bool) -> None:
        """Makes `weights` the hospital's final ones: on its disk and, if `filed`, in the log."""
        own = private_digest(disks.secret_of(self.folder, hospital), weights)
        part_path(self.folder.state(hospital), self.final).write_bytes(weights)
        hospital_state = self.hospital_state(hospital)
        states, parts = (
            [*hospital_state.states[:-1], weights],
            hospital_state.parts | {self.final: own},
        )
        self.amend_hospital_state(hospital, states=states, parts=parts)
        if filed:
            part = self.final_part(hospital)
            self.substitute(part, replace(part, digest=own))
        self.publish()

    def history(self, hospital: str) -> list[Line]:
        return list(map(json.loads, self.folder.history(hospital).read_text().splitlines()))

    def write_history(self, hospital: str, lines: list[Line]) -> None:
        self.folder.history(hospital).write_text("".join(f"{json.dumps(x)}\n" for x in lines))

    def line(self, save: Save, event: str) -> Line:
        return {"time": 0.0, "step_id": save.step.id.text(self.log.run), "event": event}


def problems(forger: Forger) -> str:
    return "\n".join(verify(forger.folder)[1].problems)


def under_next_id(save: Save) -> Save:
    step_id = replace(save.step.id, sequence=save.step.id.sequence + 1)
    return replace(save, step=replace(save.step, id=step_id))


def with_flipped_bit(weights: bytes) -> bytes:
    """The lowest bit of the last value."""
    return weights[:-4] + bytes([weights[-4] ^ 1]) + weights[-3:]


def with_nan(weights: bytes) -> bytes:
    """In place of the last value."""
    return weights[:-4] + struct.pack("<f", math.nan)
