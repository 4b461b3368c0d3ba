"""The examples' jobs, made small."""

from msgspec.structs import replace

from splitledger.config.job import Job


def shrunk(job: Job, studies: int = 160) -> Job:
    data = job.data if job.data.npz else replace(job.data, held_out=min(studies, 32))
    return replace(job, studies=(studies,), epochs=1, data=data, event=(), pace=())
