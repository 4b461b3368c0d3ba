"""Holds what a hospital submitted and was told to what the log decided.

Every step that it submits has exactly one outcome, in the order of submission, whatever it has lost
meanwhile. That is the log's outcome. A step that the log fences without naming it, as a retirement
does, is refused. Once the run has finished no step is open, unless the hospital was retired and has
not come back to hear of it.

Times are not compared, because clocks may jump.
"""

import collections
from pathlib import Path

import msgspec

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log
from splitledger.protocol.entries import Refused, Save, Saved
from splitledger.protocol.ports import HistoryLine
from splitledger.protocol.steps import StepId

_decode_line = msgspec.json.Decoder(HistoryLine).decode


class _FalseLineError(Exception):
    """All that follows a false line would be misread, so each history yields one problem."""


def check_history(
    log: Log, hospital: str, path: Path, text: bytes, findings: Findings, is_running: bool = False
) -> None:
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
    # A step is in the history before it is in the log, which a live hospital may have added to.
    if (unknown := reader.never_submitted()) and not (is_running and text):
        findings.unchecked.append(f"{path} lacks {unknown} steps that the log has decided")
    if reader.open and hospital in log.state.retired:
        findings.notes.append(
            f"{hospital} has not been back to hear the outcomes of {len(reader.open)} steps, "
            f"from {reader.open[0]} on"
        )


class _Reader:
    """Goes through one history, line by line, beside the outcomes that the log has for it."""

    def __init__(self, log: Log, hospital: str) -> None:
        self.open: collections.deque[str] = collections.deque()
        self._log = log
        self._hospital = hospital
        self._incarnation = log.state.accounts[hospital].incarnation
        self._is_retired = hospital in log.state.retired
        self._untold: dict[str, str] = {}  # the log's outcomes, in its order
        for item in log.feeds[hospital]:
            match item.fact:
                case Saved(save=Save(step=step)):
                    self._untold[step.id.text(log.run)] = "saved"
                case Refused(step=step):
                    self._untold[step.id.text(log.run)] = "refused"
        self._submitted: dict[str, StepId] = {}
        self._last = StepId(hospital, 0, 0)  # submitted

    def read(self, data: bytes) -> None:
        try:
            line = _decode_line(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise _FalseLineError(f"unreadable: {error}") from None
        if line.event == "submitted":
            self._submit(line.step_id)
        else:
            self._tell(line.step_id, line.event)

    def never_submitted(self) -> int:
        return len(self._untold.keys() - self._submitted.keys())

    def end(self) -> None:
        if self._is_retired or not self._log.state.finished:
            return
        for step, outcome in self._untold.items():
            raise _FalseLineError(f"step {step} was {outcome}, but the hospital was never told")
        if self.open:
            raise _FalseLineError(f"step {self.open[0]} was submitted and never decided")

    def _submit(self, text: str) -> None:
        if text in self._submitted:
            raise _FalseLineError(f"step {text} is submitted twice")
        last, step = self._last, self._parse(text)
        is_first = step.incarnation > last.incarnation and step.sequence == 0
        if not is_first and step != StepId(last.hospital, last.incarnation, last.sequence + 1):
            raise _FalseLineError(f"step {text} is submitted out of turn")
        if len(self.open) >= (1 if is_first else self._log.job.in_flight):
            raise _FalseLineError(f"step {text} is submitted before {self.open[0]} is told")
        self._submitted[text] = self._last = step
        self.open.append(text)

    def _tell(self, step: str, outcome: str) -> None:
        if step in self._submitted and step not in self.open:
            raise _FalseLineError(f"step {step} is told twice")
        is_fenced = self._is_retired or self._parse(step).incarnation < self._incarnation
        due = next(iter(self._untold)) if step in self._untold else step
        decided = self._untold.pop(step, "refused" if is_fenced else None)
        if decided is None:
            raise _FalseLineError(f"step {step} is told {outcome}, but the log has not decided it")
        if outcome != decided:
            raise _FalseLineError(f"step {step} is told {outcome}, but the log says {decided}")
        if step not in self._submitted:
            raise _FalseLineError(f"step {step} is told {outcome}, but has not been submitted")
        for first in (self.open.popleft(), due):
            if first != step:
                raise _FalseLineError(
                    f"step {step} is told before {first}, which was decided first"
                )

    def _parse(self, text: str) -> StepId:
        numbers = text.rsplit("/", 2)[1:]
        if len(numbers) == 2 and all(map(str.isdecimal, numbers)):
            step = StepId(self._hospital, *map(int, numbers))
            if step.text(self._log.run) == text and 0 < step.incarnation <= self._incarnation:
                return step
        raise _FalseLineError(f"step {text} is of no incarnation that the log knows")
