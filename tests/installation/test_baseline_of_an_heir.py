"""A hospital's baseline begins where its job with `[start]` began."""

import json
from pathlib import Path

from safetensors.numpy import load_file, save_file

from splitledger.config.folder import RunFolder
from splitledger.identity.credentials import Credentials
from splitledger.storage.files import part_path
from tests.clusters import splitledger
from tests.installation.served import Served

SITE, SMALL = "hospital-0", ("studies = [8]", "batch_size = 4", "trunk_servers = 1")
FROZEN = "[training]", "bottom_learning_rate = 0", "trunk_learning_rate = 0"


def test_a_baseline_takes_the_kits_part_and_the_operators_trunk(tmp_path: Path) -> None:
    trunk, other, kept = (tmp_path / each for each in ("trunk.safetensors", "other", "local"))
    with Served(tmp_path, *SMALL) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("heir", *SMALL, *FROZEN, '[start]\nrun = "first"', approved_by=(SITE,))
        kits.until("heir", "finished")
        command = "baseline", (heir := kits.folder("heir", SITE)), "--local"
        said = splitledger(*command, status=2).stderr
        assert f"`splitledger export DIR --snapshot 0 --hospital {SITE}`" in said
        splitledger("export", kits.root, "--snapshot", 0, "--hospital", SITE, "--out", trunk)

    save_file({name: each + 1 for name, each in load_file(trunk).items()}, other)
    assert "is not the trunk" in splitledger(*command, "--trunk", other, status=2).stderr
    said = splitledger(*command, "--trunk", trunk, "--dir", kept, "--json").stdout
    assert SITE in json.loads(said)["auroc"]["hospitals"]

    start = Credentials(RunFolder(heir).credentials(SITE)).start
    frozen = part_path(RunFolder(kits.folder("heir", "trunk-0")).state("trunk-0"), 0)  # the job's
    for given, name, part in (
        (frozen, "trunk.safetensors", "trunk"),
        (start, "safetensors", "bottom"),
    ):
        then, now = load_file(given), load_file(kept / "weights" / f"{SITE}.{name}")
        names = [each for each in then.keys() & now.keys() if each.startswith(part)]
        assert names and all((then[each] == now[each]).all() for each in names), names
    start.write_bytes(start.read_bytes()[:-1])
    assert "is missing or damaged" in splitledger(*command, "--trunk", trunk, status=2).stderr
