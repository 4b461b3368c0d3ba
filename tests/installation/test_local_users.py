"""Any user of a server's machine can read the command lines of its processes."""

import contextlib
import re
import socket
from pathlib import Path

import psutil

from tests.clusters import wait_until
from tests.installation.served import Served


def test_nobody_can_take_the_name_of_a_jobs_inbox_first(tmp_path: Path) -> None:
    names: list[str] = []

    def has_shown_a_name() -> bool:
        with contextlib.suppress(psutil.Error):
            children = psutil.Process(kits.processes["trunk-0"].pid).children()
            names.extend(re.findall('@[^"]*', " ".join(w for e in children for w in e.cmdline())))
        return bool(names)

    with Served(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.serve("trunk-0")
        wait_until(has_shown_a_name)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as squatter:
            squatter.bind(f"\0{names[0]}")
            wait_until(
                lambda: re.search("cannot listen|waiting for.*ledger", kits.said_by("trunk-0"))
            )
        assert "cannot listen" not in kits.said_by("trunk-0")
