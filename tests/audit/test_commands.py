"""`log`, `verify`, `replay` and `baseline`, as a script sees them."""

import json

from splitledger.storage.files import part_path
from tests.audit.forger import with_flipped_bit
from tests.clusters import splitledger


def test_log_has_every_study_once(folder) -> None:
    steps = map(json.loads, splitledger("log", folder.root, "--json").stdout.splitlines())
    saved = [step for step in steps if step["outcome"] == "saved"]
    own = [(s["epoch"], s["batch"], s["studies"]) for s in saved if s["hospital"] == "hospital-1"]
    assert sorted(own) == [(0, 0, 32), (0, 1, 32), (0, 2, 32), (0, 3, 4)]
    assert saved[0]["step_id"] in splitledger("log", folder.root).stdout


def test_verify_and_replay_pass_a_real_run_and_fail_a_spoiled_one(folder) -> None:
    splitledger("verify", folder.root)
    passed = splitledger("replay", folder.root, "--json")
    parties, job = json.loads(passed.stdout), folder.job()
    assert list(parties) == [*job.hospitals, *job.servers]
    assert all(each["live"] == each["replayed"] is not None for each in parties.values())

    path = part_path(folder.state("trunk-2"), 1)
    path.write_bytes(with_flipped_bit(path.read_bytes()))
    for command in ("verify", "replay"):
        assert str(path) in splitledger(command, folder.root, status=1).stdout


def test_baseline_scores_the_site_that_it_trained_on(folder) -> None:
    done = splitledger("baseline", folder.job_file, "--alone", "hospital-1", "--json")
    assert list(json.loads(done.stdout)["auroc"]["hospitals"]) == ["hospital-1"]


def test_bad_input_names_the_fix(folder) -> None:
    no_run = splitledger("log", folder.root / "nodes", status=2)
    no_choice = splitledger("baseline", folder.job_file, status=2)
    assert "given to `run` or `provision`" in no_run.stderr
    assert "--pooled" in no_choice.stderr
