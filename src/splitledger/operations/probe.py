"""Finds out from a node's machine which trunk servers answer, and how fast its link is.

Nothing is sent but zeros, and no study is read while a connection is open. A hospital's
messages are in the egress record of its checks, like those of every other command.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field
from pathlib import Path

from splitledger.config.node import NodeConfig, role_of
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Begin, encode
from splitledger.protocol.messages import MAX_PROBE_PIECES, PROBE_PIECE_BYTES, Content, Probe, Terms
from splitledger.protocol.ports import DeclinedError, Departure, Egress, LinkError
from splitledger.protocol.steps import digest
from splitledger.system.concurrency import every, now_s
from splitledger.transport.network import OtherJobError, TlsNetwork
from splitledger.transport.routes import Routes

_ENOUGH_S = 1.0  # to tell a link's speed from its delay


@dataclass
class Probed:
    terms: dict[str, Begin] = field(default_factory=dict)  # of each server that runs the job
    reached: list[str] = field(default_factory=list)
    failures: dict[str, str] = field(default_factory=dict)
    bytes_per_s: float | None = None  # of a payload that goes there, and then comes back


async def probe(config: NodeConfig) -> Probed:
    credentials, found = Credentials(Path(config.credentials)), Probed()

    async def ask(server: str) -> None:
        try:
            found.terms[server], _ = await _echo(network, egress, server, pieces=0)
            found.reached.append(server)
        except OtherJobError:  # the job may have been removed
            found.reached.append(server)
        except LinkError as error:
            if isinstance(error, DeclinedError) and error.reason == "not-ready":
                return found.reached.append(server)  # it may only keep the job, as after an upgrade
            found.failures[server] = str(error)

    async def knock(member: str, address: str) -> None:
        try:
            (await Routes(None).connect(address)).close()
            found.reached.append(member)
        except LinkError as error:
            found.failures[member] = str(error)

    # Only its port for peers is open while a member waits, but a trunk server never dials that.
    is_member = role_of(config.name) == "ledger"
    members = {name: at.peer if is_member else at.client for name, at in config.members.items()}
    with contextlib.ExitStack() as stack:
        network, egress = TlsNetwork.of(config, credentials), None
        stack.callback(network.close)
        if role_of(config.name) == "hospital":
            egress = EgressFile.in_turn(config.checks_egress_path, credentials.secret())
            stack.callback(egress.close)
        await asyncio.gather(
            *(ask(server) for server in config.servers if server != config.name),
            *(knock(name, address) for name, address in members.items() if name != config.name),
        )
        if egress and found.terms:
            with contextlib.suppress(LinkError):
                found.bytes_per_s = await _time_link(network, egress, next(iter(found.terms)))
    return found


async def _time_link(network: TlsNetwork, egress: Egress, server: str) -> float:
    pieces = 1
    while True:
        _, took_s = await _echo(network, egress, server, pieces)
        if took_s >= _ENOUGH_S or pieces == MAX_PROBE_PIECES:
            return pieces * PROBE_PIECE_BYTES / took_s
        pieces = min(4 * pieces, MAX_PROBE_PIECES)


async def _echo(
    network: TlsNetwork, egress: Egress | None, server: str, pieces: int
) -> tuple[Begin, float]:
    zeros = bytes(PROBE_PIECE_BYTES)
    async with network.dial(server) as channel:
        if egress:  # all at once and beforehand, so that the disk is not timed with the link
            sent = [("Probe", encode(Probe(pieces))), *[("Content", zeros)] * pieces]
            lines = (Departure(server, kind, "-", len(data), digest(data)) for kind, data in sent)
            await every(map(egress.note, lines))
        await channel.send(Probe(pieces))
        terms, began_s = await channel.receive(Terms), now_s()
        for _ in range(pieces):
            await channel.send(Content(), zeros)
        for _ in range(pieces):
            await channel.receive(Content)
            await channel.receive_payload(PROBE_PIECE_BYTES)
        return terms.terms, now_s() - began_s
