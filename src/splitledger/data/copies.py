"""Leaves one of each study's copies to train on, in a job that protects its labels.

A `Dataset` may list an item several times, and a folder may have copies of a file. Each copy would
give the label out again, and where only the positive studies are repeated, the count is the label.

Studies are *copies* if all their views have the same pixels, whatever their labels and IDs. With
clinical variables, a placeholder picture may stand for many patients, so there the patient must be
the same too. No label decides which copy stays. A finding on which one patient's copies disagree is
unknown, so that changing one label changes at most one.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence

import numpy as np

from splitledger.data import patients
from splitledger.data.cache import Known
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.learning.tasks.classes import Classes
from splitledger.protocol.steps import private_digest


class Copies:
    def __init__(self, studies: Sequence[Study], known: Mapping[str, Known], wanted: Wanted):
        self._studies, self._known, self._wanted = studies, known, wanted
        self._groups: dict[object, list[Study]] = {}
        for study in studies:
            whose = (self._patient(study) or repr(study.variables)) if study.variables else None
            self._groups.setdefault((self._pixels(study), whose), []).append(study)

    @property
    def of_one_patient(self) -> int:
        """How many studies only repeat another of their own patient's, or of no known patient."""
        groups = (group for group in self._groups.values() if len(group) > 1)
        return sum(len(group) - len({*map(self._patient, group)}) for group in groups)

    def once(
        self, stayed: Callable[[Study], bool | None], gone: Container[bytes], secret: bytes
    ) -> list[Study]:
        """Returns the studies that stay, in their order.

        A job keeps its first list. So whether a study `stayed` then counts first, if that is known,
        and no copy takes the place of a dropped study, whose keyed picture is among those `gone`.
        """
        staying: dict[str, Study] = {}
        for group in self._groups.values():
            chosen = [study for study in group if stayed(study)]
            if not chosen and (new := [study for study in group if stayed(study) is None]):
                first = min(new, key=lambda each: (self._patient(each), repr(each.variables)))
                is_gone = gone and private_digest(secret, self._pixels(first)) in gone
                chosen = [] if is_gone and not first.variables else [first]
            left_out = [each for each in group if all(each is not one for one in chosen)]
            staying |= {each.name: self._agreed(each, left_out) for each in chosen}
        return [staying[study.name] for study in self._studies if study.name in staying]

    def _agreed(self, study: Study, copies: Iterable[Study]) -> Study:
        own = [each.labels for each in copies if self._patient(each) == self._patient(study)]
        if not own:
            return study
        least, most = (each.reduce([study.labels, *own]) for each in (np.fmin, np.fmax))
        is_agreed = (
            (least == most).all() if isinstance(self._wanted.task, Classes) else least == most
        )
        return study._replace(labels=np.where(is_agreed, least, np.float32("nan")))

    def _pixels(self, study: Study) -> bytes:
        return b"".join(self._known[view.name].pixels for view in study.views)

    def _patient(self, study: Study) -> bytes:
        given = patients.digest_in(self._wanted.arithmetic, study.patient or study.in_path)
        return given or self._known[study.name].patient or b""
