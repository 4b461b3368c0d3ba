"""What the boundary lets out, and what its record shows of tampering."""

import asyncio
import contextlib
import itertools
import os
import threading
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.policy import Policy
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital import egress
from splitledger.hospital.boundary import Boundary, Outlet, Parcel
from splitledger.hospital.egress import EgressFile, anchor_path, read_record
from splitledger.protocol.entries import (
    Evaluation,
    Join,
    Refuse,
    Retire,
    Score,
    SharedFinding,
    Voucher,
)
from splitledger.protocol.messages import (
    Activations,
    Ask,
    Failure,
    Lane,
    Log,
    Propose,
    Submission,
    Ticket,
    Vote,
)
from splitledger.protocol.models import Cut
from splitledger.protocol.ports import DamagedError, Departure, LinkError
from splitledger.protocol.steps import Step, StepId, digest
from splitledger.system.concurrency import Waits

NAME, SECRET = "hospital-0", b"secret"
STEP, SMUGGLED = Step(StepId(NAME, 1, 2), 3), Step(StepId("Mrs Jones, effusion", 1, 2), 3)
TICKET = Ticket(1, 0)


class Witness:
    """The network, its one channel and the egress record, which notes what reaches each."""

    peer = "trunk-0"

    def __init__(self) -> None:
        self.events: list[object] = []

    def dial(self, peer: str, purpose: str = ""):
        return contextlib.nullcontext(self)

    async def send(self, message, payload=b"") -> None:
        self.events.append(message)

    def bear(self, queue_s) -> None:
        pass

    async def receive(self, expected=None) -> None:
        await asyncio.Future()

    receive_any = receive

    async def note(self, departure: Departure) -> None:
        self.events.append(departure)


def outlet(witness: Witness) -> Outlet:
    return Outlet(NAME, witness, witness, {Activations: 8})


@pytest.mark.parametrize(
    ("message", "payload"),
    [
        (Log([b"weights"], b""), None),
        (Failure("could not read /scans/jones.dcm"), None),
        (Vote(STEP, 0, 0, bytes(16), b"seventeen bytes.."), None),
        (Vote(STEP, 0, 0.693, bytes(16), bytes(16)), None),
        (Ask(TICKET, 2**40), None),
        (Lane(2**40, True), None),
        (Lane(0, True), bytes(8)),
        (Activations(0, Submission(STEP, 0, b"a signature has 64 bytes")), bytes(8)),
        (Propose(Join(NAME, 1, bytes(16), (), Voucher(bytes(32), b"Mrs Jones", b""))), None),
        (Activations(0, Submission(SMUGGLED, 0)), bytes(8)),
        (Propose(Join(NAME, 1, bytes(16), (SMUGGLED,))), None),
        (Propose(Retire("trunk-0")), None),
        (Propose(Evaluation("hospital-1", 0, ())), None),
        (Propose(Evaluation(NAME, 0, (None,) * 101)), None),
        (Ask(TICKET, 0), bytes(8)),
        (Activations(), bytes(9)),
        (Activations(), None),
    ],
)
def test_what_is_not_declared_does_not_leave(message, payload: bytes | None) -> None:
    witness = Witness()
    with pytest.raises(FatalError, match="boundary has stopped"):
        asyncio.run(outlet(witness).send(message, payload and Parcel.of(payload)))
    assert witness.events == []


def test_a_payload_is_durably_recorded_first_and_leaves_only_once() -> None:
    own, parcel = outlet(witness := Witness()), Parcel.of(bytes(8))
    asyncio.run(own.send(Ask(TICKET, 0)))
    asyncio.run(own.send(first := Activations(0, Submission(STEP, 0)), parcel))
    with pytest.raises(FatalError):
        asyncio.run(own.send(Activations(), parcel))
    departure = Departure("trunk-0", "Activations", "hospital-0/1/2", 8, digest(bytes(8)))
    assert witness.events[2:] == [departure, first]


def test_a_score_stays_unless_the_policy_lets_it_go() -> None:
    boundary = Boundary(NAME, witness := Witness(), witness, Cut(8, 8), 1, Policy())
    with pytest.raises(FatalError):
        asyncio.run(boundary.propose("trunk-0", Score(NAME, 1, 900)))
    assert witness.events == []


@pytest.mark.parametrize(
    ("policy", "counts"),
    [
        (Policy(share_scores=True), (40, 80)),
        (Policy(share_evaluation=True), (0, 80)),
        (Policy(share_evaluation=True), (42, 80)),
        (Policy(share_evaluation=True), ()),
        (Policy(share_evaluation=True, fewest_shared_patients=50), (40, 80)),
    ],
)
def test_an_evaluation_stays_unless_it_is_allowed_and_coarse(policy: Policy, counts: tuple) -> None:
    boundary = Boundary(NAME, witness := Witness(), witness, Cut(8, 8), 1, policy)
    evaluation = Evaluation(NAME, 0, (None, SharedFinding(900, 850, 950, counts)))
    with pytest.raises(FatalError):
        asyncio.run(boundary.propose("trunk-0", evaluation))
    assert witness.events == []


def test_a_server_that_never_answers_is_given_up_on(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("splitledger.hospital.boundary.LONGEST_CONVERSATION_S", 0)
    boundary = Boundary(NAME, witness := Witness(), witness, Cut(8, 8), 0.01, Policy())
    with pytest.raises(LinkError, match="has not finished"):
        asyncio.run(boundary.propose("trunk-0", Refuse(STEP, "no-room")))


def record(path: Path, sizes: range, secret: bytes = SECRET) -> None:
    async def write() -> None:
        with contextlib.closing(EgressFile(path, secret, Waits())) as file:
            departures = (Departure("trunk-0", "Vote", "-", size, bytes(16)) for size in sizes)
            await asyncio.gather(*(file.note(each) for each in departures))

    asyncio.run(write())


def sizes_in(path: Path) -> list[int]:
    return [line.departure.size_bytes for line in read_record(path, SECRET)]


def rewrite(path: Path, change) -> None:
    path.write_bytes(b"".join(change(path.read_bytes().splitlines(keepends=True))))


def forge(path: Path) -> None:
    path.unlink()
    anchor_path(path).unlink()
    record(path, range(5), b"a guess")


@pytest.mark.parametrize(
    "tamper",
    [
        lambda path: rewrite(path, lambda lines: lines[:-1]),
        lambda path: rewrite(path, lambda lines: lines[1:]),
        lambda path: rewrite(path, lambda lines: [lines[1], lines[0], *lines[2:]]),
        lambda path: rewrite(
            path, lambda lines: [x.replace(b"trunk-0", b"trunk-1") for x in lines]
        ),
        lambda path: path.unlink(),
        lambda path: anchor_path(path).unlink(),
    ],
)
def test_tampering_shows_and_training_on_does_not_hide_it(tmp_path: Path, tamper) -> None:
    record(path := tmp_path / "egress.log", range(5))
    assert sizes_in(path) == [0, 1, 2, 3, 4]
    tamper(path)
    for _ in range(2):
        with pytest.raises(DamagedError):
            sizes_in(path)
        record(path, range(5))


def test_a_forged_record_shows_and_is_not_continued(tmp_path: Path) -> None:
    record(path := tmp_path / "egress.log", range(5))
    forge(path)
    for _ in range(2):
        with pytest.raises(DamagedError):
            sizes_in(path)
        with pytest.raises(FatalError, match="different secret"):
            record(path, range(5))


@pytest.mark.parametrize("count", [0, 1, 5])
def test_a_wrong_secret_leaves_the_record_as_it_was(tmp_path: Path, count: int) -> None:
    record(path := tmp_path / "egress.log", range(count))
    with pytest.raises(FatalError, match="Restore the file `secret`"):
        record(path, range(3), b"a wrong one")
    record(path, range(count, 7))
    assert sizes_in(path) == [*range(7)]


@pytest.mark.parametrize("count", [0, 2, 5])
def test_damage_to_both_files_is_not_taken_for_a_wrong_secret(tmp_path: Path, count: int) -> None:
    for at in range(83):
        record(path := tmp_path / f"{at}.log", range(count))
        for each in path, anchor_path(path):
            if content := bytearray(each.read_bytes()):
                content[at] ^= 1
                each.write_bytes(content)
        record(path, range(1))
        with pytest.raises(DamagedError):
            sizes_in(path)


def test_a_loss_of_power_is_not_taken_for_tampering(tmp_path: Path) -> None:
    record(path := tmp_path / "egress.log", range(2))
    older_anchor = anchor_path(path).read_bytes()
    record(path, range(2, 4))
    anchor_path(path).write_bytes(older_anchor)
    path.write_bytes(path.read_bytes() + (torn := b"1799000000.1" + bytes(4096)))
    record(path, range(4, 5))
    assert sizes_in(path) == [0, 1, 2, 3, 4]
    assert [each.read_bytes() for each in tmp_path.glob("*.torn-*")] == [torn]


@pytest.mark.parametrize(
    ("tail", "words"),
    [
        (bytes(512), "has no seal"),
        (b"1799000000.123 trunk-0 Vo", "has no seal"),
        (b"1799000000.123 trunk-0 Vote - 1 00 00\n", "changed"),
        (b"x" * 513, "changed"),
    ],
)
def test_a_reader_takes_lines_beyond_the_anchor_and_passes_over_nothing_after_them(
    tmp_path: Path, tail: bytes, words: str
) -> None:
    record(path := tmp_path / "egress" / "site.log", range(2))
    older_anchor = anchor_path(path).read_bytes()
    record(path, range(2, 9))
    anchor_path(path).write_bytes(older_anchor)
    assert sizes_in(path) == [*range(9)]
    path.write_bytes(path.read_bytes() + tail)
    with pytest.raises(DamagedError, match=words):
        sizes_in(path)


def test_a_reader_that_meets_a_write_of_many_lines_reports_no_tampering(tmp_path: Path) -> None:
    record(path := tmp_path / "egress.log", range(1))
    anchor = anchor_path(path).read_bytes()
    record(path, range(1, 20))
    anchor_path(path).write_bytes(anchor)
    whole, true_seal = path.read_bytes(), egress._seal
    path.write_bytes(whole[: whole.index(b"\n") + 30])

    def seal(secret: bytes, before: bytes, text: bytes) -> bytes:
        if before not in (b"", b"anchor"):  # it has just read the half of the second line
            path.write_bytes(whole)
        return true_seal(secret, before, text)

    with mock.patch.object(egress, "_seal", seal):
        assert sizes_in(path) == [*range(20)]


def test_a_record_that_was_cut_short_goes_on_after_a_scar(tmp_path: Path) -> None:
    record(path := tmp_path / "egress.log", range(5))
    path.write_bytes(b"")
    record(path, range(1))
    assert path.read_bytes().splitlines()[1] == b"broken off here"


def test_the_anchor_vouches_for_no_line_that_a_killed_process_left_unsynced(tmp_path) -> None:
    record(path := tmp_path / "egress.log", range(1))
    synced = []
    with mock.patch.object(os, "fsync", lambda at: synced.append(os.fstat(at).st_ino)):
        record(path, range(0))
    assert synced[:2] == [path.stat().st_ino, anchor_path(path).stat().st_ino]


def test_a_line_that_a_full_disk_took_in_part_is_written_again(tmp_path, monkeypatch) -> None:
    def write_in_part(descriptor: int, data: bytes, offset: int) -> int:
        monkeypatch.undo()
        return os.pwrite(descriptor, data[:9], offset)

    monkeypatch.setattr(os, "pwrite", write_in_part)
    record(path := tmp_path / "egress.log", range(1))
    assert sizes_in(path) == [0]


def test_only_so_many_lines_wait_in_memory(tmp_path: Path) -> None:
    sizes = [0]
    with mock.patch.object(os, "fdatasync", lambda at: sizes.append(os.fstat(at).st_size)):
        record(tmp_path / "egress.log", range(1500))
    assert max(later - size for size, later in itertools.pairwise(sizes)) < 66_000


def test_a_line_waits_for_a_failing_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    failures = [OSError("I/O error")]

    def forgetful_sync(descriptor: int) -> None:
        if failures:
            os.ftruncate(descriptor, 0)
            raise failures.pop()

    monkeypatch.setattr(os, "fdatasync", forgetful_sync)
    record(path := tmp_path / "egress.log", range(3))
    assert (sizes_in(path), failures) == ([0, 1, 2], [])


def test_every_line_waits_for_its_sync_and_waiting_lines_share_one(tmp_path, monkeypatch) -> None:
    path, synced = tmp_path / "egress.log", [b""]

    def sync_off_the_loop(descriptor: int) -> None:
        assert threading.current_thread() is not threading.main_thread()
        synced.append(path.read_bytes())

    async def note(file: EgressFile, size: int) -> None:
        await file.note(Departure("trunk-0", "Follow", "-", size, bytes(16)))
        assert b" Follow - %d " % size in synced[-1]

    async def write() -> None:
        with contextlib.closing(EgressFile(path, SECRET, Waits())) as file:
            await asyncio.gather(*(note(file, size) for size in range(20)))

    monkeypatch.setattr(os, "fdatasync", sync_off_the_loop)
    asyncio.run(write())
    assert [each.count(b"\n") for each in synced] == [0, 1, 20]


def test_two_processes_cannot_share_a_record(tmp_path: Path) -> None:
    first = EgressFile(tmp_path / "egress.log", SECRET, Waits())
    with contextlib.closing(first), pytest.raises(BadInputError, match="in use"):
        EgressFile(tmp_path / "egress.log", SECRET, Waits())


def test_an_empty_record_that_was_removed_is_missed(tmp_path: Path) -> None:
    record(path := tmp_path / "egress.log", range(0))
    path.unlink()
    with pytest.raises(DamagedError, match="missing"):
        sizes_in(path)


def test_no_sync_overlaps_one_that_was_given_up_on(tmp_path: Path, monkeypatch) -> None:
    """The kernel would tell only one of the two that the disk has failed."""
    begun, ends = [], threading.Event()

    async def write() -> int:
        with contextlib.closing(EgressFile(tmp_path / "egress.log", SECRET, Waits())) as file:
            for _ in range(2):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(
                        file.note(Departure("trunk-0", "Vote", "-", 0, b"0")), 0.05
                    )
            at_once = len(begun)
            ends.set()
        return at_once

    monkeypatch.setattr(os, "fdatasync", lambda at: (begun.append(at), ends.wait()))
    assert asyncio.run(write()) <= 1
