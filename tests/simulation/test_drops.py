"""A hospital that deletes dropped patients' files when it may loses nothing. See `drops.py`."""

import collections
import math

import pytest

from splitledger.data import patient_search
from splitledger.hospital import dropping, node
from splitledger.hospital.node import Hospital
from splitledger.hospital.store import Store
from tests.simulation.run import DROP_SEEDS, simulate


def test_seeds_with_drops_keep_the_promises() -> None:
    results = list(map(simulate, DROP_SEEDS[:15]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    seen = sum((result.seen for result in results), collections.Counter[str]())
    wanted = ["servers restored beside drops", "beside drops: put_away", "history pruned"]
    wanted += ["beside drops: correct_an_id", "dropped patient's files deleted"]
    assert [words for words in wanted if not any(words in each for each in seen)] == []


def studies_are_known_only_by_their_first_ids(patch) -> None:
    patch.setattr(patient_search._Search, "studies", lambda *_: [])


def a_rewind_voids_what_a_drop_has_kept(patch) -> None:
    patch.setattr(dropping, "unconfirmed", lambda *_: None)


def a_checkpoint_of_the_lost_time_is_believed(patch) -> None:
    patch.setattr(dropping, "_rewinds_of", lambda *_: 0)


def any_checkpoint_with_every_step_is_kept(patch) -> None:
    def facts(store: Store) -> float:
        return math.inf if store.checkpointed_steps == store.state.applied else 0

    patch.setattr(Store, "checkpointed_facts", property(facts, lambda *_: None), raising=False)


def a_failed_job_keeps_no_checkpoint(patch) -> None:
    async def rebuild(self: Hospital, true=Hospital.rebuild) -> None:
        self._take_drop = None
        await true(self)

    patch.setattr(Hospital, "rebuild", rebuild)


def steps_after_the_snapshot_of_a_backup_are_forgotten(patch) -> None:
    async def keep_nothing(*_) -> None:
        pass

    patch.setattr(node, "keep_end_of_pause", keep_nothing)


def a_merged_study_counts_as_dropped_since_its_patient_was(patch) -> None:
    def at(self: dropping.Taking, tally: bytes, true=dropping.Taking.at):
        with pytest.MonkeyPatch.context() as forgetting:
            forgetting.setattr(dropping.drops.Replaced, "patients", frozenset())
            return true(self, tally)

    patch.setattr(dropping.Taking, "at", at)


@pytest.mark.parametrize(
    "plant",
    [
        studies_are_known_only_by_their_first_ids,
        a_rewind_voids_what_a_drop_has_kept,
        a_checkpoint_of_the_lost_time_is_believed,
        any_checkpoint_with_every_step_is_kept,
        a_failed_job_keeps_no_checkpoint,
        steps_after_the_snapshot_of_a_backup_are_forgotten,
        a_merged_study_counts_as_dropped_since_its_patient_was,
    ],
    ids=lambda plant: plant.__name__,
)
def test_the_simulation_catches_a_bug_of_drops(plant, monkeypatch) -> None:
    plant(monkeypatch)
    for seed in DROP_SEEDS[:100]:
        if failure := simulate(seed).failure:
            monkeypatch.undo()
            assert simulate(seed).failure is None, "the seed fails without the bug too"
            return print(f"seed {seed}: {failure.splitlines()[0]}")
    pytest.fail("the bug went unnoticed")
