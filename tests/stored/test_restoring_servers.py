"""All servers and members are restored from a backup, and go on as the runbook says."""

import asyncio
import shutil
import signal
from pathlib import Path

import pytest

from splitledger.config.folder import load_kit
from splitledger.errors import BadInputError
from splitledger.hospital import rewinding
from splitledger.hospital.keeping import records_of
from splitledger.hospital.store import REWOUND, STARTS
from splitledger.storage import files
from splitledger.system.concurrency import Waits
from tests.clusters import wait_until
from tests.stored import projects
from tests.stored.alliances import MEMBERS, SERVERS, Alliance
from tests.stored.folders import SITES, Asker, unpack

CORE = *SERVERS, *MEMBERS


def back_up(alliance: Alliance) -> None:
    alliance.stop(*CORE, how=signal.SIGTERM)
    for name in CORE:
        shutil.copytree(alliance.kit(name), alliance.home / "backup" / name)
    alliance.serve(*CORE)


def lose_and_restore(alliance: Alliance) -> None:
    alliance.stop(*CORE)
    for name in CORE:
        shutil.rmtree(alliance.kit(name))
        (alliance.home / "backup" / name).rename(alliance.kit(name))
    alliance.serve(*CORE)
    wait_until(lambda: alliance.shown("first"))


@pytest.mark.parametrize("is_pruned", [False, True], ids=["from the start", "from a snapshot"])
def test_hospitals_rewind_and_the_job_goes_on(tmp_path: Path, is_pruned: bool) -> None:
    projects.write_project(tmp_path)
    with Alliance(asker := Asker(tmp_path)) as alliance:
        alliance.provision(projects.job("epochs = 100000"))
        (mirror := tmp_path / "mirror").mkdir()
        for site in SITES if is_pruned else SITES[:1]:
            node_file = alliance.kit(site) / "config" / f"{site}.toml"
            node_file.write_text(f'mirror = "{mirror}"\n{node_file.read_text()}')
        alliance.serve()
        for site in SITES:
            alliance.until_more_saved(site, steps=40)
        asker.run("pause", "alliance")
        asker.run("snapshot", "alliance")
        if is_pruned:
            asker.run("prune", "alliance", "--snapshot", 0, "--yes")
        in_the_backup = [line for site in SITES for line in alliance.saved_at(site)]
        back_up(alliance)
        wait_until(lambda: not asker.run("resume", "alliance", statuses=(0, 1)).returncode)
        for site in SITES:
            alliance.until_more_saved(site, steps=40)
        asker.run("snapshot", "alliance")

        lose_and_restore(alliance)
        for site in SITES:
            wait_until(lambda site=site: "`splitledger rewind`" in alliance.said_by(site))
        alliance.until("first", "failed")
        for site in SITES:
            alliance.stop(site, how=signal.SIGTERM)
            history = alliance.kit(site) / "history"
            told = (history / f"{site}.jsonl").read_bytes()
            asker.run("rewind", f"machines/{site}", *(["--snapshot", 0] if is_pruned else []))
            assert [path.read_bytes() for path in history.glob("rewound-*/*.jsonl")] == [told]
            alliance.serve(site)
        asker.run("retry", "alliance", "first")
        wait_until(lambda: not asker.run("resume", "alliance", statuses=(0, 1)).returncode)
        for site in SITES:
            alliance.until_more_saved(site)
        asker.run("stop", "alliance")
        alliance.until("first", "finished")

        since = [line for site in SITES for line in alliance.saved_at(site)]
        alliance.assert_log_has("first", [*in_the_backup, *since])
        assert asker.verify("alliance") == 0
        for kit in (f"machines/{site}" for site in SITES):
            asker.run("verify", kit, "--history-lost", statuses=(3,))
            asker.run("egress", kit)
            assert asker.replay(kit)["status"] == (3 if is_pruned else 0)  # and never 1


def test_jobs_that_ran_after_the_backup_make_way_for_a_new_one(tmp_path: Path) -> None:
    projects.write_project(tmp_path)
    job = projects.job("[privacy]\nlabel_epsilon = 1")
    with Alliance(asker := Asker(tmp_path)) as alliance:
        alliance.provision(job)
        alliance.serve()
        alliance.until("first", "finished")
        back_up(alliance)
        wait_until(lambda: alliance.shown("first"))
        alliance.submit("ended", job)
        alliance.until("ended", "finished")
        alliance.submit("running", f"epochs = 100000\n{job}")
        alliance.until_more_saved(SITES[0], "running")

        lose_and_restore(alliance)
        wait_until(lambda: not alliance.shown("ended"))
        for name in "ended", "running":
            asker.run("submit", "alliance", f"{name}.toml", "--name", name)
        alliance.until("ended", "failed")
        alliance.until("running", "failed")
        for site in SITES:
            alliance.stop(site, how=signal.SIGTERM)
            asker.run("rewind", f"machines/{site}/jobs/running")
            alliance.serve(site)
        asker.run("retry", "alliance", "running")
        for site in SITES:
            alliance.until_more_saved(site, "running")
        asker.run("stop", "alliance/jobs/running")

        alliance.submit("next", f'{job}[start]\nrun = "first"')
        alliance.until("next", "finished")
        assert alliance.shown("next")["hospitals"] == [*SITES]
        assert asker.verify("alliance/jobs/next") == 0
        for site in SITES:
            assert asker.spent(f"machines/{site}") == {"effusion": 4, "mass": 4}
            assert alliance.saved_at(site, "ended")


@pytest.mark.parametrize("moves", range(5))
def test_a_rewind_that_is_cut_short_is_run_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, moves: int
) -> None:
    unpack("pruned", tmp_path)
    config = load_kit(tmp_path / "run" / "config" / f"{SITES[0]}.toml")
    state, told = Path(config.state), config.history_path.read_bytes()
    parts = [files.part_path(state, number).read_bytes() for number in (0, 1)]
    with pytest.raises(BadInputError, match="no checkpoint of snapshot 2"):
        asyncio.run(rewinding.rewind(config, 2))
    assert config.history_path.read_bytes() == told

    def rename(path: Path, target: Path) -> None:
        """It dies after so many moves out of the state folder."""
        if path.parent == state and len([*target.parent.iterdir()]) == moves:
            raise SystemExit
        path.replace(target)

    with monkeypatch.context() as dying, pytest.raises(SystemExit):
        dying.setattr(Path, "rename", rename)
        asyncio.run(rewinding.rewind(config, 0))
    asyncio.run(rewinding.rewind(config, 0))

    assert parts[1] in [path.read_bytes() for path in state.glob("rewound-*/snapshots/*")]
    assert not files.part_path(state, 1).exists() and not config.history_path.exists()
    asker = Asker(tmp_path)
    if moves == 4:  # one is enough, as a run takes long
        asker.run("run", "run/job.toml", "--dir", "run")
        assert [files.part_path(state, number).read_bytes() for number in (0, 1)] == parts


def test_a_rewind_keeps_the_starts_and_asks_the_mirror(tmp_path: Path) -> None:
    unpack("pruned", tmp_path)
    config = load_kit(tmp_path / "run" / "config" / f"{SITES[0]}.toml")
    part = (path := files.part_path(state := Path(config.state), 0)).read_bytes()

    async def play() -> None:
        async with records_of(config, Waits()) as records:
            starts = [(STARTS, key, stored) for _, key, stored in records.rows("snapshots")]
        shutil.rmtree(state)
        files.make_folder(state)
        async with records_of(config, Waits()) as records:
            await records.write(starts)
        await rewinding.rewind(config, 0)
        async with records_of(config, Waits()) as records:
            assert [row[2] for row in records.rows(REWOUND)] == [row[2] for row in starts[::-1]]

    asyncio.run(play())
    assert path.read_bytes() == part
