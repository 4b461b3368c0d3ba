"""Tells whether the trunk of a finished run has skipped a round.

The steps after such a round are refused, which stops the job. The last rounds have no such steps.
"""

import contextlib

from safetensors import SafetensorError, safe_open

from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.learning.adding import HALTED
from splitledger.storage.files import part_path
from splitledger.whole_files import files_in


def require_every_round(folder: RunFolder) -> None:
    """Reads only the header of each server's last part. `verify` reports a damaged one."""
    for server in folder.job().servers:
        parts = files_in(part_path(folder.state(server), 0).parent, "[0-9]*.safetensors")
        for last in sorted(parts, key=lambda path: len(path.name))[-1:]:
            with contextlib.suppress(SafetensorError), safe_open(last, "np") as part:
                if HALTED in set(part.keys()):
                    raise FatalError(
                        "The trunk has skipped one of its last rounds, which would have put NaN or "
                        "infinity in its weights, so it lacks steps that the hospitals have "
                        "applied. Check the learning rates and the trunk's optimiser, and train "
                        "again in a new folder."
                    )
