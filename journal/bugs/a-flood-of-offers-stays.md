# Open: the offers of a thief with an operator's key stay in the queue for good

**How it showed.** A revoked key had signed 1,000 offers, and the queue still had them all. A node reads its whole queue
again at each new notice, which took 0.5 s with 10,000 such offers, and 3.3 s with 50,000.

**Cause.** Nothing limits offers, and no node drops one.

**Fix.** None yet, and none has been tried. The revoked key's offers cannot simply be dropped, as its owner's jobs would go
with them. Nor can those that no site has answered: a node must know an offer before it takes an answer to it.

**Test.** `tests/protocol/test_doubted_notices.py`: `test_a_flood_of_offers_does_not_outlast_the_key_that_signed_them` is
expected to fail.

**Cost.** None.
