"""Takes a rebuild past a step that does not give the gradient that the log has.

The machine that errs may be one of today's, so the step is first computed at other servers. If two
agree with each other and not with the log, the step was *saved wrongly*. Its gradient can never be
had again, so the hospital applies the right one. From there on its weights are those that the
steps should have given. They drift away from the lost ones, and so do all later gradients, but they
fit the same trunk as well: see journal/faulty-servers.md.

Other studies would give other gradients too, and must never be trained on in this way: they may be
of a patient who has opted out, or have labels that undo their protection. So a hospital goes past
a step only if its own vote for that step shows that it has read the same inputs (`Store.vouch`).
"""

import asyncio
import itertools
import logging
from dataclasses import dataclass

from splitledger.config.timing import AVOID_S
from splitledger.hospital.home import LostVersionError
from splitledger.hospital.rebuilding import Recomputed, Recomputer
from splitledger.hospital.servers import Servers
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Save
from splitledger.system.concurrency import Waits

log = logging.getLogger(__name__)

_MOST_RESULTS = 8  # that differ, or are not finite


@dataclass
class WrongSteps:
    _run: str
    _store: Store
    _servers: Servers
    _recomputer: Recomputer
    _waits: Waits

    def __post_init__(self) -> None:
        self._has_parted = False  # from the log's gradients, so that a difference says nothing

    def is_as_saved(self, save: Save, gradient: bytes) -> bool:
        is_same = self._store.is_gradient_of(save, gradient)
        self._has_parted &= not is_same
        return is_same

    async def gradient_for(self, save: Save, first: Recomputed) -> bytes | None:
        """Returns what to apply for a step with the same inputs, or None if that is not known."""
        state, gradient = self._store.state, first.gradient
        if not (self._has_parted and gradient):
            gradient = await self._agreed(save, first)
        if not gradient or self.is_as_saved(save, gradient):
            return gradient or None
        step = save.step.id.text(self._run)
        if self._store.is_rewound:  # its present weights are whole, and may follow from that step
            raise LostVersionError(f"Step {step}, which {save.server} computed, was saved wrongly.")
        if state.parted_at is None:
            state.parted_at = state.applied
            log.error(
                "step %s (batch %d) was saved with a wrong number, from %s or from this machine. "
                "The rebuild goes on with the right result, so the weights will differ from the "
                "lost ones. Tell the operator, and evaluate the model again.",
                *(step, save.step.batch, save.server),
            )
        self._has_parted = True
        return gradient

    async def _agreed(self, save: Save, first: Recomputed) -> bytes:
        """Returns the log's gradient, or one that two servers give, or else nothing.

        One server's word says nothing new the second time, so this waits for another server.
        """
        weights, heard = self._store.state.state_after(save.private_version), [first]
        turns = itertools.count(1)
        with self._waits.on("a second trunk server, to confirm the result of a step"):
            while len(heard) < _MOST_RESULTS:
                again = await self._recomputer.saved_step(save, weights, next(turns))
                alike = {each.server for each in heard if each.gradient == again.gradient}
                is_agreed = bool(alike - {again.server} if self._servers.count > 1 else alike)
                if again.gradient and (is_agreed or self.is_as_saved(save, again.gradient)):
                    return again.gradient
                if again.gradient and alike:
                    await asyncio.sleep(AVOID_S)
                    self._servers.forget_failures()
                else:
                    heard.append(again)
        return b""
