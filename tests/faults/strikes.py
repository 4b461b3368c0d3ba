"""Runs a real node that kills or stops itself at a chosen point of the protocol.

The test arms a point by making a file. The first node to reach the point renames that file, which
both claims the strike and proves that it happened.
"""

import contextlib
import os
import signal
import sys
import typing
from dataclasses import dataclass
from pathlib import Path

from splitledger import cli
from splitledger.config.node import role_of
from splitledger.protocol import points
from splitledger.system.concurrency import Signal

POINTS: tuple[str, ...] = typing.get_args(points.Point)


@dataclass(frozen=True)
class Strikes:
    folder: Path
    blow: signal.Signals

    def program(self, name: str) -> list[str]:
        """What this node runs in the place of `splitledger`."""
        return [sys.executable, "-P", __file__, str(self.folder), self.blow.name, name]

    def command(self, name: str, node_file: Path) -> list[str]:
        return [*self.program(name), role_of(name), str(node_file)]

    def arm(self, point: str, victim: str = "any") -> None:
        (self.folder / f"{point}@{victim}").touch()

    def struck(self, point: str) -> bool:
        return (self.folder / f"{point}.struck").exists()

    async def until_struck(self, point: str, changed: Signal) -> None:
        await changed.until(lambda: self.struck(point))

    def strike_if_armed(self, name: str, point: str) -> None:
        for victim in (name, "any"):
            with contextlib.suppress(FileNotFoundError):
                (self.folder / f"{point}@{victim}").rename(self.folder / f"{point}.struck")
                os.kill(os.getpid(), self.blow)


if __name__ == "__main__":
    folder, blow, name, *sys.argv[1:] = sys.argv[1:]
    strikes = Strikes(Path(folder), signal.Signals[blow])
    points.observers.append(lambda point: strikes.strike_if_armed(name, point))
    cli.main()
