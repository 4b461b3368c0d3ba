"""Says how many of a hospital's places in flight it may use.

No more steps are open than can finish within their leases, judging by the last that was saved.
"""

LEASE_SHARE = 0.75  # that steps are planned to use. The rest is for a link that falters.
_LEAST_S = 1e-4


class Places:
    def __init__(self, in_flight: int) -> None:
        self._in_flight = in_flight
        self.most_steps = 1  # that may be open

    def note_saved(self, took_s: float, longest_stage_s: float, lease_s: float) -> None:
        """Each further step can hold one up for as long as it takes in its busiest stage."""
        spare_s = max(0.0, LEASE_SHARE * lease_s - took_s)
        self.most_steps = min(self._in_flight, 1 + int(spare_s / max(longest_stage_s, _LEAST_S)))

    def note_overrun(self) -> None:
        self.most_steps = 1
