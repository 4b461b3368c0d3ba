"""Nothing is pruned under a hospital that rebuilds its weights, though it has yet to join."""

from splitledger.protocol.entries import TRUNK, Join, Prune, Waive
from splitledger.protocol.screening import could_count
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from tests.protocol.scripts import DIGEST, A
from tests.signing import honest
from tests.trunk.lone import JOB, OPENING, encoded

WITHDRAWAL = Waive(A, 50, incarnation=0)


def test_a_withdrawal_holds_pruning_up_until_the_hospital_waives_again() -> None:
    def reads(*entries) -> None:
        for entry in encoded(*entries):
            state.read(entry)

    state = State.initial(JOB, "run")
    reads(*OPENING)
    assert not could_count(state, A, honest(WITHDRAWAL))  # it has waived nothing
    state.snapshots.append(Snapshot(9, False, 64, [], {TRUNK: DIGEST, A: DIGEST}, oldest_read=64))
    state.accounts[A].batches.add(0)
    reads(Waive(A, 1, 1))
    assert could_count(state, A, honest(WITHDRAWAL))
    reads(WITHDRAWAL, Prune(0))
    assert (state.pruned, state.oldest_needed()) == (0, {A: 0})
    reads(Join(A, 2, DIGEST, (), has_mirror=True), Waive(A, 1, 1, 2))
    reads(WITHDRAWAL, Prune(0))  # a late copy does nothing
    assert (state.pruned, state.oldest_needed()) == (64, {})
