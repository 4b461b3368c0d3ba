"""How far a kit's replays have come from the seed, so that the next one can go on from there.

Pruning deletes what a kit needs to compute old steps. If an earlier replay has computed them, a
later one begins where that one ended, and the two together still reach from the seed to the end.
A hospital keeps the weights at that point, sealed with its secret. An operator needs only the place
in the log, which has the digests of the trunk's checkpoints.
"""

from collections.abc import Iterator

import msgspec

from splitledger.audit.disks import read_file
from splitledger.audit.replay.claims import part_of
from splitledger.audit.replay.tasks import settlement_in, statistics_in
from splitledger.audit.sources.source import Source
from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import TRUNK, Closed, Filed, SettledPart, encode
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import make_folder, write_durably


class Progress(msgspec.Struct):
    """Everything up to this place in the log was computed from the seed, and was identical."""

    position: int = 0
    chain_hash: bytes = b""
    own: HospitalState | None = None  # a hospital's
    compared: int = 0  # how much of the log there was to compare it with

    def covers(self, source: Source, first: int, own: HospitalState | None) -> bool:
        """Whether the weights after so many rounds, or a hospital's `own`, were computed."""
        if source.feed:
            return own is self.own
        rounds = (item for item in source.log.items if isinstance(item.fact, Closed))
        return sum(item.position <= self.position for item in rounds) >= first

    def left_out(self, source: Source, digests: dict[str, bytes]) -> Iterator[str]:
        """What was filed after that replay, of weights before those at which this one began."""
        for item in source.log.items:
            if item.position <= self.compared or not isinstance(item.fact, Filed):
                continue
            number, party = item.fact.part.snapshot, item.fact.part.party
            if source.servers and party == TRUNK:
                value = part_of(source.log, number, TRUNK)
            elif source.feed and isinstance(item.fact.part, SettledPart):
                value = settlement_in(number, party)
            elif source.feed and item.fact.part.statistics:
                value = statistics_in(number, party)
            else:
                continue
            if value not in digests:
                yield f"what {party} filed for snapshot {number}, because history is pruned"


def read_progress(source: Source) -> Progress:
    """None at all, unless it is whole and of this very log."""
    sealed = read_file(source.folder.replayed) if source.is_kit else None
    seal, _, content = (sealed or b"").partition(b"\n")
    if seal != _seal(source, content):
        return Progress()
    progress = msgspec.msgpack.decode(content, type=Progress)
    places = ((item.position, item.chain_hash) for item in source.log.items)
    return progress if (progress.position, progress.chain_hash) in places else Progress()


def keep_progress(source: Source, digests: dict[str, bytes]) -> None:
    """For a kit's replay that has found no difference. `digests` are what it has computed."""
    progress, earlier = _made(source, digests), read_progress(source)
    if not progress or progress.position < earlier.position:
        return
    progress.compared = source.log.items[-1].position if source.log.items else 0
    content = encode(progress)
    try:
        make_folder(source.folder.replayed.parent).chmod(0o700)
        write_durably(source.folder.replayed, b"%s\n%s" % (_seal(source, content), content), True)
    except OSError as error:
        source.findings.notes.append(f"the next replay cannot go on from this one: {error}")


def _made(source: Source, digests: dict[str, bytes]) -> Progress | None:
    log = source.log
    for name, disk in source.hospitals.items():
        if not isinstance(own := disk.checkpoint, HospitalState):
            return None
        parts = {number: digests.get(part_of(log, number, name), b"") for number in own.parts}
        return Progress(own.position, own.chain_hash, msgspec.structs.replace(own, parts=parts))
    return Progress(log.items[-1].position, log.items[-1].chain_hash) if log.items else None


def _seal(source: Source, content: bytes) -> bytes:
    secret = source.feed.secret if source.feed else b""
    return private_digest(secret, encode(("replayed", source.log.run, content))).hex().encode()
