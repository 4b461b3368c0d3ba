# Some servers and accession numbers could not be searched

**How it showed.** An independent test of the PACS connector found that a server which refuses pages of over 200 was called no PACS, and that
`2024/0006` had no image in Orthanc. Our own test added spaces, `#`, `+`, `&`, `%` and `Ö`.

**Cause.** We always asked for 1,000 results. Orthanc 1.10.1 does not decode a search's values, and leaves letters outside ASCII out of its index.

**Fix.** After a refusal the server chooses the page. What needs no escaping is sent as it is. A number with any other mark that finds nothing is
asked for with wildcards, and only exact results count.

**Test.** `test_a_lower_limit_of_pages_is_kept` and `test_any_accession_number_finds_its_own_study` in `tests/scans/test_pacs_replies.py`.

**Cost.** One more search for such a row. A number with a letter outside ASCII and under four other letters or digits is still not found in Orthanc.
