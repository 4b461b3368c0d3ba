"""An alliance of real processes switches to a release with the next wire, by one order."""

import contextlib
import itertools
import json
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil
import pytest

from splitledger.jobs.switching.programs import FOLDER_VARIABLE
from tests.clusters import SPLITLEDGER, wait_until
from tests.operating.next_release import NEXT, install, spoil
from tests.stored import projects
from tests.stored.alliances import MEMBERS, NODES, SERVERS, Alliance
from tests.stored.folders import SITES, Asker

PROMPT, LATE = SITES
ORDER = "upgrade", "alliance", "--to", NEXT.version


class Sites(Alliance):
    """Each machine has its own folder of later releases. All start this release, as a unit does."""

    def __init__(self, home: Path, *job_lines: str) -> None:
        projects.write_project(home)
        super().__init__(Asker(home))
        self.next = install(home / "next")
        self.provision(projects.job(*job_lines))
        self.asker = self.at("operator")

    def at(self, name: str) -> Asker:
        variable = f"{FOLDER_VARIABLE}={self.home / 'releases' / name}"
        return Asker(self.home, ["env", variable, *SPLITLEDGER])

    def start(self, *names: str) -> None:
        for name in names:
            self.serve(name, program=self.at(name).program)

    def program_at(self, name: str) -> Path:
        return self.home / "releases" / name / NEXT.version

    def install(self, *names: str, program: Path | None = None) -> None:
        for place in map(self.program_at, names):
            place.parent.mkdir(parents=True, exist_ok=True)
            place.symlink_to(program or self.next)

    def until_ready(self, *names: str) -> None:
        wait_until(lambda: all(" is ready, with " in self.said_by(name) for name in names))

        def are_known() -> bool:
            nodes = json.loads(self.asker.run("upgrade", "alliance", "--json").stdout)["nodes"]
            return {name for name, its in nodes.items() if its["ready_for"]} >= {*names}

        wait_until(are_known)

    @contextlib.contextmanager
    def held(self, *names: str) -> Iterator[None]:
        """These nodes stand still, however long the block takes."""
        nodes = [psutil.Process(self.processes[name].pid) for name in names]
        family = [each for node in nodes for each in (node, *node.children(recursive=True))]

        def signal_all(how: Callable[[psutil.Process], None]) -> None:
            for each in family:
                with contextlib.suppress(psutil.NoSuchProcess):
                    how(each)

        signal_all(psutil.Process.suspend)
        try:
            yield
        finally:
            signal_all(psutil.Process.resume)

    def has_switched(self, name: str) -> bool:
        """Under the process ID that its service manager knows."""
        command = psutil.Process(self.processes[name].pid).cmdline()
        return command[:1] == [str(self.program_at(name) / "bin" / "python")]

    def until_switched(self, *names: str) -> None:
        wait_until(lambda: all(map(self.has_switched, names)))

    def saved_steps(self) -> int:
        """As the servers count them, once one answers."""
        counts = []

        def is_shown() -> bool:
            counts.extend(re.findall(r"^run \w+: saved (\d+) of", self.status(), re.MULTILINE))
            return bool(counts)

        wait_until(is_shown)
        return int(counts[0])

    def until_snapshot_after(self, steps: int, awaited: str) -> int:
        """Returns the number of the first such snapshot, once it waits only for that site."""
        line, numbers = rf"snapshot (\d+), at step (\d+): pending, waiting for {awaited}\n", []

        def is_shown() -> bool:
            numbers.extend(int(n) for n, at in re.findall(line, self.status()) if int(at) > steps)
            return bool(numbers)

        wait_until(is_shown)
        return numbers[0]

    def stop_and_check(self) -> None:
        self.asker.run("stop", "alliance")
        self.until("first", "finished")
        self.assert_log_has("first", [line for site in SITES for line in self.saved_at(site)])
        for name, folder in ("operator", "alliance"), *((s, f"machines/{s}") for s in SITES):
            assert self.at(name).verify(folder) == self.at(name).replay(folder)["status"] == 0


@pytest.mark.timeout(1500)
def test_one_order_switches_the_nodes_that_are_ready_and_the_others_follow(tmp_path: Path) -> None:
    with Sites(tmp_path / "project", "epochs = 40") as sites:
        operator, down = sites.asker, (SERVERS[2], MEMBERS[3])
        sites.start(*(name for name in NODES if name not in SITES))
        wait_until(lambda: operator.run("pause", "alliance", statuses=(0, 1)).returncode == 0)
        sites.start(*SITES)
        wait_until(lambda: all("paused" in sites.said_by(site) for site in SITES))
        # A site trains only until its first save, or it could finish during a command or a wait.
        with sites.held(PROMPT):
            with sites.held(LATE):
                operator.run("resume", "alliance")
            wait_until(lambda: sites.saved_at(LATE))
        with sites.held(LATE):
            wait_until(lambda: sites.saved_at(PROMPT))
            with sites.held(PROMPT):
                operator.run("pause", "alliance")

        sites.install("operator", *(name for name in NODES if name not in (LATE, SERVERS[2])))
        spoil(other := install(tmp_path / "other"), "learning/terms.py", "_STUDIES += 1")
        sites.install(LATE, program=other)
        sites.until_ready(*MEMBERS, *SERVERS[:2], PROMPT)
        wait_until(lambda: "would compute other bits" in sites.said_by(LATE))
        shown = operator.run("upgrade", "alliance").stdout
        assert f"not ready for {NEXT.version}: {LATE}, {SERVERS[2]}\n" in shown
        assert f"could not switch: {SERVERS[2]}" in operator.run(*ORDER, statuses=(1,)).stderr
        assert not [*sites.home.rglob("switch*-[ot]*")]

        sites.stop(*down)
        wait_until(lambda: "To switch, run" in operator.run("upgrade", "alliance").stdout)
        assert "is ordered" in operator.run(*ORDER).stdout
        assert "had already been ordered" in operator.run(*ORDER).stdout
        sites.until_switched(*(name for name in sites.processes if name != LATE))
        sites.install(SERVERS[2])
        sites.start(*down)
        sites.until_switched(*down)
        sites.stop(PROMPT, SERVERS[0], MEMBERS[0])
        sites.start(PROMPT, SERVERS[0], MEMBERS[0])
        sites.until_switched(PROMPT, SERVERS[0], MEMBERS[0])
        assert sites.said_by(PROMPT).count("as ordered") == 1  # so its restart needed no server

        # If both sites have seemed late for some seconds, the switch has a snapshot too.
        paused_steps = sites.saved_steps()
        wait_until(lambda: operator.run("resume", "alliance", statuses=(0, 1)).returncode == 0)
        number = sites.until_snapshot_after(paused_steps, awaited=LATE)
        assert number <= 1
        assert re.search(rf"{PROMPT}: saved (\d+) of \1 steps", sites.status())
        assert not sites.has_switched(LATE)
        shown = operator.run("upgrade", "alliance").stdout
        assert f"with the servers' release: {LATE}\n" in shown and "has been ordered" in shown
        assert "the operator has ordered" in sites.said_by(LATE)
        own = "export", f"machines/{PROMPT}", "--trunk", "trunk.safetensors", "--out", "own.pt2"
        for_the_site = "--snapshot", number, "--hospital", PROMPT, "--out", "trunk.safetensors"
        operator.run("export", "alliance", *for_the_site)
        assert f"`--snapshot {number}`" in sites.at(PROMPT).run(*own, statuses=(1,)).stderr
        sites.at(PROMPT).run(*own, "--snapshot", number)
        predict = "predict", f"machines/{PROMPT}", "new", "--snapshot", number
        early = sites.at(PROMPT).run(*predict).stdout

        sites.program_at(LATE).unlink()
        sites.install(LATE)
        sites.until_switched(LATE)
        sites.until_more_saved(LATE)
        sites.stop_and_check()
        assert "effusion" in early and sites.at(PROMPT).run(*predict).stdout == early


@pytest.mark.drill
@pytest.mark.timeout(1800)
def test_a_switch_in_the_middle_of_training_takes_under_a_minute(tmp_path: Path) -> None:
    with Sites(tmp_path / "project", "epochs = 100000") as sites:
        sites.install("operator", *NODES)
        sites.start(*NODES)
        sites.until_ready(*NODES)
        for site in SITES:
            sites.until_more_saved(site, steps=100)
        ordered_s = time.time()
        sites.asker.run(*ORDER)
        sites.until_switched(*NODES)
        gaps_s = {}
        for site in SITES:
            sites.until_more_saved(site, steps=50)
            pairs = itertools.pairwise(line["time"] for line in sites.saved_at(site))
            gaps_s[site] = round(max(end - start for start, end in pairs if end > ordered_s), 1)
        print("The longest gaps, in seconds:", json.dumps(gaps_s))
        sites.stop_and_check()
        assert max(gaps_s.values()) < 60, gaps_s
