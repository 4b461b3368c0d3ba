"""Deletes the files of a removed job, wherever the program has put one in a kit of the core.

A job's start is a copy of an earlier job's trunk, and its code may have a file of weights. Nothing
is deleted by a folder that users write to, as they may have exported the model into it.
"""

import shutil
from pathlib import Path

from splitledger.config.folder import STARTING_WEIGHTS, RunFolder
from splitledger.jobs import keeping
from splitledger.jobs.folders import folder_of, state_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.queue import Queued
from splitledger.system.whole_files import files_in


def at_a_server(copy: QueueReplica, job: Queued) -> None:
    folder = folder_of(copy, job)
    keeping.delete(state_of(copy, job), job.run)
    own = copy.credentials.folder
    spares = files_in(own, f"{job.run}.*")  # these and the backups are from release 0.2.0
    _delete(*spares, folder.root / "ledger-backups", *_of_any_kit(folder, job))


def at_an_operator(copy: QueueReplica, job: Queued) -> None:
    _delete(*_of_any_kit(folder_of(copy, job), job))


def _of_any_kit(folder: RunFolder, job: Queued) -> list[Path]:
    """The first job's folder is the kit, whose code and console every job needs."""
    servers = files_in(folder.credentials("trunk-0").parent, "trunk-*")
    starts = [path for each in servers for path in _starts_in(each)]
    fetching = files_in(folder.root, ".fetching-*")  # the code, as a killed process has left it
    own = [] if job.is_first else [folder.code, *fetching, folder.console]
    return [*starts, folder.replayed.parent, *own]


def _starts_in(credentials: Path) -> list[Path]:
    """With the drafts that a killed process has left."""
    return files_in(credentials, f"{Path(STARTING_WEIGHTS).stem}.*")


def _delete(*paths: Path) -> None:
    for path in paths:
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
