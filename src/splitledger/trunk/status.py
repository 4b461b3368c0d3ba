"""What a trunk server tells an operator of itself and of the run. Nothing is decided by it."""

from dataclasses import dataclass

from splitledger.concurrency import Waits
from splitledger.protocol.messages import MAX_WAITING_CHARACTERS, Inspect, Status, Vitals
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.room import Room
from splitledger.trunk.archive import Archive
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.repair import Repair
from splitledger.trunk.replication import Replication
from splitledger.trunk.snapshots import Snapshots


@dataclass
class Inspection:
    _archive: Archive
    _replication: Replication
    _log_reader: LogReader
    _room: Room
    _repair: Repair
    _snapshots: Snapshots
    _waits: Waits

    def vitals(self) -> Vitals:
        return Vitals(
            position=self._archive.state.position,
            replicated=self._replication.replicated,
            ready=self._log_reader.ready,
            load=self._room.load,
            held_bytes=self._room.held_bytes,
            peak_held_bytes=self._room.peak_bytes,
            waiting=self._waits.describe()[:MAX_WAITING_CHARACTERS],
        )

    async def status(self, request: Inspect) -> Status:
        state, chain_hash_at = self._archive.state, self._archive.chain_hash_at
        was_ready = self._log_reader.ready  # and so able to tell that a log ends too soon
        if request.seen and await self._log_reader.contradicts(*request.seen):
            raise DeclinedError("forked")
        finished = state.finished and await self._replication.until_replicated(state.position, 1.0)
        holds_all = self._repair.settled and self._snapshots.held == len(state.snapshots)
        return Status(
            position=state.position,
            replicated=(self._replication.replicated, chain_hash_at(self._replication.replicated)),
            ready=was_ready and self._log_reader.ready,
            saved=state.saved,
            refused=state.refused,
            steps_left=state.steps_left,
            version=state.version,
            saved_by_hospital={name: each.batches.saved for name, each in state.accounts.items()},
            snapshots=state.snapshots,
            retired=state.retired,
            finished=finished,
            settled=finished and holds_all,
            held_bytes=self._room.held_bytes,
            peak_held_bytes=self._room.peak_bytes,
            studies_by_hospital={name: each.studies for name, each in state.accounts.items()},
            roster=state.roster,
            moves=state.moves,
            pauses=state.pauses,
            paused=state.paused,
            pruned=state.pruned,
            durable=self._archive.durable,
            auroc_by_hospital={
                name: account.score.auroc_thousandths / 1000
                for name, account in state.accounts.items()
                if account.score
            },
        )
