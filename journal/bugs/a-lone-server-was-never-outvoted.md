# A server that erred in rounds was never outvoted if it was alone in its zone

**Found by.** An independent test of sums, rounds and snapshots.

**How it showed.** Two servers shared a machine, and the faulty one had the other. The trunk made no round in 90 s, and `status` said that no third server had settled the dispute.

**Cause.** Only servers in another zone than the coordinator's were ever asked. A third server was also passed over if it had added up for one of the two, even though a doubted
server uses no adder's result.

**Fix.** After a difference, any sound server is asked. Only the adders of a side that is not doubted are left out. A coordinator that cannot make a logged round again puts that
to a poll, so it is outvoted where it used to exit.

Three faults lay beside it. A doubt could be used up by a later round that was then given up. Each try of a disputed round stored another sum, without a pause. And a round
named an adder that only another round under way had found to differ.

**Test.** `test_a_server_that_errs_in_rounds_is_outvoted_in_two_zones` and `test_a_lasting_dispute_leaves_no_sum_of_each_try_on_the_disks`, in `tests/simulation/test_one_wrong_server.py`.

**Cost.** A doubted round stores its sum after its check, and not during it. A round that settles a difference may be confirmed within one zone.
