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
    def rest_s(name: str) -> float:
        limit = limits.get(name, Limit())
        return max(0.0, limit.back_s - time_s) if is_resting(limit, time_s, False) else 0.0

    sites = {name: Site(steps, rest_s(name)) for name, steps in steps_left.items()}
    return bottleneck(times, sites, _unpaced(job, sites) if is_one_machine else None)


def for_a_whole_run(
    job: Job, times: Times, sites: Mapping[str, Site], ending_s: float
) -> Bottleneck | None:
    return bottleneck(times, sites, _unpaced(job, sites), ending_s)


def _unpaced(job: Job, sites: Mapping[str, Site]) -> set[str]:
    return sites.keys() - {name for pace in job.pace for name in job.targets(pace.target)}
