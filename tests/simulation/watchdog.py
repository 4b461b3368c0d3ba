"""Fails a run in which a node neither progresses nor says why, also while the faults last.

Each node is judged by itself, so that one node's words cannot cover another's silence. What a node
says is what its `waiting` file and `status` would show. It is excused only while it cannot speak or
has nothing to do: while it is down or paused, while a fault slows its own processors, and, for a
hospital, while the operator has paused the run or only other hospitals have steps left.
"""

from collections.abc import Hashable

from tests.simulation.machines import Alliance, Machine
from tests.simulation.members import Member

SILENT_S = 10.0  # on the node's own clock
_LOOK_S = 0.5


class Watchdog:
    def __init__(self, alliance: Alliance) -> None:
        self._alliance, self._world = alliance, alliance.world
        self._last: dict[Machine | Member, tuple[Hashable, float]] = {}  # its progress, and when
        self._said: dict[Machine | Member, str] = {}
        self._world.after(_LOOK_S, self._look)

    def _look(self) -> None:
        alliance, world = self._alliance, self._world
        world.after(_LOOK_S, self._look)
        for node in [*alliance.hospitals, *alliance.servers, *alliance.members]:
            if not (process := node.process) or process.pauses or node.is_excused:
                self._last.pop(node, None)
                continue
            progress, since_s = self._last.get(node, (None, 0.0))
            if progress != node.progress:
                self._last[node] = node.progress, world.now_s
            elif words := node.says():
                world.seen[f"a {node.name.partition('-')[0]} says what it waits for"] += 1
                if words != self._said.get(node):
                    world.note(node.host, "says that it waits for", words)
                self._said[node] = words
                self._last[node] = progress, world.now_s
            else:
                silent_s = (world.now_s - since_s) * process.clock_rate
                world.require(
                    silent_s < SILENT_S,
                    f"silence: {node.host} has neither progressed nor said why for {SILENT_S:g} s",
                )
