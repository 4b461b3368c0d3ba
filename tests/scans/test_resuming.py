"""`run`, given a folder again, follows files that have moved and refuses any that differ."""

import shutil
from pathlib import Path

import pytest

from splitledger.cluster.links import Links
from splitledger.cluster.logbook import logbook_path
from splitledger.cluster.preparation import prepared, write_node_files
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError
from tests.clusters import splitledger
from tests.scans.test_sides import NAME, job_file, listed, write_scans
from tests.scans.test_sides import home as home
from tests.scans.test_sides import trained as trained

SHARE = "held_out_share = 0.25"


@pytest.fixture
def copied(trained: Path, tmp_path: Path) -> Path:
    """Of a project with the finished run `first`, which stays where it is."""
    return shutil.copytree(trained, tmp_path / "copy", ignore=shutil.ignore_patterns("ledger-?"))


def scans_of(run: Path) -> Path:
    return Path(RunFolder(run).node(NAME).own_job().scans.folder)


def prepare(job: Path, run: Path) -> None:
    with prepared(job, RunFolder(run)):
        pass


def test_a_copied_project_reads_its_own_scans(copied: Path) -> None:
    assert scans_of(copied / "first") == copied / NAME


def test_a_finished_run_still_finds_its_scans_after_it_is_moved_and_run_again(
    trained: Path, copied: Path
) -> None:
    for name in ("job.toml", f"config/{NAME}.toml", "launcher/memory.json"):
        path = copied / "first" / name
        path.write_text(path.read_text().replace(str(trained), str(copied.with_name("gone"))))
    assert scans_of(copied / "first") == copied / NAME
    splitledger("run", copied / "job.toml", "--dir", copied / "first")
    assert scans_of(copied / "first") == copied / NAME


def test_a_finished_run_can_be_told_where_its_scans_are_but_not_given_others(copied: Path) -> None:
    job, run = copied / "job.toml", copied / "first"
    job.write_text(job.read_text().replace("{hospital}", "elsewhere"))
    write_scans(copied / "elsewhere", range(100, 140))
    assert "finished on other scans" in splitledger("run", job, "--dir", run, status=2).stderr

    shutil.rmtree(copied / "elsewhere")
    (copied / NAME).rename(copied / "elsewhere")
    splitledger("run", job, "--dir", run)
    assert scans_of(run) == copied / "elsewhere"


def test_a_run_is_not_resumed_with_other_settings_for_its_scans(copied: Path) -> None:
    before = (copied / "first/job.toml").read_text()
    job = job_file(copied, SHARE, 'uncertain = "present"')
    said = splitledger("run", job, "--dir", copied / "first", status=2).stderr
    assert '`scans.uncertain` is "unknown" there, and "present" here' in said
    assert (copied / "first/job.toml").read_text() == before


def test_what_a_user_has_written_in_a_node_files_scans_is_kept(copied: Path) -> None:
    folder = RunFolder(copied / "first")
    written = folder.node_file(NAME).read_text()
    changed = written.replace('uncertain = "unknown"', 'uncertain = "present"\nlabels = "../a.csv"')
    folder.node_file(NAME).write_text(changed)
    with prepared(copied / "job.toml", folder) as (job, logbook), Links(job, folder) as links:
        write_node_files(job, logbook.run, folder, links)
    scans = folder.node(NAME).scans
    assert (scans.uncertain, scans.labels) == ("present", str(folder.root / "a.csv"))
    assert scans.folder == str(copied / NAME)


def test_a_run_is_not_resumed_from_another_run_of_the_same_name(copied: Path) -> None:
    job = job_file(copied, SHARE, start="first")
    prepare(job, copied / "second")
    operator = RunFolder(copied / "first").node_file("operator")
    operator.write_text(operator.read_text().replace(RunFolder(copied / "first").run_id(), "other"))
    with pytest.raises(BadInputError, match="another run of the same name"):
        prepare(job, copied / "second")
    shutil.rmtree(copied / "first")
    prepare(job, copied / "second")


def test_a_preparation_that_was_cut_short_leaves_no_weights_to_another_job(copied: Path) -> None:
    second = RunFolder(copied / "second")
    prepare(job_file(copied, SHARE, start="first"), second.root)
    logbook_path(second).unlink()
    prepare(job_file(copied, SHARE), second.root)
    assert not list(second.root.glob("credentials/*/start.*"))


@pytest.mark.parametrize("is_held_out", [False, True])
def test_a_finished_run_gives_no_report_for_studies_that_were_edited_in_place(
    home: Path, is_held_out: bool
) -> None:
    command = "run", home / "job.toml", "--dir", home / "first"
    held_out, table = listed(home / "first"), home / NAME / "labels.csv"
    number, labels = min(held_out if is_held_out else {*range(40)} - held_out), table.read_text()
    table.write_text(labels.replace(f"{number:03}.dcm,{number % 2}", f"{number:03}.dcm,NA"))
    said = splitledger(*command, status=2).stderr
    assert ("splitledger evaluate" if is_held_out else f"{number:03}.dcm: has other labels") in said

    table.write_text(labels)
    assert "already finished" in splitledger(*command).stdout
