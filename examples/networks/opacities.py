"""Made-up scans that a large network learns from in a few dozen steps: half have an opacity."""

import torch
from torch.utils.data import TensorDataset

SIDE, TRAINING, HELD_OUT = 32, 384, 64


def studies(hospital: str) -> tuple[TensorDataset, TensorDataset]:
    dice, count = torch.Generator().manual_seed(int(hospital.split("-")[1])), TRAINING + HELD_OUT
    labels = torch.randint(2, (count, 1), generator=dice).float()
    down, across = (torch.arange(SIDE) - torch.randint(8, 24, (2, count, 1), generator=dice)) ** 2
    opacities = (down[:, :, None] + across[:, None, :] < 25) * labels[:, :, None]
    scans = (opacities + torch.rand(count, SIDE, SIDE, generator=dice) - 0.5)[:, None]
    training = TensorDataset(scans[:TRAINING], labels[:TRAINING])
    return training, TensorDataset(scans[TRAINING:], labels[TRAINING:])
