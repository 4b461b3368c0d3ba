"""A member's calls to the trunk servers, which are all that an operator reaches.

It tells them what it waits for, and swaps revocation lists with them. A server under `serve` is
several processes, and each needs both. So the member calls `serve`, and every open job that `serve`
names. That is all that it knows of jobs.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from pathlib import Path

import msgspec

from splitledger.concurrency import Waits, every, race
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.timing import CHECK_IN_EVERY_S, LOOK_S
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import MAX_WAITING_CHARACTERS, Addresses, CheckIn
from splitledger.protocol.ports import LinkError
from splitledger.protocol.release import QUEUE
from splitledger.storage.files import make_folder, write_durably
from splitledger.transport.network import TlsNetwork
from splitledger.transport.trust import Trust
from splitledger.transport.upkeep import watch


class Calls:
    def __init__(self, config: NodeConfig) -> None:
        self._config, self._kit = config, RunFolder(Path(config.job).parent)
        self._credentials = Credentials(Path(config.credentials))
        self.trust = Trust(self._credentials)
        self._servers = self._noted = dict(config.servers)
        self._networks: dict[str, TlsNetwork] = {}  # by label
        self._generations: dict[str, int] = {}  # of the log of each label that it calls

    def close(self) -> None:
        for network in self._networks.values():
            network.close()

    async def run(self, generation: int, describe_wait: Callable[[], str]) -> None:
        queue = {} if self._kit.is_on_one_machine else {QUEUE: generation}
        self._generations = queue | {"": generation}
        watching = watch(self._network(""), Waits())
        await race(self._keep_checking_in(queue, describe_wait), self._keep_swapping(), watching)

    def _network(self, label: str) -> TlsNetwork:
        if label not in self._networks:
            self._networks[label] = TlsNetwork(self._credentials, {}, job=label, trust=self.trust)
        self._networks[label].learn(self._servers)
        return self._networks[label]

    async def _keep_swapping(self) -> None:
        """A server takes an order that cannot be undone only while the members' lists are fresh."""
        while True:
            await every(self._network(label).swap_lists_with_all() for label in self._generations)
            await asyncio.sleep(LOOK_S)

    async def _keep_checking_in(self, queue: dict[str, int], describe: Callable[[], str]) -> None:
        for turn in itertools.count():
            await asyncio.sleep(CHECK_IN_EVERY_S)
            server, labels = [*self._servers][turn % len(self._servers)], [*self._generations]
            answers = await every(self._check_in(server, label, describe()) for label in labels)
            if told := dict(zip(labels, answers, strict=True)).get(QUEUE):
                self._generations = told.open | queue
            for label in self._networks.keys() - self._generations.keys():
                self._networks.pop(label).close()
            if queue and self._servers != self._noted:
                with contextlib.suppress(OSError):  # then it tries again at its next turn
                    await asyncio.to_thread(self._note_servers)

    async def _check_in(self, server: str, label: str, waiting: str) -> Addresses | None:
        """It learns of added servers, so that it hears of revocations when the first have left."""
        network, zoned_s = self._network(label), self._config.zones.named_s
        said = CheckIn(self._generations[label], waiting[:MAX_WAITING_CHARACTERS], zoned_s)
        with contextlib.suppress(LinkError):
            async with network.dial(server) as channel:
                await channel.send(said)
                told = await channel.receive(Addresses)
            network.learn(told.added)
            self._servers = dict(network.addresses) | self._servers
            return told
        return None

    def _note_servers(self) -> None:
        """Those of its node file may all have left by its next start: see `load_kit`."""
        make_folder(self._kit.queue)
        write_durably(self._kit.known_servers, msgspec.json.encode(servers := self._servers))
        self._noted = servers
