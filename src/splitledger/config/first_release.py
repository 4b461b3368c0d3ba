"""Recognises what release 0.1 has left on a disk, so that no command reads or changes it.

That release wrote its name nowhere but in its log. Its other files look enough like ours that a
node would train on from them, or set them aside as damaged. The same goes for the development
versions since then, whose job files lack `folder_format`.
"""

import contextlib
import tomllib
from pathlib import Path

from splitledger.errors import BadInputError

FOLDER_FORMAT = 5  # raised with every change to what a run or a kit keeps on its disks
RENAMED_KEYS = {
    f"training.{part}_rate": f"{part}_learning_rate" for part in ("bottom", "trunk", "head")
}
_IN_ITS_LOG = b"splitledger 0.1.0 (protocol 4)"


def refuse_its_run(job_file: Path) -> None:
    """`job_file` is that of a run's folder or of a kit, in which `run` spells out every table."""
    with contextlib.suppress(OSError, ValueError):  # whoever reads the file next says what is wrong
        keys = tomllib.loads(job_file.read_text("utf-8"))
        if "added_servers" in keys and "timing" not in keys:
            raise _refusal(job_file.parent, "Make a new folder with `run` or `provision`")
        if "added_servers" in keys and keys.get("folder_format") != FOLDER_FORMAT:
            raise BadInputError(
                f"{job_file.parent} was written by another version of splitledger, as {job_file} "
                f"lacks `folder_format = {FOLDER_FORMAT}`. This release cannot continue, check or "
                "use that run, and nothing in the folder was changed. Use the version that wrote "
                "the folder, or make a new folder with `run` or `provision`."
            )


def refuse_its_state(state: Path) -> None:
    with contextlib.suppress(OSError):
        is_hospitals = (state / "memo").exists()
        is_members = any(state.glob(f"etcd-{'[0-9a-f]' * 8}"))
        records = () if (state / "owner").exists() else state.glob("records.sqlite*")
        if is_hospitals or is_members or any(_IN_ITS_LOG in path.read_bytes() for path in records):
            raise _refusal(state, "Give this node an empty state folder")


def _refusal(folder: Path, instead: str) -> BadInputError:
    return BadInputError(
        f"{folder} was written by splitledger 0.1, and this release cannot continue, check or use "
        "a run of 0.1. Nothing in the folder was changed. Keep splitledger 0.1 installed to "
        f"finish, verify or export that run. {instead} for a run of this release. "
        "CHANGELOG.md says what else to change."
    )
