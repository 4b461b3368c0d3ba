"""The three results of `verify`, `replay` and `egress`, and the exit status of each."""

import contextlib
from collections.abc import Iterator
from typing import NoReturn

import typer

from splitledger.errors import UNCHECKED_STATUS, FatalError, UncheckedError, is_passing
from splitledger.system.concurrency import first_cause

_NOT_CHECKED = "NOT CHECKED: the check did not reach its end."


@contextlib.contextmanager
def checking() -> Iterator[None]:
    """Whatever keeps a check from its end says nothing of the run, unless it is a finding."""
    from splitledger.audit.findings import BrokenError

    try:
        yield
    except BrokenError:
        raise
    except KeyboardInterrupt:
        raise UncheckedError(f"Stopped.\n{_NOT_CHECKED}") from None
    except Exception as error:
        cause = first_cause(error)
        if not (isinstance(cause, FatalError) or is_passing(cause)):
            raise
        why = str(cause) or repr(cause)
        raise UncheckedError(f"{why}\n{_NOT_CHECKED}") from None


def conclude(is_broken: bool, is_partial: bool) -> NoReturn:
    raise typer.Exit(1 if is_broken else UNCHECKED_STATUS if is_partial else 0)
