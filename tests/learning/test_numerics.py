"""A trunk may have other numerics than the hospitals', and those who lack them stay out."""

import contextlib
import os
from pathlib import Path

import psutil
import pytest

from splitledger.config.job import Job
from splitledger.config.numerics import Numerics
from splitledger.learning.terms import own_terms
from splitledger.protocol.models import TrunkModel
from splitledger.protocol.steps import digest
from splitledger.trunk.forks import ForkedTrunk
from tests.alliance.kits import Kits
from tests.clusters import splitledger, train
from tests.learning.test_forks import floats

# It stands in for a machine of another kind, by what is in the environment.
NETWORK = """
import ctypes, os, pathlib, torch
from torch import nn
from splitledger import SplitNetwork

if os.environ.get("MACHINE") == "smaller cache":
    smaller = dict(torch.cpu.get_capabilities(), l2_cache_size=96 << 10)
    torch.cpu.get_capabilities = lambda: smaller

class Odd(nn.Module):
    passes = 0

    def forward(self, features):
        if pathlib.Path("/proc/self/comm").read_text() == "rounds\\n":  # which take fingerprints
            Odd.passes += 1
        if os.environ.get("MACHINE") == "parts late" and Odd.passes == 15:
            return features * 1.01
        if fuse := os.environ.get("FUSE"):
            if pathlib.Path("/proc/self/comm").read_text() == "passes\\n":
                try:
                    os.unlink(fuse)
                    ctypes.string_at(0)
                except FileNotFoundError:
                    pass
        return features

def build(setting):
    layers = nn.Conv2d(8, 16, 3), nn.BatchNorm2d(16), nn.GELU(), nn.Flatten(), nn.Linear(576, 64)
    return SplitNetwork(
        bottom=nn.Conv2d(1, 8, 4, stride=4),
        trunk=nn.Sequential(*layers, Odd()),
        head=nn.Linear(64, setting.findings),
        input_shape=(1, 32, 32),
    )
"""


def job_lines(home: Path, numerics: str) -> str:
    (home / "code").mkdir()
    (home / "code" / "odd.py").write_text(NETWORK)
    network = f'[network]\nbuild = "odd:build"\npath = "{home / "code"}"'
    return f"trunk_servers = 2\n{network}\n[data]\nheld_out = 32\n[numerics]\n{numerics}"


def gradient_of(trunk: TrunkModel) -> bytes:
    served = trunk.served(trunk.initial_state())
    inner = trunk.forward(served, floats(32 * trunk.cut.activation_bytes, 0))
    return digest(inner.backward(inner.features)[1])


def test_a_shared_pass_has_the_same_bits_on_one_core_as_on_all() -> None:
    job = Job(studies=(32,), numerics=Numerics(trunk="native", threads_a_pass=4))
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    try:
        on_one = ForkedTrunk(job)
    finally:
        os.sched_setaffinity(0, cores)
    with contextlib.closing(on_one), contextlib.closing(ForkedTrunk(job)) as on_all:
        assert gradient_of(on_one) == gradient_of(on_all)
        forks = [each for each in psutil.Process().children(True) if each.name() == "passes"]
        assert sum(fork.num_threads() >= 4 for fork in forks) == 2
        assert on_one.terms() == on_all.terms()


def test_each_profile_has_its_own_bits_and_hospitals_may_join_any() -> None:
    gradients = set()
    for kernels in ("native", "bfloat16"):
        job = Job(studies=(32,), numerics=Numerics(trunk=kernels))
        with contextlib.closing(ForkedTrunk(job)) as trunk:
            (terms := trunk.terms()).require(own_terms(job))
            assert f"{kernels} kernels" in terms.trunk_numerics
            gradients.add(gradient_of(trunk))
    assert len(gradients) == 2


@pytest.mark.parametrize("numerics", ['trunk = "native"', 'trunk = "bfloat16"\nthreads_a_pass = 2'])
def test_a_run_replays_on_its_own_kind_of_machine_and_others_are_told_what_it_needs(
    tmp_path: Path, numerics: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    wipe = '[[event]]\nat = 0.5\naction = "wipe"\ntarget = "hospital-0"'
    run = train(tmp_path, "studies = [645, 960]", job_lines(tmp_path, numerics), wipe)
    run.assert_promises_kept()
    for machine in ("smaller cache", "parts late"):
        monkeypatch.setenv("MACHINE", machine)
        replayed = splitledger("replay", tmp_path / "run", status=3)
        assert replayed.stderr.startswith("error: The run's trunk needs PyTorch")
        assert "diverge" not in replayed.stdout


def test_a_server_of_another_kind_stays_out_and_says_why(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Kits(tmp_path, "studies = [640000]", job_lines(tmp_path, 'trunk = "native"')) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0")
        kits.processes["trunk-1"].kill()
        kits.processes["trunk-1"].wait()
        monkeypatch.setenv("MACHINE", "smaller cache")
        assert " and 96 KiB" in splitledger("preflight", kits.kit("trunk-1"), status=1).stdout
        kits.start("trunk-1")
        assert kits.processes["trunk-1"].wait(120) == 1
        assert " and 96 KiB" in kits.said_by("trunk-1").partition("This machine has")[2]


def test_a_crash_in_the_network_costs_one_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (fuse := tmp_path / "fuse").touch()
    monkeypatch.setenv("FUSE", str(fuse))
    run = train(tmp_path, "studies = [640, 640]", job_lines(tmp_path, ""))
    assert run.report["refused_steps"] == 1
    said = [run.said_by(server) for server in ("trunk-0", "trunk-1")]
    assert [words.count("starting in run") for words in said] == [1, 1]
    assert "the worker process was lost" in "".join(said)
    run.assert_promises_kept()
