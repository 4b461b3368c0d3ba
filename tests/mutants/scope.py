"""Which code is mutated, and which tests are to notice, the quickest first.

Tests on real clusters are too slow to run for each mutant. The journal lists what that leaves out.
"""

from typing import NamedTuple

SEEDS = "tests/mutants/seeds.py"  # of use only for code that the simulator runs
RULES = ["tests/protocol", "tests/trunk/test_log_guards.py", SEEDS]
SERVER = [
    "tests/trunk",
    "tests/protocol/test_machines_counted.py",
    "tests/protocol/test_zones_counted.py",
    "tests/contracts/test_passing_errors.py",
    "tests/simulation/test_callers.py",
    SEEDS,
]
BLOBS = [*(f"tests/contracts/test_{it}.py" for it in ("stores", "passing_errors")), SEEDS]
HOSPITAL = [
    "tests/hospital",
    *(f"tests/contracts/test_{it}.py" for it in ("hospital_store", "history_file")),
    SEEDS,
]
MIRROR = ["tests/contracts/test_mirror.py"]
QUEUE = ["tests/protocol/test_queue.py"]
CUT = [
    "tests/learning/test_sizes_of_messages.py",
    "tests/learning/test_wire.py",
    "tests/learning/test_sparse.py::test_a_false_bitmap_does_not_leave_a_hospital",
]


class Scope(NamedTuple):
    tests: list[str]
    only: tuple[str, ...] = ()  # the functions that bear on safety, if the others do not


SCOPES = {
    "protocol/accounts.py": Scope(RULES),
    "protocol/alliance.py": Scope(QUEUE),
    "protocol/generations.py": Scope(["tests/protocol", "tests/ledger/test_rules.py", *SERVER]),
    "protocol/lease.py": Scope(RULES),
    "protocol/machines.py": Scope(["tests/protocol", "tests/ledger/test_rules.py", *SERVER]),
    "protocol/models.py": Scope(CUT, only=("bitmap_bytes", "gradient_bytes", "may_weigh", "split")),
    "protocol/notices.py": Scope(
        QUEUE, only=("signed", "warranted", "author_of", "holder_of", "ends_turn")
    ),
    "protocol/queue.py": Scope(QUEUE),
    "protocol/rights.py": Scope(RULES),
    "protocol/roster.py": Scope(RULES),
    "protocol/screening.py": Scope(RULES),
    "protocol/signatures.py": Scope(RULES),
    "protocol/snapshots.py": Scope(RULES),
    "protocol/state.py": Scope(RULES),
    "ledger/client.py": Scope(
        ["tests/ledger/test_following.py", "tests/contracts/test_ledger.py"], only=("follow",)
    ),
    "ledger/member/copies.py": Scope(
        [f"tests/ledger/test_{it}.py" for it in ("copies", "checkpoints")]
    ),
    "ledger/member/disk.py": Scope([f"tests/ledger/test_{it}.py" for it in ("copies", "rules")]),
    "ledger/member/member_ids.py": Scope(["tests/ledger/test_member_ids.py", SEEDS]),
    "ledger/member/rules.py": Scope(["tests/ledger/test_rules.py", SEEDS]),
    "operations/recovery.py": Scope(["tests/ledger/test_recovery_rules.py"]),
    "jobs/consent.py": Scope(["tests/installation/test_consent.py"]),
    "trunk/aggregation/pruning.py": Scope(SERVER),
    "trunk/aggregation/rounds.py": Scope(SERVER, only=("_close_from", "_close")),
    "trunk/aggregation/snapshots.py": Scope(SERVER),
    "trunk/aggregation/sums.py": Scope(SERVER, only=("total", "_add_up", "_read", "_fetch")),
    "trunk/aggregation/versions.py": Scope(
        SERVER,
        only=("_until_offered", "_checkable", "served_at", "_make_served", "_unless_pruned"),
    ),
    "trunk/aggregation/states.py": Scope(
        SERVER,
        only=(
            *("at", "_latest_at", "_bring_latest_to", "_nearest_at_hand", "_nearest"),
            *("_remake", "_checked"),
        ),
    ),
    "trunk/log/archive.py": Scope(SERVER),
    "trunk/log/feeds.py": Scope(SERVER),
    "trunk/log/reader.py": Scope(SERVER),
    "trunk/coordination/attachment.py": Scope(SERVER, only=("_compare_logs",)),
    "trunk/coordination/coordinator.py": Scope(SERVER, only=("_hear",)),
    "trunk/membership/lifecycle.py": Scope(SERVER),
    "trunk/membership/peers.py": Scope(
        SERVER, only=("keepers", "archived_on", "kept_by_others", "_copied_through", "durable_on")
    ),
    "trunk/passes/proposals.py": Scope(SERVER),
    "trunk/replicas/placement.py": Scope(SERVER),
    "trunk/replicas/repair.py": Scope(SERVER),
    "storage/blobs.py": Scope(BLOBS),
    "storage/files.py": Scope(BLOBS, only=("write_durably",)),
    "system/whole_files.py": Scope(BLOBS, only=("sync_folder", "make_folder")),
    "storage/mirror.py": Scope(MIRROR),
    "hospital/copies.py": Scope(["tests/hospital", *MIRROR]),
    "hospital/egress.py": Scope(["tests/boundary/test_outlet.py"]),
    "hospital/history.py": Scope(HOSPITAL),
    "hospital/mirror.py": Scope(
        ["tests/hospital", *MIRROR, "tests/simulation/test_snapshot_losses.py", SEEDS]
    ),
    "hospital/state.py": Scope(HOSPITAL),
    "hospital/store.py": Scope(HOSPITAL),
    "learning/wire.py": Scope(CUT),
}
