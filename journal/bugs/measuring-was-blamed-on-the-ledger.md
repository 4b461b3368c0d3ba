# A hospital that measured statistics said that it waited for the ledger

**How it showed.** A tester of the core found it. On a thin link it said so for 40 s, while the ledger saved 84 steps.

**Cause.** The measuring took place inside the wait for the part's entry.

**Fix.** That wait has words of its own.

**Test.** `tests/hospital/test_words_of_waits.py`.

**Cost.** None.
