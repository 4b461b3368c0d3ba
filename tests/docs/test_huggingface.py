"""The Hugging Face example, with a tiny DINOv2 in the place of the one that users download."""

import runpy
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from splitledger.audit.baseline import baseline
from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError
from splitledger.learning.network.building import network_of
from tests.docs.examples import shrunk
from tests.medmnist import write_npz
from tests.repository import EXAMPLES, ROOT


def test_the_page_quotes_the_example() -> None:
    page = (ROOT / "docs/how-to/huggingface.md").read_text()
    assert (EXAMPLES / "huggingface/backbone.py").read_text().rpartition("\n\n\n")[2] in page
    assert (EXAMPLES / "huggingface/lora.toml").read_text().split("\n\n")[2] in page


def test_the_example_trains_only_its_adapters(tmp_path: Path, monkeypatch, caplog) -> None:
    transformers = pytest.importorskip("transformers")
    monkeypatch.setattr(sys, "path", [*sys.path])
    (home := tmp_path / "huggingface").mkdir()
    shutil.copy(EXAMPLES / "huggingface/backbone.py", home)
    tiny = {"hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2, "image_size": 70}
    transformers.Dinov2Model(transformers.Dinov2Config(**tiny)).save_pretrained(home / "pretrained")
    images, labels = np.zeros((1280, 28, 28), np.uint8), np.arange(1280)[:, None] % 2
    write_npz(tmp_path / "pneumoniamnist.npz", images, labels, train=slice(None), test=slice(4))
    runpy.run_path(str(home / "backbone.py"))  # so that no child process imports its libraries anew
    text, folder = (EXAMPLES / "huggingface/lora.toml").read_text(), RunFolder(tmp_path / "run")

    (job_file := home / "lora.toml").write_text(text.replace("files =", "# files ="))
    with (
        pytest.raises(BadInputError, match=r"it reads pretrained/model\.safetensors, which"),
        prepared(job_file, folder),
    ):
        pass

    job_file.write_text(text)
    with prepared(job_file, folder) as (job, _):
        assert baseline(shrunk(job, studies=4))["hospitals"].keys() == {"hospital-0"}
    assert "cannot be exported" not in caplog.text
    bottom, trunk, head = (part.trained for part in network_of(job).parts)
    assert not bottom and trunk and all(".lora_" in name for name in trunk)
    assert head == ["head.classifier.weight", "head.classifier.bias"]
    del sys.modules["backbone"]
