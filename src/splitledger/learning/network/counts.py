"""Follows the tensors whose size depends on values, such as what `nonzero` or a mask gives.

A trace can repeat any operation on such a tensor. But Python that asks for its size has looked at
the values, and may branch on them where no trace can see it.
"""

import re
from collections.abc import Sequence

import torch
from torch import Tensor

_SELECTS = re.compile(r"nonzero|argwhere|_?unique\w*|masked_select|bincount")
_READS_A_SIZE = re.compile(r"__len__|size|shape|numel|nelement|nbytes|unbind|\w*split|chunk")
_JOINS = re.compile(r"(con)?cat(enate)?|\w*stack")


class Counts:
    def __init__(self) -> None:
        # By ID: each such tensor, which is held so that no ID is used again, and its count.
        self._selected: dict[int, tuple[Tensor, int]] = {}
        self._rows = set[torch.Size]()  # the first size of each tensor that was selected from

    def is_read_by(self, name: str, given: Sequence[Tensor]) -> bool:
        return bool(given and id(given[0]) in self._selected and _READS_A_SIZE.fullmatch(name))

    def follow(
        self, name: str, given: Sequence[Tensor], vary: Sequence[bool], made: Sequence[Tensor]
    ) -> None:
        """Notes one call. `vary` says of each tensor `given` whether it is more than a constant."""
        sources = [each for each in given if id(each) in self._selected]
        counts = {self._selected[id(each)][1] for each in sources}
        shapes = [each.shape for each in given if id(each) not in self._selected]
        for each in (each for each in made if each.dim()):
            if _selects(name, given, vary):
                is_last = name == "__getitem__" and each.shape[:1] == given[0].shape[:1]
                self._selected[id(each)] = each, each.shape[-1 if is_last else 0]
                self._rows.add(given[0].shape[:1])
            elif counts and each.shape not in shapes and (kept := counts.intersection(each.shape)):
                self._selected[id(each)] = each, min(kept)
            elif sources and (
                _JOINS.fullmatch(name)
                or (each.shape not in shapes and self._rearranges(name, sources[0], each))
            ):
                self._selected[id(each)] = each, max(each.shape)

    def _rearranges(self, name: str, source: Tensor, made: Tensor) -> bool:
        """Whether the count lives on in another size, as after `flatten`, `repeat` or a slice.

        Values can be put back into a row for each study only if their count is fixed.
        """
        if made.dim() > 1 and made.shape[:1] in self._rows:
            return False
        if name == "__getitem__":
            return made.dim() == source.dim()
        return made.numel() >= source.numel() > 0


def _selects(name: str, given: Sequence[Tensor], vary: Sequence[bool]) -> bool:
    """Whether it is one of PyTorch's operations whose result's size follows from values."""
    match name:
        case "__getitem__":
            indices = zip(given[1:], vary[1:], strict=True)
            return any(varies and e.dtype in (torch.bool, torch.uint8) for e, varies in indices)
        case "repeat_interleave":
            return any(vary[1:])
    return bool(_SELECTS.fullmatch(name)) and vary[-1]
