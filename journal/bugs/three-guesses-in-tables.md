# Three guesses in tables

**Who found them.** An independent test of hospitals' tables left the first two as leads. The third came from a search for other words that only a list knew.

| What happened | The cause | The fix |
|---|---|---|
| `--by` joined the codes `3.1` and `3.10`, and `scans.only` took one for the other. So it was with `2E1` and `20`. | A cell that could be a number was compared as a float. | Only padding and a whole number's `.0` make no difference. A choice without quotation marks is still a number. |
| A row with no status was left out if its file had a `final` row and a `pending` one, so its finding became absent. | A cell was filled in only if its file had one value. | The row is kept if all its file's values are chosen. If only some are, the table is refused with the line. |
| `Pacemaker\|Befund ausstehend` was a healthy study, although `Pacemaker\|pending` was an unread one. | A strange name was passed over beside any known one. | A label says "absent" only if every name in it is known. |

**Cost.** `2.5` and `2.50` are two subgroups, as nothing tells them from codes. A name that only ever stands beside another must now be listed too.
Some tests of NIH's table had relied on that guess, and now list the names.

**The tests.** `test_codes_that_only_look_like_one_number_stay_apart`, `test_a_row_without_a_status_is_not_dropped_between_two_statuses` and
`test_a_remark_in_any_language_is_not_passed_over_beside_a_known_name`, in `tests/scans/test_doubtful_tables.py`.
