"""Decides whether a hospital takes part in a job that does not protect its labels.

Without `privacy.label_epsilon`, or with a large one, a trunk server can read the labels from the
gradients. A hospital refuses such a job, unless one of its own records says otherwise:

- Its policy has `allow_unprotected_labels`.
- Its secret was made by `run` or `provision --trial`, whose user can undo label protection anyway.
  The note that says so has digests of the secret and the key, so nobody else can write one.
- It had trained in this job before any release asked. A job can claim to be that old, so the
  hospital must also have a history of the job, and no note that it began the job after being asked.
"""

import contextlib
from pathlib import Path

from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy, why_unprotected
from splitledger.config.versions import FIRST, FOURTH, SECOND
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials, write_private
from splitledger.learning.studies import Studies
from splitledger.storage.files import files_in

_ASKED = "labels-asked"  # with the job's credentials


def label_refusal(job: Job, config: NodeConfig) -> str | None:
    """Returns why the hospital refuses the job for its labels' sake, if it does."""
    if not (why := why_unprotected(job)) or began_unasked(job, config):
        return None
    return _unless_accepted(why, config)


def require_whole_protection(
    job: Job, config: NodeConfig, studies: Studies, saved: int = 0
) -> None:
    """Raises before a hospital trains on in a job that would expose more blanks or copies.

    The log has `saved` steps of the hospital. A history may be lost, or have more after a restore.
    """
    if not (job.versions.arithmetic <= FOURTH.arithmetic and studies.census) or why_unprotected(
        job
    ):
        return
    if job.versions.arithmetic <= SECOND.arithmetic:
        census = studies.census()
        is_exposed = any(census.missing) or bool(census.ranks)
        why = (
            "The job was made for release 0.3.0 or earlier, whose label protection hides neither a "
            "missing label nor whether copies of a picture have the same labels. This hospital has "
            "such studies. A job that is submitted with this release hides both."
        )
    else:
        is_exposed = bool(studies.repeated)
        why = (
            "The job was made for release 0.5.0 or earlier, whose label protection gives a label "
            f"out again for each copy of a study. This hospital has {studies.repeated:,} such "
            "copies. A job that is submitted with this release trains on each study once."
        )
    if not is_exposed:
        return
    if max(saved, *map(_saved_in, _histories(config))) * job.batch_size >= studies.census().studies:
        return  # later epochs only repeat the answers of the first
    if refusal := _unless_accepted(why, config):
        raise BadInputError(refusal)


def _saved_in(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as history:
        return sum(b'"saved"' in line for line in history)
    return 0


def _unless_accepted(why: str, config: NodeConfig) -> str | None:
    is_allowed = (config.policy or Policy()).allow_unprotected_labels
    if is_allowed or Credentials(Path(config.credentials)).is_of_a_trial():
        return None
    return (
        f"{why} Ask for a job that protects the labels, or accept the risk under `[policy]` in "
        "this hospital's node file, with `allow_unprotected_labels = true`."
    )


def note_asked(job: Job, config: NodeConfig) -> None:
    """Records, before the job's history is opened, that it does not predate the question."""
    note = Path(config.credentials, _ASKED)
    if not (note.exists() or (why_unprotected(job) and began_unasked(job, config))):
        write_private(note, b"")


def began_unasked(job: Job, config: NodeConfig) -> bool:
    was_asked = job.versions != FIRST or Path(config.credentials, _ASKED).exists()
    return not was_asked and _has_a_history(config)


def _has_a_history(config: NodeConfig) -> bool:
    return any(each.exists() and each.stat().st_size > 0 for each in _histories(config))


def _histories(config: NodeConfig) -> list[Path]:
    """One that `rewind` has set aside counts as well as the present one."""
    now = config.history_path
    return [now, *(each / now.name for each in files_in(now.parent, "rewound-*"))]
