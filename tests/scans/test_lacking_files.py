"""A file that the build opens outside Python is named before any node starts."""

import sys
from pathlib import Path

import pytest
import torch
from safetensors.torch import save_file

from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.errors import BadInputError
from splitledger.operations import provision

NETWORK = """
from torch import nn
from splitledger import SplitNetwork
from lacking_helper import load

def build(setting):
    head = nn.Sequential(nn.Flatten(), nn.Linear(72, setting.findings))
    load(trunk := nn.Conv2d(2, 2, 1))
    return SplitNetwork(bottom=nn.Conv2d(1, 2, 3), trunk=trunk, head=head, input_shape=(1, 8, 8))
"""
HELPER = """
from pathlib import Path
from safetensors.torch import load_file

HERE = Path(__file__).resolve().parent

def load(layer):
    path = Path({place}, "model" + ".safe" + "tensors")  # as a library would spell it
    if {condition}:
        layer.load_state_dict(load_file(path), strict=False)
"""
JOB = 'studies = [8]\n[network]\nbuild = "lacking_network:build"\npath = "."\n'
NAMED = r'it reads weights/model.safetensors, which .* "weights/model.safetensors" = "" }'


@pytest.fixture(autouse=True)
def _own_imports(monkeypatch):
    """Each test has its own helper, as each command has its own process."""
    monkeypatch.setattr(sys, "path", [*sys.path])
    yield
    for name in "lacking_helper", "lacking_network":
        sys.modules.pop(name, None)


def project(home: Path, place: str = 'HERE / "weights"', condition: str = "True") -> Path:
    for folder in home / "code/weights", home / "code/others", home / "outside":
        folder.mkdir(parents=True)
        save_file({"bias": torch.ones(2)}, folder / "model.safetensors")
        (folder / "README.md").touch()
    (home / "code/lacking_network.py").write_text(NETWORK)
    (home / "code/lacking_helper.py").write_text(HELPER.format(place=place, condition=condition))
    (path := home / "code/job.toml").write_text(JOB)
    return path


def provided(path: Path):
    """Tries the job as `provision` and `submit` do."""
    return provision.tried(load_job(path).with_versions(None), path, None, is_new=True)


def test_run_names_the_file_before_it_makes_its_folder(tmp_path: Path) -> None:
    with (
        pytest.raises(BadInputError, match=NAMED),
        prepared(project(tmp_path), RunFolder(tmp_path / "run")),
    ):
        pass
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    "how",
    [{}, {"condition": "path.exists()"}, {"place": '"weights"'}],
    ids=["the build fails", "it goes on without the file", "the path is relative"],
)
def test_the_named_file_is_all_that_the_job_lacks(tmp_path: Path, monkeypatch, how) -> None:
    monkeypatch.chdir((path := project(tmp_path, **how)).parent)
    with pytest.raises(BadInputError, match=NAMED) as refusal:
        provided(path)
    path.write_text(JOB + str(refusal.value).split("`")[-4])
    assert provided(path).network.files.keys() == {"lacking_helper.py", "weights/model.safetensors"}


def test_a_file_that_is_found_from_the_code_but_lies_outside_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"outside/model\.safetensors.* Move the file into"):
        provided(project(tmp_path, 'HERE.parent / "outside"'))


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ('cut_kib = 1\ncut = "float32"', "the smallest size that this network can"),
        ('cut = "sparse"', '`network.cut` cannot be "sparse"'),
        ('cut_after = ["0", "1"]', "are for a whole model"),
    ],
)
def test_a_job_that_no_node_could_build_is_refused(tmp_path: Path, keys, words) -> None:
    (path := project(tmp_path, condition="False")).write_text(JOB + keys)
    network = NETWORK.replace("8, 8", "600, 600").replace("72", "2 * 598 * 598")
    path.with_name("lacking_network.py").write_text(network)
    with pytest.raises(BadInputError, match=f"job.toml: .*{words}"):
        provided(path)


@pytest.mark.parametrize(
    "lack",
    [
        "import only_at_the_nodes",
        "layer.register_forward_hook(lambda *_: __import__('only_at_the_nodes'))",
        "layer.register_forward_hook(lambda *_: open('/only/at/the/nodes'))",
    ],
)
def test_the_operator_need_not_have_all_that_the_nodes_have(tmp_path: Path, caplog, lack) -> None:
    path = project(tmp_path)
    path.with_name("lacking_helper.py").write_text(f"def load(layer):\n    {lack}")
    assert provided(path).network.build == "lacking_network:build"
    assert "The kits may therefore lack files" in caplog.text
