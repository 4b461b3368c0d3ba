"""A kit's checks say what they could not check, and exit with neither 0 nor 1 for that."""

import json
import shutil
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from splitledger.audit.replay.command import replay
from splitledger.audit.sources.servers import TrunkServers
from splitledger.config.folder import RunFolder
from tests.alliance.kits import Kits
from tests.clusters import consent_to_pruning, signal_group, splitledger, wait_until

SITE, OTHER = "hospital-0", "hospital-1"
LIGHT = ("trunk_servers = 2", "batch_size = 2", "[training]", "round_steps = 1")


@pytest.fixture
def kits(tmp_path: Path) -> Iterator[Kits]:
    """Of a run that has finished, with several checkpoints of the trunk."""
    tables = "[data]", "held_out = 8", "[disks]", "prune_unmirrored = true"
    with Kits(tmp_path, "studies = [80, 80]", *LIGHT, *tables) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0, 0]
        wait_until(lambda: all(each and each["settled"] for each in kits.status().values()))
        yield kits


def prune(kits: Kits) -> None:
    splitledger("prune", kits.root, "--snapshot", 0, "--yes")
    wait_until(lambda: not any(kits.home.glob("machines/*/nodes/*/blobs/sum.1.*")))


def test_an_empty_disk_or_a_silent_server_is_not_taken_for_a_sound_one(kits: Kits) -> None:
    for folder in ("nodes", "history"):
        shutil.rmtree(kits.kit(SITE) / folder)
    for command in ("verify", "replay"):
        assert "0.safetensors" in splitledger(command, kits.kit(SITE), status=1).stdout

    kits.processes["trunk-1"].kill()
    said = splitledger("verify", kits.root, status=3).stdout
    assert "not checked: trunk-1, which did not answer" in said and "holds" not in said
    kits.processes["trunk-0"].kill()
    assert "NOT CHECKED" in splitledger("verify", kits.kit(OTHER), status=3).stderr


def test_pruned_steps_are_identical_only_if_an_earlier_replay_has_computed_them(kits: Kits) -> None:
    splitledger("replay", kits.kit(OTHER))
    prune(kits)
    for kit in (kits.kit(SITE), kits.root):
        done = splitledger("replay", kit, "--json", status=3)
        assert "not checked: the first" in done.stderr and "identical" not in done.stderr
        assert [each["replayed"] for each in json.loads(done.stdout).values()] == [None]
        assert not RunFolder(kit).replayed.exists()
    assert "has recomputed the first 40 steps" in splitledger("replay", kits.kit(OTHER)).stdout

    kept = RunFolder(kits.kit(OTHER)).replayed
    kept.write_bytes(kept.read_bytes() + b"\0")
    assert "identical" not in splitledger("replay", kits.kit(OTHER), status=3).stdout


def test_prune_says_beforehand_that_it_gives_up_the_replay_of_those_steps(kits: Kits) -> None:
    said = splitledger("prune", kits.root).stdout
    assert "Replay from kits would begin at the snapshot, and could not check the weights" in said
    assert "Nothing has changed" in said
    prune(kits)
    said = splitledger("replay", kits.kit(SITE), status=3).stdout
    assert "not checked: the first 40 steps, because history is pruned" in said


def test_the_operators_job_file_cannot_consent_to_pruning_for_a_hospital(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [80, 80]", *LIGHT, "[data]", "held_out = 8") as kits:
        kits.provision("--trial")
        consent_to_pruning(kits.kit(OTHER))
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0, 0]
        consent_to_pruning(kits.root)
        said = splitledger("prune", kits.root, "--yes", status=1).stderr
        assert f"destroy their models: {SITE}. " in said
        assert not any(each["pruned"] for each in kits.status().values())

        consent_to_pruning(kits.kit(SITE))
        splitledger("start", kits.kit(SITE))
        prune(kits)


def test_a_replay_that_pruning_overtakes_begins_later(kits: Kits, monkeypatch) -> None:
    read_log = TrunkServers.read_log

    def and_then_prune(servers: TrunkServers, findings):
        log = read_log(servers, findings)
        prune(kits)
        return log

    monkeypatch.setattr(TrunkServers, "read_log", and_then_prune)
    result = replay(RunFolder(kits.root), 2, lambda done, total: None)
    assert not result.differences
    assert "because history is pruned" in result.unchecked[0]


def test_a_retired_hospital_replays_its_kit(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [8000, 8000]", *LIGHT) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers, SITE)
        kits.until_more_saved(SITE)
        splitledger("retire", kits.root, SITE)
        kits.processes[SITE].wait(120)
        assert "identical" in splitledger("replay", kits.kit(SITE)).stdout


def test_a_log_that_may_be_stale_is_not_taken_for_the_whole(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [8000]", *LIGHT) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved(SITE)
        splitledger("snapshot", kits.root)
        splitledger("pause", kits.root)
        for name in "trunk-0", SITE, *kits.job.members:
            kits.processes[name].kill()
        wait_until(lambda: "ledger" in kits.waiting("trunk-1"))
        export = "export", kits.root, "--out", tmp_path / "trunk.safetensors"
        wait_until(lambda: "trunk-0" in splitledger("log", kits.root).stderr)
        assert "later steps" in splitledger("replay", kits.root, status=3).stdout
        assert "--snapshot 0" in splitledger(*export, status=1).stderr
        splitledger(*export, "--snapshot", 0)
        assert "later or better snapshot" in splitledger("evaluate", kits.root, status=1).stderr


def test_a_hospitals_replay_says_that_it_waits_for_the_servers(kits: Kits, monkeypatch, caplog):
    def pause_the_servers(done: int, total: int) -> None:
        if done == 1:
            signal_the_servers(signal.SIGSTOP)
            caplog.clear()
            is_paused.set()

    def signal_the_servers(number: signal.Signals) -> None:
        for name in kits.job.servers:
            signal_group(kits.processes[name].pid, number)

    def wake_them_once_it_has_spoken() -> None:
        try:
            wait_until(lambda: is_paused.is_set() and "waits for a trunk server" in caplog.text)
        finally:
            signal_the_servers(signal.SIGCONT)

    monkeypatch.setattr("splitledger.audit.replay.command._NOTICE_S", 1.0)
    is_paused = threading.Event()
    with ThreadPoolExecutor() as threads:
        spoken = threads.submit(wake_them_once_it_has_spoken)
        assert not replay(RunFolder(kits.kit(SITE)), 2, pause_the_servers).differences
        spoken.result()
