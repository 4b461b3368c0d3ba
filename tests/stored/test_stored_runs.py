"""Folders that `splitledger run` of an earlier release wrote must open, and give the same bits."""

from pathlib import Path

import pytest

from splitledger.data import sides
from tests.stored import projects
from tests.stored.folders import (
    SITES,
    STORED,
    Asker,
    asked,
    assert_includes,
    each_release,
    heads_in,
    learned,
    unpack,
)

RUNS = [
    (path.parent.name, path.stem) for path in sorted(STORED.glob("*/*.json")) if path.stem != "kits"
]
REBUILT_BY = {"stand-in": "job.toml", "network": "run/job.toml", "large-trunk": "job.toml"}


@pytest.mark.parametrize(("release", "name"), RUNS)
def test_every_command_answers_as_the_release_did(tmp_path: Path, release: str, name: str) -> None:
    for words, then in unpack(name, tmp_path, release).items():
        now = Asker(tmp_path).answer(*asked(name, words))
        assert_includes(now, then, f"{words} of {release}")


@pytest.mark.parametrize("job_file", ["job.toml", "run/job.toml"])
@each_release
def test_an_interrupted_run_resumes(tmp_path: Path, release: str, job_file: str) -> None:
    then, asker = unpack("interrupted", tmp_path, release), Asker(tmp_path)
    asker.run("run", job_file, "--dir", "run")

    log = asker.log("run")
    assert_includes(log[: len(then["log run"])], then["log run"], "the log")
    assert {step["epoch"] for step in log if step["outcome"] == "saved"} == {*range(12)}
    assert asker.verify("run") == asker.replay("run")["status"] == 0
    export = f"export run --hospital {SITES[1]}"
    assert asker.answer(*export.split(), "--snapshot", "0") == then[export]


@pytest.mark.parametrize(("release", "name"), [run for run in RUNS if run[1] in REBUILT_BY])
def test_a_hospital_of_a_finished_run_rebuilds_the_same_model(
    tmp_path: Path, release: str, name: str
) -> None:
    then, asker = unpack(name, tmp_path, release), Asker(tmp_path)
    [export] = [words for words in then if words.startswith("export")]
    (tmp_path / "run" / "nodes" / export.split()[-1]).rename(tmp_path / "lost")
    asker.run("run", REBUILT_BY[name], "--dir", "run")
    assert asker.answer(*export.split()) == then[export]


@pytest.mark.parametrize("name", ["network", "pruned"])
@each_release
def test_a_new_run_starts_from_its_weights(tmp_path: Path, release: str, name: str) -> None:
    then, asker = unpack(name, tmp_path, release), Asker(tmp_path)
    job = projects.job(*projects.FROZEN, projects.SCANS, '[start]\nrun = "run"')
    (tmp_path / "next.toml").write_text(job)
    asker.run("run", "next.toml", "--dir", "next")

    earlier = then[f"export run --hospital {SITES[0]}"]
    assert_includes(asker.export("next", "--hospital", SITES[0]), learned(earlier))
    assert heads_in(tmp_path / "next", SITES[0]) <= heads_in(tmp_path / "run", SITES[0])
    for words, held_out in then.items():
        if words.startswith("held-out"):  # it trained on all the others
            assert {*asker.held_out("next", *words.split()[2:])} <= {*held_out}


def test_its_records_of_studies_are_keyed(tmp_path: Path) -> None:
    unpack("interrupted", tmp_path)
    records = sorted((tmp_path / "run" / "credentials").glob("*/*.sides"))
    marks = {mark for path in records for mark in (sides.read(path) or sides.Sides()).trained}
    plain = [each for kind, each in marks if kind in ("patient", "name")]
    Asker(tmp_path).run("run", "job.toml", "--dir", "run")
    copies = [path.read_bytes() for path in (tmp_path / "run").rglob("*.sides")]
    assert plain and not any(each in copy for each in plain for copy in copies)
