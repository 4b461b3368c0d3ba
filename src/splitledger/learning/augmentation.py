"""Runs a network's `augment` over a batch, as a pure function of a key.

It is called as MONAI calls a dictionary transform: with one study's `image` and `label`. MONAI's
transforms keep generators of their own, so each batch gets a copy in which every generator is
seeded afresh, however deep it lies. Whatever draws from torch's default generator instead is keyed
as dropout is.
"""

import copy
import random
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splitledger.learning import draws
from splitledger.learning.network.definition import Augment
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.studies import Batch, Floats


def augmented(augment: Augment, images: Tensor, labels: Floats, *key: draws.Key) -> Batch:
    own = _seeded_copy(augment, key)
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


def _seeded_copy(augment: Augment, key: tuple[draws.Key, ...]) -> Augment:
    """`Compose` seeds only the transforms that it knows to be random, and not what those hold."""
    copies: dict[int, Any] = {}
    own = copy.deepcopy(augment, copies)
    inner = [each for each in copies.values() if _is_seedable(each) and each is not own]
    for each, seed in zip(inner, draws.words(len(inner), "inner transforms", *key), strict=True):
        _seed(each, int(seed))
    if _is_seedable(own):
        _seed(own, int(draws.words(1, "augmentation", *key)[0]))
    return own


def _is_seedable(thing: object) -> bool:
    kinds = np.random.RandomState, np.random.Generator, random.Random, torch.Generator
    return isinstance(thing, kinds) or hasattr(type(thing), "set_random_state")


def _seed(thing: Any, seed: int) -> None:
    match thing:
        case np.random.RandomState() | random.Random():
            thing.seed(seed)
        case np.random.Generator():
            thing.bit_generator.state = type(thing.bit_generator)(seed).state
        case torch.Generator():
            thing.manual_seed(seed)
        case _:
            thing.set_random_state(seed=seed)
