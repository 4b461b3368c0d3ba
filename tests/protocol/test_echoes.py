"""Whom the coordinator blames when the echoes of its heartbeats are held up."""

from collections.abc import Collection

from splitledger.protocol.echoes import Echoes
from splitledger.protocol.machines import Machines

SERVERS = [f"trunk-{number}" for number in range(6)]
OTHERS = SERVERS[1:]
MACHINES = Machines({name: "aabbcc"[number] for number, name in enumerate(SERVERS)})


def beat(echoes: Echoes, times: int, silent: Collection[str] = (), behind: int = 0, step_s=0.3):
    for _ in range(times):
        for name in OTHERS:
            if name not in silent:
                echoes.note(name, max(0, echoes.beats - behind))
        late_s = echoes.beat(SERVERS, MACHINES, step_s)
    return late_s


def calm() -> Echoes:
    echoes = Echoes("trunk-0", ())
    assert not beat(echoes, 4)
    return echoes


def test_servers_are_late_after_a_second_and_stay_late_once_their_links_have_cleared() -> None:
    echoes, thin = calm(), ["trunk-2", "trunk-4"]
    assert not beat(echoes, 3, thin)
    assert beat(echoes, 1, thin) == dict.fromkeys(thin, 1.0)
    assert [*beat(echoes, 19)] == thin and not echoes.blame_own_link
    assert not beat(echoes, 1)


def test_a_delay_must_matter_beside_the_time_of_a_step() -> None:
    assert not beat(calm(), 8, ["trunk-2"], step_s=30)


def test_a_late_first_answer_counts_although_a_prompt_one_follows_it() -> None:
    echoes = Echoes("trunk-0", ())
    beat(echoes, 5, ["trunk-2"])
    echoes.note("trunk-2", 0)
    assert [*beat(echoes, 1)] == ["trunk-2"]


def test_a_server_whose_link_has_ended_is_not_late() -> None:
    (echoes := calm()).forget("trunk-2")
    assert not beat(echoes, 8, ["trunk-2"])


def test_a_coordinator_blames_its_own_link_once_the_other_zones_prove_to_be_alive() -> None:
    echoes = calm()
    assert not beat(echoes, 8, SERVERS[2:])
    assert echoes.are_held_up and not echoes.blame_own_link
    assert not beat(echoes, 1) and echoes.blame_own_link


def test_nobody_is_blamed_for_a_network_that_has_always_been_slow() -> None:
    echoes = Echoes("trunk-0", ())
    beat(echoes, 6, OTHERS)
    assert not beat(echoes, 40, behind=6) and not echoes.blame_own_link


def test_most_servers_are_never_late() -> None:
    assert not beat(calm(), 8, ["trunk-1", "trunk-2", "trunk-3", "trunk-4"])
