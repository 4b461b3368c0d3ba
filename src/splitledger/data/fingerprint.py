"""What a hospital's saved steps were computed from, so that a later change is noticed and named.

A rebuild and a replay compute old steps again, and need the very same studies. For each place in
the list to train on, the fingerprint has a digest of the decoded views, and one of the labels and
variables. So a file may be moved or have its header rewritten, and another decoder is noticed if it
changes a bit. The digests are keyed by the hospital's secret, and lie with its credentials, as they
must outlast its state.

A study that no saved step has read may be corrected. Only the log knows which those are: the
hospital's disk may be old or empty, and a step that was open when it stopped may yet be saved. So a
correction is accepted once the hospital has heard of its own `Join`, which decides every earlier
step, and before it submits another. Until then no new step may read the study.

A fingerprint from a backup may lack a correction that was accepted and trained. So it does not
overrule better evidence: a checkpoint that has the `digest` of the studies as they are now, a
gradient that has their stamp, or a saved step that is computed again from them with the same
result.

A study that is dropped keeps its digests here, and loses only its name. So a drop changes no stamp,
and none of the digests in a checkpoint.

Beside the fingerprint lies a note of batches that are known to be saved. It may lag or be lost, and
never lets a change through. It lets most be refused before the hospital speaks to anyone.
"""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import logging
import operator
from collections.abc import Callable, Container, Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from splitledger.data import drops, manifest
from splitledger.data.manifest import Fixed, Manifest
from splitledger.data.own_studies import OwnStudies
from splitledger.data.stand_ins import StandIns
from splitledger.data.study import Study
from splitledger.errors import BadInputError, DroppedError
from splitledger.learning.orders import SampleOrder
from splitledger.learning.studies import Batch, Census, Indices, Studies, census_of
from splitledger.protocol.accounts import Batches, recount_problem
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import read_line, with_checksum, write_durably

log = logging.getLogger(__name__)

_NOTE_EVERY_S = 1.0
_STAMP_BYTES = 8
_OPTING_OUT = "If a patient has opted out, run `splitledger drop` instead."


class _Place(NamedTuple):
    name: str
    picture: bytes
    labels: bytes
    order: int = 0  # the item of `Studies.order` at this index, which the manifest keeps too


class Trained(NamedTuple):
    """What a hospital's checkpoint says of the studies that its saved steps have read."""

    digest: bytes
    saved: Batches
    stamps: int


class Fingerprint:
    def __init__(
        self,
        path: Path,
        own: OwnStudies,
        secret: bytes,
        shuffling: Callable[[Indices | None], SampleOrder],
        fixed: Fixed,
    ) -> None:
        self._path, self.own = path, own
        self._kept = _read(path)
        self._manifest, self._fixed = fixed.manifest, fixed
        self._order = self._first_order()
        self._places_in = shuffling(self._order).places_in
        self._stand_ins = StandIns(secret, len(own.by_place), fixed.replaced, self._order)
        self.pending = own.dropped_places - fixed.replaced  # see `drops.py`
        self._now = [
            _Place(
                study.name,
                private_digest(secret, b"".join(own.known[v.name].pixels for v in study.views)),
                private_digest(secret, _cells_of(study) or own.known[study.name].digest),
            )
            if study
            else self._as_it_was(place)
            for place, study in enumerate(own.by_place)
        ]
        self._require_as_many()
        if self._order is not None:
            ordered = zip(self._now, self._order.tolist(), strict=True)
            self._now = [each._replace(order=order) for each, order in ordered]
        self.is_listed = bool(fixed.manifest) and self._kept == self._now  # just as it is
        cells = "labels or variables" if own.training[0].variables else "labels"
        pairs = enumerate(zip(self._kept, self._now, strict=False))
        self.changes = {place: how for place, pair in pairs if (how := _change(*pair, cells))}
        order = b"" if self._order is None else self._order.astype("<i8").tobytes()
        contents = b"".join(at.picture + at.labels for at in self._now)
        self.digest = private_digest(secret, contents + order)
        self._is_followed = self._may_recompute = False
        self._census: Census | None = None  # unless the job protects labels
        self._census_path = path.with_name(f"{path.stem}-census")
        self._note = _note_beside(path)
        self.require_unread(_noted_beside(path))

    def _first_order(self) -> Indices | None:
        """Returns `Studies.order` as the job began, since a corrected picture has another mark."""
        if (now := self.own.order()) is None:
            return None
        kept = [each.order for each in self._kept], self._manifest.order if self._manifest else []
        return next((np.array(each, np.intp) for each in kept if len(each) == len(now)), now)

    @property
    def is_kept(self) -> bool:
        """Whether there is an earlier fingerprint, without which no change is noticed."""
        return bool(self._kept)

    def guarding(self, studies: Studies) -> Studies:
        """Before the changes are accepted, only a saved step has cause to read a study."""

        def read(places: Indices) -> Batch:
            if not self._may_recompute:
                self._refuse(places.tolist())
            return studies.training(places)

        guarded = dataclasses.replace(studies, training=read, census=self._take_census)
        return dataclasses.replace(
            guarded, places_read=self._stand_ins.places_read, order=self._order
        )

    def manifest(self) -> Manifest:
        contents = [(each.picture, each.labels) for each in self._now]
        listed = self.own.manifest(contents, self._manifest)
        order = [] if self._order is None else self._order.tolist()
        return msgspec.structs.replace(listed, order=order)

    def as_files(self) -> dict[str, bytes]:
        """Returns what holds another folder to these studies, by name. It names no study."""
        return {
            self._path.name: msgspec.msgpack.encode([e._replace(name="") for e in self._now]),
            manifest.NAME: manifest.encoded(self.manifest()),
            drops.REPLACED: manifest.encoded(drops.Replaced(self.own.dropped_places)),
        }

    def fix_the_list(self) -> None:
        """Is called before the hospital first asks to join, and whenever it has joined."""
        path = self._path.with_name(manifest.NAME)
        # A PACS's rows are matched to their images by the manifest, so it follows those too.
        is_old = self.own.is_in_a_pacs and self.manifest() != self._manifest
        if is_old or not (self.is_listed and path.exists()):
            manifest.write_record(path, listed := self.manifest())
            self._manifest, self.is_listed = listed, True

    def pending_of(self, patients: frozenset[bytes]) -> frozenset[int]:
        """Returns those of the pending places that a drop of only these patients would have.

        If the job has taken that drop in, any pending studies were found to be theirs only later.
        """
        if not (self.pending and self._manifest):
            return frozenset()
        if patients <= drops.replaced_in(self._path.parent).patients:
            return frozenset()
        if patients >= self.own.selection.patients:
            return self.pending
        marks = self._fixed.marks(patients)
        then, now = self._manifest.places_of(marks), self.manifest().places_of(marks)
        return self.pending & (then | now)  # as an ID may have been corrected

    def replace_pending(
        self, saved: Batches, kept: Callable[[], drops.Kept], only: frozenset[int] | None = None
    ) -> None:
        """`saved` must have every batch that can ever be saved with the studies that go."""
        places = self.pending if only is None else only
        is_read = bool(places) and any(self._reads(batch, places) for batch in _every(saved))
        patients = self._fixed.patients if only is None else frozenset()
        drops.replace(self._path.parent, places, kept() if is_read else None, patients)
        self._stand_ins.replaced |= places
        self.pending -= places
        if not self.pending:
            self.own.delete_dropped_copies()
        if places:
            self._now = self._kept = forget_names(self._path, self._stand_ins.replaced) or self._now

    def stand_in_for_pending(self) -> None:
        self._stand_ins.replaced |= self.pending

    def _places_read(self, batch: int) -> list[int]:
        """Returns the batch's own places, and those of the studies that stand in for any."""
        places = self._places_in(batch)
        return [*{*places.tolist(), *self._stand_ins.places_read(batch, places).tolist()}]

    def _reads(self, batch: int, places: frozenset[int]) -> bool:
        return not places.isdisjoint(self._places_read(batch))

    def _as_it_was(self, place: int) -> _Place:
        if place < len(self._kept):
            return self._kept[place]
        assert self._manifest
        entry = self._manifest.training[min(place, len(self._manifest.training) - 1)]
        return _Place("", entry.picture, entry.labels)

    def _take_census(self) -> Census:
        """Saved steps depend on it, so a correction leaves it as the job's first start took it."""
        try:
            earlier = msgspec.json.decode(read_line(self._census_path) or b"", type=Census)
        except msgspec.DecodeError:  # it is the same again, unless a study has been corrected
            earlier = None
        self._census = census_in(self.own, earlier, self.changes, self._order)
        return self._census

    def follow_from(self, saved: Batches, digest: bytes, may_recompute: bool) -> None:
        """Each saved step after that checkpoint must be computed again, or have the same stamp."""
        if digest != self.digest:
            self.require_unread(saved)
        self._is_followed, self._may_recompute = True, may_recompute

    def require_no_change(self, hospital: str, trained: Trained | None) -> None:
        """`trained` is from the checkpoint, which knows better than a lost or an old file."""
        if trained:
            self.require_as_finished(trained.digest)
        if self.changes:
            heading = (
                f"these studies have changed since {hospital} last started. Put them back as they "
                "were, or start the hospital, which will accept the changed studies that no saved "
                "step has read."
            )
            raise BadInputError(self.listed(heading, self.changes))
        if trained and trained.digest != self.digest:
            self.require_as_trained(trained.saved, trained.stamps)

    def require_as_finished(self, digest: bytes) -> None:
        """Once the fingerprint is lost, only a finished job's checkpoint says what trained it."""
        if not self._kept and digest not in (b"", self.digest):
            raise BadInputError(
                f"{self.own.origin}: these are not the studies that the job was trained on, and "
                f"{self._path} is missing. Put the studies back as they were, or restore that "
                "file's folder from a backup."
            )

    def stamp_of(self, batch: int) -> bytes:
        """Stands for what a batch reads."""
        read = (self._now[place] for place in self._places_in(batch).tolist())
        content = batch.to_bytes(8) + b"".join(at.picture + at.labels for at in read)
        return digest(content)[:_STAMP_BYTES]

    def inputs_of(self, batch: int) -> bytes:
        """Stands for all that goes into a batch, with its stand-ins and its labels' protection."""
        places = self._stand_ins.places_read(batch, self._places_in(batch)).tolist()
        read = [(place, self._now[place].picture, self._now[place].labels) for place in places]
        census = self._census or Census(0, [], {})
        ranks = [census.ranks.get(place, 0) for place in places]
        return digest(msgspec.msgpack.encode((read, census.studies, census.missing, ranks)))

    def require_as_trained(self, saved: Batches, trained: int) -> None:
        """The fingerprint may be lost or old, but a checkpoint knows what its steps have read."""
        stamps = (int.from_bytes(self.stamp_of(batch)) for batch in _every(saved))
        if functools.reduce(operator.xor, stamps, 0) != trained:
            raise BadInputError(
                f"{self.own.origin}: these are not the studies that the job was trained on, and "
                f"{self._path} is missing or too old to say which have changed. Put the studies "
                "and `scans.window` back as they were, or restore that file's folder from a backup."
            )

    def require_unchanged(self, batch: int) -> None:
        if self.changes:
            self._refuse(self._places_read(batch))
        if self._reads(batch, self._stand_ins.replaced):
            kept = drops.replaced_in(self._path.parent).kept
            if kept and not kept.saved.needs(batch):
                raise DroppedError(
                    f"Batch {batch} has read a patient who has since been dropped, and so cannot "
                    "be computed again. Restore this hospital's mirror or state folder."
                )

    def accept(self, saved: Batches) -> None:
        """`saved` must have every batch that can ever be saved with the studies as they were."""
        if not self._is_followed:
            self.require_unread(saved)
        self.fix_the_list()
        if self._kept != self._now:
            try:
                if self._census:
                    counted = with_checksum(msgspec.json.encode(self._census))
                    write_durably(self._census_path, counted)
                write_durably(self._path, msgspec.msgpack.encode(self._now))
            except OSError as error:
                fix = "Give this user permission to write there."
                raise BadInputError(f"{self._path}: {error.strerror}. {fix}") from None
        read = self._changed_in(saved)
        for place, change in self.changes.items():
            why = "saved steps read it as it is" if place in read else "no saved step has read it"
            log.info("accepted a changed study, because %s: %s", why, change)
        if self.changes:
            log.info("back up the folder %s again, as it now has those changes", self._path.parent)
        self._kept, self.changes = self._now, {}

    async def keep_noting(self, saved: Batches, epoch_batches: int) -> None:
        """Follows `saved` through the first epoch, by whose end every study has been read."""
        noted, is_whole = 0, False
        while True:
            if saved.saved > noted and not is_whole:
                now = saved.saved, saved.below >= epoch_batches
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_durably, self._note, msgspec.json.encode(saved))
                    noted, is_whole = now
            await asyncio.sleep(_NOTE_EVERY_S)

    def names_in(self, batch: int) -> list[str]:
        places = self._stand_ins.places_read(batch, self._places_in(batch))
        return sorted(self._now[place].name for place in places)

    def listed(self, heading: str, places: Iterable[int]) -> str:
        lines = [self.changes[place] for place in sorted(places)]
        return "\n  ".join([f"{self.own.origin}: {heading}", *lines])

    def require_unread(self, saved: Batches) -> None:
        """Raises `BadInputError` if one of these batches has read a study that has changed."""
        self._refuse(self._changed_in(saved))

    def _changed_in(self, saved: Batches) -> set[int]:
        if not self.changes:
            return set()
        read = (place for batch in self._early(saved) for place in self._places_read(batch))
        return self.changes.keys() & read

    def _early(self, saved: Batches) -> list[int]:
        """Any one epoch reads all the studies, and has no more batches than there are studies."""
        return [*range(min(saved.below, len(self._now))), *saved.above]

    def _require_as_many(self) -> None:
        """The first fingerprint is taken after the hospital has told the log its number."""
        has_gaps = self.own.selection.gone or self.own.selection.pending
        count = len(self._kept or (self._manifest.training if self._manifest and has_gaps else ()))
        if count and count != len(self._now):
            then, now = ({place.name for place in places} for places in (self._kept, self._now))
            lines = [f"{name}: has been removed" for name in sorted(then - now) if name]
            lines += [
                f"{name}: has been added" for name in sorted(now - then) if any(then) and name
            ]
            heading = f"{recount_problem(len(self._now), count)} {_OPTING_OUT}"
            raise BadInputError("\n  ".join([f"{self.own.origin}: {heading}", *lines]))

    def _refuse(self, read: Iterable[int]) -> None:
        if changed := self.changes.keys() & read:
            heading = (
                "these studies have changed since saved steps read them. Put them back as they "
                "were, and keep their corrections for the next run. Only if they were trained as "
                f"they are now, and {self._path.name} is from an older backup, delete that file."
            )
            raise BadInputError(self.listed(heading, changed))


def census_in(
    own: OwnStudies,
    earlier: Census | None = None,
    changed: Container[int] = (),
    order: Indices | None = None,
) -> Census:
    places, nothing = [*enumerate(own.by_place)], np.zeros_like(own.training[0].labels)
    pictures = [own.known[study.name].pixels if study else at.to_bytes(8) for at, study in places]
    labels = np.stack([study.labels if study else nothing for _, study in places])
    return census_of(pictures, labels, earlier, changed, own.order() if order is None else order)


def places_known_as_read(
    path: Path, listed: Manifest, shuffling: Callable[[Indices | None], SampleOrder]
) -> frozenset[int]:
    """Returns the places that the note beside this fingerprint shows to be trained on."""
    places_in = shuffling(np.array(listed.order, np.intp) if listed.order else None).places_in
    read = set[int]()
    for batch in _every(_noted_beside(path)):
        if len(read) == len(listed.training):
            break
        read.update(places_in(batch).tolist())
    return frozenset(read)


def _note_beside(path: Path) -> Path:
    return path.with_name(f"{path.stem}-saved")  # or the two would share a draft


def _noted_beside(path: Path) -> Batches:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(_note_beside(path).read_bytes(), type=Batches)
    return Batches(0)


def forget_names(path: Path, places: frozenset[int]) -> list[_Place]:
    """A file's name may hold its patient's ID. Returns the fingerprint without those names."""
    kept = _read(path)
    now = [each._replace(name="") if at in places else each for at, each in enumerate(kept)]
    if now != kept:
        write_durably(path, msgspec.msgpack.encode(now), is_shared=True)
    return now


def _every(saved: Batches) -> Iterable[int]:
    return itertools.chain(range(saved.below), saved.above)


def _cells_of(study: Study) -> bytes:
    return study.labels.tobytes() + np.array(study.variables, np.float32).tobytes()


def _read(path: Path) -> list[_Place]:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=list[_Place])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError:
        raise BadInputError(
            f"{path} cannot be read. Restore it, or remove it if no study has changed."
        ) from None


def _change(then: _Place, now: _Place, cells: str) -> str | None:
    if (then.picture, then.labels) == (now.picture, now.labels):
        return None
    if then.name not in ("", now.name):
        return f"{now.name}: has taken the place of {then.name}"
    return (
        f"{now.name}: has {'another picture' if then.picture != now.picture else f'other {cells}'}"
    )
