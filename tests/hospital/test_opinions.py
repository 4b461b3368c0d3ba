"""Whom a hospital asks for a second opinion, and when a command gives up."""

import asyncio
import itertools
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from splitledger.hospital import opinions
from splitledger.hospital.opinions import IrreproducibleError, UnconfirmedError
from splitledger.hospital.servers import Servers
from splitledger.protocol.messages import Snapshots
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.results import trunks

NAMES = [f"trunk-{number}" for number in range(8)]


def test_the_second_server_is_in_another_zone_and_no_server_is_everyones_second() -> None:
    async def choose() -> list[list[str]]:
        servers = Servers(SimpleNamespace(servers=NAMES), random.Random(0))
        servers.heard(NAMES, zones)
        return [servers.to_ask(2, turn, (), ()) for turn in range(8)]

    zones = [NAMES[:4], NAMES[4:]]
    pairs = asyncio.run(choose())
    assert all((first in zones[0]) != (second in zones[0]) for first, second in pairs)
    assert [sorted(each) for each in zip(*pairs, strict=True)] == [NAMES, NAMES]


def features_from(monkeypatch, *answers, voters=None) -> bytes:
    """As `predict` and `evaluate` get them. Each server has a result, an error, or a series."""

    async def infer(server: str, *_) -> bytes:
        answer = answers[NAMES.index(server)]
        if isinstance(answer, Exception):
            raise answer
        return answer if isinstance(answer, bytes) else next(answer)

    monkeypatch.setattr(opinions, "RETRY_SOON_S", 0.0)
    trunk, names = trunks.OverTheWire.__new__(trunks.OverTheWire), NAMES[: len(answers)]
    trunk._servers, trunk._links, trunk._hospital = names, mock.Mock(servers=names), "hospital-0"
    trunk._boundary = mock.Mock(infer=infer)
    trunk._told = Snapshots(None, [], voters=voters or names)
    return asyncio.run(trunk.features(trunks.Chosen(0, Snapshot(1, True, 1, [])), memoryview(b"")))


@pytest.mark.parametrize("wrong", [b"wrong", DeclinedError("non-finite"), LinkError("it is down")])
@pytest.mark.parametrize("faulty", range(3))
def test_a_command_uses_what_two_servers_give(monkeypatch, faulty: int, wrong) -> None:
    answers = [wrong if number == faulty else b"right" for number in range(3)]
    assert features_from(monkeypatch, *answers) == b"right"


@pytest.mark.parametrize(
    ("other", "words"),
    [(LinkError("it is down"), "a second trunk server"), (b"other", "give different results")],
)
def test_a_command_gives_up_without_a_second_opinion(monkeypatch, other, words: str) -> None:
    monkeypatch.setattr(trunks, "_PATIENCE_S", 0.0)
    with pytest.raises(UnconfirmedError, match=words):
        features_from(monkeypatch, b"one", other)


def test_a_server_that_has_left_is_not_waited_for(monkeypatch) -> None:
    answers = b"right", LinkError("it is retired")
    assert features_from(monkeypatch, *answers, voters=NAMES[:1]) == b"right"


def test_a_trunk_that_never_gives_the_same_twice_is_not_tried_for_ever(monkeypatch) -> None:
    results = (bytes([each]) for each in itertools.count())
    with pytest.raises(IrreproducibleError):
        features_from(monkeypatch, results, results)
