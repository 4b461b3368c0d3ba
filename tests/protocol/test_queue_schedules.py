"""The queue's rules under random schedules of notices, partitions and old copies.

Each server does to its own copy what `installation/steward.py` does. Copies meet only at random, so
any server may be cut off for long, and a server's copy may be put back to any earlier time. The
members share one copy, and a server's process has the ledger while they run the same job.
"""

import random

import pytest

from splitledger.config.job import Job
from splitledger.protocol.notices import (
    Answer,
    Began,
    Cancelled,
    Ended,
    Key,
    Offer,
    Plan,
    Statement,
    key_of,
    rank_of,
)
from splitledger.protocol.queue import CANCELLED, PLACES_AHEAD, Queue, Queued

FIRST, SITE, JOB = "0" * 8, "mercy", Job(studies={"mercy": 64})
SERVERS = "trunk-0", "trunk-1", "trunk-2", "trunk-3"
Held = dict[Key, Statement]


def merge(into: Held, news: Held) -> None:
    for key, statement in news.items():
        if key not in into or (into[key] != statement and rank_of(into[key]) < rank_of(statement)):
            into[key] = statement


def running(held: Held) -> tuple[str, int] | None:
    return (job.run, job.attempt) if (job := Queue(FIRST, JOB, held).running) else None


class Schedule:
    def __init__(self, seed: int) -> None:
        self.chance = random.Random(seed)
        self.copies: dict[str, Held] = {name: {} for name in (*SERVERS, "members", "operator")}
        self.everything: Held = {}
        self.old: list[Held] = [{}]
        self.training: tuple[str, int] | None = (FIRST, 0)  # the attempt that has had the ledger
        self.leads: set[Began] = set()
        self.withdrawn: set[tuple[str, int]] = set()

    def queue_at(self, name: str) -> Queue:
        return Queue(FIRST, JOB, self.copies[name])

    def say(self, author: str, statement: Statement, *hearers: str) -> None:
        for held in self.everything, *(self.copies[name] for name in hearers):
            merge(held, {key_of(statement, author): statement})

    def compare(self, one: str, other: str) -> None:
        merge(self.copies[one], self.copies[other])
        merge(self.copies[other], self.copies[one])

    def command(self, server: str) -> None:
        self.compare("operator", server)
        queue, hearers = self.queue_at("operator"), ("operator", server)
        job = self.chance.choice(queue.jobs)
        if len(queue.jobs) < 7 and self.chance.random() < 0.5:
            plan = Plan(FIRST, f"job-{len(queue.jobs)}", "studies = {mercy = 64}", "", {}, {})
            self.say("operator", Offer(plan.run, queue.next_attempt, plan), *hearers)
            self.say(SITE, Answer(plan.run, "approved", bytes(16)), *hearers)
        elif not job.is_over:
            self.say("operator", Cancelled(job.run, job.attempt, job.is_waiting), *hearers)
            self.withdrawn |= {(job.run, job.attempt)} if job.is_waiting else set()
        elif not job.has_final_snapshot:
            self.say("operator", job.offer(queue.next_attempt), *hearers)

    def steward(self, server: str) -> None:
        queue = self.queue_at(server)
        if job := next(iter(queue.ready), None):
            self.say(server, Began(job.run, job.attempt, queue.next_place), server)
        elif job := queue.running:
            self.see_out(server, queue, job)

    def see_out(self, server: str, queue: Queue, job: Queued) -> None:
        has_ledger = running(self.copies["members"]) == (job.run, job.attempt)
        has_restarted = self.chance.random() < 0.05
        if has_ledger and (job.last_begun not in self.leads or has_restarted):
            self.leads.add(lead := Began(job.run, job.attempt, queue.next_place + PLACES_AHEAD))
            self.say(server, lead, server)
            self.compare(server, "members")
            if running(self.everything) == (job.run, job.attempt):
                self.training = job.run, job.attempt
        elif has_ledger and self.chance.random() < 0.2:
            self.say(server, Ended(job.run, job.attempt, "", (SITE,), final_position=9), server)
        elif job.is_cancelled or self.chance.random() < 0.1:
            failure = CANCELLED if job.is_cancelled else "broken"
            self.say(server, Ended(job.run, job.attempt, failure, (SITE,)), server)

    def play_one(self) -> None:
        server, luck = self.chance.choice(SERVERS), self.chance.random()
        if luck < 0.35:
            self.compare(server, self.chance.choice((*SERVERS, "members", "members")))
        elif luck < 0.8:
            self.steward(server)
        elif luck < 0.9:
            self.command(server)
        else:
            self.old.append(dict(self.copies[server]))
            self.copies[server] = dict(self.chance.choice(self.old))

    def check(self) -> None:
        queue, now = Queue(FIRST, JOB, self.everything), running(self.everything)
        assert now not in self.withdrawn, "a job runs although it was cancelled while it waited"
        if self.training and now != self.training:
            job = queue.by_run[self.training[0]]
            assert job.is_over or job.attempt != self.training[1], "a job that trains is stopped"
            self.training = None


@pytest.mark.parametrize("seeds", [range(50), range(50, 100)])
def test_no_schedule_stops_a_job_that_trains_and_every_job_ends_once_all_is_calm(
    seeds: range,
) -> None:
    for seed in seeds:
        schedule = Schedule(seed)
        for _ in range(400):
            schedule.play_one()
            schedule.check()
        for _ in range(400):
            for held in schedule.copies.values():
                merge(held, schedule.everything)
            schedule.steward(SERVERS[0])
            schedule.check()
        assert all(job.is_over for job in schedule.queue_at(SERVERS[0]).jobs), seed
