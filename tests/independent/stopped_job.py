"""The schedule `stopped-job`: every ledger member gets a new disk while a job is failed.

The job fails in a blackout that also costs one trunk server its disk, so that its last entries may
be in the ledger alone. It must then finish after `retry`, without `recover`.
"""

import shutil
import time
from pathlib import Path

from splitledger.cluster import disks
from tests.independent.serving import Serving, StallError

_SITES = "charite", "mercy"
_NETWORK = """
import os
from splitledger.learning.stand_in import build
if os.path.exists("{broken}"):
    raise ImportError("a library is missing")
"""
_OWN = '[network]\nbuild = "fragile:build"\npath = "code"\ncut = "sparse"'
_REPAIR_S = 15.0  # for a member with a new disk to catch up


def _job(epochs: int, *tables: str) -> str:
    head = f"studies = {{ charite = 150, mercy = 175 }}\nepochs = {epochs}\nbatch_size = 8"
    return "\n".join([head, "lease_s = 10\n[data]\nheld_out = 8", *tables])


def _play(kits: Serving, broken: Path) -> None:
    def until(job: str, state: str) -> None:
        kits.until(lambda: kits.shown.get(job, {}).get("state") == state, f"{job} {state}", True)

    def submit(name: str, job: str) -> None:
        (path := kits.home / f"{name}.toml").write_text(job)
        kits.order("operator", "submit", str(path), "--name", name, manners=("plain",))
        for site in _SITES:
            kits.order(site, "approve", name, manners=("plain",))

    def is_repaired() -> bool:
        done = kits.say("operator", "jobs")
        return done["status"] == 0 and "repair" not in done["out"]

    def empty(name: str) -> None:
        """A server's or a member's."""
        kits.note("disk", kind="wipe", node=name)
        for folder in "nodes", "jobs":
            disks.wipe(kits.kit(name) / folder)

    until("first", "finished")
    submit("stopped", _job(6, _OWN))
    kits.until(lambda: kits.saved("stopped") >= 100, "100 steps", is_calm=True)
    with kits.away(list(kits.job.nodes), is_dead=True):
        broken.touch()
        empty(kits.forgetful[0])
    until("stopped", "failed")
    submit("next", _job(1))
    until("next", "finished")
    for member in kits.job.members:
        kits.until(is_repaired, "the repair", is_calm=True)
        with kits.away([member], is_dead=True):
            empty(member)
        time.sleep(_REPAIR_S)
    broken.unlink()
    kits.order("operator", "retry", "stopped", manners=("plain",))
    until("stopped", "finished")
    time.sleep(_REPAIR_S)


def play(home: Path, root: Path) -> str:
    (home / "code").mkdir()
    (home / "code/fragile.py").write_text(_NETWORK.format(broken=home / "broken"))
    with Serving(home, 1, "trunk_servers = 3", _job(1)) as kits:
        kits.provision("--trial")
        kits.begin()
        ending = "finished"
        try:
            _play(kits, home / "broken")
        except StallError as error:
            ending = f"waits: for {error}"
        kits.close()
        kits.gather().root.rename(root)
    shutil.rmtree(home / "machines", ignore_errors=True)
    return ending
