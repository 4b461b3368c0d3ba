# The operator could forge the screen on which a hospital reviews a job

**How it showed.** The name of a file in the offer had line breaks and an escape sequence. It printed false privacy
terms, and concealed the true ones.

**Cause.** Other parties' words were printed as they were.

**Fix.** `jobs`, `spent`, `status`, `preflight`, `verify`, `replay`, error messages and the nodes' logs spell control
characters out. A finding's name and an offered file's name may have none.

**Test.** `tests/installation/test_hostile_offers.py`: `test_the_review_of_a_job_spells_out_control_characters`, and
`tests/boundary/test_printed_words.py`.

**Cost.** None.

**Found later.** An offer's list of servers could hold any text, which `jobs` printed unescaped in a warning above the
review. Such a list is now malformed, an address has only printable ASCII, and every command's warnings are escaped, as
are `log`, `snapshot`, `prune` and the console's log. A line break in a server's failure forged a line of a node's log,
and is now spelt out. The review also failed to say that the servers know pretrained weights. The tests are
`test_an_offer_has_no_text_in_its_list_of_servers` and the two that follow it, and the last four of
`tests/boundary/test_printed_words.py`.
