"""A scan that the network turns into NaN is named, and costs no other scan its prediction."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from splitledger.config.job import Job
from splitledger.data.opening import open_hospital
from splitledger.learning.network.building import network_of
from splitledger.learning.trunk import Trunk
from splitledger.results import predict
from splitledger.results.exported import NOT_FINITE, ExportedModel

JOB, SECRET = Job(studies=(8,), batch_size=4), b"secret"


def standardised(scans: torch.Tensor) -> torch.Tensor:
    return scans / scans.std((1, 2, 3), keepdim=True)


def through_a_trunk() -> object:
    network, trunk = network_of(JOB), Trunk(JOB)
    bottom, served = network.bottom_of(JOB, SECRET), trunk.served(trunk.initial_state())

    async def features(_: object, activations: memoryview) -> bytes:
        return trunk.infer(served, activations)

    return SimpleNamespace(
        job=JOB,
        secret=SECRET,
        network=network,
        own_part=open_hospital(JOB, "hospital-0", SECRET).initial_state(),
        untrained=SimpleNamespace(takes_grey=None),
        bottom=SimpleNamespace(
            infer=lambda weights, scans: bottom.infer(weights, standardised(scans)),
            skips=bottom.skips,
        ),
        chosen=None,
        trunk=SimpleNamespace(features=features),
    )


def exported() -> object:
    model = ExportedModel.__new__(ExportedModel)
    model.network, model.untrained = network_of(JOB), SimpleNamespace(takes_grey=None)
    model.without_task = lambda scans: standardised(scans).flatten(1)[:, :14]
    return model


@pytest.mark.parametrize("model_of", [through_a_trunk, exported])
def test_predict_scores_the_scans_beside_a_blank_one(model_of) -> None:
    async def scored(some: dict) -> dict:
        scans = {name: scan.copy for name, scan in some.items()}
        return {name: row async for name, row in predict.predict(model_of(), scans, False)}

    scans = dict(zip("abcde", np.random.default_rng(0).random((5, 1, 128, 128), "f"), strict=True))
    wanted = asyncio.run(scored(scans))
    found = asyncio.run(scored(scans | {"blank": np.zeros_like(scans["a"])}))
    assert found.pop("blank") == NOT_FINITE
    np.testing.assert_allclose([*found.values()], [*wanted.values()], atol=1e-5)
