# Half-made records locked a rewound hospital out

**How it showed.** An independent test of power cuts killed `rewind` during SQLite's first commit. Every later start and `rewind` failed with an error
that counted as passing.

**Cause.** A read-only connection cannot roll back a journal. Only one of the readers knew that.

**Fix.** `RecordReader` itself takes such records for empty, which they are.

**Test.** `test_records_that_a_crash_has_left_half_made_lock_no_rewound_hospital_out` in `tests/hospital/test_holdings.py`.

**Cost.** None.
