"""An export computes what `predict` does, however sure the model is and whatever trained it."""

import io
import json

import numpy as np
import onnx
import pytest
import torch
from onnx.reference import ReferenceEvaluator
from torch import nn

from splitledger import Classes, Findings, Regression, SplitNetwork, load_model
from splitledger.config.versions import FIRST, NEWEST, SECOND
from splitledger.errors import BadInputError
from splitledger.results import calibrating, export
from splitledger.results.about import text_in
from splitledger.results.as_onnx import as_onnx
from splitledger.results.exported import ExportedModel
from tests.learning.one_site import OneSite, job_of

TASKS = {"findings": Findings, "classes": Classes, "numbers": lambda: Regression(0, 1)}


def build_sure(setting, task="findings"):
    (head := nn.Linear(4, 3)).bias.data.fill_(20)
    bottom, trunk = nn.Conv2d(1, 4, 8), nn.Sequential(nn.Flatten(), nn.Linear(4, 4))
    ends = {"input_shape": (1, 8, 8), "task": TASKS[task]()}
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, **ends)


def build_norming(setting, shape):
    convolution = nn.Conv2d if len(shape) == 3 else nn.Conv3d
    pooling = nn.AdaptiveMaxPool2d if len(shape) == 3 else nn.AdaptiveMaxPool3d
    bottom = nn.Sequential(convolution(1, 4, 2), nn.GroupNorm(1, 4))
    trunk = nn.Sequential(convolution(4, 4, 1), nn.GroupNorm(2, 4), pooling(1), nn.Flatten())
    (head := nn.Linear(4, 3)).weight.data *= 2
    return SplitNetwork(model=nn.Sequential(bottom, trunk, head), input_shape=tuple(shape))


def trained(job, scans, labels):
    own = OneSite(job, scans, labels)
    own.state = own.site.apply(own.state, own.step()[0], 0)
    return own, own.model(own.state)


def sure(task="findings"):
    labels = np.eye(3)[np.arange(4) % 3] * [1, 1, np.nan if task == "findings" else 1]
    scans = np.random.default_rng(0).normal(size=(4, 1, 8, 8))
    return trained(job_of(build_sure, {"task": task}, studies=(4,)), scans, labels)


def loaded(content):
    return torch.export.load(io.BytesIO(content)).module()


@pytest.mark.parametrize("task", ["findings", "classes"])
def test_logits_tell_the_surest_scores_apart_in_every_form(tmp_path, task):
    own, model = sure(task)
    scans = torch.tensor(own.scans)
    logits = loaded(export.as_program(model, own.trunk_part, as_logits=True))(scans)
    assert len(logits[:, 0].unique()) == 4 and logits[:, :2].min() > 17
    assert logits[:, 2].isnan().all() == (task == "findings")  # which no label has trained
    found, wanted = model.network.task.predict(logits.double()), own.predictions(own.state)
    np.testing.assert_allclose(1 - found[:, :2], 1 - wanted[:, :2], rtol=1e-3)

    (path := tmp_path / "it.safetensors").write_bytes(
        export.as_weights(model, own.trunk_part, True)
    )
    np.testing.assert_allclose(load_model(path, build_sure)(scans), logits, rtol=1e-5)
    graph = onnx.load_from_string(as_onnx(model, own.trunk_part, True))
    [found] = ReferenceEvaluator(graph).run(["logits"], {"scans": own.scans})
    np.testing.assert_allclose(found, logits, rtol=1e-5)


def test_the_commands_take_a_file_of_logits_as_they_take_any_other(tmp_path):
    own, model = sure()
    for name, as_logits in ("usual", False), ("logits", True):
        (tmp_path / f"{name}.pt2").write_bytes(export.as_program(model, own.trunk_part, as_logits))
    usual, logits = (ExportedModel(tmp_path / f"{name}.pt2") for name in ("usual", "logits"))
    np.testing.assert_array_equal(logits.score(own.scans), usual.score(own.scans))
    assert json.loads(text_in(logits.path))["gives_logits"]
    moved = loaded(calibrating.calibrated(logits, torch.tensor([-20.0, 0, 0]), {0: 0.5}))
    wanted = logits.score(own.scans, as_logits=True) + np.array([-20, 0, np.nan])
    np.testing.assert_allclose(moved(torch.tensor(own.scans)), wanted, atol=1e-5)


def test_a_model_of_numbers_has_no_logits():
    own, model = sure("numbers")
    with pytest.raises(BadInputError, match="Omit `--logits`"):
        export.as_program(model, own.trunk_part, as_logits=True)


def norming(versions, shape):
    (scans := np.full((2, *shape), -1.7))[:, :, : shape[1] // 8] = 1
    network = {"cut_after": ("0", "1")}
    job = job_of(
        build_norming, {"shape": shape}, network, studies=(2,), batch_size=2, versions=versions
    )
    return trained(job, scans, np.eye(3)[:2])


@pytest.mark.parametrize(
    ("versions", "shape"),
    [(NEWEST, (1, 512, 512)), (SECOND, (1, 512, 512)), (FIRST, (1, 64, 64, 64))],
)
def test_a_stored_model_with_a_large_group_norm_scores_as_its_export(
    tmp_path, caplog, versions, shape
):
    own, model = norming(versions, shape)
    (path := tmp_path / "it.safetensors").write_bytes(export.as_weights(model, own.trunk_part))
    copies = loaded(export.as_program(model, own.trunk_part)), load_model(path, build_norming)
    wanted, before = own.predictions(own.state), torch.get_num_threads()
    try:
        for threads in 1, 3:
            torch.set_num_threads(threads)
            for each in copies:
                np.testing.assert_allclose(each(torch.tensor(own.scans[:1])), wanted[:1], atol=2e-5)
    finally:
        torch.set_num_threads(before)
    assert "differ" not in caplog.text


def test_an_export_that_differs_from_predict_says_so(monkeypatch, caplog):
    monkeypatch.setattr(export, "inexact_norms", lambda *_: [])
    own, model = norming(SECOND, (1, 1024, 1024))
    export.as_program(model, own.trunk_part)
    assert "from those of `predict`" in caplog.text
