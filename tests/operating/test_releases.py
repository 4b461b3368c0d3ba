"""A node of another release is refused, and both ends say why."""

import sys
from pathlib import Path

import pytest

from splitledger.errors import FatalError
from splitledger.protocol.entries import Begin
from splitledger.protocol.release import RELEASE
from tests import clusters
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until

OTHER = "splitledger 9.0 (protocol 77)"
AS_OTHER = f"""
import splitledger.protocol.release as release; release.RELEASE = {OTHER!r}
import splitledger.cli; splitledger.cli.main()
"""


def test_both_ends_of_a_connection_name_both_releases(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Kits(tmp_path, "studies = [32]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
        kits.start("trunk-0")
        wait_until(lambda: splitledger("status", kits.root, status=None).returncode == 0)
        monkeypatch.setattr(clusters, "SPLITLEDGER", [sys.executable, "-c", AS_OTHER])
        said = splitledger("status", kits.root, status=1).stderr
        assert f"trunk-0 runs {RELEASE}, but this node runs {OTHER}" in said
        assert f"operator runs {OTHER}, but this node runs {RELEASE}" in kits.said_by("trunk-0")


def test_a_log_is_not_read_by_another_release() -> None:
    with pytest.raises(FatalError, match=r"begun with splitledger 9\.0"):
        Begin("job", "numerics", release=OTHER).require(Begin("job", "numerics"))
