"""Holds a real job at an exact step, so that a fault strikes steps in flight, however quick it is.

    barrier = Barrier(tmp_path, steps=8)
    async with launch(job, tmp_path / "run", barrier.command) as cluster:
        await barrier.until_reached(cluster)
        cluster.nodes["trunk-0"].signal(signal.SIGKILL)
        barrier.lift()

Each hospital's later steps run as far as their votes, and wait there. Their leases go on running.
"""

import asyncio
import contextlib
import sys
from pathlib import Path
from typing import TYPE_CHECKING

from splitledger.config.node import role_of

if TYPE_CHECKING:
    from splitledger.cluster.launcher import Cluster

_LOOK_S = 0.01


class Barrier:
    def __init__(self, home: Path, steps: int) -> None:
        self.folder = home / "barrier"
        self.folder.mkdir()
        self.move_to(steps)

    def command(self, name: str, node_file: Path) -> list[str]:
        return [sys.executable, "-P", __file__, str(self.folder), role_of(name), str(node_file)]

    def move_to(self, steps: int) -> None:
        """Lets each hospital save so many steps in all."""
        self._steps = steps
        (new := self.folder / "new").write_text(str(steps))
        new.replace(self.folder / "steps")

    def lift(self) -> None:
        self.move_to(sys.maxsize)

    async def until_reached(self, cluster: "Cluster") -> None:
        """Returns once each hospital has saved its steps, and has a further one waiting."""
        hospitals = cluster.job.hospitals
        assert all(cluster.job.steps_of(name) > self._steps for name in hospitals)
        await cluster.until_saved(self._steps * len(hospitals))
        while not all((self.folder / f"{name}@{self._steps}").exists() for name in hospitals):
            await asyncio.sleep(_LOOK_S)


def hold_votes(folder: Path) -> None:
    """Makes this process obey the barrier in that folder."""
    from splitledger.hospital.boundary import Exchange

    vote_now = Exchange.vote

    async def vote_when_let(exchange: Exchange, vote, turn) -> None:
        while vote.step.batch >= (steps := int((folder / "steps").read_text())):
            with contextlib.suppress(OSError):
                (folder / f"{vote.step.id.hospital}@{steps}").touch()
            await asyncio.sleep(_LOOK_S)
        await vote_now(exchange, vote, turn)

    Exchange.vote = vote_when_let


if __name__ == "__main__":
    from splitledger import cli
    from splitledger.learning import numerics

    place, *sys.argv[1:] = sys.argv[1:]
    if sys.argv[1] == "hospital":
        numerics.pin()
        hold_votes(Path(place))
    cli.main()
