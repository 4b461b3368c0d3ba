"""Splitting the network changes nothing: with no staleness, training equals plain PyTorch's."""

import math

import numpy as np
import pytest
import torch

from splitledger.audit import disks
from splitledger.audit.models import train_step
from splitledger.config.job import Job, load_job
from splitledger.data.opening import open_hospital
from splitledger.learning import optimisers
from splitledger.learning.network.building import network_of
from splitledger.learning.optimisers import Rule
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from splitledger.storage.files import part_path
from tests.clusters import train, write_job
from tests.learning.plain import standard_job, train_unsplit, weights_in


@pytest.fixture(params=["adam", "sgd"])
def optimiser(request, monkeypatch):
    """SGD is compared as it is. Adam is given a square root that is the same on every processor."""
    if request.param == "adam":
        monkeypatch.setattr(torch.Tensor, "sqrt", lambda self: torch.tensor(np.sqrt(self.numpy())))
    return request.param


def assert_same_bits(ours, plain, initial) -> None:
    assert ours.keys() == plain.keys()
    assert [name for name in plain if not torch.equal(ours[name], plain[name])] == []
    assert [name for name in plain if torch.equal(initial[name], plain[name])] == []


def test_the_parts_train_as_the_unsplit_network_does(tmp_path, optimiser) -> None:
    job = load_job(write_job(tmp_path, standard_job(optimiser)))
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, shared = hospital.initial_state(), trunk.initial_state()
    initial = weights_in(private, shared)

    for batch in range(job.total_steps):
        own, of_trunk = train_step(hospital, private, batch, trunk, trunk.served(shared))
        facts = RoundFacts(batch + 1, 1, 1.0, 0.0, batch / job.total_steps)
        private = hospital.apply(private, own, facts.progress)
        shared = trunk.advance(shared, trunk.add(None, [(1.0, of_trunk)]), facts)

    ours = weights_in(private, shared)
    assert_same_bits(ours, train_unsplit(job, hospital), initial)
    for name, exact in train_unsplit(job, hospital, torch.float64).items():
        assert (ours[name] - exact).norm() < 0.01 * (exact - initial[name]).norm()


@pytest.mark.parametrize(
    "name", ["bottom.conv.weight", "trunk.conv2.weight", "trunk.linear.weight"]
)
def test_muon_moves_a_matrix_as_pytorchs_does(name) -> None:
    """Not to the bit, since PyTorch's orthogonalises in bfloat16."""
    network = network_of(Job(studies=(32,)))
    part = network.bottom if name.startswith("bottom") else network.trunk
    state = {each: weight.clone() for each, weight in part.initial.items()}
    rule = Rule("muon", learning_rate=0.02, momentum=0.9, share=1, weight_decay=0.5)
    start = state[name].flatten(1).clone()
    theirs = torch.nn.Parameter(start.clone())
    # PyTorch's gives a tall matrix a higher learning rate, and the same decay for each step.
    boost = math.sqrt(max(1, len(start) / start.shape[1]))
    muon = torch.optim.Muon([theirs], lr=0.02 / boost, weight_decay=0.5 * boost, momentum=0.9)
    chance = torch.Generator().manual_seed(0)
    for _ in range(10):
        gradients = {
            each: torch.randn(state[each].shape, generator=chance) for each in part.trained
        }
        theirs.grad = gradients[name].flatten(1).clone()
        muon.step()
        optimisers.update(state, gradients, [part], {part.name: rule}, {})
    assert (state[name].flatten(1) - theirs).norm() < 0.02 * (theirs - start).norm()


def test_a_cluster_trains_as_the_unsplit_network_does(tmp_path, optimiser) -> None:
    folder = train(tmp_path, standard_job(optimiser)).folder
    job = folder.job()
    hospital = open_hospital(job, "hospital-0", disks.secret_of(folder, "hospital-0"))
    initial = weights_in(hospital.initial_state(), Trunk(job).initial_state())
    plain = train_unsplit(job, hospital)

    for server in job.servers:
        parts = [part_path(folder.state(node), 0).read_bytes() for node in ("hospital-0", server)]
        assert_same_bits(weights_in(*parts), plain, initial)
