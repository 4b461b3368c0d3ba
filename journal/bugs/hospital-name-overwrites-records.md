# A hospital named `log`, `rounds` or `owner` overwrote every server's records

**How it showed.** After `admit DIR log`, no server could send the start of the log any more. After `admit DIR rounds` or
`admit DIR owner`, every server exited at its next start.

**Cause.** A hospital's feed was stored in a table that had the hospital's bare name, beside the server's own tables.

**Fix.** The table is named `feed/NAME`, and no hospital's name can contain a slash.

**Test.** `tests/trunk/test_own_records.py::test_no_name_of_a_hospital_touches_the_other_records`

**Cost.** The format of a server's records has changed.
