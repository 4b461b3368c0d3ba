# An old copy of a hospital that had been rebooted while it was cut off stopped its replacement

**How it showed.** A tester of the fixes found it. It broke O7. When the old machine's link came back, the new copy
stopped for good.

**Cause.** The new copy could not name a process that nobody had heard of, so that one took over when it was first
heard.

**Fix.** `Serving` has the time of its start. A copy stops if it hears of one that has started since it did, unless it
knew of that one already.

**Test.** `test_an_old_copy_that_was_restarted_while_it_was_cut_off_stops_too` and the test after it, in
`tests/installation/test_two_copies.py`.

**Cost.** That time leaves the hospital. The rule needs clocks that agree. If they do not, or if the old machine was
paused or itself restored, the wrong copy may stop, and says how to start it again. No step is lost either way.

**Tried and failed.** A tester of that fix stopped a lone, restored hospital whose earlier clock had been ahead, as it
waited for a server until that time came. Now a start that once lay in the future never counts, and a copy that knows
itself to be restored goes by no clock (`test_a_start_in_the_future_stops_no_copy_when_that_time_has_come`).
