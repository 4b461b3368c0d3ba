"""The relays, between plain sockets."""

import concurrent.futures
import contextlib
import os
import select
import socket
import ssl
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from splitledger.cluster.links import Links
from splitledger.cluster.machine import HOST
from splitledger.cluster.relay import MOST_WAITING
from splitledger.config.folder import RunFolder
from splitledger.config.job import Event, Job, Pace
from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import peer_certificate
from tests.clusters import wait_until

HOSPITAL, SERVER = "hospital-0", "trunk-0"
MBIT_S, RTT_S = 80, 0.05


@pytest.fixture
def links(tmp_path: Path) -> Iterator[Links]:
    pace = Pace(target=HOSPITAL, link_mbit_s=MBIT_S, rtt_ms=1000 * RTT_S)
    cut = Event(at=0, action="isolate", target="ledger-0")
    with Links(Job(studies=(1, 1), pace=(pace,), event=(cut,)), RunFolder(tmp_path)) as links:
        links.start_relays()
        yield links


@contextlib.contextmanager
def connection(dialled: str, listening: str) -> Iterator[tuple[socket.socket, socket.socket]]:
    with socket.create_server(split_address(listening)) as listener:
        listener.settimeout(60)
        near = socket.create_connection(split_address(dialled))
        far, _ = listener.accept()
    with near, far:
        yield near, far


def hospital_to_server(links: Links, server: str = SERVER):
    return connection(links.address(HOSPITAL, server), links.listens[server])


def relay_at(links: Links, address: str) -> psutil.Process:
    relays = [psutil.Process(relay.pid) for relay in links._relays]
    [relay] = [
        relay
        for relay in relays
        if any(each.laddr == split_address(address) for each in relay.net_connections("tcp"))
    ]
    return relay


def hears(end: socket.socket) -> bool:
    return bool(select.select([end], [], [], 0.5)[0])


def carry_s(near: socket.socket, far: socket.socket, data: bytes) -> float:
    started_s = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as threads:
        threads.submit(near.sendall, data)
        assert far.recv(len(data), socket.MSG_WAITALL) == data
    return time.monotonic() - started_s


def test_other_links_go_direct(links: Links) -> None:
    assert links.address("hospital-1", SERVER) == links.listens[SERVER]
    assert links.address(SERVER, "ledger-1") == links.listens["ledger-1"]


@pytest.mark.parametrize(("outgoing", "incoming"), [(True, True), (True, False), (False, True)])
def test_a_cut_is_silent_until_it_heals(links: Links, outgoing: bool, incoming: bool) -> None:
    with hospital_to_server(links) as (near, far):
        with links.cut([HOSPITAL], outgoing, incoming):
            for sender, receiver, is_cut in ((near, far, outgoing), (far, near, incoming)):
                sender.sendall(b"last words")
                sender.shutdown(socket.SHUT_WR)
                assert not hears(receiver) if is_cut else receiver.recv(1, socket.MSG_PEEK)
        assert [end.recv(99, socket.MSG_WAITALL) for end in (near, far)] == [b"last words"] * 2


def test_the_nodes_of_one_cut_still_reach_each_other(links: Links) -> None:
    with (
        hospital_to_server(links, "trunk-1") as inside,
        hospital_to_server(links, "trunk-2") as outside,
        links.cut([HOSPITAL, "trunk-1"], outgoing=True, incoming=True),
    ):
        for near, _ in inside, outside:
            near.sendall(b"step")
        assert inside[1].recv(4) == b"step" and not hears(outside[1])


def test_a_member_that_dials_a_peer_is_known_by_its_certificate(tmp_path: Path) -> None:
    job = Job(studies=(1, 1), event=(Event(at=0, action="isolate", target="ledger-0"),))
    folder = RunFolder(tmp_path)
    authorities = Authorities.found(tmp_path / "authorities")
    keys = {name: authorities.issue(name, folder.credentials(name), [HOST]) for name in job.members}

    def dial_as(member: str) -> list[ssl.SSLSocket]:
        plain = socket.create_connection(split_address(links.peer_address("ledger-1")), 60)
        near = keys[member].client_context().wrap_socket(plain, server_hostname=HOST)
        far = keys["ledger-1"].server_context().wrap_socket(listener.accept()[0], server_side=True)
        assert [peer_certificate(end).name for end in (near, far)] == ["ledger-1", member]
        return [*map(stack.enter_context, (near, far))]

    with Links(job, folder) as links, contextlib.ExitStack() as stack:
        links.start_relays()
        listener = socket.create_server(split_address(links.peer_listens["ledger-1"]))
        stack.enter_context(listener).settimeout(60)
        isolated, free = dial_as("ledger-0"), dial_as("ledger-2")
        with links.cut(["ledger-0"], outgoing=True, incoming=True):
            for near, _ in isolated, free:
                near.sendall(b"vote")
            assert free[1].recv(4) == b"vote" and not hears(isolated[1])
        assert isolated[1].recv(4) == b"vote"


@pytest.mark.parametrize("is_listening", [True, False])
def test_connections_that_a_deaf_node_gives_up_do_not_pile_up(links: Links, is_listening) -> None:
    # The other relays carry none of this, and open descriptors of their own whenever they start.
    relay = relay_at(links, links.address(HOSPITAL, SERVER))
    with hospital_to_server(links):  # so it has started
        before = relay.num_fds()
    with links.cut([HOSPITAL], outgoing=False, incoming=True):
        for _ in range(20):
            if is_listening:
                with hospital_to_server(links) as (_, far):
                    far.sendall(b"unheard")
            else:
                socket.create_connection(split_address(links.address(HOSPITAL, SERVER))).close()
        time.sleep(0.5)
        wait_until(lambda: relay.num_fds() <= before + 4, within_s=30)


def test_only_so_many_connections_wait_at_a_cut(links: Links) -> None:
    address = split_address(links.address(HOSPITAL, SERVER))
    with links.cut([HOSPITAL], outgoing=True, incoming=True), contextlib.ExitStack() as stack:
        crowd = [
            stack.enter_context(socket.create_connection(address)) for _ in range(MOST_WAITING + 9)
        ]
        poller = select.poll()
        for near in crowd:
            poller.register(near, select.POLLRDHUP)
        wait_until(lambda: len(poller.poll(0)) == 9, within_s=30)


def share_the_link(links: Links) -> tuple[float, float]:
    """How long two connections take over 10 MB in all, and a keepalive on a third meanwhile."""
    with (
        hospital_to_server(links, "trunk-0") as first,
        hospital_to_server(links, "trunk-1") as second,
        hospital_to_server(links, "trunk-2") as third,
        concurrent.futures.ThreadPoolExecutor() as threads,
    ):
        data, started_s = os.urandom(5_000_000), time.monotonic()
        bulk = [threads.submit(carry_s, *ends, data) for ends in (first, second)]
        time.sleep(0.2)
        keepalive_s = carry_s(*third, b"\0")
        for each in bulk:
            each.result()
        return time.monotonic() - started_s, keepalive_s


def test_a_paced_link_is_no_faster_than_it_should_be(links: Links) -> None:
    bulk_s, keepalive_s = share_the_link(links)
    assert bulk_s >= 80 / MBIT_S and keepalive_s >= RTT_S / 2


@pytest.mark.drill
def test_a_paced_link_is_no_slower_than_it_should_be(links: Links) -> None:
    bulk_s, keepalive_s = share_the_link(links)
    assert bulk_s < 1.1 * 80 / MBIT_S and keepalive_s < RTT_S / 2 + 0.03
