"""What a trunk server gains from a hospital by lying about the end of a job."""

import asyncio
import contextlib
import subprocess
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli.app import app
from splitledger.config.files import read_toml, write_toml
from splitledger.config.node import NodeConfig, load_node
from splitledger.config.policy import Policy
from splitledger.errors import FatalError
from splitledger.jobs import site as sites
from splitledger.jobs.duties import Duty
from splitledger.learning import numerics
from splitledger.protocol.entries import Evaluation
from splitledger.results.evaluation import command
from splitledger.results.trunks import OverTheWire
from splitledger.system.outcomes import Outcome
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER
from tests.installation.test_consent import FOUNDER, Site, alliance, site

__all__ = ["alliance", "site"]  # fixtures


def test_a_hospital_trains_nothing_in_a_job_that_is_said_to_have_ended(tmp_path: Path) -> None:
    """`serve` starts such a job without asking for the total of ε, or for its withdrawal."""
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 1") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        ended = [*SPLITLEDGER, "hospital", kits.kit(FOUNDER), "--ended"]
        done = subprocess.run(ended, capture_output=True, text=True)
        assert not kits.saved_by(FOUNDER)
        assert done.returncode == 1 and "trains nothing" in done.stderr, done.stderr


def test_serve_shares_one_evaluation_however_often_it_has_to_try(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The server confirms none, and chooses other features or another snapshot each time."""
    copy, trunk = site.copy, mock.Mock(OverTheWire, may_change_best=False)
    own = read_toml(copy.node_file, NodeConfig)
    write_toml(copy.node_file, replace(own, policy=Policy(share_evaluation=True)))
    trunk.share.side_effect = FatalError("This command needs a trunk server that is ready.")
    model = mock.Mock(config=load_node(copy.node_file), trunk=trunk, secret=b"secret")
    model.job.data.findings = ()
    evaluated = mock.Mock(model=model, results={})
    evaluations = [Evaluation(FOUNDER, snapshot, ()) for snapshot in range(3)]
    monkeypatch.setattr(numerics, "pin", lambda: None)
    monkeypatch.setattr(command, "open_model", lambda *_: contextlib.nullcontext(model))
    monkeypatch.setattr(command, "rechecked", mock.AsyncMock())
    monkeypatch.setattr(command.site, "predicted", mock.AsyncMock())
    monkeypatch.setattr(command.site, "measured", lambda *_: evaluated)
    monkeypatch.setattr(command.alliance, "shareable", mock.Mock(side_effect=evaluations))

    async def run_command(*words: object, is_quiet: bool) -> Outcome:
        with pytest.raises(FatalError):
            await asyncio.to_thread(app, [*map(str, words)])
        return Outcome("done")

    monkeypatch.setattr(sites, "run_command", run_command)
    for _ in evaluations:  # as after a restart
        served = sites.Site(copy, mock.AsyncMock(), "text", None)
        asyncio.run(served._finish(Duty(copy.config.run, 0), is_retired=False))
    assert [call.args[0].snapshot for call in trunk.share.call_args_list] == [0, 0, 0]
