"""Holds what a hospital submitted and was told to what the log decided.

A hospital reports its outcomes in the log's order and leaves none out, so its history must tell a
beginning of that list, and all of it once the run has finished. Two things look wrong and are not,
and both need a restart, which shows in the log as a new incarnation:

- Outcomes told again. A process that was killed or lost its disk may not know how far it had
  reported. It finds out before it submits anything, so a repeat followed by a submission of the
  same incarnation is false.
- Steps that are never decided. The new incarnation fences them, whether or not it knows of them.

Times are not compared, because clocks may jump.
"""

from pathlib import Path

import msgspec

from splitledger.audit.disks import HistoryLine
from splitledger.audit.log import Log
from splitledger.audit.verify.findings import Findings
from splitledger.protocol.entries import Refused, Save, Saved
from splitledger.protocol.steps import StepId

_decode_line = msgspec.json.Decoder(HistoryLine).decode


class _FalseLineError(Exception):
    """All that follows a false line would be misread, so each history yields one problem."""


def check_history(log: Log, hospital: str, path: Path, text: bytes, findings: Findings) -> None:
    """In a live run, `text` must have been read from `path` before the log was."""
    reader = _Reader(log, hospital)
    *lines, unended = text.split(b"\n")
    if unended and log.is_settled:
        lines.append(unended)
    place = str(path)
    try:
        for number, line in enumerate(lines, start=1):
            place = f"{path}, line {number}"
            reader.read(line)
        place = str(path)
        reader.end()
    except _FalseLineError as error:
        findings.problems.append(f"{place}: {error}")
        return
    if reader.repeats:
        findings.notes.append(f"{hospital} was told {reader.repeats} outcomes again on restarting")
    if fenced := reader.fenced():
        findings.notes.append(
            f"{hospital} lost track of {len(fenced)} open steps, from {fenced[0]} on: "
            "they were fenced, and never applied"
        )


class _Reader:
    """Goes through one history, line by line, beside the outcomes that the log has for it."""

    def __init__(self, log: Log, hospital: str) -> None:
        self.repeats = 0
        self._log = log
        self._hospital = hospital
        self._incarnation = log.state.accounts[hospital].incarnation
        self._is_retired = hospital in log.state.retired
        self._outcomes: list[tuple[str, str]] = []
        for item in log.feeds[hospital]:
            match item.fact:
                case Saved(save=Save(step=step)):
                    self._outcomes.append((step.id.text(log.run), "saved"))
                case Refused(step=step):
                    self._outcomes.append((step.id.text(log.run), "refused"))
        self._places = {step: place for place, (step, _) in enumerate(self._outcomes)}
        self._submitted: dict[str, StepId] = {}
        self._last = StepId(hospital, 0, 0)  # submitted
        self._open: set[str] = set()  # of that incarnation
        self._told = 0  # how many of the outcomes
        self._repeated: str | None = None  # since the last submission

    def read(self, data: bytes) -> None:
        try:
            line = _decode_line(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise _FalseLineError(f"unreadable: {error}") from None
        if line.event == "submitted":
            self._submit(line.step_id)
        else:
            self._tell(line.step_id, line.event)

    def end(self) -> None:
        if self._is_retired or not self._log.state.finished:
            return
        if self._told < len(self._outcomes):
            step, outcome = self._outcomes[self._told]
            raise _FalseLineError(f"step {step} was {outcome}, but the hospital was never told")
        if self._last.incarnation == self._incarnation:
            self._require_no_repeat()
            if self._open:
                raise _FalseLineError(f"step {min(self._open)} was submitted and never decided")

    def fenced(self) -> list[str]:
        """The steps that it submitted, and that the log has not decided and never will."""
        return [
            text
            for text, step in self._submitted.items()
            if text not in self._places
            and (self._is_retired or step.incarnation < self._incarnation)
        ]

    def _submit(self, text: str) -> None:
        if text in self._submitted:
            raise _FalseLineError(f"step {text} is submitted twice")
        last, step = self._last, self._parse(text)
        if step.incarnation > last.incarnation and step.sequence == 0:
            self._open, self._repeated = set(), None
        elif (step.incarnation, step.sequence) != (last.incarnation, last.sequence + 1):
            raise _FalseLineError(f"step {text} is submitted out of turn")
        self._require_no_repeat()
        self._submitted[text] = self._last = step
        self._open.add(text)
        if len(self._open) > self._log.job.in_flight:
            raise _FalseLineError(f"step {text} is submitted before {min(self._open)} is told")

    def _tell(self, step: str, outcome: str) -> None:
        place = self._places.get(step)
        if place is None:
            raise _FalseLineError(f"step {step} is told {outcome}, but the log has not decided it")
        if outcome != (decided := self._outcomes[place][1]):
            raise _FalseLineError(f"step {step} is told {outcome}, but the log says {decided}")
        if step not in self._submitted:
            raise _FalseLineError(f"step {step} is told {outcome}, but has not been submitted")
        if place > self._told:
            skipped = self._outcomes[self._told][0]
            raise _FalseLineError(f"step {step} is told before {skipped}, which was decided first")
        if place < self._told:
            self.repeats += 1
            self._repeated = self._repeated or step
        self._told = max(self._told, place + 1)
        self._open.discard(step)

    def _require_no_repeat(self) -> None:
        if self._repeated:
            raise _FalseLineError(f"step {self._repeated} was told twice, with no restart between")

    def _parse(self, text: str) -> StepId:
        numbers = text.rsplit("/", 2)[1:]
        if len(numbers) == 2 and all(map(str.isdecimal, numbers)):
            step = StepId(self._hospital, *map(int, numbers))
            if step.text(self._log.run) == text and 0 < step.incarnation <= self._incarnation:
                return step
        raise _FalseLineError(f"step {text} is of no incarnation that the log knows")
