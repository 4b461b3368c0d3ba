"""How a member changes its ID, in a cluster that the test plays."""

import asyncio
import ipaddress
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
    def __init__(self, peers: list[Peer]) -> None:
        self.by_id = {peer.id: peer for peer in peers}
        self.added = 0

    async def peers(self) -> list[Peer]:
        return list(self.by_id.values())

    async def readdress(self, peer_id: int, url: str) -> list[Peer]:
        assert ipaddress.ip_address(urlsplit(url).hostname).is_loopback
        self.by_id[peer_id] = replace(self.by_id[peer_id], urls=[url])
        return await self.peers()

    async def add_learner(self, url: str) -> tuple[int, list[Peer]]:
        self.added += 1
        self.by_id[self.added] = Peer(self.added, [url], learner=True)
        return self.added, await self.peers()

    async def promote(self, peer_id: int) -> None:
        assert self.by_id[peer_id].learner
        self.by_id[peer_id] = replace(self.by_id[peer_id], learner=False)

    async def remove(self, peer_id: int) -> None:
        del self.by_id[peer_id]

    def admits(self, name: str) -> Admission:
        return asyncio.run(member_ids.be_admitted(name, ADDRESSES, self))

    def promotes(self, name: str, admission: Admission) -> None:
        asyncio.run(member_ids.be_promoted(name, admission, self))


def test_an_old_id_goes_once_the_new_one_votes_however_often_that_is_asked() -> None:
    cluster = Cluster(FOUR)
    admission, another = cluster.admits(A), cluster.admits(B)
    assert LARGE in cluster.by_id
    for _ in range(2):
        cluster.promotes(A, admission)
    assert set(cluster.by_id) == {admission.own, another.own, *(peer.id for peer in FOUR[1:])}


def test_an_old_id_stays_while_the_new_one_does_not_vote_at_the_members_address() -> None:
    cluster = Cluster(FOUR)
    admission = cluster.admits(A)
    with mock.patch.object(cluster, "promote"), pytest.raises(MemberError):
        cluster.promotes(A, admission)
    asyncio.run(cluster.promote(admission.own))
    cluster.admits(A)  # a successor, which parks it
    with pytest.raises(MemberError):
        cluster.promotes(A, admission)
    assert LARGE in cluster.by_id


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
