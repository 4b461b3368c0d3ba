"""Every command that begins to train refuses an idle key, and no stored job or example has one."""

import shutil
from pathlib import Path
from unittest import mock

import pytest

import splitledger
from splitledger.cli.results import exporting
from splitledger.cluster.preparation import prepared
from splitledger.config.files import write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.idle_keys import Traits, refuse_idle_keys
from splitledger.config.job import MEMBERS, load_job
from splitledger.config.versions import THIRD
from splitledger.errors import BadInputError
from splitledger.jobs import offers
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.learning.network.check import check_network
from splitledger.operations.provision import provision
from tests.keys import effects
from tests.keys.project import write_keys
from tests.keys.table import FOLDER, NPZ, OWN, PARTS, STAND_IN, options, rates
from tests.repository import EXAMPLES

IDLE = OWN | rates(0.1, *PARTS)
SAID = "`training.trunk_learning_rate` would have no effect, because the network brings its own"


def provisioned(home: Path, root: Path, keys: dict, is_trial: bool = True) -> QueueReplica:
    hosts = "\n".join(f'{name} = "localhost"' for name in ("trunk-0", *MEMBERS))
    job_file = write_keys(home / "first.toml", keys | {"trunk_servers": 1})
    (alliance := home / "alliance.toml").write_text(f'job = "{job_file}"\n[hosts]\n{hosts}')
    provision(alliance, RunFolder(root), is_trial)
    return QueueReplica(RunFolder(root).node_file(OPERATOR))


def submit(queue: QueueReplica, home: Path, keys: dict) -> None:
    draft = queue.kit.root / "draft"
    offers.read_job(queue, write_keys(home / "next.toml", keys), "next", draft)
    shutil.rmtree(draft, ignore_errors=True)


def test_a_script_is_told_of_every_idle_key_and_no_run_is_made(home, tmp_path) -> None:
    job_file = write_keys(home / "sweep.toml", OWN | rates(0.1, "trunk"))
    with pytest.raises(BadInputError, match=f"this call's job: {SAID}") as refusal:
        splitledger.train(tmp_path / "run", job_file, training={"momentum": 0.5})
    assert "`training.momentum`" in str(refusal.value) and "`network.options`" in str(refusal.value)
    assert not (tmp_path / "run").exists()


def test_run_refuses_a_key_that_only_the_file_shows(home, tmp_path) -> None:
    with pytest.raises(BadInputError, match=r"`training\.optimiser` would have no effect"):
        effects.preparation(write_keys(home / "muon.toml", OWN | {"training.optimiser": "muon"}))


@pytest.mark.parametrize(
    ("keys", "said"),
    [
        (IDLE, SAID),
        (STAND_IN | {"network.options": {"width": 4}}, "the built-in network"),
        (NPZ | {"network.build": "lacking:build", "data.held_out": 9}, "`data.held_out`"),
        (STAND_IN | {"disks.mirror": True}, "`mirror` in each hospital's node file"),
    ],
    ids=["own optimisers", "stand-in", "code that is not here", "mirror"],
)
def test_provision_and_submit_refuse(home, tmp_path, keys: dict, said: str) -> None:
    with pytest.raises(BadInputError, match=said):
        provisioned(home, tmp_path / "refused", keys)
    assert not (tmp_path / "refused").exists()
    queue = provisioned(home, tmp_path / "alliance", STAND_IN | {"studies": [40, 24]})
    with pytest.raises(BadInputError, match=said):
        submit(queue, home, keys)


def test_submit_refuses_a_way_to_read_scans_that_no_hospital_was_given(home, tmp_path) -> None:
    first = FOLDER | {"scans.blank": "absent"}
    submit(queue := provisioned(home, tmp_path / "alliance", first), home, first)
    submit(queue, home, first | {"scans.window": [0, 99], "network.one_model": True})
    with pytest.raises(BadInputError, match=r"`scans\.window` would have no effect.*node file"):
        submit(queue, home, first | {"scans.window": [0, 99]})


def test_a_node_refuses_what_the_operator_could_not_try(home) -> None:
    with pytest.raises(BadInputError, match=SAID):
        check_network(load_job(write_keys(home / "idle.toml", IDLE)), 1, "hospital-0")


def test_fit_refuses(home) -> None:
    job_file = write_keys(home / "idle.toml", FOLDER | options(own=PARTS) | rates(0.1, "trunk"))
    with pytest.raises(BadInputError, match=SAID):
        exporting.fit(job_file, str(home / "site"))


def test_a_run_that_an_earlier_release_began_resumes_with_its_idle_keys(home, tmp_path) -> None:
    job_file = write_keys(home / "old.toml", IDLE | {"data.held_out": 9, "trunk_servers": 1})
    folder = RunFolder(tmp_path / "run")
    with mock.patch("splitledger.config.job.NEWEST", THIRD), prepared(job_file, folder):
        pass
    for path in job_file, folder.job_file:
        with prepared(path, folder) as (job, _):
            assert job.versions == THIRD
    effects.acceptance(folder.job_file)
    with (
        pytest.raises(BadInputError, match=SAID),
        prepared(folder.job_file, RunFolder(home / "new")),
    ):
        pass


def test_the_defaults_that_our_own_copy_spells_out_are_not_taken_as_set(home) -> None:
    keys = (
        NPZ | options(own=PARTS, slows=True) | {"network.one_model": True, "training.patience": 1}
    )
    write_toml(copy := home / "copy.toml", load_job(write_keys(home / "own.toml", keys)))
    assert all(key in copy.read_text() for key in ("muon", "decay", "keep_best", "common_start"))
    effects.acceptance(copy)


@pytest.mark.parametrize("path", sorted(EXAMPLES.rglob("*.toml")), ids=lambda path: path.name)
def test_no_example_has_a_key_that_is_idle_with_any_network(path: Path) -> None:
    if "studies" in path.read_text():
        refuse_idle_keys(load_job(path), path, Traits())


def test_a_real_alliance_refuses_a_key_that_only_a_hospital_may_set(home, tmp_path) -> None:
    keys = FOLDER | {"scans.skip_missing_files": True}
    with pytest.raises(BadInputError, match=r"`scans\.skip_missing_files` would have no effect"):
        provisioned(home, tmp_path / "refused", keys, is_trial=False)
    assert not (tmp_path / "refused").exists()
