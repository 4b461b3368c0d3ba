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
from tests.protocol.scripts import DIGEST, JOB, A, land, save, step
from tests.signing import honest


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
                    Waive(A, 2 * number),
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
