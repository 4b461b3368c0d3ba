"""Starts a run from a snapshot of an earlier one.

Each party's part is put with its credentials, where it outlasts a lost disk as the seed would. A
hospital also keeps its secret: noise drawn afresh for the same labels would give more of them away.
And it keeps the record of what it has trained on, which the trunk has seen even if it has no part.
"""

from pathlib import Path

from splitledger.audit.log import read_facts
from splitledger.audit.snapshots import load_snapshot
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, require_same_outputs
from splitledger.data import sides
from splitledger.data.opening import inherited_sides, past_of
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.snapshots import usual_snapshot


def inherited_files(job: Job, job_file: Path, folder: RunFolder) -> dict[Path, bytes]:
    """What to write where. A hospital that has no part in the snapshot starts from its secret."""
    if job.start is None:
        return {}
    earlier = RunFolder(Path(job.start.run))
    try:
        log = read_facts(earlier)
        number = job.start.snapshot
        number = usual_snapshot(log.state.snapshots) if number is None else number
        parts = load_snapshot(earlier, log, number)
        for name in parts.keys() - {TRUNK}:
            _require_records(log.job, earlier.credentials(name))
        trained = dict.fromkeys(parts.keys() - {TRUNK}, sides.Sides()) | inherited_sides(job)
    except (BadInputError, FatalError) as error:
        raise BadInputError(f"{job_file}: `start`: {error}") from None
    require_same_outputs(job, log.job, job_file)
    files = {Credentials(folder.credentials(name)).start: parts[TRUNK] for name in job.servers}
    for name in parts.keys() & job.hospitals:
        old, new = Credentials(earlier.credentials(name)), Credentials(folder.credentials(name))
        files |= {new.start: parts[name], new.secret_file: old.secret().hex().encode()}
    for name, record in trained.items():
        files[sides.inherited_path(folder.credentials(name))] = record.encoded()
    return files


def _require_records(job: Job, credentials: Path) -> None:
    if job.data.is_real and past_of(job, credentials).own == sides.Sides():
        raise sides.lost(sides.own_path(credentials))
