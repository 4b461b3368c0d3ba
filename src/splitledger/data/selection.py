"""Picks one job's studies out of those that a hospital has now.

A row belongs to the job if its file was named in the table when the job fixed its `Manifest`. Any
other row is *late*, and is taken out before anything is read from it, so a mistake in it does no
harm. A late row counts after all if it has the very file of a study that is missing: that study has
been renamed. The items of a `Dataset` have no names, and are known by their pictures and patients.

A dropped patient's studies are known by their IDs and files, in the manifest or as they are now.
"""

import collections
import copy
import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Self

from splitledger.config.scans import Split
from splitledger.data import drops, patients
from splitledger.data.manifest import Entry
from splitledger.data.sides import Past, Sides, as_tested, keyed
from splitledger.data.spreadsheets import restored
from splitledger.data.study import Study

if TYPE_CHECKING:
    from splitledger.data.cache import Known

ItemKey = tuple[bytes | None, str]  # the digest of its picture, if it can be read, and its patient


def mark_of_patient(secret: bytes, given: str) -> bytes | None:
    """Returns what every spelling of this ID is known by, or None if it stands for nobody."""
    known_as = patients.digest_in(2, given)
    return known_as and mark_of_digest(secret, known_as)


def mark_of_digest(secret: bytes, patient: bytes) -> bytes:
    return keyed(secret, ("patient", patient))[1]


def mark_of_row(secret: bytes, file: str) -> bytes:
    return keyed(secret, Sides.name_mark(restored(file)))[1]


class Selection:
    def __init__(self, past: Past, arithmetic: int) -> None:
        fixed, self._secret, self._arithmetic = past.fixed, past.secret, arithmetic
        self._manifest, self.patients = fixed.manifest, fixed.patients
        self.fixed, self._marks = fixed, fixed.marks()
        assert past.secret or not fixed.patients, "dropped patients are known only by the secret"
        self._sides = past.own.keyed(past.secret) if fixed.goes_by_sides else None
        self.reads_the_test = False
        self.pending = drops.pending_in(fixed)
        # The places whose studies are not listed.
        self.gone = fixed.replaced if fixed.keeps_pending else fixed.replaced | self.pending
        self._mark = functools.cache(functools.partial(mark_of_row, past.secret))
        self._listed: list[Entry] = []
        self._dropped_rows: set[bytes] = set()
        self._items: dict[Entry, str] | None = None  # their names now, if they may have moved
        if listed := self._manifest:
            training = ((each, place in self.gone) for place, each in enumerate(listed.training))
            others = ((each, each.is_of(self._marks)) for each in listed.others)
            # A study that is trained on for each of its rows has several places.
            for entry, is_dropped in dict([*training, *others]).items():
                if is_dropped:
                    self._dropped_rows.update(entry.rows)
                else:
                    self._listed.append(entry)

    def for_the_test(self) -> Self:
        """Takes late studies too if they are marked `test`, as the job has read none of those."""
        other = copy.copy(self)
        other.reads_the_test = True
        return other

    # Rows of a table.

    def late_among(
        self, files: Sequence[str], digest_of: Callable[[str], bytes | None]
    ) -> tuple[set[str], bool]:
        """Given each row's file, returns the late ones, and whether no row is missing."""
        if not self._manifest:
            return set(), False
        rows = collections.Counter(row for entry in self._listed for row in entry.rows)
        known = rows.keys() | self._dropped_rows | self._manifest.unread
        late = {file for file in files if self._mark(file) not in known}
        if not (missing := rows - collections.Counter(map(self._mark, files))):
            return late, True
        wanted = collections.Counter[bytes | None]()
        for entry in self._listed:
            wanted.update(entry.files * len(missing.keys() & entry.rows))
        for file in sorted(late) if wanted else ():
            if wanted[content := digest_of(file)]:
                wanted[content] -= 1
                late.remove(file)
        return late, False

    def was_unread(self, file: str) -> bool:
        return bool(self._manifest and self._mark(file) in self._manifest.unread)

    @property
    def is_fixed(self) -> bool:
        return self._manifest is not None

    def files_of_row(self, file: str) -> tuple[frozenset[bytes], bytes]:
        """Returns the digests of what the job has read for this row's study, and of its images."""
        entry = self._entries.get(self._mark(file)) if self._manifest else None
        return (frozenset(entry.files), entry.images) if entry else (frozenset(), b"")

    def may_be_corrected(self, file: str) -> bool:
        """Returns whether the job reads this row's study, and may not have trained on it yet."""
        return bool(self.files_of_row(file)[0]) and self._mark(file) not in self._trained_rows

    @functools.cached_property
    def _entries(self) -> dict[bytes, Entry]:
        return {row: entry for entry in self._listed for row in entry.rows}

    @functools.cached_property
    def _trained_rows(self) -> set[bytes]:
        places = enumerate(self._manifest.training if self._manifest else ())
        read = self.fixed.read | self.pending  # a dropped study is kept only for its saved steps
        return {row for place, entry in places if place in read for row in entry.rows}

    def has_dropped_row(self, file: str) -> bool:
        return bool(self._dropped_rows) and self._mark(file) in self._dropped_rows

    # Items of a `Dataset`.

    def items_among(
        self, lengths: tuple[int, ...], read: Callable[[bool], Mapping[str, ItemKey]]
    ) -> dict[str, Split] | None:
        """Returns the names of the job's items in the job's order, each with its side.

        They may have moved, also to another `Dataset`, as `random_split` deals all anew once one
        comes or goes. So `read` gives those of the test, or the others. None means that none has.
        """
        # An item that was dropped before the job began is counted in its lengths, but not listed.
        has_dropped = self._dropped_rows or (self.patients and len(self._listed) < sum(lengths))
        if not self._manifest or (lengths == self._manifest.lengths and not has_dropped):
            return None
        trained, named = {*self._manifest.training}, self._items_by_entry(items := read(False))
        if any(entry in trained and entry not in named for entry in self._listed):
            named = self._items_by_entry({**items, **read(True)})
        found, self._items = (entry for entry in self._listed if entry in named), named
        trained.update(each for each in self._listed if each.rows[0] in self._manifest.copies)
        return {named[entry]: "train" if entry in trained else "val" for entry in found}

    def stayed(self) -> dict[bytes, bool]:
        """Returns, by its first row, whether a study was trained on or left out as a copy."""
        if not (first := self._manifest):
            return {}
        stayed = dict.fromkeys(first.copies, False) | {e.rows[0]: True for e in first.training}
        if self._items is None:
            return stayed
        trained = {*first.training}
        known = ((e, name) for e, name in self._items.items() if e.rows[0] in stayed)
        return {self._mark(name): entry in trained for entry, name in known}

    def _items_by_entry(self, items: Mapping[str, ItemKey]) -> dict[Entry, str]:
        """Matches by name and content, then by content, and then a corrected item by its name."""
        found = {name: (file, self.marks_of([who])) for name, (file, who) in items.items()}
        names, named = {self._mark(name): name for name in found}, dict[Entry, str]()
        twins = collections.defaultdict[object, list[Entry]](list)
        for entry in self._listed:
            twins[entry.files[0], entry.patients].append(entry)
        for key, count in collections.Counter(found.values()).items():
            same = {e: at for e in twins[key] if found.get(at := names.get(e.rows[0], "")) == key}
            # Twins may differ in their labels. If they have shifted, their order tells them apart.
            if len(same) == count or len(twins[key]) != count:
                named |= same
        for compared in slice(2), slice(1):  # as its patient's ID may have been corrected
            free, taken = collections.defaultdict[object, list[str]](list), {*named.values()}
            for name in reversed([name for name in found if name not in taken]):
                free[found[name][compared]].append(name)
            for entry in [each for each in self._listed if each not in named]:
                if alike := free[(entry.files[0], entry.patients)[compared]]:
                    named[entry] = alike.pop()
        taken = {*named.values()}
        for entry in [each for each in self._listed if each not in named]:
            if (name := names.get(entry.rows[0], "")) and name not in taken:
                file, whose = found[name]
                if file is None or whose == entry.patients != ():
                    named[entry] = name
        return named

    # Studies.

    def times_of(self, rows: Sequence[str], file: bytes | None) -> int | None:
        """Returns how many places the job gave the study with this file, or else these rows."""
        for key in (marks := self.marks_of_rows(rows), file), file, marks:
            if len(times := self._times.get(key, set())) == 1:
                return min(times)
        return None

    @functools.cached_property
    def _times(self) -> dict[object, set[int]]:
        times = collections.defaultdict[object, set[int]](set)
        places = collections.Counter(self._manifest.training if self._manifest else ())
        for entry, count in places.items():
            for key in (entry.rows, *entry.files[:1]), *entry.files[:1], entry.rows:
                times[key].add(count)
        return times

    def is_in_sides(self, name: str) -> bool:
        if not self._sides:
            return True
        mark = keyed(self._secret, Sides.name_mark(name))
        return self._sides.is_held_out([mark, as_tested(mark)]) is not None

    def leaves_out(self, marks: Iterable[bytes], split: Split | None) -> bool:
        """Returns whether a study with these marks is not even listed, as it has no place."""
        has_no_place = not self._manifest or split == "test"
        return has_no_place and not self._marks.isdisjoint(marks)

    def marks_of(self, ids: Iterable[str]) -> tuple[bytes, ...]:
        return tuple(filter(None, (mark_of_patient(self._secret, each) for each in ids)))

    def marks_in(self, scan: "Known") -> tuple[bytes, ...]:
        """Returns the mark of the ID in a file's header. Arithmetic 1 kept that ID as spelt."""
        patient = scan.patient if self._arithmetic >= 2 else scan.alike
        return (mark_of_digest(self._secret, patient),) if patient else ()

    def patients_of(self, study: Study, known: Mapping[str, "Known"]) -> tuple[bytes, ...]:
        scans = (known[view.name] for view in study.views if view.name in known)
        in_headers = (mark for scan in scans for mark in self.marks_in(scan))
        return tuple(dict.fromkeys([*self.marks_of([study.patient, study.in_path]), *in_headers]))

    def marks_of_study(self, study: Study, known: Mapping[str, "Known"]) -> tuple[bytes, ...]:
        """Returns all by which a drop can name it: its patient's IDs, and its files."""
        files = (known[view.name].file for view in study.views if view.name in known)
        return *self.patients_of(study, known), *filter(None, files)

    def is_dropped(self, study: Study, known: Mapping[str, "Known"]) -> bool:
        return bool(self._marks) and not self._marks.isdisjoint(self.marks_of_study(study, known))

    def marks_of_rows(self, files: Iterable[str]) -> tuple[bytes, ...]:
        return tuple(map(self._mark, files))
