# Two `certificate revoke` commands at once lost one revocation

**How it showed.** A tester of the operator's tools found it. Of four commands that ran side by side, all reported
success, but one hospital was in no list, and went on to save 26 steps.

**Cause.** Each command read the list, added to it and wrote it, with no lock. Signing numbered its records in the same
way.

**Fix.** Both hold a lock in `authorities/`. A revocation holds it until the servers have been told.

**Test.** `tests/alliance/test_revoking.py`: `test_two_revocations_at_once_are_both_kept`.

**Cost.** Such commands wait for each other.
