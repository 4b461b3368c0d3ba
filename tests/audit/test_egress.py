"""`egress` covers each of a hospital's records, and knows when it cannot tell."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest

from splitledger.audit.disks import secret_of
from splitledger.audit.egress import Summary, summarise_all
from splitledger.config.folder import RunFolder
from splitledger.hospital.egress import EgressFile, anchor_path
from splitledger.hospital.traffic import SentBytes
from splitledger.protocol.entries import Retire
from splitledger.protocol.ports import Departure
from splitledger.system.concurrency import Waits
from tests.clusters import splitledger

SITE = "hospital-0"


def note_a_line(folder: RunFolder, path: Path, **options: int) -> None:
    secret = secret_of(folder, SITE)
    with contextlib.closing(EgressFile(path, secret, Waits(), **options)) as record:
        asyncio.run(record.note(Departure("trunk-0", "Activations", "-", 8, bytes(16))))


def checked(folder: RunFolder, seal: str | None = None) -> Summary:
    return summarise_all(folder.node_file(SITE), seal)[SITE]


@pytest.mark.parametrize("kind", ["checks", "queue", "answers"])
def test_the_printed_seal_covers_every_record(folder: RunFolder, kind: str) -> None:
    path = folder.egress(SITE).with_suffix(f".{kind}.log")
    note_a_line(folder, path)
    old_pair = {each: each.read_bytes() for each in (path, anchor_path(path))}
    note_a_line(folder, path)
    seal = checked(folder).seal
    note_a_line(folder, path)
    assert not checked(folder, seal).problems

    for each, content in old_pair.items():
        each.write_bytes(content)
    assert str(path) in "".join(checked(folder, seal).problems)
    path.unlink()
    assert f"{path} is missing" in checked(folder).problems
    anchor_path(path).unlink()
    assert str(path) in "".join(checked(folder, seal).problems)


def test_only_the_log_shows_that_a_hospital_without_a_record_never_started(forger) -> None:
    folder = forger.folder
    for path in folder.egress(SITE).parent.glob(f"{SITE}.*"):
        path.unlink()
    assert "although the hospital has run" in "".join(checked(folder).problems)
    folder.history(SITE).unlink()
    assert "NOT FULLY CHECKED" in splitledger("egress", folder.node_file(SITE), status=3).stdout
    assert summarise_all(folder.root, None)[SITE].problems

    forger.entries[1:] = [Retire(SITE)]
    forger.publish()
    splitledger("egress", folder.root)


def test_a_folder_that_lacks_a_kit_or_the_log_is_not_fully_checked(folder: RunFolder) -> None:
    folder.node_file("hospital-1").unlink()
    assert summarise_all(folder.root, None)["hospital-1"].unchecked
    shutil.rmtree(folder.root / "nodes")
    assert summarise_all(folder.root, None)[SITE].unchecked


def test_archived_segments_are_named_or_checked_where_they_are(folder: RunFolder, tmp_path) -> None:
    path, early_seal = folder.egress(SITE), folder.egress(SITE).read_text().split()[6]
    for _ in range(3):
        note_a_line(folder, path, segment_bytes=1)
    whole, sent = summarise_all(folder.root, None)[SITE], SentBytes(path).by_purpose()
    assert not (whole.problems or whole.unchecked)
    assert sent == {purpose: whole.by_purpose[purpose].size_bytes for purpose in sent}

    first, second, _ = sorted((path.parent / "sealed").iterdir())
    (archive := tmp_path / "archive" / "2027").mkdir(parents=True)
    for each in first, second:
        each.rename(archive / each.name)
    said = splitledger("egress", folder.root, status=3).stdout
    assert f"{first.name} to {second.name}" in said and "whether an absent segment has" in said
    assert not checked(folder, early_seal).problems and checked(folder).seal == whole.seal
    assert SentBytes(path).by_purpose() is None
    options = "--archive", archive.parent, "--seal", early_seal
    splitledger("egress", folder.node_file(SITE), *options)
    assert summarise_all(folder.root, None, [archive])[SITE].by_type == whole.by_type

    (archive / second.name).write_bytes(b"")
    assert "does not end where" in splitledger("egress", folder.root, *options[:2], status=1).stdout
    said = splitledger("egress", folder.root, "--archive", archive / "typo", status=2).stderr
    assert "is not a folder" in said and not (archive / "typo").exists()
