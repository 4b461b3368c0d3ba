"""The pages' commands, typed as they are written, with smaller jobs."""

import shutil
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.job import load_job
from tests.alliance.kits import Kits
from tests.clusters import wait_until
from tests.docs.examples import shrunk
from tests.docs.pages import GUIDES, blocks
from tests.docs.reader import Reader
from tests.repository import ROOT

TUTORIAL = "docs/tutorial.md"
STUDY = "docs/how-to/study.md"  # which test_study.py follows
AFTERWARDS = ("docs/how-to/results.md", "docs/explanation/privacy.md", "docs/how-to/checking.md")
MACHINES, HOSPITAL, RUNBOOK = GUIDES_TO_KITS = (
    "docs/how-to/machines.md",
    "docs/how-to/hospital.md",
    "docs/how-to/runbook.md",
)
# So a new page, or a first command on an old one, is typed too.
THE_REST = tuple(
    name
    for page in GUIDES
    if (name := str(page.relative_to(ROOT))) not in (TUTORIAL, STUDY, *AFTERWARDS, *GUIDES_TO_KITS)
    and any(block.must_run for block in blocks(page))
)
UNTIL_A_SERVER_IS_UP = "until splitledger status alliance; do sleep 2; done"
QUICK_LEAKAGE = {r"(leakage \S+)( --pictures \S+)?": r"\1 --steps 4 --labels-only"}


def test_the_tutorial_and_what_follows_a_run(tmp_path: Path) -> None:
    with Reader(tmp_path, {"1280": "96", "epochs = 20": "epochs = 8"}) as reader:
        shutil.copy(reader.desk / "examples/make_scans.py", reader.desk)
        reader.follow(TUTORIAL, "Make some scans", "Write the network")
        printed = reader.follow(TUTORIAL, "Train on one machine")
        assert "every promise holds: 48 steps" in printed and "identical at every party" in printed

        reader.follow(TUTORIAL, "Provision an alliance")
        for n in range(3):
            reader.follow(TUTORIAL, "Start the servers", n=n)
        reader.follow(TUTORIAL, "Start the fourth member")
        reader.type(UNTIL_A_SERVER_IS_UP)
        reader.follow(TUTORIAL, "Pause the run")
        for n in range(2):
            reader.follow(TUTORIAL, "Enrol a hospital", n=n)
        reader.follow(TUTORIAL, "Admit a third hospital")
        reader.follow(TUTORIAL, "Enrol a hospital", n=2)
        assert "trunk-1: does not answer" in reader.follow(TUTORIAL, "Train, and lose a machine")
        assert "its work is done" in reader.follow(TUTORIAL, "Use the result")
        assert "72 steps saved" in reader.follow(TUTORIAL, "Check the run", n=2)

        (reader.desk / "hospital-3").symlink_to(tmp_path / "site-2/hospital-2")
        reader.instead |= {"/srv/new": "sites/new", **QUICK_LEAKAGE}
        reader.instead["--hospital hospital-3"] = "--hospital hospital-2"
        for page in AFTERWARDS:
            reader.follow(page)
        for n in range(4):
            reader.follow(TUTORIAL, "Stop the servers", n=n)
        reader.assert_has_followed((TUTORIAL, *AFTERWARDS))


def test_the_guides_to_running_an_alliance(tmp_path: Path) -> None:
    names = {"hospital-3": "hospital-0", "hospital-40": "hospital-1", "trunk-16": "trunk-2"}
    instead = {**names, "DIR": "alliance", "--snapshot 3": "--snapshot 0", "5000": "4"}
    instead[r"(?m)^splitledger start (\S+)$"] = r"splitledger start \1 > \1.log 2>&1 &"
    job = ("studies = [4]", "epochs = 1000000", "in_flight = 1", "trunk_servers = 2")
    tables = ("[training]", "round_steps = 1", "[data]", "held_out = 2")
    tables += ("[disks]", "prune_unmirrored = true", "history_mib = 8000")  # or it could not fit
    tables += ("[privacy]", "label_epsilon = 2.0")
    with Reader(tmp_path, instead) as reader, Kits(reader.desk, *job, *tables) as kits:
        kits.provision()
        for name in ("hospital-0", "trunk-0"):
            (reader.desk / name).symlink_to(kits.kit(name))
        kits.start(*kits.job.members, "trunk-1")
        reader.type(UNTIL_A_SERVER_IS_UP)
        reader.follow(MACHINES, "Start the nodes")
        reader.follow(HOSPITAL, "Request a certificate")
        reader.follow(MACHINES, "Sign the hospitals' requests")
        with (kits.kit("hospital-0") / "config" / "hospital-0.toml").open("a") as node_file:
            node_file.write("\n[policy]\nallow_pruning_without_mirror = true\n")
        reader.follow(HOSPITAL, "Join the alliance")
        kits.until_more_saved("hospital-0", 40)
        reader.type("splitledger pause alliance")
        reader.follow(HOSPITAL, "Check your part of the run")
        reader.follow(MACHINES, "Renew a certificate")
        assert "Pruned" in reader.follow(RUNBOOK, "Prune history")

        assert "The ledger " in reader.follow(RUNBOOK, "Recover the ledger")
        kits.processes["ledger-2"].terminate()
        kits.processes["ledger-2"].wait()
        shutil.rmtree(kits.kit("ledger-2"))
        kits.provision()
        kits.start("ledger-2")
        wait_until(lambda: kits.said_by("ledger-2").count("ledger-2: voting") >= 2)
        kits.hosts["trunk-2"] = kits.hosts["trunk-0"] + "00"
        kits.provision(admitted=(4,))
        reader.follow(RUNBOOK, "Admit a hospital", "Add a trunk server")
        reader.follow(MACHINES, "Revoke a certificate")
        wait_until(lambda: "has revoked" in kits.waiting("hospital-0"))

        reader.instead["--dir alliance"] = "--dir another"
        reader.follow(MACHINES, "Provision")
        reader.assert_has_followed(GUIDES_TO_KITS)


def test_the_other_pages(tmp_path: Path) -> None:
    instead = {r"studies = \[[^]]*\]": "studies = [320]", r"--faults \d+": "--faults 2"}
    instead["--studies 1280"] = "--hospitals 1 --studies 320"
    with Reader(tmp_path, instead) as reader:
        (reader.desk / "benchmarks").symlink_to(ROOT / "benchmarks")
        for path in (reader.desk / "examples").glob("*.toml"):
            write_toml(path, replace(shrunk(load_job(path)), trunk_servers=1))
        for page in THE_REST:
            reader.follow(page)
