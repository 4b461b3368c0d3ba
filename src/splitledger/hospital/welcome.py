"""Holds a hospital to `policy.ask_about_newcomers`, whatever the queue has heard of that policy.

The queue keeps a newcomer out only if it knew in time that this hospital asks. So the hospital
also has notes of its own, with its credentials: one for each newcomer whom it has found in a job's
log, and one for each whom it has approved. It begins no step while an approval is lacking.
"""

import contextlib
import logging
from collections.abc import Iterable
from pathlib import Path

from splitledger.config.names import is_hospital
from splitledger.config.policy import Policy
from splitledger.identity.credentials import Credentials, write_private
from splitledger.storage.files import files_in

log = logging.getLogger(__name__)


class Welcome:
    def __init__(self, own: Credentials, run: str) -> None:
        self._folder, self._run = own.enrolment, run
        self._told: set[str] = set()

    def approve(self, newcomer: str) -> None:
        if not (note := self._note("welcomed", newcomer)).exists():
            write_private(note, b"")

    def lacking_for(self, policy: Policy, newcomers: Iterable[str]) -> list[str]:
        """Returns those of the log's newcomers who hold this hospital's steps up."""
        asked = filter(is_hospital, newcomers if policy.ask_about_newcomers else ())
        lacking = [each for each in asked if not self._note("welcomed", each).exists()]
        for each in (each for each in lacking if each not in self._told):
            with contextlib.suppress(OSError):  # it is tried again with the next news
                write_private(self._note("found", each), b"")
                self._told.add(each)
                log.warning(
                    "%s is in this job without this hospital's approval. To train on, run "
                    "`splitledger approve KIT JOB --newcomer %s`, or have it retired.",
                    *(each, each),
                )
        return lacking

    def awaited(self) -> list[str]:
        """Returns the newcomers whom the hospital's process has found, and who are not approved."""
        notes = files_in(self._folder, self._note("found", "*").name)
        found = (note.name.partition(".found-")[2] for note in notes)
        return [each for each in found if not self._note("welcomed", each).exists()]

    def _note(self, kind: str, newcomer: str) -> Path:
        return self._folder / f"{self._run}.{kind}-{newcomer}"
