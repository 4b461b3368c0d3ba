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
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from splitledger.audit.disks import read_records
from splitledger.protocol.entries import SealGroup, decode_entry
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
_SLOWLY = '[[pace]]\ntarget = "hospital-*"\nrtt_ms = 300'


def stand_in(asker: Asker) -> list[str]:
    """It has only one round, as each takes a megabyte."""
    job = "studies = [6, 5]\nbatch_size = 6\ntrunk_servers = 2\n[data]\nheld_out = 32\n"
    if asker.knows_own_window:  # which a job without scans cannot set
        (asker.home / "new" / "scan-03.tif").unlink()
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
    (asker.home / "job.toml").write_text(projects.job("epochs = 12", *tables, _SLOWLY))
    with _begun(asker):
        for order in "pause", "snapshot", "resume":
            asker.run(order, "run")
        goal = _saved(asker) + 10
        wait_until(lambda: _saved(asker) > goal)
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


def large_trunk(asker: Asker) -> list[str]:
    """Its steps share sums, its cut is narrowed, and a hospital drops patients in mid-job."""
    (asker.home / "code" / "tiny.py").write_text(projects.LARGE_NETWORK)
    training = '[training]\noptimiser = "sgd"\nround_steps = 8\nstaleness_steps = 64'
    job = projects.job("epochs = 4", training, _scans(asker), _SLOWLY, network="cut_kib = 1")
    (asker.home / "job.toml").write_text(job)
    with _begun(asker) as launcher:
        asker.run("pause", "run")
        asker.run("drop", "run", "00002", "00005", "00008", "--hospital", SITES[1])
        asker.run("resume", "run")
        assert launcher.wait() == 0
    rows = read_records(asker.home / "run" / "nodes" / SERVERS[0]).items()
    log = [decode_entry(msgspec.msgpack.decode(row)[1]) for (at, _), row in rows if at == "log"]
    assert any(isinstance(entry, SealGroup) for entry in log), "no steps have shared a sum"
    return [*_about_a_run(SITES[1]), f"pt2-scores run --hospital {SITES[1]}"]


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


@contextlib.contextmanager
def _begun(asker: Asker) -> Iterator[subprocess.Popen[bytes]]:
    """Starts the project's run, and waits until it has saved some steps."""
    command = [*asker.program, "run", "job.toml", "--dir", "run"]
    with subprocess.Popen(command, cwd=asker.home) as launcher:
        try:
            wait_until(lambda: _saved(asker) > 5)
            yield launcher
        finally:
            launcher.kill()  # and its nodes die with it


def _saved(asker: Asker) -> int:
    history = asker.home / "run" / "history" / f"{SITES[1]}.jsonl"
    return history.read_text().count('"saved"') if history.exists() else 0


def _scans(asker: Asker) -> str:
    return projects.SCANS if asker.knows_own_window else projects.BARE_SCANS


def _about_a_run(site: str) -> list[str]:
    own = {"predict": f" --hospital {site}", "export": f" --hospital {site}"}
    return [f"{question} run{own.get(question, '')}" for question in QUESTIONS]


MAKERS: dict[str, Callable[[Asker], list[str]]] = {
    maker.__name__.replace("_", "-"): maker
    for maker in (
        stand_in,
        network,
        interrupted,
        pruned,
        one_model,
        probabilities,
        large_trunk,
        kits,
    )
}


def make(name: str, program: list[str], scratch: Path, out: Path) -> None:
    """The answers come from an unpacked copy, as commands leave files behind."""
    projects.write_project(home := scratch / name)
    questions = MAKERS[name](Asker(home, program))
    # `tar` looks for holes only in files that have some. This halves what most tests unpack.
    digging = "-size", "+1M", "-exec", "fallocate", "--dig-holes", "{}", ";"
    subprocess.run(["find", home, "-type", "f", *digging], check=True)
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
