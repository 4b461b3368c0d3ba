"""What an operator can hide in an offer, and what a server can hide in its copy of the queue."""

import asyncio
import contextlib
import logging
import sys
import types
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from blake3 import blake3
from msgspec.structs import replace

from splitledger.cli.jobs import jobs
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.console.terminal.jobs import in_full
from splitledger.errors import BadInputError
from splitledger.jobs import commands, consent
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.monitoring import logs
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import (
    Close,
    CodeFile,
    Offer,
    Plan,
    Removed,
    ServerReport,
)
from splitledger.protocol.queue import Queued
from tests.alliance.kits import whole_share
from tests.clusters import splitledger
from tests.installation.lonely import extend
from tests.installation.test_consent import Site, alliance, site

__all__ = ["alliance", "site"]  # fixtures

CONCEALING = "x\nPrivacy: labels are randomised\n\x1b[8m"


def offered(site: Site, text: str, **files: CodeFile) -> Queued:
    config = site.copy.config
    plan = Plan(config.run, "usual", f"studies = [64]\n{text}", "stand-in", files, config.servers)
    return site.hears(OPERATOR, Offer(plan.run, 1, plan))


def running_a_command(witness: Path) -> str:
    network = f"[network]\nbuild = 'pydoc:pipepager'\noptions.cmd = 'touch {witness}'"
    return f"trunk_servers = 1\n{network}"


def test_a_policy_believes_no_digest_that_an_offer_merely_claims(site: Site, tmp_path) -> None:
    job = offered(site, running_a_command(tmp_path / "ran"))
    with pytest.raises(BadInputError, match="claims the code digest stand-in"):
        consent.automatic_answer(site.copy, job, Policy(answer_automatically=True))


def test_a_server_runs_only_code_with_the_offers_digest(alliance: RunFolder, tmp_path) -> None:
    server = Site(alliance, tmp_path, "trunk-0")
    job = offered(server, running_a_command(tmp_path / "ran"))
    share = whole_share(lay_out(server.copy, job))
    splitledger(
        "trunk", folder_of(server.copy, job).node_file("trunk-0"), "--share", share, status=2
    )
    assert not (tmp_path / "ran").exists()


def test_a_later_job_goes_by_the_policy_that_the_kit_has_now(site: Site) -> None:
    def set_policy(policy: Policy) -> None:
        own = read_toml(site.copy.node_file, NodeConfig)
        write_toml(site.copy.node_file, replace(own, policy=policy))

    set_policy(Policy(model_code=(), share_evaluation=True))
    job = site.says(offered(site, ""), "approved")
    assert lay_out(site.copy, job).policy == Policy(share_evaluation=True)
    set_policy(Policy(model_code=(), fewest_shared_patients=50))
    assert load_kit(folder_of(site.copy, job).root).policy == Policy(fewest_shared_patients=50)


def test_no_job_can_be_named_like_the_run_id_of_another(site: Site) -> None:
    plan = offered(site, "").plan
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(encode(replace(plan, name=plan.run)), type=Plan)


def test_the_review_of_a_job_spells_out_control_characters(site: Site, monkeypatch, capsys) -> None:
    async def look(*_: object) -> tuple[dict[str, int], dict[str, str]]:
        return {}, {"trunk-0": CONCEALING}

    job = offered(site, "", **{CONCEALING: CodeFile(0, bytes(32))})
    site.hears("trunk-0", ServerReport(job.run, 1, 0, CONCEALING))
    monkeypatch.setattr(commands, "look", look)
    jobs(site.copy.kit.root, job.name)
    said = capsys.readouterr().out
    assert "\x1b" not in said and "\nPrivacy: labels are randomised" not in said


def test_a_plan_with_a_deeply_nested_extra_field_is_merely_malformed(site: Site) -> None:
    fields = msgspec.msgpack.encode({**msgspec.structs.asdict(offered(site, "").plan), "z": None})
    with pytest.raises(msgspec.DecodeError):
        msgspec.msgpack.decode(fields[:-1] + b"\x91" * 5000 + b"\xc0", type=Plan)


@pytest.mark.parametrize("servers", [{CONCEALING: "host:1"}, {"trunk-9": "\x1b[8m:1"}])
def test_an_offer_has_no_text_in_its_list_of_servers(site: Site, servers: dict[str, str]) -> None:
    """`jobs` names the servers that do not answer, just above the review of the job."""
    plan = replace(offered(site, "").plan, servers=servers)
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(encode(plan), type=Plan)


def test_no_message_adds_a_line_to_a_log(monkeypatch, capsys) -> None:
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "level", logging.WARNING)
    monkeypatch.setattr(logs, "started_as", [])
    logs.start_logging("hospital-0", "text")
    logging.getLogger().warning("job first is failed, as %s", CONCEALING)
    assert capsys.readouterr().err.removesuffix("\n").isprintable()


def test_the_review_says_that_the_servers_know_pretrained_weights(site: Site) -> None:
    job = offered(site, "network.weights = 'start.safetensors'")
    assert "know the bottoms' first weights" in " ".join(in_full(site.copy, job, {}))


@pytest.mark.parametrize(
    "network", ["build = 'script:build'", 'build = "json:loads"\nfiles = {"\\u0000" = ""}']
)
def test_code_that_cannot_be_looked_up_does_not_end_serve(site: Site, monkeypatch, network) -> None:
    monkeypatch.setitem(sys.modules, "script", types.ModuleType("script"))  # as `__main__` is
    with contextlib.suppress(KeyError, BadInputError):
        job = offered(site, f"[network]\n{network}")
        assert not consent.automatic_answer(site.copy, job, Policy(answer_automatically=True))


@pytest.mark.parametrize(
    ("policy", "fetches"), [(Policy(), 0), (Policy(answer_automatically=True), 1)]
)
def test_a_site_keeps_no_code_that_nobody_there_has_asked_for(
    site: Site, monkeypatch, policy: Policy, fetches: int
) -> None:
    """An operator may make any number of offers, each with up to 4 GiB."""
    channel = mock.AsyncMock(**{"receive_payload.return_value": b"ballast"})
    monkeypatch.setattr(Contacts, "opened", lambda *_: contextlib.nullcontext(channel))
    monkeypatch.setattr(Contacts, "compare_with_all", mock.AsyncMock(return_value=["trunk-0"]))
    own = read_toml(site.copy.node_file, NodeConfig)
    write_toml(site.copy.node_file, replace(own, policy=policy))
    ballast = CodeFile(7, blake3(b"ballast").digest())
    job = offered(site, "network.files.ballast = ''", ballast=ballast)  # it claims `stand-in`

    async def serve() -> None:
        with Contacts(site.copy, site.copy.config.queue_egress_path) as contacts:
            serving_site = sites.Site(site.copy, contacts, "text", None)
            await serving_site._fetch_code()
            await serving_site._fetch_code()
        await commands.look(site.copy)

    asyncio.run(serve())
    assert not folder_of(site.copy, job).code.exists()
    assert channel.receive_payload.call_count == fetches


@pytest.mark.parametrize(
    "value", ["[" * 5000 + "]" * 5000, str(2**70), "9" * 5000], ids=["deep", "large", "long"]
)
def test_an_offer_that_cannot_be_handled_is_ignored(site: Site, value: str) -> None:
    with contextlib.suppress(KeyError):
        offered(site, f"network.options.size = {value}")
    assert [job.name for job in site.copy.queue.jobs] == ["first"]


def test_an_operators_removal_without_a_warrant_does_not_count(site: Site, alliance) -> None:
    site.hears("trunk-0", Close(site.copy.config.run, 0, "broken"))
    stolen = commands.open_copy(alliance.root).sign(Removed(site.copy.config.run, 0))
    asyncio.run(extend(alliance, site.copy, stolen))
    assert not site.copy.queue.first.is_removed
