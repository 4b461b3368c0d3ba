"""`run` starts no node once it has finished, so an error names the command that mends a part."""

import asyncio
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from splitledger.audit.log import read_facts
from splitledger.audit.snapshots import load_part
from splitledger.config.folder import RunFolder
from splitledger.errors import FatalError
from splitledger.protocol.entries import TRUNK
from splitledger.results.model import open_model
from splitledger.storage.files import part_path

SITE = "hospital-1"


def test_the_command_that_the_error_names_mends_a_hospitals_part(folder: RunFolder) -> None:
    async def load_model() -> None:
        async with open_model(folder, folder.node(SITE), None, from_disks=True):
            pass

    log = read_facts(folder)
    final = len(log.state.snapshots) - 1
    part_path(folder.state(SITE), final).write_bytes(b"damaged")
    with pytest.raises(FatalError, match="`splitledger hospital ") as of_the_model:
        asyncio.run(load_model())
    with pytest.raises(FatalError) as of_the_part:
        load_part(folder, log, final, SITE)
    assert str(of_the_part.value) == str(of_the_model.value)
    [arguments] = re.findall("`splitledger (hospital .*?)`", str(of_the_part.value))
    command = Path(sys.executable).with_name("splitledger")
    subprocess.run([command, *shlex.split(arguments)], check=True, timeout=300)
    asyncio.run(load_model())


def test_the_error_names_a_command_for_the_trunks_part_too(folder: RunFolder) -> None:
    log = read_facts(folder)
    for server in log.holders:
        part_path(folder.state(server), 0).unlink()
    with pytest.raises(FatalError, match=f"`splitledger trunk {folder.node_file('trunk-0')}`"):
        load_part(folder, log, 0, TRUNK)
