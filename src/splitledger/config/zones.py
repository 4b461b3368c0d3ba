"""Zones: the groups of machines that may be lost together, such as data centres.

An operator names them in the alliance file, and `provision` writes them into every node file with
the time at which they were last changed. Wherever two versions meet, the later one counts. So one
trunk server with a new node file is enough to bring them into the log: see `protocol/roster.py`.
"""

from collections.abc import Collection, Mapping
from typing import Annotated

from msgspec import Meta

from splitledger.config.files import Section

MOST_ZONE_CHARACTERS = 40

ZoneName = Annotated[str, Meta(min_length=1, max_length=MOST_ZONE_CHARACTERS)]


class Zones(Section, frozen=True, kw_only=True):
    named_s: Annotated[int, Meta(ge=0)] = 0  # the time of day, or 0 if none were ever named
    """The Unix time at which the zones last changed. The later zones apply."""

    of: dict[str, ZoneName] = {}  # by trunk server and ledger member. Empty if there are no zones.
    """The zone of each server and member."""

    def changed_to(self, of: Mapping[str, str], time_s: float) -> "Zones":
        """Returns zones that outrank these, unless nothing has changed.

        A counter would not do, because an alliance's folder may be restored from an old backup.
        """
        if of == self.of:
            return self
        return Zones(named_s=max(self.named_s + 1, int(time_s)), of=dict(of))

    def overruled_by(self, in_force: "Zones") -> str:
        """Says how these zones were ignored for others that contradict them, or nothing if not.

        That happens to a stale node file. It also happens to the right one, if its folder was
        restored from a backup and `provision` has run by a wrong clock, before or since.
        """
        if in_force.named_s < self.named_s or self.of.items() <= in_force.of.items():
            return ""
        return (
            "other zones are in force than those of this node file, and outrank them. Copy the "
            "node file from the latest `provision`. If this is that file, a clock was wrong: set "
            f"`zones.named_s` in it to {in_force.named_s + 1}, and run `provision` again"
        )

    def nodes_in(self, zone: str) -> list[str]:
        return [node for node, its in self.of.items() if its == zone]

    def first_together(self, nodes: Collection[str]) -> list[str]:
        """Returns those of the nodes that are in the first zone which has several of them."""
        by_zone = ([node for node in self.nodes_in(zone) if node in nodes] for zone in self.names)
        return next((together for together in by_zone if len(together) > 1), [])

    @property
    def names(self) -> list[str]:
        return list(dict.fromkeys(self.of.values()))


NO_ZONES = Zones()


def latest(*versions: Zones) -> Zones:
    """Returns the version that counts. In a tie that is the first."""
    return max(versions, key=lambda zones: zones.named_s)
