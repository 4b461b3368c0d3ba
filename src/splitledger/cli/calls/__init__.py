"""The commands as Python functions, for a script or a notebook.

Each runs its command in a process of its own (`process.py`). So it does not matter that the caller
has a running event loop, or has imported torch before the numerics could be pinned. `job_keys.py`
makes a job file of a call's keyword arguments.
"""

from splitledger.cli.calls.results import combine, compare, evaluate, export, predict
from splitledger.cli.calls.training import baseline, train

__all__ = ["baseline", "combine", "compare", "evaluate", "export", "predict", "train"]
