"""Says which value of `numerics.trunk` suits a server, by timing the job's own trunk with each.

A processor's instructions do not settle it, as what bfloat16 gains depends on the layers. A process
has one profile for life, so each is timed in a child that runs this module.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from splitledger.config.job import Job
from splitledger.config.numerics import Kernels
from splitledger.learning import numerics
from splitledger.node.process import dying_with_us

_SMALL_PASS_S = 0.25  # the rest of a step takes about as long
_MOST_STUDIES = 8  # in a timed pass, to keep the measurement short
_WORTH_CHOOSING = 0.85  # of the time of the best profile that ties the job down less


class Timing(msgspec.Struct):
    pass_s: float
    processor: str  # all that native kernels are chosen by


def advice(job: Job, portable_s: float) -> str:
    """`portable_s` is the time of a full batch's pass with the default profile."""
    if portable_s < _SMALL_PASS_S:
        return _verdict(job, "portable") + ", as its passes are too short to gain from another"
    profiles: list[Kernels] = ["portable", "native", "bfloat16"]
    return advice_from(
        job, {each: timed(job, each) for each in profiles if not numerics.slowness_of(each)}
    )


def advice_from(job: Job, timings: dict[Kernels, Timing | None]) -> str:
    """The profiles stand in the order of preference. One that has failed has no timing."""
    times = {name: each.pass_s for name, each in timings.items() if each}
    best: Kernels = "portable"
    for name, pass_s in times.items():
        if best in times and pass_s < _WORTH_CHOOSING * times[best]:
            best = name
    figures = ", ".join(
        f"{name} {each.pass_s:.2f} s" if each else f"{name} failed"
        for name, each in timings.items()
    )
    words = f"{_verdict(job, best)}. A short pass took: {figures}"
    if "bfloat16" not in timings:
        words += ". The processor has no instructions for bfloat16"
    if best != "portable" and (timing := timings[best]):
        words += (
            f'. Use "{best}" only if this check names the same processor on every trunk server: '
            f"{timing.processor}"
        )
    return words


def _verdict(job: Job, best: Kernels) -> str:
    chosen = job.numerics.trunk
    instead = f', where the job has "{chosen}"' if chosen != best else ""
    return f'`numerics.trunk = "{best}"` suits this trunk on this server{instead}'


def timed(job: Job, profile: Kernels) -> Timing | None:
    """Returns None if the trunk cannot run with that profile, or the child has been killed."""
    with tempfile.NamedTemporaryFile() as answer:  # as the user's code may print
        child = subprocess.run(
            [sys.executable, "-P", "-m", __name__, answer.name],
            input=msgspec.msgpack.encode((job, profile)),
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            capture_output=True,
            preexec_fn=dying_with_us(),
            check=False,
        )
        return None if child.returncode else msgspec.msgpack.decode(answer.read(), type=Timing)


def _time_here(job: Job, profile: Kernels) -> Timing:
    numerics.pin(profile)
    from splitledger.learning.stopwatch import time_trunk
    from splitledger.learning.terms import processor_kind

    took = time_trunk(job, _MOST_STUDIES, in_bfloat16=profile == "bfloat16")
    return Timing(took.trunk_s, processor_kind())


if __name__ == "__main__":
    asked = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[Job, Kernels])
    Path(sys.argv[1]).write_bytes(msgspec.msgpack.encode(_time_here(*asked)))
