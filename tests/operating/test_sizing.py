"""The settings that a job leaves out follow from its network and machines, and a run keeps them."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.cluster import preparation
from splitledger.config.chosen import Chosen, Machine, left_open
from splitledger.config.files import write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import MEMBERS, Job, load_job
from splitledger.hospital.process import own_in_flight
from splitledger.operations import sizing
from splitledger.operations.provision import provision, tried
from splitledger.operations.sizing import Needs, Sizing
from splitledger.protocol.budget import bytes_for_passes
from splitledger.protocol.groups import bytes_for_groups, spared_by_passes
from splitledger.protocol.models import TrunkSizes
from splitledger.protocol.timetable import Means, offer
from splitledger.trunk import capacity
from tests.repository import ROOT

MIB = 1 << 20
RESNET = Needs(TrunkSizes(2880 * MIB, 90 * MIB, 0), 2610 * MIB, 294 * MIB)
SMALL = Needs(TrunkSizes(8 * MIB, MIB, 0), 5 * MIB, MIB)
ALLIANCE = Job(studies=load_job(ROOT / "examples/alliance.toml").studies, trunk_servers=16)
UNEVEN = Job(studies=(8000, 24_000, 48_000, 80_000))
JOB = f"""studies = [2560, 640]
trunk_servers = 2
network = {{ build = "small:build", path = "{ROOT}/examples/networks" }}
"""


def choose(job: Job, needs: Needs, cores: int, gib: int, is_shared: bool, *given: str) -> Job:
    keys, machine = (
        {*Chosen.__struct_fields__} - {*given},
        Machine(cores=cores, memory_mib=gib << 10),
    )
    return Sizing(job, keys, needs, machine, is_shared).choose(is_new=True)


@pytest.fixture
def long_passes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sizing, "_BYTES_A_THREAD", 1024)


def test_sixteen_large_servers_are_given_work_for_every_core() -> None:
    job = choose(ALLIANCE, RESNET, 64, 240, False)
    at_once = job.numerics.passes_at_once(16 * 64)
    for name, studies in job.founding.items():
        assert job.in_flight_of(name) >= 2 * at_once * studies / sum(job.founding.values())
    assert job.in_flight_of("hospital-0") == 4 < job.in_flight
    assert job.staleness_steps >= 3 * at_once
    credits = capacity.credits_for(job, 64)
    assert job.trunk_memory_mib >= capacity.budget_mib_for(credits, RESNET.trunk)
    assert (
        offer(Means(credits, 16, 60, 0, False, 16, has_long_passes=True), 3600, 0) >= at_once / 16
    )


@pytest.mark.parametrize(("gib", "threads"), [(256, 1), (100, 2), (64, 4)])
def test_a_pass_has_the_fewest_threads_that_fit_the_memory(gib: int, threads: int) -> None:
    job = choose(UNEVEN, RESNET, 32, gib, True)
    assert job.numerics.threads_a_pass == threads
    assert 3 * job.trunk_memory_mib + 294 * job.open_steps < gib << 10
    assert job.usual_lease_s > 60 / threads
    assert job.timing_of_nodes.reclaim_s > 4 / threads > UNEVEN.timing_of_nodes.reclaim_s


def test_steps_that_wait_for_a_shared_sum_have_places_in_flight() -> None:
    lone, shared = (Needs(TrunkSizes(300 * MIB, mib * MIB, 0), 5 * MIB, MIB) for mib in (6, 90))
    chosen = [choose(UNEVEN, needs, 32, 128, True).in_flight for needs in (lone, shared)]
    assert chosen == [6, 20]


def test_a_large_server_has_memory_for_groups_though_it_lacks_some_for_its_credits() -> None:
    job, sizes = choose(ALLIANCE, RESNET, 64, 240, False), RESNET.trunk
    for_passes = bytes_for_passes(job.trunk_memory_mib << 20, sizes.pass_bytes, sizes.weights_bytes)
    spare_bytes = spared_by_passes(for_passes, sizes.pass_bytes, credits=1000)
    assert bytes_for_groups(job, sizes.weights_bytes, spare_bytes) >= 7 * sizes.weights_bytes
    assert spared_by_passes(15 * sizes.pass_bytes, sizes.pass_bytes, credits=16) == 0


def test_what_a_job_sets_is_obeyed() -> None:
    given = replace(ALLIANCE, in_flight=9, trunk_memory_mib=9000)
    job = choose(given, RESNET, 64, 240, False, "in_flight", "threads_a_pass", "trunk_memory_mib")
    assert (job.in_flight, job.numerics.threads_a_pass, job.trunk_memory_mib) == (9, 1, 9000)
    assert own_in_flight(job, "hospital-0", step_bytes=MIB, memory_bytes=MIB) == 9


def test_a_short_job_with_short_passes_keeps_the_usual_settings() -> None:
    short = Job(studies=(8000, 24_000))
    job = choose(short, SMALL, 32, 128, True)
    assert job.identity() == short.identity() and job.usual_lease_s == short.usual_lease_s


def test_a_hospital_keeps_no_more_steps_than_fit_half_its_memory() -> None:
    job = UNEVEN.with_chosen(Chosen(in_flight=20))
    kept = [own_in_flight(job, "hospital-3", 512 * MIB, gib << 30) for gib in (0, 8, 64)]
    assert kept == [1, 8, 20]


def test_a_chosen_value_that_is_edited_counts_as_set(tmp_path: Path) -> None:
    job = UNEVEN.with_chosen(Chosen(in_flight=20, trunk_memory_mib=9000))
    write_toml(path := tmp_path / "copy.toml", replace(job, trunk_memory_mib=7000))
    assert "in_flight" in left_open(path) and "trunk_memory_mib" not in left_open(path)


@pytest.mark.usefixtures("long_passes")
@pytest.mark.parametrize(("begun", "resumed"), [("", ""), ("", "run"), ("run", "run")])
def test_a_run_keeps_its_choices_on_another_machine(
    begun: str, resumed: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := RunFolder(tmp_path / "run")).root.mkdir()
    (tmp_path / begun / "job.toml").write_text(JOB)
    identities = []
    for place, cores in (begun, 32), (resumed, 2):
        machine = Machine(cores=cores, memory_mib=64 << 10)
        monkeypatch.setattr(preparation, "this_machine", lambda machine=machine: machine)
        with preparation.prepared(tmp_path / place / "job.toml", folder) as (job, logbook):
            assert (job.numerics.threads_a_pass, job.in_flight) == (4, 13)
            assert folder.job().chosen == job.chosen  # as the nodes read it
            identities += [logbook.job, job.identity(), folder.job().identity()]
    assert len({*identities}) == 1
    assert folder.job().trunk_memory_mib == 512


@pytest.mark.usefixtures("long_passes")
def test_kits_keep_their_choices_and_a_server_minds_its_own_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "job.toml").write_text(JOB)
    hosts = "".join(f'{name} = "127.0.0.1"\n' for name in ("trunk-0", "trunk-1", *MEMBERS))
    folder, alliance = RunFolder(tmp_path / "kits"), tmp_path / "alliance.toml"
    for cores in 16, 256:
        alliance.write_text(f'job = "job.toml"\nthreads.trunk = {cores}\n[hosts]\n{hosts}')
        provision(alliance, folder, is_trial=True)
        job = folder.kit("trunk-0").job()
        assert (job.numerics.threads_a_pass, job.in_flight) == (4, 13)
        assert folder.node(OPERATOR).server_machine.cores == cores
    monkeypatch.setattr(capacity, "usable_memory_bytes", lambda: 3 << 30)
    own_mib = capacity.own_budget_mib(job, folder.kit("trunk-0").node("trunk-0"), SMALL.trunk)
    assert 512 < own_mib < 1536 < job.trunk_memory_mib


@pytest.mark.parametrize(("disks", "is_told"), [("", True), ("disks.history_mib = 2048", False)])
def test_the_operator_is_told_of_a_history_that_nothing_bounds(
    disks: str, is_told: bool, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    (path := tmp_path / "job.toml").write_text(f"studies = [3_200_000]\n{disks}")
    tried(load_job(path), path, None, is_new=True)  # as `provision` and `submit` do
    assert ("grows to about 5." in caplog.text and "`history_mib`" in caplog.text) == is_told
