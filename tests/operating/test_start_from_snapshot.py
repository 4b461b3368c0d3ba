"""A job's `[start]` table, on real processes."""

from pathlib import Path

import numpy
from safetensors.numpy import load_file

from splitledger.storage.files import part_path
from tests.clusters import event, splitledger, train, write_job

FROZEN = "[training]\ntrunk_learning_rate = 0\nbottom_learning_rate = 0\nhead_learning_rate = 0"


def test_a_new_run_starts_with_the_weights_of_a_snapshot(tmp_path: Path) -> None:
    """The new run learns nothing, so it must end as it began, also where a disk was lost."""
    (old_home := tmp_path / "old").mkdir()
    (new_home := tmp_path / "new").mkdir()
    # Both hospitals have steps left at the snapshot, even if one has trained alone until then.
    old = train(old_home, "studies = [1280, 1280]\ntrunk_servers = 2", event(0.15, "snapshot"))
    start = '[start]\nrun = "../old/run"\nsnapshot = 0'
    wipe = event(0.5, "wipe", "hospital-0")
    new = train(new_home, "studies = [320, 320, 64]\ntrunk_servers = 2", start, FROZEN, wipe)

    new.assert_promises_kept()
    for node in ("hospital-0", "hospital-1", "trunk-1"):
        ended = load_file(part_path(new.folder.state(node), 0))
        chosen, final = (load_file(part_path(old.folder.state(node), n)) for n in (0, 1))
        weights = [name for name in chosen if not name.startswith("optimiser.")]
        for part, is_the_start in (chosen, True), (final, False):
            # The trunk is scored with its lead, and so a new run starts with that.
            scored = {name: part[name] + part.get(f"optimiser.lead.{name}", 0) for name in weights}
            assert all(numpy.array_equal(ended[n], scored[n]) for n in weights) == is_the_start

    job = write_job(tmp_path, 'studies = [64]\n[start]\nrun = "old/run"\nsnapshot = 7')
    said = splitledger("run", job, "--dir", tmp_path / "never", status=2).stderr
    assert "`start`" in said and "Use one of: 0, 1" in said
    assert not (tmp_path / "never").exists()
