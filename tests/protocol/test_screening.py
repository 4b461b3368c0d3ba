"""Which of a hospital's entries a server passes on to the ledger."""

import copy
import random

from splitledger.protocol.entries import (
    Begin,
    Evaluation,
    Join,
    Mark,
    Part,
    Refuse,
    Retire,
    Score,
    Waive,
)
from splitledger.protocol.screening import could_count
from splitledger.protocol.state import State
from tests.protocol import test_epochs
from tests.protocol.scripts import DIGEST, JOB, A, land, save, step
from tests.signing import honest, signer_of


def test_exactly_those_entries_are_passed_on_that_change_something() -> None:
    chance, seen = random.Random(0), set()
    for _ in range(40):
        land(state := State.initial(JOB, "run"), Begin("job", "numerics"))
        for turn in range(30):
            account, number = state.accounts[A], chance.randrange(3)
            next_step = step(account.sequence, account.batches.saved, A, account.incarnation)
            saved = save(next_step, private_version=account.batches.saved)
            land(state, chance.choice([saved, Mark(number), *[Retire(A)] * (turn > 25)]))
            entry = chance.choice(
                [
                    Join(A, number, DIGEST, ()),
                    Refuse(step(number), "no-room"),
                    Part(number, A, chance.randrange(3), DIGEST),
                    Score(A, 1, number),
                    Evaluation(A, number, ()),
                    Waive(A, 2 * number, chance.choice([None, number]), chance.randrange(3)),
                ]
            )
            before = copy.deepcopy(state)
            land(state, entry)
            has_counted = (before.accounts, before.snapshots) != (state.accounts, state.snapshots)
            assert not could_count(before, A, entry)  # as it is not signed
            if A not in state.retired:
                assert could_count(before, A, honest(entry)) == has_counted, entry
                seen.add((type(entry), has_counted))
            else:
                assert not could_count(before, A, honest(entry))
    assert len(seen) == 12


def test_a_score_is_passed_on_again_once_its_epoch_has_a_snapshot_that_lacks_it() -> None:
    state, score = test_epochs.begun(), honest(Score(A, 1, 500))
    land(state, score, Mark(0))
    assert not could_count(state, A, score)
    test_epochs.train(state, 4)
    assert could_count(state, A, score)
    land(state, score)
    assert not could_count(state, A, score)
    land(state, of_no_epoch := honest(Score(test_epochs.B, 0, 500)))
    assert not could_count(state, test_epochs.B, of_no_epoch)


def test_no_order_and_no_first_join_without_a_voucher_is_passed_on() -> None:
    land(state := State.initial(JOB, "run"), Begin("job", "numerics"))
    assert not could_count(state, A, Mark(0))
    assert not could_count(state, A, signer_of(A).signed(Join(A, 1, DIGEST, ())))


def test_a_later_join_needs_no_voucher(state: State) -> None:
    assert could_count(state, A, signer_of(A).signed(Join(A, 2, DIGEST, ())))
