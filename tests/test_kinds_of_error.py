"""Only the errors that a person must mend are lasting ones. A node outlasts all others."""

import errno
import os
import socket
import ssl

import pytest

from splitledger.errors import BadInputError, is_passing


def failure(name: str) -> OSError:
    number = getattr(errno, name)
    return OSError(number, os.strerror(number), "some/file")


@pytest.mark.parametrize(
    "name", ["EIO", "ENOSPC", "EDQUOT", "EROFS", "ESTALE", "ETIMEDOUT", "ENOLCK", "ENOTCONN"]
)
def test_an_error_of_the_machine_passes_whatever_words_it_is_put_in(name: str) -> None:
    worded = BadInputError("some/file cannot be read.")
    worded.__context__ = failure(name)
    assert is_passing(failure(name))
    assert is_passing(worded)
    assert is_passing(ImportError(f"libc10.so: cannot read file data: {failure(name).strerror}"))


@pytest.mark.parametrize("name", ["ENOENT", "EACCES", "ENOTDIR", "EISDIR", "EADDRINUSE", "EINVAL"])
def test_a_wrong_path_or_address_is_the_users_to_mend(name: str) -> None:
    assert not is_passing(failure(name))


def test_a_librarys_own_number_is_not_taken_for_the_systems() -> None:
    assert not is_passing(ssl.SSLError(errno.EIO, "[SSL] PEM lib"))
    assert not is_passing(socket.gaierror(socket.EAI_NONAME, "Name or service not known"))
    assert is_passing(socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution"))
    assert not is_passing(OSError("image file is truncated"))
