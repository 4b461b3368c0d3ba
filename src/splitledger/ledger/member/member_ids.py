"""How a member gets a new member ID for its new etcd in a running cluster, and removes its old one.

etcd knows each process by a member ID, and commits on a majority of the IDs that vote. With four or
five IDs that is three, and with three it would be two. So every cluster begins with an ID for each
of the four members, whether or not all are there, and a member gives an ID up only once it has a
newer one that votes. Those three IDs must also be three members'. An earlier etcd may still run, on
a machine that has been replaced, so its ID must be gone before the new one votes. In between, the
member's vote is held by a *stand-in*: an ID under which no etcd ever runs.

1. The member *parks* its old ID, by giving that an address at which nothing listens. etcd does not
   let two IDs have one address. A parked ID still votes, if its etcd runs.
2. It adds a stand-in, and removes its other IDs.
3. It adds a learner at its own address, starts an etcd under that ID, and has it promoted.
4. It removes the stand-in.

A request may land at any later time, also from a process that has died. Each names one ID, so a
late one can park or remove only an ID that was already out of date.

A process first finishes any step that an earlier one left half done. A sixth ID would raise the
majority to four, which the other three members cannot reach.
"""

import re
from collections.abc import Mapping
from typing import NamedTuple

from splitledger.config.job import MEMBERS
from splitledger.config.node import Member
from splitledger.ledger.gateway import Gateway, MemberError, Peer


class Admission(NamedTuple):
    """Says that a running cluster has added this member as a learner."""

    urls: dict[str, str]  # of all the cluster's etcds, by a name. Ours has our own name.
    own: int
    parked: list[int]  # our stand-ins


def url_of(member: Member) -> str:
    return f"https://{member.peer}"


def _nowhere(number: int, port: int) -> str:
    """It is an address, as etcd would try to look a name up."""
    return f"https://127.{'.'.join(map(str, (number % (1 << 24)).to_bytes(3)))}:{port}"


def _parking_url(name: str, member_id: int) -> str:
    """Its port says whose ID it was."""
    return _nowhere(member_id, 1 + MEMBERS.index(name))


def _stand_in_url(name: str, parked: list[int]) -> str:
    """Its port says whose it is, and its host says which IDs it has come to replace."""
    return _nowhere(sum(parked), 1 + len(MEMBERS) + MEMBERS.index(name))


def _parked(name: str, peers: list[Peer]) -> list[int]:
    return [peer.id for peer in peers if peer.urls == [_parking_url(name, peer.id)]]


def _stand_ins(name: str, peers: list[Peer]) -> list[int]:
    shape = rf"https://127[.0-9]+:{1 + len(MEMBERS) + MEMBERS.index(name)}"
    return [peer.id for peer in peers if re.fullmatch(shape, " ".join(peer.urls))]


def _holder(peer: Peer, members: Mapping[str, Member]) -> str | None:
    for name, member in members.items():
        if peer.urls == [url_of(member)] or _parked(name, [peer]) or _stand_ins(name, [peer]):
            return name
    return None


def are_in_order(peers: list[Peer], members: Mapping[str, Member]) -> bool:
    """Whether each member has an ID that votes, and nobody else has an ID."""
    holders = [(_holder(peer, members), peer.learner) for peer in peers]
    voters = {name for name, is_learner in holders if not is_learner}
    return voters == set(members) and all(name for name, _ in holders)


async def be_admitted(name: str, members: Mapping[str, Member], through: Gateway) -> Admission:
    """The steps above, up to the start of the etcd."""
    url, peers = url_of(members[name]), await through.peers()
    if not are_in_order(peers, members):
        raise MemberError("its cluster's members differ from those in the node file")
    for old in [peer for peer in peers if peer.urls == [url]]:
        for member_id in [] if old.learner else _stand_ins(name, peers):
            await through.remove(member_id)
        peers = await through.readdress(old.id, _parking_url(name, old.id))
    await _replace_the_parked(name, peers, through)
    own, peers = await through.add_learner(url)
    if _parked(name, peers):
        raise MemberError("another process has been changing this member's ID at the same time")
    urls = {name if peer.id == own else f"id-{peer.id:x}": peer.urls[0] for peer in peers}
    return Admission(urls, own, _stand_ins(name, peers))


async def _replace_the_parked(name: str, peers: list[Peer], through: Gateway) -> None:
    """Learners too, as etcd 3.4 no longer says which ID is a learner once it is parked.

    An earlier stand-in will not do, because a request to remove it may be on its way.
    """
    if not (parked := _parked(name, peers)):
        return
    url = _stand_in_url(name, parked)
    others = [peer for peer in peers if peer.urls != [url]]
    if others == peers:
        await through.add_voter(url)
    for member_id in [*_stand_ins(name, others), *parked]:
        await through.remove(member_id)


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
