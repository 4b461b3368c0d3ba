"""One ledger serves all the jobs, on real processes."""

import contextlib
import shutil
from pathlib import Path

import psutil

from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served
from tests.installation.test_new_servers import ENDLESS, SITE, STUDIES, told, until_it_trains


def lose_the_ledger(kits: Served) -> None:
    kits.kill(*kits.job.members)
    for member in kits.job.members:
        shutil.rmtree(kits.kit(member) / "nodes")
    kits.serve(*kits.job.members)


def test_a_lost_ledger_is_recovered_during_a_later_job_and_between_jobs(tmp_path: Path) -> None:
    with Served(tmp_path, STUDIES, "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("long", *ENDLESS, approved_by=(SITE,))
        until_it_trains(kits, "long")
        assert "Nothing has changed" in splitledger("recover", kits.root).stdout

        lose_the_ledger(kits)
        said = splitledger("recover", kits.folder("long")).stdout
        assert said.startswith("The ledger is recovered. `splitledger jobs")  # and no job's count
        until_it_trains(kits, "long")
        kits.replace_disk("trunk-1")  # which must copy the queue from the other server
        until_it_trains(kits, "long")
        splitledger("stop", kits.folder("long"))
        assert kits.until("long", "finished")["saved_steps"] == told(kits, "long")

        lose_the_ledger(kits)
        assert "is recovered" in splitledger("recover", kits.root).stdout
        kits.submit("heir", STUDIES, OWN_NETWORK, '[start]\nrun = "long"', approved_by=(SITE,))
        kits.until("heir", "finished")
        wait_until(lambda: "waiting for" not in splitledger("jobs", kits.root).stdout)
        for name in "first", "long", "heir":
            splitledger("verify", kits.folder(name))
        splitledger("verify", kits.folder("long", SITE))


def test_jobs_of_different_hospitals_train_side_by_side_and_one_outlives_the_other(
    tmp_path: Path,
) -> None:
    def until_right_trains() -> None:
        kits.until_saved("right", kits.until("right", "running")["saved_steps"] + 20)

    with Served(tmp_path, "studies = [32, 32]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until_queue_answers()
        for name, site in zip(("left", "right"), kits.job.hospitals, strict=True):
            kits.submit(name, f"studies = {{ {site} = 64 }}", *ENDLESS[1:], approved_by=(site,))
        kits.submit("both", "studies = [32, 32]", OWN_NETWORK, approved_by=(*kits.job.hospitals,))
        until_right_trains()
        until_it_trains(kits, "left")
        wait_until(lambda: "takes 1/2 of its memory" in kits.said_by("trunk-0"))

        for server in kits.job.servers:
            (kits.folder("left", server) / "broken").touch()
            for child in psutil.Process(kits.processes[server].pid).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if "/jobs/left/" in " ".join(child.cmdline()):
                        child.kill()
        kits.until("left", "failed")
        until_right_trains()
        assert kits.shown("both")["state"] == "waiting"
        splitledger("stop", kits.folder("right"))
        kits.until("both", "finished")
        wait_until(lambda: "waiting for" not in splitledger("jobs", kits.root).stdout)
        assert kits.shown("left")["saved_steps"] >= told(kits, "left")
        kits.check("right", kits.job.hospitals[1])
