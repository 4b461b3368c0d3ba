"""What each kind of fault costs the healthy hospitals, at full size and under peak load."""

from pathlib import Path

import pytest

from tests.clusters import event, train

FOR_S = 6
# trunk-0 closes the rounds, and then each of the next in turn: the worst servers to lose.
# The leader's faults lie apart: until a killed member votes again, a second would make two down.
FAULTS = [
    ("kill", "hospital-0", 2),
    ("kill", "trunk-0", 5),
    ("kill", "leader", 5),
    ("pause", "hospital-1", 2),
    ("pause", "trunk-1", 5),
    ("pause", "leader", 5),
    ("isolate", "hospital-2", 2),
    ("isolate", "trunk-2", 5),
    ("isolate", "leader", 5),
]


@pytest.mark.drill
@pytest.mark.timeout(3600)
def test_what_faults_cost(tmp_path: Path) -> None:
    events = [event((n + 3) / 14, *fault[:2], FOR_S) for n, fault in enumerate(FAULTS)]
    size = f"studies = {[12_800] * 40}\ntrunk_servers = 16"
    run = train(tmp_path, size, event(1 / 14, "snapshot"), *events, event(12 / 14, "kill", "*", 1))
    snapshot, *times, blackout = (fired["time"] for fired in run.report["events"])
    hospitals = run.folder.job().hospitals

    usual_s = max(run.longest_gap_s(name, snapshot, times[0]) for name in hospitals)
    print(f"no fault: longest gap {usual_s:.1f} s")
    too_costly = []
    for fault, start, end in zip(FAULTS, times, [*times[1:], blackout], strict=True):
        gap_s = max(run.longest_gap_s(name, start, end) for name in hospitals[3:])
        print(f"{fault[0]} {fault[1]}: longest gap {gap_s:.1f} s")
        if gap_s > usual_s + fault[2]:
            too_costly.append(fault)

    resumed_s = min(run.first_new_save(name, blackout + 1) for name in hospitals) - (blackout + 1)
    print(f"blackout: a new step is saved {resumed_s:.1f} s after the processes are started")
    assert too_costly == []
    assert resumed_s <= 15
    run.assert_promises_kept()
