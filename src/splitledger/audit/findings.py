"""What a check has to say: that all holds, that something is broken, or that it could not tell."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from splitledger.errors import FatalError
from splitledger.system.concurrency import first_cause

_MOST_SHOWN = 20


class BrokenError(FatalError):
    """A problem that also ends the check. Any other error only leaves something unchecked."""


@contextlib.contextmanager
def not_hiding(problems: Callable[[], Iterable[str]]) -> Iterator[None]:
    """What a check has found stays found, whatever then keeps it from its end."""
    try:
        yield
    except (Exception, KeyboardInterrupt) as error:
        if not (found := [f"problem: {each}" for each in problems()]):
            raise
        why = str(cause := first_cause(error)) or repr(cause)
        said = ["The check did not reach its end, but it has FAILED.", *found[:_MOST_SHOWN], why]
        raise BrokenError("\n".join(said)) from error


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
