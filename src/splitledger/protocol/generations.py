"""Identifies the ledger that a run uses. Only `splitledger recover` starts a new generation.

A ledger that is spoilt, or has lost too many disks, is replaced by `splitledger recover`. That
command *ends* the ledger's generation, so that no trunk server reads any further. It then begins
the next generation at the end of the longest log that a server holds.

A node belongs to one generation from its start to its end, and starts again once it has proof of a
later one. Nodes of different generations share neither a cluster nor a log. Each cut names the
chain hash of the log that was measured, and a log with another hash there is never cut.

Under `serve` the ledger holds several logs. Each is then cut off where its own longest copy ends,
and has a generation of its own, whose `ends` are positions in that log.
"""

from collections.abc import Callable

import msgspec

from splitledger.protocol.steps import MOST_NUMBER

# What a node says that it waits for. `recover` acts on nothing else.
AWAITED_RECOVERY = "the operator to run `splitledger recover`"
AWAITED_RECOVERY_WITHOUT = "{0}, or the operator to run `splitledger recover --without {0}`"
AWAITED_LOG = "another trunk server to copy the log from"  # which is a loss if all say it

UNCUT = MOST_NUMBER  # the cut of a finished job's log, which no turn can have lengthened


class Generation(msgspec.Struct, frozen=True):
    ends: tuple[int, ...] = ()  # the position at which each earlier generation's log was cut off
    is_ending: bool = False
    # Of each generation that ended under `serve`: where each job's log was cut off, by its label.
    cuts: dict[int, dict[str, int]] = {}
    # Likewise, the chain hash at the cut of each log that was measured, and of the queue.
    hashes: dict[int, dict[str, bytes]] = {}

    @property
    def number(self) -> int:
        return len(self.ends)

    @property
    def start(self) -> int:
        """The position after which this generation's own entries begin."""
        return next((end for end in reversed(self.ends) if end != UNCUT), 0)

    @property
    def rank(self) -> tuple[int, bool]:
        """Higher is later."""
        return self.number, self.is_ending

    def cuts_at(self, number: int) -> dict[str, int]:
        """In old folders, the ledger is the first job's log and nothing else."""
        return self.cuts.get(number, {"": self.ends[number]})

    def of_job(
        self, label: str, earlier_ends: tuple[int, ...] = (), since: int = 0
    ) -> "Generation":
        """Returns the generation of one job's log.

        One of release 0.2.0 had a ledger of its own, until the generation with the number `since`.
        """
        numbers = [
            number for number in range(since, self.number) if number in self.cuts or not label
        ]
        ends = (self.cuts_at(number).get(label, 0) for number in numbers)
        hashes = {
            own: {"": self.hashes[number][label]}
            for own, number in enumerate(numbers, len(earlier_ends))
            if label in self.hashes.get(number, ())
        }
        return Generation((*earlier_ends, *ends), self.is_ending, hashes=hashes)

    def back_to(self, number: int) -> "Generation":
        """Returns the earlier generation that has this number."""
        cuts = {ended: its for ended, its in self.cuts.items() if ended < number}
        hashes = {ended: its for ended, its in self.hashes.items() if ended < number}
        return Generation(self.ends[:number], cuts=cuts, hashes=hashes)

    def cut_off(
        self, end: int, number: int, hashes: dict[str, bytes], cuts: dict[str, int] | None = None
    ) -> "Generation":
        """Returns the generation with that `number`. Any between this one and that are empty."""
        ended = range(self.number, number)
        return Generation(
            (*self.ends, *(end for _ in ended)),
            cuts=self.cuts if cuts is None else self.cuts | dict.fromkeys(ended, cuts),
            hashes=self.hashes | dict.fromkeys(ended, hashes),
        )

    def is_of_another_log(
        self, number: int, position: int, hash_at: Callable[[int], bytes], label: str = ""
    ) -> bool:
        """Whether a log of the generation `number` is known not to be the one that was cut off."""
        ended = min(range(number, self.number), key=self.ends.__getitem__, default=None)
        if ended is None or not 0 < self.ends[ended] <= position:
            return False
        return self.hashes.get(ended, {}).get(label) not in (None, hash_at(self.ends[ended]))

    def keeps(self, earlier: "Generation", position: int) -> bool:
        """Whether a log that was read so far in an earlier generation is a prefix of this one's."""
        return all(position <= end for end in self.ends[earlier.number :])


FIRST_GENERATION = Generation()
