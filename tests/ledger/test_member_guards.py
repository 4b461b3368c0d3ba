"""Single guards of a member, with its etcd, its disk and the other members played by the test."""

import asyncio
import contextlib
import errno
from unittest import mock

import pytest

from splitledger.config.job import MEMBERS
from splitledger.config.zones import Zones
from splitledger.ledger.member import process
from splitledger.ledger.member.rules import Copy, Found
from splitledger.ledger.member.startup import Startup
from splitledger.protocol.generations import FIRST_GENERATION

BAD_SECTOR, NO_DESCRIPTOR = OSError(errno.EIO, ""), OSError(errno.EMFILE, "")


@pytest.mark.parametrize(
    ("checks", "words"),
    [
        ([BAD_SECTOR] * 3, "cannot be read back"),
        ([BAD_SECTOR, BAD_SECTOR, True] * 2, "damaged"),
        ([NO_DESCRIPTOR] * 9, "damaged"),
    ],
)
def test_a_member_gives_up_a_log_that_its_disk_keeps_failing_to_read(monkeypatch, checks, words):
    monkeypatch.setattr(process, "CHECK_OWN_LOG_EVERY_S", 0)
    member = mock.AsyncMock()
    member._at_disk.run.side_effect = [*checks, False]
    assert words in asyncio.run(process._Member._until_damaged(member, None))


@pytest.mark.parametrize("share_a_zone", [False, True])
def test_a_disk_that_a_bootstrap_needs_counts_only_if_its_member_accepts(share_a_zone) -> None:
    """The member may have shown it before a commit that only it and a lost zone have stored."""
    zones = Zones(named_s=1, of=dict(zip(MEMBERS, "abbc" if share_a_zone else "abcd", strict=True)))
    found = Found(Copy(1, 1, 0, [b"a"]), epoch=1, remembers=True, zones=zones)
    others, endpoint, config = mock.AsyncMock(), mock.Mock(nonce=MEMBERS[0]), mock.Mock()
    config.name, config.members = MEMBERS[0], MEMBERS
    others.nonces.side_effect = [{member: member for member in MEMBERS}, TimeoutError]
    others.disk.return_value = found
    others.invite.side_effect = lambda guest, _: guest != MEMBERS[3]
    reading = mock.AsyncMock(return_value=found)
    startup = Startup(config, FIRST_GENERATION, {}, others, reading, lambda _: None)
    with contextlib.suppress(TimeoutError):  # as it asks a second time
        asyncio.run(startup._bootstrap(endpoint))
    assert endpoint.accept.called != share_a_zone
