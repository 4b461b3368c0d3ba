"""Runs a network's `augment` over a batch, as a pure function of a key.

It is called as MONAI calls a dictionary transform: with one study's `image` and `label`. MONAI's
transforms keep generators of their own, so each batch gets a copy in which every generator is
seeded afresh, however deep it lies. Whatever draws from torch's default generator instead is keyed
as dropout is. A function's closure and globals cannot be copied, so only one batch is augmented
at a time.
"""

import copy
import random
from typing import Any

import numpy as np
import torch
from torch import Tensor

from splitledger.config.versions import NEWEST
from splitledger.learning import draws
from splitledger.learning.network.definition import Augment
from splitledger.learning.network.isolation import alone
from splitledger.learning.network.torch_draws import as_in_plain_pytorch, draws_of
from splitledger.learning.studies import Batch, Floats

_GENERATORS = np.random.RandomState, np.random.Generator, random.Random, torch.Generator


def augmented(
    augment: Augment,
    images: Tensor,
    labels: Floats,
    *key: draws.Key,
    arithmetic: int = NEWEST.arithmetic,
    is_plain: bool = False,  # for the trial that compares it with plain PyTorch
) -> Batch:
    own = _seeded_copy(augment, key)
    with alone(), (as_in_plain_pytorch if is_plain else draws_of(arithmetic))("augmentation", *key):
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
    """`Compose` seeds only the transforms that it knows to be random, and not what those hold.

    Generators that were in the same state get the same seed, as they may keep a mask on its scan.
    """
    copies: dict[int, Any] = {}
    own = copy.deepcopy(augment, copies)
    inner = [each for each in copies.values() if _needs_a_seed(each)]
    states = [state_of(each) if isinstance(each, _GENERATORS) else id(each) for each in inner]
    seeds = draws.words(len(inner), "inner transforms", *key)
    for each, state in zip(inner, states, strict=True):
        _seed(each, int(seeds[states.index(state)]))
    return own


def _needs_a_seed(thing: object) -> bool:
    """A generator, or a transform that has none of its own and so would draw from a shared one."""
    if not hasattr(type(thing), "set_random_state"):
        return isinstance(thing, _GENERATORS)
    return not any(isinstance(each, _GENERATORS) for each in vars(thing).values())


def state_of(generator: Any) -> str:
    match generator:
        case np.random.Generator():
            return repr(generator.bit_generator.state)
        case np.random.RandomState():
            # Printing its array would take milliseconds, for each transform and batch.
            return repr([np.asarray(each).tobytes() for each in generator.get_state()])
        case torch.Generator():
            return repr(generator.get_state().numpy().tobytes())
    return repr(generator.getstate())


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
