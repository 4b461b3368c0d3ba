"""`egress` covers each of a hospital's records, and knows when it cannot tell."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest

from splitledger.audit.disks import secret_of
from splitledger.audit.egress import Summary, summarise_all
from splitledger.concurrency import Waits
from splitledger.config.folder import RunFolder
from splitledger.hospital.egress import EgressFile, anchor_path
from splitledger.protocol.entries import Retire
from splitledger.protocol.ports import Departure
from tests.clusters import splitledger

SITE = "hospital-0"


def note_a_line(folder: RunFolder, path: Path) -> None:
    with contextlib.closing(EgressFile(path, secret_of(folder, SITE), Waits())) as record:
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
