"""Who is given a trunk server's memory and slots, and who loses them."""

from splitledger.protocol.room import RECLAIM_S, SLOT_S, Claim, Room


def ask(room: Room, urgency: float = 0.5, asked_s: float = 0, silent_s: float = 0) -> Claim:
    claim = Claim("hospital-0", 40, urgency, asked_s, lambda: silent_s)
    room.ask(claim)
    return claim


def test_held_bytes_never_pass_the_budget() -> None:
    room = Room(budget_bytes=100, slots=10)
    claims = [ask(room) for _ in range(3)]
    room.grant(now_s=1000)
    assert (room.held, room.peak_bytes) == (claims[:2], 80)
    room.release(claims[0])
    room.grant(now_s=1001)
    assert room.held == claims[1:]


def test_the_most_work_left_goes_first_but_waiting_wins_in_the_end() -> None:
    room = Room(budget_bytes=40, slots=10)
    small, large = ask(room, urgency=0.1), ask(room, urgency=1.0, asked_s=0.1)
    room.grant(now_s=0.2)
    assert room.held == [large]
    room.release(large)
    ask(room, urgency=1.0, asked_s=1.9)
    room.grant(now_s=2)
    assert room.held == [small]


def test_a_pass_on_a_slow_link_gives_up_its_slot() -> None:
    room = Room(budget_bytes=1000, slots=1)
    first, second = ask(room), ask(room)
    room.grant(now_s=0)
    assert room.held == [first]
    room.grant(now_s=SLOT_S)
    assert room.held == [first, second]


def test_a_site_that_hangs_does_not_take_the_slot_twice_running() -> None:
    room = Room(budget_bytes=1000, slots=1)
    hung, _ = ask(room, urgency=0.5), ask(room, urgency=0.5)
    room.ask(healthy := Claim("hospital-1", 40, 0.1, 0, lambda: 0))
    room.grant(now_s=0)
    room.grant(now_s=SLOT_S)
    assert room.held == [hung, healthy]


def test_a_silent_hospital_loses_its_room_only_when_another_needs_it() -> None:
    room = Room(budget_bytes=80, slots=10)
    silent, _ = ask(room, silent_s=RECLAIM_S), ask(room)
    room.grant(now_s=0)
    assert room.to_reclaim() == []
    ask(room)
    assert room.to_reclaim() == [silent]


def test_an_overloaded_server_runs_one_pass_at_a_time() -> None:
    room = Room(budget_bytes=1000, slots=4)
    room.computed(took_s=4)
    first, _ = ask(room), ask(room)
    room.grant(now_s=0)
    room.grant(now_s=5 * SLOT_S)
    assert room.held == [first]


def test_one_site_cannot_take_more_than_its_share_nor_hold_up_the_queue() -> None:
    room = Room(budget_bytes=160, slots=10, site_share=0.5)
    greedy = [ask(room, urgency=1.0) for _ in range(4)]
    room.ask(other := Claim("hospital-1", 40, 0.1, 0.5, lambda: 0))
    room.grant(now_s=1)
    assert room.held == [*greedy[:2], other]


def test_one_site_cannot_fill_the_slots_against_another() -> None:
    room = Room(budget_bytes=1000, slots=4, site_share=0.5)
    greedy = [ask(room, urgency=1.0) for _ in range(8)]
    room.grant(now_s=0)
    room.ask(other := Claim("hospital-1", 40, 0.5, 0, lambda: 0))
    room.grant(now_s=0.1)
    assert room.held == [*greedy[:6], other]
