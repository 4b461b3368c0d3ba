"""A job whose servers all have slow disks is slow, and has none of its steps refused."""

import pytest

from tests.simulation.shared_disk import on_one_disk
from tests.simulation.test_cut_links import PROMISED_GAP_S, gap_s, speed, training


@pytest.mark.parametrize("write_s", [1.2, 2.4, 4.0])
def test_no_step_is_refused_because_the_log_waits_for_the_disk(write_s: float) -> None:
    with training("abc", lease_s=60.0) as alliance:
        for server in alliance.servers:
            server.disk.slowness = write_s / server.disk._sync_s
        assert speed(alliance, 60)
        assert not [what for what in alliance.world.seen if what.startswith("refused")]


@pytest.mark.parametrize("hung", range(3))
def test_one_disk_that_hangs_still_holds_up_nobody(hung: int) -> None:
    with training("abc") as alliance:
        hung_s, alliance.servers[hung].disk.slowness = alliance.world.now_s, 1e6
        speed(alliance, 12)
        assert gap_s(alliance, hung_s, alliance.world.now_s) <= PROMISED_GAP_S


@pytest.mark.parametrize(("buffers", "most_gradients"), [(21, 0.6), (5, 1.5), (0, 3.6)])
def test_a_vit_on_one_disk_has_no_step_refused(buffers: int, most_gradients: float) -> None:
    outcome = on_one_disk(mb_s=1000, buffers=buffers, for_s=80)
    assert not outcome.refused and outcome.saved >= 60
    assert outcome.written / outcome.saved <= most_gradients, "where a lone step takes three"
    assert not outcome.remade, "as a blob that is still being stored has lost no replica"


def test_its_steps_outlast_slow_syncs_of_the_logs_on_that_disk() -> None:
    outcome = on_one_disk(mb_s=1000, buffers=21, for_s=80, sync_s=1.0)
    assert outcome.saved >= 40 and "refused: not-ready" not in outcome.refused
