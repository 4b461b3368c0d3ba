"""After `rewind`, a history is set aside if and only if it is of the lost time."""

import shutil
from unittest import mock

import pytest

from splitledger.hospital import rewinds


@pytest.mark.parametrize("count", [1, 2])
@pytest.mark.parametrize("is_state_old", [False, True])
@pytest.mark.parametrize("restored", ["", "in its place", "over it"])
def test_a_history_goes_by_its_own_count(tmp_path, restored, is_state_old, count) -> None:
    history, backup = tmp_path / "history" / "mercy.jsonl", tmp_path / "backup"
    config = mock.Mock(state=tmp_path / "state", credentials=tmp_path, history_path=history)
    history.parent.mkdir(), config.state.mkdir()
    history.write_text("lost")
    shutil.copytree(history.parent, backup)
    rewinds.set_history_aside(config)  # once, however often the command is repeated
    rewinds.note(config, count)
    with mock.patch.object(rewinds, "has_missed", side_effect=[False, is_state_old]):
        rewinds.set_lost_time_aside(config, [])
        history.write_text("true")
        if restored == "in its place":
            shutil.rmtree(history.parent)
        if restored:
            shutil.copytree(backup, history.parent, dirs_exist_ok=True)
        rewinds.set_lost_time_aside(config, [])
    assert history.exists() != bool(restored)
