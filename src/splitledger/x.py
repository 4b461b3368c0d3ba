"""For a trial: the variants that `X` lists take turns by the clock, for 12 s each."""

import os
import time

_X = os.environ.get("X", "").split(",")


def on(name: str) -> bool:
    return name in _X[int(time.time() // 12) % len(_X)].split("+")
