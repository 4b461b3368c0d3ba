# One wrong number in settling stopped every later rebuild

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** One feature was 0.1% too large while a snapshot was settled. When the hospital later lost its disk, it exited at every
start, as the settlement "now gives a different result".

**Cause.** A settlement was filed on one server's word, and a rebuild that did not get the same one stopped.

**Fix.** Each pass of a settlement counts only once [two servers give it](../second-opinions.md). If a stored job has a wrong settlement, a rebuild takes the one
on which two servers agree, and its checkpoint notes that as remade. Commands use it with a warning, and `verify` calls it unchecked.

**Test.** `test_a_rebuild_gets_past_a_settlement_that_an_earlier_release_filed_wrongly` in `tests/simulation/test_second_opinions.py`.

**Cost.** Passes that go only forward are sent twice. [The design](../second-opinions.md#what-it-costs) has the numbers.
