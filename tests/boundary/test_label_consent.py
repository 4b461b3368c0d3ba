"""Only a hospital's own records let a job go without label protection."""

import asyncio
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import Privacy
from splitledger.config.policy import Policy, asked_of_the_sites
from splitledger.config.versions import FIRST, FOURTH, SECOND
from splitledger.console.terminal.jobs import in_full
from splitledger.errors import BadInputError
from splitledger.hospital.label_consent import label_refusal, note_asked, require_whole_protection
from splitledger.hospital.rewinding import rewind
from splitledger.jobs import consent
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.learning.studies import Census
from splitledger.protocol.notices import Offer, Plan
from splitledger.protocol.ports import HistoryLine
from tests.alliance.kits import Kits
from tests.boundary import scene
from tests.clusters import splitledger
from tests.installation.lonely import extend, signed_by

SITE, KEY = "hospital-0", "allow_unprotected_labels"


@pytest.fixture(scope="module")
def real(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Kits]:
    """An alliance that is no trial, and whose job has no `label_epsilon`."""
    lines = "studies = [8, 8]", "trunk_servers = 2", "batch_size = 2"
    with Kits(tmp_path_factory.mktemp("real"), *lines) as kits:
        kits.provision()
        kits.enrol(SITE)
        yield kits


@pytest.fixture
def kit(real: Kits, tmp_path: Path) -> RunFolder:
    return RunFolder(shutil.copytree(real.kit(SITE), tmp_path / "kit"))


def has_trained(kit: RunFolder) -> None:
    kit.history(SITE).parent.mkdir(exist_ok=True)
    kit.history(SITE).write_text("a step\n")


def test_everybody_is_told_before_anything_leaves(real: Kits, kit: RunFolder) -> None:
    assert KEY in splitledger("provision", real.file, "--dir", real.root).stderr
    assert "failed  labels" in splitledger("preflight", kit.root, status=1).stdout
    assert KEY in splitledger("start", kit.root, status=2).stderr
    assert not kit.egress(SITE).exists()


def test_a_job_cannot_pass_for_an_old_one_or_for_a_trial(kit: RunFolder) -> None:
    write_toml(kit.job_file, replace(kit.job(), versions=FIRST, folder_format=5))
    (mirror := kit.root.parent / "mirror").mkdir()
    write_toml(kit.node_file(SITE), replace(kit.node(SITE), trial=True, mirror=str(mirror)))
    (kit.credentials(SITE) / "trial").write_bytes(bytes(16))
    kit.launcher.mkdir()
    for _ in range(2):  # as the first start leaves records
        assert KEY in splitledger("start", kit.root, status=2).stderr


def test_a_new_kit_may_not_come_with_the_consent(real: Kits, tmp_path: Path) -> None:
    real.accept_unprotected_labels("hospital-1")
    words = "certificate", "request", real.kit("hospital-1"), "--out", tmp_path / "csr"
    assert KEY in splitledger(*words, status=2).stderr


def test_a_job_that_the_hospital_began_before_it_was_asked_goes_on(kit: RunFolder) -> None:
    has_trained(kit)
    old, config = kit.job().with_versions(FIRST), load_kit(kit.root)
    note_asked(old, config)
    assert not label_refusal(old, config)
    assert label_refusal(kit.job(), config)
    asyncio.run(rewind(config, None))
    note_asked(old, config)
    assert not label_refusal(old, config)


@pytest.mark.parametrize("epsilon", [None, 2.0])
def test_a_history_that_follows_the_question_is_no_consent(kit: RunFolder, epsilon) -> None:
    """The hospital has taken its consent back, or was sent another job file."""
    old, config = kit.job().with_versions(FIRST), load_kit(kit.root)
    first = replace(old, privacy=Privacy(label_epsilon=epsilon))
    willing = replace(config, policy=Policy(allow_unprotected_labels=not epsilon))
    assert not label_refusal(first, willing)
    note_asked(first, willing)
    has_trained(kit)
    assert label_refusal(old, config)


@pytest.mark.parametrize("claim", ["", "versions = {rules = 1, arithmetic = 1}"])
def test_an_offer_is_refused_until_the_policy_accepts_it(real: Kits, kit: RunFolder, claim) -> None:
    has_trained(kit)  # in the first job, which must not count for another
    copy = QueueReplica(kit.node_file(SITE))
    plan = Plan(copy.config.run, "next", f"studies = [64]\n{claim}", "stand-in", {}, {})
    offer = Offer(plan.run, copy.queue.next_attempt, plan)
    asyncio.run(extend(home := RunFolder(real.root), copy, signed_by(home, "operator", offer)))
    job = copy.job(plan.run)

    assert KEY in "".join(in_full(copy, job, {}))
    with pytest.raises(BadInputError, match=KEY):
        consent.require_acceptable(copy, job, Policy())
    consent.require_acceptable(copy, job, Policy(allow_unprotected_labels=True))


def test_a_hospital_that_takes_its_consent_back_keeps_its_model(tmp_path: Path) -> None:
    lines = "studies = [8]", "trunk_servers = 2", "batch_size = 2"
    with Kits(tmp_path, *lines) as kits:
        kits.provision()
        kits.enrol(SITE)
        kits.accept_unprotected_labels(SITE)
        kits.start(*kits.job.nodes)
        assert kits.processes[SITE].wait(200) == 0
        assert (kits.credentials(SITE).folder / "labels-asked").exists()
        kits.edit(SITE, f"{KEY} = true", f"{KEY} = false")
        splitledger("evaluate", kits.kit(SITE))
        assert KEY in splitledger("replay", kits.kit(SITE), status=2).stderr


@pytest.mark.parametrize("epsilon", [5.5, 1e9])
def test_an_epsilon_that_flips_hardly_a_label_is_no_protection(kit: RunFolder, epsilon) -> None:
    job, config = replace(kit.job(), privacy=Privacy(label_epsilon=epsilon)), load_kit(kit.root)
    assert KEY in (label_refusal(job, config) or "") and KEY in "".join(asked_of_the_sites(job))
    assert not label_refusal(replace(job, privacy=Privacy(label_epsilon=5)), config)
    assert not label_refusal(job, replace(config, policy=Policy(allow_unprotected_labels=True)))
    has_trained(kit)
    assert not label_refusal(job.with_versions(FIRST), config)


@pytest.mark.parametrize("census", [Census(8, [1], {}), Census(8, [0], {1: 1})])
def test_an_old_job_that_would_expose_labels_is_not_trained(kit: RunFolder, census) -> None:
    job, config = replace(kit.job(), privacy=Privacy(label_epsilon=1)), load_kit(kit.root)
    old, studies = job.with_versions(SECOND), mock.Mock(census=lambda: census)
    require_whole_protection(job, config, studies)
    require_whole_protection(old, config, mock.Mock(census=lambda: Census(8, [0], {})))
    config.history_path.parent.mkdir(exist_ok=True)
    config.history_path.touch()
    with pytest.raises(BadInputError, match=KEY):
        require_whole_protection(old, config, studies)
    saved = msgspec.json.encode(HistoryLine(0.0, "a step", "saved")) + b"\n"
    old = replace(old, batch_size=4)
    config.history_path.write_bytes(saved)
    with pytest.raises(BadInputError, match=KEY):
        require_whole_protection(old, config, studies)
    with pytest.raises(BadInputError, match=KEY):
        require_whole_protection(old, config, studies, saved=1)
    require_whole_protection(old, config, studies, saved=2)  # as the log has what the history lost
    config.history_path.write_bytes(2 * saved)  # a whole epoch, after which nothing is new
    require_whole_protection(old, config, studies)
    (rewound := config.history_path.with_name("rewound-1")).mkdir()
    config.history_path.rename(rewound / config.history_path.name)
    require_whole_protection(old, config, studies)


def test_an_earlier_job_is_not_trained_on_repeated_studies(kit: RunFolder) -> None:
    job, config = replace(kit.job(), privacy=Privacy(label_epsilon=1)), load_kit(kit.root)
    old, census = job.with_versions(FOURTH), Census(8, [1], {1: 1})
    require_whole_protection(old, config, mock.Mock(census=lambda: census, repeated=0))
    with pytest.raises(BadInputError, match=f"has 1 such copies.*{KEY}"):
        require_whole_protection(old, config, mock.Mock(census=lambda: census, repeated=1))


def test_a_hospital_decides_by_the_log_before_it_joins(tmp_path: Path) -> None:
    told = []

    def refuse(saved) -> None:
        told.append(saved.saved)
        raise BadInputError("It would expose labels.")

    async def is_refused(stage: scene.Scene) -> None:
        account = stage.state.accounts[scene.SITE]
        before = account.incarnation
        try:
            await stage.hospital(require_consent=refuse)
        except* BadInputError:
            assert account.incarnation == before

    async def story(stage: scene.Scene) -> None:
        await is_refused(stage)
        assert "Activations" not in stage.record.sent
        async with stage.paused_midway():
            pass
        stage.record = scene.Record()  # so its history is lost, like its disk
        await is_refused(stage)

    scene.play(tmp_path, story)
    assert len(told) == 2 and told[0] == 0 and told[1] >= 4
