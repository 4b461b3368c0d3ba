"""The schedule `queue-N`: seven jobs on one enrolment of sites that have names of their own."""

import contextlib
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from splitledger.cluster import disks
from tests.independent.serving import Serving, StallError

# The policy of mercy answers for it. It lists the jobs' code, and allows a total epsilon of 4.
SITES = "charite", "mercy", "ost-2", "st-marys"
POLICY = "answer_automatically = true\nmax_label_epsilon = 2.0\nmax_total_label_epsilon = 4.0"
# It is the stand-in, and leaves a mark of when it was imported, and from where.
_NETWORK = """
import os, time
from splitledger.learning.stand_in import build
os.symlink(__file__, f"{imports}/offered-{{time.time_ns()}}")
"""
_REST_S = 25.0  # a node looks at its ended jobs 10 s after it has started the last one
_LAST = ("plain",)
_OWN = '[network]\nbuild = "marked:build"\npath = "code"\ncut = "sparse"'


class Due(NamedTuple):
    state: str
    approving: tuple[str, ...]
    staying: tuple[str, ...]


DUE = {  # what the commands below must come to
    "first": Due("finished", SITES, SITES),
    "idle": Due("failed", ("charite",), ("charite",)),
    "second": Due("finished", ("mercy", "st-marys"), ("mercy", "st-marys")),
    "endless": Due("failed", SITES, ("charite", "mercy", "ost-2")),
    "scrap": Due("finished", ("st-marys",), ("st-marys",)),
    "spoilt": Due("finished", ("charite", "ost-2"), ("charite", "ost-2")),
    "heir": Due("finished", ("charite", "ost-2", "st-marys"), ("charite", "ost-2", "st-marys")),
}


def _job(sites: tuple[str, ...], epochs: int, epsilon: float, *tables: str) -> str:
    studies = ", ".join(f"{site} = {150 + 25 * SITES.index(site)}" for site in sites)
    head = f"studies = {{ {studies} }}\nepochs = {epochs}\nbatch_size = 8\nlease_s = 10"
    return "\n".join([head, f"[privacy]\nlabel_epsilon = {epsilon}\n[data]\nheld_out = 8", *tables])


class ManyJobs(Serving):
    def write(self, name: str, job: str) -> str:
        (path := self.home / f"{name}.toml").write_text(job)
        return str(path)

    def submit(self, name: str, job: str, *approving: str) -> None:
        self.order("operator", "submit", self.write(name, job), "--name", name)
        for site in approving:
            self.order(site, "approve", name)

    def refuse(self, why: str, who: str, *words: str) -> None:
        """Until a server answers, a command can only say that none does."""
        self.until(lambda: self.say(who, *words, refusal=why)["status"] != 1, why, is_calm=True)

    def state(self, name: str) -> str | None:
        return self.shown.get(name, {}).get("state")

    def until_over(self, name: str) -> None:
        self.until(lambda: self.state(name) in ("finished", "failed"), f"the end of {name}")

    def until_saved(self, name: str, steps: int) -> None:
        self.until(lambda: self.saved(name) >= steps, f"{steps} steps of {name}")

    def sleep_through(self, name: str, *sites: str) -> None:
        """A server and a member are paused from one job until the next has saved some steps."""
        sleepers = [self.chance.choice(each) for each in (self.job.servers, self.job.members)]
        with self.away([*sleepers, *sites]):
            until_s = time.monotonic() + 150  # as the sleeper may hold the only replica left
            self.until(lambda: self.saved(name) > 5 or time.monotonic() > until_s, name, True)
            self.note("slept", job=name, saved=self.saved(name))

    def allow(self, job: str) -> None:
        self.until(lambda: job in self.shown, f"{job} to be shown")
        self.note("allowed", began=time.time())
        self.edit("mercy", '"stand-in"', f'"stand-in", "{self.shown[job]["code"]}"')

    @contextlib.contextmanager
    def spoiling(self, site: str, job: str) -> Iterator[None]:
        """A site that loses its disk meanwhile gets the true code again, and the job finishes."""
        source = self.kit(site) / "jobs" / job / "network/marked.py"
        self.until(source.exists, f"the code of {job}", is_calm=True)
        source.write_text(source.read_text().replace("offered", "spoilt"))
        yield
        self.note("spoilt", job=job, is_still=source.exists() and "spoilt" in source.read_text())
        for copy in source.parent, self.home / "old" / site / "jobs" / job / "network":
            shutil.rmtree(copy, ignore_errors=True)

    def copy_of_the_queue(self) -> dict[str, bytes]:
        self.order("operator", "jobs", "--json", manners=_LAST)
        return {path.name: path.read_bytes() for path in self.root.glob("jobs/.queue/*.record")}

    @contextlib.contextmanager
    def behind(self, old: dict[str, bytes]) -> Iterator[None]:
        """The operator has lost its queue, and the only server that answers has an old one."""
        server = self.forgetful[0]
        others = [name for name in self.job.nodes if name != server]
        with self.watching, self.away(others, is_dead=True):  # or it would be told the news
            with self.away([server], is_dead=True):
                self.note("disk", kind="rollback", node=server)
                for kit in self.kit(server), self.root:
                    disks.wipe(kit / "jobs/.queue")
                for name, notice in old.items():
                    (self.kit(server) / "jobs/.queue" / name).write_bytes(notice)
            self.until(lambda: self.say("operator", "jobs")["status"] == 0, server, True)
            yield

    def settle(self) -> None:
        """Every node gets the time to fetch or rebuild what it has lost of the ended jobs."""
        busy_s = time.monotonic()

        def is_at_rest() -> bool:
            """No server and no site has a process for any job."""
            nonlocal busy_s
            nodes = *self.job.servers, *SITES
            if self._back_s or any(self._family(name, False) for name in nodes):
                busy_s = time.monotonic()
            return time.monotonic() - busy_s > _REST_S

        self.order("operator", "cancel", "endless", manners=_LAST)
        self.until(is_at_rest, "the nodes to repair the jobs that have ended", is_calm=True)
        for who in "operator", *SITES:
            self.order(who, "jobs", "--json", manners=_LAST)
        for site in SITES:
            self.order(site, "spent", "--json", manners=_LAST)


def _play(kits: ManyJobs) -> None:
    charite, _, ost, st_marys = SITES
    kits.until_saved("first", 20)

    # Nobody answers `idle` for ost-2, which must hold up no later job. Its epsilon is too high.
    kits.submit("idle", _job(SITES, 1, 3), charite)
    kits.submit("second", second := _job(SITES, 3, 1, _OWN))
    kits.allow("second")
    kits.refuse(
        "only an operator", charite, "submit", kits.write("forged", second), "--name=forged"
    )
    changed = kits.write("changed", second.replace("epochs = 3", "epochs = 4"))
    kits.refuse("cannot be changed", "operator", "submit", changed, "--name=second")
    kits.refuse("Review it", st_marys, "approve", "second", "--code", "0" * 32)
    kits.order(st_marys, "approve", "second", "--code", kits.shown["second"]["code"])
    kits.order(charite, "decline", "second")
    kits.refuse("is final", charite, "approve", "second")
    kits.until(lambda: kits.shown["second"]["unanswered"] == [ost], "the policy's answer")
    kits.order("operator", "leave-out", "second")
    kits.refuse("is final", ost, "approve", "second")
    kits.until_saved("second", 10)

    # It runs until it is cancelled, and one of its sites withdraws.
    kits.submit("endless", _job(SITES, 1000, 1.5), charite, ost, st_marys)
    kits.until_saved("second", 100)
    kits.sleep_through("endless", ost)
    kits.until_saved("endless", 60)
    kits.order(st_marys, "decline", "endless")
    kits.order("operator", "cancel", "idle", manners=("alone",))
    kits.submit("scrap", _job((st_marys,), 1, 0.5), st_marys)

    # The code is changed at a site after it has approved, so the job fails, and is tried again.
    kits.submit("spoilt", _job((charite, ost), 1, 1, _OWN), charite, ost)
    before_heir = kits.copy_of_the_queue()
    kits.submit("heir", _job(SITES, 2, 2, _OWN, '[start]\nrun = "second"'), charite, ost, st_marys)
    kits.until_saved("endless", kits.saved("endless") + 30)
    with kits.spoiling(ost, "spoilt"):
        kits.order("operator", "cancel", "endless", manners=("killed", "twice", "struck"))
        kits.until_over("spoilt")
    kits.until_saved("heir", 30)
    if kits.state("spoilt") == "failed":
        kits.order("operator", "retry", "spoilt")
    with kits.behind(before_heir):
        kits.say("operator", "remove", "second", "--yes", refusal="Remove job heir first")
    kits.until(lambda: kits.say("operator", "jobs", "heir")["status"] == 0, "heir", is_calm=True)
    kits.refuse("Remove job heir first", "operator", "remove", "second", "--yes")
    kits.order("operator", "remove", "scrap", "--yes")
    kits.until_over("heir")
    kits.until(lambda: kits.state("spoilt") == "finished", "the end of spoilt")
    kits.settle()


def play(home: Path, root: Path, seed: int) -> str:
    (home / "code").mkdir()
    servers = f"trunk_servers = {3 + seed % 2}"
    with ManyJobs(home, seed, servers, _job(SITES, 2, 1)) as kits:
        kits.provision("--trial")
        (imports := home / "imports").mkdir()
        (home / "code/marked.py").write_text(_NETWORK.format(imports=imports))
        node_file = kits.kit("mercy") / "config/mercy.toml"
        settings = re.sub("answer_automatically.*\n", "", node_file.read_text())
        node_file.write_text(settings.replace("[policy]", f"[policy]\n{POLICY}"))
        keys = {path: path.read_bytes() for path in home.glob("machines/**/*.pem")}
        kits.begin()
        ending = "finished"
        try:
            _play(kits)
        except StallError as error:
            ending = f"waits: for {error}"
        kits.close()
        now = {path: path.read_bytes() for path in home.glob("machines/**/*.pem")}
        kits.note("keys", changed=sorted(str(path) for path, _ in now.items() ^ keys.items()))
        for mark in imports.iterdir():
            kind, at_ns = mark.name.split("-")
            where = (
                mark.readlink().relative_to(home).parts if home in mark.readlink().parents else ()
            )
            kits.note("import", kind=kind, at=int(at_ns) / 1e9, where=where)
        for log in home.glob("machines/**/etcd-*/member/wal/*"):  # large, and no check reads them
            log.write_bytes(b"")
        kits.gather().root.rename(root)
    for folder in "machines", "old":
        shutil.rmtree(home / folder, ignore_errors=True)
    return ending
