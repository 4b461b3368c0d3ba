"""The alliance file: which job is trained, and on which machines.

Every trunk server listens on the same port, so that a hospital's firewall needs one rule. Only
nodes that share a host take the ports after it, in the order in which the file names them.
"""

import collections
import re
from pathlib import Path
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from splitledger.config.chosen import USABLE_SHARE, Machine
from splitledger.config.files import Section, read_toml
from splitledger.config.job import Count, Job, check_members, load_job
from splitledger.config.names import Sites, by_name, check_names, plain
from splitledger.config.node import Member, role_of
from splitledger.config.zones import MOST_ZONE_CHARACTERS
from splitledger.errors import BadInputError

Port = Annotated[int, Meta(ge=1, le=65_000)]
RENEW_FOR_DAYS = 1825
_GIB_A_CORE = 4  # as most servers have
_HOST = re.compile(r"[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?")


class Threads(Section, frozen=True, kw_only=True):
    trunk: Count = 4
    """The cores of each trunk server."""

    hospital: Count = 2
    """The cores of each hospital."""


def server_machine(cores: int = Threads().trunk, memory_gib: int | None = None) -> Machine:
    """Returns what a trunk server is taken to have, by what the alliance file says."""
    memory_mib = USABLE_SHARE * ((memory_gib or _GIB_A_CORE * cores) << 10)
    return Machine(cores=cores, memory_mib=min(10**9, int(memory_mib)))


class Alliance(Section, frozen=True, kw_only=True):
    job: str
    """The path of the job file."""

    hosts: dict[str, str]
    """A host name or IPv4 address for each trunk server, and for `ledger-0` to `ledger-3`. Add new
    hosts at the end, because nodes on one host get their ports in this order."""

    zones: dict[str, tuple[str, ...]] = {}
    """The servers and members of each zone, such as `north = ["trunk-0", "ledger-0"]`. By default,
    each machine is a zone."""

    admitted: Sites = ()
    """The hospitals that join after the start, such as `{ charite = 5000 }`. With `data.npz`, admit
    them in this order."""

    others: tuple[str, ...] = ()
    """Further operators, such as `["operator-ann"]`. They cannot sign or revoke certificates, or
    remove a job or a server."""

    port: Port = 7443
    """The port on which the trunk servers listen."""

    ledger_port: Port = 7380
    """The port on which the ledger members listen. They also use the next higher port."""

    threads: Threads = Threads()
    """How many cores the nodes compute on."""

    server_memory_gib: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    """The memory of each trunk server. The default is 4 GiB for each of its cores."""

    renew_for_days: Annotated[int, Meta(ge=0, le=7300)] = RENEW_FOR_DAYS
    """For how long a node may renew a certificate that you have signed. 0 forbids that."""

    def __post_init__(self) -> None:
        for name, host in self.hosts.items():
            if role_of(name) not in ("trunk", "ledger"):
                raise ValueError(
                    f"`hosts.{name}`: only trunk-N and ledger-N need a host. Remove this key."
                )
            if not _HOST.fullmatch(host):
                raise ValueError(
                    f"`hosts.{name}` cannot be {host!r}. Give a host name or an IPv4 address, "
                    "without a port."
                )
        self._check_zones()
        check_names("admitted", self.admitted)
        check_members("hosts", self.members)
        for name in self.others:
            if role_of(name) != "operator" or name == "operator":
                raise ValueError(f"`others` cannot contain {name!r}. Use operator-NAME.")
        addresses = [*self.servers.values()]
        addresses += [each for at in self.members.values() for each in (at.client, at.peer)]
        if len(set(addresses)) < len(addresses):
            raise ValueError(
                "`port` and `ledger_port` give two nodes on one host the same port. Choose numbers "
                "that are further apart."
            )

    def _check_zones(self) -> None:
        spellings: dict[str, str] = {}
        found: dict[str, str] = {}
        for zone, nodes in self.zones.items():
            if not (plain(zone) and zone.isprintable() and len(zone) <= MOST_ZONE_CHARACTERS):
                raise ValueError(
                    f"`zones`: a zone cannot be called {zone!r}. Give it a name of 1 to "
                    f"{MOST_ZONE_CHARACTERS} printable characters."
                )
            if (other := spellings.setdefault(plain(zone), zone)) != zone:
                raise ValueError(
                    f"`zones.{other}` and `zones.{zone}` look like one zone, but would count as "
                    "two. List its nodes under one name."
                )
            for node in nodes:
                if node not in self.hosts:
                    raise ValueError(
                        f"`zones.{zone}` has {node!r}, which is not under `[hosts]`. List only "
                        "trunk servers and ledger members, by name."
                    )
                if found.setdefault(node, zone) != zone:
                    raise ValueError(
                        f"`zones.{found[node]}` and `zones.{zone}` both have {node}. List each "
                        "node in one zone."
                    )
        if self.zones and (missing := [node for node in self.hosts if node not in found]):
            raise ValueError(
                f"`zones` leaves out {', '.join(missing)}. List every node of `[hosts]` in its "
                "zone, even one that has left the run."
            )

    @property
    def server_machine(self) -> Machine:
        return server_machine(self.threads.trunk, self.server_memory_gib)

    @property
    def zone_by_node(self) -> dict[str, str]:
        return {node: zone for zone, nodes in self.zones.items() for node in nodes}

    @property
    def servers(self) -> dict[str, str]:
        return {name: f"{host}:{self.port + n}" for name, host, n in self._sharing("trunk")}

    @property
    def members(self) -> dict[str, Member]:
        first = self.ledger_port
        return {
            name: Member(client=f"{host}:{first + 2 * n}", peer=f"{host}:{first + 2 * n + 1}")
            for name, host, n in self._sharing("ledger")
        }

    def _sharing(self, role: str) -> list[tuple[str, str, int]]:
        """The nodes of a role, each with its host and how many of them came before it there."""
        before: collections.Counter[str] = collections.Counter()
        found = []
        for name, host in self.hosts.items():
            if role_of(name) == role:
                found.append((name, host, before[host.lower()]))
                before[host.lower()] += 1
        return found


def load_alliance(path: Path) -> tuple[Alliance, Job]:
    """Reads an alliance file, and the job file that it names by a path relative to itself."""
    alliance = read_toml(path, Alliance)
    alliance = replace(alliance, job=str(path.parent / alliance.job))
    job = load_job(Path(alliance.job))
    missing = [name for name in job.servers + job.members if name not in alliance.hosts]
    if missing:
        raise BadInputError(
            f"{path}: `hosts.{missing[0]}` is missing. Give that node's host, even if the node has "
            "left the run."
        )
    if twice := by_name(alliance.admitted, len(job.studies)).keys() & job.founding:
        raise BadInputError(
            f"{path}: `admitted` has {min(twice)}, which is in the job's `studies` already. "
            "Give each later hospital a new name, as in `admitted = { st-marys = 5000 }`."
        )
    if job.zones:
        raise BadInputError(
            f"{alliance.job}: `zones` works only with `splitledger run`, on one machine. Remove "
            f"it, and name the zones under `[zones]` in {path}."
        )
    if job.start or job.event or job.pace or job.limits:
        raise BadInputError(
            f"{alliance.job}: `start`, `event`, `pace` and `limits` work only with `splitledger "
            "run`, on one machine. Remove them."
        )
    return alliance, job
