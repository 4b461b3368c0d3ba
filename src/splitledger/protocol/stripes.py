"""Divides a step's two large payloads into *stripes*, each of which has a connection to itself.

One TCP connection carries at most a window in each round trip, and Linux's windows end at a few
MiB, or far sooner if packets are lost. One connection is also encrypted by one core. So a hospital
asks for stripes, and the server's `Grant` says how many it has room for (journal/stripes.md).

TCP keeps a connection's speed only while that is in constant use. So all steps between a hospital
and a server share one *lane* for each stripe and direction, on which their stripes follow each
other without waiting for any answer. The hospital opens all lanes:

    Stripe +            ------->    a whole conversation, so the next one reuses its connection

    Listen              ------->
                        <-------    Stripe +, for each step whose `FeatureGradient` names the lanes
                        <-------    Done, after `LANE_S`

The step's own conversation then carries `Activations` and `ActivationGradient` without a payload.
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


def striped(payload: Buffer, stripes: int) -> list[memoryview]:
    """Returns views of the payload's consecutive parts, whose sizes differ by a byte at most."""
    whole = memoryview(payload).cast("B")
    ends = [len(whole) * index // stripes for index in range(stripes + 1)]
    return [whole[start:end] for start, end in itertools.pairwise(ends)]
