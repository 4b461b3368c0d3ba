"""Follows the `[limits]` in a hospital's node file, for every process that the hospital runs.

A bad edit must neither lift the limits nor stop the work. So the last good limits stay, and are
noted with the credentials for any process that starts before the file is mended.
"""

import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from splitledger.config.files import read_toml
from splitledger.config.limits import Limits
from splitledger.config.node import NodeConfig
from splitledger.config.own_settings import require_own
from splitledger.errors import BadInputError
from splitledger.system.whole_files import write_whole

log = logging.getLogger(__name__)

_LOOK_S = 0.25  # a file that was changed within this time may also be half written
_NONE = Limits()


class OwnLimits:
    def __init__(self, path: Path, credentials: Path) -> None:
        """Raises if the file is bad, and no limits have ever been read from it."""
        self._path, self._credentials, self._note = path, credentials, credentials / "last-limits"
        self._stamp: object = None
        self._looked_s = -math.inf
        self._noted = self._limits = _NONE
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            self._noted = self._limits = msgspec.json.decode(self._note.read_bytes(), type=Limits)
        try:
            self._read()
        except BadInputError:
            if self._noted is _NONE:
                raise

    def now(self) -> Limits:
        if time.monotonic() - self._looked_s >= _LOOK_S:
            self._looked_s = time.monotonic()
            with contextlib.suppress(OSError):  # of which the policy's reader tells
                status = self._path.stat()
                is_settled = abs(time.time() - status.st_ctime) >= _LOOK_S
                stamp = status.st_ino, status.st_ctime_ns, status.st_size
                if is_settled and stamp != self._stamp:
                    self._take_up(stamp)
        return self._limits

    def _take_up(self, stamp: object) -> None:
        before = self._limits
        try:
            self._read()
        except BadInputError as error:
            if isinstance(error.__context__, OSError):  # which may pass with no further edit
                return
            log.warning("%s Until then, this hospital keeps its last limits: %s.", error, before)
        self._stamp = stamp
        if self._limits != before:
            log.info("its site has changed its limits: %s", self._limits)

    def _read(self) -> None:
        require_own(self._path, node := read_toml(self._path, NodeConfig), self._credentials)
        self._limits = node.limits or _NONE
        if self._limits != self._noted:
            with contextlib.suppress(OSError):  # it is tried again at the next start
                write_whole(self._note, msgspec.json.encode(self._limits))
                self._noted = self._limits


_of_the_file = functools.cache(OwnLimits)  # so that a process tells of each edit once


def own_limits(config: NodeConfig, credentials: Path) -> Callable[[], Limits]:
    """Follows the node file of the kit that holds the job. `credentials` are that kit's."""
    if not config.read_from:
        return lambda: config.limits or _NONE
    path = Path(config.read_from)
    kits = path.parent / config.policy_from if config.policy_from else path
    return _of_the_file((kits if kits.exists() else path).resolve(), credentials).now
