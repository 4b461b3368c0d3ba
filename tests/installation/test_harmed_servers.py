"""Real servers mend a stored blanked log, and every file that is harmed while they run.

Single guards are tested in `tests/trunk/test_forked_logs.py` and
`tests/contracts/test_harmed_files.py`.
"""

import asyncio
import contextlib
import itertools
import json
import re
import shutil
from pathlib import Path

import pytest

from splitledger.audit.log import longest_copy
from splitledger.config.folder import RunFolder
from splitledger.protocol.entries import NO_OP
from splitledger.storage.ownership import own_records, server_of, written_in
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.log.archive import Archive
from tests.clusters import splitledger, wait_until
from tests.contracts.test_harmed_files import HARMS, SCRAPS
from tests.installation.served import OWN_NETWORK, Served
from tests.stored.alliances import SERVERS, serving
from tests.stored.folders import Asker, unpack

pytestmark = pytest.mark.drill

SITE = "hospital-0"


@contextlib.contextmanager
def running_a_later_job(home: Path, studies: int):
    with Served(home, "studies = [32]", "trunk_servers = 3", OWN_NETWORK) as served:
        served.serve()
        lines = f"studies = [{studies}]", "trunk_servers = 3", OWN_NETWORK
        wait_until(lambda: served.shown("first"))
        served.submit("later", *lines, approved_by=(SITE,))
        served.until_saved("later", 10)
        yield served


def log_in(folder: RunFolder) -> list[bytes]:
    return [row.entry for row in longest_copy(folder, folder.lone_node().run)]


async def blank(folder: RunFolder) -> None:
    """Leaves what release 0.3.0 stored after the server's disk had been emptied under it."""
    length, run, state = len(log_in(folder)), folder.lone_node().run, Path(folder.lone_node().state)
    for path in written_in(state):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    async with own_records(state, server_of(run), Waits()) as records:
        (archive := Archive(folder.job(), run, records)).extend([NO_OP] * length)
        await race(archive.keep_writing(), archive.until_durable(length))


def passes(*words: object) -> bool:
    return splitledger(*words, status=None).returncode == 0


def is_whole(served: Served) -> bool:
    said = splitledger("status", served.folder("later"), "--json", status=None).stdout
    statuses = json.loads(said or "{}").values()
    return bool(statuses) and all(each and each["ready"] and each["whole"] for each in statuses)


@pytest.mark.parametrize("blanked", [["trunk-0"], ["trunk-1", "trunk-2"]], ids=len)
def test_a_stored_blanked_log_is_mended(tmp_path: Path, blanked: list[str]) -> None:
    def folder(server: str, job: str) -> RunFolder:
        return RunFolder(tmp_path / "machines" / server).later_job(job)

    def is_mended(job: str) -> bool:
        return all(log_in(folder(each, job))[: len(true[job])] == true[job] for each in SERVERS)

    unpack("kits", tmp_path, "0.3.0")
    jobs = "second", "unfinished"
    true = {job: min((log_in(folder(each, job)) for each in SERVERS), key=len) for job in jobs}
    for server, job in itertools.product(blanked, jobs):
        asyncio.run(blank(folder(server, job)))
    with serving(Asker(tmp_path)) as alliance:
        wait_until(lambda: all(map(is_mended, jobs)))
        alliance.until("unfinished", "finished")
        wait_until(lambda: all(passes("verify", tmp_path / "alliance/jobs" / job) for job in jobs))


@pytest.mark.parametrize("harm", HARMS)
def test_every_kind_of_file_that_is_harmed_under_a_server_is_mended(tmp_path, harm: str) -> None:
    """The other servers then lose their disks in turn, so a false word of `status` loses data."""
    with running_a_later_job(tmp_path, 400_000) as served:
        folder, out = served.folder("later"), tmp_path / "trunk.safetensors"
        splitledger("pause", folder)
        splitledger("snapshot", folder)
        wait_until(lambda: is_whole(served))
        splitledger("export", folder, "--out", out)
        trunk, state = out.read_bytes(), served.folder("later", "trunk-0") / "nodes" / "trunk-0"
        files = [*state.rglob("*"), *(served.kit("trunk-0") / "jobs" / ".queue").glob("*.record")]
        kept = sorted(path for path in files if path.is_file() and path.name not in SCRAPS)
        kinds = {re.sub(r"[0-9a-f]{8,}|\d+", "", path.name): path for path in reversed(kept)}
        for path in kinds.values():
            with contextlib.suppress(FileNotFoundError):  # a gradient has since been added up
                sound = path.read_bytes()
                HARMS[harm](path)
                wait_until(lambda: is_whole(served))
                if not path.name.startswith(("records", "gradient")):
                    wait_until(lambda: path.exists() and path.read_bytes() == sound)  # noqa: B023
        for server in "trunk-1", "trunk-2":
            served.replace_disk(server)
            wait_until(lambda: is_whole(served))
        out.unlink()
        splitledger("export", folder, "--out", out)
        assert out.read_bytes() == trunk and passes("verify", folder)


def test_a_later_server_brings_no_generation_into_a_restored_alliance(tmp_path: Path) -> None:
    def generations() -> set[int]:
        said = splitledger("status", served.root, "--json", status=None).stdout
        ready = (each for each in json.loads(said or "{}").values() if each and each["ready"])
        return {len(each["generation"]["ends"]) for each in ready}

    with Served(tmp_path, "studies = [400000]", "trunk_servers = 2", OWN_NETWORK) as served:
        core = [*served.job.servers, *(members := served.job.members)]
        served.serve(*core)
        wait_until(generations)
        served.kill(*core)
        for name in core:
            shutil.copytree(served.kit(name), tmp_path / "backup" / name)
        served.serve(*core)
        served.enrol_servers("trunk-2")
        wait_until(lambda: passes("add-server", served.root, "trunk-2"))
        wait_until(lambda: all(any(served.kit(m).glob("credentials/*/reached-*")) for m in members))
        for name in members:
            served.kill(name)
            shutil.rmtree(served.kit(name) / "nodes")
        served.serve(*members)
        wait_until(lambda: passes("recover", served.root) and generations() == {1})

        served.kill(*core)
        for name in core:
            shutil.rmtree(served.kit(name))
            shutil.copytree(tmp_path / "backup" / name, served.kit(name))
        served.serve(*core, SITE)
        wait_until(lambda: passes("add-server", served.root, "trunk-2"))
        served.until_saved("first", 300)
        assert generations() == {0}
        assert not any(served.credentials(name).generation.exists() for name in core)
