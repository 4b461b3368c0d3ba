"""What commands make of a later job's folder, in the operator's kit and among gathered kits."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.errors import BadInputError
from splitledger.learning.network.approval import require_code_in
from splitledger.learning.network.user_code import code_digest


def later_job(kit: Path, job: Job, policies: dict[str, Policy | None]) -> RunFolder:
    RunFolder(kit).queue.mkdir(parents=True)
    folder = RunFolder(kit / "jobs" / "later")
    folder.node_file("operator").parent.mkdir(parents=True)
    write_toml(folder.job_file, job)
    for name, policy in policies.items():
        paths = {"job": "../job.toml", "credentials": "../credentials", "state": "../nodes"}
        node = NodeConfig(name=name, run="170d3f6d", servers={"trunk-0": "a:1"}, **paths)
        write_toml(folder.node_file(name), replace(node, policy=policy))
    return folder


@pytest.mark.parametrize(
    ("approving", "objecting", "may_run"),
    [([0], [2], True), ([0], [1], False), ([], [2], False)],
    ids=["uninvited", "invited", "alone"],
)
def test_an_uninvited_hospital_has_no_say_among_gathered_kits(
    tmp_path: Path, approving: list[int], objecting: list[int], may_run: bool
) -> None:
    (code := tmp_path / "code").mkdir()
    (code / "net.py").write_text("build = None")
    job = Job(studies=(64, 64), network=NetworkChoice(build="net:build", path=str(code)))
    own = Policy(model_code=(code_digest(job.network),))
    policies = {f"hospital-{number}": own for number in approving}
    policies |= {f"hospital-{number}": Policy(model_code=()) for number in objecting}
    folder = later_job(tmp_path, job, policies)
    if may_run:
        assert require_code_in(folder, job) == job
    else:
        with pytest.raises(BadInputError, match="model_code"):
            require_code_in(folder, job)
