"""A node has as many descriptors as its machine allows, and outlasts a lack of them."""

import errno
import resource
from pathlib import Path
from unittest import mock

from splitledger.cli import nodes
from splitledger.monitoring.cores import Cores


def test_every_node_raises_a_shells_limit_of_open_files() -> None:
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    others = dict.fromkeys(
        ("_node_file_of", "start_logging", "adopt", "load_job", "begin_noting", "read_node"),
        mock.MagicMock(),
    )
    try:
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (before[1] // 2 if before[1] < 4096 else 2048, before[1])
        )
        with (
            mock.patch.multiple(nodes, node_file_in=mock.Mock(), **others),
            mock.patch("splitledger.identity.credentials.Credentials"),
            nodes._started("trunk", Path(), "text"),
        ):
            assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == min(before[1], 1 << 16)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, before)


def test_a_gauge_that_cannot_be_read_repeats_its_last_value() -> None:
    cores = Cores()
    share = cores.busy_share()
    with mock.patch("psutil.cpu_times", side_effect=OSError(errno.EMFILE, "Too many open files")):
        assert cores.busy_share() == share
