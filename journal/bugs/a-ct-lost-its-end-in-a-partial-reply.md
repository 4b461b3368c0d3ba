# A CT lost its end in a partial reply

**How it showed.** An independent test of the PACS connector sent 16 of 24 headers with the status 206. `predict` exited with 0, and the masses' mean
score fell from 1.00 to 0.00.

**Cause.** The headers were fetched because a search fell short of the count, and were then never compared with that count.

**Fix.** Headers must reach the count and include all that the search has listed, whatever their status. A 206 is a failure. A slice that a search
lists without `Rows` is no longer taken for a report.

**Test.** `test_some_of_the_headers_are_no_series` and `test_a_slice_that_a_search_lists_without_its_size_is_kept` in
`tests/scans/test_pacs_replies.py`.

**Cost.** A study whose count stays above its headers is named and cannot be used.
