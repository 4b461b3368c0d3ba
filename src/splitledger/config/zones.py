"""Zones: the groups of machines that may be lost together, such as data centres.

An operator names them in the alliance file, and `provision` writes them into every node file with
the time at which they were last changed. Wherever two versions meet, the later one counts. So one
trunk server with a new node file is enough to bring them into the log: see `protocol/roster.py`.
"""

from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta

from splitledger.config.files import Section

MOST_ZONE_CHARACTERS = 40

ZoneName = Annotated[str, Meta(min_length=1, max_length=MOST_ZONE_CHARACTERS)]


class Zones(Section, frozen=True, kw_only=True):
    named_s: Annotated[int, Meta(ge=0)] = 0  # the time of day, or 0 if none were ever named
    of: dict[str, ZoneName] = {}  # by trunk server and ledger member. Empty if there are no zones.

    def changed_to(self, of: Mapping[str, str], time_s: float) -> "Zones":
        """Returns zones that outrank these, unless nothing has changed.

        A counter would not do, because an alliance's folder may be restored from an old backup.
        """
        if of == self.of:
            return self
        return Zones(named_s=max(self.named_s + 1, int(time_s)), of=dict(of))

    def nodes_in(self, zone: str) -> list[str]:
        return [node for node, its in self.of.items() if its == zone]

    @property
    def names(self) -> list[str]:
        return list(dict.fromkeys(self.of.values()))


NO_ZONES = Zones()


def latest(*versions: Zones) -> Zones:
    """Returns the version that counts. In a tie that is the first."""
    return max(versions, key=lambda zones: zones.named_s)
