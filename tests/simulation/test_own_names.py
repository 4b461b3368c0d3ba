"""Random faults in an alliance whose hospitals have names of their own."""

import dataclasses

import pytest
from msgspec.structs import replace

from tests.simulation.run import simulate
from tests.simulation.shape import Shape


def named(shape: Shape) -> Shape:
    """Some names begin with another, and some end in numbers, as a step's ID does."""
    stems = ("st-marys", "st", "x" * 29)
    names = [*stems, *(f"{stem}-{number}" for number in range(20) for stem in stems)]
    studies = dict(zip(names, shape.job.founding.values(), strict=False))
    return dataclasses.replace(shape, job=replace(shape.job, studies=studies))


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds(monkeypatch: pytest.MonkeyPatch, seed: int) -> None:
    draw = Shape.draw
    monkeypatch.setattr(Shape, "draw", lambda *given: named(draw(*given)))
    assert simulate(seed).failure is None
