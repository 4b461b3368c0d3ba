# Removing a line from `admitted` gave later hospitals other studies

**How it showed.** A tester of the operator's tools suspected it. With `data.npz`, a hospital whose node file had lost
an earlier hospital's line was dealt that hospital's studies, and did not notice.

**Cause.** A share begins where those before it end, and a hospital compared only the file as a whole with the one that
it had joined with.

**Fix.** `provision` refuses such a gap. A hospital also holds its share to its record of the studies that it trains on,
which covers a change of order or of numbers too.

**Test.** `tests/alliance/test_provision.py`: `test_no_line_leaves_admitted_if_that_would_shift_a_share`.
`tests/protocol/test_names.py`: `test_a_hospital_refuses_another_share_of_the_same_file`.

**Cost.** A hospital that was never admitted must be put last before its line can go. Lines that were reordered between
a hospital's admission and its first start needed [a further fix](reordered-admitted-shifted-a-share.md).
