"""A site's policy decides what it trains, whose code it runs and whether its score leaves."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.cluster.launcher import launch
from splitledger.cluster.processes import node_command
from splitledger.config.files import write_toml
from splitledger.config.job import Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.node import NodeConfig, load_node
from splitledger.config.policy import Policy
from splitledger.console.terminal.status import describe
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.learning.network.approval import require_approved
from tests.clusters import Run, splitledger, write_job


@pytest.mark.parametrize(("epsilon", "is_accepted"), [(None, False), (2.5, False), (2.0, True)])
def test_weaker_label_protection_is_refused(epsilon: float | None, is_accepted: bool) -> None:
    job = Job(studies=(32,), privacy=Privacy(label_epsilon=epsilon))
    if is_accepted:
        Policy(max_label_epsilon=2).require_privacy(job)
    else:
        with pytest.raises(BadInputError, match="max_label_epsilon"):
            Policy(max_label_epsilon=2).require_privacy(job)


def test_a_common_start_is_refused_unless_the_site_allows_it() -> None:
    job = Job(studies=(32,), privacy=Privacy(common_start=True))
    with pytest.raises(BadInputError, match="allow_common_start"):
        Policy().require_privacy(job)
    Policy(allow_common_start=True).require_privacy(job)


def test_pretrained_weights_are_a_common_start() -> None:
    job = Job(studies=(32,), network=NetworkChoice(weights="start.pt"))
    with pytest.raises(BadInputError, match=r"network\.weights.*allow_common_start"):
        require_approved(job, Policy())
    require_approved(job, Policy(allow_common_start=True))


def test_a_run_from_a_common_start_replays_and_is_told_that_it_is_short(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [64, 64]\ntrunk_servers = 4\nprivacy.common_start = true")
    said = splitledger("run", job, "--dir", tmp_path / "run")
    assert "Set `trunk_servers = 3`" in said.stdout + said.stderr
    splitledger("replay", tmp_path / "run")


def test_code_that_the_site_has_not_allowed_is_never_imported(tmp_path: Path) -> None:
    (package := tmp_path / "theirs").mkdir()
    (package / "__init__.py").write_text(f"open({str(tmp_path / 'ran')!r}, 'w')")
    write_job(tmp_path, 'studies = [32]\n[network]\nbuild = "theirs.net:build"\npath = "."')
    Authorities.found(tmp_path / "authorities").issue("hospital-0", tmp_path / "keys")
    node = NodeConfig(
        name="hospital-0", run="run", job="job.toml", credentials="keys", state=".", servers={}
    )
    write_toml(tmp_path / "node.toml", node)
    said = splitledger("hospital", tmp_path / "node.toml", "--served", 0, status=2)
    assert "policy.model_code" in said.stderr
    assert not (tmp_path / "ran").exists()


def test_only_a_site_that_chooses_to_shares_its_score(tmp_path: Path) -> None:
    def command(name: str, node_file: Path) -> list[str]:
        if name == "hospital-1":
            write_toml(node_file, replace(load_node(node_file), policy=Policy(share_scores=True)))
        return node_command(name, node_file)

    async def finish() -> tuple[Run, list[str]]:
        job = write_job(tmp_path, "studies = [32, 32]\ntrunk_servers = 1")
        async with launch(job, tmp_path / "run", command) as cluster:
            await cluster.finish()
            return Run(cluster.folder), [
                *describe(cluster.folder, await cluster.operator.survey(), None)
            ]

    run, status = asyncio.run(finish())
    [shown] = (line for line in status if "AUROC" in line)
    assert shown.startswith("hospital-1")
    assert shown.endswith(f"AUROC {run.report['auroc']['hospitals']['hospital-1']:.4g}")
    assert "does not protect labels" in run.said_by("hospital-0")
    splitledger("verify", run.folder.root)
    seal = run.folder.egress("hospital-0").read_text().split()[6]
    splitledger("egress", run.folder.node_file("hospital-0"), "--seal", seal)
    splitledger("egress", run.folder.node_file("hospital-1"), "--seal", seal, status=1)
