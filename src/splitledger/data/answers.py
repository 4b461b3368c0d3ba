"""Refuses a finding that would be trained on only one of its two answers.

A column of ticks has 1 or nothing, and an empty cell is an unknown label. A model that has met only
positives then gives every healthy scan a probability of 1. But a site may also truly lack one
answer, and the labels alone cannot tell the two cases apart. So the hospital must say which it is.

A small site may well have no case of a rare finding. So a finding without positives gets only a
warning if it would be rare whatever its unknown labels meant.
"""

import json
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from splitledger.config.names import plain
from splitledger.config.scans import Scans, line_for
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.tasks.classes import Classes

_TOO_MANY_FOR_CHANCE = 20  # studies that all have a finding
_RARE = 0.1  # as a share of the studies


class OneAnswer(NamedTuple):
    finding: str
    is_present: bool
    known: int  # labels, which all say that
    unknown: int

    @property
    def is_doubtful(self) -> bool:
        if self.is_present:
            return bool(self.unknown) or self.known >= _TOO_MANY_FOR_CHANCE
        return self.unknown > _RARE * (self.known + self.unknown)

    def __str__(self) -> str:
        said, other = ("present", "absent") if self.is_present else ("absent", "present")
        unknown = f", unknown in {self.unknown:,}," if self.unknown else ""
        return f"`{self.finding}` is {said} in {self.known:,} studies{unknown} and {other} in none"


def lone_answers(studies: Sequence[Study], wanted: Wanted, scans: Scans) -> Iterator[OneAnswer]:
    """Yields the findings that have one answer, unless the hospital has said that this is so."""
    if wanted.arithmetic < 4 or wanted.task.label_kind != "yes or no" or not studies:
        return
    labels, accepted = np.stack([each.labels for each in studies]), {*map(plain, scans.one_answer)}
    if labels.shape[1:] != (len(wanted.findings),):  # a user's task has labels of its own form
        return
    # A study that is not of one class is of another, so a class without studies misleads nothing.
    answers = (1,) if isinstance(wanted.task, Classes) else (0, 1)
    for finding, column in zip(wanted.findings, labels.T, strict=True):
        known = column[~np.isnan(column)]
        if (
            len(said := np.unique(known)) == 1
            and said in answers
            and plain(finding) not in accepted
        ):
            yield OneAnswer(finding, bool(said), len(known), len(column) - len(known))


def require_both(origin: str, studies: Sequence[Study], wanted: Wanted, scans: Scans) -> None:
    """Raises `BadInputError` with the lines for `[scans]` that would decide."""
    if not (lone := [each for each in lone_answers(studies, wanted, scans) if each.is_doubtful]):
        return
    lines = [
        f"{origin}: a model that is trained on one answer gives that answer for every scan. Among "
        f"the studies to train on, {'; '.join(map(str, lone))}."
    ]
    if scans.folder and (unknown := [each for each in lone if each.unknown]):
        meanings = {each: scans.blank_of(each) for each in wanted.findings}
        meanings |= scans.blank if isinstance(scans.blank, dict) else {}
        meanings |= {each.finding: "absent" if each.is_present else "present" for each in unknown}
        pairs = (
            f'{json.dumps(finding, ensure_ascii=False)} = "{meaning}"'
            for finding, meaning in meanings.items()
            if meaning != "unknown"
        )
        lines += [
            "If an empty cell, or a sign such as `-`, means the other answer, put this line under "
            "`[scans]`. If -1 means it, set `uncertain` alike. If a word does, write 1 or 0 there.",
            f"  blank = {{ {', '.join(pairs)} }}",
        ]
    lines += [
        "If no study here has the other answer, put this line under `[scans]`:",
        f"  {line_for('one_answer', [*scans.one_answer, *(each.finding for each in lone)])}",
    ]
    raise BadInputError("\n".join(lines))
