"""Times a ledger member's reading of its disk, during which a renewal or any bootstrap waits.

    python -m benchmarks.renewal

It writes logs as etcd would under the main job, and prints the processor time of `read_copy`: the
median and the range. Without a checkpoint, the whole log is decoded. With one, the log has grown
since the last check by the given number of entries.
"""

import random
import statistics
import tempfile
import time
from pathlib import Path

from splitledger.config.timing import CHECK_OWN_LOG_EVERY_S, TRIM_EVERY_S
from splitledger.ledger.member.copies import CHECKPOINT, check_log, read_copy
from splitledger.ledger.member.process import LONGEST_RAFT_LOG
from splitledger.trunk.log.reader import TRIM_ENTRIES
from tests.ledger.test_checkpoints import Log
from tests.ledger.test_copies import bootstrap, compaction, put

ENTRIES_PER_S = 190
ENTRY_BYTES = 600
SEGMENT_BYTES = 64_000_000
REPEATS = 3


def grow(log: Log, entries: int, chance: random.Random) -> None:
    while log.index < entries:
        if log.index % round(ENTRIES_PER_S * TRIM_EVERY_S) or log.index < 2 * TRIM_ENTRIES:
            log.add(put(chance.randbytes(ENTRY_BYTES)))
        else:
            log.add(compaction(log.index - TRIM_ENTRIES))
        if len(log.segments[-1]) >= SEGMENT_BYTES:
            log.cut()
    log.store(unused_bytes=SEGMENT_BYTES - len(log.segments[-1]))


def measure(folder: Path, entries: int) -> None:
    log, chance, checkpoints = Log(folder), random.Random(0), {"no checkpoint": b""}
    log.add(bootstrap())
    for behind in round(ENTRIES_PER_S * CHECK_OWN_LOG_EVERY_S), 1000, 0:
        grow(log, entries - behind, chance)
        check_log(folder)
        checkpoints[f"{behind:,} since the check"] = (folder / CHECKPOINT).read_bytes()
    times_s: dict[str, list[float]] = {name: [] for name in checkpoints}
    found = []
    for _ in range(REPEATS):
        for name, checkpoint in checkpoints.items():
            (folder / CHECKPOINT).write_bytes(checkpoint)
            began_s = time.process_time()
            found.append(read_copy(folder))
            times_s[name].append(time.process_time() - began_s)
    assert found[0] and all(each == found[0] for each in found)
    for name, each in times_s.items():
        print(
            f"{entries:,} entries, {name}: {statistics.median(each):.2f} s "
            f"({min(each):.2f} to {max(each):.2f}), {len(checkpoints[name]):,} bytes kept"
        )


if __name__ == "__main__":
    for length in LONGEST_RAFT_LOG // 10, LONGEST_RAFT_LOG:
        with tempfile.TemporaryDirectory() as scratch:
            measure(Path(scratch), length)
