"""What splitledger is compared with. Each module is a node: `python -m ... ROLE NODE.toml WORDS`.

The words choose among the ways of running it that were tried. Without any, it runs the fastest.
"""

import sys
from pathlib import Path

from splitledger.config.job import Job, load_job
from splitledger.config.node import NodeConfig, load_node


def command_line() -> tuple[str, NodeConfig, Job, set[str]]:
    role, node_file, *words = sys.argv[1:]
    config = load_node(Path(node_file))
    return role, config, load_job(Path(config.job)), set(words)


class History:
    """A line for each step as it ends, which is all that a reference writes to a disk."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(exist_ok=True)
        self._file = path.open("ab", buffering=0)

    def saved(self, loss: float) -> None:
        self._file.write(b'{"event": "saved", "loss": %f}\n' % loss)
