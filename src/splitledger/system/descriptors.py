"""Lets a process open as many files and sockets as its machine allows."""

import resource

_ENOUGH = 1 << 16


def allow_many_sockets() -> None:
    """Raises the soft limit. A shell's is often 1,024, and a server needs 45 for each hospital."""
    least, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(least, min(most, _ENOUGH)), most))
