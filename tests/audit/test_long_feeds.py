"""A hospital can check a feed of any length that its own history accounts for."""

from unittest import mock

import pytest

from splitledger.audit.sources import telling
from splitledger.audit.sources.feed import Feed
from splitledger.config.job import Job
from splitledger.protocol.entries import Refused
from splitledger.protocol.messages import Item
from tests.protocol.scripts import DIGEST, A, step


def test_a_long_spell_of_refused_steps_can_be_checked(tmp_path, monkeypatch) -> None:
    def hear(server, tellings, _) -> None:
        for number in range(100):
            tellings[server].hear(Item(number, DIGEST, Refused(step(number), "lease-expired")))

    monkeypatch.setattr(telling, "_SPARE_FACTS", 10)
    feed = mock.Mock(_job=Job(studies=(32,)), _hear=hear, network=mock.Mock(servers=["trunk-0"]))
    feed.config.configure_mock(run="run", name=A, history_path=tmp_path / "history")
    with pytest.raises(telling.ImpossibleError):
        Feed.read_log(feed, mock.Mock())
    feed.config.history_path.write_text("submitted\n" * 100)
    assert Feed.read_log(feed, mock.Mock()).state.refused == 100
