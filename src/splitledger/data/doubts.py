"""What becomes of a label or a variable that cannot be understood.

Usually its study is refused. But the operator sees which hospitals fail a job, and the job's author
chooses the findings, the classes and the ranges. A refusal would answer any question of the form
"has one of your patients this?", whatever the job's ε. So in a job that protects its labels, such a
value is unknown, and its problem is only noted. The commands that a person gives at the hospital
refuse by those notes, and the node trains on.
"""

from collections.abc import Sequence

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task


class Doubts:
    def __init__(self, is_protected: bool = False) -> None:
        self.is_protected, self.noted = is_protected, list[str]()
        self.study = ""  # the one that is being read, as a message names it

    def note(self, problem: ValueError) -> None:
        """Raises the problem, unless the job protects its labels."""
        if not self.is_protected:
            raise problem
        self.noted.append(f"{self.study}: {problem}")

    def label(self, task: Task, given: Floats, findings: Sequence[str]) -> Floats:
        """Returns a study's labels as the task takes them."""

        def taken(values: Floats) -> Floats | ValueError:
            try:
                return np.asarray(task.label(values, findings), np.float32)
            except ValueError as problem:
                return problem

        if not isinstance(whole := taken(given), ValueError):
            return whole
        self.note(whole)
        unknown = np.full(len(findings), np.nan, np.float32)
        if given.shape != unknown.shape:
            return unknown
        # Each finding has an ε of its own, so one label must not make the others unknown.
        alone = (np.where(only, given, unknown) for only in np.eye(len(findings), dtype=bool))
        is_bad = [isinstance(taken(each), ValueError) for each in alone]
        rest = taken(np.where(is_bad, unknown, given))
        return unknown if isinstance(rest, ValueError) else rest
