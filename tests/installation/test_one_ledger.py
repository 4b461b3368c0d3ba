"""One ledger serves all the jobs, on real processes."""

import shutil
from pathlib import Path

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
        assert "is recovered" in splitledger("recover", kits.folder("long")).stdout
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
            kits.check(name, SITE)
