# The release of `cryptography` could decide whether a `Join` counts

**How it showed.** A hospital's certificate still vouched for its key after the count of unused bits in its signature
had been changed. A stricter release would read the same log differently. We changed every bit of six certificates, and
no other change was accepted.

**Cause.** The authority's signature does not cover that count, and the library ignores it.

**Fix.** A certificate vouches for nothing unless the count is 0.

**Test.** `tests/protocol/test_signatures.py`: `test_a_certificate_counts_only_in_the_form_in_which_it_was_issued`.

**Cost.** A rule that decides an entry has changed, for entries that no honest hospital writes.
