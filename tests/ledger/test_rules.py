"""When the ledger may be founded again, and from which copy."""

import functools

from msgspec.structs import replace

from splitledger.ledger.member.rules import BLANK, Copy, Found, Stop, Wait, decide
from splitledger.protocol.entries import Move
from splitledger.protocol.messages import Testimony as Seen
from splitledger.protocol.steps import first_link, next_link

SERVERS = [f"trunk-{index}" for index in range(4)]


def copy(log: str, lineage: str = "x", term: int = 2, trimmed: int = 0) -> Copy:
    """Each letter of `log` is an entry, and each of `lineage` a cluster."""
    return Copy(tuple(lineage), term, trimmed, [entry.encode() for entry in log[trimmed:]])


def seen(log: str, retired: tuple[str, ...] = ()) -> Seen:
    entries = [entry.encode() for entry in log]
    links = {
        mark: functools.reduce(next_link, entries[:mark], first_link("test"))
        for mark in range(len(log) + 1)
    }
    return Seen(len(log), links, retired)


def verdict(disks: list[Copy | None], *testimonies: Seen) -> Found | Wait | Stop:
    """The servers that testify are the first ones."""
    members = {f"ledger-{index}": [disk] if disk else [] for index, disk in enumerate(disks)}
    return decide(members, dict(zip(SERVERS, testimonies, strict=False)), SERVERS)


def test_one_member_founds_nothing() -> None:
    assert verdict([copy("ab")], *[seen("ab")] * 4) == Wait("another ledger member")


def test_the_first_start_is_told_from_three_wiped_disks() -> None:
    assert verdict([None] * 3, *[seen("")] * 4) == Found(BLANK)
    assert isinstance(verdict([None] * 3, *[seen("")] * 3, seen("a")), Stop)
    assert isinstance(verdict([None] * 3), Wait)


def test_two_members_need_every_server() -> None:
    disks = [copy("ab"), copy("abc")]
    assert verdict(disks, *[seen("ab")] * 4) == Found(copy("abc"))
    waiting = verdict(disks, *[seen("ab")] * 3)
    assert waiting == Wait("the third ledger member, or trunk-3 to say how far the log had come")


def test_two_members_that_lack_an_entry_wait_for_the_third() -> None:
    testimonies = [seen(""), seen("a"), seen("ab"), seen("a")]
    assert isinstance(verdict([None, copy("a")], *testimonies), Wait)
    assert verdict([None, copy("a"), copy("ab")], *testimonies) == Found(copy("ab"))
    assert isinstance(verdict([None, copy("a"), copy("a")], *testimonies), Stop)


def test_as_many_entries_are_not_the_same_entries() -> None:
    deposed_leader = copy("axyd", trimmed=1)
    assert isinstance(verdict([deposed_leader, None], *[seen("abcd")] * 4), Wait)
    assert isinstance(verdict([copy("abcd", trimmed=1), None], *[seen("abcd")] * 4), Found)


def test_three_members_need_half_of_the_servers() -> None:
    disks = [copy("axyz", term=2), copy("abc", term=3), None]
    assert verdict(disks, seen("a"), seen("a")) == Found(copy("abc", term=3))
    assert isinstance(verdict(disks, seen("a")), Wait)


def test_a_later_cluster_outranks_any_term_of_an_earlier_one() -> None:
    disks = [copy("axyz", "x", term=9), copy("ab", "xy"), None]
    assert verdict(disks, seen("a"), seen("a")) == Found(copy("ab", "xy"))


def test_rival_clusters_are_judged_only_by_every_server() -> None:
    disks = [copy("axyz", "xyz"), copy("ab", "xw"), None]
    assert isinstance(verdict(disks, *[seen("a")] * 3), Wait)
    assert verdict(disks, *[seen("a")] * 3, seen("ab")) == Found(copy("ab", "xw"))


def test_a_retired_server_is_neither_awaited_nor_believed() -> None:
    disks = [copy("ab"), copy("ab")]
    knows = seen("ab", retired=("trunk-3",))
    assert isinstance(verdict(disks, knows, seen(""), seen("a")), Found)
    assert isinstance(verdict(disks, knows, seen(""), seen("a"), seen("abx")), Found)
    knows = seen("ab", retired=("trunk-2",))
    assert isinstance(verdict(disks, knows, seen(""), seen("abx", retired=("trunk-3",))), Wait)


def test_a_server_that_only_another_knows_of_must_testify_too() -> None:
    knowing = replace(seen("ab"), addresses={"trunk-4": "there:1"})
    waits = verdict([copy("ab")] * 2, knowing, *[seen("a")] * 3)
    assert isinstance(waits, Wait) and "trunk-4" in waits.on


def test_a_successor_stands_for_a_member_only_once_it_has_had_the_log() -> None:
    testimonies = [replace(seen("ab"), moves={"ledger-1": Move("ledger-1", 1, "a:1", "a:2")})] * 4
    assert isinstance(verdict([copy("ab"), None], *testimonies), Wait)
    assert isinstance(verdict([copy("ab"), None, None], *testimonies), Found)
    assert isinstance(verdict([copy("ab"), copy("a")], *testimonies), Found)
