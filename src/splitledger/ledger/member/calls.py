"""A member's calls to the trunk servers, which are all that an operator reaches.

It tells them what it waits for, and swaps revocation lists with them. A server under `serve` is
several processes, and each needs both. So the member calls `serve`, and every open job that `serve`
names. That is all that it knows of jobs. It also offers each of them a way round a cut link.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import msgspec

from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.timing import LOOK_S
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import Addresses
from splitledger.protocol.release import QUEUE
from splitledger.storage.files import make_folder, write_durably
from splitledger.system.concurrency import Signal, Waits, race
from splitledger.transport.network import TlsNetwork
from splitledger.transport.renewals import keep_renewing
from splitledger.transport.resting import doze, stir
from splitledger.transport.trust import Trust
from splitledger.transport.tunnels import keep_offering
from splitledger.transport.upkeep import watch

CheckIns = Callable[[TlsNetwork, int, Callable[[Addresses], None]], Coroutine[Any, Any, None]]


class Calls:
    def __init__(self, config: NodeConfig) -> None:
        self._config, self._kit = config, RunFolder(Path(config.job).parent)
        self._credentials = Credentials(Path(config.credentials))
        self.trust = Trust(self._credentials)
        self._servers = dict(config.servers)
        self._networks: dict[str, TlsNetwork] = {}  # by label

    def close(self) -> None:
        for network in self._networks.values():
            network.close()

    async def run(self, generation: int, keep_checking_in: CheckIns) -> None:
        queue = {} if self._kit.is_on_one_machine else {QUEUE: generation}
        wanted, changed = queue | {"": generation}, Signal()  # the logs' generations, by label

        def heed(label: str, told: Addresses) -> None:
            nonlocal wanted
            self._servers = dict(self._networks[label].addresses) | self._servers
            wanted = told.open | queue if label == QUEUE else wanted
            changed.notify()
            if wanted.keys() != {QUEUE}:
                stir()

        async def call(label: str, number: int) -> None:
            network, heeding = self._network(label), functools.partial(heed, label)
            checking_in = keep_checking_in(network, number, heeding)
            await race(checking_in, swap(label), keep_offering(network))

        async def swap(label: str) -> None:
            """A server takes an order that cannot be undone only while these lists are fresh."""
            while True:
                await self._network(label).swap_lists_with_all()
                await doze(LOOK_S)

        async def call_all() -> None:
            while True:
                called = wanted
                for label in self._networks.keys() - called.keys():
                    self._networks.pop(label).close()
                calls = itertools.starmap(call, called.items())
                await race(changed.until(lambda: wanted != called), *calls)  # noqa: B023

        chores = [call_all(), watch(self._network(""), Waits())]
        if queue:
            chores += (
                self._keep_noting_servers(),
                keep_renewing(self._network(QUEUE), self._credentials),
            )
        await race(*chores)

    def _network(self, label: str) -> TlsNetwork:
        if label not in self._networks:
            self._networks[label] = TlsNetwork(self._credentials, {}, job=label, trust=self.trust)
        self._networks[label].learn(self._servers)
        return self._networks[label]

    async def _keep_noting_servers(self) -> None:
        """Those of its node file may all have left by its next start: see `load_kit`."""
        noted = self._config.servers
        while True:
            await doze(LOOK_S)
            if (servers := self._servers) != noted:
                with contextlib.suppress(OSError):  # then it tries again
                    make_folder(self._kit.queue)
                    content = msgspec.json.encode(servers)
                    await asyncio.to_thread(write_durably, self._kit.known_servers, content)
                    noted = servers
