"""How a member gets a new member ID for its new etcd in a running cluster, and removes its old one.

etcd knows each process by a member ID, and commits on a majority of the IDs that vote. With four or
five IDs that is three, and with three it would be two. So every cluster begins with an ID for each
of the four members, whether or not all are there, and a member gives an ID up only once it has a
newer one that votes:

1. It *parks* its old ID, by giving that an address at which nothing listens. etcd does not let two
   IDs have one address. A parked ID still counts towards the majority.
2. It adds a learner at its own address, starts an etcd under that ID, and has it promoted.
3. It removes the IDs that it has parked.

A request may land at any later time, also from a process that has died. Each names one ID, so a
late one can park or remove only an ID that was already out of date.
"""

from collections.abc import Mapping
from typing import NamedTuple

from splitledger.config.job import MEMBERS
from splitledger.config.node import Member
from splitledger.ledger.gateway import Gateway, MemberError, Peer


class Admission(NamedTuple):
    """Says that a running cluster has added this member as a learner."""

    urls: dict[str, str]  # of all the cluster's etcds, by a name. Ours has our own name.
    own: int
    parked: list[int]  # our earlier IDs


def url_of(member: Member) -> str:
    return f"https://{member.peer}"


def _parking_url(name: str, member_id: int) -> str:
    """Its port says whose ID it was. It is an address, as etcd would try to look a name up."""
    host = ".".join(str(byte) for byte in (member_id % (1 << 24)).to_bytes(3))
    return f"https://127.{host}:{1 + MEMBERS.index(name)}"


def _holder(peer: Peer, members: Mapping[str, Member]) -> str | None:
    for name, member in members.items():
        if peer.urls in ([url_of(member)], [_parking_url(name, peer.id)]):
            return name
    return None


def are_in_order(peers: list[Peer], members: Mapping[str, Member]) -> bool:
    """Whether each member has an ID that votes, and nobody else has an ID."""
    holders = [(_holder(peer, members), peer.learner) for peer in peers]
    voters = {name for name, is_learner in holders if not is_learner}
    return voters == set(members) and all(name for name, _ in holders)


async def be_admitted(name: str, members: Mapping[str, Member], through: Gateway) -> Admission:
    """The first two of the steps above, up to the start of the etcd."""
    url, peers = url_of(members[name]), await through.peers()
    if not are_in_order(peers, members):
        raise MemberError("its cluster's members differ from those in the node file")
    for member_id in [peer.id for peer in peers if peer.urls == [url]]:
        peers = await through.readdress(member_id, _parking_url(name, member_id))
    # A cluster has room for one learner. Once it is parked, its promotion leads to no removal.
    # etcd 3.4 lists a learner as a voter once it is parked, and then it goes with the other IDs.
    for peer in peers:
        if peer.learner and peer.urls == [_parking_url(name, peer.id)]:
            await through.remove(peer.id)
    own, peers = await through.add_learner(url)
    urls = {name if peer.id == own else f"id-{peer.id:x}": peer.urls[0] for peer in peers}
    parked = [peer.id for peer in peers if peer.urls == [_parking_url(name, peer.id)]]
    return Admission(urls, own, parked)


async def require_taken(admission: Admission, at_its_address: Gateway) -> None:
    """etcd would promote a learner that has yet to start, or that is on a replaced machine."""
    if (await at_its_address.status()).header.member_id != admission.own:
        raise MemberError(f"{at_its_address.address} leads to another machine")


async def be_promoted(name: str, admission: Admission, through: Gateway) -> None:
    """The rest of those steps. It raises `MemberError` until the learner has caught up."""
    if any(peer.id == admission.own and peer.learner for peer in await through.peers()):
        await through.promote(admission.own)
    voters = {peer.id: peer.urls for peer in await through.peers() if not peer.learner}
    if voters.get(admission.own) != [admission.urls[name]]:
        raise MemberError("its new member ID does not vote yet, or has been parked by a successor")
    for member_id in admission.parked:
        if member_id in voters:
            await through.remove(member_id)
