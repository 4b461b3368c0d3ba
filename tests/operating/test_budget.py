"""A server's memory must do for any hospital that may yet be admitted, and should do for two."""

import asyncio
import re
from pathlib import Path

import pytest

from splitledger.cluster.launcher import launch
from splitledger.config.job import MEMBERS, Job
from splitledger.errors import BadInputError
from splitledger.protocol.budget import bytes_for_passes, for_rounds
from splitledger.protocol.models import TrunkSizes
from splitledger.trunk.forks import FORK_BYTES, beside_a_pass, beside_the_rounds
from splitledger.trunk.process import check_budget
from tests.clusters import splitledger, write_job

BESIDE_THE_ROUNDS = beside_the_rounds(TrunkSizes(0, 0, 0))
WIDE = """
from torch import nn

from splitledger import SplitNetwork


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 3, stride=2, padding=1), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(4 * 32 * 32, 4096), nn.ReLU()),
        head=nn.Linear(4096, setting.findings),
        input_shape=(1, 64, 64),
    )
"""


def test_a_job_of_small_sites_needs_room_for_a_later_site_s_full_batch(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [4]\ntrunk_memory_mib = 30")
    refused = splitledger("run", job, "--dir", tmp_path / "run", status=2)
    assert "too small for one step" in refused.stderr


def test_a_budget_of_one_pass_is_told_what_would_hold_two(caplog: pytest.LogCaptureFixture) -> None:
    path, pass_bytes, weights_bytes = Path("job.toml"), 1400 << 20, 16 << 20
    check_budget(
        Job(studies=(4, 4), trunk_memory_mib=2800), path, TrunkSizes(pass_bytes, weights_bytes, 0)
    )
    [advised_mib] = map(int, re.findall(r"only one step.*Raise it to (\d+)", caplog.text))
    for_passes = bytes_for_passes(advised_mib << 20, pass_bytes, weights_bytes, BESIDE_THE_ROUNDS)
    assert for_passes >= 2 * (pass_bytes + FORK_BYTES)
    caplog.clear()
    check_budget(
        Job(studies=(4, 4), trunk_memory_mib=advised_mib),
        path,
        TrunkSizes(pass_bytes, weights_bytes, 0),
    )
    assert not caplog.text


@pytest.mark.parametrize("weights_mib", [1, 16])
def test_a_lone_server_must_hold_two_steps_of_several_hospitals(weights_mib: int) -> None:
    pass_bytes, weights_bytes = 1400 << 20, weights_mib << 20

    def check(budget_mib: int, *studies: int) -> None:
        job = Job(studies=studies, trunk_servers=1, trunk_memory_mib=budget_mib)
        check_budget(job, Path("job.toml"), TrunkSizes(pass_bytes, weights_bytes, 0))

    check(2500, 4)
    with pytest.raises(BadInputError, match=r"job.toml: `trunk_memory_mib`.*only trunk") as refusal:
        check(2500, 4, 4)
    [advised_mib] = re.findall(r"Raise it to (\d+)", str(refusal.value))
    check(int(advised_mib), 4, 4)


def test_no_second_hospital_is_admitted_to_a_lone_server_of_one_step(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [64000]\ntrunk_servers = 1\ntrunk_memory_mib = 64")

    async def admit() -> None:
        async with launch(job, tmp_path / "run") as cluster:
            await cluster.until_saved(1)
            words = "admit", tmp_path / "run", "hospital-1", "--studies", 64
            refused = await asyncio.to_thread(splitledger, *words, status=2)
            assert "memory for one step" in refused.stderr

    asyncio.run(admit())


@pytest.mark.parametrize("weights_mib", [2, 9, 32, 500])
def test_a_budget_covers_the_rounds_of_a_large_trunk_or_is_refused(weights_mib: int) -> None:
    weights_bytes = weights_mib << 20
    pass_bytes = 4 * weights_bytes + (40 << 20)
    whole_bytes = pass_bytes + beside_a_pass(weights_bytes)
    rounds_bytes = BESIDE_THE_ROUNDS + for_rounds(weights_bytes)

    def check(budget_mib: int) -> None:
        job, budget_bytes = Job(studies=(4, 4), trunk_memory_mib=budget_mib), budget_mib << 20
        check_budget(job, Path("job.toml"), TrunkSizes(pass_bytes, weights_bytes, 0))
        for_passes = bytes_for_passes(budget_bytes, whole_bytes, weights_bytes, BESIDE_THE_ROUNDS)
        assert for_passes + rounds_bytes <= 1.25 * budget_bytes

    for budget_mib in 512, *range(32, 100 * weights_mib, weights_mib):
        try:
            check(budget_mib)
        except BadInputError as refusal:
            [advised_mib] = re.findall(r"`trunk_memory_mib`.*Raise it to (\d+)", str(refusal))
            check(int(advised_mib))


@pytest.mark.parametrize("command", ["provision", "submit"])
def test_no_site_is_asked_to_take_part_in_a_job_whose_budget_every_server_would_refuse(
    tmp_path: Path, command: str
) -> None:
    """The default budget is too small for a trunk of 64 MiB."""
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "wide.py").write_text(WIDE)
    wide = '[network]\nbuild = "wide:build"\npath = "code"'
    keys = "studies = [64]\ntrunk_memory_mib = 512"
    job = write_job(tmp_path, f"{keys}\ntrunk_servers = 2", wide * (command == "provision"))
    hosts = [
        f'{name} = "127.251.0.{n + 1}"' for n, name in enumerate([*MEMBERS, "trunk-0", "trunk-1"])
    ]
    (tmp_path / "alliance.toml").write_text("\n".join(['job = "job.toml"', "[hosts]", *hosts]))
    providing = "provision", tmp_path / "alliance.toml", "--dir", tmp_path / "alliance", "--trial"
    if command == "provision":
        done = splitledger(*providing, status=2)
    else:
        splitledger(*providing)
        write_job(tmp_path, keys, wide)
        done = splitledger("submit", tmp_path / "alliance", job, "--name", "wide", status=2)
    assert re.search(r"job.toml: `trunk_memory_mib` is 512.*Raise it to \d+", done.stderr)
