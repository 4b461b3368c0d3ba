"""What a job asks of a hospital's studies."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitledger.config.job import Job
from splitledger.config.scans import Split
from splitledger.config.versions import NEWEST
from splitledger.errors import BadInputError
from splitledger.learning.packing import PLAIN, Packing
from splitledger.learning.studies import Floats, Shape
from splitledger.learning.tasks.task import Task


class Wanted(NamedTuple):
    """What the job and its network ask of every study."""

    findings: Sequence[str]
    task: Task
    shape: Shape  # of one view
    code: str = ""  # the digest of the network's, which may convert a mask in `Task.label`
    arithmetic: int = NEWEST.arithmetic  # the job's version
    is_for_a_test: bool = False  # of an exported model, whose labels the newest rules read
    by: Sequence[str] = ()  # the columns by which the studies form subgroups
    packing: Packing = PLAIN
    is_protected: bool = False  # so no label may decide whether the job fails: see `doubts.py`
    needs_splits: bool = True  # which scans that are only to be predicted do not
    skipped: tuple[Split | None, ...] = ()  # the splits whose labels and scans are not to be read

    def of(self, job: Job) -> "Wanted":
        """Returns the same under that job's arithmetic and privacy. A job reads no test study."""
        arithmetic = job.versions.arithmetic
        is_protected = arithmetic >= 3 and job.privacy.label_epsilon is not None
        return self._replace(
            arithmetic=arithmetic,
            is_protected=is_protected,
            skipped=("test",) if arithmetic >= 4 else (),
        )

    @property
    def may_reveal_numbers(self) -> bool:
        """Whether a trunk server could work out each study's numbers from the gradients."""
        is_sent = self.arithmetic >= 3 and not (self.is_protected or self.is_for_a_test)
        return is_sent and self.task.label_kind == "numbers"

    @property
    def arithmetic_of_labels(self) -> int:
        return NEWEST.arithmetic if self.is_for_a_test else self.arithmetic

    @property
    def has_masks(self) -> bool:
        return self.task.label_kind == "mask"

    def label(self, given: Floats) -> Floats:
        try:
            return np.asarray(self.task.label(given, self.findings), np.float32)
        except ValueError as error:
            raise BadInputError(str(error)) from None
