"""Times the ledger's writes, and its pause after each fault: `python -m tests.ledger.measure`."""

import asyncio
import contextlib
import secrets
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from splitledger.ledger.member.process import LONGEST_RAFT_LOG
from splitledger.protocol.ports import LedgerUnavailableError
from splitledger.system.concurrency import now_s
from tests.ledger.rig import MEMBERS, A, B, Rig, running_rig, until
from tests.ledger.test_client import append, trim

APPENDS_PER_S = 100  # about what the main job makes
ENTRY_BYTES = 200


async def load(rig: Rig, count: int, per_s: int = APPENDS_PER_S) -> list[float]:
    """Appends at a steady rate, from every server in turn. Returns each append's time."""

    async def timed(index: int) -> float:
        since_s = now_s()
        with contextlib.suppress(LedgerUnavailableError):
            await rig.servers[index % len(rig.servers)].ledger.append(bytes(ENTRY_BYTES))
        return now_s() - since_s

    appends, since_s = [], now_s()
    for index in range(count):
        await asyncio.sleep(since_s + index / per_s - now_s())
        appends.append(asyncio.create_task(timed(index)))
    return await asyncio.gather(*appends)


def etcd_cpu_s(rig: Rig) -> float:
    children = [psutil.Process(member.pid).children()[0] for member in rig.processes.values()]
    return sum(sum(child.cpu_times()[:2]) for child in children)


async def steady(rig: Rig, seconds: int, per_s: int) -> None:
    ours_s, theirs_s = time.process_time(), etcd_cpu_s(rig)
    cuts = statistics.quantiles(await load(rig, seconds * per_s, per_s), n=100)
    ours_s, theirs_s = time.process_time() - ours_s, etcd_cpu_s(rig) - theirs_s
    print(f"{per_s}/s: median {cuts[49] * 1e3:.1f} ms, 99th percentile {cuts[98] * 1e3:.1f} ms")
    print(f"cores: {ours_s / seconds:.2f} in all clients, {theirs_s / seconds:.2f} in all etcds")


async def until_all_have_read(rig: Rig) -> float:
    since_s, entry = now_s(), secrets.token_bytes(8)
    after = min(len(server.log) for server in rig.servers)
    await rig.commit(entry)
    await until(lambda: all(entry in server.log[after:] for server in rig.servers))
    return now_s() - since_s


async def cost(rig: Rig, what: str, fault: Callable[[str], None], repeats: int = 5) -> None:
    """From a fault, which is given the leader's name, until every server has read a new entry."""
    costs = []
    for _ in range(repeats):
        await rig.until_repaired()
        writes = asyncio.create_task(load(rig, APPENDS_PER_S))
        await asyncio.sleep(0.5)
        fault(await rig.leader())
        costs.append(await until_all_have_read(rig))
        await writes
        rig.start(*set(MEMBERS) - set(rig.processes))
        rig.signal(signal.SIGCONT, *MEMBERS)
    print(f"{what}: median {statistics.median(costs):.1f} s, worst {max(costs):.1f} s")


async def with_a_long_raft_log(rig: Rig) -> None:
    """Just short of the length at which the cluster is renewed, and then beyond it."""

    async def fill(count: int) -> None:
        async def write() -> int:
            return max([await append(ledger, bytes(600)) for _ in range(count // 64)])

        await trim(ledger, max(await asyncio.gather(*(write() for _ in range(64)))) - 1000)

    ledger, bootstraps = rig.client(), rig.output(B).count("bootstrapping")
    for _ in range(19):
        await fill(LONGEST_RAFT_LOG // 20)
    rss_bytes = psutil.Process(rig.processes[B].pid).children()[0].memory_info().rss
    rig.kill(A)
    rig.start(A)
    since_s = now_s()
    await rig.until_voting(A)
    print(f"long log: voting again after {now_s() - since_s:.1f} s; {rss_bytes >> 20} MiB an etcd")
    await fill(LONGEST_RAFT_LOG // 25)
    longest_s = 0.0
    while rig.output(B).count("bootstrapping") == bootstraps or rig.waiting(B):
        since_s = now_s()
        await append(ledger, b"")
        longest_s = max(longest_s, now_s() - since_s)
    print(f"renewal: no append for {longest_s:.1f} s")


async def main(folder: Path) -> None:
    async with running_rig(folder, server_count=16) as rig:

        def restart(*names: str) -> None:
            rig.kill(*names)
            rig.start(*names)

        def another(leader: str) -> str:
            return next(name for name in MEMBERS if name != leader)

        await steady(rig, seconds=10, per_s=APPENDS_PER_S)
        await steady(rig, seconds=10, per_s=3 * APPENDS_PER_S)
        restart(A)
        since_s = now_s()
        await rig.until_voting(A)
        print(f"voting again after {now_s() - since_s:.1f} s, at {len(rig.servers[0].log)} entries")
        await cost(rig, "leader killed", rig.kill)
        await cost(rig, "leader paused", lambda leader: rig.signal(signal.SIGSTOP, leader))
        await cost(rig, "other paused", lambda leader: rig.signal(signal.SIGSTOP, another(leader)))
        await cost(rig, "two restarted", lambda leader: restart(leader, another(leader)))
        await cost(rig, "blackout", lambda _: restart(*MEMBERS))
        print(f"{len(rig.servers[0].log)} entries, none trimmed")
        await rig.assert_log()
        for server in rig.servers:
            await server.stop()
        await rig.until_repaired()
        await with_a_long_raft_log(rig)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch)))
