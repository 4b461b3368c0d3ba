"""Who may begin which conversation with a trunk server."""

import pytest

from splitledger.protocol.entries import Add, Drain, Mark, Order, Pause, Retire, Stop, StopWaiting
from splitledger.protocol.messages import Fetch, Message, Probe, Store
from splitledger.protocol.rights import may_open, may_propose
from splitledger.protocol.steps import Blob
from tests.protocol.scripts import DIGEST, step

CALLERS = ["hospital-0", "trunk-0", "ledger-0", "operator"]
GRADIENT, SUM = Blob.gradient(step(0).id, DIGEST), Blob("sum", "1", DIGEST)


@pytest.mark.parametrize(
    ("opening", "callers"),
    [
        (Probe(0), CALLERS),
        (Fetch(SUM), ["trunk-0", "operator"]),
        (Fetch(GRADIENT), ["trunk-0"]),
        (Store(GRADIENT), ["trunk-0"]),
        (Store(Blob("sum", "one", DIGEST)), []),
    ],
)
def test_who_may_open(opening: Message, callers: list[str]) -> None:
    assert [name for name in CALLERS if may_open(name, opening)] == callers


@pytest.mark.parametrize(
    ("order", "callers"),
    [
        (Mark(0), ["operator"]),
        (Retire("trunk-1"), ["operator"]),
        (Add("trunk-2", "host:1"), ["operator"]),
        (Drain("trunk-1", 0), ["operator"]),
        (Retire("hospital-1"), ["trunk-0", "operator"]),
        (Stop(), ["trunk-0", "operator"]),
        (StopWaiting(), ["operator"]),
    ],
)
def test_who_may_give_an_order(order: Order, callers: list[str]) -> None:
    assert [name for name in CALLERS if may_propose(name, order)] == callers


def test_a_servers_own_serve_may_change_the_servers_and_take_a_snapshot_and_no_more() -> None:
    orders = Retire("trunk-1"), Add("trunk-2", "host:1"), Mark(0), Drain("trunk-1", 0), Pause(0)
    allowed = [may_propose("trunk-0", order, is_own_serve=True) for order in orders]
    assert allowed == [True, True, True, False, False]


def test_a_servers_own_serve_may_end_the_wait_for_scores() -> None:
    assert may_propose("trunk-0", StopWaiting(), is_own_serve=True)
