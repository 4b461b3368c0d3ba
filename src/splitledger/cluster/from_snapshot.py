"""Starts a run from a snapshot of an earlier one.

Each party's part is put with its credentials, where it outlasts a lost disk as the seed would. A
hospital also keeps its secret: noise drawn afresh for the same labels would give more of them away.
And it keeps the record of what it has trained on, which the trunk has seen even if it has no part.
The patients that it has dropped stay dropped.
"""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

from splitledger.audit.log import Log, read_facts
from splitledger.audit.snapshots import load_part, load_snapshot
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Job, require_same_outputs
from splitledger.data import drops, sides
from splitledger.data.opening import inherited_sides
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.snapshots import default_snapshot, require_finite_start
from splitledger.results.records import heirs_path, require_record, require_records
from splitledger.system.whole_files import files_in


def inherited_files(job: Job, job_file: Path, folder: RunFolder) -> dict[Path, bytes]:
    """What to write where. A hospital that has no part in the snapshot starts from its secret.

    One that the job does not name gets its files too, as it may be admitted, or be in the next run.
    """
    if job.start is None:
        return {}
    earlier = RunFolder(Path(job.start.run))
    try:
        log = read_facts(earlier)
        if (number := job.start.snapshot) is None:
            number = default_snapshot(log.state.snapshots, log.standing, "start.snapshot = {}")
        parts = load_snapshot(earlier, log, number)
        require_finite_start(log.state.snapshots, number, log.job.versions, job.hospitals)
        for name in parts.keys() - {TRUNK}:
            require_record(log.job, earlier.credentials(name))
        require_records(earlier, log)
        parts |= _parts_of_the_retired(earlier, log, number)
        trained = dict.fromkeys(parts.keys() - {TRUNK}, sides.Sides()) | inherited_sides(job)
    except (BadInputError, FatalError) as error:
        raise BadInputError(f"{job_file}: `start`: {error}") from None
    require_same_outputs(job, log.job, job_file)
    from splitledger.learning.network.constants import require_same_constants  # needs PyTorch
    from splitledger.learning.terms import require_same_draws

    require_same_constants(job, log.job, job_file)
    require_same_draws(job, log.job, lambda: log.state.terms, job_file)
    files = {Credentials(folder.credentials(name)).start: parts[TRUNK] for name in job.servers}
    for name in parts.keys() - {TRUNK}:
        files[Credentials(folder.credentials(name)).start] = parts[name]
    for name, secret in (secrets := _secrets_in(earlier)).items():
        files[Credentials(folder.credentials(name)).secret_file] = secret.hex().encode()
        for path in drops.lists_in(earlier.credentials(name)):
            files[folder.credentials(name) / drops.FOLDER / path.name] = path.read_bytes()
    for name, record in trained.items():
        # Without a secret yet, the hospital keys a record of release 0.2.0 when it has joined.
        keyed = record.keyed(secrets[name]) if name in secrets and record.is_guessable else record
        files[sides.inherited_path(folder.credentials(name))] = keyed.encoded()
    files[heirs_path(folder)] = "\n".join(trained).encode()
    return files


def _parts_of_the_retired(earlier: RunFolder, log: Log, number: int) -> dict[str, bytes]:
    """A hospital may have been retired because it had lost its part, so none is required."""
    parts = {}
    for name in log.state.snapshots[number].parts.keys() & log.state.retired:
        with _unless_lost(f"{name} has lost its part of snapshot {number}, and starts afresh."):
            require_record(log.job, earlier.credentials(name))
            parts[name] = load_part(earlier, log, number, name)
    return parts


def _secrets_in(earlier: RunFolder) -> dict[str, bytes]:
    secrets = {}
    for path in files_in(earlier.credentials(OPERATOR).parent, "*"):
        if (credentials := Credentials(path)).secret_file.exists():
            with _unless_lost(f"{path.name} has lost its secret, and gets a new one."):
                secrets[path.name] = credentials.secret()
    return secrets


@contextlib.contextmanager
def _unless_lost(warning: str) -> Iterator[None]:
    try:
        yield
    except (BadInputError, FatalError) as error:
        if is_passing(error):
            raise
        logging.getLogger(__name__).warning("Warning: %s", warning)
