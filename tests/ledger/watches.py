"""What a server's second watch costs the ledger: `python -m tests.ledger.watches SERVERS RATE`.

Each server follows the log for its job, and again for its `serve`, at once or in batches.
"""

import asyncio
import contextlib
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil

from splitledger.ledger.client import EtcdLedger
from splitledger.protocol.ports import LedgerUnavailableError
from splitledger.system.concurrency import stop
from tests.ledger.measure import load
from tests.ledger.rig import MEMBERS, running_rig

SECONDS, TURNS = 4, 3


async def follow(ledger: EtcdLedger) -> None:
    position = await ledger.end()
    while True:
        with contextlib.suppress(LedgerUnavailableError):
            async for entries in ledger.follow(position):
                position += len(entries)


async def main(folder: Path, servers: int, per_s: int) -> None:
    async with running_rig(folder) as rig:
        etcds = [psutil.Process(each.pid).children()[0] for each in rig.processes.values()]

        def spent_s() -> tuple[float, float]:
            return sum(sum(each.cpu_times()[:2]) for each in etcds), time.process_time()

        for server in rig.servers:
            await server.stop()
        for way in ["no second watch", "at once", "in batches"] * TURNS:
            kinds = [False, *[way == "in batches"] * (way != "no second watch")]
            readers = [
                rig.client(members=[MEMBERS[number % len(MEMBERS)]], reads_in_batches=kind)
                for number in range(servers)
                for kind in kinds
            ]
            following = [asyncio.create_task(follow(each)) for each in readers]
            await load(rig, 3 * per_s // 2, per_s)
            before = spent_s()
            took_s = await load(rig, count := SECONDS * per_s, per_s)
            etcd, own = (1000 * (b - a) / count for a, b in zip(before, spent_s(), strict=True))
            median_ms = 1000 * statistics.median(took_s)
            print(f"{way}: {median_ms:.1f} ms; CPU ms: etcd {etcd:.1f}, readers {own:.1f}")
            await stop(*following)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch), *map(int, sys.argv[1:])))
