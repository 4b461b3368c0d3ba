"""A closed job's process learns of the reserves of the open jobs, and of no others."""

import asyncio
from unittest import mock

import pytest

from splitledger.trunk import reserved_room
from splitledger.trunk.share import reserve_path


@pytest.mark.parametrize(
    ("is_open", "free_mib", "is_reserved"),
    [(True, 20, True), (True, 30, False), (False, 20, False)],
)
def test_only_an_open_job_keeps_room(tmp_path, is_open, free_mib, is_reserved) -> None:
    with mock.patch("asyncio.sleep", side_effect=EOFError), pytest.raises(EOFError):
        asyncio.run(reserved_room.keep_reserving(reserve_path(tmp_path, "run"), 1 << 20, 0))
    mark = mock.Mock(open={"run": 0} if is_open else {"another": 0})
    with (
        mock.patch.object(reserved_room.BookmarkFile, "read", return_value=mark),
        mock.patch("shutil.disk_usage", return_value=mock.Mock(free=free_mib << 20)),
    ):
        assert reserved_room.is_reserved(tmp_path, tmp_path) == is_reserved
