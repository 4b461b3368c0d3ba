"""Full disks are a passing error, also when `tempfile` reports them as a missing folder."""

import errno
import os
import tempfile
from unittest import mock

import pytest

from splitledger.config.network import NetworkChoice
from splitledger.errors import BadInputError, is_passing
from splitledger.learning.network.building import blamed


def test_a_network_that_finds_no_temporary_folder_is_not_at_fault() -> None:
    with (
        pytest.raises(BadInputError) as raised,
        blamed(NetworkChoice(), "its optimiser fails", "Fix it."),
        mock.patch.object(tempfile, "tempdir", None),
        mock.patch.object(os, "open", side_effect=OSError(errno.ENOSPC, "full")),
    ):
        tempfile.gettempdir()
    assert is_passing(raised.value)
