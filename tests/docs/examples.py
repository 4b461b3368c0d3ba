"""The examples' jobs, made small."""

from msgspec.structs import replace

from splitledger.config.job import Job


def shrunk(job: Job, studies: int = 160) -> Job:
    is_synthetic = not (job.data.npz or job.data.findings)
    data = replace(job.data, held_out=min(studies, 32)) if is_synthetic else job.data
    return replace(job, studies=(studies,), epochs=1, data=data, event=(), pace=())
