"""The queue's rules under random schedules with thefts, renewals, revocations and removals.

As in `test_queue_schedules.py`, copies meet only at random, and may be put back to earlier times.
Here a copy also has its own, possibly old, lists of revoked certificates. A thief signs anything
with a node's key, and hands it to any server that has missed the revocation.
"""

import itertools
import random
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from splitledger.config.node import role_of
from splitledger.protocol.belief import ROOM, Signed, belief_in
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Denied,
    Ended,
    Inheritance,
    Key,
    LeftOut,
    Offer,
    Plan,
    Removed,
    Statement,
    key_of,
    rank_of,
)
from splitledger.protocol.queue import CANCELLED, PLACES_AHEAD, Queue, Queued
from splitledger.protocol.steps import MOST_NUMBER, Blob
from tests.protocol.test_queue_schedules import FIRST, JOB, SERVERS, SITE

OPERATORS, END = ("operator", "operator-two"), 9


@dataclass
class Copy:
    held: dict[tuple[Key, int], Signed] = field(default_factory=dict)
    revoked: list[tuple[str, int]] = field(default_factory=list)  # names and serial numbers

    def take(self, *notices: Signed) -> None:
        for notice in notices:
            own = self.held.get(slot := (key_of(notice.statement, notice.author), notice.serial))
            if not own or (own != notice and rank_of(own.statement) < rank_of(notice.statement)):
                self.held[slot] = notice

    def merge(self, other: "Copy") -> "Copy":
        self.take(*other.held.values())
        self.revoked = max(self.revoked, other.revoked, key=len)
        return self

    def read(self) -> Queue:
        core = [serial for name, serial in self.revoked if name in SERVERS]
        edge = [serial for name, serial in self.revoked if name not in SERVERS]
        lists = (dict(zip(each, itertools.count())) for each in (core, edge))
        return Queue(FIRST, JOB, *belief_in(self.held.values(), *lists))


class Schedule:
    def __init__(self, seed: int) -> None:
        self.chance, self.serials = random.Random(seed), itertools.count()
        self.copies = {name: Copy() for name in (*SERVERS, *OPERATORS)}
        self.keys = {name: next(self.serials) for name in (*self.copies, SITE)}
        self.everything, self.old = Copy(), [Copy()]
        self.has_thefts = seed % 2 == 1
        self.stolen: list[tuple[str, int]] = []
        self.finished: set[str] = set()  # by the jobs' own logs
        self.ordered: set[str] = set()
        self.deleted: set[str] = set()
        self.noted = {name: set[str]() for name in SERVERS}  # the removals that each has gone by

    def say(self, author: str, statement: Statement, *hearers: str) -> None:
        for copy in self.everything, *(self.copies[name] for name in hearers):
            copy.take(Signed(author, self.keys[author], statement))

    def compare(self, one: str, other: str) -> None:
        self.copies[other].merge(self.copies[one].merge(self.copies[other]))

    def revoke(self, name: str, *hearers: str) -> None:
        self.everything.revoked = [*self.everything.revoked, (name, self.keys[name])]
        self.keys[name] = next(self.serials)
        for hearer in hearers:
            self.copies[hearer].revoked = self.everything.revoked

    def submit(self, operator: str, server: str, start: Queued | None = None) -> str:
        queue = self.copies[operator].read()
        inherited = start and Inheritance(start.run, 0, Blob("state", "1", bytes(16)), {})
        name = f"job-{next(self.serials)}"
        plan = Plan(FIRST, name, "studies = {mercy = 64}", "", {}, {}, inherited)
        self.say(operator, Offer(plan.run, queue.next_attempt, plan), operator, server)
        self.say(SITE, Answer(plan.run, "approved", bytes(16)), operator, server)
        return plan.run

    def command(self, operator: str, server: str) -> None:
        self.compare(operator, server)
        queue, luck = self.copies[operator].read(), self.chance.random()
        if (job := self.chance.choice(queue.jobs)).is_removed:
            return
        if luck < 0.4 and len(queue.jobs) < 6:
            self.submit(operator, server, job if job.has_final_snapshot else None)
        elif not job.is_over:
            self.say(operator, Cancelled(job.run, job.attempt, job.is_waiting), operator, server)
        elif luck < 0.6 and operator == "operator" and not queue.heirs_of(job):
            self.say(operator, Removed(job.run, job.attempt), operator, server)
            self.ordered.add(job.run)
        elif not job.has_final_snapshot:
            self.say(operator, job.offer(queue.next_attempt), operator, server)

    def steal(self, server: str) -> None:
        chance, copy = self.chance, self.copies[server]
        if not self.stolen or chance.random() < 0.2:
            self.stolen.append((name := chance.choice([*self.copies]), self.keys[name]))
        if (key := chance.choice(self.stolen)) in copy.revoked:
            return
        job = chance.choice(copy.read().jobs)
        attempt, place = chance.choices([0, job.attempt, job.attempt + 1, ROOM, 1 << 62], k=2)
        forgeries: list[Statement] = [
            Began(job.run, attempt, place),
            Denied(job.run, place, job.denial.ends),
            Ended(job.run, attempt, chance.choice(["", "no"]), (), chance.choice([0, MOST_NUMBER])),
        ]
        if role_of(key[0]) == "operator":
            forgeries = [job.offer(attempt), Cancelled(job.run, attempt)]
            forgeries.append(LeftOut(job.run, SITE))
        forged = Signed(*key, chance.choice(forgeries))
        copy.take(forged)
        self.everything.take(forged)

    def steward(self, server: str, may_fail: bool = True) -> None:
        queue, luck = self.copies[server].read(), self.chance.random()
        for job in queue.closed:
            if job.doubted_ends and job.run in self.finished:
                self.say(server, Ended(job.run, job.attempt, "", (SITE,), END), server)
            elif job.unchecked_ends:
                self.say(server, job.denial, server)
        if job := next(iter(queue.ready), None):
            self.say(server, Began(job.run, job.attempt, queue.next_place), server)
        elif (job := queue.running) and luck < 0.3:
            self.say(server, Began(job.run, job.attempt, queue.next_place + PLACES_AHEAD), server)
        elif job and (job.is_cancelled or (may_fail and luck < 0.5)):
            self.say(server, Ended(job.run, job.attempt, CANCELLED, (SITE,)), server)
        elif job:
            self.finished.add(job.run)
            self.say(server, Ended(job.run, job.attempt, "", (SITE,), END), server)

    def settle(self, server: str) -> None:
        """The server hears from all the others, one after another."""
        for other in SERVERS:
            self.copies[server].merge(self.copies[other])
        for job in self.copies[server].read().jobs:
            told = ([it.statement for it in self.copies[name].held.values()] for name in SERVERS)
            if job.removal and job.is_removed and all(job.removal in each for each in told):
                self.say(server, replace(job.removal, is_final=True), server)
                self.noted[server].add(job.run)

    def repeat_removals(self, server: str) -> None:
        for job in self.copies[server].read().jobs:
            self.noted[server] |= {job.run} if job.is_to_be_deleted else set()
            if job.removal and job.run in self.noted[server] and server not in job.settled_by:
                self.say(server, replace(job.removal, is_final=True), server)

    def play_one(self) -> None:
        chance = self.chance
        server, luck = chance.choice(SERVERS), chance.random()
        if luck < 0.35:
            self.compare(server, chance.choice(SERVERS))
        elif luck < 0.65:
            self.steward(server)
        elif luck < 0.8:
            self.command(chance.choice(OPERATORS), server)
        elif luck < 0.83:
            self.settle(server)
        elif luck < 0.87:
            self.old.append(Copy().merge(self.copies[server]))
            self.copies[server] = Copy().merge(chance.choice(self.old))
            self.noted[server] = set()
        elif luck < 0.9:
            before = self.standing()
            self.revoke(chance.choice([*self.keys]), "operator", server)
            assert self.has_thefts or before <= self.standing(), "a routine revocation loses a job"
        elif self.has_thefts:
            self.steal(server)
        self.repeat_removals(server)
        self.deleted |= {job.run for job in self.copies[server].read().jobs if job.is_deleted}

    def standing(self) -> set[tuple[str, str]]:
        jobs = self.everything.read().jobs
        over = {(job.run, "over") for job in jobs if job.is_over and job.run in self.finished}
        return over | {(job.run, "kept") for job in jobs if job.has_begun}

    def calm_down(self) -> Queue:
        for name, serial in self.stolen:
            if self.keys[name] == serial:
                self.revoke(name)
        for _ in range(100):
            for copy in self.copies.values():
                copy.merge(self.everything)
            for server in SERVERS:
                self.repeat_removals(server)
            self.copies[SERVERS[0]].merge(self.everything)
            self.steward(SERVERS[0], may_fail=False)
            queue = self.everything.read()
            ends = (job.unchecked_ends for job in queue.closed)
            if all(job.is_over for job in queue.jobs) and not any(ends):
                return queue
        raise AssertionError("a job never ends")


LISTED_AGAIN = pytest.mark.xfail(strict=True, reason="the removal's notes are lost with two disks")


@pytest.mark.parametrize(
    "seeds", [range(40), range(40, 80), pytest.param(range(743, 744), marks=LISTED_AGAIN)]
)
def test_once_the_stolen_keys_are_revoked_jobs_run_and_only_the_removed_are_gone(
    seeds: range,
) -> None:
    for seed in seeds:
        schedule = Schedule(seed)
        for _ in range(300):
            schedule.play_one()
        schedule.calm_down()
        schedule.copies["operator"].merge(schedule.everything)
        last = schedule.submit("operator", SERVERS[0])
        queue = schedule.calm_down()
        assert last in schedule.finished and schedule.deleted <= schedule.ordered, seed
        assert all(queue.by_run[run].is_removed for run in schedule.deleted), seed
        for job in (job for job in queue.jobs if not job.is_removed):
            is_usable = job in queue.closed and (job.closed_at, job.hospitals) == (END, [SITE])
            assert is_usable == job.has_final_snapshot == (job.run in schedule.finished), seed
            assert not job.has_no_site, seed
