"""Keeps `splitledger rewind` from a job that has nothing to go on with.

A kit stands for its first job. So whoever names the kit during a later job would set aside a
finished model, which cannot be made again if that job has been pruned or removed.
"""

from pathlib import Path

from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.errors import BadInputError
from splitledger.hospital.gate import kit_of
from splitledger.jobs.queue_replica import known_jobs


def require_unfinished(config: NodeConfig) -> None:
    """Raises if the servers last told this kit that the job is finished or removed."""
    jobs = known_jobs(kit := kit_of(config))
    over = [job for job in jobs if job.has_final_snapshot or job.is_removed]
    for job in (each for each in over if each.run == config.run):
        root = RunFolder(Path(kit.job).parent).root
        others = (each for each in jobs if each.has_begun and each not in over)
        folders = [root if each.is_first else root / "jobs" / each.name for each in others]
        such_as = f", such as {folders[-1]}" if folders else ""
        raise BadInputError(
            f"Job {job.name} is {'removed' if job.is_removed else 'finished'}, so nothing was "
            f"changed. Name the folder of the job whose log differs{such_as}. If the servers have "
            f"lost the end of job {job.name}, start this hospital first, so that it hears of that."
        )
