"""Tells a sector that will never be read again from an error that passes.

A read that fails proves nothing. But if the very same pages of the records fail for a minute, while
all others read well, the medium is damaged there. The records are then set aside like any other
damaged ones. That deletes nothing, and those pages are tried again whenever rows are taken back.
"""

import errno
import os
from pathlib import Path

from splitledger.config.timing import BAD_SECTOR_S
from splitledger.storage.sqlite_pages import PAGE_BYTES, read_page
from splitledger.system.concurrency import now_s

OF_THE_MEDIUM = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA)


def read_or_blank(descriptor: int, offset: int) -> bytes:
    page = _page_unless_bad(descriptor, offset)
    return bytes(PAGE_BYTES) if page is None else page


def _page_unless_bad(descriptor: int, offset: int) -> bytes | None:
    try:
        return read_page(descriptor, offset)
    except OSError as error:
        if error.errno not in OF_THE_MEDIUM:
            raise
        return None


class BadSectors:
    def __init__(self) -> None:
        self._bad: set[tuple[Path, int]] = set()
        self._since_s = 0.0

    def have_lasted(self, paths: list[Path]) -> bool:
        """Reads these files, which no connection to SQLite may have open."""
        bad, is_any_read = set[tuple[Path, int]](), False
        before, self._bad = self._bad, set()
        for path in paths:
            with path.open("rb") as file:
                for offset in range(0, os.fstat(file.fileno()).st_size, PAGE_BYTES):
                    if _page_unless_bad(file.fileno(), offset) is None:
                        bad.add((path, offset))
                    else:
                        is_any_read = True
        self._bad = bad
        if bad != before:
            self._since_s = now_s()
        return bool(bad) and is_any_read and now_s() - self._since_s >= BAD_SECTOR_S
