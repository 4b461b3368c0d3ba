"""How long a lease a hospital asks for."""

from splitledger.config.timing import FIRST_LEASE_S, LONGEST_LEASE_S, USUAL_LEASE_S
from splitledger.protocol.lease import LeaseGauge, as_asked, is_tight


def test_a_measured_lease_follows_the_slowest_of_the_last_eight_steps() -> None:
    gauge = LeaseGauge(None)
    assert gauge.lease_s == FIRST_LEASE_S
    asked_s = []
    for took_s in 10, *[0.1] * 8:
        gauge.note_saved(took_s)
        asked_s.append(gauge.lease_s)
    assert asked_s == [41] * 8 + [USUAL_LEASE_S]


def test_a_large_trunks_lease_has_room_for_the_groups_before_its_own() -> None:
    gauges = [LeaseGauge(*each) for each in ((None, 340e6), (None, 1.1e6), (3, 340e6))]
    for gauge in gauges:
        gauge.note_saved(0.1)
    assert [gauge.lease_s for gauge in gauges] == [42, USUAL_LEASE_S, 3]


def test_an_overrun_doubles_the_lease_up_to_a_limit_unless_the_job_has_set_it() -> None:
    measured, fixed = LeaseGauge(None), LeaseGauge(3)
    for overrun_s, next_s in (30, 60), (LONGEST_LEASE_S, LONGEST_LEASE_S):
        measured.note_overrun(overrun_s)
        fixed.note_overrun(overrun_s)
        assert (measured.lease_s, fixed.lease_s) == (next_s, 3)
    assert [as_asked(2.5), as_asked(10**6)] == [3, LONGEST_LEASE_S]


def test_a_lease_is_tight_unless_two_passes_and_a_commit_fit_in_it() -> None:
    assert [is_tight(lease_s, pass_s=3) for lease_s in (6.2, 6.25)] == [True, False]
