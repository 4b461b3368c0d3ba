"""A hospital's own record of its answers, which needs no ledger and no server.

An answer is written here before any server hears of it. So `decline` stops the hospital at once,
and servers that lose or hide a job cannot make the hospital forget what it has spent on that job.
Each file has the whole plan, and counts only by its seal, which nobody else can make.
"""

import contextlib
import copy
import dataclasses
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.hospital.origins import StoredAnswer, answer_path
from splitledger.identity.credentials import Credentials
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Answer, Offer, Plan
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import files_in, make_folder, write_durably
from splitledger.storage.queue_log import loose_notices


class Answers:
    def __init__(self, queue_folder: Path, site: str, own: Credentials, first: Plan) -> None:
        self.plans: dict[Answer, Plan] = {}
        self._queue, self._site, self._own = queue_folder, site, own
        self._first, self._stored = first, set[Path]()
        earlier = [each.statement for each in loose_notices(queue_folder)]
        offered = {each.run: each.plan for each in earlier if isinstance(each, Offer)}
        for answer in (each for each in earlier if isinstance(each, Answer)):
            self.add(answer, offered.get(answer.run) or first)

    def seal(self, run: str, plan: Plan, says: str) -> bytes:
        answered = run if run == plan.alliance else plan.digest
        return private_digest(self._own.secret(), encode(("answer", answered, says)))

    def add(self, answer: Answer, plan: Plan) -> None:
        """Goes by the answer from now on, if this hospital has sealed it."""
        is_new = answer not in self.plans and answer.run in (plan.run, plan.alliance)
        if is_new and answer.seal == self.seal(answer.run, plan, answer.says):
            self.plans[answer] = plan

    def read_again(self) -> None:
        """Takes up the answers that another process has stored."""
        any_answer = answer_path(self._queue, "*", "*")
        self._stored &= (paths := {*files_in(any_answer.parent, any_answer.name)})
        for path in paths - self._stored:
            # A damaged file is merely missing, and is written again from the queue.
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, ValueError):
                answer, plan = msgspec.msgpack.decode(path.read_bytes(), type=StoredAnswer)
                self.add(answer, plan := plan or self._first)
                self._stored |= {path} if self.plans.get(answer) == plan else set()

    def store(self) -> None:
        for answer, plan in [*self.plans.items()]:
            if (path := answer_path(self._queue, answer.run, answer.says)) not in self._stored:
                make_folder(path.parent)
                stored: StoredAnswer = answer, None if plan == self._first else plan
                write_durably(path, encode(stored), is_shared=True)
                self._stored = self._stored | {path}

    def view_of(self, queue: Alliance) -> Alliance:
        """Returns the queue with this hospital's own answers in place of those in its name."""
        view = copy.copy(queue)
        view.jobs = [*map(self._as_answered, queue.jobs)]
        view.by_run = {job.run: job for job in view.jobs}
        view.first = view.by_run[queue.first.run]
        return view

    def missing_from(self, queue: Alliance) -> Iterator[Queued]:
        """Yields the jobs that it has answered and that the queue lacks, as after a restore."""
        for run, plan in {answer.run: plan for answer, plan in self.plans.items()}.items():
            if run not in queue.by_run:
                yield self._as_answered(Queued(run, plan.job, plan))

    def _as_answered(self, job: Queued) -> Queued:
        site = {self._site}
        for answer in (answer for author, answer in job.answers if author in site):
            self.add(answer, job.plan)
        said = {answer.says for answer in self.plans if answer.run == job.run}
        return dataclasses.replace(
            job,
            approved=job.approved | site if "approved" in said else job.approved - site,
            declined=job.declined | site if "declined" in said else job.declined - site,
        )
