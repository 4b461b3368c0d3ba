"""Gives `protocol/bottlenecks.py` what `status`, the console and the report each know of a job."""

from collections.abc import Mapping

from splitledger.config.job import Job
from splitledger.protocol.bottlenecks import Bottleneck, Site, Times, bottleneck
from splitledger.protocol.entries import Limit
from splitledger.protocol.limits import is_resting


def for_now(
    job: Job,
    times: Times,
    steps_left: Mapping[str, int],
    limits: Mapping[str, Limit],
    is_one_machine: bool,
    time_s: float,
) -> Bottleneck | None:
    """Returns None while some hospital with steps left is untimed, as it may need the longest."""

    def rest_s(name: str) -> float:
        limit = limits.get(name, Limit())
        return max(0.0, limit.back_s - time_s) if is_resting(limit, time_s, False) else 0.0

    sites = {name: Site(steps, rest_s(name)) for name, steps in steps_left.items()}
    found = bottleneck(times, sites, _unpaced(job, sites) if is_one_machine else None)
    timed = {name for of in times.values() for name, own in of.items() if own.steps}
    untimed = {name for name, steps in steps_left.items() if steps} - timed
    return found if found and untimed <= {found.hospital} else None


def for_a_whole_run(
    job: Job, times: Times, sites: Mapping[str, Site], training_s: float, ending_s: float
) -> Bottleneck | None:
    """The two times are those by the clock, before and after the last step."""
    return bottleneck(times, sites, _unpaced(job, sites), ending_s * (ending_s > training_s))


def _unpaced(job: Job, sites: Mapping[str, Site]) -> set[str]:
    return sites.keys() - {name for pace in job.pace for name in job.targets(pace.target)}
