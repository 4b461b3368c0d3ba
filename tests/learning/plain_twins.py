"""Awkward models, and a plain PyTorch loop that trains them. This never imports splitledger.

python plain_twins.py start CASE    writes start.pt
python plain_twins.py train CASE    writes plain.pt, and what model.safetensors predicts
"""

import sys
from typing import NamedTuple

import torch
from torch import nn

RATE, MOMENTUM, STEPS = 0.01, 0.9, 6
kept = {}


class Case(NamedTuple):
    model: object
    cut_after: list
    shape: tuple
    task: str
    loss: object
    predict: object
    batch_size: int  # of every step. So few studies get no offsets.


class TwoScales(nn.Sequential):
    """Takes its early features through a hook and a global."""

    def __init__(self):
        super().__init__(nn.Conv2d(1, 4, 3, 1, 1), nn.BatchNorm2d(4), nn.SiLU(inplace=True))
        self[0].register_forward_hook(lambda _, __, output: kept.update(early=output))

    def forward(self, scans):
        return torch.cat([super().forward(scans), kept["early"]], 1)


class KeepingLoss(nn.Module):
    def forward(self, logarithms, labels):
        self.chosen = labels.argmax(1)
        return nn.functional.nll_loss(logarithms, self.chosen)


def pooled(*last):
    return nn.Sequential(nn.AdaptiveAvgPool2d(2), nn.Flatten(), nn.Linear(32, 3), *last)


def hooked(*last):
    trunk = nn.Sequential(nn.Conv2d(8, 8, 3, 1, 1), nn.GroupNorm(2, 8), nn.Mish())
    return nn.Sequential(TwoScales(), trunk, pooled(*last))


def of_volumes():
    def block(inputs, activation):
        convolution = nn.Conv3d(inputs, 4, 3, 1, 1, bias=False)
        return nn.Sequential(convolution, nn.InstanceNorm3d(4, affine=True), activation)

    head = nn.Sequential(block(4, nn.Tanh()), nn.Conv3d(4, 3, 1), nn.Softmax(1))
    return nn.Sequential(block(1, nn.GELU()), block(4, nn.ELU()), head)


def of_instances(*last):
    trunk = nn.Sequential(nn.ELU(inplace=True), nn.Conv2d(4, 8, 3), nn.InstanceNorm2d(8), nn.GELU())
    return nn.Sequential(nn.Conv2d(1, 4, 3), trunk, pooled(*last))


def dice(chances, masks):
    truth = masks == torch.arange(3).view(3, *[1] * (masks.dim() - 2))
    return 1 - 2 * (chances * truth).sum() / (chances.square() + truth).sum()


def monai(name, *arguments, **named):
    from monai.networks import nets

    return getattr(nets, name)(*arguments, **named)


class HuggingFace(nn.Module):
    def __init__(self, name, **sizes):
        import transformers

        super().__init__()
        config = getattr(transformers, f"{name}Config")(num_channels=1, num_labels=3, **sizes)
        self.net = getattr(transformers, f"{name}ForImageClassification")(config)

    def forward(self, scans):
        return self.net(scans).logits


VIT = {"hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 2, "intermediate_size": 64}
FINDINGS = "Findings()", nn.BCEWithLogitsLoss(), torch.sigmoid
MASKS = "Segmentation()", lambda logits, masks: dice(logits.softmax(1), masks), nn.Softmax(1)
CASES = {
    "sigmoid": Case(
        lambda: hooked(nn.Sigmoid()),
        ["0", "1"],
        (1, 96, 96),
        "Findings()",
        nn.BCELoss(),
        nn.Identity(),
        5,
    ),
    "softmax": Case(of_volumes, ["0", "1"], (1, 8, 8, 8), "Segmentation()", dice, nn.Identity(), 1),
}
DRILLS = {
    "log-softmax": Case(
        lambda: of_instances(nn.LogSoftmax(1)),
        ["0", "1"],
        (1, 16, 16),
        "Classes()",
        KeepingLoss(),
        torch.exp,
        3,
    ),
    "regression": Case(
        of_instances,
        ["0", "1"],
        (1, 16, 16),
        "Regression(-2, 2)",
        nn.SmoothL1Loss(),
        nn.Hardtanh(-2, 2),
        1,
    ),
    "unet": Case(
        lambda: monai("UNet", 2, 1, 3, (8, 8, 8), (2, 2), num_res_units=1, act="gelu"),
        ["model.0", "model.1"],
        (1, 32, 32),
        *MASKS,
        1,
    ),
    "segresnet": Case(
        lambda: monai("SegResNet", 3, out_channels=3, act="swish"),
        ["down_layers.0", "down_layers.3"],
        (1, 32, 32, 32),
        *MASKS,
        1,
    ),
    "vit": Case(
        lambda: HuggingFace("ViT", image_size=32, patch_size=8, **VIT),
        ["net.vit.embeddings", "net.vit.layernorm"],
        (1, 32, 32),
        *FINDINGS,
        4,
    ),
    "convnext": Case(
        lambda: HuggingFace(
            "ConvNext", hidden_sizes=[8] * 4, depths=[1] * 4, layer_scale_init_value=0.5
        ),
        ["net.convnext.embeddings", "net.convnext.layernorm"],
        (1, 64, 64),
        *FINDINGS,
        1,
    ),
}
ALL = CASES | DRILLS


def studies(case):
    """Returns the scans and the labels of the training studies, and then of three held-out ones."""
    chance, count = torch.Generator().manual_seed(0), case.batch_size + 3
    scans = torch.randn(count, *case.shape, generator=chance)
    if case.task == "Segmentation()":
        labels = (scans + 1).round().clamp(0, 2)
    else:
        labels = torch.eye(3)[torch.arange(count) % 3]
    return [*zip(*(each.split([case.batch_size, 3]) for each in (scans, labels)), strict=True)]


def train(case, model):
    from safetensors.torch import load_file

    (scans, labels), (held_out, _) = studies(case)
    optimiser = torch.optim.SGD(model.train().parameters(), RATE, MOMENTUM)
    for _ in range(STEPS):
        optimiser.zero_grad()
        case.loss(model(scans), labels).backward()
        optimiser.step()
    weights = {name: each.detach().clone() for name, each in model.named_parameters()}
    model.load_state_dict(load_file("model.safetensors"))
    torch.save((weights, case.predict(model.eval()(held_out)).detach()), "plain.pt")


if __name__ == "__main__":
    torch.manual_seed(0)
    built = ALL[sys.argv[2]].model()
    if sys.argv[1] == "start":
        torch.save(built.state_dict(), "start.pt")
    else:
        train(ALL[sys.argv[2]], built)
    assert "splitledger" not in sys.modules
