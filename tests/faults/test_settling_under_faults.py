"""Real hospitals settle their snapshots while nodes are killed and disks are lost."""

import shutil
from pathlib import Path

import safetensors.torch

from splitledger.storage.files import settlement_path
from tests.clusters import event, splitledger, train
from tests.learning import normed

JOB = """
studies = [160, 640]
epochs = 3
trunk_servers = 2
[network]
build = "normed:build"
path = "%s"
cut = "float32"
[privacy]
label_epsilon = 4
"""


def test_settlements_outlast_faults_and_a_damaged_one_is_never_used(tmp_path: Path) -> None:
    (code := tmp_path / "code").mkdir()
    shutil.copy(normed.__file__, code)
    run = train(
        tmp_path,
        JOB % code,
        event(0.2, "snapshot"),
        event(0.22, "kill", "trunk-0", for_s=1),
        event(0.22, "kill", "hospital-1", for_s=1),
        event(0.8, "wipe", "hospital-0"),
    )
    run.assert_promises_kept()
    root, state = run.folder.root, run.folder.state("hospital-0")
    filed = {path: path.read_bytes() for path in (settlement_path(state, n) for n in (0, 1))}
    first, last = filed
    assert safetensors.torch.load(filed[last])["offsets"].any()

    shutil.copy(first, last)
    export = "export", root, "--hospital", "hospital-0", "--out", tmp_path / "model.pt2"
    for command in ("verify", root), ("replay", root), export:
        done = splitledger(*command, status=1)
        assert str(last) in done.stdout + done.stderr

    shutil.rmtree(state)
    splitledger("run", tmp_path / "job.toml", "--dir", root)
    assert {path: path.read_bytes() for path in filed} == filed
