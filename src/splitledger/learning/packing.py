"""Packs a study's views and clinical variables into one array, which then travels as a scan does.

So batches, rebuilds, replay and exports need to know nothing of either. The array has the channels
of each view in turn, and then one more channel. That channel's first values, row by row, are a flag
for each view that the study has, and then the variables. `network/views.py` takes it apart again.

A view that the study lacks is filled with a copy of one that it has, and its flag is 0. A blank
picture would spoil the statistics of BatchNorm. See journal/views-and-variables.md.
"""

import math
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from splitledger.config.network import NetworkChoice, Variable, range_of
from splitledger.learning.studies import Floats, Shape


class Packing(msgspec.Struct, frozen=True):
    """With one view and no variables, a study is just its scan, and no method changes anything."""

    views: int = 1
    variables: dict[str, Variable] = {}  # in the order in which they are packed

    @property
    def is_plain(self) -> bool:
        return self.views == 1 and not self.variables

    @property
    def widths(self) -> dict[str, int]:
        """How many values each variable has. A number has a second one, for being unknown."""
        return {name: 2 if range_of(each) else len(each) for name, each in self.variables.items()}

    def has_room_in(self, view_shape: Shape) -> bool:
        return self.views + sum(self.widths.values()) <= math.prod(view_shape[1:])

    def study_shape(self, view_shape: Shape) -> Shape:
        return view_shape if self.is_plain else (self.views * view_shape[0] + 1, *view_shape[1:])

    def view_shape(self, study_shape: Shape) -> Shape:
        if self.is_plain:
            return study_shape
        return (study_shape[0] - 1) // self.views, *study_shape[1:]

    def pack(self, views: Sequence[Floats], values: Sequence[float], view_shape: Shape) -> Floats:
        """Returns one study. A grey view fills all of its channels."""
        assert 1 <= len(views) <= self.views and len(values) == sum(self.widths.values())
        filled = [np.broadcast_to(views[n % len(views)], view_shape) for n in range(self.views)]
        if self.is_plain:
            return filled[0]
        last = np.zeros((1, *view_shape[1:]), np.float32)
        last.flat[: len(views)] = 1
        last.flat[self.views : self.views + len(values)] = values
        return np.concatenate([*filled, last])

    def views_in(self, studies: Floats) -> Floats:
        """Returns a batch's pictures, as studies × views × the shape of one view."""
        if self.is_plain:
            return studies[:, None]
        return studies[:, :-1].reshape(len(studies), self.views, -1, *studies.shape[2:])

    def has_grey_view(self, study: Floats) -> bool:
        return any((view == view[:1]).all() for view in self.views_in(study[None])[0])

    def with_each_view(self, change: Callable[[Floats], Floats], studies: Floats) -> Floats:
        """Returns a batch whose views, and nothing else, have been changed as a batch of scans."""
        if self.is_plain:
            return change(studies)
        changed = change(np.concatenate(self.views_in(studies)))
        return np.concatenate([changed.reshape(studies[:, :-1].shape), studies[:, -1:]], 1)


PLAIN = Packing()


def packing_of(choice: NetworkChoice) -> Packing:
    """Sorts the variables and their categories, so that their order in the job changes nothing."""
    variables = {
        name: each if range_of(each) else tuple(sorted(each, key=str))
        for name, each in sorted((choice.variables or {}).items())
    }
    return Packing(choice.views, variables)
