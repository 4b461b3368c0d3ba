"""The ways in which a command ends with a message and no traceback, and those that pass."""

import errno
import os

UNCHECKED_STATUS = 3  # of a check that has found nothing wrong, and has left something out

# What only a person can mend. No list of the other errors could be complete, so those all pass.
_THE_USERS = {
    *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.EEXIST, errno.ENOTEMPTY),  # a wrong path
    *(errno.ELOOP, errno.ENAMETOOLONG, errno.EXDEV),
    *(errno.EACCES, errno.EPERM),
    *(errno.EINVAL, errno.ESPIPE, errno.EOVERFLOW, errno.ENOEXEC),  # a wrong kind of file
    *(errno.EADDRINUSE, errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT),  # a wrong address
    *(errno.ENOSYS, errno.EOPNOTSUPP),  # a kernel or a file system that will not do
}
_SHORTAGES = ("can't start new thread", "can't allocate memory", "std::bad_alloc")
_ONEDNN_SHORTAGES = ("could not create a primitive", "could not execute a primitive")  # and no more
_PASSING_WORDS = (  # the loader gives no number, and OpenSSL and the resolver have their own
    "failed to map segment",
    "Temporary failure in name resolution",
    *map(os.strerror, errno.errorcode.keys() - _THE_USERS),
)


class BadInputError(Exception):
    """The user must correct something first. The message names the file, the key and the fix."""


class ExpiredError(BadInputError):
    """The node's certificate has expired, or its clock is wrong, which may mend itself."""


class NoReleaseError(BadInputError):
    """The release that a kit has switched to does not start, which may mend itself."""


class AgainstPolicyError(BadInputError):
    """A job breaks a hospital's terms. No other error is a reason to decline the job."""


class SourceError(BadInputError):
    """What is wrong is the place that all the scans come from, and not any one scan."""


class UnansweredError(ConnectionError):
    """A server of the site's own, such as its PACS, is down or busy."""


class FatalError(Exception):
    """The run cannot go on safely, and starting it again will not help. The message says why."""


class OtherTermsError(FatalError):
    """This machine would compute other bits than the run, as after an upgrade of PyTorch."""


class FencedError(FatalError):
    """This process may take no further part in the run."""


class RetiredError(FencedError):
    """The node has been retired from the run, for good."""

    def __init__(self, words: str = "This hospital has been retired from the run.") -> None:
        super().__init__(words)


class ReplacedError(FencedError):
    """A newer process that holds the hospital's secret has taken this one's place."""


class OtherSecretError(FatalError):
    """The hospital joined the run with another secret than it has now."""


class LostStartError(BadInputError):
    """The node has lost its part of the snapshot from which a job starts."""


class LostPartError(FatalError):
    """The hospital has finished, but can never have its part of some snapshot again."""


class DroppedError(FatalError):
    """Saved work cannot be computed again, as it has read a patient who has since been dropped."""


class NewDropError(BadInputError):
    """The hospital has dropped patients since this process read its studies."""


class DrainedError(FatalError):
    """A trunk server has left the run as it was asked to, so its command succeeds."""


class ClosedError(FatalError):
    """The job has ended, and its log takes no more entries."""


class PendingError(FatalError):
    """The job has no result yet, but will have one if it goes on."""


class UncheckedError(FatalError):
    """A check could not be made, so it has found nothing right and nothing wrong."""


class StartAgainError(Exception):
    """A node has put something on its disk that it can take up only by starting again."""


def is_passing(error: BaseException | None) -> bool:
    """Whether the machine ran short or faltered, which says nothing of what was asked of it."""
    if isinstance(error, BadInputError):
        return is_passing(error.__context__)
    if isinstance(error, UnansweredError):
        return True
    if isinstance(error, RuntimeError):
        return str(error) in _ONEDNN_SHORTAGES or any(each in str(error) for each in _SHORTAGES)
    if isinstance(error, OSError) and error.errno and type(error).__module__ == "builtins":
        # `tempfile` reports full or failing disks as a folder that was not found.
        return error.errno not in _THE_USERS or "No usable temporary directory" in str(error)
    if isinstance(error, OSError | ImportError):
        return any(words in str(error) for words in _PASSING_WORDS)
    return isinstance(error, MemoryError)
