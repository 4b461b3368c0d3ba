"""Handles steps that outlast their leases, so that a hospital does not retry for ever.

After an overrun, `places.py` runs one step at a time. If even a lone step overruns a lease that
cannot grow, the hospital times a *trial pass*, which changes nothing and so has no lease, and says
what lease that calls for. It stops if trial after trial shows that the lease is too short.
"""

import collections
import contextlib
from dataclasses import dataclass

from splitledger.config.job import Job
from splitledger.config.timing import LONGEST_LEASE_S, TOO_SLOW_AT_FIRST_S, TOO_SLOW_LATER_S
from splitledger.errors import FatalError
from splitledger.hospital.home import LostVersionError
from splitledger.hospital.rebuilding import Recomputer
from splitledger.hospital.state import HospitalState
from splitledger.protocol.lease import is_tight, lease_for
from splitledger.protocol.models import NonFiniteError
from splitledger.system.concurrency import now_s

_TRIALS = 3  # in a row, before it stops


@dataclass
class Overruns:
    _job: Job
    _state: HospitalState
    _recomputer: Recomputer

    def __post_init__(self) -> None:
        self._longest_s = self._job.lease_s or LONGEST_LEASE_S  # that a lease can become
        self._in_a_row = 0  # those that were open together count as one
        self._slow_passes_s = collections.deque[float](maxlen=_TRIALS)
        self._slow_since_s = 0.0
        self._found = ""  # by the last trial

    @property
    def advice(self) -> str:
        """For `refusals.py` to give, while steps are refused for their leases."""
        untried = "if that continues, remove or raise `lease_s` in every job file"
        return self._found or (untried if self._job.lease_s else "")

    def note_saved(self) -> None:
        self._in_a_row = 0
        self._slow_passes_s.clear()
        self._found = ""

    def note_overrun(self, lease_s: float, was_last_open: bool) -> None:
        self._in_a_row += was_last_open and lease_s >= self._longest_s

    @property
    def calls_for_a_trial(self) -> bool:
        return self._in_a_row > 1

    async def run_trial(self, batch: int, version: int) -> None:
        """Raises `FatalError` if the lease is too short for this batch."""
        with contextlib.suppress(NonFiniteError, LostVersionError):
            state = self._state.states[-1]
            self._judge(await self._recomputer.time_a_pass(batch, state, version))

    def _judge(self, pass_s: float) -> None:
        lease_s, slow_s = self._longest_s, self._slow_passes_s
        if not is_tight(lease_s, pass_s):
            slow_s.clear()
            self._found = (
                "a pass fits the lease, so the servers' or the ledger's disks or links are slow. "
                "Remove `lease_s` from every job file, and leases will allow for that"
            )
            return
        if not slow_s:
            self._slow_since_s = now_s()
        slow_s.append(pass_s)
        self._found = fix = f"raise `lease_s` in every job file to {lease_for(max(slow_s))}"
        # The first batch is as large as any. If that was saved, what is slow now may recover.
        # And if a pass does fit, a passing fault may be what the steps lost their time to.
        is_hopeless = not self._state.batches.below and min(slow_s) >= lease_s
        patience_s = TOO_SLOW_AT_FIRST_S if is_hopeless else TOO_SLOW_LATER_S
        if len(slow_s) == _TRIALS and now_s() - self._slow_since_s >= patience_s:
            raise FatalError(
                f"Every step overruns its lease. A pass through the trunk takes {pass_s:.1f} s "
                f"from this hospital, and its lease is {lease_s:g} s. To continue, "
                f"{fix}{' or remove it' if self._job.lease_s else ''}, and start the trunk servers "
                "and this hospital again."
            )
