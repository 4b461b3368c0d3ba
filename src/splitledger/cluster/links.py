"""Which address each node dials for each other: its own, or a relay's that can slow or cut it.

Only the links that the job paces or may cut go through a relay, so the others cost nothing.
"""

import asyncio
import collections
import contextlib
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator

import msgspec

from splitledger.cluster.machine import HOST, free_addresses, usable_cores
from splitledger.cluster.relay import Conditions, Cut, Plan, Route
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.node.process import dying_with_us
from splitledger.system.whole_files import files_in

CUTS = ("isolate", "mute", "deafen")
_CORES_A_RELAY = 3


class Links(contextlib.ExitStack):
    """Holds the ports, and the relays' processes, until it is closed."""

    def __init__(self, job: Job, folder: RunFolder) -> None:
        super().__init__()
        self._log = folder.log("relays")
        # Otherwise an added server is dialled where the log says, as it is in every copy of a run.
        added = (path.name for path in files_in(folder.added_servers, "trunk-*[0-9]"))
        listening = [*dict.fromkeys([*job.servers, *added]), *job.members]
        addresses = self.enter_context(free_addresses(len(listening) + len(job.members)))
        self.listens = dict(zip(listening, addresses, strict=False))
        self.peer_listens = dict(zip(job.members, addresses[len(listening) :], strict=True))
        self._paces = {name: pace for pace in job.pace for name in job.targets(pace.target)}
        self._relayed: dict[tuple[str | None, str], socket.socket] = {}
        self._relays: list[subprocess.Popen[bytes]] = []
        self._cuts: list[Cut] = []
        self._credentials = {name: str(folder.credentials(name)) for name in job.members}
        for link in _relayed_links(job):
            self._relayed[link] = self.enter_context(socket.create_server((HOST, 0), backlog=1024))

    def address(self, dialler: str, target: str) -> str:
        return self._through_relay(dialler, target) or self.listens[target]

    def peer_address(self, member: str) -> str:
        return self._through_relay(None, member) or self.peer_listens[member]

    def start_relays(self) -> None:
        """All the links of one dialler go to one relay, as they share its bandwidth."""
        by_dialler = collections.defaultdict(list)
        for (dialler, target), listener in self._relayed.items():
            address = (self.listens if dialler else self.peer_listens)[target]
            by_dialler[dialler].append(Route(listener.fileno(), dialler, target, address))
        if between_members := by_dialler.pop(None, None):
            self._start_relay(between_members)  # or a busy relay would cost etcd its elections
        shares = list(by_dialler.values())
        count = min(len(shares), max(1, usable_cores() // _CORES_A_RELAY))
        for first in range(count):
            self._start_relay([route for share in shares[first::count] for route in share])

    async def watch_relays(self) -> None:
        while all(relay.poll() is None for relay in self._relays):
            await asyncio.sleep(0.5)
        raise FatalError(
            f"A process that relays the simulated links has died (see {self._log}). Run the same "
            "command to resume."
        )

    @contextlib.contextmanager
    def cut(self, nodes: Iterable[str], outgoing: bool, incoming: bool) -> Iterator[None]:
        """Parts these nodes from all others. They still reach each other."""
        self._cuts.append(cut := Cut(frozenset(nodes), outgoing, incoming))
        self._announce()
        try:
            yield
        finally:
            self._cuts.remove(cut)
            self._announce()

    def _through_relay(self, dialler: str | None, target: str) -> str | None:
        listener = self._relayed.get((dialler, target))
        return f"{HOST}:{listener.getsockname()[1]}" if listener else None

    def _start_relay(self, routes: list[Route]) -> None:
        self._log.parent.mkdir(exist_ok=True)
        with self._log.open("ab") as log:
            relay = subprocess.Popen(
                [sys.executable, "-P", "-m", "splitledger.cluster.relay"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                pass_fds=[route.listener for route in routes],
                process_group=0,
                preexec_fn=dying_with_us(),
            )
        self.callback(relay.communicate)
        self.callback(relay.kill)
        self._relays.append(relay)
        _tell(relay, Plan(routes, self._paces, self._credentials))

    def _announce(self) -> None:
        """Returns once every relay obeys, or has died."""
        for relay in self._relays:
            _tell(relay, Conditions(self._cuts))
        for relay in self._relays:
            assert relay.stdout is not None
            relay.stdout.readline()


def _relayed_links(job: Job) -> list[tuple[str | None, str]]:
    """As dialler and target. No dialler stands for etcd's traffic between members."""
    paced = {name for pace in job.pace for name in job.targets(pace.target)}
    cuts = (event.target for event in job.event if event.action in CUTS and event.target)
    touched = paced | {name for target in cuts for name in job.targets(target)}
    core = [*job.servers, *job.members]
    links = [(hospital, server) for hospital in job.hospitals for server in job.servers]
    links += [(dialler, target) for dialler in core for target in core if dialler != target]
    between_members = [(None, member) for member in job.members if touched & set(job.members)]
    return [*(link for link in links if touched & set(link)), *between_members]


def _tell(relay: subprocess.Popen[bytes], order: Plan | Conditions) -> None:
    assert relay.stdin is not None
    with contextlib.suppress(BrokenPipeError):  # `watch_relays` will notice
        relay.stdin.write(msgspec.json.encode(order) + b"\n")
        relay.stdin.flush()
