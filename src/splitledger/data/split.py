"""Divides a hospital's studies into those to train on, those to score on, and any for a test.

A model recognises a patient that it was trained on, so a score on that patient says little. Studies
are therefore *related* if they have the same patient or the same pixels, or are both related to a
third, and related studies are never on both sides. A division that the hospital has made itself is
refused if it parts them.

Otherwise each patient is drawn by a digest of the patient's own ID, so that no side changes when
others come or go. Three things overrule the draw. Within a run a study keeps its side, whatever is
corrected. No study is held out that is related to one that trained the starting weights. And if
something such as a placeholder picture links the patients of most studies, those are trained on.

Validation takes the lowest lots and the test the highest, so neither share moves the other's
patients. Folds divide the lots below the test into equal ranges. Studies that are marked `test`
never come here: see `marked_splits.py`.
"""

import functools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from splitledger.config.scans import Split
from splitledger.data import patients
from splitledger.data.cache import Known
from splitledger.data.sides import OF_PATIENTS, Mark, Past, Sides, as_tested, keyed
from splitledger.data.study import Study
from splitledger.protocol.steps import digest

Digest = Callable[[str], bytes | None]  # of a patient's ID

_IN_WORDS = {"pixels": "pixels", "file": "file"}  # every other mark is a patient's
MAY_BE_NOBODY = {patients.digest_of(each) for each in ("0", *("9" * n for n in range(2, 13)))}
_IS_HELD_OUT: dict[Split | None, bool] = {"train": False, "val": True}
MOST_ALIASES = 10  # an overruled ID that more patients share is an anonymiser's


class Division(NamedTuple):
    training: list[Study]
    held_out: list[Study]
    kept_in: list[Study]  # drawn to be held out, but the starting weights know them
    left_out: list[Study]  # held out until they turned out to be related to one that is trained on
    test: list[Study]  # drawn for it


class Fold(NamedTuple):
    number: int  # from 0
    among: int


class Relations:
    """Which studies are related, and by what."""

    def __init__(
        self, studies: list[Study], known: dict[str, Known], arithmetic: int, past: Past
    ) -> None:
        self._studies, self._known, self._secret = studies, known, past.secret
        self._keyed = functools.partial(keyed, past.secret)
        digest_of = functools.cache(functools.partial(patients.digest_in, arithmetic))
        self._ids = {study.name: _ids(study, known[study.name], digest_of) for study in studies}
        self._earlier = (
            self._earlier_spellings(past.inherited, digest_of) if arithmetic >= 2 else {}
        )
        self._marks = _telling(self._ids, arithmetic)
        for study in studies:
            self._marks[study.name][:0] = self.content(study)
        drawn = {s.name: self._ids[s.name] for s in studies if s.is_held_out is None}
        self._alike = [*self._near_spellings()] if arithmetic >= 3 else []
        self._link((name, mark) for name, mark in self._alike if name in drawn)
        if arithmetic >= 2:
            self._link(_doubtful(drawn))
        self.groups = self._grouped(self._marks)  # in the order of each group's first study

    def divide(
        self, share: float, past: Past, test_share: float = 0, fold: Fold | None = None
    ) -> Division:
        """A `fold` takes the place of the `share`."""
        lots = [1.0 if self._is_most(group) else self._lot(group) for group in self.groups]
        is_seen = [self._is_in(past.inherited, group) for group in self.groups]
        drawn = {number for number, lot in enumerate(lots) if lot < share and not fold}
        if len(lots) > 1 and not (past.own.held_out or fold):
            _fill_both_sides(drawn, lots, is_seen)
        for_test = {n for n, lot in enumerate(lots) if 1 - test_share <= lot < 1} - drawn
        if test_share and not past.own.held_out:
            _fill_the_test(for_test, drawn, lots, is_seen)
        if fold:  # last and never filled, so all folds have the same test, and no patient in common
            places = (int(lot / (1 - test_share) * fold.among) for lot in lots)
            drawn = {n for n, place in enumerate(places) if place == fold.number} - for_test
        held_out, kept_in, left_out, test = (set[str]() for _ in range(4))
        for number, group in enumerate(self.groups):
            noted = {each.name: self._side_in(past.own, each) for each in group}
            was = {name: _IS_HELD_OUT.get(side) for name, side in noted.items()}
            tested = {name for name, side in noted.items() if side == "test"}
            if group[0].is_held_out is not None:
                held_out.update(each.name for each in group if each.is_held_out)
            elif False in was.values() or is_seen[number]:
                left_out.update(name for name in was if was[name] or name in tested)
                is_drawn = number in drawn or number in for_test
                kept_in.update(was if is_seen[number] and is_drawn else ())
            elif True in was.values() or (number in drawn and not tested):
                held_out.update(was)
            elif tested or number in for_test:
                test.update(was)
        training = self._ids.keys() - held_out - left_out - test
        sides = training, held_out, kept_in - left_out, left_out, test
        return Division(*([each for each in self._studies if each.name in side] for side in sides))

    def overlaps(self, some: list[Study], others: list[Study]) -> Iterator[tuple[str, str, str]]:
        """Yields each of `some` that is like one of the others, what they share, and that other."""
        owners = {mark: each.name for each in others[::-1] for mark in self._marks[each.name]}
        for study in some:
            if mark := next((mark for mark in self._marks[study.name] if mark in owners), None):
                yield study.name, _IN_WORDS.get(mark[0], "patient"), owners[mark]

    def parted_spellings(
        self, held_out: list[Study], training: list[Study]
    ) -> list[tuple[str, str]]:
        """Returns each held-out study with a trained one whose patient's ID is nearly the same."""
        if not self._alike:
            return []
        marks = {name: [("patient", ids[0][1])] if ids else [] for name, ids in self._ids.items()}
        for name, mark in self._alike:
            marks[name].append(mark)
        trained = {mark: each.name for each in training for mark in marks[each.name]}
        names = (each.name for each in held_out)
        return [*{n: trained[m] for n in names for m in marks[n] if m in trained}.items()]

    def seen(self, studies: list[Study], record: Sides) -> list[str]:
        """Returns those of the studies that are related to one which the record has as trained."""
        names = {study.name for study in studies}
        groups = (group for group in self.groups if self._is_in(record, group))
        return sorted(each.name for group in groups for each in group if each.name in names)

    def sides(self, division: Division) -> Sides:
        def marks(studies: list[Study]) -> frozenset[Mark]:
            names = (Sides.name_mark(study.name) for study in studies)
            return frozenset([*names, *(m for study in studies for m in self._marks[study.name])])

        held_out = marks(division.held_out + division.left_out)
        tested = (as_tested(mark) for study in division.test for mark in self._own_marks(study))
        return Sides(marks(division.training), held_out.union(tested)).keyed(self._secret)

    def linking_most(self) -> tuple[int, Study] | None:
        """How many studies such a group has, and one whose picture is its commonest."""
        for group in filter(self._is_most, self.groups):
            views = [view for study in group for view in study.views]
            copies = Counter(self._known[each.name].pixels for each in views)
            return len(group), max(views, key=lambda each: copies[self._known[each.name].pixels])
        return None

    def _is_most(self, group: list[Study]) -> bool:
        """It is to be drawn, is no one patient's, and has over half of the studies."""
        is_large = 2 * len(group) > len(self._studies) and group[0].is_held_out is None
        return is_large and len({*self._keys(group)}) > 1

    def content(self, study: Study) -> list[Mark]:
        """The pixels change with the window and the network's size, and the file with a header."""
        scan = self._known[study.name]
        further = (mark for view in study.further for mark in self.content(view))
        return [("pixels", scan.pixels), *([("file", scan.file)] if scan.file else []), *further]

    def _own_marks(self, study: Study) -> Iterator[Mark]:
        """Yields what a record knows this very study by: its picture, or else its name."""
        yield from self.content(study)
        yield self._keyed(Sides.name_mark(study.name))

    def _side_in(self, record: Sides, study: Study) -> Split | None:
        """Goes by its name only if no split has its picture, as an item's number may shift."""
        for marks in self.content(study), [self._keyed(Sides.name_mark(study.name))]:
            if (is_held_out := record.is_held_out(marks)) is not None:
                return "val" if is_held_out else "train"
            if record.is_held_out(map(as_tested, marks)):
                return "test"
        return None

    def _is_in(self, trained: Sides, group: list[Study]) -> bool:
        """A name may have been given to another scan, so it counts only as the last resort."""
        if not trained.trained:
            return False
        marks = [mark for each in group for mark in self._marks[each.name]]
        if not trained.trained.isdisjoint(map(self._keyed, marks)):
            return True
        earlier = ((kind, then) for kind, now in marks for then in self._earlier.get(now, ()))
        if not trained.trained.isdisjoint(map(self._keyed, earlier)):
            return True
        nameless = (each for each in group if each.is_held_out is None and not self._ids[each.name])
        return any(trained.is_held_out(self._own_marks(each)) is False for each in nameless)

    def _lot(self, group: list[Study]) -> float:
        """From 0 to 1. One key draws for the whole group, so a large group has the same chance."""
        key = min(min(self._earlier.get(each, [each])) for each in self._keys(group))
        return int.from_bytes(digest(b"held-out share" + key)[:6]) / 2**48

    def _earlier_spellings(self, inherited: Sides, digest_of: Digest) -> dict[bytes, set[bytes]]:
        """Returns, by a patient's digest, the other digests that the starting weights' record has.

        A run with arithmetic 1 noted `000017` as it was spelt. Its patient must still count as
        trained, and is drawn as before, or few of those that it held out would be held out again.
        """
        trained = {each for kind, each in inherited.trained if kind in OF_PATIENTS}
        either = trained.union(each for kind, each in inherited.held_out if kind in OF_PATIENTS)
        if not either:
            return {}

        def noted(digests: set[bytes | None], side: set[bytes]) -> set[bytes]:
            return {each for each in digests if each and self._keyed(("patient", each))[1] in side}

        tried = defaultdict[bytes | None, set[bytes | None]](set)
        for scan in self._known.values():
            tried[scan.patient].add(scan.patient_as_spelt)
        for spelt in {each for study in self._studies for each in (study.patient, study.in_path)}:
            tried[now := digest_of(spelt)].add(patients.digest_as_spelt(spelt))
            if not noted(tried[now], trained):
                tried[now].update(patients.padded_digests(spelt))
        found = ((now, noted(then - {now}, either)) for now, then in tried.items())
        return {now: then for now, then in found if now and then}

    def _keys(self, group: list[Study]) -> list[bytes]:
        return [ids[0][1] for each in group if (ids := self._ids[each.name])] or [
            # A file keeps its name if it is corrected. An item's number shifts as others are added.
            digest(each.name.encode()) if each.stamp else self._known[each.name].pixels
            for each in group
        ]

    def _near_spellings(self) -> Iterator[tuple[str, Mark]]:
        """Yields each study's name with each other ID that its patient's may be a spelling of."""
        every = {ids[0][1] for ids in self._ids.values() if ids}
        alike = functools.cache(patients.alike)
        for study in self._studies:
            scan, given = self._known[study.name], study.patient or study.in_path
            in_header = scan.alike, scan.also_alike, scan.without_prefix
            *forms, number = alike(given) if given else in_header
            forms += [number] if number in every else []  # or it would link `A17` to `B17`
            for form in filter(None, dict.fromkeys(forms)):
                if ("patient", form) not in self._marks[study.name]:
                    yield study.name, ("patient", form)

    def _link(self, doubtful: Iterable[tuple[str, Mark]]) -> None:
        """Keeps together the drawn studies that may be one patient's, unless they are the most.

        A wrong link costs the draw nothing. But it would refuse a hospital's own division.
        """
        wider = dict(self._marks)
        for name, mark in doubtful:
            if mark not in wider[name]:
                wider[name] = [*wider[name], mark]
        if wider != self._marks:
            for group in self._grouped(wider):
                if not self._is_most(group):
                    self._marks.update((each.name, wider[each.name]) for each in group)

    def _grouped(self, marks: dict[str, list[Mark]]) -> list[list[Study]]:
        leaders = list(range(len(self._studies)))

        def leader_of(index: int) -> int:
            while leaders[index] != index:
                leaders[index] = leaders[leaders[index]]
                index = leaders[index]
            return index

        first_with: dict[Mark, int] = {}
        for index, study in enumerate(self._studies):
            for mark in marks[study.name]:
                leaders[leader_of(index)] = leader_of(first_with.setdefault(mark, index))
        groups: dict[int, list[Study]] = {}
        for index, study in enumerate(self._studies):
            groups.setdefault(leader_of(index), []).append(study)
        return list(groups.values())


def _fill_both_sides(drawn: set[int], lots: list[float], is_seen: list[bool]) -> None:
    """At a site of a few patients the draw may leave a side empty. The nearest lot then crosses."""
    unseen = [number for number in range(len(lots)) if not is_seen[number]]
    if unseen and drawn.isdisjoint(unseen):
        drawn.add(min(unseen, key=lots.__getitem__))
    elif len(unseen) == len(drawn) == len(lots):
        drawn.remove(max(unseen, key=lots.__getitem__))


def _fill_the_test(
    for_test: set[int], drawn: set[int], lots: list[float], is_seen: list[bool]
) -> None:
    free = [n for n in range(len(lots)) if not is_seen[n] and n not in drawn and lots[n] < 1]
    if free and for_test.isdisjoint(free):
        for_test.add(max(free, key=lots.__getitem__))


def _ids(study: Study, scan: Known, digest_of: Digest) -> list[Mark]:
    """Each ID that the study has for its patient, beginning with the one that overrules."""
    given = ("cell", digest_of(study.patient)), ("path", digest_of(study.in_path))
    return [(place, each) for place, each in (*given, ("header", scan.patient)) if each]


def _telling(ids: dict[str, list[Mark]], arithmetic: int) -> dict[str, list[Mark]]:
    """An overruled ID still links a study to those that have no other, unless patients share it.

    The patient who has that very ID does not count as sharing it, nor does a number that may mean
    nobody. Otherwise a placeholder in the table would part a study from its header's patient.

    No list has every placeholder. But a placeholder overrules the IDs of several patients, whereas
    a patient has one. So an ID still links if only one of those who share it has no other.
    """
    patients = defaultdict[Mark, set[bytes]](set)
    overruled = defaultdict[tuple[bytes, str], set[Mark]](set)  # by whose ID, and in which place
    for first, *others in filter(None, ids.values()):
        for other in others:
            overruled[first[1], other[0]].add(other)
            if arithmetic < 2 or not (first[1] == other[1] or first[1] in MAY_BE_NOBODY):
                patients[other].add(first[1])

    @functools.cache
    def links(mark: Mark) -> bool:
        with_no_other = sum(len(overruled[each, mark[0]]) == 1 for each in patients[mark])
        return len(patients[mark]) <= 1 or (arithmetic >= 2 and with_no_other == 1)

    def marks(first: Mark, *others: Mark) -> list[Mark]:
        return [("patient", first[1]), first, *filter(links, others)]

    return {name: marks(*each) if each else [] for name, each in ids.items()}


def _doubtful(ids: dict[str, list[Mark]]) -> Iterator[tuple[str, Mark]]:
    """Yields each study's name with each overruled ID that few patients share.

    The table may have a slip, a remark or a second pseudonym where the header is right. And if the
    two mostly agree, a header also names the patient who has that ID in the table alone.
    """
    overruled = [(name, each[0][1], other) for name, each in ids.items() for other in each[1:]]
    aliases, agreement = defaultdict[Mark, set[bytes]](set), Counter[str]()
    for _, patient, (place, other) in overruled:
        aliases[place, other].add(patient)
        agreement[place] += 1 if other == patient else -1
    for name, _, (place, other) in overruled:
        if len(aliases[place, other]) <= MOST_ALIASES:
            yield name, (place, other)
            if agreement[place] > 0:
                yield name, ("patient", other)
