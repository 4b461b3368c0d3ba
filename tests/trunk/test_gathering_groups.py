"""Which of a server's steps share a sum, and which go alone."""

import asyncio
from unittest import mock

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.protocol.entries import (
    GroupCommit,
    Refuse,
    SaveGroup,
    SealGroup,
    decode_entry,
    encode,
)
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import Submission
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import Blob, Step, digest
from splitledger.system.concurrency import now_s
from splitledger.trunk.passes.gathering import Member
from splitledger.trunk.passes.groups import GROWING_BYTES_S, Groups
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.watch import Watch
from tests.protocol.scripts import A, B, close, prepare, step
from tests.signing import honest, signer_of
from tests.simulation.model import Overflows, TrunkHashes
from tests.trunk.lone import T0, T1, Lone, alone, started

LEASE_S = 10


class Bench:
    """A server whose groups grow for a second, and whose replicas take a tenth of one."""

    def __init__(self, server: Lone, buffers: int = 9, most_stored: int = 100) -> None:
        async def run(function, *args):
            return function(*args)

        def hand_in(entry) -> None:
            self._tasks.append(asyncio.create_task(server.reader.propose(GroupCommit((entry,)))))

        self.server, self.revoked, self._tasks = server, b"", []
        self.load, self.has_one_home = 1.0, False
        self.storing_s, self.storing, self.most_storing = 0.1, 0, 0
        self.stored: list[tuple[Blob, tuple[bytes, ...]]] = []
        self.proposals = Proposals(server.archive, server.reader, hand_in, asyncio)
        self.groups = Groups(
            *(TrunkHashes(Overflows()), GROWING_BYTES_S, 4, 8, most_stored, server.archive),
            *(self.proposals, self, Watch(server.archive), mock.Mock(run=run)),
            *(lambda: True, lambda: self.load, lambda _: self.has_one_home, asyncio),
        )
        self.groups.limit_to(buffers * GROWING_BYTES_S)

    async def begin(self) -> "Bench":
        """Its first step goes alone, as nothing shows yet that others will follow."""
        await self.server.follows_the_ledger()
        await started(self.groups.run())
        await self.voted(step(0))
        await asyncio.sleep(0.2)
        assert self.server.state.saved == len(self.stored) == 1
        self.stored.clear()
        return self

    async def keep_gradient(self, blob, data, serials):
        assert digest(data) == blob.digest
        self.storing += 1
        self.most_storing = max(self.most_storing, self.storing)
        try:
            await asyncio.sleep(self.storing_s)
        finally:
            self.storing -= 1
        if self.revoked in serials:
            raise DeclinedError("not-durable")
        self.stored.append((blob, serials))
        return T0, T1

    async def computed(self, of: Step, lease_s: float = LEASE_S) -> Member:
        self.proposals.open(signer_of(of.id.hospital).signed(Submission(of, 0)))
        gradient = of.id.local_text.encode()
        blob = Blob.gradient(of.id, digest(gradient))
        lease = Lease(of, now_s() + lease_s)
        member = Member(lease, now_s() + lease_s / 2, blob, of.id.hospital.encode())
        await self.groups.keep(member, gradient)
        return member

    async def voted(self, *steps: Step, lease_s: float = LEASE_S) -> None:
        for each in steps:
            member = await self.computed(each, lease_s)
            self.groups.save(member, prepare(each, each.id.sequence // 2))

    def credits(self, pass_s: float) -> int:
        return self.groups.gathering.credits_within(20, pass_s, share=1)

    @property
    def proposed(self) -> list[list[Step]]:
        entries = map(decode_entry, self.server.ledger.entries)
        groups = (each for each in entries if isinstance(each, SaveGroup))
        return [[save.step for save in group.saves] for group in groups]


@alone
async def test_a_busy_server_stores_one_sum_for_a_full_group(server: Lone) -> None:
    bench, steps = await Bench(server).begin(), [step(1), step(0, hospital=B), step(2), step(3)]
    await bench.voted(*steps)
    await asyncio.sleep(0.3)
    assert bench.proposed == [steps] and server.state.saved == 5 and not bench.proposals.has_open
    assert [serials for _, serials in bench.stored] == [(A.encode(), B.encode())]


@alone
async def test_a_group_grows_only_while_its_server_is_busy(server: Lone) -> None:
    bench = await Bench(server).begin()
    await bench.voted(step(1), step(2))
    await asyncio.sleep(0.5)
    assert not bench.stored
    bench.load = 0
    await asyncio.sleep(0.3)
    assert server.state.saved == 3
    await asyncio.sleep(1)
    member = await bench.computed(step(3))
    assert member.shard, "with nothing to gain, it is stored ahead of its vote"


@alone
async def test_a_stalled_hospital_is_in_no_group_and_holds_nobody_up(server: Lone) -> None:
    bench = await Bench(server).begin()
    stalled = await bench.computed(step(0, hospital=B))
    await bench.voted(step(1, hospital=B), step(1), step(2))
    await asyncio.sleep(1.3)
    assert bench.proposed == [[step(1), step(2)]] and server.state.saved == 3
    await asyncio.sleep(LEASE_S / 2)
    assert stalled.shard and not stalled.gradient
    bench.groups.save(stalled, prepare(stalled.lease.step))
    await asyncio.sleep(2)
    assert server.state.saved == 5 and not bench.proposals.has_open


@alone
async def test_the_rest_of_a_void_group_is_added_up_again(server: Lone) -> None:
    bench, spoiler = await Bench(server).begin(), step(0, hospital=B)
    await bench.voted(step(1), spoiler, step(2), step(3))
    await asyncio.sleep(0.05)
    await server.reader.propose(honest(Refuse(spoiler, "server-lost")))
    await asyncio.sleep(1.5)
    assert bench.proposed[-1] == [step(1), step(2), step(3)] and server.state.saved == 4
    assert len(bench.stored) == 2 and not bench.proposals.has_open
    await bench.voted(step(4), step(5))
    assert (await bench.computed(step(1, 0, hospital=B))).shard, "the spoiler goes alone"


@alone
async def test_the_rest_shares_a_sum_again_even_late_in_its_leases(server: Lone) -> None:
    bench, spoiler = await Bench(server).begin(), step(0, hospital=B)
    bench.storing_s = 0.55 * LEASE_S
    await bench.voted(step(1), spoiler, step(2), step(3))
    await asyncio.sleep(0.05)
    bench.storing_s = 0.1
    await server.reader.propose(honest(Refuse(spoiler, "server-lost")))
    await asyncio.sleep(0.7 * LEASE_S)
    assert server.state.saved == 4 and len(bench.stored) == 2


@alone
async def test_a_group_is_void_if_its_first_lease_has_ended_when_it_lands(server: Lone) -> None:
    bench, append = await Bench(server).begin(), server.ledger.append

    async def late(proposal: bytes) -> int:
        await asyncio.sleep(LEASE_S - 0.6 if b"SaveGroup" in proposal else 0)
        return await append(proposal)

    server.ledger.append = late
    await bench.voted(step(1))
    await asyncio.sleep(0.9)
    await bench.voted(*(later := [step(0, hospital=B), step(1, hospital=B)]))
    await asyncio.sleep(LEASE_S + 2)
    [seal] = (each for each in map(decode_entry, server.ledger.entries) if type(each) is SealGroup)
    assert -900 < seal.lease_left_ms < 0, "though the later leases still ran"
    assert [each.save.step for each in server.state.unapplied] == [step(0), *later]


@alone
async def test_a_revoked_hospital_costs_the_others_no_step(server: Lone) -> None:
    bench = await Bench(server).begin()
    bench.revoked = B.encode()
    await bench.voted(step(1), step(0, hospital=B), step(2), step(3))
    await asyncio.sleep(2)
    assert (server.state.saved, server.state.refused, bench.proposed) == (4, 1, [])


@alone
async def test_a_step_goes_alone_if_there_is_no_buffer_beside_the_sums(server: Lone) -> None:
    bench = await Bench(server, buffers=3).begin()
    members = [await bench.computed(step(sequence)) for sequence in (1, 2, 3)]
    assert [bool(each.gradient) for each in members] == [True, True, False]


@alone
async def test_a_step_goes_alone_if_an_earlier_one_runs_at_another_server(server: Lone) -> None:
    bench = await Bench(server).begin()
    assert (await bench.computed(step(2))).shard


@alone
async def test_slow_disks_make_no_step_go_alone_and_hold_new_ones_back(server: Lone) -> None:
    bench, others = await Bench(server).begin(), [step(n, hospital=B) for n in range(2)]
    bench.storing_s = 0.6 * LEASE_S
    await bench.voted(*(first := [step(n) for n in (1, 2, 3, 4)]))
    await asyncio.sleep(0.1)
    await bench.voted(*others)
    assert bench.credits(pass_s=0) == 6, "as the next sum has two steps already"
    bench.storing_s = 1
    await asyncio.sleep(LEASE_S)
    assert bench.proposed == [first, others] and len(bench.stored) == 2
    assert (server.state.saved, bench.credits(pass_s=0)) == (7, 8)


@alone
async def test_steps_gather_behind_a_group_of_one_at_an_idle_server(server: Lone) -> None:
    bench = await Bench(server).begin()
    bench.storing_s = 2
    await bench.voted(step(1))
    bench.load = 0
    for each in (later := [step(0, hospital=B), step(1, hospital=B), step(2)]):
        await asyncio.sleep(0.3)
        await bench.voted(each)
    await asyncio.sleep(5)
    assert [{*each} for each in bench.proposed] == [{*later}] and len(bench.stored) == 2


@alone
async def test_steps_behind_a_slow_lone_one_do_not_go_alone_too(server: Lone) -> None:
    bench = await Bench(server).begin()
    await asyncio.sleep(2)
    bench.storing_s, first = 0.55 * LEASE_S, asyncio.create_task(bench.voted(step(1)))
    await asyncio.sleep(0.1)
    bench.storing_s = 0.1
    await bench.voted(*(later := [step(n) for n in (2, 3, 4)]))
    await first
    await asyncio.sleep(2)
    assert server.state.saved == 5 and bench.proposed[0][-2:] == later[1:]


@alone
async def test_a_step_waits_for_the_buffers_of_a_group_that_is_under_way(server: Lone) -> None:
    bench, steps = await Bench(server, buffers=3).begin(), [step(n) for n in (1, 2, 3, 4)]
    await bench.voted(*steps)
    await asyncio.sleep(1)
    assert bench.proposed == [steps[:2], steps[2:]] and len(bench.stored) == 2


@alone
async def test_a_step_of_a_hospital_that_has_just_moved_here_waits(server: Lone) -> None:
    bench = await Bench(server).begin()
    bench.has_one_home = True
    assert (await bench.computed(step(2))).gradient and not bench.stored


@alone
async def test_long_passes_keep_their_credits_beside_few_buffers(server: Lone) -> None:
    bench = await Bench(server, buffers=3).begin()
    assert [bench.credits(pass_s) for pass_s in (0.01, 10)] == [2, 20]


@alone
async def test_a_lease_that_ends_while_a_sum_is_stored_costs_only_its_step(server: Lone) -> None:
    bench, others = await Bench(server).begin(), [step(n) for n in (1, 2, 3)]
    bench.storing_s = 3
    await bench.voted(step(0, hospital=B), lease_s=2.5)
    await bench.voted(*others)
    await asyncio.sleep(LEASE_S)
    assert bench.proposed == [others] and len(bench.stored) == 1
    assert (server.state.saved, server.state.refused) == (4, 1)


@alone
async def test_a_step_with_too_little_of_its_lease_left_joins_no_group(server: Lone) -> None:
    bench = await Bench(server).begin()
    assert (await bench.computed(step(1), lease_s=0.2)).shard


@alone
async def test_only_a_few_large_gradients_are_stored_at_once(server: Lone) -> None:
    bench = await Bench(server, buffers=0).begin()
    steps = [step(n) for n in (1, 2, 3, 4)] + [step(n, hospital=B) for n in range(2)]
    await asyncio.gather(*map(bench.computed, steps))
    assert (len(bench.stored), bench.most_storing) == (6, 4)


@alone
async def test_nothing_is_stored_while_rounds_are_behind(server: Lone) -> None:
    bench = await Bench(server, most_stored=1).begin()
    await bench.voted(step(1), step(2))
    lone = asyncio.create_task(bench.computed(step(1, hospital=B)))
    await asyncio.sleep(0.6 * LEASE_S)
    assert bench.groups.are_rounds_behind and not bench.stored
    await server.reader.propose(close(1, 1))
    await asyncio.sleep(1)
    assert bench.proposed == [[step(1), step(2)]] and (await lone).shard


@alone
async def test_a_server_that_cannot_write_has_the_coordinator_propose_its_group(
    server: Lone,
) -> None:
    bench, append = await Bench(server).begin(), server.ledger.append

    async def lost(proposal: bytes) -> int:
        await asyncio.sleep(
            2 * LEASE_S if b"SaveGroup" in proposal or b"SealGroup" in proposal else 0
        )
        return await append(proposal)

    server.ledger.append, bench.proposals._relay = lost, lambda entry: append(encode(entry))
    await bench.voted(*(steps := [step(n) for n in (1, 2, 3, 4)]))
    await asyncio.sleep(1.5)
    assert bench.proposed == [steps] and server.state.saved == 5 and not bench.proposals.has_open


@alone
async def test_a_group_ends_one_epoch_at_most_if_the_job_keeps_its_best(server: Lone) -> None:
    """No snapshot can part a group, so the others could never be chosen."""
    job = Job(studies=(64,), epochs=4, trunk_servers=5, training=Training(keep_best=True))
    bench = await Bench(server := Lone(server.process, job=job)).begin()
    await bench.voted(*(steps := [step(n) for n in (1, 2, 3, 4)]))
    await asyncio.sleep(3)
    assert [snapshot.epochs for snapshot in server.state.snapshots] == [1, 2]
    assert bench.proposed == [steps[:2], steps[2:]]
