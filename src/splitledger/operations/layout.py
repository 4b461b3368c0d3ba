"""Judges where an alliance's servers and members run: which losses it survives, and which not.

`provision` refuses a layout in which the loss of one machine or one zone could lose saved steps.
It accepts one in which training would only wait, and says so.
"""

import itertools
import socket
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from splitledger.config.alliance import Alliance
from splitledger.config.folder import RunFolder
from splitledger.config.job import MEMBERS, Job
from splitledger.config.names import as_choices
from splitledger.config.node import NodeConfig, host_of, role_of
from splitledger.errors import BadInputError
from splitledger.protocol.machines import FEWEST_ZONES, Machines

_MOST_MEMBERS_LOST = 2  # a commit is on three members' disks
_MOST_MEMBERS_AWAY = 1  # and needs three that work


def check_layout(
    path: Path, alliance: Alliance, job: Job, folder: RunFolder, gone: Collection[str]
) -> None:
    """Raises if the loss of one machine or zone could lose saved steps.

    The servers that are `gone` stay in the file, and hold nothing.
    """
    addresses = _addresses_by_node(alliance.hosts)
    _check_machines(path, alliance, job)
    _check_addresses(path, alliance, folder, addresses)
    if alliance.zones:
        # An alliance that exists may gain its second zone with a server that is yet to be added.
        servers = alliance.servers if folder.authorities.exists() else job.servers
        _check_zones(path, alliance, {*servers} - {*gone}, addresses)


def what_it_survives(config: NodeConfig, gone: Collection[str] = ()) -> Iterator[str]:
    """Says what the loss of each zone would do to the nodes that a node file names."""
    machines = Machines.at(config.servers, config.zones)
    if not config.zones.of:
        yield (
            "No zones are named, so each machine counts as one. The loss of several machines at "
            "once, as of a data centre, can lose saved steps: name such groups under `[zones]`."
        )
    for zone in config.zones.names:
        nodes = config.zones.nodes_in(zone)
        members = [node for node in nodes if node in MEMBERS]
        left = machines.count_zones(config.servers.keys() - {*nodes, *gone})
        lacking = ["ledger members"] * (len(members) > _MOST_MEMBERS_AWAY)
        lacking += ["trunk servers"] * (left < FEWEST_ZONES)
        outcome = "nothing is lost, and training goes on"
        if not left or len(members) > _MOST_MEMBERS_LOST:
            outcome = "saved steps are lost"
        elif lacking:
            outcome = f"nothing is lost, but training waits for its {' and '.join(lacking)}"
        yield f"If the zone {zone} ({as_choices(nodes)}) is lost, {outcome}."


def neighbours_of(server: str, config: NodeConfig) -> list[str] | None:
    """Returns the other servers and members on a server's machine, or None if that is not known.

    A member usually has a host name of its own, which may lead to a server's machine.
    """
    members = {name: member.client for name, member in config.members.items()}
    hosts = {name: host_of(address) for name, address in (config.servers | members).items()}
    if server not in hosts:
        return None
    addresses = _addresses_by_node(hosts)
    others = (node for node in hosts if node != server)
    found = [node for node in others if _are_together(node, server, hosts, addresses)]
    return found if found or all(addresses[node] for node in (server, *members)) else None


def _are_together(
    one: str, other: str, hosts: Mapping[str, str], addresses: Mapping[str, set[str]]
) -> bool:
    return hosts[one].lower() == hosts[other].lower() or bool(addresses[one] & addresses[other])


def _check_zones(
    path: Path, alliance: Alliance, servers: Collection[str], addresses: dict[str, set[str]]
) -> None:
    zone_of, trial = alliance.zone_by_node, "For a trial, give `--trial`."
    for one, other in itertools.combinations(alliance.hosts, 2):
        if zone_of[one] != zone_of[other] and _are_together(one, other, alliance.hosts, addresses):
            raise BadInputError(
                f"{path}: `zones.{zone_of[one]}` has {one} and `zones.{zone_of[other]}` has "
                f"{other}, but both are on the machine {alliance.hosts[one]}. List all the nodes "
                f"of a machine in one zone. {trial}"
            )
    for zone, nodes in alliance.zones.items():
        if len(members := {*nodes} & {*MEMBERS}) > _MOST_MEMBERS_LOST:
            raise BadInputError(
                f"{path}: `zones.{zone}` has {len(members)} ledger members, so the loss of that "
                f"zone could lose saved steps. Leave at most {_MOST_MEMBERS_LOST} there, or only "
                f"{_MOST_MEMBERS_AWAY} for training to go on without that zone. {trial}"
            )
    if len(zones := {zone_of[server] for server in servers}) < FEWEST_ZONES:
        raise BadInputError(
            f"{path}: `zones.{min(zones)}` has every trunk server of the job, so the loss of that "
            f"zone would lose saved steps. Put one of them in another zone. {trial}"
        )


def _check_machines(path: Path, alliance: Alliance, job: Job) -> None:
    """No machine's loss may lose a saved step. A server that is added later can only help."""
    for one, other in itertools.combinations(MEMBERS, 2):
        if alliance.hosts[one].lower() == alliance.hosts[other].lower():
            raise BadInputError(
                f"{path}: `hosts.{one}` and `hosts.{other}` are both {alliance.hosts[one]}, so the "
                f"loss of that machine could lose saved steps. Give each of the {len(MEMBERS)} "
                "ledger members a host of its own, which trunk servers may share. For a trial, "
                "give `--trial`."
            )
    if Machines.at(alliance.servers).count_machines(job.servers) < FEWEST_ZONES:
        fix = f"Give `hosts.{job.servers[-1]}` another host."
        if job.trunk_servers == 1:
            fix = f"Raise `trunk_servers` in {alliance.job}, and give `hosts.trunk-1` another host."
        raise BadInputError(
            f"{path}: `hosts` puts every trunk server of the job on {alliance.hosts['trunk-0']}, "
            f"so the loss of that machine would lose saved steps. {fix} The server may share a "
            "ledger member's host. For a trial, give `--trial`."
        )


def _check_addresses(
    path: Path, alliance: Alliance, folder: RunFolder, addresses: dict[str, set[str]]
) -> None:
    """Nodes know a machine by its host's spelling, so one that is spelt twice would count twice."""
    hosts = {name: host.lower() for name, host in alliance.hosts.items()}
    for one, other in itertools.combinations(hosts, 2):
        shared = addresses[one] & addresses[other]
        if not shared or hosts[one] == hosts[other] or role_of(one) != role_of(other):
            continue
        if role_of(one) == "ledger":
            fix = "Give each ledger member a machine of its own."
        elif all(folder.kit(name).job_file.exists() for name in (one, other)):
            continue  # a server's host cannot be changed, and stays in the file after it has left
        else:
            fix = "Spell that machine's host in the same way on every line."
        raise BadInputError(
            f"{path}: `hosts.{one}` and `hosts.{other}` both lead to {min(shared)}, but would "
            f"count as two machines, so the loss of that one could lose saved steps. {fix} For a "
            "trial, give `--trial`."
        )


def _addresses_by_node(hosts: Mapping[str, str]) -> dict[str, set[str]]:
    with ThreadPoolExecutor(32) as threads:
        return dict(zip(hosts, threads.map(_addresses_of, hosts.values()), strict=True))


def _addresses_of(host: str) -> set[str]:
    try:
        return {str(found[4][0]) for found in socket.getaddrinfo(host, None, socket.AF_INET)}
    except (OSError, UnicodeError):  # its name need not exist yet, or be known here
        return set()
