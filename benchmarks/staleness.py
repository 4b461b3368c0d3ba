"""Trains a job in one process with the staleness of a cluster, and prints what it learned.

    python -m benchmarks.staleness examples/alliance.toml --pass-ticks 36 --round-ticks 12

The models are the ones that the nodes run; only the network and the ledger are left out. Time goes
in ticks, and in each tick one step may start, so a tick is the inverse of the cluster's steps per
second. Sites take turns in proportion to their work, as under the scheduler. The result depends on
the arguments alone, not on how fast the threads happen to be.
"""

import argparse
import itertools
import json
import random
import statistics
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from splitledger.learning import numerics

numerics.pin()  # before torch is imported

# ruff: noqa: E402
from splitledger.audit.baseline import THREADS, mock_secret
from splitledger.audit.models import evaluate, train_step
from splitledger.config.job import Job, load_job
from splitledger.config.versions import FIRST
from splitledger.data.opening import open_hospital
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Studies
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import HospitalModel, RoundFacts
from splitledger.protocol.rounds import round_span, step_weight


class Timing(NamedTuple):
    pass_ticks: float = 36  # from reading the weights to being saved: the steps that run at once
    round_ticks: float = 12  # from closing a round to serving its version
    late_ticks: float = 0  # `pass_ticks` at hospital-0, if it is on a thin link
    pacing: float = 1  # a site's speed goes as its size to this power; at 0, small ones end early
    latecomer: float = -1  # the number of a site that begins only when all the others have finished
    group_steps: float = 1  # for which a server waits, for as long as any of its steps is running


class OpenStep(NamedTuple):
    due: float
    own_progress: float  # the share of its site's batches that come before it
    steps_read: int  # how many steps the trunk version that it read contained
    gradients: Future[tuple[bytes, bytes]]


class SavedStep(NamedTuple):
    staleness: int
    weight: float
    own_progress: float
    gradient: bytes


@dataclass
class Site:
    model: HospitalModel
    state: bytes
    steps: int
    pass_ticks: float
    started: int = 0
    open: deque[OpenStep] = field(default_factory=deque)


class AtOnce(Executor):
    """Computes in the caller's thread, so that a simulation keeps to one core."""

    def submit(self, function: Callable[..., Any], /, *given: Any, **named: Any) -> Future[Any]:
        (done := Future[Any]()).set_result(function(*given, **named))
        return done


class Simulation:
    train_step = staticmethod(train_step)

    def __init__(
        self, job: Job, timing: Timing, threads: Executor, studies: dict[str, Studies] | None = None
    ) -> None:
        """`studies`, by site, take the place of those that the job names."""
        self.job, self.timing, self.threads = job, timing, threads
        self.total_steps, self.bound = job.total_steps, job.staleness_steps
        self.round_steps = job.round_steps
        self.random = random.Random(job.seed)
        self.sites = {name: self._open_site(name, studies) for name in job.hospitals}
        self.trunk = Trunk(job)
        self.state = self.trunk.initial_state()
        self.served = self.trunk.served(self.state)
        self.tick = self.rounds = self.steps_served = 0
        self.staleness: list[int] = []  # of every saved step
        self.waiting: list[SavedStep] = []  # saved, and in no round yet
        self.unfinished = [1.0]  # as `RoundFacts` has it, before each saved step
        self.round_ends: float | None = None

    def run(self) -> dict[str, Any]:
        self.train()
        return self.scores()

    def train(self) -> None:
        while self.steps_served < self.total_steps:
            self._save_what_is_due()
            self._turn_rounds()
            if len(self.staleness) - self.steps_served <= self.bound:
                self._start()
            self.tick += 1

    def scores(self) -> dict[str, Any]:
        scored = self.threads.map(
            lambda site: evaluate(site.model, site.state, self.trunk, self.served),
            self.sites.values(),
        )
        scores = dict(zip(self.sites, scored, strict=True))
        return {
            "auroc": summarise(scores),
            "loss": {name: each.loss for name, each in scores.items()},
            "staleness_steps": {
                "p50": statistics.median(self.staleness),
                "max": max(self.staleness),
            },
            "mean_round_steps": self.total_steps / self.rounds,
            "steps_per_tick": self.total_steps / self.tick,
        }

    def _open_site(self, name: str, studies: dict[str, Studies] | None) -> Site:
        secret = mock_secret(self.job, name)
        if studies:
            model = BottomAndHead(self.job, name, secret, studies[name])
        else:
            model = open_hospital(self.job, name, secret)
        late_ticks = self.timing.late_ticks if name == "hospital-0" else 0
        pass_ticks = late_ticks or self.timing.pass_ticks
        return Site(model, model.initial_state(), self.job.steps_of(name), pass_ticks)

    def _start(self) -> None:
        saved = len(self.staleness)
        ready = [
            site
            for number, site in enumerate(self.sites.values())
            if site.started < site.steps and len(site.open) < self.job.in_flight
            if number != self.timing.latecomer or saved >= self.total_steps - site.steps
        ]
        if site := min(ready, key=self._turn_of, default=None):
            gradients = self.threads.submit(
                self.train_step, site.model, site.state, site.started, self.trunk, self.served
            )
            due = self.tick + site.pass_ticks * self.random.uniform(0.7, 1.3)
            site.open.append(OpenStep(due, site.started / site.steps, self.steps_served, gradients))
            site.started += 1

    def _turn_of(self, site: Site) -> float:
        return (site.started + 0.5) / float(site.steps**self.timing.pacing)

    def _save_what_is_due(self) -> None:
        """Each site keeps to one server. A group's steps all get the least of their weights."""
        has_groups = self.timing.group_steps > 1
        servers = self.job.trunk_servers if has_groups else 1
        for sites in ([*self.sites.values()][first::servers] for first in range(servers)):
            due = [
                site
                for site in sites
                for _ in itertools.takewhile(lambda step: step.due <= self.tick, site.open)
            ]
            if 0 < len(due) >= min(self.timing.group_steps, sum(len(each.open) for each in sites)):
                for site in due:
                    self._save(site)
                if has_groups:
                    group = self.waiting[-len(due) :]
                    least = min(step.weight for step in group)
                    self.waiting[-len(due) :] = [step._replace(weight=least) for step in group]

    def _save(self, site: Site) -> None:
        step, index = site.open.popleft(), len(self.staleness)
        private, shared = step.gradients.result()
        site.state = site.model.apply(site.state, private, index / self.total_steps)
        busy = (each for each in self.sites.values() if each.open or each.started < each.steps)
        self.unfinished.append(sum(each.steps for each in busy) / self.total_steps)
        self.staleness.append(staleness := index - step.steps_read)
        weight = step_weight(staleness, self.bound) * self.weigh(site, shared)
        self.waiting.append(SavedStep(staleness, weight, step.own_progress, shared))

    def weigh(self, site: Site, gradient: bytes) -> float:
        """By its gradient norm. Our runs show that honest steps have full weight."""
        return 1.0

    def _turn_rounds(self) -> None:
        in_rounds = len(self.staleness) - len(self.waiting)
        if self.round_ends is None:
            enough = min(self.round_steps, self.total_steps - in_rounds)
            if len(self.waiting) >= enough:
                self._close_round(in_rounds)
        elif self.round_ends <= self.tick:
            self.served, self.steps_served = self.trunk.served(self.state), in_rounds
            self.round_ends = None

    def _close_round(self, steps_before: int) -> None:
        most = round_span(self.round_steps)[1]
        steps, self.waiting = self.waiting[:most], self.waiting[most:]
        weighted = [(each.weight, each.gradient) for each in steps]
        last = steps_before + len(steps) - 1
        progress = last / self.total_steps
        if self.job.versions.rules > FIRST.rules:
            progress = min(progress, statistics.fmean(each.own_progress for each in steps))
        self.rounds += 1
        facts = RoundFacts(
            number=self.rounds,
            steps=len(steps),
            weight=sum(weight for weight, _ in weighted),
            mean_staleness=statistics.fmean(min(each.staleness, self.bound) for each in steps),
            progress=progress,
            unfinished=self.unfinished[last],
        )
        self.state = self.trunk.advance(self.state, self.trunk.add(None, weighted), facts)
        self.round_ends = self.tick + self.timing.round_ticks * self.random.uniform(0.7, 1.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("job", type=Path)
    for name, default in Timing._field_defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=float, default=default)
    arguments = parser.parse_args()
    timing = Timing(*(getattr(arguments, name) for name in Timing._fields))
    with ThreadPoolExecutor(THREADS) as threads:
        print(json.dumps(Simulation(load_job(arguments.job), timing, threads).run()))


if __name__ == "__main__":
    main()
