"""Faults of exported models that are known, and not yet mended."""

import io

import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.learning.network.one_model import TAUGHT
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.results import export
from splitledger.results.one_model import one_model
from tests.learning.one_site import job_of

expected = pytest.mark.xfail(strict=True, raises=AssertionError)


def build(setting):
    (head := nn.Linear(4, 3)).bias.data.fill_(20)
    trunk = nn.Sequential(nn.Flatten(), nn.Linear(4, 4))
    return SplitNetwork(bottom=nn.Conv2d(3, 4, 8), trunk=trunk, head=head, input_shape=(3, 8, 8))


def exported():
    job = job_of(build, network={"one_model": True})
    part = encode(decode(Trunk(job).initial_state()) | {TAUGHT: torch.ones(3)})
    return one_model(job, part, {}), part


@expected
def test_a_program_tells_its_surest_scores_apart():
    program = torch.export.load(io.BytesIO(export.as_program(*exported()))).module()
    dark, bright = program(torch.tensor([-1.0, 1]).view(2, 1, 1, 1).repeat(1, 3, 8, 8))
    assert not dark.equal(bright)
