"""An alliance of real processes is upgraded in the middle of a job, as the runbook says."""

import itertools
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import splitledger
from splitledger.protocol.release import NUMBERS, RELEASE, VERSION
from splitledger.protocol.sightings import named
from splitledger.storage.files import is_in_use
from tests.clusters import wait_until
from tests.repository import ROOT
from tests.stored import projects
from tests.stored.alliances import MEMBERS, NODES, SERVERS, Alliance
from tests.stored.folders import SITES, Asker
from tests.stored.releases import COMMITS, EARLIER, install, program_in

RETIRE_AFTER_S = 10
ENDLESS = "epochs = 100000"


@pytest.fixture
def earlier(tmp_path: Path, release: str) -> list[str]:
    known = subprocess.run(["git", "-C", ROOT, "cat-file", "-e", COMMITS[release]])
    if known.returncode:
        pytest.skip(f"this checkout lacks the history from which release {release} is built")
    return program_in(install(COMMITS[release], tmp_path / release))


@pytest.mark.parametrize("release", EARLIER)
def test_an_alliance_goes_from_an_earlier_release_to_this_one(
    tmp_path: Path, earlier: list[str]
) -> None:
    projects.write_project(home := tmp_path / "project")
    new, (late, prompt) = Asker(home), SITES
    private = "[privacy]\nlabel_epsilon = 2"
    job = projects.job(ENDLESS, f"retire_after_s = {RETIRE_AFTER_S}", private)
    with Alliance(Asker(home, earlier)) as alliance:
        alliance.provision(job)
        alliance.serve()
        for site in SITES:
            alliance.until_more_saved(site)
        kept = [*home.rglob("credentials/*/*.pem"), *home.rglob("credentials/*/secret")]
        credentials = {path: path.read_bytes() for path in kept}

        alliance.stop(*SERVERS, *MEMBERS, prompt, how=signal.SIGTERM)  # and `late` runs on
        told = [line for site in SITES for line in alliance.saved_at(site)]
        alliance.asker = new
        alliance.serve(*SERVERS, *MEMBERS, prompt)
        for name in MEMBERS[0], SERVERS[0], prompt:  # each dies once it has opened its old folder
            wait_until(lambda name=name: is_in_use(alliance.kit(name) / "nodes" / name))
            alliance.stop(name)
            alliance.serve(name)
        alliance.until_more_saved(prompt)

        def assert_late_site_is_told_and_kept() -> None:
            wait_until(lambda: f"runs {RELEASE}, but this node runs" in alliance.said_by(late))
            wait_until(lambda: f"with the servers' release: {late}" in alliance.status())
            time.sleep(2 * RETIRE_AFTER_S)
            alliance.until_more_saved(prompt)
            assert "retired" not in alliance.status()

        def restart_late_site(program: list[str], until: str) -> None:
            """The run is paused meanwhile, as a start may outlast so short a `retire_after_s`."""
            new.run("pause", "alliance")
            alliance.stop(late, how=signal.SIGTERM)
            (home / f"{late}.log").unlink()
            alliance.serve(late, program=program)
            wait_until(lambda: until in alliance.said_by(late))
            new.run("resume", "alliance")

        assert_late_site_is_told_and_kept()
        restart_late_site(earlier, "this node runs")  # which now asks only about the queue
        assert_late_site_is_told_and_kept()
        restart_late_site([*new.program], "paused")
        alliance.until_more_saved(late)
        wait_until(lambda: f"{named(NUMBERS)}: every node" in alliance.status())

        new.run("stop", "alliance")
        alliance.until("first", "finished")
        alliance.assert_log_has("first", told)
        for folder in "alliance", f"machines/{late}", f"machines/{prompt}":
            assert new.verify(folder) == new.replay(folder)["status"] == 0
        assert new.spent(f"machines/{late}") == {"effusion": 2, "mass": 2}
        assert {path: path.read_bytes() for path in kept} == credentials


def next_patch_release(folder: Path) -> tuple[list[str], str]:
    """Returns the command of a copy of this package with a higher number, and that one's name."""
    package = shutil.copytree(Path(splitledger.__file__).parent, folder / "splitledger")
    numbers, release = (*NUMBERS[:2], NUMBERS[2] + 1), package / "protocol" / "release.py"
    release.write_text(release.read_text().replace(VERSION, ".".join(map(str, numbers))))
    return program_in(folder), named(numbers)


@pytest.mark.drill
@pytest.mark.timeout(1800)
def test_every_node_is_upgraded_in_turn_while_the_others_train(tmp_path: Path) -> None:
    projects.write_project(home := tmp_path / "project")
    program, release = next_patch_release(tmp_path / "next")
    turns: dict[str, tuple[float, float]] = {}
    down_s: dict[str, float] = {}  # a moment at which each node was not running

    def is_back(name: str) -> bool:
        """Asks what the runbook has the operator wait for."""
        lines = dict(line.partition(": ")[::2] for line in alliance.status().splitlines())
        running = lines.get(release, "").split(", ")
        is_well = all(lines.get(member) in ("leader", "follower") for member in MEMBERS)
        is_well &= all(lines.get(server, "").startswith("ready") for server in SERVERS)
        return is_well and "the job is whole" in lines and bool({name, "every node"} & {*running})

    with Alliance(asker := Asker(home)) as alliance:
        alliance.provision(projects.job(ENDLESS))
        alliance.serve()
        for site in SITES:
            alliance.until_more_saved(site)
        began_s = time.time()
        for name in NODES:
            stopped_s = time.time()
            alliance.stop(name, how=signal.SIGTERM)
            down_s[name] = time.time()
            alliance.serve(name, program=program)
            wait_until(lambda name=name: is_back(name))
            for site in SITES:
                alliance.until_more_saved(site)
            turns[name] = stopped_s, time.time()
        ended_s = time.time()
        asker.run("stop", "alliance")
        alliance.until("first", "finished")

        gaps_s = dict.fromkeys(NODES, 0.0)  # the longest in each node's turn
        for site, (name, (since_s, until_s)) in itertools.product(SITES, turns.items()):
            times = [line["time"] for line in alliance.saved_at(site)]
            for before_s, after_s in itertools.pairwise(times):
                # Of the gap with its own restart, what came before it was told to stop counts.
                end_s = turns[site][0] if before_s < down_s[site] < after_s else after_s
                if before_s < until_s and end_s > since_s:
                    gaps_s[name] = max(gaps_s[name], round(end_s - before_s, 2))
        told = [line for site in SITES for line in alliance.saved_at(site)]
        print(f"{len(told)} steps, {ended_s - began_s:.0f} s of upgrades:", json.dumps(gaps_s))
        alliance.assert_log_has("first", told)
        for folder in "alliance", *(f"machines/{site}" for site in SITES):
            assert asker.verify(folder) == asker.replay(folder)["status"] == 0
        assert max(gaps_s.values()) <= 5, gaps_s
