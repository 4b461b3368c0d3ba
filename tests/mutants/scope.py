"""Which code is mutated, and which tests are to notice, the quickest first."""

from typing import NamedTuple

RULES = ["tests/protocol"]
LEDGER = ["tests/ledger"]
SERVER = [
    "tests/trunk",
    "tests/contracts/test_passing_errors.py",
    "tests/simulation/test_callers.py",
]
BLOBS = [f"tests/contracts/test_{name}.py" for name in ("stores", "passing_errors")]
HOSPITAL = [
    "tests/hospital",
    *(f"tests/contracts/test_{it}.py" for it in ("hospital_store", "history_file")),
]


class Scope(NamedTuple):
    tests: list[str]
    only: tuple[str, ...] = ()  # the functions that bear on safety, if the others do not


SCOPES = {
    "protocol/accounts.py": Scope(RULES),
    "protocol/generations.py": Scope(["tests/trunk", "tests/ledger/test_rules.py"]),
    "protocol/lease.py": Scope(RULES),
    "protocol/machines.py": Scope([*RULES, *SERVER]),
    "protocol/rights.py": Scope(RULES),
    "protocol/roster.py": Scope(RULES),
    "protocol/signatures.py": Scope(RULES),
    "protocol/snapshots.py": Scope(RULES),
    "protocol/state.py": Scope(RULES),
    "ledger/client.py": Scope(["tests/contracts/test_ledger.py"], only=("follow",)),
    "ledger/member/rules.py": Scope(["tests/ledger/test_rules.py"]),
    "ledger/member/member_ids.py": Scope(LEDGER),
    "operations/recovery.py": Scope(LEDGER),
    "trunk/aggregation/rounds.py": Scope(SERVER, only=("run", "_close_from", "_close")),
    "trunk/aggregation/snapshots.py": Scope(SERVER),
    "trunk/aggregation/sums.py": Scope(SERVER, only=("total", "_add_up", "_read", "_fetch")),
    "trunk/aggregation/versions.py": Scope(
        SERVER, only=("_until_offered", "_checkable", "served_at", "state_at", "_remake")
    ),
    "trunk/log/archive.py": Scope(SERVER),
    "trunk/log/feeds.py": Scope(SERVER),
    "trunk/log/reader.py": Scope(SERVER),
    "trunk/coordination/attachment.py": Scope(SERVER, only=("_compare_logs",)),
    "trunk/coordination/coordinator.py": Scope(SERVER, only=("_hear",)),
    "trunk/membership/lifecycle.py": Scope(SERVER),
    "trunk/membership/peers.py": Scope(
        SERVER, only=("keepers", "archived_on", "kept_by_others", "durable_on")
    ),
    "trunk/passes/proposals.py": Scope(SERVER),
    "trunk/replicas/placement.py": Scope(SERVER),
    "trunk/replicas/repair.py": Scope(SERVER),
    "storage/blobs.py": Scope(BLOBS),
    "storage/files.py": Scope(BLOBS, only=("write_durably", "sync_folder", "make_folder")),
    "hospital/history.py": Scope(HOSPITAL),
    "hospital/state.py": Scope(HOSPITAL),
    "hospital/store.py": Scope(HOSPITAL),
}
