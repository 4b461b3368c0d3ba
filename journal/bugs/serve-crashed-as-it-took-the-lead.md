# A server's `serve` crashed if its job lost the ledger at the wrong moment

**How it showed.** In the scenario `partitions` with seed 2, on cf5b50b, `serve` of one trunk server ended with an
`AttributeError`. That broke C1, and L4 too, since the checker starts no node that has stopped by itself.

**Cause.** `serve` looked whether its job had the ledger, then told the other servers so, and then used the job's status
again. In a partition the telling takes seconds, and the status was gone by then.

**Fix.** It keeps the status that it has looked at. A search of the source for other values that are tested before an
`await` and used after it found no twin.

**Test.** `test_a_server_goes_on_if_its_job_loses_the_ledger_while_it_takes_the_lead` in
`tests/installation/test_duties.py`.

**Cost.** None.
