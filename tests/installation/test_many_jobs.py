"""One enrolment and many jobs, on real processes."""

import json
import shutil
from pathlib import Path

import pytest

from splitledger.config.folder import RunFolder
from splitledger.config.job import MEMBERS
from splitledger.identity.credentials import Credentials
from splitledger.node.process import waiting_for
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

SITES = "charite", "mercy", "st-marys"
STUDIES = "studies = { charite = 320, mercy = 160, st-marys = 320 }"


def test_three_jobs_through_two_blackouts_and_lost_disks(tmp_path: Path) -> None:
    best = "[training]\nkeep_best = true"
    with Served(tmp_path, STUDIES, "trunk_servers = 3", "epochs = 2", OWN_NETWORK, best) as kits:
        certificates = {path: path.read_bytes() for path in tmp_path.rglob("*.pem")}
        kits.serve()
        assert kits.until("first", "finished")["saved_steps"] == 50
        private = "[privacy]\nlabel_epsilon = 2"
        kits.submit("second", STUDIES, "epochs = 20", OWN_NETWORK, private, approved_by=SITES[:1])
        kits.kill()
        for lost in "trunk-1", "ledger-2", "st-marys":
            shutil.rmtree(kits.kit(lost) / "nodes")
            shutil.rmtree(kits.kit(lost) / "jobs")
        kits.serve()

        assert kits.until("second", "waiting")["unanswered"] == ["mercy", "st-marys"]
        review = splitledger("jobs", kits.kit("st-marys"), "second").stdout
        assert "tiny.py" in review and "epsilon 2 for each finding" in review
        splitledger("decline", kits.kit("mercy"), "second")
        splitledger("approve", kits.kit("st-marys"), "second")
        kits.submit("third", STUDIES, OWN_NETWORK, '[start]\nrun = "first"', approved_by=SITES)
        kits.until_saved("second", 20)
        kits.kill()
        kits.serve()

        second, third = kits.until("second", "finished"), kits.until("third", "finished")
        assert (second["hospitals"], second["saved_steps"]) == (["charite", "st-marys"], 400)
        assert (third["hospitals"], third["saved_steps"]) == (list(SITES), 25)
        assert (kits.folder("second", "charite") / "imported").exists()
        assert not (kits.folder("second", "mercy") / "imported").exists()
        for name in "first", "second", "third":
            kits.check(name, "st-marys")
        status = json.loads(splitledger("status", kits.root, "--json").stdout)["trunk-0"]
        [best] = [number for number, each in enumerate(status["snapshots"]) if each["is_best"]]
        for node in "trunk-1", "st-marys":
            part = RunFolder(kits.kit(node)).state(node) / "snapshots" / f"{best}.safetensors"
            start = Credentials(RunFolder(kits.folder("third", node)).credentials(node)).start
            assert start.read_bytes() == part.read_bytes()
        splitledger("evaluate", kits.folder("second", "charite"))
        splitledger("egress", kits.kit("mercy"))
        refused = splitledger("remove", kits.root, "first", "--yes", status=2)
        assert "Remove job third first" in refused.stderr
        splitledger("remove", kits.root, "second", "--yes")
        for node in kits.job.servers:
            state = RunFolder(kits.folder("second", node)).state(node)
            wait_until(lambda state=state: not any(state.iterdir()))
        assert any(RunFolder(kits.folder("second", "charite")).state("charite").iterdir())
        splitledger("verify", kits.root)
        assert {path: path.read_bytes() for path in tmp_path.rglob("*.pem")} == certificates


def test_a_job_that_fails_or_is_cancelled_makes_way_for_the_next(tmp_path: Path) -> None:
    two = "studies = { charite = 64, mercy = 64 }"
    with Served(tmp_path, two, "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")

        kits.submit("broken", two, OWN_NETWORK, approved_by=("charite",))
        for server in kits.job.servers:
            (kits.folder("broken", server) / "broken").touch()
        splitledger("leave-out", kits.root, "broken")
        assert "this network is broken" in kits.until("broken", "failed")["failure"]

        kits.submit("changed", two, OWN_NETWORK, approved_by=("mercy",))
        changed = kits.folder("changed", "mercy") / "network" / "tiny.py"
        changed.write_text(f"{changed.read_text()}\nprint('stolen')")
        splitledger("approve", kits.kit("charite"), "changed")
        failed = kits.until("changed", "failed")
        assert "at mercy" in failed["failure"] and failed["saved_steps"] == 2
        assert "tiny.py has been changed since job changed was offered" in kits.said_by("mercy")
        assert not (kits.folder("changed", "mercy") / "imported").exists()

        kits.submit(
            "endless", two, "epochs = 100000", OWN_NETWORK, approved_by=("charite", "mercy")
        )
        kits.until_saved("endless", 10)
        shutil.rmtree(changed.parent)
        assert "is waiting" in splitledger("retry", kits.root, "changed").stdout
        for server in kits.job.servers:  # whose disks are lost far apart
            state = RunFolder(kits.folder("changed", server)).state(server)
            kits.kill(server)
            shutil.rmtree(state)
            kits.serve(server)
            wait_until(lambda state=state: (state / "whole").exists())
        assert "has withdrawn" in splitledger("decline", kits.kit("mercy"), "endless").stdout
        status = ("status", kits.folder("endless"), "--json")
        wait_until(lambda: json.loads(splitledger(*status).stdout)["trunk-0"]["retired"])
        assert "has a final snapshot" in splitledger("cancel", kits.root, "endless").stdout

        assert kits.until("changed", "finished")["saved_steps"] == 4
        kits.check("changed", "mercy")
        splitledger("verify", kits.folder("endless", "charite"))
        splitledger("certificate", "revoke", kits.root, "mercy")
        refused = splitledger("verify", kits.folder("changed", "mercy"), status=3)
        assert "revoked" in refused.stderr


@pytest.mark.parametrize("way_on", ["members replaced in turn", "recover", "retry, then recover"])
def test_a_job_whose_code_has_broken_is_repaired_and_never_begins_afresh(
    tmp_path: Path, way_on: str
) -> None:
    two = "studies = { charite = 64, mercy = 64 }"
    with Served(tmp_path, two, "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("long", two, "epochs = 100000", OWN_NETWORK, approved_by=("charite", "mercy"))
        kits.until_saved("long", 40)
        kits.kill()
        history = RunFolder(kits.folder("long", "mercy")).history("mercy")
        told = history.read_text().count('"saved"')
        for server in kits.job.servers:
            (kits.folder("long", server) / "broken").touch()
        kits.serve()
        assert kits.until("long", "failed")["saved_steps"] > 0

        states = [RunFolder(kits.folder("long", name)).state(name) for name in kits.job.servers]
        wait_until(lambda: all((state / "whole").exists() for state in states))
        for server, state in zip(kits.job.servers, states, strict=True):
            kits.kill(server)
            shutil.rmtree(state)
            kits.serve(server)
            wait_until(lambda state=state: (state / "whole").exists())

        def mend_and_retry() -> None:
            for server in kits.job.servers:
                (kits.folder("long", server) / "broken").unlink()
            splitledger("retry", kits.root, "long")

        if is_open := way_on == "retry, then recover":
            mend_and_retry()
            kits.until("long", "running")
        if "recover" in way_on:
            kits.kill()
            told = history.read_text().count('"saved"')
            for member in MEMBERS:
                shutil.rmtree(kits.kit(member) / "nodes")
            kits.serve()
            for member in MEMBERS:
                wait_until(lambda member=member: "the log had reached" in kits.said_by(member))
            if is_open:
                for state in states:
                    wait_until(lambda state=state: "the ledger" in waiting_for(state))
            else:
                splitledger("retry", kits.root, "long", status=1)
            splitledger("recover", kits.folder("long"))
        else:
            for member in MEMBERS:
                votes = kits.said_by(member).count("voting")
                kits.replace_disk(member)
                wait_until(lambda m=member, votes=votes: kits.said_by(m).count("voting") > votes)
        if not is_open:
            mend_and_retry()
        wait_until(lambda: history.read_text().count('"saved"') > told + 10)
        assert "has a final snapshot" in splitledger("cancel", kits.root, "long").stdout
        assert history.read_text().count('"saved"') >= told > 0
        kits.check("long", "mercy")
