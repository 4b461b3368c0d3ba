"""A small network for any task, with a way to spoil each thing that a task's user gives."""

import numpy as np
import torch
from torch import nn

from splitledger import Classes, Findings, Regression, Segmentation, SplitNetwork
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.scans import Scans

NAME = "hospital-0"


class Nameless(Findings):
    metric = "mean F1"


class Unmeasured(Findings):
    def measure(self, predictions, labels, findings):
        return dict.fromkeys(findings, 0.5)


class Forgetful(Findings):
    def answers(self, batch, findings, epsilon, secret):
        return np.random.rand(*batch.labels.shape).astype(np.float32)


def monai_transforms():
    from monai import transforms

    return transforms.Compose(
        [
            transforms.RandFlipd(["image", "label"], 0.5, 0),
            transforms.RandAffined(["image", "label"], prob=0.5, rotate_range=1, mode="nearest"),
            transforms.RandGaussianNoised("image", 1.0),
        ]
    )


def hidden_noise(how):
    """Its generator is out of the outer `Compose`'s reach, and it seldom changes a study."""
    from monai.transforms import Compose, Lambdad, RandGaussianNoise

    noise = RandGaussianNoise(prob=1e-9 if how == "closure" else 0.3)
    inner = {"nested": Compose([noise]), "closure": lambda image: noise(image)}
    return Compose([Lambdad("image", RandGaussianNoise(0.3) if how == "bare" else inner[how])])


TASKS = {
    "findings": Findings(),
    "classes": Classes(),
    "regression": Regression(low=10, high=90),
    "three ranges": Regression(low=[0, 0, 0], high=1),
    "segmentation": Segmentation(),
    "a class": Classes,
    "nameless": Nameless(),
    "forgetful": Forgetful(),
    "unmeasured": Unmeasured(),
}
CHANGES = {
    "": dict,
    "monai": lambda: {"augment": monai_transforms()},
    "nested": lambda: {"augment": hidden_noise("nested")},
    "bare": lambda: {"augment": hidden_noise("bare")},
    "closure": lambda: {"augment": hidden_noise("closure")},
    "torch": lambda: {"augment": lambda study: study | {"image": study["image"] + torch.rand(1)}},
    "numpy": lambda: {
        "augment": lambda study: study | {"image": study["image"] * np.random.rand()}
    },
    "crop": lambda: {"augment": lambda study: study | {"image": study["image"][:, 1:]}},
    "array": lambda: {"augment": lambda image: image.flip(1)},
    "first half": lambda: {"schedule": lambda done: done < 0.5},
    "negative": lambda: {"schedule": lambda done: 0.5 - done},
    "own loss": lambda: {"loss": nn.L1Loss()},
    "batch norm": dict,
}


def build(setting, task="findings", shape=(1, 8, 8), change=""):
    convolution = nn.Conv2d if len(shape) == 3 else nn.Conv3d
    head = convolution(4, setting.findings, 1)
    if task != "segmentation":
        head = nn.Sequential(nn.Flatten(), nn.Linear(4 * np.prod(shape[1:]), setting.findings))
    if change == "batch norm":
        head.append(nn.BatchNorm1d(setting.findings))
    return SplitNetwork(
        bottom=convolution(shape[0], 4, 3, padding=1),
        trunk=convolution(4, 4, 1),
        head=head,
        input_shape=tuple(shape),
        task=TASKS[task],
        **CHANGES[change](),
    )


def job_of(findings=("a", "b"), scans: Scans | None = None, **options) -> Job:
    network = NetworkChoice(build=f"{__name__}:build", options=options)
    return Job(studies=(8,), network=network, data=Data(findings=findings), scans=scans)
