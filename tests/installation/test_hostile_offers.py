"""What an operator can hide in an offer, and what a server can hide in its copy of the queue."""

import contextlib
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.cli.jobs import jobs
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder, load_kit
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.installation import commands, consent
from splitledger.installation.copy import Copy
from splitledger.installation.folders import folder_of, lay_out
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Began, CodeFile, Offer, Plan, Removed, ServerReport
from splitledger.protocol.queue import Queued
from tests.clusters import splitledger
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
    lay_out(server.copy, job)
    splitledger("trunk", folder_of(server.copy, job).node_file("trunk-0"), status=2)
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


@pytest.mark.parametrize("value", ["[" * 5000 + "]" * 5000, str(2**70)], ids=["deep", "large"])
def test_an_offer_that_cannot_be_handled_is_ignored(site: Site, value: str) -> None:
    with contextlib.suppress(KeyError):
        offered(site, f"network.options.size = {value}")
    assert [job.name for job in site.copy.queue.jobs] == ["first"]


def revoke(site: Site, alliance: RunFolder, home: Path, name: str) -> None:
    authorities = Authorities(shutil.copytree(alliance.authorities, home / "authorities"))
    authorities.revoke(name, authorities.issued(name))
    authorities.introduce(site.copy.credentials)
    site.copy = Copy(site.copy.node_file)


def test_the_queue_goes_on_whatever_a_revoked_server_has_signed(site: Site, alliance, tmp_path):
    site.hears("trunk-0", Began(site.copy.config.run, 0, place=2**31 - 1))
    revoke(site, alliance, tmp_path, "trunk-0")
    assert site.copy.queue.next_place < 2**31


def test_a_revoked_operators_removal_does_not_count(site: Site, alliance, tmp_path) -> None:
    """A server that had missed the revocation hands it on."""
    revoke(site, alliance, tmp_path, OPERATOR)
    assert not site.hears(OPERATOR, Removed(site.copy.config.run, 0)).is_removed
