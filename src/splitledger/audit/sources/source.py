"""Reads the log, and finds out whose disks are at hand to hold to it.

                    its log          its disks       blobs
a run's folder      from the disks   every node's    from the disks
an operator's kit   from `servers`   none            from `servers`
a hospital's kit    from its `feed`  its own         none
"""

import contextlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from splitledger.audit.disks import HospitalDisk, find_blob, read_hospital
from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.audit.sources.feed import Feed
from splitledger.audit.sources.servers import TrunkServers
from splitledger.config.folder import RunFolder
from splitledger.config.node import role_of
from splitledger.errors import BadInputError
from splitledger.learning.network.approval import require_code_in
from splitledger.protocol.steps import Blob


@dataclass(frozen=True)
class Source:
    folder: RunFolder
    log: Log
    findings: Findings  # of reading the log
    # As they were before the log was read, so that in a live run it has all that they know of.
    hospitals: dict[str, HospitalDisk]
    nodes: list[str]  # those that should have a state folder here
    servers: TrunkServers | None = None
    feed: Feed | None = None

    @property
    def is_kit(self) -> bool:
        return bool(self.servers or self.feed)

    def fetch(self, blob: Blob) -> bytes:
        """Empty if no disk in a folder has it whole."""
        if self.servers:
            return self.servers.fetch_history(blob)
        return find_blob(self.folder, self.log.holders, blob) or b""


@contextlib.contextmanager
def open_source(folder: RunFolder) -> Iterator[Source]:
    folder, owner = folder.as_placed(), folder.lone_node()
    if owner is None:
        require_code_in(folder, folder.job())
        early, log, findings = _in_order(folder, hospitals_in(folder), lambda _: read_facts(folder))
        held = {name: early.get(name, HospitalDisk()) for name in log.job.hospitals}
        yield Source(folder, log, findings, held, [*log.remaining([*held]), *log.keepers])
    elif role_of(owner.name) == "operator":
        with TrunkServers(owner, reads=True) as servers:
            log = servers.read_log(findings := Findings())
            yield Source(folder, log, findings, {}, [], servers=servers)
    elif role_of(owner.name) == "hospital":
        with Feed(owner) as feed:
            own, log, findings = _in_order(folder, [owner.name], feed.read_log)
            yield Source(folder, log, findings, own, [owner.name], feed=feed)
    else:
        raise BadInputError(
            f"{folder.root} is {owner.name}'s kit. Name a hospital's kit or an operator's kit."
        )


def _in_order(
    folder: RunFolder, hospitals: list[str], read_log: Callable[[Findings], Log]
) -> tuple[dict[str, HospitalDisk], Log, Findings]:
    """The disks and then the log. If the run has finished between the two, both once more."""

    def read_disks() -> dict[str, HospitalDisk]:
        return {name: read_hospital(folder, name) for name in hospitals}

    early = read_disks()
    log = read_log(findings := Findings())
    if log.state.finished and any(disk.is_running for disk in early.values()):
        early = read_disks()
        log = read_log(findings := Findings())
    return early, log, findings
