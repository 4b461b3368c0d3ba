"""A stretch of plain layers has the bits of the same layers, called one by one."""

import copy
import random
from unittest import mock

import pytest
import torch
from torch import nn

from splitledger.config.versions import NEWEST, THIRD
from splitledger.learning.chains import sequences, stretches
from splitledger.learning.chains.routing import reroute_layers
from splitledger.learning.network.building import as_received
from splitledger.learning.network.parts import Part
from splitledger.learning.network.zeros import last_arithmetic
from splitledger.learning.tensors import encode

reroute_layers()


def any_sequence(seed: int) -> tuple[nn.Module, torch.Tensor]:
    chance, axes = random.Random(seed), 2 + (seed % 4 == 0)
    convolution, batch_norm, pool = (
        getattr(nn, f"{kind}{axes}d") for kind in ("Conv", "BatchNorm", "AdaptiveMaxPool")
    )
    torch.manual_seed(seed)
    channels = chance.choice([1, 3, 20])
    maps, layers = torch.randn(3, channels, *chance.choices([1, 4, 9], k=axes)), []
    for _ in range(chance.randint(1, 9)):
        given, kind = chance.choice([1, 6, 6, 34]), chance.randrange(12)
        if kind < 4:
            mode = "replicate" if kind == 3 and seed % 2 else "zeros"
            sizes = channels, given, 3, chance.randint(1, 2), 1
            layer, channels = convolution(*sizes, bias=kind > 0, padding_mode=mode), given
        elif kind < 6:
            layer = nn.GroupNorm(1, channels, affine=kind == 4)
        elif kind < 9:
            settings = chance.choice([{}, {"momentum": 0}, {"track_running_stats": False}])
            layer = batch_norm(channels, affine=kind > 6, **settings)
        else:
            again = [each for each in layers[-1:] if type(each) is batch_norm]
            layer = chance.choice([nn.Dropout(0.2), nn.Identity(), pool(3), nn.Tanh(), *again * 4])
        for weight in layer.parameters():
            weight.data.normal_()
            weight.requires_grad_(chance.random() < 0.8)
        rest = [nn.ReLU(inplace=type(layer) is convolution)] * chance.randrange(2)
        layers += [nn.Sequential(layer, *rest)] if chance.random() < 0.3 else [layer, *rest]
    return nn.Sequential(*layers), maps


def results(part: Part, maps: torch.Tensor) -> tuple[bytes, str | None]:
    given = as_received(maps.clone()).requires_grad_(part.name == "trunk")
    forward = part.train(part.initial, given, "key")
    verdict = last_arithmetic(forward.output)
    pulled = as_received(torch.cos(forward.output.detach())).detach()
    wanted = {"inputs": given} if given.requires_grad else {}
    found = forward.gradients(forward.output, pulled, **wanted)
    return encode(found | {"output": forward.output}), verdict


@pytest.mark.parametrize("name", ["bottom", "trunk"])
def test_any_plain_sequence_keeps_its_bits_and_its_verdict_on_zeros(name) -> None:
    with mock.patch.object(stretches, "run", wraps=stretches.run) as run:
        for seed in range(150):
            module, maps = any_sequence(seed)
            part = Part(name, module, NEWEST.arithmetic)
            found = results(part, maps)
            with mock.patch.object(sequences, "is_pytorch_plain", lambda: False):
                assert found == results(part, maps), seed
    assert sum(len(call.args[0]) > 1 for call in run.call_args_list) > 20


@pytest.mark.parametrize("change", ["none", "stored job", "hook", "function", "head", "autocast"])
def test_no_stretch_is_made_where_it_could_be_told(change: str, monkeypatch) -> None:
    module = nn.Sequential(nn.Conv2d(3, 4, 3), nn.GroupNorm(2, 4), nn.ReLU())
    if change == "hook":
        module[2].register_forward_hook(lambda *_: None)
    if change == "function":
        monkeypatch.setattr(nn.functional, "group_norm", lambda maps, *_: maps + 1)
    arithmetic = (THIRD if change == "stored job" else NEWEST).arithmetic
    part = Part("head" if change == "head" else "trunk", copy.deepcopy(module), arithmetic)
    with torch.autocast("cpu", enabled=change == "autocast"):
        output = part.train(part.initial, as_received(torch.ones(2, 3, 5, 5))).output
    assert (output.grad_fn.name() == "StretchBackward") == (change == "none")
