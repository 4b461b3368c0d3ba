"""A hospital's own studies: all read and checked before training, and then served from the cache.

The digest of each decoded scan is held from then on. If the cache fails, the scan is decoded again
and must give the same digest. So nothing that happens to the files can change a batch.

Studies that are marked `test` are the exception. Only `turn_to_the_test` reads them.
"""

import contextlib
import functools
import logging
import time
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.pacs import UNSENT
from splitledger.config.scans import Scans, line_for
from splitledger.config.versions import FOURTH
from splitledger.data import (
    answers,
    channels,
    common_window,
    drops,
    patients,
    repeats,
    sources,
    split,
)
from splitledger.data.cache import Cache, Known
from splitledger.data.copies import Copies
from splitledger.data.decoders import attempt, from_decoders, raise_if_passing, why
from splitledger.data.manifest import Entry, Manifest
from splitledger.data.own_splits import OwnSplits
from splitledger.data.repeatable import require_repeatable
from splitledger.data.selection import Selection
from splitledger.data.sides import Past, Sides
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError, DroppedError, FatalError, UnansweredError
from splitledger.learning import draws
from splitledger.learning.orders import by_marks
from splitledger.learning.studies import Batch, Floats, Identity, Indices, Studies
from splitledger.protocol.steps import digest, private_digest

log = logging.getLogger(__name__)

_SAY_EVERY_S = 10
_MOST_PROBLEMS_LISTED = 100
_RESTORE = "Ask the PACS's administrator to restore it."
_TRAINS_ON = "To refuse this job would tell the operator something about the labels."
_AS_UNKNOWN = (
    "So each label that is not understood counts as unknown, in training and in the scores."
)


class OwnStudies:
    """Raises `BadInputError` with all that is wrong with any of them.

    If the operator would see that failure (`is_watched`), no protected label can cause it.
    """

    training: list[Study]
    by_place: list[Study | None]  # the same, but a study that is dropped leaves a gap
    held_out: list[Study]  # for validation, until `turn_to_the_test`

    def __init__(
        self,
        job: Job,
        hospital: str,
        scans: Scans,
        wanted: Wanted,
        past: Past | None = None,
        is_watched: bool = False,
    ) -> None:
        wanted = wanted.of(job)
        self._job, self._hospital, self._wanted = job, hospital, wanted
        own, inherited, secret, fixed = past = past or Past()
        self._cache = Cache(scans.cache, functools.partial(drops.require_no_other, fixed))
        self.selection = selection = Selection(past, wanted.arithmetic)
        if fixed.manifest and len(selection.gone) == len(fixed.manifest.training):
            raise BadInputError("All the patients that this job trains on have been dropped.")
        is_first = wanted.arithmetic >= 3 and own == Sides()
        if is_first and scans.dataset:
            require_repeatable(scans, hospital, wanted)
        listing = sources.list_studies(scans, hospital, wanted, selection)
        # The one model of a job reads scans with the job's window, and not with any site's own.
        may_have_own = wanted.arithmetic >= 4 and not job.network.one_model
        if may_have_own and (window := common_window.of(scans, listing, own)):
            scans = replace(scans, window=window)
            listing = sources.list_studies(scans, hospital, wanted, selection)
        self._scans, self.window, self.is_in_a_pacs = scans, scans.window, bool(scans.dicomweb)
        self.origin, self.names = listing.origin, listing.names
        self._is_watched, self._doubts = is_watched, list[str]()
        try:
            require_understood(listing, scans)
        except BadInputError as error:
            self._refuse_unless_watched(error)
        self.known: dict[str, Known] = {}  # by the name of a study, or of one of its further views
        self._listing = listing = self._take(listing)
        past = self._past = Past(own.keyed(secret), inherited.keyed(secret), secret)
        self.splits = OwnSplits(hospital, scans, listing, self.known, wanted.arithmetic, past)
        self.training, self.held_out = self.splits.training, self._to_score(self.splits.held_out)
        self._relations = self.splits.relations
        self._check_label_names()
        for require in (repeats.require_decided, answers.require_both) if is_first else ():
            try:
                require(self.origin, self.training, wanted, scans)
            except BadInputError as error:
                self._refuse_unless_watched(error, "So it is trained on them as they are.")
        self._copies, self._repeated = list[Study](), 0
        if wanted.is_protected:
            self._leave_copies_out(fixed.manifest)
        self._balance = repeats.balance_of(self.training, scans, wanted)
        self._balance |= fixed.manifest.balance if fixed.manifest else {}
        self.training = repeats.as_trained(self.training, scans, wanted, self._balance, self._times)
        for finding, times in self._balance.items():
            log.info("balances %s with the times %s, if absent and if present", finding, [*times])
        self.by_place = [*self.training]
        for place in sorted(selection.gone):
            self.by_place.insert(place, None)
        if listing.late:
            log.warning(
                "%s: this job ignores %d rows or items that were added after %s joined it",
                *(self.origin, listing.late, hospital),
            )

    def _leave_copies_out(self, first: Manifest | None) -> None:
        copies, selection = Copies(self.training, self.known, self._wanted), self.selection
        if self._wanted.arithmetic <= FOURTH.arithmetic:
            self._repeated = copies.of_one_patient
            return
        stayed = selection.stayed()
        gone = {first.training[place].picture for place in selection.gone} if first else set()
        left = copies.once(lambda each: stayed.get(self._row_of(each)), gone, self._past.secret)
        names = {study.name for study in left}
        self._copies = [study for study in self.training if study.name not in names]
        self.training = left
        if self._copies:
            self._doubts.append(
                f"{self.origin}: {len(self._copies):,} studies, such as {self._copies[0].name}, "
                "repeat another's picture. To protect its labels, this job trains on it only once."
            )

    def _times(self, study: Study) -> int | None:
        return self.selection.times_of(self._listing.rows[study.name], self.known[study.name].file)

    def _row_of(self, study: Study) -> bytes:
        return self.selection.marks_of_rows(self._listing.rows[study.name])[0]

    @property
    def dropped_places(self) -> frozenset[int]:
        """Also those of the studies whose patient's ID has been corrected to a dropped one."""
        listed = enumerate(self.by_place if self.selection.patients else ())
        now = (at for at, study in listed if study and self.selection.is_dropped(study, self.known))
        return self.selection.gone.union(self.selection.pending, now)

    def manifest(
        self, contents: Sequence[tuple[bytes, bytes]], earlier: Manifest | None
    ) -> Manifest:
        """`contents` are the fingerprint's digests of each place."""
        listing, selection = self._listing, self.selection
        earlier = earlier or Manifest([], [], frozenset(), listing.lengths)

        def entry(study: Study, *content: bytes) -> Entry:
            scans = (self.known[view.name] for view in study.views if view.name in self.known)
            files = tuple(filter(None, (scan.file for scan in scans)))
            rows = selection.marks_of_rows(listing.rows[study.name])
            found = Entry(rows, files, selection.patients_of(study, self.known), *content)
            return replace(found, images=b"".join(view.images for view in study.views))

        def picture(study: Study) -> bytes:
            is_read = all(view.name in self.known for view in study.views)
            return private_digest(self._past.secret, *self._marks([study])) if is_read else b""

        trained = {study.name for study in self.training}
        listed = (
            each for each in (*listing.studies, *listing.skipped) if each.name in listing.rows
        )
        places = enumerate(self.by_place)
        training = [entry(s, *contents[at]) if s else earlier.training[at] for at, s in places]
        others = [entry(study, picture(study)) for study in listed if study.name not in trained]
        # A held-out study that is away may come back, and one that is dropped must stay known.
        here = {file for each in (*training, *others) for file in each.files}
        rows = {row for each in (*training, *others) for row in each.rows if self._scans.folder}
        others += [
            e for e in earlier.others if here.isdisjoint(e.files) and rows.isdisjoint(e.rows)
        ]
        unread = earlier.unread.union(selection.marks_of_rows(listing.unread_rows))
        is_as_long = listing.lengths == earlier.lengths  # or only their pictures tell the items
        lengths = listing.lengths if is_as_long else ()
        away = earlier.copies if self._scans.folder else ()  # an item's name may be another's now
        copies = frozenset([*away, *map(self._row_of, self._copies)])
        return Manifest(training, others, unread, lengths, self._balance, copies=copies)

    def close_gaps(self) -> None:
        """Leaves dropped patients out altogether, for training that no log has counted."""
        left = [each for each in self.training if not self.selection.is_dropped(each, self.known)]
        self.training, self.by_place = left, [*left]

    def delete_dropped_copies(self) -> None:
        """Deletes from the cache what was decoded for a rebuild since the patients were dropped."""
        studies = filter(None, (self.by_place[place] for place in self.dropped_places))
        if files := {self.known[view.name].file for study in studies for view in study.views}:
            self._cache.delete(lambda scan: scan.file in files)

    def _to_score(self, studies: list[Study]) -> list[Study]:
        if not (left := [e for e in studies if not self.selection.is_dropped(e, self.known)]):
            raise BadInputError(f"{self.origin}: all the held-out patients have been dropped.")
        return left

    def _take(self, listing: sources.Listing) -> sources.Listing:
        """Decodes the listed studies, and refuses them unless each can be used.

        Returns them without those whose headers turn out to name a dropped patient.
        """
        scans, wanted, selection = self._scans, self._wanted, self.selection
        views = [view for study in listing.studies for view in study.views]
        new = [view for view in views if view.name not in self.known]
        problems = [*listing.problems, *self._decode_all(new, in_parallel=scans.folder is not None)]
        left_out = {
            study.name: listing.rows.get(study.name, ())
            for study in (listing.studies if selection.patients else ())
            if selection.leaves_out(selection.marks_of_study(study, self.known), study.split)
        }
        self._listed = [study for study in listing.studies if study.name not in left_out]
        if not problems and wanted.arithmetic >= 2 and wanted.shape[0] == channels.COLOURS:
            problems += channels.lacking({s.name: s.has_separate_channels() for s in views})
        if problems:
            if selection.is_fixed:
                self._wait_if_unsent(problems)
            heading = f"{len(problems):,} of {self._hospital}'s studies cannot be used."
            raise BadInputError(
                "\n  ".join([f"{self.origin}: {heading}", *some_of(problems, scans)])
            )
        if wanted.arithmetic >= 2 and (nameless := self.patients_warning()):
            raise BadInputError(nameless)
        unread = [*listing.unread_rows, *(row for rows in left_out.values() for row in rows)]
        return listing._replace(studies=self._listed, unread_rows=unread)

    def _wait_if_unsent(self, problems: list[str]) -> None:
        """A job outlasts the repair of studies that the PACS still lists."""
        if all(UNSENT in each for each in problems):
            for each in some_of(problems, self._scans):
                log.warning("%s: %s", self.origin, each.replace(UNSENT, _RESTORE))
            words = f"The PACS fails to send {len(problems):,} of the studies, which the log names."
            raise UnansweredError(words)

    def turn_to_the_test(self) -> None:
        """Reads the test studies, which then take the place of the held-out ones."""
        if self._wanted.arithmetic < 4:
            raise BadInputError(
                "An earlier release began this job. It had no test split, and has scored any rows "
                "marked `test` with the other held-out studies. Leave `--split` out."
            )
        if not (test := self.splits.unjudged_test() or self._marked_for_the_test()):
            raise BadInputError(
                f"{self.origin}: {self._hospital} has no test study. Add new patients' studies and "
                "mark them `test` in the column that `scans.split` names, or as a third `Dataset`. "
                "Let `scans.only` keep them. For the next job, `scans.test_share` can draw some."
            )
        self.held_out = self._to_score(test)

    def _marked_for_the_test(self) -> list[Study]:
        every, selection = self._wanted._replace(skipped=()), self.selection.for_the_test()
        listing = sources.list_studies(self._scans, self._hospital, every, selection)
        require_understood(listing, self._scans)
        test, self._relations = self.splits.marked_test(self._take(listing))
        if words := repeats.warning(self.origin, test, self._scans):
            log.warning("Warning: %s", words)
        return test

    def studies(self) -> Studies:
        return Studies(
            findings=self._job.data.findings,
            training=functools.partial(self._read, self.by_place),
            held_out=functools.partial(self._read, self.held_out),
            held_out_count=len(self.held_out),
            training_count=len(self.by_place),
            identify_held_out=functools.partial(self.identify, self.held_out),
            is_by_place=any(each.is_by_place for each in self.training),
            order=self.order(),
            repeated=self._repeated,
            trained_on=self._labelled_files,
            held_out_marks=functools.partial(self._marks, self.held_out),
        )

    def order(self) -> Indices | None:
        """Returns `Studies.order` for the studies as they are now. A job keeps its first."""
        if self._wanted.arithmetic <= FOURTH.arithmetic:
            return None
        # Studies with the same pictures can still be told apart by their variables' effect.
        rest = (repr((s.variables, s.patient)).encode() if s else b"" for s in self.by_place)
        return by_marks([a + b for a, b in zip(self._marks(self.by_place), rest, strict=True)])

    def _marks(self, studies: Sequence[Study | None]) -> list[bytes]:
        views = (study.views if study else () for study in studies)
        return [b"".join(self.known[view.name].pixels for view in each) for each in views]

    def read_held_out_anew(self) -> None:
        """Reads the held-out labels by the newest rules, which a job of an earlier release lacks.

        Such a job keeps the labels that it trained on, but need not be scored on misread ones.
        """
        newest = self._wanted._replace(is_for_a_test=True, needs_splits=False)
        try:
            listing = sources.list_studies(self._scans, self._hospital, newest, self.selection)
            require_understood(listing, self._scans)
            labels = {_views_of(study): study.labels for study in listing.studies}
            if lost := [each.name for each in self.held_out if _views_of(each) not in labels]:
                other = f"{lost[0]}: its rows now make another study. Spell each file in one way."
                raise BadInputError("\n  ".join(some_of(listing.problems, self._scans) or [other]))
        except BadInputError as error:
            raise BadInputError(
                "An earlier release began this job, and may have misread the held-out labels. "
                f"Correct them, or `[scans]` in the node file of {self._hospital}.\n  {error}"
            ) from None
        self.held_out = [each._replace(labels=labels[_views_of(each)]) for each in self.held_out]

    def strangers_among(self, studies: list[Study]) -> str | None:
        """Says which may have another patient's picture, as an earlier release did not check."""
        found = [f"{v.name}: {v.doubt}" for each in studies for v in each.views if v.doubt]
        if not found or self._wanted.arithmetic > FOURTH.arithmetic:
            return None
        heading = f"{self.origin}: an earlier release may have given these other patients' scans."
        return "\n  ".join([heading, *some_of(found, self._scans)])

    def identify(self, studies: list[Study]) -> list[Identity]:
        return identities_of(studies, self._relations, self.known)

    def digest_of(self, studies: list[Study]) -> bytes:
        """Stands for these studies' pictures, labels and variables, in any order."""

        def content(study: Study) -> bytes:
            first = self.known[study.name].digest + study.labels.tobytes()
            if self._wanted.arithmetic < 3:  # whose records have digests of only this much
                return first
            further = b"".join(self.known[view.name].digest for view in study.further)
            return first + further + np.array(study.variables, np.float32).tobytes()

        return digest(b"".join(sorted(map(content, studies))))

    def _labelled_files(self) -> frozenset[bytes]:
        def content(study: Study) -> bytes:
            scan = self.known[study.name]
            return (scan.file or scan.pixels) + study.labels.tobytes()

        left = (e for e in self.splits.training if not self.selection.is_dropped(e, self.known))
        return frozenset(map(content, left))

    def sides(self) -> Sides:
        scored = self.digest_of(self.held_out)
        window = (self.window or ()) if self._scans.folder else None
        now = self.splits.sides()
        # The weights have been trained on a dropped study, whatever becomes of that study.
        trained = now.trained | self._past.own.trained if self.selection.gone else now.trained
        return replace(now, trained=trained, scored=scored, window=window)

    def warnings(self) -> list[str]:
        usual = *self._doubts, self.patients_warning(), self.names_warning()
        usual += (
            self.strangers_among(self._listed),
            repeats.warning(self.origin, self.held_out + self.splits.drawn_test, self._scans),
        )
        return [*filter(None, usual), *self._answer_warnings(), *self.splits.warnings()]

    def _answer_warnings(self) -> Iterator[str]:
        lone = answers.lone_answers(self.training, self._wanted, self._scans)
        said = [e for e in lone if not (e.is_doubtful or e.finding in self.names.unnamed)]
        if said:
            accepted = [*self._scans.one_answer, *(each.finding for each in said)]
            yield (
                f"{self.origin}: among {self._hospital}'s studies to train on, "
                f"{'; '.join(map(str, said))}. Its labels cannot teach the other answer. If that "
                f"is right, put `{line_for('one_answer', accepted)}` under `[scans]`."
            )

    def patients_warning(self) -> str | None:
        """Only a run with arithmetic 1 goes on in spite of this."""
        unlisted = (study for study in self._listed if not (study.patient or study.in_path))
        nameless = [study for study in unlisted if not self.known[study.name].patient]
        if not nameless or self._scans.one_study_per_patient:
            return None
        which = f"{self._hospital}'s studies"
        if len(nameless) < len(self._listed):
            which = f"{len(nameless):,} of {which}, such as {nameless[0].name},"
        return (
            f"{self.origin}: {which} have no patient ID. A patient may then be both trained on and "
            "held out, which makes the score too good. Give each study a `patient`, or name the "
            "column or key with the patient IDs in `scans.patient_column`. If each such study is "
            "of another patient, say so with `one_study_per_patient = true` in `[scans]`, or for "
            "`fit` with `--one-study-per-patient`."
        )

    def names_warning(self) -> str | None:
        """It is no error, since a hospital may have no case of a rare finding."""
        if not (unnamed := self.names.unnamed):
            return None
        return (
            f"{self.origin}: {self.names.about(unnamed)} Unless you change that, "
            f"{self._hospital} will train on every study as not having {' or '.join(unnamed)}."
        )

    def check_blank_labels(self, loss_takes: Callable[[Floats], bool]) -> None:
        """Tries the loss on the real labels, a batch at a time, wherever one is missing."""
        problems = []
        for studies in (self.training, self.held_out):
            # Shuffled as in training, or studies that lack a finding would fill a batch.
            mixed = [studies[place] for place in draws.permutation(len(studies), "blank labels")]
            size = self._job.batch_size if studies is self.training else max(len(studies), 1)
            for batch in (mixed[start : start + size] for start in range(0, len(mixed), size)):
                labels = np.stack([study.labels for study in batch])
                if np.isnan(labels).any() and not loss_takes(labels):
                    problems += [
                        f"{batch[row].name}: `{self._job.data.findings[column]}` is missing."
                        for row, column in np.argwhere(np.isnan(labels))
                    ]
        if problems:
            heading = (
                f"{self.origin}: the loss of {self._job.network.build} cannot take these missing "
                "labels, which it is given as NaN. Fill them in, or ask for a network with the "
                "default `loss`, which skips missing labels."
            )
            self._refuse_unless_watched(BadInputError("\n  ".join([heading, *sorted(problems)])))

    def _refuse_unless_watched(self, for_its_labels: BadInputError, so: str = _AS_UNKNOWN) -> None:
        if not (self._is_watched and self._wanted.is_protected):
            raise for_its_labels
        self._doubts.append(f"{_TRAINS_ON} {so} {for_its_labels}")

    def _check_label_names(self) -> None:
        """The noise goes by names or by places, and either way some labels could change places."""
        kinds = {study.is_by_place: study.name for study in self.training}
        if len(kinds) > 1 and self._job.privacy.label_epsilon is not None:
            raise BadInputError(
                f"{self.origin}: {kinds[False]} gives its labels by name, and {kinds[True]} gives "
                "only numbers. `privacy.label_epsilon` cannot protect such a mixture. Give every "
                "item's labels in the same way."
            )

    def _decode_all(self, listed: list[Study], in_parallel: bool) -> Iterator[str]:
        """Those that the cache lacks. Yields what is wrong with any."""
        lacking = []
        for study in listed:
            stamp = study.stamp() if study.stamp else b""
            if stamp and (known := self._cache.known(self._key(study), stamp)):
                self.known[study.name] = known
            else:
                lacking.append((study, stamp))
        read = functools.partial(scan_and_digests, self._wanted.has_masks, self._wanted.arithmetic)
        scans = from_decoders(read, [each for each, _ in lacking], in_parallel, self._wanted.shape)
        with contextlib.closing(scans):
            yield from self._keep(lacking, scans)

    def _keep(
        self, lacking: list[tuple[Study, bytes]], scans: Iterator[tuple[Floats, Known] | str]
    ) -> Iterator[str]:
        said_s, total = time.monotonic(), len(self.known) + len(lacking)
        for study, stamp in lacking:
            try:
                found = next(scans)
            except Exception:  # it is waited for, and a person must know where if it lasts
                log.warning("%s: %s cannot be read just now", self.origin, study.name)
                raise
            if isinstance(found, str):
                yield f"{study.name}: {found}"
            else:
                scan, self.known[study.name] = found
                if not self.selection.is_dropped(study, self.known):  # a rebuild decodes it again
                    self._cache.write(self._key(study), stamp, scan, self.known[study.name])
            if time.monotonic() - said_s > _SAY_EVERY_S:
                said_s = time.monotonic()
                # A warning, so that `preflight` and `run`, which keep no log, show it too.
                log.warning("read %d of %d scans", len(self.known), total)

    def _read(self, studies: Sequence[Study | None], indices: Indices) -> Batch:
        if len(chosen := [study for at in indices if (study := studies[at])]) < len(indices):
            raise DroppedError(
                f"{self.origin}: a saved step must be computed again, but it has read a patient "
                "who has since been dropped, and whose studies are gone. Restore a later copy of "
                "this hospital's mirror or state folder. Or put that patient's rows and files "
                "back until `splitledger drop` says that they may be deleted."
            )
        pairs = [each.pair(self._wanted, [*map(self._scan, each.views)]) for each in chosen]
        return Batch(*map(np.stack, zip(*pairs, strict=True)))

    def _scan(self, study: Study) -> Floats:
        key, known = self._key(study), self.known[study.name]
        if (scan := self._cache.read(key, known.digest)) is not None:
            return scan
        try:
            stamp, scan = study.stamp() if study.stamp else b"", study.decode()
        except Exception as error:
            raise_if_passing(error)
            self._wait_if_unsent([f"{study.name}: {error}"])
            problem = f"can no longer be read ({why(error)})"
        else:
            if digest(scan.tobytes()) == known.digest:
                with contextlib.suppress(BadInputError):  # a full disk must cost only time
                    self._cache.write(key, stamp, scan, known)
                return scan
            problem = "has changed since training began"
        raise FatalError(f"{self.origin}: {study.name} {problem}. Restore it, and start again.")

    def _key(self, study: Study) -> str:
        """Jobs share the cache, and one whose scans have another shape must not displace them."""
        return f"{self._hospital}/{self._wanted.shape}/{study.name}"


def _views_of(study: Study) -> tuple[str, ...]:
    return tuple(view.name for view in study.views)


def require_understood(listing: sources.Listing, scans: Scans) -> None:
    """Raises `BadInputError` if a label or a variable could have been misunderstood."""
    listing.names.check(listing.origin)
    if listing.doubts:
        heading = f"{listing.origin}: {len(listing.doubts):,} labels or variables cannot be used."
        raise BadInputError("\n  ".join([heading, *some_of([*listing.doubts], scans)]))


def scan_and_digests(has_masks: bool, arithmetic: int, study: Study) -> tuple[Floats, Known] | str:
    """Returns the scan and the digests that recognise and relate its study, or else its problem."""
    if isinstance(scan := attempt(study.decode), str):
        return scan
    whole, patient = digest(scan.tobytes()), study.read_patient()
    if study.as_listed not in (None, whole):
        return sources.IS_RANDOM
    pixels = sources.digest_picture(scan[:-1] if has_masks else scan)
    own = patients.digest_in(arithmetic, patient)
    spellings = patients.digest_as_spelt(patient), *patients.alike(patient)
    return scan, Known(whole, pixels, own, study.digest_file(), *spellings)


def identities_of(
    studies: list[Study], relations: split.Relations, known: dict[str, Known]
) -> list[Identity]:
    numbers = {each.name: n for n, group in enumerate(relations.groups) for each in group}

    def patient(study: Study) -> str:
        in_header = study.read_patient if known[study.name].patient else str
        return study.patient or study.in_path or in_header()

    return [
        Identity(each.name, patient(each), numbers[each.name], (*relations.content(each),))
        for each in studies
    ]


def some_of(problems: list[str], scans: Scans) -> list[str]:
    """A public set's table has a hundred thousand rows, and a hospital may have a few of them."""
    if len(problems) <= _MOST_PROBLEMS_LISTED:
        return problems
    rest = f"{len(problems) - _MOST_PROBLEMS_LISTED:,} more are not shown."
    if scans.folder and not scans.skip_missing_files:
        rest += " To skip the rows whose files are missing, set `scans.skip_missing_files`."
    return [*problems[:_MOST_PROBLEMS_LISTED], rest]
