"""When the ledger may be bootstrapped again, and from which copy."""

import functools

from msgspec.structs import replace

from splitledger.ledger.member.rules import (
    BLANK,
    UNREADABLE,
    BootstrapFrom,
    Copy,
    Fetch,
    Stop,
    Verdict,
    Wait,
    decide,
    has_gap,
    moves_in,
)
from splitledger.protocol.entries import Move, Retire, encode
from splitledger.protocol.messages import HighWaterMark as Seen
from splitledger.protocol.steps import first_chain_hash, next_chain_hash

SERVERS = [f"trunk-{index}" for index in range(4)]


def copy(log: str, lineage: str = "x", term: int = 2, trimmed: int = 0) -> Copy:
    """Each letter of `log` is an entry, and each of `lineage` a cluster."""
    return Copy(tuple(lineage), term, trimmed, [entry.encode() for entry in log[trimmed:]])


def seen(log: str, retired: tuple[str, ...] = ()) -> Seen:
    entries = [entry.encode() for entry in log]
    chain_hashes = {
        mark: functools.reduce(next_chain_hash, entries[:mark], first_chain_hash("test"))
        for mark in range(len(log) + 1)
    }
    return Seen(len(log), chain_hashes, retired)


def verdict(disks: list[Copy | None], *high_water_marks: Seen, reached: int = 0) -> Verdict:
    """The servers that report are the first ones."""
    members = {f"ledger-{index}": [disk] if disk else [] for index, disk in enumerate(disks)}
    return decide(members, dict(zip(SERVERS, high_water_marks, strict=False)), SERVERS, (), reached)


def test_one_member_bootstraps_nothing() -> None:
    assert verdict([copy("ab")], *[seen("ab")] * 4) == Wait("another ledger member")


def test_the_first_start_is_told_from_three_wiped_disks() -> None:
    assert verdict([None] * 3, *[seen("")] * 4) == BootstrapFrom(BLANK)
    assert verdict([None] * 3, *[seen("")] * 3, seen("a")) == Fetch("trunk-3", BLANK, 1)
    assert isinstance(verdict([None] * 3, *[seen("")] * 4, reached=1), Stop)
    assert isinstance(verdict([None] * 3), Wait)


def test_two_members_need_every_server() -> None:
    disks = [copy("ab"), copy("abc")]
    assert verdict(disks, *[seen("ab")] * 4) == BootstrapFrom(copy("abc"))
    waiting = verdict(disks, *[seen("ab")] * 3)
    assert waiting == Wait("the third ledger member, or trunk-3 to say how far the log had come")


def test_members_that_lack_an_entry_fetch_it_from_the_furthest_server() -> None:
    high_water_marks = [seen(""), seen("a"), seen("ab"), seen("a")]
    fetch = Fetch("trunk-2", copy("", term=0), through=2)
    assert verdict([None, copy("a")], *high_water_marks) == fetch
    assert isinstance(verdict([None, copy("a")], *high_water_marks[:3]), Wait)
    assert verdict([None, copy("a"), copy("ab")], *high_water_marks) == BootstrapFrom(copy("ab"))
    assert verdict([None, copy("a"), copy("a")], *high_water_marks) == fetch
    assert isinstance(verdict([None, copy("a"), copy("a")], *high_water_marks[:3]), Wait)


def test_as_many_entries_are_not_the_same_entries() -> None:
    deposed_leader = copy("axyd", trimmed=1)
    assert isinstance(verdict([deposed_leader, None], *[seen("abcd")] * 4), Fetch)
    assert isinstance(verdict([copy("abcd", trimmed=1), None], *[seen("abcd")] * 4), BootstrapFrom)


def test_three_members_need_half_of_the_servers() -> None:
    disks = [copy("axyz", term=2), copy("abc", term=3), None]
    assert verdict(disks, seen("a"), seen("a")) == BootstrapFrom(copy("abc", term=3))
    assert isinstance(verdict(disks, seen("a")), Wait)


def test_a_later_cluster_outranks_any_term_of_an_earlier_one() -> None:
    disks = [copy("axyz", "x", term=9), copy("ab", "xy"), None]
    assert verdict(disks, seen("a"), seen("a")) == BootstrapFrom(copy("ab", "xy"))


def test_rival_clusters_are_judged_only_by_every_server() -> None:
    disks = [copy("axyz", "xyz"), copy("ab", "xw"), None]
    assert isinstance(verdict(disks, *[seen("a")] * 3), Wait)
    assert verdict(disks, *[seen("a")] * 3, seen("ab")) == BootstrapFrom(copy("ab", "xw"))


def test_a_retired_server_is_neither_awaited_nor_believed() -> None:
    disks = [copy("ab"), copy("ab")]
    knows = seen("ab", retired=("trunk-3",))
    assert isinstance(verdict(disks, knows, seen(""), seen("a")), BootstrapFrom)
    assert isinstance(verdict(disks, knows, seen(""), seen("a"), seen("abx")), BootstrapFrom)
    knows = seen("ab", retired=("trunk-2",))
    assert isinstance(verdict(disks, knows, seen(""), seen("abx", retired=("trunk-3",))), Wait)


def test_a_server_that_only_another_knows_of_must_report_too() -> None:
    knowing = replace(seen("ab"), addresses={"trunk-4": "there:1"})
    waits = verdict([copy("ab")] * 2, knowing, *[seen("a")] * 3)
    assert isinstance(waits, Wait) and "trunk-4" in waits.on


def test_a_successor_stands_for_a_member_only_once_it_has_had_the_log() -> None:
    high_water_marks = [
        replace(seen("ab"), moves={"ledger-1": Move("ledger-1", 1, "a:1", "a:2")})
    ] * 4
    assert isinstance(verdict([copy("ab"), None], *high_water_marks), Wait)
    assert isinstance(verdict([copy("ab"), None, None], *high_water_marks), BootstrapFrom)
    assert isinstance(verdict([copy("ab"), copy("a")], *high_water_marks), BootstrapFrom)


def test_a_member_that_moves_back_does_not_stand_on_the_copy_that_it_left() -> None:
    back = Move("ledger-1", 2, "a:1", "a:2")
    whole = replace(copy("ab", "xy"), entries=[b"a", b"b", encode(back)])
    said = [replace(seen("ab"), moves={"ledger-1": back}, moved_at=3)] * 4
    for left in (copy("a"), copy("abcd")):
        assert isinstance(verdict([whole, left], *said), Wait)
    assert isinstance(verdict([whole, whole], *said), BootstrapFrom)


def test_what_was_fetched_must_hold_every_servers_log() -> None:
    def with_fetched(log: str, *logs: str) -> Verdict:
        disks = {f"ledger-{index}": [UNREADABLE] for index in range(3)}
        return decide(
            disks, dict(zip(SERVERS, map(seen, logs), strict=False)), SERVERS, [copy(log)]
        )

    assert with_fetched("abc", "a", "abc", "ab", "") == BootstrapFrom(copy("abc"))
    assert isinstance(with_fetched("axc", "a", "abc", "ab", ""), Fetch)
    assert isinstance(with_fetched("ab", "a", "abc", "ab", ""), Fetch)
    assert isinstance(with_fetched("abc", "a", "abc", "ax", ""), Stop)
    assert isinstance(with_fetched("abc", "a", "abc", "ab"), Wait)


def test_the_end_of_a_dropped_log_is_not_joined_to_the_start_of_the_true_one() -> None:
    """A `Round` there would count without the `Seal` that it was made from."""
    disks = {f"ledger-{index}": [copy("ab")] for index in range(3)}
    said = dict(zip(SERVERS, map(seen, ("axy", "ab", "ab", "ab")), strict=True))
    assert isinstance(decide(disks, said, SERVERS, [copy("axy", trimmed=2)]), Stop)


def test_a_rebuilt_log_leaves_behind_only_what_three_servers_have_on_disk() -> None:
    high_water_marks = [replace(seen("abcde"), durable=durable) for durable in (5, 1, 2, 4)]
    assert verdict([None] * 2, *high_water_marks) == Fetch("trunk-0", replace(BLANK, trimmed=2), 5)


def test_disks_that_a_stray_write_has_spoilt_prove_nothing() -> None:
    behind = [seen("a")] * 3
    assert isinstance(verdict([UNREADABLE, UNREADABLE, copy("a")], *behind), Wait)
    assert isinstance(verdict([UNREADABLE, None, copy("a")], *behind), Wait)
    assert isinstance(verdict([UNREADABLE, copy("a"), copy("a")], *behind), BootstrapFrom)


def test_a_log_that_is_trimmed_beyond_every_server_is_of_no_use() -> None:
    assert isinstance(verdict([copy("abcd", trimmed=3)] * 2, *[seen("ab")] * 4), Fetch)
    said = dict.fromkeys(SERVERS, seen("ab"))
    assert has_gap(3, said, SERVERS, reached=2)
    assert not has_gap(2, said, SERVERS, reached=2)
    assert not has_gap(3, said, SERVERS, reached=3)
    assert not has_gap(3, said, [*SERVERS, "trunk-4"], reached=2)


def test_no_log_is_bootstrapped_that_ends_before_it_is_known_to_have_reached() -> None:
    old = [seen("a")] * 4
    assert isinstance(verdict([copy("a")] * 3, *old, reached=2), Stop)
    assert isinstance(verdict([copy("a")] * 3, *old[:3], reached=2), Wait)
    assert isinstance(verdict([copy("a")] * 2, *old, reached=2), Wait)
    assert verdict([copy("a"), copy("ab")], *old, reached=2) == BootstrapFrom(copy("ab"))


def test_a_bootstrap_that_relies_on_an_order_writes_it_into_the_log() -> None:
    asked = replace(seen("a"), retiring=("trunk-3",))
    entries = [b"a", b"b", encode(Retire("trunk-3"))]
    bootstrapped = verdict([copy("ab"), None], asked, seen("a"), seen(""))
    assert bootstrapped == BootstrapFrom(replace(copy("ab"), entries=entries, retired=("trunk-3",)))
    assert isinstance(verdict([copy("ab"), None], asked, seen("a")), Wait)
    assert verdict([copy("ab"), None, None], asked, seen("a"), seen("")) == BootstrapFrom(
        copy("ab")
    )


def test_a_bootstrap_names_the_retired_by_either_proof_and_forgets_none() -> None:
    disk, told = replace(copy("ab"), retired=("trunk-9",)), seen("a", retired=("trunk-3",))
    named = BootstrapFrom(replace(disk, retired=("trunk-3", "trunk-9")))
    assert verdict([disk, None], *[told] * 3) == verdict([disk] * 3, told, told) == named


def test_a_server_that_answers_is_heard_although_it_is_being_retired() -> None:
    asked = replace(seen("a"), retiring=("trunk-3",))
    assert verdict([copy("a"), None], *[asked] * 3, seen("abc")).server == "trunk-3"
    assert verdict([copy("abc"), None], *[asked] * 3, seen("abc")) == BootstrapFrom(copy("abc"))


def test_a_later_cluster_supersedes_only_a_copy_whose_entries_it_has() -> None:
    assert copy("abc", "xy", trimmed=1).supersedes(copy("ab", "x", trimmed=1))
    assert copy("ab", term=3).supersedes(copy("axy", term=2))
    assert not copy("axy", term=2).supersedes(copy("ab", term=3))
    assert not copy("ab", "xy").supersedes(copy("abc", "x"))
    assert not copy("abd", "xy").supersedes(copy("abc", "x"))
    assert not copy("aaaa", "xy", trimmed=2).supersedes(copy("aa", "x", trimmed=1))
    assert not copy("abc", "xy").supersedes(copy("ab", "xz"))


def test_a_copy_supersedes_its_equal_and_none_whose_start_it_has_trimmed() -> None:
    assert copy("ab").supersedes(copy("ab"))
    assert copy("abc", "xy").supersedes(copy("ab", "x"))
    assert not copy("aaaaa", "xy", trimmed=2).supersedes(copy("a", "x"))


def test_a_copy_that_is_unreadable_or_was_carried_over_does_not_vouch_for_a_successor() -> None:
    moved = [replace(seen("a"), moves={"ledger-1": Move("ledger-1", 1, "a:1", "a:2")})] * 4
    for disk in UNREADABLE, replace(copy("a"), is_from_elsewhere=True):
        assert isinstance(verdict([copy("a"), disk], *moved), Wait)


def test_an_unreadable_copy_is_never_bootstrapped_from() -> None:
    spoilt = replace(copy("ab"), is_readable=False)
    assert verdict([copy("a"), spoilt], *[seen("a")] * 4) == BootstrapFrom(copy("a"))


def test_three_members_need_only_as_much_as_the_log_is_known_to_have_reached() -> None:
    assert verdict([copy("ab")] * 3, seen("a"), seen("a"), reached=2) == BootstrapFrom(copy("ab"))
    assert isinstance(verdict([None] * 3, *[seen("ab")] * 4, reached=2), Fetch)


def test_a_server_that_is_behind_the_trimming_does_not_stand_in_the_way() -> None:
    disk, marks = copy("abcd", trimmed=2), [seen("a"), *[seen("abcd")] * 3]
    assert verdict([disk, None], *marks) == BootstrapFrom(disk)
    assert not has_gap(2, dict(zip(SERVERS, marks, strict=True)), SERVERS, reached=0)


def test_no_gap_is_filled_from_a_copy_that_begins_beyond_every_server() -> None:
    disks = {"ledger-0": [copy("abcd", trimmed=2)], "ledger-1": [], "ledger-2": []}
    assert isinstance(decide(disks, dict.fromkeys(SERVERS, seen("a")), SERVERS), Fetch)


def test_with_no_server_to_hear_the_members_wait() -> None:
    disks = {f"ledger-{index}": [copy("a")] for index in range(3)}
    assert decide(disks, {}, []) == Wait("a server to say how far the log had come")


def test_nothing_is_given_up_while_a_server_that_is_being_retired_may_yet_answer() -> None:
    asked = replace(seen("a"), retiring=("trunk-3",))
    assert isinstance(verdict([copy("a")] * 3, *[asked] * 3, reached=2), Wait)


def test_a_fetch_that_is_out_of_date_is_made_again() -> None:
    disks, marks = {"ledger-0": [], "ledger-1": []}, dict.fromkeys(SERVERS, seen("ab"))
    assert isinstance(decide(disks, marks, SERVERS, [copy("abcd", trimmed=3)]), Fetch)


def test_unless_it_is_said_the_log_is_not_known_to_have_reached_anywhere() -> None:
    disks = {"ledger-0": [], "ledger-1": []}
    assert decide(disks, dict.fromkeys(SERVERS, seen("")), SERVERS) == BootstrapFrom(BLANK)


def test_a_copy_has_passed_a_move_that_it_holds_in_its_place_or_has_trimmed() -> None:
    move = Move("ledger-1", 1, "a:1", "a:2")
    disk = Copy(("x",), 2, trimmed=2, entries=[b"c", encode(move), b"e", encode(move)])
    assert [at for at in range(1, 9) if disk.has_passed(move, at)] == [1, 2, 4, 6]


def test_the_moves_are_those_of_the_server_in_the_run_that_knows_of_the_last() -> None:
    first, second, third = (Move(f"ledger-{it}", it + 1, "a:1", "a:2") for it in range(3))
    said = {
        "trunk-0": seen("", retired=("trunk-3",)),
        "trunk-1": replace(seen(""), moves={"ledger-0": first}),
    }
    assert (moves_in({}), moves_in(said)) == ({}, {"ledger-0": first})
    both = {"ledger-0": first, "ledger-1": second}
    said["trunk-2"] = replace(seen(""), moves=both)
    said["trunk-3"] = replace(seen(""), moves=both | {"ledger-2": third})
    assert moves_in(said) == both
    assert "ledger-1 replaces" in verdict([copy("a"), None], *said.values()).on


def test_a_successor_that_is_not_here_is_not_in_doubt() -> None:
    moved = replace(seen("a"), moves={"ledger-2": Move("ledger-2", 1, "a:1", "a:2")}, moved_at=1)
    assert verdict([copy("a")] * 2, *[moved] * 4) == BootstrapFrom(copy("a"))
