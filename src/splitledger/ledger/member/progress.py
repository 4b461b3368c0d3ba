"""How far the log is known to have come, remembered where the loss of a state folder leaves it.

If every state folder is emptied or put back at once, the nodes agree with each other, and would
quietly train the lost steps again. So a member notes, beside its credentials, a position that two
trunk servers have said is on their disks, and bootstraps no ledger that ends before it.
"""

import asyncio
import logging
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.storage.files import read_line, with_checksum, write_durably

log = logging.getLogger(__name__)


class Progress:
    def __init__(self, config: NodeConfig) -> None:
        self._path = Path(config.credentials) / f"reached-{config.run}"
        self._durable: dict[str, int] = {}  # by server
        self._replication = min(2, len(config.servers))
        self.reached = int(read_line(self._path) or 0)  # if it is damaged, the others have theirs

    async def note(self, server: str, durable: int) -> None:
        """One server's word is not enough: its key may be stolen, or its disk lost."""
        self._durable[server] = durable
        furthest = sorted(self._durable.values())[-self._replication :]
        if len(furthest) < self._replication or furthest[0] <= self.reached:
            return
        self.reached = furthest[0]
        try:
            await asyncio.to_thread(write_durably, self._path, with_checksum(b"%d" % self.reached))
        except OSError as error:
            log.warning("cannot note how far the log has come: %s", error)
