"""The usual seeds and the usual oracle, but the servers' job has the wrong numbers of studies."""

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.state import State
from tests.simulation.replay import Replay
from tests.simulation.run import simulate

SEEDS = [seed for seed in range(30) if seed % 10 < 5]


def estimated(job: Job) -> Job:
    """By turns too few and too many."""
    guesses = (3 * count + 40 if n % 2 else count // 3 + 1 for n, count in enumerate(job.studies))
    return replace(job, studies=tuple(guesses))


def steps_left(replay: Replay) -> int:
    """A hospital that has never joined counts for what the job estimates."""
    plan = estimated(replay.job)
    return sum(
        len(site.untrained) if site.cursor[0] else plan.steps_of(name)
        for name, site in replay.sites.items()
        if name not in replay.retired
    )


def test_hospitals_that_count_for_themselves_keep_every_promise(monkeypatch) -> None:
    initial = State.initial
    monkeypatch.setattr(State, "initial", lambda job, run: initial(estimated(job), run))
    monkeypatch.setattr(Replay, "_steps_left", steps_left)
    assert {seed: failure for seed in SEEDS if (failure := simulate(seed).failure)} == {}
