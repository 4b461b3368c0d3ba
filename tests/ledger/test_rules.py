"""When a bootstrap is allowed, and from which copy of the log."""

import asyncio
import itertools
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.node import NodeConfig
from splitledger.config.zones import Zones
from splitledger.errors import BadInputError
from splitledger.ledger.gateway import MemberError
from splitledger.ledger.layout import Bootstrap
from splitledger.ledger.member import etcd, process
from splitledger.ledger.member.backup import Backup
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.rules import FIRST_EPOCH, BootstrapFrom, Copy, Found, Wait, decide
from splitledger.protocol.entries import encode
from splitledger.protocol.generations import AWAITED_RECOVERY, FIRST_GENERATION, Generation
from splitledger.protocol.steps import digest
from tests.ledger.rig import MEMBERS, Rig

EMPTY = Found()


def disk(log: str, epoch: int = 1, term: int = 1, trimmed: int = 0, **others: int) -> Found:
    """Each letter of `log` is an entry. The first `trimmed` of them are gone."""
    copy = Copy(epoch, term, trimmed, [letter.encode() for letter in log[trimmed:]])
    return Found(copy, others.get("noted", epoch), True, others.get("reached", 0))


def verdict(*disks: Found, generation: Generation = FIRST_GENERATION) -> BootstrapFrom | Wait:
    return decide(dict(zip(MEMBERS, disks, strict=False)), generation)


def chosen(*disks: Found) -> str:
    """The log that is carried over, which must not depend on whose disk is whose."""
    (log,) = {b"".join(verdict(*order).carried) for order in itertools.permutations(disks)}
    return log.decode()


def test_two_members_wait_for_a_third_however_well_they_agree() -> None:
    assert verdict(disk("ab"), disk("ab")).on.startswith("ledger-2 or ledger-3, as")


def test_three_empty_disks_begin_a_run() -> None:
    assert verdict(EMPTY, EMPTY, EMPTY) == BootstrapFrom(Bootstrap(0, FIRST_EPOCH, 0, 0), [])


def test_a_commit_is_found_beside_a_disk_that_lacks_it_and_one_that_has_lost_it() -> None:
    assert chosen(disk("abc"), disk("ab"), EMPTY) == "abc"
    assert chosen(disk("abc"), disk("ab"), disk("a")) == "abc"


def test_two_members_of_one_zone_and_a_laggard_wait_for_the_fourth() -> None:
    """Only the laggard's node file has the zones, as the others have come back with old disks."""
    zones = Zones(named_s=1, of=dict(zip(MEMBERS, "NNSW", strict=True)))
    old, laggard = disk("a"), replace(disk("a"), zones=zones)
    assert verdict(old, old, laggard).on.startswith("ledger-3, as ledger-0 and ledger-1 share a")
    assert chosen(old, old, laggard, disk("ab")) == "ab"
    assert isinstance(verdict(replace(old, has_voted=True), old, laggard), BootstrapFrom)
    assert isinstance(verdict(replace(EMPTY, has_voted=True), old, laggard), Wait)
    without_one_of_them = dict(zip(MEMBERS[1:], [old, laggard, old], strict=True))
    assert isinstance(decide(without_one_of_them, FIRST_GENERATION), BootstrapFrom)


def test_a_new_generation_begins_without_the_fourth_only_if_a_process_has_seen_it_begin() -> None:
    blank = replace(EMPTY, zones=Zones(named_s=1, of=dict(zip(MEMBERS, "NNSW", strict=True))))
    restarted = replace(blank, has_run_no_etcd=True)
    founder = replace(restarted, is_founder=True)
    assert isinstance(verdict(founder, restarted, restarted), BootstrapFrom)
    assert isinstance(verdict(restarted, restarted, founder), Wait)
    emptied = replace(founder, has_run_no_etcd=False)
    assert isinstance(verdict(emptied, restarted, founder), Wait)
    assert isinstance(verdict(replace(founder, reached=1), restarted, founder), Wait)


def test_an_etcd_that_can_never_join_says_so(tmp_path: Path) -> None:
    (program := tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.4.23")
    program.chmod(0o755)

    def beside(*lines) -> None:
        others = [mock.Mock(cluster_line=mock.AsyncMock(side_effect=[each])) for each in lines]
        asyncio.run(etcd.require_to_fit(program, others))

    beside(MemberError("down"), (), (3, 0), (3, 4))
    with pytest.raises(BadInputError, match=r"is etcd 3\.4, and cannot join.*3\.5"):
        beside(MemberError("down"), (3, 5))


def test_one_disk_is_enough_beside_a_lost_zone_and_a_member_that_never_took_part() -> None:
    last = replace(disk("ab"), zones=Zones(named_s=1, of=dict(zip(MEMBERS, "NNSW", strict=True))))
    assert verdict(EMPTY, EMPTY, EMPTY, last).carried == [b"a", b"b"]
    assert AWAITED_RECOVERY in verdict(EMPTY, EMPTY, Found(reached=1), last).on


def test_a_later_term_goes_before_a_longer_log_and_a_later_epoch_before_both() -> None:
    assert chosen(disk("axy", term=1), disk("ab", term=2), disk("a")) == "ab"
    assert chosen(disk("axy", term=9), disk("ab", epoch=2), disk("a")) == "ab"


def test_positions_go_on_where_they_were() -> None:
    bootstrap, carried = verdict(disk("abcd", trimmed=3), disk("abc"), disk("abc", trimmed=1))
    assert (bootstrap.trimmed, bootstrap.position, carried) == (3, 4, [b"d"])


def test_a_disk_of_release_0_2_0_never_outranks_a_ledger_that_began_afresh() -> None:
    epoch = verdict(EMPTY, EMPTY, EMPTY).bootstrap.epoch
    assert chosen(disk("xyz", epoch=5), disk("ab", epoch), disk("ab", epoch)) == "ab"


def test_the_epoch_is_above_that_of_a_cluster_which_left_no_copy() -> None:
    assert verdict(disk("a"), disk("a", noted=5), disk("a")).bootstrap.epoch == 6


def test_a_copy_that_two_others_contradict_is_the_lost_disk() -> None:
    assert chosen(disk("aXcd"), disk("abc"), disk("ab", trimmed=1)) == "abc"


def test_one_copy_against_another_waits_for_the_fourth() -> None:
    disks = disk("aXc"), disk("abc"), disk("a")
    assert verdict(*disks).on.endswith(
        "--without ledger-3`, because two members' disks hold different logs"
    )
    assert chosen(*disks, disk("abc")) == "abc"


def test_one_disk_that_remembers_is_not_enough() -> None:
    assert verdict(disk("a"), EMPTY, EMPTY).on.startswith("ledger-3, or the operator")
    assert verdict(disk("a"), EMPTY, EMPTY, EMPTY).on.startswith(AWAITED_RECOVERY)
    assert chosen(disk("a"), EMPTY, EMPTY, disk("ab")) == "ab"
    assert isinstance(verdict(disk("aXc"), disk("abc"), disk("abc")), BootstrapFrom)


def test_a_disk_that_two_others_contradict_does_not_count_as_remembering() -> None:
    holed = Found(disk("ab").copy, epoch=1, remembers=False)
    assert "empty or damaged" in verdict(disk("ab"), holed, disk("aX")).on


def test_a_first_bootstrap_that_was_cut_short_is_simply_done_again() -> None:
    assert chosen(disk(""), EMPTY, EMPTY) == ""
    assert chosen(disk("a"), Found(None, 1, True), EMPTY) == "a"


@pytest.mark.parametrize(("reached", "allowed"), [(2, True), (3, False)])
def test_no_log_is_bootstrapped_that_ends_before_a_noted_position(reached, allowed) -> None:
    outcome = verdict(disk("ab"), disk("ab"), disk("a", reached=reached))
    assert isinstance(outcome, BootstrapFrom) == allowed


def test_a_new_generation_begins_empty_where_the_last_was_cut_off() -> None:
    later = Generation(ends=(90, 70))
    assert verdict(EMPTY, EMPTY, EMPTY, generation=later) == (Bootstrap(2, FIRST_EPOCH, 70, 70), [])


def test_a_generation_starts_at_the_last_of_its_cuts() -> None:
    assert [Generation(ends).start for ends in [(), (5,), (5, 7, 9)]] == [0, 5, 9]


def test_a_log_is_kept_only_if_no_later_recovery_cut_it_short() -> None:
    second, third = Generation(ends=(90,)), Generation(ends=(90, 70))
    assert (second.keeps(FIRST_GENERATION, 90), second.keeps(FIRST_GENERATION, 91)) == (True, False)
    assert (third.keeps(FIRST_GENERATION, 70), third.keeps(FIRST_GENERATION, 80)) == (True, False)
    assert third.keeps(third, 1000)


def member_disk(folder: Path, generation: int) -> Disk:
    paths = {"job": "", "credentials": str(folder), "state": str(folder)}
    return Disk(NodeConfig(name="ledger-0", run="test", servers={}, **paths), generation)


def test_what_an_earlier_generation_noted_does_not_count(tmp_path: Path) -> None:
    member_disk(tmp_path, 0).note_epoch(7)
    member_disk(tmp_path, 0).note_reached(1234)
    assert member_disk(tmp_path, 0).read() == Found(None, 7, False, 1234)
    assert member_disk(tmp_path, 1).read() == EMPTY


def keep_as_0_2_0_did(disk: Disk, found: Found) -> None:
    content = encode(Backup(0, found))
    disk._backup_path.write_bytes(digest(content) + content)


def test_a_backup_is_the_members_old_disk_until_it_is_damaged(tmp_path: Path) -> None:
    disk, old = member_disk(tmp_path, 0), Found(Copy(3, 2, 0, [b"entry"]), 3, True)
    keep_as_0_2_0_did(disk, old)
    assert disk.read() == old and member_disk(tmp_path, 1).read() == EMPTY
    (path,) = tmp_path.iterdir()
    disk.note_epoch(4)  # of a bootstrap that came to nothing
    assert disk.read() == Found(old.copy, 4, True)
    disk.note_reached(2)  # so the job has gone on since the backup was made
    assert disk.read() == Found(old.copy, 4, False, 2)
    path.write_bytes(path.read_bytes().replace(b"entry", b"entrz"))
    assert disk.read().copy is None


def test_a_damaged_note_is_lost_and_never_another_position(tmp_path: Path) -> None:
    """One that is too high would stop the ledger, saying that its entries are lost."""
    member_disk(tmp_path, 0).note_reached(1234)
    (path,) = tmp_path.iterdir()
    whole = path.read_bytes()
    for bit in range(8 * len(whole)):
        path.write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        assert member_disk(tmp_path, 0).read().reached == 0


def test_a_member_looks_up_where_it_listens_only_once(tmp_path: Path) -> None:
    """A failure of DNS at a later start of etcd would pass for a mistake in the node file."""
    config = replace(Rig(tmp_path, 1).config("ledger-0"), listen="a:1", listen_peer="a:2")

    def look_up(host: str) -> str:
        return names[host]

    names = {"a": "127.0.0.9", "127.0.0.9": "127.0.0.9"}
    trust = mock.Mock(revocations=mock.Mock(generation=Generation()))
    with mock.patch("socket.gethostbyname", look_up):
        member = process._Member(config, trust, *[mock.Mock()] * 3)
        del names["a"]
        flags = etcd.flags(member._config, tmp_path, etcd.Cluster({"ledger-0": ""}, None))
    assert flags["listen-peer-urls"] == "https://127.0.0.9:2"
