"""The next batch is read before its step begins, and a step never depends on that."""

import threading

import pytest

from splitledger.config.job import Job
from splitledger.data.opening import open_hospital
from splitledger.learning import reading_ahead
from splitledger.learning.reading_ahead import ReadingAhead


def reader(batches: int = 9, later=lambda work: work(), failing=()):
    read = []

    def reading(batch: int) -> str:
        read.append(batch)
        if read.count(batch) <= failing.count(batch):
            raise OSError("the share is away")
        return f"batch {batch}"

    ahead = ReadingAhead(reading, batches)
    ahead.later = later
    return ahead, read


def take(ahead: ReadingAhead, *batches: int) -> None:
    for batch in batches:
        assert ahead.take(batch) == f"batch {batch}"
        ahead.read_the_next()


def test_each_batch_is_read_once_and_none_beyond_the_last() -> None:
    ahead, read = reader(batches=3)
    take(ahead, 0)
    assert read == [0, 1]
    take(ahead, 1, 2)
    assert read == [0, 1, 2]


def test_a_refused_or_a_later_batch_is_read_for_itself() -> None:
    ahead, read = reader()
    take(ahead, 0, 1, 0, 2, 7)
    assert read == [0, 1, 2, 0, 3, 7, 8]


def test_a_step_does_not_wait_for_a_thread_that_has_not_begun() -> None:
    queued = []
    ahead, read = reader(later=queued.append)
    take(ahead, 0, 1)
    queued[0]()
    assert read == [0, 1]


def test_a_step_waits_for_a_batch_that_is_being_read() -> None:
    began, may_end, read = threading.Event(), threading.Event(), []

    def slowly(batch: int) -> str:
        read.append(batch)
        began.set()
        return may_end.wait() and f"batch {batch}"

    ahead = ReadingAhead(slowly, 1)
    ahead.later = lambda work: threading.Thread(target=work).start()
    ahead.read_the_next()
    began.wait()
    threading.Timer(0.05, may_end.set).start()
    take(ahead, 0)
    assert read == [0]


def test_only_the_steps_own_reading_can_fail_it() -> None:
    ahead, _ = reader(failing=(1, 2, 2))
    take(ahead, 0, 1)
    with pytest.raises(OSError, match="away"):
        ahead.take(2)


def test_a_batch_is_read_again_after_a_pause(monkeypatch) -> None:
    monkeypatch.setattr(reading_ahead, "KEPT_S", 0)
    ahead, read = reader(batches=2)
    take(ahead, 0, 1)
    assert read == [0, 1, 1]


def test_a_step_has_the_same_activations() -> None:
    job = Job(studies=(5,), batch_size=2, epochs=2)
    plain, ahead = (open_hospital(job, job.hospitals[0], bytes(32)) for _ in range(2))
    ahead.reading.later, state = lambda work: work(), plain.initial_state()
    for batch in range(6):
        assert ahead.begin(state, batch).activations == plain.begin(state, batch).activations
