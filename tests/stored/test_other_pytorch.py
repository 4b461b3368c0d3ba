"""A finished model is exported, and starts a new job, under another version of PyTorch.

These tests only rename this PyTorch, unless `OTHER_TORCH` names a folder that has a real one:

    pip install --target /tmp/torch torch==2.12.1
    OTHER_TORCH=/tmp/torch pytest tests/stored/test_other_pytorch.py
"""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.job import load_job
from splitledger.errors import OtherTermsError
from splitledger.learning.terms import own_terms
from splitledger.results.model import require_usable
from tests.clusters import SPLITLEDGER
from tests.stored import projects
from tests.stored.alliances import serving
from tests.stored.folders import SITES, Asker, assert_includes, heads_in, learned, unpack


@pytest.fixture
def asker(tmp_path: Path) -> Asker:
    (renamed := tmp_path / "packages" / "torch-2.99.0.dist-info").mkdir(parents=True)
    (renamed / "METADATA").write_text("Name: torch\nVersion: 2.99.0\n")
    packages = os.environ.get("OTHER_TORCH", renamed.parent)
    return Asker(tmp_path, ["env", f"PYTHONPATH={packages}", *SPLITLEDGER])


def test_a_run_is_exported_and_continued_but_not_replayed(asker: Asker) -> None:
    then, site = unpack("network", asker.home), ("--hospital", SITES[0])
    exported = then[f"export run --hospital {SITES[0]}"]
    assert asker.export("run", *site) == exported
    assert "was trained with torch-" in asker.run("predict", "run", "new", *site).stderr
    refused = asker.run("replay", "run", statuses=(3,))
    assert "pip install torch==" in refused.stdout + refused.stderr

    job = projects.job(*projects.FROZEN, projects.SCANS, '[start]\nrun = "run"')
    (asker.home / "next.toml").write_text(job)
    asker.run("run", "next.toml", "--dir", "next")
    assert_includes(asker.export("next", *site), learned(exported))
    assert heads_in(asker.home / "next", SITES[0]) <= heads_in(asker.home / "run", SITES[0])


def test_a_job_of_an_alliance_is_exported_and_continued(asker: Asker) -> None:
    then, site = unpack("kits", asker.home), SITES[1]
    third, fourth = (f"machines/{site}/jobs/{name}" for name in ("third", "fourth"))
    exported = then[f"whole-model {third} alliance/jobs/third {site}"]
    with serving(asker) as alliance:
        alliance.until("unfinished", "failed")
        assert "pip install torch==" in alliance.shown("unfinished")["failure"]
        assert asker.whole_model(third, "alliance/jobs/third", site) == exported

        alliance.allow_unprotected_labels()
        alliance.name_the_window()
        alliance.submit("fourth", projects.job(*projects.FROZEN, '[start]\nrun = "third"'))
        alliance.until("fourth", "finished")
        assert_includes(asker.whole_model(fourth, "alliance/jobs/fourth", site), learned(exported))
        assert heads_in(asker.home / fourth, site) <= heads_in(asker.home / third, site)


@pytest.mark.parametrize("draws", [False, True])
def test_other_bits_are_refused_if_the_model_may_have_changed(tmp_path: Path, draws: bool) -> None:
    """A constant that is drawn at random is in no snapshot."""
    module, constant = f"drawing_{draws}", "torch.rand(3)" if draws else "torch.ones(3)"
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / f"{module}.py").write_text(
        f"import torch\n{projects.NETWORK.replace('def build', 'def plain')}\n"
        "def build(setting):\n"
        f"    (network := plain(setting)).head.register_buffer('fixed', {constant})\n"
        "    return network\n"
    )
    (tmp_path / "job.toml").write_text(projects.job().replace("tiny", module))
    own = own_terms(job := load_job(tmp_path / "job.toml"))
    renamed = own.numerics.replace(own.torch, "torch-2.0.0")

    require_usable(replace(own, numerics=renamed), job)
    with pytest.raises(OtherTermsError, match="same build"):
        require_usable(replace(own, numerics=f"{own.numerics}0"), job)
    if draws:
        with pytest.raises(OtherTermsError, match=r"pip install torch==2\.0\.0"):
            require_usable(replace(own, numerics=f"{renamed}0"), job)
    else:
        require_usable(replace(own, numerics=f"{renamed}0"), job)
