"""The ways in which a command ends with a message and no traceback, and those that pass."""

import errno
import os

_PASSING = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC, errno.EAGAIN, errno.EIO)
_SHORTAGES = ("can't start new thread", "can't allocate memory", "std::bad_alloc")
_ONEDNN_SHORTAGES = ("could not create a primitive", "could not execute a primitive")  # and no more
_LOADER_SHORTAGES = ("failed to map segment", *map(os.strerror, _PASSING))  # it gives no number


class BadInputError(Exception):
    """The user must correct something first. The message names the file, the key and the fix."""


class FatalError(Exception):
    """The run cannot go on safely, and starting it again will not help. The message says why."""


class DrainedError(FatalError):
    """A trunk server has left the run as it was asked to, so its command succeeds."""


class ClosedError(FatalError):
    """The job has ended, and its log takes no more entries."""


class StartAgainError(Exception):
    """A node has put something on its disk that it can take up only by starting again."""


def is_passing(error: BaseException | None) -> bool:
    """Whether the machine ran short or faltered, which says nothing of what was asked of it."""
    if isinstance(error, BadInputError):
        return is_passing(error.__context__)
    if isinstance(error, RuntimeError):
        return str(error) in _ONEDNN_SHORTAGES or any(each in str(error) for each in _SHORTAGES)
    if isinstance(error, OSError) and error.errno:
        return error.errno in _PASSING
    if isinstance(error, OSError | ImportError):
        return any(words in str(error) for words in _LOADER_SHORTAGES)
    return isinstance(error, MemoryError)
