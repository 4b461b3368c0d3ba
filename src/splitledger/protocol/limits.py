"""What follows for the other nodes from the limits that a hospital has set itself.

A hospital states its speed and each of its *rests* in the log, with `Limited`. A rest is a time
outside its hours. The log outlasts every server, so the hospital's machine may even be off while it
rests. No step is decided by any of this.

Whatever cannot be undone goes by the rest's length, which a server adds to its own patience. So no
two machines' clocks are compared, and no clock that jumps can retire a hospital. The time of its
return is only for people.
"""

from collections.abc import Iterable, Mapping

from splitledger.config.limits import spelt
from splitledger.protocol.entries import Limit

LATE_BACK_S = 300  # for a machine that was off to start, and for two clocks that differ


def is_to_be_stated(own: Limit, logged: Limit) -> bool:
    """A rest shortens as time passes, which is no news. It grows if the clock is put back."""
    is_another = (own.kbit_s, own.back_minute) != (logged.kbit_s, logged.back_minute)
    return is_another or own.rest_s > logged.rest_s


def rests_of(limits: Mapping[str, Limit], hospitals: Iterable[str]) -> dict[str, Limit]:
    """Returns those of the hospitals whose last word is that they rest."""
    return {name: limits[name] for name in hospitals if name in limits and limits[name].rest_s}


def is_resting(limit: Limit, time_s: float, is_seen: bool) -> bool:
    """For people. A hospital that is neither seen nor back in time is absent like any other."""
    return bool(limit.rest_s) and (is_seen or time_s < limit.back_s + LATE_BACK_S)


def describe_rest(limit: Limit, time_s: float) -> str:
    if is_resting(limit, time_s, is_seen=False):
        return f"outside its hours until {spelt(limit.back_s)}"
    return f"not back, although its hours began on {spelt(limit.back_s)}"
