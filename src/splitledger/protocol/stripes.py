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
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from splitledger.protocol.models import Buffer


class Span(NamedTuple):
    """When a stripe began to arrive, and when it was whole."""

    began_s: float
    ended_s: float


def joint_s(spans: Sequence[Span]) -> float:
    """Returns what a payload took. Stripes that come one after another each seem too quick."""
    return max(span.ended_s for span in spans) - min(span.began_s for span in spans)


def striped(payload: Buffer, stripes: int) -> list[memoryview]:
    """Returns views of the payload's consecutive parts, whose sizes differ by a byte at most."""
    whole = memoryview(payload).cast("B")
    ends = [len(whole) * index // stripes for index in range(stripes + 1)]
    return [whole[start:end] for start, end in itertools.pairwise(ends)]
