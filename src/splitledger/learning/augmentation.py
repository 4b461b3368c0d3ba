"""Runs a network's `augment` over a batch, as a pure function of a key.

It is called as MONAI calls a dictionary transform: with one study's `image` and `label`. MONAI's
transforms keep generators of their own, so each batch gets a copy that is seeded afresh. Whatever
draws from torch's generator instead is keyed as dropout is.
"""

import copy

import numpy as np
import torch
from torch import Tensor

from splitledger.learning import draws
from splitledger.learning.network.definition import Augment
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.studies import Batch, Floats


def augmented(augment: Augment, images: Tensor, labels: Floats, *key: draws.Key) -> Batch:
    own = copy.deepcopy(augment)
    if seed := getattr(own, "set_random_state", None):
        seed(seed=int(draws.words(1, "augmentation", *key)[0]))
    with KeyedDraws("augmentation", *key):
        studies = [
            own({"image": image.clone(memory_format=torch.contiguous_format), "label": label})
            for image, label in zip(images, torch.tensor(labels), strict=True)
        ]

    def stacked(field: str, shape: tuple[int, ...]) -> Floats:
        values = np.stack([np.asarray(study[field]) for study in studies], dtype=np.float32)
        if values.shape != shape:
            raise ValueError(f"it makes a study's `{field}` {values.shape[1:]}, not {shape[1:]}")
        return values

    return Batch(stacked("image", tuple(images.shape)), stacked("label", labels.shape))
