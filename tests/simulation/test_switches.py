"""The seeds of `switches.py` pass, reach every rare case, and catch a wrong rule."""

import pytest

from splitledger.identity import switch_order
from splitledger.jobs.switching import switcher
from splitledger.protocol import switching
from splitledger.protocol.release import Release
from tests.simulation.run import SWITCH_SEEDS, simulate

SEEDS = SWITCH_SEEDS[:40]


def test_nodes_switch_by_order_whatever_fails() -> None:
    results = list(map(simulate, SEEDS))
    assert not [(each.seed, each.failure) for each in results if each.failure]
    assert {what for each in results for what in each.seen} == {
        "a full disk holds a switch up",
        "a node switches to a later patch than ordered",
        "a node that has switched is restored",
        "an order is given twice",
        "an order is given while a node is down",
        "an order is refused",
        "an order is told across wires",
    }


@pytest.mark.parametrize(
    ("module", "name", "bug", "caught"),
    [
        (switching, "objection", lambda *_: "", "order"),
        (switcher, "choice", lambda _, __, ready: max(ready, default=None), "order"),
        (switcher, "ready_in", lambda of, _: {v.release: at for at, v in of.items()}, "programs"),
        (switch_order, "verified", lambda *_: Release(99, 9, 0, 0), "progress"),
        (switching, "serves", lambda program, order: program == order, "progress"),
    ],
)
def test_a_wrong_rule_is_caught(monkeypatch, module, name, bug, caught) -> None:
    monkeypatch.setattr(module, name, bug)
    failures = (simulate(seed).failure or "" for seed in SEEDS)
    assert any(each.startswith(caught) for each in failures)
