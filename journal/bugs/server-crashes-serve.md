# One hostile server or offer could crash every node's `serve`

**How it showed.** A server answered with 5 KB of nested lists in an unknown field of a plan. The hospital's `serve`
ended with a `RecursionError`. A deeply nested job file did the same.

**Cause.** Plans allowed unknown fields, which are skipped by recursion. Some errors of reading a certificate or a job
file were not caught.

**Fix.** Plans and their parts allow no unknown field. Any error in a certificate makes it invalid. An offer whose job
file is too deep, or has an integer that cannot be encoded, is ignored.

**Test.** `tests/installation/test_hostile_offers.py`:
`test_a_plan_with_a_deeply_nested_extra_field_is_merely_malformed` and
`test_an_offer_that_cannot_be_handled_is_ignored`.

**Cost.** None.

**Found later.** Three more offers raised a `ValueError` that nothing in `serve` caught: one with an integer of 5,000
digits, one with a NUL in `network.files`, and one whose `network.build` named a module without a spec, such as
`__main__`. The first two are now ignored, and the third's code is not found. The tests are
`test_an_offer_that_cannot_be_handled_is_ignored` and `test_code_that_cannot_be_looked_up_does_not_end_serve`.
