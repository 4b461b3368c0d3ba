"""Has a release write the stored folders, and records what that release says about them.

    python -m tests.stored.make 0.4.0 [NAME ...]

Run it once for each release. Never make a folder again to mend a test: users cannot either.

The release is changed in one way only: it signs certificates for the years 2020 to 2120, so that
the folders do not expire. Their private keys protect nothing.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from tests.clusters import wait_until
from tests.repository import ROOT
from tests.stored import projects
from tests.stored.alliances import SERVERS, Alliance, serving
from tests.stored.folders import QUESTIONS, SITES, Asker, asked
from tests.stored.releases import COMMITS, install, program_in

_FOR_A_CENTURY = """

_draft_for_days = _draft


def _draft(holder, issuer, key, days):
    return _draft_for_days(holder, issuer, key, 36525)


def utc_now():
    return datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
"""


def stand_in(asker: Asker) -> list[str]:
    """It has only one round, as each takes a megabyte."""
    job = "studies = [6, 5]\nbatch_size = 6\ntrunk_servers = 2\n[data]\nheld_out = 32\n"
    (asker.home / "job.toml").write_text(job)
    asker.run("run", "job.toml", "--dir", "run")
    return _about_a_run("hospital-1")


def network(asker: Asker) -> list[str]:
    job = projects.job("epochs = 3", "[training]\nkeep_best = true", _scans(asker))
    (asker.home / "job.toml").write_text(job)
    asker.run("run", "job.toml", "--dir", "run")
    held_out = (f"held-out run --hospital {site}" for site in SITES)
    return [*_about_a_run(SITES[0]), *held_out, f"pt2-scores run --hospital {SITES[0]}"]


def interrupted(asker: Asker) -> list[str]:
    """All its processes are killed some steps after a snapshot."""
    tables = '[training]\noptimiser = "adam"', "[privacy]\nlabel_epsilon = 4.0", _scans(asker)
    slowly = '[[pace]]\ntarget = "hospital-*"\nrtt_ms = 300'
    (asker.home / "job.toml").write_text(projects.job("epochs = 12", *tables, slowly))
    history = asker.home / "run" / "history" / f"{SITES[1]}.jsonl"
    command = [*asker.program, "run", "job.toml", "--dir", "run"]

    def saved() -> int:
        return history.read_text().count('"saved"') if history.exists() else 0

    with subprocess.Popen(command, cwd=asker.home) as launcher:
        wait_until(lambda: saved() > 5)
        for order in "pause", "snapshot", "resume":
            asker.run(order, "run")
        goal = saved() + 10
        wait_until(lambda: saved() > goal)
        launcher.kill()  # and its nodes die with it
    return _about_a_run(SITES[1])


def pruned(asker: Asker) -> list[str]:
    tables = '[training]\noptimiser = "sgd"', "[disks]\nmirror = true", _scans(asker)
    snapshot = '[[event]]\nat = 0.4\naction = "snapshot"'
    job = projects.job("epochs = 8", *tables, snapshot, network='cut = "int8"')
    (asker.home / "job.toml").write_text(job)
    asker.run("run", "job.toml", "--dir", "run")
    asker.run("prune", "run", "--snapshot", 0, "--yes")
    return [*_about_a_run(SITES[0]), f"export run --hospital {SITES[0]} --snapshot 0"]


def one_model(asker: Asker) -> list[str]:
    job = projects.job("epochs = 3", _scans(asker), network="one_model = true")
    (asker.home / "job.toml").write_text(job)
    asker.run("run", "job.toml", "--dir", "run")
    return [*_about_a_run(SITES[0]), "export run", "pt2-scores run"]


def probabilities(asker: Asker) -> list[str]:
    """Its head ends with Softmax. 0.3.0 settled that wrongly, so its folder records no results."""
    (asker.home / "code" / "tiny.py").write_text(projects.NETWORK_OF_PROBABILITIES)
    projects.write_classes(asker.home)
    job = projects.job("epochs = 30", _scans(asker), findings='"clear", "effusion"')
    (asker.home / "job.toml").write_text(job)
    asker.run("run", "job.toml", "--dir", "run")
    return _about_a_run(SITES[0])


def kits(asker: Asker) -> list[str]:
    """The power fails in the middle of the job `unfinished`, with `waiting` half approved."""

    def job(epsilon: float, *lines: str, epochs: int = 2) -> str:
        return projects.job(f"epochs = {epochs}", f"[privacy]\nlabel_epsilon = {epsilon}", *lines)

    with Alliance(asker) as alliance:
        alliance.provision(job(4, "[training]\nkeep_best = true"))
        alliance.set_policy(has_backup=True)
        alliance.serve()
        alliance.until("first", "finished")
        alliance.submit("second", job(2, '[start]\nrun = "first"'))
        alliance.until("second", "finished")

        shutil.copytree(alliance.kit(SITES[0]), asker.home / "stolen")
        for name in SITES[0], SERVERS[0]:
            kit = f"machines/{name}"
            asker.run("certificate", "request", kit, "--out", "new.csr", "--used-kit")
            asker.run("certificate", "sign", "alliance", name, "new.csr", "--out", "new.pem")
            asker.run("certificate", "install", kit, "new.pem")
            asker.run("certificate", "revoke", "alliance", name, "--keep-newest")
        alliance.submit("third", job(1, '[start]\nrun = "second"'))
        alliance.until("third", "finished")

        alliance.submit("broken", job(0.5), approved_by=SITES[:1])
        for server in SERVERS:
            (alliance.kit(server) / "jobs" / "broken" / "broken").touch()
        asker.run("approve", f"machines/{SITES[1]}", "broken")
        alliance.until("broken", "failed")
        alliance.submit("waiting", job(0.25), approved_by=SITES[:1])
        alliance.submit("unfinished", job(8, epochs=10))
        alliance.until_more_saved(SITES[1], "unfinished", 30)
        alliance.stop()
        alliance.give_ports_back()
    for log in asker.home.glob("*.log"):  # whose tracebacks name this machine's folders
        log.unlink()
    site, third = f"machines/{SITES[0]}", f"machines/{SITES[1]}/jobs/third"
    return [
        "jobs alliance",
        f"spent {site}",
        *(f"{question} alliance" for question in ("log", "verify")),
        *(f"{question} {site}" for question in ("verify", "replay", "evaluate", "predict")),
        *(f"{question} alliance/jobs/third" for question in ("log", "verify", "replay")),
        *(f"{question} {third}" for question in ("replay", "evaluate", "predict", "held-out")),
        f"export alliance/jobs/third --hospital {SITES[1]}",
        f"whole-model {third} alliance/jobs/third {SITES[1]}",
    ]


def _scans(asker: Asker) -> str:
    return projects.SCANS if asker.knows_own_window else projects.BARE_SCANS


def _about_a_run(site: str) -> list[str]:
    own = {"predict": f" --hospital {site}", "export": f" --hospital {site}"}
    return [f"{question} run{own.get(question, '')}" for question in QUESTIONS]


MAKERS: dict[str, Callable[[Asker], list[str]]] = {
    maker.__name__.replace("_", "-"): maker
    for maker in (stand_in, network, interrupted, pruned, one_model, probabilities, kits)
}


def make(name: str, program: list[str], scratch: Path, out: Path) -> None:
    """The answers come from an unpacked copy, as commands leave files behind."""
    projects.write_project(home := scratch / name)
    questions = MAKERS[name](Asker(home, program))
    packing = "--sparse", "--hole-detection=raw", "--sort=name", "--exclude=__pycache__"
    nobody = "--owner=0", "--group=0", "--numeric-owner"
    packed = subprocess.check_output(["tar", "-c", *packing, *nobody, "-C", home, "."])
    assert str(ROOT).encode() not in packed, "a file names this checkout"
    archive = out / f"{name}.tar.xz"
    archive.write_bytes(subprocess.check_output(["xz", "-9", "-T1"], input=packed))
    shutil.rmtree(home)

    (copy := scratch / f"{name}-copy").mkdir()
    subprocess.run(["tar", "-xf", archive, "-C", copy], check=True)
    with contextlib.ExitStack() as nodes:
        asker = Asker(copy, program)
        if name == "kits":
            nodes.enter_context(serving(asker)).until("unfinished", "finished")
        answers = {words: asker.answer(*asked(name, words)) for words in questions}
    lines = (f"{json.dumps(words)}: {json.dumps(answer)}" for words, answer in answers.items())
    (out / f"{name}.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")


def main(release: str, *names: str) -> None:
    (out := Path(__file__).parent / release).mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="splitledger-") as scratch:
        installed = install(COMMITS[release], Path(scratch, "release"))
        with (installed / "splitledger/identity/authorities.py").open("a") as signing:
            signing.write(_FOR_A_CENTURY)
        for name in names or MAKERS:
            make(name, program_in(installed), Path(scratch), out)


if __name__ == "__main__":
    main(*sys.argv[1:])
