"""The terms that this machine would train a job under, to be compared with the run's."""

from splitledger.config.job import Job
from splitledger.learning import numerics
from splitledger.learning.code import code_digest
from splitledger.protocol.entries import Begin


def own_terms(job: Job, trunk_digest: bytes = b"") -> Begin:
    fingerprint = numerics.fingerprint(job.network)
    return Begin(job.identity(), fingerprint, trunk_digest, code_digest(job.network))
