"""An exported file is the trained model, and says no more of itself than is known."""

import io

import numpy as np
import pytest
import torch
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.own_statistics import Origin, side_by_side
from splitledger.learning.tensors import decode, encode
from splitledger.learning.untrained import inputs_of
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.steps import digest
from splitledger.results import export
from splitledger.results.fit import trunk_in
from splitledger.results.one_model import one_model
from tests.learning.one_site import OneSite, job_of

COLOURS = np.random.default_rng(0).normal(size=(128, 3, 2, 2))


def build(setting):
    """Its head takes the mean of each pixel's probability. Faint scans give it no features."""
    trunk = nn.Sequential(nn.Softshrink(9), nn.Conv2d(4, 4, 1))
    head = nn.Sequential(nn.Conv2d(4, 3, 1), nn.Sigmoid(), nn.AdaptiveAvgPool2d(1), nn.Flatten())
    return SplitNetwork(bottom=nn.Conv2d(3, 4, 1), trunk=trunk, head=head, input_shape=(3, 2, 2))


def after_a_step(scans, **network):
    own = OneSite(job_of(build, network=network), scans, np.ones((128, 3)))
    own.state = own.site.apply(own.state, own.step()[0], 0)
    return own


def test_the_one_model_says_what_its_hospitals_gave_it_or_that_this_is_not_known():
    given = COLOURS, COLOURS[:, [0, 0, 0]]
    coloured, grey = (after_a_step(each, one_model=True) for each in given)
    files, dataset = Scans(folder="scans"), Scans(dataset="our:studies")

    def said(*inputs):
        about = export.described(one_model(grey.job, grey.trunk_part, {}, inputs))
        return about["reading"]["from_dataset"], about["takes_grey"]

    first = inputs_of(coloured.state, files)
    assert said(first, inputs_of(coloured.state, dataset)) == (True, False)
    assert said(first, inputs_of(grey.state, files)) == (False, True)
    assert said(first, None) == said() == (None, None)


def test_a_hospital_tells_of_its_scans_only_for_one_model():
    one, usual = after_a_step(COLOURS, one_model=True), after_a_step(COLOURS)
    assert one.site.inputs_to_tell(one.state).takes_grey is False
    assert usual.site.inputs_to_tell(usual.state) is None


def test_no_offset_is_added_to_a_bias_before_a_mean_of_probabilities():
    own = after_a_step(20 * COLOURS)
    state = encode(decode(own.state) | {OFFSETS: torch.ones(3)})
    program = torch.export.load(io.BytesIO(export.as_program(own.model(state), own.trunk_part)))
    found = program.module()(torch.tensor(own.scans))
    np.testing.assert_allclose(found, own.predictions(state), atol=1e-5)


def test_nothing_is_fitted_to_a_damaged_trunk(tmp_path):
    own, path = after_a_step(COLOURS), tmp_path / "trunk.safetensors"
    snapshot = Snapshot(1, True, 1, [], parts={TRUNK: digest(own.trunk_part)})
    path.write_bytes(file := side_by_side(own.trunk_part, b"", Origin("run", 0, snapshot)))
    assert trunk_in(path, own.job) == own.trunk_part
    path.write_bytes(file[:-4] + b"\1\2\3\4")
    with pytest.raises(BadInputError, match="is damaged"):
        trunk_in(path, own.job)
