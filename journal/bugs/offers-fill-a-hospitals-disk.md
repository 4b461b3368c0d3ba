# A hospital stored the files of every offer

**How it showed.** `serve` and `jobs KIT` fetched an offer's files although nobody at the hospital had looked at the
job. An offer may have 4 GiB, and offers have no limit.

**Cause.** The files were fetched in advance for a review that might never come.

**Fix.** Unasked, a hospital fetches only the code of a job that it has approved, or that its policy would approve. It
keeps no files that lack the digest which their offer claims, and `serve` does not fetch those again.

**Test.** `tests/installation/test_hostile_offers.py`: `test_a_site_keeps_no_code_that_nobody_there_has_asked_for`.

**Cost.** `jobs KIT NAME` may have to wait for the files.
