"""How much memory there is, within the limits of a container or of a systemd unit."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import psutil

_OWN_GROUPS, _GROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
# By the controller's name, which is empty in version 2: the limit, the use, and the page cache.
_FILES = {
    "": ("memory.max", "memory.current", ""),
    "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}


def total_bytes(installed_bytes: int) -> int:
    return min([installed_bytes, *(limit for limit, _ in _limits())])


def available_bytes() -> int:
    """Returns how much more this process can take without being killed."""
    return min([psutil.virtual_memory().available, *(limit - used for limit, used in _limits())])


def _limits() -> Iterator[tuple[int, int]]:
    """Yields each limit that binds this process, with the use that the kernel cannot take back."""
    lines: list[str] = []
    with contextlib.suppress(OSError):  # there are no control groups
        lines = _OWN_GROUPS.read_text().splitlines()
    for _, controller, name in (line.split(":", 2) for line in lines):
        own = Path(name.lstrip("/"))
        for group in (own, *own.parents) if controller in _FILES else ():
            folder, (limit, usage, prefix) = _GROUPS / controller / group, _FILES[controller]
            try:
                limit_bytes, used_bytes = int((folder / limit).read_text()), 0
            except (OSError, ValueError):  # this group has no limit
                continue
            with contextlib.suppress(OSError, KeyError):  # a sandbox may show only the limit
                used_bytes = int((folder / usage).read_text())
                counts = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
                used_bytes -= sum(
                    int(counts[f"{prefix}{of}_file"]) for of in ("active", "inactive")
                )
            yield limit_bytes, used_bytes
