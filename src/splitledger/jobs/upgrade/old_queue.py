"""Reads the queue as release 0.2.0 kept it: a set of signed notices, which have no order.

Nobody could tell there what a thief had signed from what the key's owner had signed before. So a
revoked key's notice counts only as far as `retry` can undo it. A job that only such a key calls
finished gets another turn, in which its own log decides.
"""

import collections
import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from splitledger.config.node import role_of
from splitledger.identity.certificates import Certificate
from splitledger.identity.revocations import lists_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.alliance import MOST_OFFERS
from splitledger.protocol.entries import Tagged, encode
from splitledger.protocol.notices import (
    Answer,
    Cancelled,
    Count,
    Dismissed,
    Enrolled,
    LeftOut,
    Notice,
    Offer,
    Removed,
    RunId,
    ServerReport,
    Serving,
    Words,
    decode_notice,
    holder_of,
)
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import Number
from splitledger.storage.files import files_in

S = TypeVar("S")

_MOST_ATTEMPTS = 1 << 50  # beyond which only a thief has counted, to leave no number for others


class Began(Tagged, frozen=True):
    run: RunId
    attempt: Count
    place: int  # only the job with the highest could be running


class Reached(Tagged, frozen=True):
    """How far some server had stored a job's log."""

    run: RunId
    generation: Number = 0
    position: Number = 0
    saved: Number = 0
    signed_generation: bytes = b""


class Ended(Tagged, frozen=True):
    run: RunId
    attempt: Count
    failure: Words
    hospitals: tuple[str, ...]
    final_position: Number = 0  # with a final snapshot: two zones had the log so far
    known: tuple[str, ...] = ()


class _ServersNotice(Tagged, frozen=True, tag="Notice"):
    """The kinds that no server says any more. Its `Removed` called the operator's final."""

    statement: Began | Reached | Ended | Removed
    certificate: bytes
    proof: bytes


class _Said(NamedTuple):
    statement: object
    author: str
    is_sure: bool  # as its signer is not revoked
    notice: Notice | None = None  # if the queue still has that kind


@dataclass(frozen=True)
class Begun:
    """A job that had begun."""

    job: Queued
    began: Began
    reached: Reached
    ended: Ended | None

    @property
    def may_go_on(self) -> bool:
        return not (self.job.is_removed or (self.ended and self.ended.final_position))


def notice_files(queue_folder: Path) -> list[bytes]:
    return [path.read_bytes() for path in files_in(queue_folder, "*.notice")]


class OldQueue:
    def __init__(self, copy: QueueReplica, files: Iterable[bytes]) -> None:
        self._first = copy.queue.first
        self._by_run = collections.defaultdict[str, list[_Said]](list)
        for run, said in _signed_in(copy, files):
            self._by_run[run].append(said)
        self._removed, self._flood = self._removed_runs(), self._flooded_runs()
        kept = (each for of in self._by_run.values() for each in of if self._counts(each))
        # Of two that the queue cannot rank, it goes by the later.
        self.notices = [e.notice for e in sorted(kept, key=lambda e: e.is_sure) if e.notice]
        self.queue = copy.queue.anew()
        self.queue.take_up(self.notices)
        self.begun = [*filter(None, map(self._begun, self.queue.jobs))]

    @property
    def last_begun(self) -> Begun:
        return max(self.begun, key=lambda each: each.began.place)

    @property
    def is_first_running(self) -> bool:
        first, last = self.queue.first, self.last_begun
        cancellations = (each for each in self._by_run[first.run] if first.is_cancelled)
        is_withdrawn = any(
            isinstance(it := each.statement, Cancelled)
            and it.attempt == first.attempt
            and (it.was_waiting or not each.is_sure)
            for each in cancellations
        )
        is_over = last.ended or first.is_removed or is_withdrawn
        return last.job is first and last.began.attempt == first.attempt and not is_over

    def was_deleted(self, run: str) -> bool:
        """Says whether the nodes were free to delete the job, as two servers called that final."""
        said = (each for each in self._by_run[run] if each.is_sure and not each.notice)
        settlers = {each.author for each in said if isinstance(each.statement, Removed)}
        return len(settlers) >= min(2, self._first.job.trunk_servers)

    def _said(self, run: str, kind: type[S], only_sure: bool = False) -> list[S]:
        found = (each for each in self._by_run[run] if each.is_sure or not only_sure)
        return [each.statement for each in found if isinstance(each.statement, kind)]

    def _last_began(self, run: str) -> Began | None:
        first = Began(run, 0, 0) if run == self._first.run else None
        return max(self._said(run, Began), key=lambda e: (e.attempt, e.place), default=first)

    def _begun(self, job: Queued) -> Begun | None:
        sure, every = self._said(job.run, Ended, only_sure=True), self._said(job.run, Ended)
        ends = [each for each in sure if each.final_position]
        ends += [e for e in (*sure, *every) if e.attempt == job.attempt and not e.final_position]
        ended = max(ends, key=lambda each: (not each.failure, each.final_position), default=None)
        positions = Reached(job.run), *self._said(job.run, Reached, only_sure=True)
        reached = max(positions, key=lambda each: (each.generation, each.position))
        began = self._last_began(job.run)
        return Begun(job, began, reached, ended) if began else None

    def _removed_runs(self) -> set[str]:
        """A removal that was not final gave way to a retry or an heir that had already begun."""
        deleted = set(filter(self.was_deleted, [*self._by_run]))
        removed, starts = {*deleted}, dict[str, str]()
        for run in [*self._by_run]:
            began = self._last_began(run)
            if any(each.attempt >= (began.attempt if began else 0) for each in self._orders(run)):
                removed.add(run)
            plans = (each.plan for each in self._said(run, Offer) if began and each.plan)
            starts |= {plan.run: plan.start.run for plan in plans if plan.start}
        while needed := ({starts[run] for run in starts.keys() - removed} & removed) - deleted:
            removed -= needed
        return removed

    def _orders(self, run: str) -> list[Removed]:
        return [each for each in self._said(run, Removed) if not each.is_final]

    def _flooded_runs(self) -> set[str]:
        """Returns the jobs that only revoked keys speak of, if no operator could offer so many."""
        approvals = (e.run for run in self._by_run for e in self._said(run, Answer) if _approves(e))
        vouched = {
            run
            for run, said in self._by_run.items()
            if any(each.is_sure and not isinstance(each.statement, Answer) for each in said)
        }
        idle = self._by_run.keys() - {self._first.run, *approvals, *vouched}
        return idle if len(idle) > MOST_OFFERS else set()

    def _counts(self, said: _Said) -> bool:
        match said.statement:
            case Removed(run=run):
                return run in self._removed
            case Offer(run=run, attempt=attempt):
                return said.is_sure or (run not in self._flood and attempt < _MOST_ATTEMPTS)
            case LeftOut(run=run) if not said.is_sure:  # unless the job would have no site left
                plans = [each.plan.job for each in self._said(run, Offer) if each.plan]
                left_out = {each.site for each in self._said(run, LeftOut)}
                return not left_out.issuperset([self._first.job, *plans][-1].founding)
            case Answer() | Cancelled() | Dismissed() | Enrolled() | Serving():
                return True
        return said.is_sure and not isinstance(said.statement, ServerReport)


def _approves(answer: Answer) -> bool:
    return answer.says == "approved"


def _signed_in(copy: QueueReplica, files: Iterable[bytes]) -> Iterator[tuple[str, _Said]]:
    """Yields each notice with its run. One that is damaged or forged is merely missing."""
    own = copy.credentials
    core, edge = (Certificate.read(path).der for path in (own.core_authority, own.edge_authority))
    revoked = {serial for each in lists_of(own) for serial in each.serials}
    for content in sorted({*files}):
        if (notice := decode_notice(content)) and (signer := copy.queue.signer_of(notice)):
            said = _Said(notice.statement, signer.name, signer.serial not in revoked, notice)
            yield notice.statement.run, said
            continue
        with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError, InvalidSignature):
            old = msgspec.msgpack.decode(content, type=_ServersNotice)
            name, key, serial = holder_of(old.certificate, (core, edge))
            signed = b"splitledger: notice " + encode(old.statement)
            key.verify(old.proof, signed, ec.ECDSA(hashes.SHA256()))
            if role_of(name) == "trunk" and getattr(old.statement, "is_final", True):
                yield old.statement.run, _Said(old.statement, name, serial not in revoked)
