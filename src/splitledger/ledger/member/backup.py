"""What a member's disk held when a job stopped, as release 0.2.0 kept it in one file."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.ledger.member.rules import Found
from splitledger.protocol.steps import digest

_DIGEST_BYTES = len(digest(b""))


class Backup(msgspec.Struct, frozen=True):
    generation: int
    found: Found

    @property
    def rank(self) -> tuple[int, ...]:
        """Higher is more recent."""
        copy = self.found.copy
        return self.generation, *(copy.rank if copy else (-1, -1, -1)), self.found.epoch

    def added_to(self, own: Found) -> Found:
        """What a member has, given this backup and what the rest of its disk holds.

        A backup that ends before a position that was committed may be of an earlier stop. Its
        entries count, but its member does not then count as one that has forgotten nothing.
        """
        old, epoch = self.found, max(own.epoch, self.found.epoch)
        is_no_better = own.copy and old.copy and (own.copy.rank, own.remembers) > (old.copy.rank, 0)
        if not old.copy or is_no_better:
            return replace(own, epoch=epoch)
        is_current = old.copy.position >= own.reached and (own.remembers or old.epoch >= own.epoch)
        return Found(old.copy, epoch, old.remembers and is_current, own.reached)

    @classmethod
    def decoded(cls, encoded: bytes) -> "Backup | None":
        """None if it is damaged."""
        content = encoded[_DIGEST_BYTES:]
        try:
            is_whole = digest(content) == encoded[:_DIGEST_BYTES]
            return msgspec.msgpack.decode(content, type=cls) if is_whole else None
        except msgspec.DecodeError:
            return None

    @classmethod
    def read(cls, path: Path) -> "Backup | None":
        """None if it is missing or damaged."""
        try:
            return cls.decoded(path.read_bytes())
        except FileNotFoundError:
            return None
