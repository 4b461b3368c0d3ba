"""Which trunk servers are in the run. Each comes and goes in two moves.

      Add              Enlist               Drain                 Leave
    -------> "added" -------> "serving" --------> "draining" --------> "drained"
    operator          itself            operator               itself

A server counts for nothing until it *enlists*, so one that is added and never started holds nothing
up. It *leaves* only when all that it holds is on servers that stay. `Retire` removes one at any
stage.
"""

from typing import Literal

import msgspec

from splitledger.protocol.entries import Add, Drain, Enlist, Leave

Stage = Literal["added", "serving", "draining", "drained", "retired"]
FEWEST_STAYING = 2  # or a drain would leave the run on a single disk


class Place(msgspec.Struct):
    stage: Stage = "serving"
    since: int = 0  # the position in the log at which it reached that stage
    address: str | None = None  # those that the run began with are in every node's file


class Roster(msgspec.Struct):
    places: dict[str, Place]  # of all that were ever in the run, in the order of their numbers
    first_count: int  # how many the run began with

    def read(self, entry: Add | Enlist | Drain | Leave, position: int) -> bool:
        """Returns whether the entry counts."""
        place = self.places.get(entry.server)
        match entry, place:
            case Add(address=address), None if entry.server == self.next_name:
                place = self.places[entry.server] = Place("added", position, address)
            case Enlist(), Place(stage="added"):
                place.stage = "serving"
            case Drain(since=since), Place(stage="serving") if since == place.since:
                if len(self.at("serving")) <= FEWEST_STAYING:
                    return False
                place.stage = "draining"
            case Leave(since=since), Place(stage="draining") if since == place.since:
                place.stage = "drained"
            case _:
                return False
        place.since = position
        return True

    def retire(self, server: str, position: int) -> None:
        """If too few would stay, those that were draining must stay too."""
        self.places[server].stage, self.places[server].since = "retired", position
        if len(self.at("serving")) < FEWEST_STAYING:
            for place in map(self.places.__getitem__, self.at("draining")):
                place.stage, place.since = "serving", position

    def at(self, *stages: Stage) -> list[str]:
        return [name for name, place in self.places.items() if place.stage in stages]

    def stage_of(self, server: str) -> Stage | None:
        return self.places[server].stage if server in self.places else None

    def counts(self, server: str) -> bool:
        """Whether it may hold replicas and run steps."""
        return self.stage_of(server) in ("serving", "draining")

    def first_for(self, number: int) -> int:
        """Where in the ring the replicas of something with this number begin.

        A plain remainder would move nearly every replica when a server is added. Here the n-th
        server takes one number in n, and the rest stay where they were.
        """
        turn, first = divmod(number, self.first_count)
        later = range(self.first_count, len(self.places))
        return max((index for index in later if turn % (index + 1) == 0), default=first)

    @property
    def next_name(self) -> str:
        return f"trunk-{len(self.places)}"

    @property
    def addresses(self) -> dict[str, str]:
        """Of the servers that were added, and are still in the run."""
        present = self.at("added", "serving", "draining")
        return {name: address for name in present if (address := self.places[name].address)}
