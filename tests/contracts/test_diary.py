"""A hospital's history, across a loss of power or a full disk."""

import asyncio
import errno
import json
import os
from contextlib import closing
from pathlib import Path

import pytest

from splitledger.concurrency import Waits
from splitledger.hospital.diary import DiaryFiles
from splitledger.hospital.history import History
from splitledger.protocol.steps import Step, StepId


def test_a_torn_line_does_not_spoil_the_next(tmp_path: Path) -> None:
    history = tmp_path / "history.jsonl"
    history.write_bytes(b'{"step_id": "first"}\n{"step_id": "to' + bytes(1244))
    with closing(DiaryFiles(tmp_path, history, Waits())) as diary:
        diary.tell("second", "saved", b"")
    lines = map(json.loads, history.read_bytes().splitlines())
    assert [line["step_id"] for line in lines] == ["first", "second"]


def test_servers_are_told_of_no_line_that_is_not_on_the_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    history, durable = tmp_path / "history.jsonl", []
    monkeypatch.setattr(os, "fdatasync", lambda _: durable.append(history.read_text()))
    with closing(DiaryFiles(tmp_path, history, Waits())) as diary:
        reports = History("run", diary)
        reports.decided(0, Step(StepId("hospital-0", 1, 7), 7), "saved")
        assert asyncio.run(reports.synced_memo()).heard == 1
    assert "hospital-0/1/7" in durable[-1]


def test_a_line_that_a_full_disk_cuts_short_is_finished_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    history, write, room_bytes = tmp_path / "history.jsonl", os.write, [10]

    def write_until_full(descriptor: int, data: bytes) -> int:
        if not room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(descriptor, data[: room_bytes.pop()])

    with closing(DiaryFiles(tmp_path, history, Waits())) as diary:
        diary.tell("first", "saved", b"one")
        with monkeypatch.context() as full:
            full.setattr(os, "write", write_until_full)
            diary.tell("second", "saved", b"two")
            diary.tell("third", "saved", b"three")
        assert diary.memo() == b"one"
        asyncio.run(diary.sync())
        assert diary.memo() == b"three"
    lines = map(json.loads, history.read_bytes().splitlines())
    assert [line["step_id"] for line in lines] == ["first", "second", "third"]
