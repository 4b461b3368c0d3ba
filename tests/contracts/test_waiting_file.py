"""A node says what it waits for, also if that is room on its disk."""

import asyncio
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from splitledger.node import process
from splitledger.storage import room
from splitledger.system.concurrency import Waits

PROGRAM = """
import contextlib, os, pathlib, sys
from splitledger.node.process import say_waiting

waiting = pathlib.Path(sys.argv[1], "waiting")
for words in ["", "a trunk server to accept a step", "free space on its disk"] * 2:
    if not (child := os.fork()):  # as after a restart
        say_waiting(waiting, words)
        os._exit(0)
    os.waitpid(child, 0)
    with contextlib.suppress(OSError), waiting.with_name("filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1024))
    if words.startswith("free"):
        print(waiting.read_text(), end="")
"""


def test_a_full_disk_has_room_for_the_words(tmp_path: Path) -> None:
    mounting = 'mount -t tmpfs -o size=128k small "$0" && exec "$@"'
    on_a_small_disk = "env", "unshare", "-rm", "sh", "-c", mounting, tmp_path
    if subprocess.run([*on_a_small_disk, "true"], capture_output=True).returncode:
        pytest.skip("This user may not mount a file system.")
    command = *on_a_small_disk, sys.executable, "-c", PROGRAM, tmp_path
    assert subprocess.check_output(command, text=True) == "free space on its disk\n" * 2


@pytest.mark.parametrize("watcher", ["waits", "room"])
def test_a_node_outlasts_the_want_of_a_thread_to_watch_with(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, watcher: str
) -> None:
    errors = [RuntimeError("can't start new thread"), EOFError]
    monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock(side_effect=errors))
    monkeypatch.setattr(room, "ROOM_EVERY_S", 0)
    (waits := Waits()).cause = lambda: "memory"
    with pytest.raises(EOFError):  # at its second try
        if watcher == "room":
            asyncio.run(room.keep_watching(tmp_path))
        else:
            asyncio.run(process._publish(waits, tmp_path / "waiting"))
