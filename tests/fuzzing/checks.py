"""Spoils what the checking commands read: a server's feed or log, and a hospital's history.

A check may find a problem, or disbelieve the server. It may not fail in any other way.
"""

import contextlib
import random
from pathlib import Path

import msgspec
from msgspec import inspect

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, decide, decided_steps
from splitledger.audit.replay import claims, tasks
from splitledger.audit.replay.workers import _Schedule
from splitledger.audit.sources.telling import ImpossibleError, Telling
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.parts import check_snapshots
from splitledger.audit.verify.promises import broken_in_a_feed, changes
from splitledger.protocol.entries import (
    TRUNK,
    Entry,
    Filed,
    Mark,
    Marked,
    Part,
    Saved,
    Stopped,
    encode,
)
from splitledger.protocol.messages import Item
from splitledger.protocol.ports import HistoryLine
from splitledger.system.memory_files import memory_file
from splitledger.trunk.log.archive import Logged
from tests.fuzzing.frames import JOB, RUN
from tests.fuzzing.mutation import Mutator

_SITE = "hospital-0"
_ITEM, _ENTRY = inspect.type_info(Item), inspect.type_info(Entry)
_MOST_ENTRIES = 60  # as each case reads its log from the start
_UNREADABLE = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)  # and the channel says so


def feeds(entries: list[bytes], chance: random.Random, count: int) -> None:
    mutator, real = Mutator(chance), _read(entries[:_MOST_ENTRIES]).feeds[_SITE]
    rare = [Marked(0, 1, False), Filed(Part(0, _SITE, 1, bytes(16)), 0), Stopped()]
    for _ in range(count):
        feed = [*real, *(Item(_MOST_ENTRIES, bytes(16), fact) for fact in rare)]
        at, telling = chance.randrange(len(feed)), Telling(JOB, RUN, _SITE)
        at = chance.choice([at, len(real), len(real) + 1])
        with contextlib.suppress(*_UNREADABLE):
            feed[at] = msgspec.msgpack.decode(mutator.packed(encode(feed[at]), _ITEM), type=Item)
        with contextlib.suppress(ImpossibleError):
            for item in feed:
                telling.hear(item)
        _check(telling.log(), mutator.raw(_history_of(real)))
        _replay(telling.log(), gone={TRUNK, *JOB.hospitals} - {_SITE})


def logs(entries: list[bytes], chance: random.Random, count: int) -> None:
    mutator = Mutator(chance)
    for _ in range(count):
        spoilt = [*entries[:_MOST_ENTRIES], encode(Mark(0))]
        at = chance.randrange(len(spoilt))
        spoilt.insert(at, mutator.packed(spoilt[at], _ENTRY))
        log = _read(spoilt)
        check_snapshots(log, Findings())
        list(changes(log)), list(decided_steps(log))
        _check(log, _history_of(log.feeds[_SITE]))
        _replay(log, gone=set())


def _read(entries: list[bytes]) -> Log:
    return decide(JOB, RUN, [Logged(bytes(16), entry) for entry in entries])


def _check(log: Log, history: bytes) -> None:
    list(broken_in_a_feed(log))
    check_history(log, _SITE, Path("history"), history, Findings())
    for number in range(min(3, len(log.state.snapshots))):
        log.updates_at(number, _SITE)


def _replay(log: Log, gone: set[str]) -> None:
    """All of it but the arithmetic."""
    plan = list(tasks.plan(log, gone))
    with contextlib.closing(_Schedule(plan, ahead=24)) as schedule:
        while (number := schedule.take()) is not None:
            schedule.needed_by(number)
            schedule.finish(number, [memory_file("") for _ in plan[number].makes])
    claims.false_ones(claims.in_log(log), claims.counted(log))


def _history_of(feed: list[Item]) -> bytes:
    steps = [item.fact.save.step.id.text(RUN) for item in feed if isinstance(item.fact, Saved)]
    lines = (HistoryLine(0.0, step, event) for step in steps for event in ("submitted", "saved"))
    return b"".join(msgspec.json.encode(line) + b"\n" for line in lines) or b"\n"
