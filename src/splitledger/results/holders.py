"""How each kind of user comes by a snapshot: only a complete one, and only as the log has it.

A hospital has its own part on its disk, and asks a trunk server what the log says. Its scans meet
the trunk as held-out ones do, through its boundary. Where a run on one machine has stopped, all the
disks are at hand, so the trunk is read from there and nothing is sent.
"""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from splitledger.audit import disks
from splitledger.audit.log import read_facts
from splitledger.audit.snapshots import load_part
from splitledger.concurrency import Waits, now_s
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.data.hospital import findings_of
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.boundary import Boundary, Parcel
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import Credentials
from splitledger.learning.network.building import network_of
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.terms import own_terms
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import TRUNK, Begin
from splitledger.protocol.models import NonFiniteError
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import part_path
from splitledger.transport.network import TlsNetwork

T = TypeVar("T")

_PATIENCE_S = 10.0  # for a server that is ready, beyond trying each once


class Chosen(NamedTuple):
    number: int
    snapshot: Snapshot


def choose(snapshots: list[Snapshot], number: int | None) -> Chosen:
    """By default the last that is complete."""
    complete = [index for index, each in enumerate(snapshots) if each.complete]
    if not snapshots:
        raise FatalError("The run has no snapshot yet. An operator can `splitledger snapshot` it.")
    if number is None:
        number = max(complete, default=0)
    if number >= len(snapshots):
        raise BadInputError(f"`--snapshot` cannot be {number}. Use 0 to {len(snapshots) - 1}.")
    if number not in complete:
        raise FatalError(
            f"Snapshot {number} is pending and cannot be loaded: not every party's part is in. "
            f"Let the run go on{f', or use snapshot {complete[-1]}' if complete else ''}."
        )
    return Chosen(number, snapshots[number])


class Holder(contextlib.ExitStack):
    """A hospital with its part of a snapshot, once `open` has found that."""

    def __init__(self, config: NodeConfig) -> None:
        super().__init__()
        self.config, self.job = config, config.own_job()
        (config.policy or Policy()).require(self.job, code_digest(self.job.network))
        self.secret = Credentials(Path(config.credentials)).secret()
        self.findings = findings_of(self.job, config.name)
        self.network = network_of(self.job, len(self.findings))
        self.bottom = self.network.secret_bottom(self.secret)  # its fixed buffers are its own too

    async def open(self, number: int | None) -> None:
        terms, snapshots = await self._read_log()
        if terms:
            terms.require(own_terms(self.job))
        self.number, self.snapshot = choose(snapshots, number)
        name, path = self.config.name, part_path(Path(self.config.state), self.number)
        if name not in self.snapshot.parts:
            raise BadInputError(f"Snapshot {self.number} has no part of {name}. Use another.")
        self.part = disks.read_file(path) or b""
        if private_digest(self.secret, self.part) != self.snapshot.parts[name]:
            raise FatalError(
                f"{path} is missing, damaged or from another snapshot. "
                f"Start {name} again, and it will make its part anew."
            )

    def trunk_part(self, path: Path | None) -> bytes:
        mend = (
            f"Have an operator run `splitledger export DIR --snapshot {self.number}`, "
            "and give the file that they send you as `--trunk`."
        )
        if path is None:
            raise BadInputError(f"A hospital does not hold the trunk. {mend}")
        if digest(part := disks.read_file(path) or b"") != self.snapshot.parts[TRUNK]:
            problem = "does not have the digest that the log has for the trunk of snapshot"
            raise BadInputError(
                f"{path} {f'{problem} {self.number}' if part else 'cannot be read'}. {mend}"
            )
        return part

    async def features(self, activations: memoryview) -> bytes:
        raise NotImplementedError

    async def _read_log(self) -> tuple[Begin | None, list[Snapshot]]:
        raise NotImplementedError


class OverTheWire(Holder):
    def __init__(self, config: NodeConfig) -> None:
        super().__init__(config)
        credentials, policy = Credentials(Path(config.credentials)), config.policy or Policy()
        credentials.require_valid(config.name)
        egress = EgressFile(config.checks_egress_path, self.secret, Waits())
        self._links = links = TlsNetwork(credentials, config.servers, proxy=config.proxy)
        self.callback(egress.close)
        self.callback(links.close)
        cut, lease_s = self.network.cut, self.job.lease_s
        self._boundary = Boundary(config.name, links, egress, cut, lease_s, policy)
        self._servers = random.sample(links.servers, len(links.servers))

    async def features(self, activations: memoryview) -> bytes:
        parcel, version = Parcel.of(activations), self.snapshot.version
        assert version is not None
        return await self._insist(lambda server: self._boundary.infer(server, version, parcel))

    async def _read_log(self) -> tuple[Begin | None, list[Snapshot]]:
        told = await self._insist(self._boundary.snapshots)
        return told.terms, told.snapshots

    async def _insist(self, request: Callable[[str], Awaitable[T]]) -> T:
        """Unlike a node it gives up, as someone is waiting. It stays with a server that answers."""
        deadline_s, tries = now_s() + _PATIENCE_S, 0
        while (tries := tries + 1) <= len(self._servers) or now_s() < deadline_s:
            try:
                return await request(self._servers[0])
            except LinkError as error:
                match error:
                    case DeclinedError(reason="non-finite"):
                        raise NonFiniteError from None
                    case DeclinedError(reason="pruned"):
                        raise FatalError(
                            f"The trunk of snapshot {self.number} is pruned, and no longer served. "
                            "Use a later snapshot, or `export` this one."
                        ) from None
                self._servers.append(self._servers.pop(0))
                await asyncio.sleep(0.1)
        needed = self._links.trust.obstacle or "a trunk server that is ready"
        raise FatalError(f"This needs {needed}. `splitledger preflight` tries the connections.")


class FromTheDisks(Holder):
    def __init__(self, config: NodeConfig, folder: RunFolder) -> None:
        super().__init__(config)
        self._folder, self._log = folder, read_facts(folder)
        self._trunk, self._served = Trunk(self.job), b""

    def trunk_part(self, path: Path | None) -> bytes:
        if path:
            return super().trunk_part(path)
        return load_part(self._folder, self._log, self.number, TRUNK)

    async def features(self, activations: memoryview) -> bytes:
        self._served = self._served or self._trunk.served(self.trunk_part(None))
        return self._trunk.infer(self._served, activations)

    async def _read_log(self) -> tuple[Begin | None, list[Snapshot]]:
        return self._log.state.terms, self._log.state.snapshots
