"""What the server that times a step's lease proposes for it, once its `Save` is on its way.

A lease runs on that one server's monotonic clock. No clock can call back a `Save` that has left, so
the server waits to read it in the log, and only then looks at the clock. What it sees there is the
`Seal`: evidence from after the commit, which stays true however late it lands.
"""

import math
from dataclasses import dataclass

from splitledger.protocol.entries import Refuse, Save, Seal
from splitledger.protocol.state import State
from splitledger.protocol.steps import Step


def lease_for(pass_s: float) -> int:
    """A lease with room for steps beside this one, for the disks and for the ledger.

    `pass_s` is what one pass takes alone, on the link and in computing. Every lease that a message
    advises comes from here.
    """
    return math.ceil(3 * pass_s + 1)


def is_tight(lease_s: float, pass_s: float) -> bool:
    """Whether such a pass may overrun this lease with nothing else amiss."""
    return lease_s < 2 * pass_s + 0.25


@dataclass(frozen=True)
class Lease:
    step: Step
    expires_s: float

    def verdict(self, save: Save, state: State, now_s: float) -> Seal | Refuse | None:
        """None while the `Save` may yet land in time. Read the clock after the log.

        A `Seal` with no time left refuses the step: see `State._seal`.
        """
        if state.prepared(self.step.id) == save:
            return Seal(self.step.id, math.floor(1000 * (self.expires_s - now_s)))
        if now_s >= self.expires_s or state.is_over(self.step.id):
            return Refuse(self.step, "lease-expired")
        return None
