"""What the queue refuses, and what a site's policy answers. No hospital trains."""

import asyncio
import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from blake3 import blake3
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import Data
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.jobs import code, commands, consent
from splitledger.jobs.folders import folder_of, lay_out
from splitledger.protocol.messages import Done, Inspect, Message, Status
from splitledger.protocol.notices import Answer, CodeFile, Notice, Offer, Statement, signed
from splitledger.protocol.ports import LinkError
from splitledger.protocol.release import QUEUE
from splitledger.transport.network import TlsNetwork
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

STUDIES = "studies = { charite = 64, mercy = 64 }"


def serve_the_core(kits: Served) -> None:
    kits.serve(*kits.job.servers, *kits.job.members[:3])
    wait_until(lambda: splitledger("status", kits.root, status=None).stdout.count(": ready") > 1)


@pytest.fixture(scope="module")
def kits(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Served]:
    with Served(tmp_path_factory.mktemp("served"), STUDIES, "trunk_servers = 2") as kits:
        serve_the_core(kits)
        kits.submit("offered", STUDIES, OWN_NETWORK)
        yield kits


def ask(kits: Served, who: Credentials, job: str, message: Message, answer: type = Done) -> object:
    async def talk() -> object:
        servers = load_kit(kits.root).servers
        with contextlib.closing(TlsNetwork(who, servers, job=job)) as network:
            async with network.dial("trunk-0") as channel:
                await channel.send(message)
                return await channel.receive(answer)

    return asyncio.run(talk())


def signed_by(who: Credentials, statement: Statement) -> Notice:
    return signed(statement, Certificate.read(who.certificate).der, read_key(who.key))


def test_a_hospital_cannot_submit_a_job(kits: Served) -> None:
    job_file = kits.write("own", STUDIES)
    refused = splitledger("submit", kits.kit("mercy"), job_file, "--name", "own", status=2)
    assert "certificate of mercy, and only an operator may submit" in refused.stderr
    plan = commands.job_named(commands.open_copy(kits.root), "offered").plan
    plan = replace(plan, name="own", files={})
    with pytest.raises(LinkError, match="forbidden"):
        ask(
            kits,
            site := kits.credentials("mercy"),
            QUEUE,
            signed_by(site, Offer(plan.run, 9, plan)),
        )
    assert kits.shown("offered") and not kits.shown("own")


def test_a_message_of_one_job_does_not_reach_another(kits: Served) -> None:
    operator = Credentials(Path(load_kit(kits.root).credentials))
    assert ask(kits, operator, "", Inspect(), Status)
    with pytest.raises(LinkError, match="trunk-0 accepts no message for this job"):
        ask(kits, operator, kits.shown("offered")["run"], Inspect(), Status)


def test_a_name_stands_for_one_job_for_good(kits: Served) -> None:
    again = splitledger("submit", kits.root, kits.home / "offered.toml", "--name", "offered")
    assert kits.shown("offered")["run"] in again.stdout
    other = kits.write("other", STUDIES, "seed = 1", OWN_NETWORK)
    refused = splitledger("submit", kits.root, other, "--name", "offered", status=2)
    assert "cannot be changed once it is offered" in refused.stderr


def test_the_operator_cannot_approve_in_a_sites_name(kits: Served, tmp_path: Path) -> None:
    kits.submit("forged", STUDIES, OWN_NETWORK)
    forger = Authorities(kits.root / "authorities").issue("charite", tmp_path)
    approval = Answer(kits.shown("forged")["run"], "approved", bytes(16))
    ask(kits, forger, QUEUE, signed_by(forger, approval))
    [at_the_site] = json.loads(splitledger("jobs", kits.kit("charite"), "forged", "--json").stdout)
    assert kits.shown("forged")["hospitals"] == ["charite"] and not at_the_site["hospitals"]
    copy = commands.open_copy(kits.kit("charite"))
    assert lay_out(copy, commands.job_named(copy, "forged")).policy.model_code == ()


def test_an_offer_holds_only_the_code_that_its_digest_names(kits: Served) -> None:
    copy = commands.open_copy(kits.root)
    job = commands.job_named(copy, "offered")
    empty = CodeFile(0, blake3().digest())
    for name in "colorama.py", "tiny/../../x.py", "/tiny/x.py", "tiny/__pycache__/x.py", "tiny.so":
        with pytest.raises(BadInputError, match="not part of its network's code"):
            code.require_well_formed(replace(job.plan, files={**job.plan.files, name: empty}))
    with pytest.raises(BadInputError, match="claims the code digest stand-in"):
        code.require_as_offered(replace(job.plan, code="stand-in"), folder_of(copy, job).code)


def test_a_command_on_a_bare_job_file_runs_no_unapproved_code(kits: Served) -> None:
    splitledger("jobs", kits.kit("mercy"), "offered")
    folder = kits.folder("offered", "mercy")
    splitledger("leakage", folder / "job.toml", status=2)
    assert (folder / "network" / "tiny.py").exists() and not (folder / "imported").exists()


def test_two_spellings_of_a_finding_cannot_each_be_given_noise() -> None:
    with pytest.raises(ValueError, match="repeats a name"):
        Data(findings=("Pleural_Effusion", "pleural effusion"))


def test_a_finding_that_the_policy_does_not_name_is_left_to_a_person(kits: Served) -> None:
    policy = Policy(answer_automatically=True, findings=("effusion", "mass"))
    for name, finding in ("listed", "mass"), ("unlisted", "age"):
        (path := kits.home / f"{name}.toml").write_text(f'{STUDIES}\ndata.findings = ["{finding}"]')
        splitledger("submit", kits.root, path, "--name", name)
        asyncio.run(commands.look(copy := commands.open_copy(kits.kit("mercy"))))
        answer = consent.automatic_answer(copy, commands.job_named(copy, name), policy)
        assert (answer and answer[0].says) == ("approved" if name == "listed" else None)


def test_a_policy_answers_within_the_sites_privacy(tmp_path: Path) -> None:
    def private(epsilon: float) -> str:
        return f"[privacy]\nlabel_epsilon = {epsilon}"

    with Served(tmp_path, STUDIES, "trunk_servers = 2", private(1)) as kits:
        path = RunFolder(kits.kit("mercy")).node_file("mercy")
        policy = Policy(answer_automatically=True, max_total_label_epsilon=4)
        write_toml(path, replace(read_toml(path, NodeConfig), policy=policy))
        kits.serve("mercy")
        serve_the_core(kits)
        kits.submit("unknown", STUDIES, OWN_NETWORK, private(1))
        kits.submit("within", STUDIES, private(2))
        wait_until(lambda: kits.shown("within")["hospitals"])
        splitledger("cancel", kits.root, "within")  # which still counts, as it can be tried again
        kits.submit("beyond", STUDIES, private(2))
        wait_until(lambda: kits.shown("beyond")["declined"] == ["mercy"])
        assert kits.shown("within")["hospitals"] == ["mercy"]
        assert kits.shown("unknown")["unanswered"] == ["charite", "mercy"]
        assert "would spend epsilon 5 on all labels" in kits.said_by("mercy")
        assert json.loads(splitledger("spent", kits.kit("mercy"), "--json").stdout) == {
            "all labels": 1
        }
        splitledger("approve", kits.kit("mercy"), "unknown", "--code", "0" * 32, status=2)
        splitledger("approve", kits.kit("mercy"), "beyond", status=2)
