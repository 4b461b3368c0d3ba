"""Nothing of a model, or of its file of weights, is left out of training in silence."""

import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.job import Data, Job, Start
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import THIRD
from splitledger.errors import BadInputError
from splitledger.learning.network.check import check_network
from splitledger.learning.network.lacking_files import listing_files


class Rows(nn.Module):
    def __init__(self, bias=False, **options):
        super().__init__()
        self.lstm = nn.LSTM(8, 4, bias=bias, batch_first=True, **options)
        self.norm = nn.BatchNorm1d(4, track_running_stats=False)
        self.dense = nn.Sequential(nn.Linear(4, 4, bias=False), nn.ReLU(), nn.Identity())
        self.register_buffer("places", torch.arange(2.0), persistent=False)

    def forward(self, maps):
        rows = self.lstm(maps.transpose(1, 2).flatten(2))[0]
        return self.dense(self.norm(rows.transpose(1, 2)).mean(2))


class Backbone(nn.Module):
    def __init__(self, **options):
        super().__init__()
        self.stem = nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU())
        self.rows, self.unused = Rows(**options), nn.Parameter(torch.zeros(1))

    def forward(self, scans):
        return self.rows(self.stem(scans))


class Model(nn.Module):
    def __init__(self, findings=3, returns="logits", has_token=False, **options):
        super().__init__()
        self.token = nn.Parameter(torch.zeros(1)) if has_token else 0
        self.backbone = Backbone(**options)
        self.decoder = nn.Sequential(nn.Linear(4, 4), nn.ReLU(), nn.Linear(4, 4))
        self.fc, self.aux, self.returns = nn.Linear(4, findings), nn.Linear(4, findings), returns

    def forward(self, scans):
        features = self.backbone(scans + self.token)
        logits = self.fc(self.decoder(features))
        if self.returns == "logits" or not self.training:
            return logits
        further = self.aux(features)
        return {"out": logits, "aux": further} if self.returns == "named" else [logits, further]


def build(setting, **options):
    return SplitNetwork(model=Model(setting.findings, **options), input_shape=(1, 8, 8))


@pytest.fixture
def said(tmp_path, caplog):
    """Checks a job that starts from these weights, and returns what the user is told of them."""

    def check(weights, options=None, **keys):
        torch.save(weights, tmp_path / "start.pt")
        (tmp_path / "net.py").write_text(f"from {__name__} import build")
        network = NetworkChoice(
            build="net:build",
            path=str(tmp_path),
            options=options or {},
            cut_after=("backbone.stem", "backbone"),
            weights="start.pt",
        )
        data = Data(findings=("a", "b", "c"))
        job = Job(studies=(8,), batch_size=4, data=data, network=network, **keys)
        check_network(listing_files(job))
        return " ".join(each for each in caplog.messages if "reconstruct" not in each)

    return check


def with_further(name):
    return Model().state_dict() | {name: torch.ones(4)}


@pytest.mark.parametrize("options", [{"num_layers": 2}, {"bias": True}])
def test_a_file_with_more_in_an_lstm_is_refused(said, options):
    with pytest.raises(BadInputError, match=r"`backbone.rows.lstm.\w+`.*`LSTM`"):
        said(Model(**options).state_dict())


@pytest.mark.parametrize(
    "name",
    [
        "backbone.rows.lstm.weight_ih_l0_reverse",
        "backbone.rows.gamma",
        "backbone.rows.norm.running_mean",
        "backbone.rows.dense.0.bias",
        "backbone.rows.dense.3.weight",
        "backbone.rows.gate.weight",
        "backbone.stem.1.weight",  # of a PReLU, say
        "backbone.stem.1.inner.weight",
        "backbone.register_tokens",
        "backbone.layer4.weight",
    ],
)
def test_so_is_any_tensor_for_which_the_bottom_or_the_trunk_has_no_place(said, name):
    with pytest.raises(BadInputError, match=f"has `{name}`"):
        said(with_further(name))


def test_so_is_a_further_token_of_the_model_itself(said):
    with pytest.raises(BadInputError, match="has `other`"):
        said(Model(has_token=True).state_dict() | {"other": torch.ones(1)}, {"has_token": True})


def test_a_stored_job_is_only_told(said):
    assert "lstm.weight_ih_l1" in said(Model(num_layers=2).state_dict(), versions=THIRD)


@pytest.mark.parametrize(
    "name", ["backbone.pooler.weight", "backbone.rows.dense.2.weight", "fc.scale", "old.weight"]
)
def test_a_tensor_that_may_have_been_dropped_on_purpose_is_named(said, name):
    assert f"`{name}`" in said(with_further(name))


@pytest.mark.parametrize("name", ["backbone.rows.places", "backbone.rows.num_batches_tracked"])
def test_nothing_is_said_of_what_a_layer_works_out_for_itself(said, name):
    assert not said(with_further(name))


def test_a_decoder_that_the_file_lacks_is_named(said):
    weights = {n: each for n, each in Model().state_dict().items() if not n.startswith("decoder")}
    assert all(each in said(weights) for each in ["Warning", "decoder.0.weight", "decoder.2.bias"])


def test_it_is_not_if_the_head_comes_from_an_earlier_job(said):
    weights = {n: each for n, each in Model().state_dict().items() if not n.startswith("decoder")}
    assert not said(weights, start=Start(run="earlier"))


def test_a_last_layer_for_other_findings_is_named_without_alarm(said):
    words = said(Model(findings=1000).state_dict())
    assert "`fc.weight`, `fc.bias`" in words and "Warning" not in words


@pytest.mark.parametrize("returns", ["named", "listed"])
def test_further_outputs_are_named_with_the_weights_that_they_leave_untrained(said, returns):
    words = said(Model().state_dict(), {"returns": returns})
    assert "returns 2 tensors" in words and "`aux.weight`" in words
