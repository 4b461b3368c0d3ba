"""Runs a command for a Python function, and puts what it says in that function's terms."""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import IO, Any

import psutil

from splitledger.cli.epochs import EPOCH
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError, FatalError

# Any other option has the name of its argument.
_OPTIONS = {"folder": "--dir", "specificities": "--specificity", "thresholds": "--threshold"}
_OPTION = re.compile(r"`(--[a-z-]+)(?: ([^`]+))?`")


class Call:
    """`places` are the command's arguments and `options` its options, by their Python names."""

    def __init__(self, command: str, places: Iterable[object], **options: object) -> None:
        self._command, self._places = command, [str(each) for each in places if each is not None]
        self._options = {_OPTIONS.get(n, f"--{n.replace('_', '-')}"): n for n in options}
        self._given = options
        self.instead = {"SCANS": "`scans`"}  # what to say for a word of the command

    def run(self, on_epoch: Callable[[dict[str, Any]], object] | None = None) -> None:
        self._raise_for(*self._ended(self._words(), None, on_epoch))

    def result(self, may_be_partial: bool = False) -> Any:
        """Returns what `--json` prints. With `may_be_partial`, also if some of the work failed."""
        with tempfile.TemporaryFile() as printed:
            status, error = self._ended(self._words("--json"), printed)
            if not (may_be_partial and status == 1 and printed.tell() and not error):
                self._raise_for(status, error)
            printed.seek(0)
            return json.load(printed)

    def in_python(self, said: str) -> str:
        def argument(option: re.Match[str]) -> str:
            if not (name := self._options.get(option[1])):
                return option[0]
            if isinstance(self._given[name], bool):
                return f"`{name}=True`"
            if (value := option[2]) is None or value.isupper():
                return f"`{name}`"
            return f"`{name}={value}`" if value.isdecimal() else f'`{name}="{value}"`'

        for word, instead in self.instead.items():
            said = re.sub(rf"`[^`]*`|{re.escape(word)}", _unless_quoted(word, instead), said)
        return _OPTION.sub(argument, said)

    def _words(self, *more: str) -> list[str]:
        words = [*more]
        for option, name in self._options.items():
            given = self._given[name]
            for value in given if isinstance(given, list) else [given]:
                if value is not None and value is not False:
                    words.append(option if value is True else f"{option}={value}")
        self._require_understood(words := [*words, "--", *self._places])
        return words

    def _require_understood(self, words: list[str]) -> None:
        """The command's own parser would answer with its usage."""
        import typer

        from splitledger.cli.app import app

        commands: Mapping[str, Any] = vars(typer.main.get_command(app))["commands"]
        try:
            commands[self._command].make_context(self._command, [*words])
        except typer.BadParameter as error:
            spelt = error.param.opts[0] if error.param else self._command
            name = self._options.get(spelt, spelt)
            raise BadInputError(f"`{name}`: {error.message or 'it is missing. Give it.'}") from None

    def _ended(
        self,
        words: list[str],
        output: IO[bytes] | None,
        on_epoch: Callable[[dict[str, Any]], object] | None = None,
    ) -> tuple[int, str]:
        """Prints what the command says as it goes. Returns its status, and its error if any."""
        command = [sys.executable, "-u", *self._isolation(), "-m", "splitledger", self._command]
        out, errors = (output, subprocess.PIPE) if output else (subprocess.PIPE, subprocess.STDOUT)
        said: list[str] = []  # the error, with which a command ends
        # A notebook sets this, which would have the progress bar redrawn as on a terminal.
        plain = {name: value for name, value in os.environ.items() if name != "FORCE_COLOR"}
        # The script's `seed_everything()` must not make this command differ from one in the shell.
        plain["PYTHONHASHSEED"] = psutil.Process().environ().get("PYTHONHASHSEED", "")
        plain.pop("MPLBACKEND", None)  # a notebook's, which only its kernel may be able to load
        with subprocess.Popen(
            [*command, *words], stdout=out, stderr=errors, text=True, env=plain
        ) as process:
            try:
                for line in process.stdout or process.stderr or ():
                    if said or line.startswith("error: "):
                        said.append(line.removeprefix("error: "))
                    elif on_epoch and line.startswith(EPOCH):
                        on_epoch(json.loads(line.removeprefix(EPOCH)))
                    else:
                        print(self.in_python(line), end="", flush=True)
                process.wait()
            finally:
                process.terminate()  # if the caller was interrupted. That loses nothing.
                process.communicate()
        return process.returncode, "".join(said).strip()

    def _isolation(self) -> list[str]:
        """Training looks in the working folder for the user's network, but a kit is from others."""
        around = map(RunFolder, (Path.cwd(), *Path.cwd().parents))
        is_in_a_kit = any(e.job_file.exists() and e.credentials("").is_dir() for e in around)
        return [] if self._command in ("run", "baseline") and not is_in_a_kit else ["-P"]

    def _raise_for(self, status: int, error: str) -> None:
        if status:
            words = error or f"`splitledger {self._command}` ended with status {status}."
            raise (BadInputError if status == 2 else FatalError)(self.in_python(words))


def _unless_quoted(word: str, instead: str) -> Callable[[re.Match[str]], str]:
    """A whole command in backticks is still right for a shell."""
    return lambda found: instead if found[0] == word else found[0]
