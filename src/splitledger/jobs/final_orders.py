"""An operator's own record of its final orders, which a restore of all servers cannot take back.

Each order is noted with the length and the chain hash of a queue that had it. The order is *lost*
if the servers' queue no longer begins like that, and the operator's next change gives it again.
Only `remove` gives a removal again. The note may be from a backup, and the job rescued since.
A `stop` is also lost if it never reached the queue, or if its signer has been revoked.
"""

import contextlib
import logging
from pathlib import Path

import msgspec

from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Cancelled, LeftOut, Removed, StopAt
from splitledger.storage.files import files_in, write_durably

log = logging.getLogger(__name__)

Final = Cancelled | LeftOut | Removed | StopAt


def note(copy: QueueReplica, order: Final) -> None:
    """Notes an order that is in force in the copy. A full disk must not make `remove` fail."""
    try:
        write_durably(_path(copy, order), encode((order, copy.count, copy.chain)), is_shared=True)
    except OSError as error:
        log.warning("This order cannot be noted, so repeat it after any restore: %s", error)


def forget(copy: QueueReplica, order: Final) -> None:
    _path(copy, order).unlink(missing_ok=True)


def was_removed(copy: QueueReplica, run: str) -> bool:
    return _path(copy, Removed(run, 0)).exists()


def was_stopped(copy: QueueReplica, run: str) -> bool:
    return _path(copy, StopAt(run, 0)).exists()


def lost(copy: QueueReplica) -> list[Final]:
    """Returns the lost orders about the jobs that the queue has. A job comes after its heirs."""
    orders, runs = list[Final](), [*copy.queue.by_run]
    for path in files_in(copy.queue_folder, "*.order"):
        # A damaged note is like none, which costs something only after a restore.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, ValueError):
            noted = msgspec.msgpack.decode(path.read_bytes(), type=tuple[Final, int, bytes])
            order, count, chain = noted
            if not (job := copy.queue.by_run.get(order.run)):
                continue
            is_retried = isinstance(order, Cancelled | Removed) and job.attempt > order.attempt
            if copy.queue.chains[count : count + 1] != [chain] and not is_retried:
                orders.append(order)
            elif isinstance(order, StopAt):
                has_ended = job.finished or job.has_final_snapshot or job.is_removed
                orders += [order] * (not (has_ended or job.is_stopped_by(order.saved)))
            elif is_retried or not copy.queue.is_in_force(order, copy.config.name):
                forget(copy, order)  # as `retry` has undone it
    return sorted(orders, key=lambda each: (isinstance(each, Removed), -runs.index(each.run)))


def _path(copy: QueueReplica, order: Final) -> Path:
    what = f"without-{order.site}" if isinstance(order, LeftOut) else type(order).__name__.lower()
    return copy.queue_folder / f"{order.run}.{what}.order"
