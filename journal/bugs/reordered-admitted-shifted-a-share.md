# Reordering `admitted` before a hospital's first start gave it other studies

**How it showed.** A developer suspected it. With `data.npz`, a hospital that had been admitted second accepted a node
file that listed it first. It would have trained on the other hospital's studies, and only `replay` would have noticed.

**Cause.** A hospital takes its share by its kit's order, and a replay by the log's. `admit` compared the two, but
`provision` could change the order afterwards, and the hospital had no record of its studies yet.

**Fix.** The fact that admits a hospital says how many studies are planned for those before it. The hospital stops if
its kit disagrees. It has not joined or recorded any studies by then, so it trains once the node file is corrected.

**Test.** `tests/protocol/test_names.py`: `test_a_hospital_refuses_a_share_that_the_log_did_not_give_it`.

**Cost.** `Admitted` has one more field, which tells a later hospital the sum of the earlier ones' planned studies.
