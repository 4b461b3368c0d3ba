"""Gives a hospital's baseline the weights that a job with `[start]` began with.

The kit has the hospital's own part, and the operator hands out the trunk. Both are held to the
digests in the plan that the hospital approved, or the comparison would be with another start.
"""

from pathlib import Path

from splitledger.audit.baseline import Inherited
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.hospital.gate import kit_of
from splitledger.hospital.job_records import has_begun_with
from splitledger.hospital.origins import approved_plan
from splitledger.identity.credentials import Credentials
from splitledger.learning import own_statistics
from splitledger.protocol.queue import FIRST
from splitledger.protocol.steps import digest, private_digest
from splitledger.results import places
from splitledger.results.baselines import Heir


def heir_in_kit(job: Job, root: Path, trunk: Path | None) -> Heir:
    if places.has_several_nodes(RunFolder(root)):
        raise BadInputError(f"{root} has several nodes' files. Name one hospital's own kit.")
    config = places.hospital_in(root, None)
    start, own = (
        approved_plan(kit_of(config), config.run).start,
        Credentials(Path(config.credentials)),
    )
    assert start and job.start
    earlier = Path(job.start.run).name
    folder = "DIR" if earlier == FIRST else f"DIR/jobs/{earlier}"
    whose = f" --hospital {config.name}" * (config.name in start.parts)
    command = f"splitledger export {folder} --snapshot {start.snapshot}{whose}"
    fix = f"Have the operator run `{command}`, and give that file as `--trunk`."
    if not trunk:
        raise BadInputError(f"The job in {root} starts from the trunk of job {earlier}. {fix}")
    part, _ = own_statistics.apart(trunk.read_bytes())
    if digest(part) != start.trunk.digest:
        raise BadInputError(f"{trunk} is not the trunk that the job in {root} starts from. {fix}")
    weights = own.starting_weights()
    is_filed = (weights and private_digest(own.secret(), weights)) == start.parts.get(config.name)
    if not (is_filed or has_begun_with(own, weights)):  # which were rebuilt past a wrong step, say
        raise BadInputError(
            f"{own.start} is missing or damaged. Start the hospital, which puts that file there "
            "when the job begins, or restore its folder from a backup."
        )
    return Heir(Inherited(part, weights, own.secret()), own.folder)
