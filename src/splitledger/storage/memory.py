"""How much memory there is, within the limits of a container or of a systemd unit."""

import contextlib
from collections.abc import Iterator

import psutil

from splitledger.system import control_groups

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
    for controller, (limit, usage, prefix) in _FILES.items():
        for folder in control_groups.folders(controller):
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
