"""Which trunk servers an installation has now, by the copy of its queue in a folder.

A closed log can neither let a server go nor name a new one. Only a signed notice is believed, so a
disk that is merely missing never passes for that of a server that has left.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.zones import NO_ZONES, Zones, latest
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.identity.revocations import lists_of
from splitledger.protocol.belief import Signed, belief_in
from splitledger.protocol.notices import (
    Dismissed,
    Enrolled,
    Notice,
    Offer,
    ZonesNamed,
    author_of,
    holder_of,
)
from splitledger.storage.files import files_in


class Installation(NamedTuple):
    addresses: dict[str, str]  # of every server that there has ever been
    gone: set[str]
    zones: Zones = NO_ZONES  # the latest that a server has told of


def read_installation(folder: RunFolder) -> Installation:
    """Empty if the nodes run one job by themselves, without `serve`."""
    kit = RunFolder(folder.authorities.parent)  # a later job's folder lies in it
    notices = list(_notices_in(kit))
    if not notices or not kit.node_file(OPERATOR).exists():
        return Installation({}, set())
    config = kit.node(OPERATOR)
    own = Credentials(Path(config.credentials))
    core, edge = map(Certificate.read, (own.core_authority, own.edge_authority))
    enrolled: dict[str, str] = {}
    planned: dict[str, str] = {}
    gone: set[str] = set()
    zones = NO_ZONES
    signed = (
        Signed(author, holder_of(notice.certificate).serial, notice.statement)
        for notice in notices
        if (author := author_of(notice, (core.der, edge.der)))
    )
    sure, doubted = belief_in(signed, *(each.serials for each in lists_of(own)))
    fallbacks = [each for each in doubted if isinstance(each[1], Enrolled)]
    for (_, _, about), statement in [*fallbacks, *sure.items()]:
        match statement:
            case Enrolled(run=config.run, address=address):
                enrolled[about] = address
            case Offer(plan=plan) if plan and plan.alliance == config.run:
                planned |= plan.servers
            case Dismissed(run=config.run, server=server, has_left=True):
                gone.add(server)
            case ZonesNamed(run=config.run):
                zones = latest(zones, statement.zones)
    return Installation(enrolled | planned | config.servers, gone, zones)


def _notices_in(kit: RunFolder) -> Iterator[Notice]:
    """A damaged one is merely missing, as it is to a node."""
    for path in files_in(kit.queue, "*.notice"):
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, ValueError):
            yield msgspec.msgpack.decode(path.read_bytes(), type=Notice)
