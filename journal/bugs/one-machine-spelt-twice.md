# One machine that was spelt in two ways counted as two

**How it showed.** With a DNS name on one line of `[hosts]` and its address on another, `provision` accepted two ledger
members, or all trunk servers, on one machine.

**Cause.** Hosts were compared as text.

**Fix.** Outside a trial, `provision` looks the hosts up, and refuses two spellings that share an address, for two
members or for a new trunk server. It still cannot see two addresses of one machine, or a name that it cannot look up.

**Test.** `tests/alliance/test_kit_contents.py`: `test_a_machine_that_is_spelt_in_two_ways_is_refused`.

**Cost.** `provision` waits for the name server.
