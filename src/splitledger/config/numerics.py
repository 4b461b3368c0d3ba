"""The `[numerics]` table of a job: how the servers compute the trunk. Hospitals stay portable."""

import math
from typing import Annotated, Literal

from msgspec import Meta

from splitledger.config.files import Section

Kernels = Literal["portable", "native", "bfloat16"]


class Numerics(Section, frozen=True, kw_only=True):
    trunk: Kernels = "portable"
    # The bits depend on how many threads share a pass, and not on how many cores run those threads.
    threads_a_pass: Annotated[int, Meta(ge=1, le=64)] = 1

    def passes_at_once(self, cores: int) -> int:
        return math.ceil(cores / self.threads_a_pass)


PORTABLE = Numerics()  # as a hospital computes, and every command
