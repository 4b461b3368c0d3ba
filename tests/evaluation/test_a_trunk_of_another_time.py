"""Without the servers, a hospital's own records must vouch for the trunk that it is sent."""

from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from splitledger.errors import BadInputError
from splitledger.hospital.snapshots import OwnParts
from splitledger.hospital.state import HospitalState
from splitledger.learning.own_statistics import Origin, side_by_side
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import TRUNK, Filed, Part
from splitledger.protocol.snapshots import Snapshot
from splitledger.results import model


@pytest.mark.parametrize(
    ("has_heard", "lost"), [(True, {TRUNK: b"lost"}), (False, {TRUNK: b"lost", "site": b"lost"})]
)
def test_a_trunk_from_before_a_restore_is_refused(tmp_path, monkeypatch, has_heard, lost) -> None:
    state = HospitalState(Batches(1), [], b"", parts={0: b"own"}, versions={0: 9})
    if has_heard:  # which a checkpoint of 0.3.0 does not show
        filed = Filed(Part(0, TRUNK, 0, b"true"), 9)
        OwnParts.note_filed(mock.Mock(_store=mock.Mock(state=state)), filed, None)
    monkeypatch.setattr(model.disks, "read_hospital_state", lambda _: state)
    (config := mock.Mock(run="run", state=tmp_path)).name = "site"

    def noted(parts):
        origin = Origin("run", 0, Snapshot(9, True, 9, [], parts))
        (path := tmp_path / "trunk").write_bytes(
            side_by_side(safetensors.numpy.save({"weight": np.ones(1)}), b"", origin)
        )
        return model._as_noted(config, b"secret", path, None)

    assert noted({TRUNK: b"true"}) and noted({TRUNK: b"true", "site": b"own"})
    with pytest.raises(BadInputError, match="before a restore"):
        noted(lost)
