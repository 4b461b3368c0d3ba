"""Divides a hospital's studies into those to train on and those to score on.

A model recognises a patient that it was trained on, so a score on that patient says little. Studies
are therefore *related* if they have the same patient or the same pixels, or are both related to a
third. A share is drawn in whole groups of related studies, and a division that the hospital has
made itself is refused if it parts one.
"""

from collections.abc import Iterator

from splitledger.data.cache import Known
from splitledger.data.sources import Study
from splitledger.learning import draws
from splitledger.protocol.steps import digest

_Mark = tuple[str, bytes]  # what two studies can have in common: in words, and its digest


def divide(
    studies: list[Study], known: dict[str, Known], share: float
) -> tuple[list[Study], list[Study]]:
    """Those to train on, and those held out."""
    groups, drawn = groups_of(studies, known), set[int]()
    wanted = round(share * len(studies))
    for number in draws.permutation(len(groups), "held out").tolist():
        if len(drawn) + len(groups[number]) <= wanted:
            drawn.update(groups[number])
    parts: tuple[list[Study], list[Study]] = ([], [])
    for index, study in enumerate(studies):
        parts[index in drawn if study.is_held_out is None else study.is_held_out].append(study)
    return parts


def overlaps(
    training: list[Study], held_out: list[Study], known: dict[str, Known]
) -> Iterator[str]:
    """A line for each held-out study that has something in common with one that is trained on."""
    trained = {mark: each.name for each in reversed(training) for mark in _marks(each, known)}
    for study in held_out:
        if mark := next((mark for mark in _marks(study, known) if mark in trained), None):
            yield f"{study.name} is held out, and has the same {mark[0]} as {trained[mark]}."


def _marks(study: Study, known: dict[str, Known]) -> list[_Mark]:
    """What the labels file says of the patient overrules the scan's own header."""
    scan = known[study.name]
    patient = digest(study.patient.encode()) if study.patient else scan.patient
    return [("pixels", scan.pixels)] + ([("patient", patient)] if patient else [])


def groups_of(studies: list[Study], known: dict[str, Known]) -> list[list[int]]:
    """The places of related studies, in the order of each group's first."""
    leaders = list(range(len(studies)))

    def leader_of(index: int) -> int:
        while leaders[index] != index:
            leaders[index] = leaders[leaders[index]]
            index = leaders[index]
        return index

    first_with: dict[_Mark, int] = {}
    for index, study in enumerate(studies):
        for mark in _marks(study, known):
            leaders[leader_of(index)] = leader_of(first_with.setdefault(mark, index))
    groups: dict[int, list[int]] = {}
    for index in range(len(studies)):
        groups.setdefault(leader_of(index), []).append(index)
    return list(groups.values())
