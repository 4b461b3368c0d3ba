"""Compares the kernels of a trunk in bfloat16 with those of float32, on this processor.

A whole pass cannot be compared, as rounding alone may move a deep trunk's gradients by half their
size. So each convolution and each product of matrices is computed again from the same arguments.
"""

from typing import Any

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.network.building import BuiltNetwork, as_received, blamed

_COMPARED = "convolution", "convolution_backward", "mm", "addmm", "bmm"
_ALLOWED = 0.25  # share of a result. Rounding gives 0.003, and a wrong kernel about 1.
_FIX = 'Set `numerics.trunk = "native"`.'


def check_bfloat16(network: BuiltNetwork, studies: int) -> None:
    """Raises `BadInputError`. The process must have the trunk's numerics."""
    bottom, trunk = network.bottom, network.trunk
    given = as_received(bottom.infer(bottom.initial, network.made_up_scans(studies)))
    comparing = _Comparing()  # type: ignore[no-untyped-call]
    with blamed(network.choice, "the trunk fails in bfloat16", _FIX), comparing:
        with torch.autocast("cpu", torch.bfloat16):
            forward = trunk.train(trunk.initial, given, "bfloat16")
        output = forward.output.float()
        pulled = torch.tensor(draws.uniform(tuple(output.shape), "bfloat16") - 0.5)
        forward.gradients(output, pulled, activations=given)


class _Comparing(TorchDispatchMode):  # type: ignore[no-untyped-call]
    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # or the first operation would import the compiler, which takes seconds

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        found, name = func(*args, **kwargs or {}), func.overloadpacket.__name__
        if name not in _COMPARED or args[0].dtype is not torch.bfloat16:
            return found
        with torch.autocast("cpu", enabled=False):
            wanted = func(*tree_map_only(Tensor, Tensor.float, args), **kwargs or {})
        # A bias's gradient is left out, as before a norm layer it is all rounding.
        for own, right in zip(tree_leaves(found)[:2], tree_leaves(wanted), strict=False):
            if own is None or right is None or not (size := right.norm()).isfinite():
                continue
            if not own.float().dist(right) <= _ALLOWED * size + 1e-12:
                shapes = [[*each.shape] for each in args if isinstance(each, Tensor)]
                raise BadInputError(
                    '`numerics.trunk` cannot be "bfloat16": on this processor, PyTorch computes '
                    f"the trunk's `{name}` wrongly for tensors of the shapes {shapes}. {_FIX}"
                )
        return found
