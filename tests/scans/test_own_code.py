"""A network that reads files beside its code, and one that `torch.export` cannot follow."""

import json
import os
import py_compile
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from splitledger.cli import calls
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.data.own_datasets import datasets
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.network import approval, own_files
from splitledger.learning.network.lacking_files import listing_files
from splitledger.learning.network.user_code import code_digest, load_function
from splitledger.node.crashes import in_child
from splitledger.protocol.entries import Begin
from splitledger.results import export
from splitledger.results.export import export_warning
from splitledger.transport import _session
from tests.alliance.kits import Kits
from tests.clusters import splitledger, write_job
from tests.repository import ROOT
from tests.scans.sites import make_scans
from tests.scans.test_folders_to_model import table_of

NETWORK = '[network]\nbuild = "chest:build"\npath = "."'
CHEST = """
from pathlib import Path

import safetensors.torch
import torch
from torch import nn

from layers import Supervisor
from splitledger import SplitNetwork

HERE = Path(__file__).parent
SHIFT = safetensors.torch.load_file(HERE / "shift.safetensors")["shift"]


def build(setting):
    last = nn.Linear(16, 8)
    last.weight.data = torch.load(HERE / "weights" / "last.pt") + SHIFT
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, stride=4), Supervisor()),
        trunk=nn.Sequential(nn.Conv2d(4, 4, 2, stride=2), nn.BatchNorm2d(4), nn.Flatten(), last),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 16, 16),
    )
"""
LAYERS = """
import torch


class Supervisor(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.gain = 1 + torch.rand(4, 1, 1)  # from the hospital's secret, and in no `state_dict`

    def forward(self, maps):
        return maps * self.gain if maps.abs().max() < 100 else maps
"""
READ = ["layers.py", "shift.safetensors", "weights/last.pt"]


def write_code(home: Path) -> None:
    (home / "chest.py").write_text(CHEST)
    (home / "layers.py").write_text(LAYERS)
    (home / "weights").mkdir()
    torch.save(torch.eye(8, 16), home / "weights/last.pt")
    safetensors.torch.save_file({"shift": torch.zeros(1)}, home / "shift.safetensors")
    (home / "patients.csv").write_text("which the network does not read")


def test_the_files_that_a_network_reads_go_with_it_and_are_named(tmp_path: Path) -> None:
    write_code(tmp_path)
    kits = Kits(tmp_path, "studies = [64]\ntrunk_servers = 1", NETWORK)
    kits.provision("--trial")
    hospital = RunFolder(kits.kit("hospital-0"))

    def checked(name: str) -> dict[str, dict[str, str]]:
        return json.loads(splitledger("preflight", kits.kit(name), "--json", status=None).stdout)

    for name in ("hospital-0", "trunk-0"):
        code = kits.kit(name) / "network"
        found = {path.relative_to(code).as_posix() for path in code.rglob("*") if path.is_file()}
        assert found == {"chest.py", *READ}
    results = checked("hospital-0")
    assert results["network"]["verdict"] == "ok" and results["export"]["verdict"] == "warning"

    for name in ("hospital-0", "trunk-0"):
        torch.save(torch.ones(8, 16), kits.kit(name) / "network/weights/last.pt")
        said = splitledger("start", kits.kit(name), status=2).stderr
        assert "last.pt, which the network reads, is not the job's" in said
    # Nor can whoever writes the job slip other weights past a hospital's approval.
    listed = hospital.job_file.read_text()
    hospital.job_file.write_text(listed.replace(hospital.job().network.files[READ[2]], ""))
    assert "not in `policy.model_code`" in checked("hospital-0")["policy"]["words"]
    job_file = RunFolder(kits.kit("trunk-0")).job_file
    job_file.write_text(re.sub(r".*last\.pt.*", "", job_file.read_text()))
    assert "it reads weights/last.pt, which" in checked("trunk-0")["network"]["words"]


def test_pytorch_is_not_blamed_when_its_version_is_the_same() -> None:
    terms = Begin("job", "torch-2.9/avx2/aa", code="theirs")
    with pytest.raises(FatalError, match=r"such as weights.*as it is imported"):
        terms.require(replace(terms, numerics="torch-2.9/avx2/bb"))
    with pytest.raises(FatalError, match="Install the same version of PyTorch"):
        terms.require(replace(terms, numerics="torch-2.8/avx2/bb"))


def test_a_network_that_cannot_be_exported_is_told_first_and_has_a_way_out(tmp_path: Path) -> None:
    scans = make_scans(tmp_path, "--hospitals", 1, "--studies", 64)
    write_code(tmp_path)
    job, run = (
        write_job(tmp_path, "trunk_servers = 1", scans.read_text(), NETWORK),
        tmp_path / "run",
    )
    assert "cannot be exported" in splitledger("run", job, "--dir", run).stdout
    said = splitledger("export", run, "--out", tmp_path / "model.pt2", status=2).stderr
    assert "--out NAME.safetensors" in said and len(said.splitlines()) == 1

    splitledger("export", run, "--out", tmp_path / "model.safetensors")
    scan = (tmp_path / "new/scan-1.png").rename(tmp_path / "scan.png")
    [scores] = table_of(splitledger("predict", run, scan).stdout).values()
    guide = (ROOT / "docs/how-to/results.md").read_text()
    program, weights = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    code = weights + "about = {'findings': range(14)}; channels, height, width = 1, 16, 16\n"
    code += re.sub(r"(?s)extra = .*?\n\n", "", program)
    printed = subprocess.check_output([sys.executable, "-c", code], cwd=tmp_path)
    assert [*json.loads(printed).values()] == pytest.approx([*scores.values()], abs=1e-5)

    torch.save(torch.ones(8, 16), tmp_path / "weights/last.pt")
    said = splitledger("run", job, "--dir", run, status=2).stderr
    assert "before weights/last.pt, which the network reads, changed" in said


def test_a_run_outlasts_a_change_to_its_code_and_a_move_of_the_project(tmp_path: Path) -> None:
    (project := tmp_path / "project").mkdir()
    scans = make_scans(project, "--hospitals", 1, "--studies", 64)
    write_code(project)
    job = write_job(project, "trunk_servers = 1", scans.read_text(), NETWORK)
    splitledger("run", job, "--dir", project / "run")
    scores = splitledger("predict", project / "run", project / "new/scan-1.png").stdout

    (project / "chest.py").write_text(f"{CHEST}\n# A comment.\n")
    (project / "layers.py").unlink()
    run = project.rename(tmp_path / "moved") / "run"
    again = splitledger("predict", run, run.parent / "new/scan-1.png").stdout
    assert [*table_of(again).values()] == [*table_of(scores).values()]
    splitledger("export", run, "--out", tmp_path / "model.safetensors")
    splitledger("replay", run)
    assert "has already finished" in splitledger("run", run / "job.toml", "--dir", run).stdout


@pytest.mark.parametrize("key", ["loss", "augment"])
def test_a_module_that_is_imported_late_goes_with_the_network(tmp_path: Path, key: str) -> None:
    write_code(tmp_path)
    late = "def late(*given):\n    import late_helper\n    return given[0].sum()\n"
    code = CHEST.replace("input_shape=", f"{key}=late, input_shape=")
    (tmp_path / "late.py").write_text(code + late)
    (tmp_path / "late_helper.py").touch()
    job = Job(studies=(64,), network=NetworkChoice(build="late:build", path=str(tmp_path)))
    assert "late_helper.py" in in_child(listing_files, job).network.files


@pytest.mark.parametrize(
    ("argument", "base", "method"),
    [
        ('optimisers={"head": Late}', "torch.optim.SGD", "step"),
        ("task=Late()", "Findings", "plots"),
    ],
)
def test_so_does_one_that_an_optimiser_or_a_plot_imports(tmp_path, argument, base, method) -> None:
    write_code(tmp_path)
    late = f"import torch\nfrom splitledger import Findings\nclass Late({base}):\n"
    late += f"    def {method}(self, *given):\n        import late_helper\n"
    (tmp_path / "late.py").write_text(
        CHEST.replace("input_shape=", f"{argument}, input_shape=") + late
    )
    (tmp_path / "late_helper.py").touch()
    job = Job(studies=(64,), network=NetworkChoice(build="late:build", path=str(tmp_path)))
    assert "late_helper.py" in in_child(listing_files, job).network.files


@pytest.mark.parametrize("other", ["original", "site-packages"])
def test_a_run_uses_its_own_copy_though_the_project_is_on_the_path(tmp_path, other: str) -> None:
    """Or though the helper is a changed copy of a package that is installed."""
    for place in "copy", other:
        (tmp_path / place).mkdir()
        (tmp_path / place / "net.py").write_text("from layers import build")
        (tmp_path / place / "layers.py").write_text(f"def build(): return {place!r}")
    program = """
from splitledger.config.network import NetworkChoice
from splitledger.learning.network.user_code import load_function
print(load_function(NetworkChoice(build="net:build", path="../copy", files={"layers.py": ""}))())
"""
    printed = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path / other)
    assert printed == b"copy\n"


def test_an_edited_file_in_the_working_folder_is_not_taken_for_the_runs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (copy := tmp_path / "copy").mkdir()
    (copy / "configured.py").touch()
    for folder in copy, tmp_path:
        (folder / "config.json").write_text(folder.name)
    monkeypatch.chdir(tmp_path)
    choice = NetworkChoice(build="configured:build", path=str(copy), files={"config.json": ""})
    with pytest.raises(BadInputError, match="in the working folder"), own_files.watched(choice):
        Path("config.json").read_text()


def test_a_dataset_is_read_where_it_lies_though_the_run_has_a_copy_of_its_file(tmp_path) -> None:
    for place in ("copy", "original"):
        (tmp_path / place).mkdir()
        (tmp_path / place / "both.py").write_text("def where(*_): return [__file__]")
    build = load_function(NetworkChoice(build="both:where", path=str(tmp_path / "copy")))
    scans = Scans(dataset="both:where", path=str(tmp_path / "original"))
    assert build() == [str(tmp_path / "copy/both.py")]
    assert [*datasets(scans, "hospital-0", "")[0][2]] == [str(tmp_path / "original/both.py")]


@pytest.mark.parametrize("spoilt", [None, "lone scan"])
def test_a_program_that_would_give_other_scores_counts_as_none(spoilt: str | None) -> None:
    options = {"spoilt": spoilt}
    choice = NetworkChoice(build="tests.learning.networks:build", options=options)
    assert bool(export_warning(Job(studies=(64,), network=choice))) == bool(spoilt)


def test_rounding_in_a_large_unit_does_not_stop_an_export() -> None:
    scans = torch.full((1, 1), 3000.0)
    export._require_alike(lambda each: each + 0.001, lambda each: each, scans)
    with pytest.raises(AssertionError, match="other scores"):
        export._require_alike(lambda each: each + 0.1, lambda each: each, scans)


def test_a_hospital_imports_the_libraries_beside_a_network_that_pip_has_installed(
    tmp_path: Path,
) -> None:
    """`splitledger.train(build=...)` names that whole folder as the network's."""
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "library.py").touch()
    (installed / "network.py").write_text("import library\nbuild = None")
    network = '[network]\nbuild = "network:build"\npath = "site-packages"'
    job = write_job(tmp_path, f"studies = [32]\n{network}")
    hospital = f"""
import pathlib
from splitledger.config.job import load_job
from splitledger.config.policy import Policy
from splitledger.learning.network import approval, user_code
job = load_job(pathlib.Path({str(job)!r}))
approval.require_approved(job, Policy(model_code=(user_code.code_digest(job.network),)))
user_code.load_function(job.network)
"""

    def errors(**environment: str) -> str:
        command, environment = [sys.executable, "-c", hospital], os.environ | environment
        return subprocess.run(command, env=environment, capture_output=True, text=True).stderr

    assert not errors(PYTHONPATH=str(installed))
    assert "library.py is not imported" in errors()  # a kit's folder may have that name too


def test_a_kits_file_does_not_run_in_place_of_the_installed_one_that_was_approved(tmp_path) -> None:
    for place in "site-packages", "network":
        (tmp_path / place / "reviewed").mkdir(parents=True)
        (tmp_path / place / "reviewed/__init__.py").write_text(f"print({place!r})")
    (tmp_path / "site-packages/reviewed/net.py").write_text("build = None")
    network = 'build = "reviewed.net:build"\npath = "network"'
    files = 'files = { "reviewed/__init__.py" = "" }'
    job = write_job(tmp_path, "studies = [32]", "[network]", network, files)
    hospital = f"""
import pathlib
from splitledger.config.job import load_job
from splitledger.config.policy import Policy
from splitledger.learning.network import approval, user_code
job = load_job(pathlib.Path({str(job)!r}))
approval.require_approved(job, Policy(model_code=(user_code.code_digest(job.network),)))
user_code.load_function(job.network)
"""
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "site-packages")}
    printed = subprocess.check_output([sys.executable, "-c", hospital], env=environment)
    assert printed == b"site-packages\n"


def test_a_dataset_gets_its_own_helper_though_the_project_is_on_the_path(tmp_path: Path) -> None:
    for place in "project", "site":
        (tmp_path / place).mkdir()
        (tmp_path / place / "utils.py").write_text(f"WHOSE = {place!r}")
        (tmp_path / place / f"{place}s.py").write_text(
            "import utils\nmake = lambda _: [utils.WHOSE]"
        )
    program = """
import os
from splitledger.config.network import NetworkChoice
from splitledger.config.scans import Scans
from splitledger.data.own_datasets import datasets
from splitledger.learning.network.user_code import load_function
load_function(NetworkChoice(build="projects:make", path=os.environ["PYTHONPATH"]))
print(datasets(Scans(dataset="sites:make", path="site"), "", "")[0][2][0])
"""
    command, paths = [sys.executable, "-c", program], {"PYTHONPATH": str(tmp_path / "project")}
    assert subprocess.check_output(command, env=os.environ | paths, cwd=tmp_path) == b"site\n"


@pytest.mark.parametrize("path", ["linked", "deep/../../site-packages"])
def test_no_link_lets_unreviewed_code_past_the_gate(tmp_path: Path, path: str) -> None:
    """The second is spelt like the site's own libraries, but leads into the kit."""
    (code := tmp_path / "kit/site-packages").mkdir(parents=True)
    (tmp_path / "kit/a/b").mkdir(parents=True)
    (tmp_path / "kit/deep").symlink_to("a/b")
    (tmp_path / "kit/linked").symlink_to("site-packages")
    (code / "unreviewed.py").write_text("print('it runs')")
    (code / "net.py").write_text(
        "import pathlib, sys\nsys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))\n"
        "import unreviewed"
    )
    hospital = f"""
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.policy import Policy
from splitledger.learning.network import approval, user_code
network = NetworkChoice(build="net:build", path={f"{tmp_path}/kit/{path}"!r})
policy = Policy(model_code=(user_code.code_digest(network),))
approval.require_approved(Job(studies=(32,), network=network), policy)
user_code.load_function(network)
"""
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "site-packages")}
    done = subprocess.run([sys.executable, "-c", hospital], env=environment, capture_output=True)
    assert not done.stdout and re.search(rb"is not imported|is spelt like", done.stderr)


def test_a_subfolder_that_the_code_puts_on_the_path_is_behind_the_gate(tmp_path: Path) -> None:
    """The site's own libraries and `Dataset` may lie in the code's folder too."""
    libraries = tmp_path / ".venv/site-packages"
    modules = "vendor/unreviewed", "data/studies", libraries / "library", libraries / "inner/part"
    for module in modules:
        (file := tmp_path / f"{module}.py").parent.mkdir(parents=True)
        file.write_text("print(__name__)")
    (tmp_path / "net.py").write_text(
        f"import sys\nsys.path += [{f'{libraries}/inner'!r}, {f'{tmp_path}/vendor'!r}]\n"
        "import library, part, unreviewed"
    )
    hospital = f"""
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.network import approval, user_code
network = NetworkChoice(build="net:build", path={str(tmp_path)!r})
policy = approval.Policy(model_code=(user_code.code_digest(network),))
approval.require_approved(Job(studies=(32,), network=network), policy)
user_code.imported("studies", {f"{tmp_path}/data"!r})
user_code.load_function(network)
"""
    environment = os.environ | {"PYTHONPATH": str(libraries)}
    done = subprocess.run([sys.executable, "-c", hospital], env=environment, capture_output=True)
    assert done.stdout.split() == [b"studies", b"library", b"part"]
    assert b"unreviewed.py is not imported" in done.stderr


def behind_the_gate(folder: Path, *files: str, **environment: str) -> subprocess.CompletedProcess:
    hospital = f"""
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.network import approval, own_files, user_code
network = NetworkChoice(build="net:build", path={str(folder)!r}, files=dict.fromkeys({files}, ""))
policy = approval.Policy(model_code=(user_code.code_digest(network),))
approval.require_approved(Job(studies=(32,), network=network), policy)
with own_files.watched(network):
    user_code.load_function(network)
print(own_files.files_read(network))
"""
    command = [sys.executable, "-c", hospital]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)


def test_so_is_the_folder_to_which_a_subfolder_is_linked(tmp_path: Path) -> None:
    for name in "code", "elsewhere":
        (tmp_path / name).mkdir()
    (tmp_path / "code/vendor").symlink_to("../elsewhere")
    (tmp_path / "elsewhere/unreviewed.py").write_text("print('it runs')")
    (tmp_path / "code/net.py").write_text(
        "import pathlib, sys\nvendor = pathlib.Path(__file__).parent / 'vendor'\n"
        "sys.path.insert(0, str(vendor.resolve()))\nimport unreviewed"
    )
    done = behind_the_gate(tmp_path / "code")
    assert not done.stdout and "unreviewed.py is not imported" in done.stderr


BY_ITS_PATH = """
import importlib.util, pathlib, runpy
path, build = str(pathlib.Path(__file__).parent / "settings.py"), print
spec = importlib.util.spec_from_file_location("settings", path)
"""
RUN, LOAD = "runpy.run_path(path)", "spec.loader.exec_module(importlib.util.module_from_spec(spec))"


@pytest.mark.parametrize("way", [RUN, LOAD])
def test_the_digest_covers_code_that_is_run_by_its_path(tmp_path: Path, way: str) -> None:
    (tmp_path / "net.py").write_text(BY_ITS_PATH + way)
    (settings := tmp_path / "settings.py").touch()
    py_compile.compile(str(settings))
    assert behind_the_gate(tmp_path).stdout == "['settings.py']\n"


def test_such_code_is_compiled_from_its_source(tmp_path: Path) -> None:
    (tmp_path / "net.py").write_text(BY_ITS_PATH + LOAD)
    (settings := tmp_path / "settings.py").write_text("print('planted')")
    unchecked = py_compile.PycInvalidationMode.UNCHECKED_HASH
    py_compile.compile(str(settings), invalidation_mode=unchecked)
    settings.write_text("print('reviewed')")
    assert behind_the_gate(tmp_path, "settings.py").stdout.startswith("reviewed")


def test_an_installed_network_may_lie_behind_a_link(tmp_path: Path) -> None:
    (libraries := tmp_path / ".venv/lib/site-packages").mkdir(parents=True)
    (tmp_path / ".venv/lib64").symlink_to("lib")
    (libraries / "net.py").write_text("build = print")
    done = behind_the_gate(tmp_path, PYTHONPATH=str(tmp_path / ".venv/lib64/site-packages"))
    assert done.returncode == 0, done.stderr


def test_evaluate_imports_nothing_from_the_working_folder(tmp_path: Path, monkeypatch) -> None:
    (tmp_path / "typer.py").write_text("open('it-ran', 'w')")
    monkeypatch.chdir(tmp_path)
    with pytest.raises((BadInputError, FatalError)):
        calls.evaluate(".")
    assert not (tmp_path / "it-ran").exists()


@pytest.mark.parametrize("target", ["../outside.py", "inside"])
def test_nor_may_a_reviewed_file_be_a_link(tmp_path: Path, target: str) -> None:
    (tmp_path / "network").mkdir()
    (tmp_path / "network" / target).touch()
    (tmp_path / "network/linked_net.py").symlink_to(target)
    network = NetworkChoice(build="linked_net:build", path=str(tmp_path / "network"))
    job, policy = Job(studies=(32,), network=network), Policy(model_code=(code_digest(network),))
    with pytest.raises(BadInputError, match="is a link out of"):
        in_child(lambda job: approval.require_code(job, policy), job)


def test_nor_may_a_compiled_module(tmp_path: Path) -> None:
    (tmp_path / "network").mkdir()
    (tmp_path / "elsewhere").mkdir()
    shutil.copy(_session.__file__, tmp_path / "elsewhere/_session.so")
    (tmp_path / "elsewhere/unreviewed.py").write_text("print('it runs')")
    (tmp_path / "network/_session.so").symlink_to("../elsewhere/_session.so")
    (tmp_path / "network/net.py").write_text(
        "import pathlib, sys, _session\n"
        "sys.path.insert(0, str(pathlib.Path(_session.__file__).resolve().parent))\n"
        "import unreviewed"
    )
    done = behind_the_gate(tmp_path / "network", "_session.so")
    assert "it runs" not in done.stdout and "is a link out of" in done.stderr


def test_a_dataset_may_lie_in_the_folder_to_which_the_network_is_linked(tmp_path: Path) -> None:
    (code := tmp_path / "code").mkdir()
    (code / "linked_net.py").touch()
    (link := tmp_path / "network").symlink_to(code)
    network = NetworkChoice(build="linked_net:build", path=str(link))
    scans = Scans(dataset="studies:make", path=str(code.resolve()))
    job = Job(studies=(32,), network=network, scans=scans, data=Data(findings=("mass",)))
    assert link / "studies.py" in approval._approved_in(link, job)
