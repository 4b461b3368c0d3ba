"""The `splitledger` command. It only parses arguments, calls the other packages, and prints.

`app` gathers the commands, from one module for each group in `--help`. Commands import what they
need when they run: a ledger member or `--help` should not wait for PyTorch, and the numerics must
be pinned before anything imports it.

However a command fails, `main` ends it with one line and no traceback: with status 2 if the user
has something to fix, 3 if a check could not be made, and 1 otherwise.
"""

import errno
import logging
import os
import signal
import sys
from typing import NoReturn

from splitledger.cli.shortages import shortages_outlasted
from splitledger.errors import (
    UNCHECKED_STATUS,
    BadInputError,
    ExpiredError,
    FatalError,
    NoReleaseError,
    PendingError,
    UnansweredError,
    UncheckedError,
)
from splitledger.monitoring import escaping, logs
from splitledger.system import extras
from splitledger.system.collector import few_full_collections
from splitledger.system.outcomes import outcome_of, tell_parent

_NODE_COMMANDS = {"serve", "start", "hospital", "trunk", "ledger"}
# These may listen to strangers, and so keep their random hashes.
_WITHOUT_STUDIES = {"serve", "start", "trunk", "ledger", "console"}
_SHORT_COMMANDS = {"verify", "evaluate", "predict", "export", "held-out", "describe", "status"}
_SHORT_COMMANDS |= {"compare", "combine"}
_FAILING_DISK = (errno.ENOSPC, errno.EDQUOT, errno.EIO)


def program() -> None:
    """Is `main` in a process of its own, in which a set of strings always has the same order.

    A hospital's code may divide `set(patients)`, and must do so alike in every process. Such code
    often sets `PYTHONHASHSEED` too, so child processes get their seed by a variable of our own.
    """
    given = os.environ.get("PYTHONHASHSEED", "")
    seed = os.environ.setdefault("SPLITLEDGER_HASH_SEED", given if given.isdecimal() else "0")
    if given != seed and not _WITHOUT_STUDIES.issuperset(sys.argv[1:2]):
        os.environ["PYTHONHASHSEED"] = seed
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
    main()


def main() -> None:
    os.umask(0o077)  # nearly all that a command writes is weights, patient data or a secret
    logging.lastResort = logs.text_handler()  # for the warnings of a command that starts no log
    logging.lastResort.setLevel(logging.WARNING)
    try:
        if _NODE_COMMANDS.intersection(sys.argv[1:2]):
            with shortages_outlasted():
                _run_command()
        elif _SHORT_COMMANDS.intersection(sys.argv[1:2]):
            with few_full_collections():
                _run_command()
        else:
            _run_command()
    except (ExpiredError, NoReleaseError) as error:
        _fail(2, str(error))
    except BadInputError as error:
        _give_up(2, str(error))
    except UnansweredError as error:
        _fail(1, f"{error} Check the address and the server, and run the command again.")
    except UncheckedError as error:
        _fail(UNCHECKED_STATUS, str(error))
    except FatalError as error:
        if isinstance(error, PendingError) and "--once" in sys.argv:  # so `serve` will ask again
            sys.exit(1)
        _give_up(1, str(error))
    except KeyboardInterrupt:
        _fail(1, "Stopped.")
    except BrokenPipeError:  # as after `| head`, which needs no message
        _discard_output()
        sys.exit(1)
    except OSError as error:
        if error.errno in _FAILING_DISK:
            _discard_output()
            _fail(1, f"{error.filename or 'A disk'}: {error.strerror}. Make room, or use another.")
        if error.filename:
            _give_up(2, f"{error.filename}: {error.strerror}. Check the path.")
        raise


def _run_command() -> None:
    from splitledger.jobs.switching.programs import leave_to_a_later_release

    leave_to_a_later_release(sys.argv[2:])
    from splitledger.cli.app import app  # here, so that Ctrl-C is caught while it loads

    try:
        app(prog_name="splitledger")
    except SystemExit as end:
        if end.code == 128 + signal.SIGINT:  # what Typer makes of Ctrl-C
            raise KeyboardInterrupt from None
        raise
    except ModuleNotFoundError as error:
        raise extras.explained(error) from None
    finally:
        print(end="", flush=True)  # now, while a failure to write can still be caught


def _discard_output() -> None:
    """Drops unwritten output, which Python would otherwise try to write again as it exits."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def _give_up(status: int, words: str) -> NoReturn:
    """A person must act. Python ends with 1 or 2 too, so a service manager asks for a third."""
    # With this variable, a service manager can restart the node after every other status. The gain
    # was not measured. It is off because scripts rely on the documented statuses. Set it under a
    # service manager, as deploy/ does. See journal/bugs/passing-error-ended-a-node.md.
    asked = os.environ.get("SPLITLEDGER_GIVE_UP_STATUS", "")
    _fail(int(asked) if asked.isdecimal() and sys.argv[1:2] == ["serve"] else status, words)


def _fail(status: int, words: str) -> NoReturn:
    print(f"error: {escaping.indented(words)}", file=sys.stderr)
    tell_parent(outcome_of(sys.exception(), status, escaping.one_line(words)))
    sys.exit(status)
