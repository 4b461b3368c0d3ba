"""The hospitals' refusals that a trunk server holds while it cannot reach the ledger.

A hospital must be able to withdraw at any time, and for good, even if it then loses its own disk.
So this is the one kind of notice that a server takes without the ledger. It needs no order, as no
other notice can undo it.
"""

import asyncio

from splitledger.jobs.queue_follower import QueueFollower
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Answer, Notice, decode_notice
from splitledger.storage.files import files_in, make_folder, write_durably


class Withdrawals:
    def __init__(self, copy: QueueReplica, follower: QueueFollower) -> None:
        self._copy, self._follower = copy, follower
        self._held: dict[str, tuple[str, Answer, Notice]] = {}  # with their sites, by file name

    @property
    def held(self) -> list[tuple[str, Answer]]:
        return [(site, answer) for site, answer, _ in self._held.values()]

    def read(self) -> None:
        for path in files_in(self._copy.queue_folder, "*.withdrawal"):
            if (notice := decode_notice(path.read_bytes())) and (found := self._in(notice)):
                self._held[path.name] = *found, notice

    async def hold(self, notice: Notice) -> bool:
        """Stores the notice if it is a withdrawal, and returns whether it is."""
        if not (found := self._in(notice)):
            return False
        path = (
            make_folder(self._copy.queue_folder) / f"{notice.statement.run}.{found[0]}.withdrawal"
        )
        await asyncio.to_thread(write_durably, path, encode(notice), is_shared=True)
        self._held[path.name] = *found, notice
        return True

    async def hand_in(self) -> None:
        for name, (*_, notice) in [*self._held.items()]:
            if await self._follower.submit(notice):
                (self._copy.queue_folder / name).unlink(missing_ok=True)
                del self._held[name]

    def _in(self, notice: Notice) -> tuple[str, Answer] | None:
        said, queue = notice.statement, self._copy.queue
        if isinstance(said, Answer) and said.says == "declined" and said.run in queue.by_run:
            return (signer.name, said) if (signer := queue.signer_of(notice)) else None
        return None
