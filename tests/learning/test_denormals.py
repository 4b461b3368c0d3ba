"""A flag that a user's code sets changes no bit that another process must compute too."""

import sys

import numpy as np
import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.learning.adding import add_up
from splitledger.learning.network.building import network_of
from splitledger.learning.network.user_code import imported
from splitledger.learning.tensors import decode, encode
from tests.learning.one_site import job_of


@pytest.fixture(autouse=True)
def _clear_the_flag():
    yield
    torch._C.set_flush_denormal(False)


def flushes():
    return not sys.float_info.min / 2


def build(setting):
    torch._C.set_flush_denormal(True)  # as a library may when it is loaded
    layers = nn.Conv2d(1, 1, 3), nn.Flatten(), nn.Linear(4, setting.findings)
    return SplitNetwork(bottom=layers[0], trunk=layers[1], head=layers[2], input_shape=(1, 4, 4))


def test_a_new_job_keeps_denormal_numbers_whatever_its_code_asks(tmp_path, monkeypatch):
    network_of(job_of(build))
    assert not flushes()
    torch.set_flush_denormal(True)
    assert not flushes()
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "flushing.py").write_text("import torch\ntorch._C.set_flush_denormal(True)")
    imported("flushing", str(tmp_path))
    assert not flushes()


def test_a_replay_of_a_stored_job_that_flushes_them_adds_as_its_servers_did():
    tiny = encode({"weight": torch.full([8], 1e-40)})
    torch._C.set_flush_denormal(True)
    total = add_up(None, [(1.0, tiny), (1.0, tiny)])
    assert flushes() and decode(total)["weight"].numpy().view(np.uint32).all()
