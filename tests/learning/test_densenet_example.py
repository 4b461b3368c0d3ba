"""`examples/densenet.toml` on real processes: from a whole model to weights for its own class."""

import csv
import io
import runpy

import pytest
import safetensors.torch
from monai.networks.nets import DenseNet121

from splitledger import loss_of_known_labels
from splitledger.config.folder import RunFolder
from tests.clusters import Run, splitledger
from tests.repository import EXAMPLES

NETWORKS = EXAMPLES / "networks"


def test_densenet_is_cut_learns_replays_and_loads_into_monais_class(tmp_path) -> None:
    assert len((NETWORKS / "densenet.py").read_text().splitlines()) <= 10
    splitledger("run", EXAMPLES / "densenet.toml", "--dir", root := tmp_path / "run")
    (run := Run(RunFolder(root))).assert_promises_kept()
    assert run.report["auroc"]["worst"] > 0.95

    exported, whose = tmp_path / "model.safetensors", ("--hospital", "hospital-1")
    splitledger("export", root, *whose, "--out", exported)
    model = DenseNet121(spatial_dims=2, in_channels=1, out_channels=1).eval().requires_grad_(False)
    model.load_state_dict(safetensors.torch.load_file(exported))
    _, held_out = runpy.run_path(str(NETWORKS / "opacities.py"))["studies"]("hospital-1")
    scans, labels = held_out.tensors
    assert loss_of_known_labels(model(scans), labels) < 0.35  # a guess has 0.69

    rows = csv.DictReader(
        io.StringIO(splitledger("predict", root, "opacities:studies", *whose).stdout)
    )
    predicted = [float(row["opacity"]) for row in rows if row["file"].startswith("held-out")]
    assert model(scans).sigmoid()[:, 0].tolist() == pytest.approx(predicted, abs=1e-4)
