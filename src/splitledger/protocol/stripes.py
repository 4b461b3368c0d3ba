"""Divides a step's two large payloads into *stripes*, each of which has a connection to itself.

One TCP connection carries at most a window in each round trip, and Linux's windows end at a few
MiB. One connection is also encrypted by one core. So on a long or fast path a hospital asks for
stripes, and the server's `Grant` says how many it has room for (journal/stripes.md).

TCP keeps a connection's speed only while that is in constant use. So all steps between a hospital
and a server share one *lane* for each stripe and direction, on which their stripes follow each
other without waiting for any answer. The hospital opens all lanes:

    Stripe +            ------->    a whole conversation, so the next one reuses its connection

    Listen              ------->
                        <-------    Stripe +, for each step whose `FeatureGradient` names the lanes
                        <-------    Done, after `LANE_S`

The step's own conversation then carries `Activations` and `ActivationGradient` without a payload.

The lanes of one path may take different routes, and a payload waits for its last stripe. So the
hospital gives each lane a *share* of the payload and of its pace, by how quick that lane has been.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from splitledger.protocol.models import Buffer


class Span(NamedTuple):
    """How a stripe or a whole payload was read."""

    waiting_bytes: int  # that had come before
    began_s: float
    ended_s: float


def arrival_s(spans: Sequence[Span], size_bytes: int) -> float:
    """Returns how long a payload took to arrive, from its first byte on any lane to its last.

    What came before the reading began is taken to have come as fast as the rest. A reader that
    was late would otherwise find the link quicker than it is, and the pace would overrun it.
    """
    read_s = max(span.ended_s for span in spans) - min(span.began_s for span in spans)
    first = min(spans, key=lambda span: span.began_s)
    early = first.waiting_bytes * len(spans) / max(1, size_bytes)
    return read_s / max(0.5, 1 - early)


def arrivals_s(spans: Sequence[Span], stripes: Sequence[memoryview]) -> list[float]:
    """Returns how long each stripe took to arrive on its own lane."""
    return [arrival_s([span], len(stripe)) for span, stripe in zip(spans, stripes, strict=True)]


def striped(payload: Buffer, stripes: int, shares: Sequence[int]) -> list[memoryview]:
    """Returns views of the payload's consecutive parts. Without a share for each, all are equal."""
    whole, shares = memoryview(payload).cast("B"), _shares_for(stripes, shares)
    ends = [len(whole) * upto // sum(shares) for upto in itertools.accumulate(shares, initial=0)]
    return [whole[start:end] for start, end in itertools.pairwise(ends)]


def paces(bytes_s: int, stripes: int, shares: Sequence[int]) -> list[int]:
    """Divides a payload's pace among its stripes, so that they are all due to end together."""
    shares = _shares_for(stripes, shares)
    return [-(-bytes_s * share // sum(shares)) for share in shares]


def _shares_for(stripes: int, shares: Sequence[int]) -> Sequence[int]:
    return shares if len(shares) == stripes else [1] * stripes
