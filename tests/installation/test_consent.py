"""Which jobs count towards a site's total of label privacy, and what its policy answers."""

import asyncio
import contextlib
import shutil
import subprocess
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import MEMBERS
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.jobs import commands, consent
from splitledger.jobs.duties import Duty
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.provision import provision
from splitledger.protocol.notices import (
    Close,
    CodeFile,
    Offer,
    Plan,
    Statement,
)
from splitledger.protocol.queue import Queued
from tests.clusters import SPLITLEDGER, write_job
from tests.installation.lonely import Lonely

FOUNDER, LATECOMER = "hospital-0", "hospital-1"


@pytest.fixture(scope="module")
def alliance(tmp_path_factory: pytest.TempPathFactory) -> RunFolder:
    """Its first job has spent ε = 1."""
    home = tmp_path_factory.mktemp("alliance")
    write_job(home, "studies = [64]", "trunk_servers = 1", "[privacy]\nlabel_epsilon = 1")
    hosts = [f'{name} = "127.0.0.{n + 1}"' for n, name in enumerate([*MEMBERS, "trunk-0"])]
    lines = ['job = "job.toml"', "admitted = [64]", "[hosts]", *hosts]
    (home / "alliance.toml").write_text("\n".join(lines))
    provision(home / "alliance.toml", folder := RunFolder(home / "alliance"), is_trial=True)
    return folder


class Site:
    """A `Lonely` node, for tests that have no event loop."""

    def __init__(self, alliance: RunFolder, home: Path, name: str = FOUNDER) -> None:
        self.node = Lonely(alliance, home, name)
        self.copy = self.node.copy
        self.node.contacts.close()

    def hears(self, author: str, statement: Statement) -> Queued:
        return asyncio.run(self.node.hears(author, statement))

    def is_offered(
        self, epsilon: float | None, *findings: str, more: str = "", **files: CodeFile
    ) -> Queued:
        text = f"studies = [64]\n{more}\n[data]\nfindings = {list(findings)}\n[privacy]\n"
        text += f"label_epsilon = {epsilon}" if epsilon else ""
        attempt = self.copy.queue.next_attempt
        plan = Plan(self.copy.config.run, f"job-{attempt}", text, "stand-in", files, {})
        return self.hears(OPERATOR, Offer(plan.run, attempt, plan))

    def says(self, job: Queued, *answers: str) -> Queued:
        for each in answers:
            asyncio.run(self.node.answers(job, each))
        return self.copy.queue.by_run[job.run]

    def accepts(self, job: Queued, total: float | None) -> bool:
        try:
            consent.require_acceptable(self.copy, job, Policy(max_total_label_epsilon=total))
        except BadInputError:
            return False
        return True


@pytest.fixture
def site(alliance: RunFolder, tmp_path: Path) -> Site:
    return Site(alliance, tmp_path)


@pytest.mark.parametrize(
    ("answers", "trace", "total"),
    [
        ((), None, 5),
        (("declined",), "began", 5),
        (("approved",), None, 7),
        (("approved", "declined"), None, 5),
        (("approved", "declined"), "began", 7),
        (("approved", "declined"), "history", 7),  # though the servers say nothing of it
    ],
)
def test_an_approved_job_counts_unless_the_site_withdrew_in_time(
    site, answers, trace, total
) -> None:
    earlier = site.is_offered(2)
    if trace == "began":
        asyncio.run(site.node.hears_it_open(earlier.run))
    earlier = site.says(earlier, *answers)
    if trace == "history":
        (history := lay_out(site.copy, earlier).history_path).parent.mkdir(exist_ok=True)
        history.touch()
    job = site.says(site.is_offered(4), "approved")
    assert site.accepts(job, total) and not site.accepts(job, total - 1e-6)


def test_a_job_that_begins_after_the_site_has_declined_it_spends_nothing(site: Site) -> None:
    text, run = "studies = [64, 64]\n[privacy]\nlabel_epsilon = 2", site.copy.config.run
    earlier = asyncio.run(site.node.hears_of(Plan(run, "two", text, "stand-in", {}, {})))
    site.says(earlier, "approved", "declined")
    asyncio.run(site.node.hears_it_open(earlier.run))
    assert site.accepts(job := site.is_offered(4), 5)
    policy = Policy(answer_automatically=True, share_scores=True, max_automatic_scores=4)
    assert consent.may_approve(site.copy, job, policy)
    assert not consent.may_approve(site.copy, job, replace(policy, share_evaluation=True))


@pytest.mark.parametrize("had_joined", [False, True])
@pytest.mark.parametrize("end", ["declined", "failed"])
def test_the_first_job_counts_only_if_the_site_may_have_joined_it(site, end, had_joined) -> None:
    first = asyncio.run(site.node.hears_it_open(site.copy.config.run))
    if had_joined:
        site.copy.credentials.note_joined()
    if end == "declined":
        site.says(first, "declined")
    else:
        asyncio.run(site.node.hears_it_end(first.run, "broken"))
    assert site.accepts(job := site.is_offered(4), 4) != had_joined
    site.copy.credentials.note_joined()  # in the later job
    assert site.accepts(job, 4) != had_joined
    site.says(first, "declined")
    assert site.accepts(job, 4) != had_joined


def test_each_finding_has_its_own_total_however_it_is_spelt(site: Site) -> None:
    site.says(site.is_offered(0.1, "Pleural_Effusion", "mass"), "approved")
    assert site.accepts(site.is_offered(0.3, "nodule"), 0.3)
    assert site.accepts(site.is_offered(0.2, "mass"), 0.3)  # though 0.1 + 0.2 > 0.3 in floats
    job = site.is_offered(0.3, "nodule", "pleural effusion")
    with pytest.raises(BadInputError, match=r"epsilon 0\.4 on pleural effusion"):
        consent.require_within_total(site.copy, job, Policy(max_total_label_epsilon=0.3))


def test_the_labels_of_a_dataset_have_one_total_whatever_they_are_called(site: Site) -> None:
    site.copy.config = replace(site.copy.config, scans=Scans(dataset="ours:studies"))
    site.says(site.is_offered(2, "mass"), "approved")
    job = site.is_offered(4, "lump")
    assert site.accepts(job, 7) and not site.accepts(job, 6)


def test_a_policy_leaves_a_job_to_a_person_once_many_scores_would_be_shared(site: Site) -> None:
    policy = Policy(answer_automatically=True, share_scores=True)
    answers = []
    for _ in range(50):  # with two scores each, as has the first job
        answers.append(bool(consent.automatic_answer(site.copy, job := site.is_offered(1), policy)))
        site.says(job, "approved")
    assert answers == [True] * 49 + [False]


@pytest.mark.parametrize(
    ("decided", "approved"),
    [({}, 2), ({"max_total_label_epsilon": 7}, 3), ({"allow_unprotected_labels": True}, 4)],
)
def test_many_jobs_get_no_more_privacy_unasked_than_one_could(site, decided, approved) -> None:
    policy, answers = Policy(answer_automatically=True, **decided), []
    with mock.patch.object(type(site.copy.credentials), "is_of_a_trial", lambda _: False):
        for _ in range(4):
            answer = consent.automatic_answer(site.copy, job := site.is_offered(2), policy)
            answers.append(bool(answer) and answer[0].says == "approved")
            site.says(job, "approved")
    assert answers == [True] * approved + [False] * (4 - approved)


def test_a_job_that_protects_no_label_spends_everything(site: Site) -> None:
    bare = site.says(site.is_offered(None), "approved")
    assert site.accepts(bare, None)
    with pytest.raises(BadInputError, match="all its label privacy"):
        consent.require_within_total(
            site.copy, site.is_offered(1), Policy(max_total_label_epsilon=9)
        )


@pytest.mark.parametrize(
    ("name", "known", "has_history", "counts"),
    [
        (LATECOMER, None, False, True),  # the job has not ended
        (LATECOMER, (), False, True),  # it has failed, and may be tried again
        (LATECOMER, (FOUNDER,), False, False),
        (LATECOMER, (FOUNDER,), True, True),
        (LATECOMER, (FOUNDER, LATECOMER), False, True),
        (FOUNDER, (LATECOMER,), False, True),
    ],
)
def test_the_first_job_counts_unless_it_ended_before_the_site_came(
    alliance, tmp_path, name, known, has_history, counts
) -> None:
    site = Site(alliance, tmp_path, name)
    if known is not None:
        site.hears("trunk-0", Close(site.copy.config.run, 0, "", (), bool(known), known))
    if has_history:
        (history := site.copy.config.history_path).parent.mkdir(exist_ok=True)
        history.touch()
    spent = consent.spent(site.copy, consent.approved_jobs(site.copy))
    assert spent == ({"all labels": 1} if counts else {})


def test_a_failed_first_job_counts_although_its_log_lacks_the_site(alliance, tmp_path) -> None:
    site = Site(alliance, tmp_path, LATECOMER)
    site.hears("trunk-0", Close(site.copy.config.run, 0, "broken", (), known=(FOUNDER,)))
    assert consent.spent(site.copy, consent.approved_jobs(site.copy)) == {"all labels": 1}


@pytest.mark.parametrize(
    ("terms", "says"),
    [
        ({}, "approved"),
        ({"answer_automatically": False}, None),
        ({"findings": ("nodule",)}, None),
        ({"findings": ("mass",)}, "approved"),
        ({"model_code": ()}, None),
        ({"max_label_epsilon": 1}, "declined"),
        ({"max_total_label_epsilon": 1, "model_code": ()}, "declined"),
    ],
)
def test_a_policy_approves_only_what_it_names(site: Site, terms: dict, says: str | None) -> None:
    policy = Policy(**{"answer_automatically": True, "findings": ("mass", "nodule"), **terms})
    found = consent.automatic_answer(site.copy, site.is_offered(2, "mass"), policy)
    assert (found and found[0].says) == says
    assert not consent.automatic_answer(site.copy, site.copy.queue.jobs[0], policy)


@pytest.mark.parametrize("total", [2, 9])
def test_a_file_that_cannot_be_read_just_then_changes_no_answer(site: Site, total: int) -> None:
    """Each reading of the node file fails in turn, as while a script writes that file again."""
    job, real = site.is_offered(2), consent.read_node
    policy = Policy(answer_automatically=True, max_total_label_epsilon=total)
    with mock.patch.object(consent, "read_node", wraps=real) as reading:
        due = consent.automatic_answer(site.copy, job, policy)[0].says
    assert due == ("declined" if total == 2 else "approved") and reading.call_count > 2
    for turn in range(reading.call_count):
        answers = [real(site.copy.node_file)] * 99
        answers[turn] = BadInputError("`name` is missing")
        failing = mock.patch.object(consent, "read_node", side_effect=answers)
        with failing, pytest.raises(BadInputError, match="is missing"):
            consent.automatic_answer(site.copy, job, policy)


@pytest.mark.parametrize(("limit", "says"), [(1, "declined"), (9, "approved")])
def test_no_answer_rests_on_a_node_file_that_is_still_being_written(
    site: Site, monkeypatch: pytest.MonkeyPatch, limit: int, says: str
) -> None:
    job, path, serve = site.is_offered(2), site.copy.node_file, site.node.as_site()
    policy = Policy(answer_automatically=True, max_label_epsilon=limit)
    write_toml(path, replace(read_toml(path, NodeConfig), policy=policy))
    rest = ["# the last line\n"]

    async def sleep(_: float) -> None:
        with path.open("a") as file:
            file.writelines(rest)
        rest.clear()

    monkeypatch.setattr(consent.asyncio, "sleep", sleep)
    for unanswered in [FOUNDER], []:
        asyncio.run(serve._answer())
        assert site.copy.job(job.run).unanswered == unanswered
    assert getattr(site.copy.job(job.run), says) == {FOUNDER}


def test_a_policy_approves_no_code_before_it_has_come_as_it_was_offered(site: Site) -> None:
    job, policy = site.is_offered(2, code=CodeFile(1, bytes(32))), Policy(answer_automatically=True)
    assert not consent.automatic_answer(site.copy, job, policy)
    folder_of(site.copy, job).code.mkdir()
    with pytest.raises(BadInputError, match="added or removed"):
        consent.automatic_answer(site.copy, job, policy)


@pytest.mark.parametrize(
    ("total", "has_heard_all", "doubts"), [(4, False, True), (4, True, False), (None, False, False)]
)
def test_a_total_is_in_doubt_until_the_servers_are_heard(total, has_heard_all, doubts) -> None:
    contacts = mock.Mock(has_heard_all=has_heard_all, silent=["trunk-1"])
    assert (
        bool(consent.doubt_about_total(contacts, Policy(max_total_label_epsilon=total))) == doubts
    )


def test_an_offers_job_file_never_lies_there_without_the_sites_policy(site: Site) -> None:
    """A command that is given the job file looks for the policy beside it."""
    job = site.is_offered(1)
    site.copy.node_file.write_text("[half edited")
    with pytest.raises(BadInputError, match="not valid TOML"):
        lay_out(site.copy, job)
    assert not folder_of(site.copy, job).job_file.exists()


@pytest.mark.parametrize(
    ("hospitals", "final_position", "may_approve"),
    [((FOUNDER,), 9, True), ((), 9, False), ((FOUNDER,), 0, False)],
)
def test_a_site_approves_an_ended_job_only_to_rebuild_its_own_model(
    site: Site,
    monkeypatch: pytest.MonkeyPatch,
    hospitals: tuple[str, ...],
    final_position: int,
    may_approve: bool,
) -> None:
    """Its disk is new, and a thief's answer has replaced its own at the servers."""
    job = site.is_offered(1)
    asyncio.run(site.node.hears_it_end(job.run, "stopped", hospitals, final_position > 0))
    monkeypatch.setattr(commands, "up_to_date", lambda _: contextlib.nullcontext(mock.AsyncMock()))
    monkeypatch.setattr(commands, "say", mock.AsyncMock())
    monkeypatch.setattr(commands.code, "require_as_claimed", mock.Mock())
    with contextlib.nullcontext() if may_approve else pytest.raises(BadInputError, match="failed"):
        asyncio.run(commands.approve(site.copy, job.name, None))
    assert site.copy.queue.by_run[job.run].is_approved_by(FOUNDER) == may_approve


def test_only_a_person_accepts_pruning_without_a_mirror(site: Site) -> None:
    policy = Policy(answer_automatically=True)
    job = site.is_offered(2, more="[disks]\nprune_unmirrored = true")
    assert consent.may_approve(site.copy, site.is_offered(2), policy)
    assert not consent.may_approve(site.copy, job, policy)
    site.copy.config = replace(site.copy.config, mirror="elsewhere")
    assert consent.may_approve(site.copy, job, policy)


def test_the_first_jobs_process_keeps_the_total_without_serve(site: Site) -> None:
    """That job may have been tried again, after another had taken its share."""
    site.says(site.is_offered(2), "approved")
    path = site.copy.node_file
    path.write_text(path.read_text().replace("[policy]", "[policy]\nmax_total_label_epsilon = 2.5"))
    done = subprocess.run(
        [*SPLITLEDGER, "hospital", path], capture_output=True, timeout=120, check=False
    )
    assert done.returncode == 2 and b"epsilon 3" in done.stderr


@pytest.mark.parametrize("joins", [False, True])
def test_a_retried_first_job_counts_only_once_the_site_is_about_to_join_it(site, joins) -> None:
    """If it joins, the job counts even after the site has lost every trace of that."""
    node, first = site.node, site.copy.queue.first
    asyncio.run(node.hears_it_end(first.run, "broken"))
    assert site.accepts(job := site.is_offered(0.5), 0.5)
    site.copy.credentials.note_joined()  # in the later job
    site.hears(OPERATOR, first.offer(attempt := site.copy.queue.next_attempt))
    asyncio.run(node.hears_it_open(first.run))
    limit = f"[policy]\nmax_label_epsilon = {1 if joins else 0.5}"
    site.copy.node_file.write_text(site.copy.node_file.read_text().replace("[policy]", limit))
    with contextlib.suppress(BadInputError):
        asyncio.run(node.as_site("start")._prepare(Duty(first.run, attempt, basis="start")))
    shutil.rmtree(site.copy.kit.queue)
    records, site.copy = site.copy.queue.records, QueueReplica(site.copy.node_file)
    site.copy.take(0, records)
    assert site.accepts(job, 0.5) != joins
