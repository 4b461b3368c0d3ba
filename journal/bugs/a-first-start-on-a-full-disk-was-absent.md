# A hospital whose state disk was full at its first start was retired as absent

**How it showed.** A tester of the fixes found it. Under `start`, it could not open its records, and started again every
6 s.

**Cause.** It asks for news only once its records are open.

**Fix.** At each such start it shows itself to the servers, if that disk has under 1 MiB free.

**Test.** `test_a_hospital_without_room_for_its_records_shows_itself` in `tests/scans/test_slow_scans.py`.

**Cost.** None.
