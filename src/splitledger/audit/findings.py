"""What a check has to say: that all holds, that something is broken, or that it could not tell."""

from dataclasses import dataclass, field

from splitledger.errors import FatalError


class BrokenError(FatalError):
    """A problem that also ends the check. Any other error only leaves something unchecked."""


@dataclass
class Findings:
    """A problem is a broken promise or a damaged record. A note is within the promises."""

    problems: list[str] = field(default_factory=list)
    unchecked: list[str] = field(default_factory=list)  # what was left out, and why
    notes: list[str] = field(default_factory=list)

    def lag(self, words: str, is_settled: bool) -> None:
        """A server's disk lacks something. Until the run has settled, it may yet catch up."""
        (self.problems if is_settled else self.notes).append(words)

    def lack(self, words: str, is_due: bool) -> None:
        """A hospital's disk lacks something, which no other party has to be checked instead."""
        if is_due:
            self.problems.append(words)
        else:
            self.unchecked.append(f"{words}. Its node may yet rebuild that")
