"""How a member changes its ID, in a cluster that the test plays."""

import asyncio
import contextlib
import ipaddress
import itertools
from unittest import mock
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.node import Member
from splitledger.ledger.gateway import MemberError, Peer
from splitledger.ledger.member import member_ids
from splitledger.ledger.member.member_ids import Admission

A, B = MEMBERS[:2]
ADDRESSES = {name: Member(client=f"{name}:1", peer=f"{name}:2") for name in MEMBERS}
LARGE = 2**64 - 1  # as etcd's IDs are
FOUR = [Peer(LARGE - n, [f"https://{name}:2"]) for n, name in enumerate(MEMBERS)]


class Cluster:
    """It checks after each change that a majority takes three members, and no more than three."""

    def __init__(self, peers: list[Peer]) -> None:
        self.by_id = {peer.id: peer for peer in peers}
        self.voters = {peer.id for peer in peers if not peer.learner}
        self.etcds = {peer.id: peer.urls[0] for peer in peers}  # each runs on, parked or not
        self.added = 0
        self.answers_left = -1  # after which one is lost

    async def peers(self) -> list[Peer]:
        return list(self.by_id.values())

    async def readdress(self, peer_id: int, url: str) -> list[Peer]:
        """As in etcd 3.4, a learner is then listed as a voter."""
        assert ipaddress.ip_address(urlsplit(url).hostname).is_loopback
        self.by_id[peer_id] = Peer(peer_id, [url])
        return await self._changed()

    async def add_learner(self, url: str) -> tuple[int, list[Peer]]:
        self.added += 1
        self.by_id[self.added] = Peer(self.added, [url], learner=True)
        self.etcds[self.added] = url
        return self.added, await self._changed()

    async def add_voter(self, url: str) -> list[Peer]:
        assert ipaddress.ip_address(urlsplit(url).hostname).is_loopback
        self.added += 1
        self.by_id[self.added] = Peer(self.added, [url])
        self.voters.add(self.added)
        return await self._changed()

    async def promote(self, peer_id: int) -> None:
        assert self.by_id[peer_id].learner
        self.by_id[peer_id] = replace(self.by_id[peer_id], learner=False)
        self.voters.add(peer_id)
        await self._changed()

    async def remove(self, peer_id: int) -> None:
        del self.by_id[peer_id]
        self.voters.discard(peer_id)
        await self._changed()

    async def _changed(self) -> list[Peer]:
        voting = [url for peer_id, url in self.etcds.items() if peer_id in self.voters]
        assert len(voting) == len(set(voting)), "two etcds of one member vote"
        assert len(self.voters) in (4, 5)
        self.answers_left -= 1
        if self.answers_left == -1:
            raise MemberError("the answer was lost")
        return await self.peers()

    def admits(self, name: str) -> Admission:
        return asyncio.run(member_ids.be_admitted(name, ADDRESSES, self))

    def promotes(self, name: str, admission: Admission) -> None:
        asyncio.run(member_ids.be_promoted(name, admission, self))


def test_the_stand_in_goes_once_the_new_id_votes_however_often_that_is_asked() -> None:
    cluster = Cluster(FOUR)
    admission = cluster.admits(A)
    assert cluster.voters == {*admission.parked, *(peer.id for peer in FOUR[1:])}
    for _ in range(2):
        cluster.promotes(A, admission)
    assert set(cluster.by_id) == {admission.own, *(peer.id for peer in FOUR[1:])}


def test_a_member_removes_no_id_of_another_member() -> None:
    cluster = Cluster(FOUR)
    admission, another = cluster.admits(A), cluster.admits(B)
    cluster.promotes(A, admission)
    others = [another.own, *another.parked, *(peer.id for peer in FOUR[2:])]
    assert set(cluster.by_id) == {admission.own, *others}


def test_the_stand_in_stays_while_the_new_id_does_not_vote_at_the_members_address() -> None:
    cluster = Cluster(FOUR)
    admission = cluster.admits(A)
    with mock.patch.object(cluster, "promote"), pytest.raises(MemberError):
        cluster.promotes(A, admission)
    asyncio.run(cluster.readdress(admission.own, member_ids._parking_url(A, admission.own)))
    with pytest.raises(MemberError):
        cluster.promotes(A, admission)
    assert admission.parked and cluster.voters >= {*admission.parked}


def test_two_etcds_of_a_member_never_both_vote_wherever_its_processes_die() -> None:
    """The etcd on a replaced machine once voted beside its successor, so two members committed."""
    for lives in itertools.product(range(8), repeat=3):
        cluster = Cluster(FOUR)
        for cluster.answers_left in (*lives, -1):
            with contextlib.suppress(MemberError):
                cluster.promotes(A, admission := cluster.admits(A))
        assert set(cluster.by_id) == {admission.own, *(peer.id for peer in FOUR[1:])}


def test_no_etcd_starts_while_a_rival_process_has_left_an_id_behind() -> None:
    cluster, parked = Cluster(FOUR), Peer(99, [member_ids._parking_url(A, 99)])
    add_learner = cluster.add_learner

    async def after_a_rival(url: str) -> tuple[int, list[Peer]]:
        cluster.by_id[parked.id] = parked
        return await add_learner(url)

    with mock.patch.object(cluster, "add_learner", after_a_rival), pytest.raises(MemberError):
        cluster.admits(A)


@pytest.mark.parametrize(
    "peers",
    [
        FOUR[:3],
        [*FOUR[:3], replace(FOUR[3], learner=True)],
        [*FOUR, Peer(9, ["https://stranger:2"], learner=True)],
    ],
)
def test_no_member_joins_a_cluster_of_other_members(peers: list[Peer]) -> None:
    with pytest.raises(MemberError):
        Cluster(peers).admits(A)


def test_only_the_etcd_at_the_members_own_address_is_promoted() -> None:
    gateway = mock.Mock(
        status=mock.AsyncMock(return_value=mock.Mock(header=mock.Mock(member_id=1)))
    )
    asyncio.run(member_ids.require_taken(Admission({}, 1, []), gateway))
    with pytest.raises(MemberError):
        asyncio.run(member_ids.require_taken(Admission({}, 2, []), gateway))
