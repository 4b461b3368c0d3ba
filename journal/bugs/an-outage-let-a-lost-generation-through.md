# An outage of the ledger let a generation of the lost time through

**How it showed.** An independent test of [the first fix](a-revocation-erased-a-restored-log.md) found it. A server that
had not been restored withheld its generation, until two members were down for 30 s. The restored servers then took it,
and set their logs aside. The same happened if that server returned during the outage.

**Cause.** Only a server whose ledger worked at that moment counted as an objection.

**Fix.** Any server with a queue of an earlier generation objects. A server that has once seen the others' ledger work
notes that beside its credentials. It then passes its generation on only after `recover` has confirmed it, and `recover`
names it instead. The case in which such a server returns while all other servers are down, and the members run, stayed
open. [Its fix](a-lone-server-passed-a-lost-generation-on.md) has replaced this one and its tests.

**Test.** `tests/installation/test_scribe.py`: `test_a_generation_is_not_passed_on_to_servers_whose_ledger_works`, and
the tests of an overruled generation in `tests/ledger/test_recovery_rules.py`.

**Cost.** If half of the servers and two members return with credentials from before a recovery, the operator must run
`recover` to tell them of it.
