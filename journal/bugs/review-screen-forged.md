# The operator could forge the screen on which a hospital reviews a job

**How it showed.** The name of a file in the offer had line breaks and an escape sequence. It printed false privacy
terms, and concealed the true ones.

**Cause.** Other parties' words were printed as they were.

**Fix.** `jobs`, `spent`, `status`, `preflight`, `verify`, `replay`, error messages and the nodes' logs spell control
characters out. A finding's name and an offered file's name may have none.

**Test.** `tests/installation/test_hostile_offers.py`: `test_the_review_of_a_job_spells_out_control_characters`, and
`tests/boundary/test_printed_words.py`.

**Cost.** None.
