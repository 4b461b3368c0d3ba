"""Tracks which trunk servers are in the run. A server joins in two stages, and leaves in two.

      Add              Enlist               Drain                 Leave
    -------> "added" -------> "serving" --------> "draining" --------> "drained"
    operator          itself            operator               itself

A server counts for nothing until it *enlists*, so one that is added and never started holds nothing
up. It *leaves* only when all that it holds is on servers that stay. `Retire` removes one at any
stage.

`Zoned` names the zones, at the start of a run or at any later time. Outside a trial, none of
`Drain`, `Retire` and `Zoned` counts if it would leave the run in a single zone.

`Differed` and `Reinstate` change no stage. They say which servers may compute (`verdicts.py`).
"""

from typing import Literal

import msgspec

from splitledger.config.node import host_of
from splitledger.config.zones import Zones
from splitledger.errors import FatalError
from splitledger.protocol.entries import Add, Begin, Differed, Drain, Enlist, Leave, Reinstate
from splitledger.protocol.machines import FEWEST_ZONES, Machines
from splitledger.protocol.verdicts import Doubt, doubts_after

Stage = Literal["added", "serving", "draining", "drained", "retired"]
FEWEST_STAYING = 2  # or a drain would leave the run on a single disk
ZONES_NOT_IN_FORCE = (
    "the latest zones of the alliance file are not in force. Restart the trunk servers with their "
    "new node files, and make sure that the job has servers in two of those zones"
)


class Place(msgspec.Struct):
    stage: Stage = "serving"
    since: int = 0  # the position in the log at which it reached that stage
    address: str | None = None  # those that the run began with are in every node's file
    doubt: Doubt | None = None
    cleared: int = 0  # the position at which it was last reinstated
    disputed_at: int = 0  # and at which it last differed from another server


class Roster(msgspec.Struct):
    places: dict[str, Place]  # of all that were ever in the run, in the order of their numbers
    first_count: int  # how many the run began with
    machines: Machines = msgspec.field(default_factory=Machines)
    fewest_machines: int = 1  # or zones, once they are named

    def begin(self, terms: Begin) -> None:
        self.machines.hosts = {name: at for name, at in terms.hosts.items() if name in self.places}
        self.fewest_machines = min(terms.fewest_machines, self.machines.count_zones(self.places))

    def read(self, entry: Add | Enlist | Drain | Leave, position: int) -> bool:
        """Returns whether the entry counts."""
        place = self.places.get(entry.server)
        match entry, place:
            case Add(address=address), None if entry.server == self.next_name:
                place = self.places[entry.server] = Place("added", position, address)
                self.machines.hosts[entry.server] = host_of(address)
            case Enlist(), Place(stage="added"):
                place.stage = "serving"
            case Drain(since=since), Place(stage="serving") if since == place.since:
                if not self.may_drain(entry.server):
                    return False
                place.stage = "draining"
            case Leave(since=since), Place(stage="draining") if since == place.since:
                place.stage = "drained"
            case _:
                return False
        place.since = position
        return True

    def judge(self, differed: Differed, position: int) -> None:
        """It counts only if all its servers have a vote, and none has been reinstated since."""
        for server in differed.servers:
            if not self.counts(server) or self.is_outvoted(server):
                return
            if differed.seen < self.places[server].cleared:
                return
        for server, doubt in doubts_after(differed).items():
            if doubt.is_outvoted:
                self._end_disputes_with(server)
            if doubt.is_outvoted or not self.doubt_of(server):
                self.places[server].doubt = doubt
            self.places[server].disputed_at = position

    def _end_disputes_with(self, server: str) -> None:
        for place in self.places.values():
            if place.doubt and not place.doubt.is_outvoted and place.doubt.others == (server,):
                place.doubt = None

    def reinstate(self, entry: Reinstate, position: int) -> None:
        if (doubt := self.doubt_of(entry.server)) and doubt.seen == entry.seen:
            self.places[entry.server].doubt, self.places[entry.server].cleared = None, position

    def doubt_of(self, server: str) -> Doubt | None:
        return self.places[server].doubt if server in self.places else None

    def is_outvoted(self, server: str) -> bool:
        return bool((doubt := self.doubt_of(server)) and doubt.is_outvoted)

    def sound(self, *stages: Stage) -> list[str]:
        """Returns the servers at these stages that are not outvoted."""
        return [name for name in self.at(*stages) if not self.is_outvoted(name)]

    def keeps_its_checks_without(self, server: str, *stages: Stage) -> bool:
        """Says whether a server may leave, as far as outvoting goes, if these stages stay.

        That needs two sound servers, to check each other, unless no outvoted server stays either.
        It is no rule of the log, which must be able to retire whichever server is gone for good.
        """
        staying, sound = ({*each} - {server} for each in (self.at(*stages), self.sound(*stages)))
        return self.is_outvoted(server) or sound == staying or len(sound) >= FEWEST_STAYING

    @property
    def doubts(self) -> dict[str, Doubt]:
        """Of the servers that are still in the run."""
        present = self.at("serving", "draining")
        return {name: doubt for name in present if (doubt := self.doubt_of(name))}

    def would_take(self, zones: Zones) -> bool:
        """Says whether a `Zoned` entry with these zones would count."""
        if zones.named_s <= self.machines.zones.named_s:
            return False
        count = Machines(self.machines.hosts, zones).count_zones(self.at("serving", "draining"))
        return count >= self.fewest_machines

    def take(self, zones: Zones, position: int) -> None:
        """Puts the zones in force. A drain begins anew, as it has handed over by the old ones."""
        self.machines.zones = zones
        for server in self.at("draining"):
            self.places[server].since = position
        self._keep_enough(position)

    def is_in_one_zone(self, shard: tuple[str, ...]) -> bool:
        """Says whether named zones forbid this shard, as when its server had not read of them."""
        machines = self.machines
        if not machines.zones.of or (count := machines.count_zones(shard)) >= FEWEST_ZONES:
            return False
        return count < machines.count_zones(self.at("serving"))

    def retire(self, server: str, position: int) -> None:
        self.places[server].stage, self.places[server].since = "retired", position
        self._keep_enough(position)

    def _keep_enough(self, position: int) -> None:
        """Makes the servers that are draining stay, if too few others would."""
        if not self.would_do(self.at("serving")):
            for place in map(self.places.__getitem__, self.at("draining")):
                place.stage, place.since = "serving", position

    def may_drain(self, server: str) -> bool:
        return self.would_do([name for name in self.at("serving") if name != server])

    def may_retire(self, server: str) -> bool:
        """A trial may lose even its last server."""
        others = (name for name in self.at("serving", "draining") if name != server)
        return (
            self.fewest_machines == 1 or self.machines.count_zones(others) >= self.fewest_machines
        )

    def would_do(self, staying: list[str]) -> bool:
        """Whether these servers could take over from all that are draining."""
        is_spread = self.machines.count_zones(staying) >= self.fewest_machines
        return is_spread and len(staying) >= FEWEST_STAYING

    def require_apart(self, server: str, hosts: dict[str, str]) -> None:
        """Stops a server that its own file's `hosts` show to have moved in with another."""
        host, logged = hosts.get(server), self.machines.host_of(server)
        if host in (None, logged) or server not in self.machines.hosts:
            return
        for other in self.at("serving", "draining"):
            theirs = self.machines.host_of(other)
            if theirs != logged and host in (theirs, hosts.get(other)):
                raise FatalError(
                    f"The run has {server} on the machine {logged}, but its node file puts it on "
                    f"{host} with {other}, so one machine could hold all replicas of a step. Move "
                    f"the server back, or run `splitledger retire DIR {server}` and add a server "
                    "on that host under a new name."
                )

    def at(self, *stages: Stage) -> list[str]:
        return [name for name, place in self.places.items() if place.stage in stages]

    def stage_of(self, server: str) -> Stage | None:
        return self.places[server].stage if server in self.places else None

    def counts(self, server: str) -> bool:
        """Whether it may hold replicas and run steps."""
        return self.stage_of(server) in ("serving", "draining")

    def first_for(self, number: int) -> int:
        """The number of the server at which the replicas of something with this number begin.

        A plain remainder would move nearly every replica when a server is added. Here the n-th
        server takes one number in n, and the rest stay where they were.
        """
        turn, first = divmod(number, self.first_count)
        later = range(self.first_count, len(self.places))
        return max((index for index in later if turn % (index + 1) == 0), default=first)

    @property
    def ring(self) -> list[str]:
        """All that were ever in the run, so that neighbours are in different zones."""
        return self.machines.spread(self.places)

    @property
    def next_name(self) -> str:
        return f"trunk-{len(self.places)}"

    @property
    def addresses(self) -> dict[str, str]:
        """The addresses of the servers that were added, and are still in the run."""
        present = self.at("added", "serving", "draining")
        return {name: address for name in present if (address := self.places[name].address)}
