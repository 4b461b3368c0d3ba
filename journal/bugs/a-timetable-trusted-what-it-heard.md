# A timetable trusted what it had heard

**Who found it.** A second reading of [the timetables](../one-credit.md), before their release.

| how it showed | cause | fix |
|---|---|---|
| `Timetable.grant` raised `KeyError` or `ValueError`. | A channel reads its socket when it is asked how long it has been silent. So a site could be silent at the start of a look, and heard later in it. The simulator's channels never do that. | Such a site waits for the next look. |
| The job's cycle was 1,000 s, as one hospital had said of its link. | Only quick sites set the pace, but slow ones keep it too. So the only quick site decided alone. | The cycle is at most 1.5 times the median of all sites that are here. |

**Tests.** `test_a_silent_site_may_be_heard_again_in_the_middle_of_a_look` in `tests/protocol/test_timetable.py`, and
`test_nor_can_it_by_what_it_says_of_its_link` in `tests/protocol/test_homes.py`.
