"""Whole models for the tests to name in a job: MONAI's own, and small ones that are hard to cut."""

import random
from functools import partial

import torch
from monai.networks import nets
from torch import nn

from splitledger import SplitNetwork

SIDE = 32


class Pooled(nn.Module):
    """Makes a segmenter's maps into one logit a finding."""

    def __init__(self, net):
        super().__init__()
        self.net = net

    def forward(self, scans):
        return self.net(scans).mean((2, 3))


class Halved(torch.autograd.Function):
    forward = staticmethod(lambda _, maps: maps * 1)
    backward = staticmethod(lambda _, gradient: gradient / 2)


class Clipped(nn.Module):
    def forward(self, maps):
        return maps if maps.abs().max() < 100 else maps / 2


class ThroughNumpy(nn.Module):
    def forward(self, maps, scans):
        return maps + torch.tensor(scans.numpy()[..., ::2, ::2])


class Plain(nn.Module):
    """As a researcher might write it, with one `habit` more."""

    def __init__(self, findings, habit):
        super().__init__()
        self.habit = habit
        self.scaling = nn.BatchNorm2d(1)
        self.stem = nn.Conv2d(1, 4, 3, stride=2, padding=1)
        self.middle = nn.Conv2d(4, 4, 3, padding=1)
        self.norm = nn.BatchNorm2d(4)
        self.relu = nn.ReLU(inplace=True)
        self.drop = nn.Dropout(0.0)
        self.clipped = Clipped()
        self.through_numpy = ThroughNumpy()
        self.offset = nn.Parameter(torch.randn(4, 1, 1))
        self.wide = nn.Linear(4 * 16 * 16, 8)
        self.last = nn.Linear(8, findings)
        self.spare = nn.Linear(3, 3)
        if habit == "own gradient behind zeros":
            nn.init.zeros_(self.last.weight)

    def train(self, mode=True):
        super().train(mode)
        self.norm.train(mode and self.habit != "frozen norm")
        return self

    def forward(self, scans):
        habit, studies = self.habit, len(scans)
        assert isinstance(scans, torch.Tensor) and scans.shape[-1] == SIDE
        offset = self.offset.expand(studies, -1, -1, -1)
        first = self.relu(self.stem(self.scaling(scans)))
        if habit == "hidden scans":
            first = torch.cat([first[:, 1:], scans[..., ::2, ::2]], 1)
        if habit == "written scans":
            first = first.clone()
            first[:, 0].add_(scans[:, 0, ::2, ::2])
        if habit == "scans through NumPy":
            first = self.through_numpy(first, scans)
        if habit == "shared":
            first = self.middle(first)
        maps = self.clipped(first)
        maps = self.relu(self.norm(self.middle(self.drop(maps)))) + offset
        match habit:
            case "skip from the scans":
                maps = maps + nn.functional.avg_pool2d(scans, 2)
            case "branch" if maps.sum() > 0:
                maps = -maps
            case "loop":
                maps = torch.stack([each - each.mean() for each in maps])
            case "own gradient" | "own gradient behind zeros":
                maps = Halved.apply(maps)
            case "full batch" if studies > 16:
                maps = -maps
            case "random" if random.random() < 1e-9:
                maps = -maps
            case "no gradient":
                with torch.no_grad():
                    mean = maps.mean(1, keepdim=True)
                maps = maps - mean
            case "functional dropout":
                maps = nn.functional.dropout(maps.mT, 0.5, self.training)
        features = self.wide(maps.contiguous().view(studies, -1))
        if habit == "skips to the head":
            features = features + first.mean((2, 3)).repeat(1, 2) + scans.mean((2, 3))
        return self.last(features.tanh())


class Tokens(nn.Module):
    """Its tokens come before its studies, and it counts both together."""

    def __init__(self, findings):
        super().__init__()
        self.patches = nn.Linear(128, 8)
        self.layer = nn.TransformerEncoderLayer(8, 2, 16, dropout=0.0)
        self.last = nn.Linear(8, findings)

    def forward(self, scans):
        studies = scans.size(0)
        tokens = self.layer(self.patches(scans.reshape(studies, 8, 128).transpose(0, 1)))
        return self.last(tokens.reshape(8 * studies, 8)).view(8, studies, -1).mean(0)


def model_of(kind, findings, dropout=0.0):
    match kind:
        case "densenet":
            return nets.DenseNet121(2, 1, findings, 8, 4, (2, 2), dropout_prob=dropout)
        case "resnet":
            return nets.ResNet("basic", [1] * 4, [8] * 4, 2, 1, num_classes=findings)
        case "vit":
            sizes = {"hidden_size": 16, "mlp_dim": 32, "num_layers": 2, "num_heads": 2}
            ending = {"classification": True, "num_classes": findings, "post_activation": None}
            return nets.ViT(1, SIDE, 8, spatial_dims=2, dropout_rate=dropout, **sizes, **ending)
        case "unet":
            return Pooled(nets.BasicUNet(2, 1, findings, [4] * 6, norm="batch", dropout=dropout))
        case "tokens":
            return Tokens(findings)
    return Plain(findings, habit=kind)


def build(setting, kind, dropout=0.0):
    sgd = partial(torch.optim.SGD, lr=0.05)
    return SplitNetwork(
        model=model_of(kind, setting.findings, dropout),
        input_shape=(1, SIDE, SIDE),
        optimisers={"bottom": sgd, "trunk": sgd, "head": sgd},
    )
