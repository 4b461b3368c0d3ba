"""Takes a rebuild past a step that does not give the gradient that the log has.

The machine that errs may be one of today's, so two servers must first agree with each other and not
with the log (`opinions.py`). The step was then *saved wrongly*. Its gradient can never be had
again, so the hospital applies the right one. From there on its weights are those that the steps
should have given. They drift away from the lost ones, and so do all later gradients, each of which
needs two servers too. They fit the same trunk as well: see journal/faulty-servers.md.

Other studies would give other gradients too, and must never be trained on in this way: they may be
of a patient who has opted out, or have labels that undo their protection. So a hospital goes past
a step only if its own vote for that step shows that it has read the same inputs (`Store.vouch`).
"""

import logging

from splitledger.hospital.home import LostVersionError
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Save

log = logging.getLogger(__name__)


def go_past(save: Save, run: str, store: Store) -> None:
    """Notes that the hospital applies the right gradient of a step that was saved wrongly."""
    state, step = store.state, save.step.id.text(run)
    if store.is_rewound:  # its present weights are whole, and may follow from that step
        raise LostVersionError(f"Step {step}, which {save.server} computed, was saved wrongly.")
    if state.parted_at is None:
        state.parted_at = state.applied
        log.error(
            "step %s (batch %d) was saved with a wrong number, from %s or from this machine. "
            "The rebuild goes on with the right result, so the weights will differ from the "
            "lost ones. Tell the operator, and evaluate the model again.",
            *(step, save.step.batch, save.server),
        )
