"""Where a server puts replicas, and what it waits for, when some servers share a machine."""

import dataclasses

import pytest
from msgspec.structs import replace

from splitledger.config.timing import SLOW_S
from splitledger.errors import FatalError
from splitledger.protocol.entries import Drain
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import now_s
from tests.trunk.lone import JOB, T0, T1, T2, T3, T4, TERMS, Lone, alone, encoded, started

DATA = b"some numbers"
SUM = Blob("sum", "5", digest(DATA))  # whose ring begins with trunk-0


def begin_on(server: Lone, hosts: str) -> None:
    """Each letter is the host of the next server."""
    server.reads(replace(TERMS, hosts=dict(zip(JOB.servers, hosts, strict=True))))


@alone
async def test_a_failed_server_is_replaced_by_another_on_its_machine(server: Lone) -> None:
    begin_on(server, "aabbc")
    server.others[T2].is_down = True
    await server.replicas.keep_for_good(SUM, DATA)
    assert server.holders(SUM) == [T0, T3, T4]


@alone
async def test_three_disks_of_one_machine_are_not_durable(server: Lone) -> None:
    begin_on(server, "aaabb")
    server.others[T3].is_down = server.others[T4].is_down = True
    with pytest.raises(DeclinedError, match="not-durable"):
        await server.replicas.keep_gradient(SUM, DATA)


@alone
async def test_the_only_other_machine_is_waited_for_even_if_it_is_slow_and_not_known_to_be_live(
    server: Lone,
) -> None:
    begin_on(server, "aaaab")
    server.hears_of(T0, T1, T2, T3)
    server.others[T4].delay_s = 5 * SLOW_S
    assert T4 in await server.replicas.keep_gradient(SUM, DATA)


@alone
async def test_a_draining_server_hands_over_to_every_machine_that_stays(server: Lone) -> None:
    begin_on(server, "abbdc")
    server.reads(Drain(T0, 0))
    await server.blobs.write(SUM, DATA)
    server.others[T4].is_down = True
    handing_over = await started(server.replicas.hand_over(SUM), 5)
    assert not handing_over.done() and server.holders(SUM) == [T0, T1, T2, T3]
    server.others[T4].is_down = False
    await handing_over
    assert T4 in server.holders(SUM)


@alone
async def test_a_draining_server_waits_for_the_log_to_be_on_two_other_machines(
    server: Lone,
) -> None:
    begin_on(server, "bbaaa")
    server.reads(Drain(T0, 0))
    server.hears_of(T0, T2, T3, T4, durable=2)
    assert server.peers.kept_by_others() == 0
    server.hears_of(T1, T2, durable=2)
    assert server.peers.kept_by_others() == 2


@alone
async def test_the_ledger_is_trimmed_only_as_far_as_the_machines_will_keep_the_log(
    server: Lone,
) -> None:
    begin_on(server, "bbaaa")
    server.hears_of(T2, T3, T4, durable=2)
    assert server.peers.archived_on(3) == 0
    server.hears_of(T0, T2, T3, T4, durable=2)
    assert server.peers.archived_on(3) == 2
    server.reads(Drain(T0, 0))  # so that its machine will be left with a server that lags
    assert server.peers.archived_on(3) == 0


@alone
async def test_a_third_machine_that_drains_must_still_have_what_is_trimmed(server: Lone) -> None:
    """It serves again if one of the other two is retired."""
    begin_on(server, "aabbc")
    server.reads(Drain(T4, 0))
    server.hears_of(T0, T1, T2, T3, durable=2)
    assert server.peers.archived_on(3) == 0
    server.hears_of(T0, T1, T2, T3, T4, durable=2)
    assert server.peers.archived_on(3) == 2


@alone
async def test_a_server_stops_if_its_file_has_moved_it_in_with_another(server: Lone) -> None:
    server.ledger.entries = encoded(replace(TERMS, hosts={T0: "a", T1: "b"}))
    moved = dataclasses.replace(server.reader, _terms=replace(TERMS, hosts={T0: "b", T1: "b"}))
    with pytest.raises(FatalError, match="puts it on b with trunk-1"):
        await moved.run()


@alone
async def test_a_slow_machine_is_waited_for_once_and_not_once_for_each_server(server: Lone) -> None:
    async def kept_in_s(blob: Blob) -> float:
        began_s = now_s()
        await server.replicas.keep_for_good(blob, DATA)
        return round((now_s() - began_s) / SLOW_S, 1)

    begin_on(server, "abccc")
    for name in T2, T3, T4:
        server.others[name].delay_s = 50 * SLOW_S
    assert await kept_in_s(SUM) <= 1.2
    assert await kept_in_s(Blob("state", "5", digest(DATA))) <= 0.3


@alone
async def test_a_slow_servers_neighbour_is_tried_only_if_a_replica_needs_it(server: Lone) -> None:
    for hosts, holders in [
        ("aaabb", [T0, T1, T2, T4]),  # for the second machine
        ("abccc", [T0, T1, T3]),  # for the third disk
        ("aabcc", [T0, T1, T2]),
    ]:
        begin_on(server := Lone(server.process), hosts)
        slow = JOB.servers[hosts.index(hosts[-1])]
        server.others[slow].delay_s = 50 * SLOW_S
        assert (await started(server.replicas.keep_for_good(SUM, DATA), 2 * SLOW_S)).done()
        assert server.holders(SUM) == holders


@alone
async def test_a_third_machine_that_returns_meanwhile_gets_its_replica(server: Lone) -> None:
    begin_on(server, "aabbc")
    server.hears_of(T0, T1, T2, T3)
    server.others[T1].delay_s = SLOW_S / 2
    keeping = await started(server.replicas.keep_for_good(SUM, DATA), SLOW_S / 4)
    server.hears_of(*JOB.servers)
    await keeping
    assert T4 in server.holders(SUM)


@alone
async def test_a_machine_that_has_stored_the_blob_is_not_taken_for_slow(server: Lone) -> None:
    begin_on(server, "abbbb")
    server.peers.suspect(T4, "it was slow")
    server.others[T2].delay_s = SLOW_S / 2
    await server.replicas.keep_for_good(SUM, DATA)
    assert server.holders(SUM) == [T0, T1, T2]
