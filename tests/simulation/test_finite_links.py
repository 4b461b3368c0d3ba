"""A small job of the main job's shape, where links are the limit: see `links.py`."""

from tests.simulation.links import play


def test_it_takes_little_longer_than_its_bytes_and_no_hospital_starves() -> None:
    print(result := play(hospitals=10, servers=4, share=0.03))
    assert result.took_s < 1.3 * result.bytes_s and result.moves < 20
    assert result.longest_gap_s < 1.5 and result.first_done > 0.8
