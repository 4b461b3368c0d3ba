"""Finds the limits that a container, a systemd unit or a batch system has set on this process."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

_OWN_GROUPS, _GROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_QUOTA_AND_PERIOD = {"": ["cpu.max"], "cpu": ["cpu.cfs_quota_us", "cpu.cfs_period_us"]}


def folders(controller: str) -> Iterator[Path]:
    """Yields this process's group and all above it. In version 2, the controller has no name."""
    lines: list[str] = []
    with contextlib.suppress(OSError):  # there are no control groups
        lines = _OWN_GROUPS.read_text().splitlines()
    for _, controllers, name in (line.split(":", 2) for line in lines):
        if controller in controllers.split(","):
            own = Path(name.lstrip("/"))
            yield from (_GROUPS / controller / group for group in (own, *own.parents))


def core_quotas() -> Iterator[int]:
    for controller, names in _QUOTA_AND_PERIOD.items():
        for folder in folders(controller):
            with contextlib.suppress(OSError, ValueError):  # this group has no quota
                quota, period = map(int, " ".join((folder / n).read_text() for n in names).split())
                if quota > 0:
                    yield math.ceil(quota / period)
