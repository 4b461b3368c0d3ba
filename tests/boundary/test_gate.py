"""Every refusal stops every sender, in the first job and in a later one, at a real hospital."""

import asyncio
import contextlib
import errno
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger import train
from splitledger.audit.egress import summarise_all
from splitledger.audit.sources.feed import Feed
from splitledger.cli import alliance as enrolling
from splitledger.cli import nodes
from splitledger.config.files import as_toml, read_toml, write_toml
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import Disks
from splitledger.config.network import NetworkChoice
from splitledger.config.node import NodeConfig
from splitledger.config.own_settings import add_mark
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.console.terminal.jobs import in_full
from splitledger.errors import BadInputError
from splitledger.hospital import gate, process
from splitledger.hospital.boundary import Boundary, Parcel
from splitledger.hospital.origins import Origin
from splitledger.hospital.rewinding import rewind
from splitledger.identity.new_kits import RISKS_IN_SCANS, require_as_provisioned
from splitledger.jobs import commands, consent
from splitledger.jobs.folders import folder_of, lay_out, policy_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.origin import is_bottom_known
from splitledger.learning.network.user_code import code_digest
from splitledger.protocol.entries import Blob
from splitledger.protocol.messages import Activations, Grant, Recompute, Snapshots
from splitledger.protocol.models import Cut
from splitledger.protocol.notices import Inheritance, Plan
from splitledger.protocol.queue import Queued
from splitledger.results.evaluation import alliance, command
from splitledger.results.trunks import OverTheWire
from splitledger.system.concurrency import Waits
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until

SITE = "hospital-0"
LAX = "[privacy]\nlabel_epsilon = 6\ncommon_start = true"
SAFE = "[privacy]\nlabel_epsilon = 1"
WILLING = Policy(allow_unprotected_labels=True, allow_common_start=True, max_label_epsilon=7)


@pytest.fixture(scope="module")
def real(tmp_path_factory) -> Iterator[Kits]:
    lines = "studies = [8, 8]", "trunk_servers = 2", "batch_size = 2", LAX
    with Kits(tmp_path_factory.mktemp("real"), *lines) as kits:
        kits.provision()
        kits.enrol(SITE)
        yield kits


class Site:
    def __init__(self, real: Kits, home: Path) -> None:
        self.kit = RunFolder(shutil.copytree(real.kit(SITE), home / "kit"))
        self.sets(WILLING)
        self.copy = QueueReplica(self.kit.node_file(SITE))
        self.first = self.copy.queue.first

    def sets(self, policy: Policy | None) -> None:
        path = self.kit.node_file(SITE)
        write_toml(path, replace(read_toml(path, NodeConfig), policy=policy))

    def says(self, job: Queued, answer) -> Queued:
        self.copy.record(consent.answer(self.copy, job, answer))
        return self.copy.job(job.run)

    def approves(self, privacy: str, after: Queued | None = None, heir: str = SITE) -> Queued:
        copy, text, start = self.copy, f"studies = [8]\n{privacy}", None
        if after:
            text += f'\n[start]\nrun = "{after.name}"\nsnapshot = 0'
            start = Inheritance(after.run, 0, Blob("state", "0", bytes(16)), {heir: bytes(16)})
        plan = Plan(copy.config.run, f"j{len(copy.known_jobs)}", text, "stand-in", {}, {}, start)
        approval = consent.answer(copy, Queued(plan.run, plan.job, plan), "approved")
        copy.answers.add(approval, plan)
        return self.says(copy.job(plan.run), "approved")


@pytest.fixture
def site(real: Kits, tmp_path: Path) -> Site:
    return Site(real, tmp_path)


REFUSALS: dict[str, Callable[[Site, Queued], object]] = {
    "has declined": lambda site, job: site.says(job, "declined"),
    "allow_common_start": lambda site, _: site.sets(replace(WILLING, allow_common_start=False)),
    "max_label_epsilon": lambda site, _: site.sets(replace(WILLING, max_label_epsilon=2)),
    "max_total_label": lambda site, _: site.sets(replace(WILLING, max_total_label_epsilon=2)),
    "Put the table back": lambda site, _: site.sets(None),
}
OF_LABELS = {
    "allow_unprotected": lambda site, _: site.sets(replace(WILLING, allow_unprotected_labels=False))
}


async def upload(boundary: Boundary, cut: Cut, channel: mock.AsyncMock) -> None:
    """To a server that grants everything."""
    channel.receive_any.return_value = Grant()
    channel.bear = mock.Mock()
    boundary.lanes.up = lambda *_: None
    boundary.lanes.dial = lambda *_: contextlib.nullcontext(channel)
    async with boundary.exchange("trunk-0", 1) as exchange:
        await exchange.ask(Recompute(0, 1, backward=False))
        await exchange.upload(Parcel.of(bytes(cut.activation_bytes)))


@contextlib.contextmanager
def as_replay(config: NodeConfig) -> Iterator[tuple[Boundary, Cut]]:
    with Feed(config) as feed:
        yield feed.boundary, feed.model.cut


@contextlib.contextmanager
def as_predict_and_evaluate(config: NodeConfig) -> Iterator[tuple[Boundary, Cut]]:
    with contextlib.closing(OverTheWire(config, config.own_job(), cut := Cut(8, 8))) as trunk:
        yield trunk._boundary, cut


@pytest.mark.parametrize("is_later", [False, True])
@pytest.mark.parametrize("sender", [as_replay, as_predict_and_evaluate])
@pytest.mark.parametrize("words", REFUSALS)
def test_a_refusal_stops_a_command_that_is_under_way(site: Site, words, sender, is_later) -> None:
    job = site.approves(LAX) if is_later else site.first
    channel = mock.AsyncMock(peer="trunk-0")
    with sender(config := lay_out(site.copy, job)) as opened:
        asyncio.run(upload(*opened, channel))
        REFUSALS[words](site, job)
        with pytest.raises(BadInputError, match=words):
            asyncio.run(upload(*opened, channel))
    with (
        pytest.raises(BadInputError, match=words),
        sender(load_kit(Path(config.read_from))) as anew,
    ):
        asyncio.run(upload(*anew, channel))
    assert sum(isinstance(each.args[0], Activations) for each in channel.send.call_args_list) == 1


@pytest.mark.parametrize("is_later", [False, True])
@pytest.mark.parametrize("turn", [None, 1])  # under `hospital`, and under `start` or `serve`
@pytest.mark.parametrize("words", REFUSALS | OF_LABELS)
def test_a_refusal_keeps_a_hospital_from_starting(site: Site, words, turn, is_later) -> None:
    config = lay_out(site.copy, job := site.approves(LAX) if is_later else site.first)
    gate.Gate(config, config.own_job()).require(with_labels=True)
    (REFUSALS | OF_LABELS)[words](site, job)
    running = process.run_hospital(load_kit(Path(config.read_from)), turn=turn)
    with pytest.raises(BadInputError, match=words):
        asyncio.run(asyncio.wait_for(running, 60))
    assert not config.egress_path.exists()


def test_a_running_hospital_follows_its_policy_and_its_withdrawal(tmp_path: Path) -> None:
    lines = "studies = [4]", "trunk_servers = 2", "batch_size = 2", "epochs = 9000"
    with Kits(tmp_path, *lines, SAFE) as kits:
        kits.provision()
        kits.enrol(SITE)
        with (kit := RunFolder(kits.kit(SITE))).node_file(SITE).open("a") as file:
            file.write("\n[policy]\nshare_scores = true\n")
        kits.start_bare(*kits.job.nodes)
        wait_until(lambda: "held-out AUROC" in kits.said_by(SITE), within_s=200)

        kits.edit(SITE, "share_scores = true", "share_scores = false")
        wait_until(lambda: "policy has changed" in kits.said_by(SITE), within_s=120)
        kits.until_more_saved(SITE, 12)  # so it has joined again
        proposed, scored = kit.egress(SITE).read_text().count(" Propose "), kits.said_by(SITE)
        wait_until(lambda: kits.said_by(SITE)[len(scored) :].count("held-out AUROC") > 1, 120)
        assert kit.egress(SITE).read_text().count(" Propose ") == proposed

        assert "takes no part" in splitledger("decline", kit.root, "first", status=1).stderr
        assert kits.processes[SITE].wait(120) == 2
        assert "has declined" in kits.said_by(SITE)


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("is_later", [False, True])
@pytest.mark.parametrize("words", ["allow_common_start", "max_label_epsilon", "allow_unprotected"])
def test_a_job_inherits_the_risks_of_its_starts(site: Site, words, is_later, depth) -> None:
    job = lax = site.approves(LAX) if is_later else site.first
    for _ in range(depth):
        job = site.approves(SAFE, after=job)
    unrelated = site.approves(SAFE, after=lax, heir="hospital-1")
    (REFUSALS | OF_LABELS)[words](site, job)
    config, other = lay_out(site.copy, job), lay_out(site.copy, unrelated)

    with pytest.raises(BadInputError, match=f"job {lax.name},.*{words}"):
        gate.Gate(config, config.own_job()).require(with_labels=True)
    with pytest.raises(BadInputError, match=words):
        consent.require_acceptable(site.copy, job, config.policy)
    assert f"inherits the bottoms of job {lax.name}" in "".join(in_full(site.copy, job, {}))
    gate.Gate(other, other.own_job()).require(with_labels=True)


BOTTOMS = """
import torch
from torch import nn
from splitledger import SplitNetwork


class Bottom(nn.Module):
    def __init__(self, how):
        super().__init__()
        self.first, self.second = nn.Conv2d(1, 8, 2, 2), nn.Conv2d(8, 8, 1)
        self.positions = nn.Parameter(torch.arange(128.0).sin().view(1, 8, 4, 4) * 9)
        self.register_buffer("blur", torch.linspace(0, 1, 8).view(8, 1, 1, 1))
        fixed = torch.randn(8, 1, 2, 2, generator=torch.Generator().manual_seed(0))
        self.register_buffer("filters", fixed if how == "in a buffer" else None)
        if how in ("all loaded", "one new layer"):
            self.first.weight.data = fixed
        if how == "all loaded":
            self.second = nn.Identity()

    def forward(self, scans):
        values = self.second(self.first(scans))
        if self.filters is not None:
            values = nn.functional.conv2d(scans, self.filters, stride=2) + values / 100
        return nn.functional.conv2d(values, self.blur, groups=8) + self.positions


def build(setting, how):
    trunk = nn.Sequential(nn.Flatten(), nn.Linear(128, 4))
    head = nn.Linear(4, setting.findings)
    return SplitNetwork(bottom=Bottom(how), trunk=trunk, head=head, input_shape=(1, 8, 8))
"""


@pytest.fixture(scope="module")
def choice(tmp_path_factory) -> Callable[[str], NetworkChoice]:
    ((folder := tmp_path_factory.mktemp("code")) / "gated_bottoms.py").write_text(BOTTOMS)
    return lambda how: NetworkChoice(
        build="gated_bottoms:build", path=str(folder), options={"how": how}
    )


@pytest.mark.parametrize("how", ["drawn", "all loaded", "one new layer", "in a buffer"])
def test_a_bottom_is_known_however_the_code_fixes_it(choice, how) -> None:
    assert is_bottom_known(BuiltNetwork(choice(how), 1, 2, False)) == (how != "drawn")


def test_code_that_loads_its_bottom_needs_consent_also_in_its_heirs(site: Site, choice) -> None:
    drawn, loaded = (
        Origin(
            how, how[:3], replace(site.first.job, network=choice(how)), (code_digest(choice(how)),)
        )
        for how in ("drawn", "one new layer")
    )
    careful = replace(site.copy.config, policy=Policy())
    gate.require_secret_bottoms(careful, [drawn])
    for chain in [loaded], [drawn, loaded]:
        gate.require_secret_bottoms(site.copy.config, chain)
        with pytest.raises(BadInputError, match=r"servers know too.*allow_common_start"):
            gate.require_secret_bottoms(careful, chain)


@pytest.mark.parametrize("job_says", [False, True])
@pytest.mark.parametrize("policy_says", [False, True])
def test_only_the_policy_accepts_pruning_without_a_mirror(
    site: Site, job_says, policy_says
) -> None:
    job = replace(site.first.job, disks=Disks(prune_unmirrored=job_says))
    config = replace(site.copy.config, policy=Policy(allow_pruning_without_mirror=policy_says))
    assert gate.Gate(config, job).as_accepted(job).disks.prune_unmirrored == policy_says


@pytest.mark.parametrize(
    "planted",
    [
        {"policy": Policy(answer_automatically=True)},
        *({key: "../elsewhere"} for key in ("mirror", "egress", "history", "state")),
        *(
            {"scans": Scans(folder="scans", **{key: usual is False or ("brain",)})}
            for key, usual in RISKS_IN_SCANS.items()
        ),
    ],
)
def test_a_new_kit_may_not_speak_for_the_hospital(real: Kits, tmp_path: Path, planted) -> None:
    kit = RunFolder(shutil.copytree(real.kit(name := "hospital-1"), tmp_path / "kit"))
    require_as_provisioned(kit, name)
    write_toml(path := kit.node_file(name), replace(read_toml(path, NodeConfig), **planted))
    with pytest.raises(BadInputError, match=f"`{min(planted)}"):
        require_as_provisioned(kit, name)


def test_train_imports_nothing_from_a_kit_that_is_the_working_folder(site, monkeypatch) -> None:
    (site.kit.root / "typer.py").write_text("open('ran', 'w')")
    monkeypatch.chdir(site.kit.root)
    with pytest.raises(BadInputError, match="not a known key"):
        train("run", studies=[8], unknown=1)
    assert not (site.kit.root / "ran").exists()


@pytest.mark.parametrize("is_later", [False, True])
def test_approve_checks_a_job_that_is_approved_already(site: Site, monkeypatch, is_later) -> None:
    job = site.approves(LAX) if is_later else site.first
    monkeypatch.setattr(commands, "up_to_date", lambda _: contextlib.nullcontext(mock.AsyncMock()))
    monkeypatch.setattr(commands, "say", mock.AsyncMock())
    asyncio.run(commands.approve(site.copy, job.name, "stand-in"))
    with pytest.raises(BadInputError, match="has the code digest stand-in"):
        asyncio.run(commands.approve(site.copy, job.name, "0" * 32))
    OF_LABELS["allow_unprotected"](site, job)
    with pytest.raises(BadInputError, match="allow_unprotected"):
        asyncio.run(commands.approve(site.copy, job.name, None))


def test_rewind_forgets_the_evaluation_of_the_lost_model(site: Site) -> None:
    lost, new = (alliance.shareable(SITE, snapshot, {}, 10) for snapshot in (0, 1))
    folder = site.copy.credentials.folder
    assert [command._first(each, folder, 10) for each in (lost, new)] == [lost, lost]
    asyncio.run(rewind(site.copy.config, None))
    assert command._first(new, folder, 10) == new


def test_no_evaluation_leaves_for_a_closed_job(site: Site) -> None:
    site.sets(replace(WILLING, share_evaluation=True))
    config = load_kit(site.kit.root)
    with contextlib.closing(OverTheWire(config, config.own_job(), Cut(8, 8))) as trunk:
        trunk._boundary = boundary = mock.AsyncMock()
        boundary.snapshots.return_value = Snapshots(None, [], is_closed=True)
        boundary.propose.side_effect = AssertionError("it has left")
        assert asyncio.run(trunk.share(alliance.shareable(SITE, 0, {}, 10))) == []


def test_a_job_stays_spent_if_its_folder_and_the_servers_forget_it(site: Site) -> None:
    config = lay_out(site.copy, job := site.approves(SAFE))
    record = gate.Gate(config, config.own_job()).guarding(mock.AsyncMock(), Waits())
    for kind in "Activations", "FeatureGradient":
        assert not consent.may_have_run(site.copy, job)
        asyncio.run(record.note(mock.Mock(kind=kind)))
    assert consent.may_have_run(site.copy, site.says(job, "declined"))


@pytest.mark.parametrize("kind", ["Activations", "FeatureGradient"])
def test_egress_misses_the_deleted_record_of_a_job_that_has_no_model(site: Site, kind) -> None:
    config = lay_out(site.copy, job := site.approves(SAFE))
    assert not summarise_all(site.kit.root, None)[SITE].problems
    record = gate.Gate(config, config.own_job()).guarding(mock.AsyncMock(), Waits())
    asyncio.run(record.note(mock.Mock(kind=kind)))
    shutil.rmtree(folder_of(site.copy, job).root)
    [problem] = summarise_all(site.kit.root, None)[SITE].problems
    assert problem == f"the record of job {job.run} is missing"


def test_egress_of_a_jobs_folder_expects_no_other_jobs_record(site: Site) -> None:
    earlier, job = site.approves(SAFE), site.approves(SAFE)
    gate.Gate(config := lay_out(site.copy, earlier), config.own_job()).leave_trace("sent")
    lay_out(site.copy, job)
    assert not summarise_all(folder_of(site.copy, job).root, None)[SITE].problems
    assert summarise_all(site.kit.root, None)[SITE].problems  # as that record was never begun


def test_a_new_total_stops_the_first_job_if_another_has_taken_its_share(tmp_path: Path) -> None:
    lines = "studies = [4]", "trunk_servers = 2", "batch_size = 2", "epochs = 9000"
    with Kits(tmp_path, *lines, SAFE) as kits:
        kits.provision("--trial")
        copy = QueueReplica(RunFolder(kits.kit(SITE)).node_file(SITE))
        plan = Plan(copy.config.run, "later", f"studies = [8]\n{SAFE}", "stand-in", {}, {})
        copy.answers.add(consent.answer(copy, Queued(plan.run, plan.job, plan), "approved"), plan)
        copy.answers.store()
        kits.start(*kits.job.nodes)
        kits.until_more_saved(SITE)
        kits.edit(SITE, "[policy]", "[policy]\nmax_total_label_epsilon = 1.5")
        assert kits.processes[SITE].wait(120) == 2
        assert "would spend epsilon 2" in kits.said_by(SITE)


def has_started(site: Site) -> None:
    quiet = mock.patch.multiple(nodes, start_logging=mock.DEFAULT, adopt=mock.DEFAULT)
    with quiet, nodes._started("hospital", site.kit.root, "text"):
        pass


def takes_the_operators_file(site: Site, real: Kits, **keys: object) -> None:
    theirs = read_toml(RunFolder(real.kit("hospital-1")).node_file("hospital-1"), NodeConfig)
    text = as_toml(replace(theirs, servers={"trunk-7": "new:1"}, **keys))
    site.kit.node_file(SITE).write_bytes(text.replace(b"hospital-1", SITE.encode()))


@pytest.mark.parametrize(
    "planted",
    [
        {"policy": replace(WILLING, answer_automatically=True)},
        {"policy": replace(WILLING, max_label_epsilon=None)},
        {"policy": replace(WILLING, model_code=("0" * 32,)), "own_mark": "a guess"},
        {"scans": Scans(dataset="theirs:studies")},
        {"policy_from": "../network/terms.toml"},
        {"mirror": "/dev/shm"},
        {"proxy": "http://theirs:3128"},
    ],
)
def test_a_node_file_from_elsewhere_changes_no_setting_of_the_hospital(site, real, planted) -> None:
    has_started(site)
    config = lay_out(site.copy, site.approves(SAFE))
    running = gate.Gate(config, config.own_job())
    takes_the_operators_file(site, real, **{"policy": WILLING} | planted)
    assert "own_mark" in running._try_to_read() and running.policy == config.policy
    for place in site.kit.root, Path(config.read_from):
        with pytest.raises(BadInputError, match=f"`{max(planted)}"):
            load_kit(place)
    with pytest.raises(BadInputError, match="own_mark") as refusal:
        policy_of(site.copy)
    mark = str(refusal.value).split('"')[-2]
    takes_the_operators_file(site, real, **{"policy": WILLING} | planted | {"own_mark": mark})
    assert policy_of(site.copy) == planted.get("policy", WILLING)


def test_nor_does_it_take_the_hospitals_proxy_away(site, real) -> None:
    path = site.kit.node_file(SITE)
    path.write_text(f'proxy = "http://me:password@ours:3128"\n{path.read_text()}')
    has_started(site)
    assert b"password" not in (site.copy.credentials.folder / "own-settings").read_bytes()
    takes_the_operators_file(site, real, policy=WILLING)
    with pytest.raises(BadInputError, match="changes `proxy`"):
        load_kit(site.kit.root)


@pytest.mark.parametrize("is_running", [False, True])
def test_nor_does_it_pass_by_naming_other_credentials(site, real, is_running) -> None:
    has_started(site)
    config = lay_out(site.copy, job := site.approves(SAFE))
    running = gate.Gate(config, config.own_job())
    takes_the_operators_file(
        site, real, policy=replace(WILLING, share_scores=True), credentials="."
    )
    config = config if is_running else load_kit(Path(config.read_from))
    assert "own_mark" in (running if is_running else gate.Gate(config, job.job))._try_to_read()
    for reading in policy_of, consent._kit_now:
        with pytest.raises(BadInputError, match="own_mark"):
            reading(site.copy)


@pytest.mark.parametrize("is_from_a_template", [False, True])
def test_a_hospital_may_copy_its_own_settings_into_a_new_file(site, real, is_from_a_template):
    if is_from_a_template:
        takes_the_operators_file(site, real, policy=WILLING)
    has_started(site)
    looser = replace(WILLING, share_scores=True)
    if not is_from_a_template:
        site.sets(looser)
        assert policy_of(site.copy) == looser
    takes_the_operators_file(site, real, policy=looser)
    assert load_kit(site.kit.root).policy == looser


def test_a_job_stays_spent_if_the_hospitals_answers_are_lost_too(site: Site) -> None:
    config = lay_out(site.copy, job := site.approves(SAFE))
    record = gate.Gate(config, config.own_job()).guarding(mock.AsyncMock(), Waits())
    asyncio.run(record.note(mock.Mock(kind="FeatureGradient")))
    shutil.rmtree(site.kit.queue.parent)
    copy = QueueReplica(site.copy.node_file)
    later = [each for each in consent.approved_jobs(copy) if not each.is_first]
    assert consent.spent(copy, later) == {consent.ALL_LABELS: 1}
    assert consent.may_have_run(copy, later[0]) and not copy.find(job.run)  # so it is no approval


def test_egress_cannot_check_a_removed_job_whose_folder_is_deleted(site: Site, monkeypatch) -> None:
    config = lay_out(site.copy, job := site.approves(SAFE))
    gate.Gate(config, config.own_job()).leave_trace("sent")
    monkeypatch.setattr("splitledger.audit.egress.removed_runs", lambda _: {job.run})
    summary = summarise_all(site.kit.root, None)[SITE]
    assert not summary.problems and job.run in summary.unchecked[-1]


def test_the_mark_keeps_a_node_file_readable_as_notepad_saves_it(site: Site) -> None:
    config = replace(read_toml(path := site.kit.node_file(SITE), NodeConfig), own_mark=None)
    path.write_text(as_toml(config).decode(), "utf-8-sig", newline="\r\n")
    path.chmod(0o640)
    add_mark(path, config)
    assert read_toml(path, NodeConfig).own_mark and path.stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EROFS])
def test_a_mark_that_cannot_be_written_is_never_passed_over(site: Site, capsys, error) -> None:
    failing = mock.patch.object(enrolling, "add_mark", side_effect=OSError(error, "It has failed"))
    with failing, contextlib.suppress(BadInputError):
        enrolling.request(site.kit.root, out := site.kit.root.parent / "request", is_used=True)
    assert out.exists() == ("`own_mark`" in capsys.readouterr().err) == (error == errno.EROFS)


def test_a_renewal_gives_a_file_the_mark_that_it_has_lost(site: Site, real: Kits) -> None:
    has_started(site)
    takes_the_operators_file(site, real, policy=WILLING)
    add_mark(site.kit.node_file(SITE), load_kit(site.kit.root))
    site.sets(looser := replace(WILLING, share_scores=True))
    assert policy_of(site.copy) == looser
