"""deploy/ on real engines: the container under Compose, and the unit under systemd."""

import json
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from splitledger.config.folder import RunFolder
from tests.clusters import is_alive, wait_until
from tests.deploy.deployments import NODES, Compose, Deployment, Systemd
from tests.deploy.engine import MEMBER_IMAGE, TOOLS, Engine, engine_with_images

pytestmark = [
    pytest.mark.drill,
    pytest.mark.timeout(1800),  # the first also builds the images
    pytest.mark.skipif(os.geteuid() != 0, reason="debootstrap and systemd-nspawn need root"),
]
each_kind = pytest.mark.parametrize("kind", [Compose, Systemd])

HOSPITALS = ("hospital-0", "hospital-1")
JOB, STEPS = "studies = [12800, 12800]\ntrunk_servers = 3\nlease_s = 10\n", 800
# Who is killed, once so many steps are saved. After most of these the job cannot end by itself.
KILLS = {
    40: ["trunk-0"],
    120: ["ledger-1"],
    200: ["hospital-0"],
    280: ["ledger-0", "ledger-2"],
    360: ["trunk-1", "ledger-3", "hospital-1"],
    440: ["trunk-0", "trunk-1", "trunk-2"],
}
ALL_AT = 560
# It brings code of its own, which every node must fetch, keep and run under its restrictions.
SECOND_JOB = """
studies = [3200, 3200]
lease_s = 10
[network]
build = "own:build"
path = "."
"""
OWN_CODE = """
from torch import nn
from splitledger import SplitNetwork

def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 8, 4, stride=4), nn.ReLU()),
        trunk=nn.Sequential(nn.Conv2d(8, 8, 4, stride=4), nn.Flatten(), nn.Linear(512, 32)),
        head=nn.Linear(32, setting.findings),
        input_shape=(1, 128, 128),
    )
"""


@pytest.fixture(scope="module")
def engine(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Engine]:
    assert all(map(shutil.which, TOOLS)), "run `make container-tools` first"
    with engine_with_images(tmp_path_factory.mktemp("engine")) as engine:
        yield engine


def saved(deployment: Deployment, job: str = ".") -> list[str]:
    """The steps that the hospitals were told are saved, in the job that has this folder."""
    paths = (RunFolder(deployment.kit(name) / job).history(name) for name in HOSPITALS)
    lines = (line for path in paths if path.exists() for line in path.read_text().split("\n")[:-1])
    return [line["step_id"] for line in map(json.loads, lines) if line["event"] == "saved"]


def until_finished(deployment: Deployment, jobs: int) -> None:
    def states() -> list[str]:
        listed = json.loads(deployment.splitledger("jobs", "alliance", "--json"))
        assert not [job for job in listed if job["state"] == "failed"], listed
        return [job["state"] for job in listed]

    wait_until(lambda: states() == ["finished"] * jobs)


def assert_promises_kept(deployment: Deployment, job: str, steps: int) -> None:
    folder = Path("alliance", job)
    deployment.splitledger("verify", folder)
    parties = json.loads(deployment.splitledger("replay", folder, "--json"))
    assert len(parties) == 5 and all(p["live"] == p["replayed"] for p in parties.values())
    log = map(json.loads, deployment.splitledger("log", folder, "--json").splitlines())
    logged = [step["step_id"] for step in log if step["outcome"] == "saved"]
    assert sorted(logged) == sorted(saved(deployment, job)) and len(logged) == steps


def running(deployment: Deployment, name: str) -> psutil.Process:
    found: list[psutil.Process | None] = []
    wait_until(lambda: found.append(deployment.process(name)) or found[-1], within_s=60)
    return found[-1]


def assert_confined(process: psutil.Process) -> None:
    """systemd passes over a restriction that the machine cannot give, so the kernel is asked."""
    inside = Path(f"/proc/{process.pid}")
    status = dict(line.split(":\t") for line in (inside / "status").read_text().splitlines())
    assert (
        process.uids().effective and status["NoNewPrivs"] == "1" and not int(status["CapBnd"], 16)
    )
    assert os.statvfs(inside / "root/opt").f_flag & os.ST_RDONLY
    assert "libtcmalloc" in (inside / "maps").read_text()


@each_kind
def test_nodes_that_are_killed_under_load_come_back_and_lose_nothing(
    kind: type[Compose | Systemd], engine: Engine, tmp_path: Path
) -> None:
    with kind(engine, tmp_path) as deployment:
        (deployment.desk / "job.toml").write_text(JOB)
        deployment.provision()
        deployment.start(*NODES)
        for steps, names in KILLS.items():
            wait_until(lambda steps=steps: len(saved(deployment)) >= steps)
            for process in [running(deployment, name) for name in names]:
                process.kill()
        wait_until(lambda: len(saved(deployment)) >= ALL_AT)
        for name in NODES:
            assert deployment.restarts(name) == sum(name in each for each in KILLS.values()), name
            assert "twice the processor time" not in deployment.said_by(name)
        assert len(saved(deployment)) < STEPS
        deployment.kill_everything()

        wait_until(lambda: all("its work is done" in deployment.said_by(h) for h in HOSPITALS))
        until_finished(deployment, jobs=1)

        (deployment.desk / "second.toml").write_text(SECOND_JOB)
        (deployment.desk / "own.py").write_text(OWN_CODE)
        deployment.splitledger("submit", "alliance", "second.toml", "--name", "second")
        for name in HOSPITALS:
            deployment.splitledger("approve", ".", "second", at=name)
        parents = [running(deployment, name) for name in ("hospital-0", "trunk-2", "ledger-1")]
        wait_until(lambda: len(saved(deployment, "jobs/second")) >= 20)
        for child in [child for parent in parents for child in parent.children()]:
            child.kill()
        assert len(saved(deployment, "jobs/second")) < 200
        until_finished(deployment, jobs=2)
        assert all(map(is_alive, parents))  # which started their children again themselves

        deployment.splitledger("verify", "alliance/jobs/second")  # as the servers tell it
        deployment.gather()
        assert_promises_kept(deployment, ".", STEPS)
        assert_promises_kept(deployment, "jobs/second", 200)


@each_kind
def test_a_node_with_a_mistake_in_its_kit_says_so_once_and_is_not_restarted(
    kind: type[Compose | Systemd], engine: Engine, tmp_path: Path
) -> None:
    with kind(engine, tmp_path) as deployment:
        deployment.provision()
        file = RunFolder(deployment.kit("ledger-0")).node_file("ledger-0")
        sound = file.read_text()
        file.write_text(f"mistake = 1\n{sound}")
        deployment.start("ledger-0")
        wait_until(lambda: deployment.has_given_up("ledger-0"), within_s=60)
        time.sleep(5)  # for a restart that must not come
        assert deployment.restarts("ledger-0") == 0
        assert deployment.said_by("ledger-0").count("error: ") == 1

        file.write_text(sound)
        deployment.start("ledger-0")
        wait_until(lambda: "waiting for ledger-1" in deployment.said_by("ledger-0"), within_s=60)
        assert not deployment.has_given_up("ledger-0")
        assert_confined(running(deployment, "ledger-0"))


def test_up_before_provision_fails_and_leaves_nothing_in_the_way(
    engine: Engine, tmp_path: Path
) -> None:
    with Compose(engine, tmp_path) as deployment:
        assert deployment.compose("up", "--detach", status=None).returncode != 0
        assert not (deployment.desk / "alliance").exists()
        deployment.provision()
        deployment.compose("up", "--detach")
        wait_until(lambda: saved(deployment))


def test_the_image_of_a_ledger_member_has_no_pytorch(engine: Engine) -> None:
    listing = "run", "--rm", "--network=none", "--entrypoint=pip", MEMBER_IMAGE, "freeze"
    installed = {line.partition("==")[0] for line in engine.podman(*listing).splitlines()}
    assert "aiohttp" in installed and not installed & {"torch", "matplotlib", "pydicom"}
