"""Refuses a network whose bottom has a random constant that the trunk or the head relies on.

A hospital's bottom comes from a build with its secret, and the other parts from a build with the
job's seed. So a permutation in the bottom would not be undone by its inverse in the head. Constants
that were drawn apart do no harm. To tell the two cases apart, the network is built again with some
of its draws changed, and those are halved until one is left that changes both sides.
"""

import collections
from collections.abc import Collection, Sequence
from typing import Any

import torch
from torch import Tensor

from splitledger.learning.network.building import BuiltNetwork, as_received, build_network, fault
from splitledger.learning.network.constants import stirred
from splitledger.learning.network.definition import Setting
from splitledger.learning.network.parts import Part
from splitledger.learning.network.torch_draws import KeyedDraws


def require_no_shared_draw(network: BuiltNetwork, secret_bottom: Part) -> None:
    """It builds nothing unless the bottom has a random constant."""
    if _outputs(network, [secret_bottom]) == _outputs(network, [network.bottom]):
        return
    usual = _outputs(network, _parts(network, every := _Redrawing(())))

    def has_shared(changed: list[str]) -> bool:
        found = _outputs(network, _parts(network, _Redrawing(changed)))
        if found[0] == usual[0] or found[1:] == usual[1:]:
            return False
        half = len(changed) // 2
        return not half or has_shared(changed[:half]) or has_shared(changed[half:])

    if has_shared([*every.seen]):
        raise fault(
            network.choice,
            "the bottom and a later part have constants from the same random draw, as a "
            "permutation and its inverse do. They would not match, because each hospital builds "
            "its bottom from a secret seed. Draw them with "
            "`generator=torch.Generator().manual_seed(0)`, or set `privacy.common_start`.",
        )


class _Redrawing(KeyedDraws):  # type: ignore[no-untyped-call]
    """Each draw has a name and a key of its own, so that to change one changes no other."""

    def __init__(self, changed: Collection[str]) -> None:
        super().__init__()
        self._changed, self._counts = changed, collections.Counter[str]()
        self.seen: dict[str, None] = {}

    def key_of(self, name: str) -> int:
        self.seen[name] = None
        return int(name in self._changed)

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if torch.Tag.nondeterministic_seeded in func.tags:
            given = [each.shape if isinstance(each, Tensor) else each for each in args]
            self._counts[kind := f"{func} {given}"] += 1
            self.rekey(name := f"{kind} {self._counts[kind]}", self.key_of(name))
        return super().__torch_dispatch__(func, types, args, kwargs)


def _parts(network: BuiltNetwork, chance: _Redrawing) -> list[Part]:
    class Redrawn(Setting):
        def uniform(self, shape: tuple[int, ...], name: str) -> Tensor:
            return Setting(self.findings, (chance.key_of(name),)).uniform(shape, name)

    setting = Redrawn(network.setting.findings, network.setting.key)
    modules = build_network(network.choice, setting, chance).parts
    parts = [Part(each.name, modules[each.name]) for each in network.parts]
    for part in parts:
        part.takes_channels_last = False
    return parts


def _outputs(network: BuiltNetwork, parts: Sequence[Part]) -> list[bytes]:
    """Each with the inputs and the trained weights of `network`, so that only constants tell."""
    inputs, outputs = network.made_up_scans(4), []
    for part, common in zip(parts, network.parts, strict=False):
        trained = {name: stirred(name, common.initial[name]) for name in common.trained}
        statistics = {name: common.initial[name] for name in common.momenta}  # are no constants
        weights = part.initial | trained | statistics
        skips = network.made_up_skips(common, len(inputs))
        step = part.train(weights, inputs.clone(), "check", skips=skips)
        scored = part.infer(weights, inputs, skips), *part.skips(weights, inputs)
        given = step.output, *step.skips, *scored  # a constant may be used in either mode alone
        outputs.append(b"".join(each.numpy(force=True).tobytes() for each in given))
        inputs = as_received(common.infer(common.initial, inputs, skips))
    return outputs
