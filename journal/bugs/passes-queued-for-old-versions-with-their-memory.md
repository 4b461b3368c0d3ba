# Passes kept their memory while they queued for old versions

**How it showed.** Twelve hospitals were granted memory for passes on versions that had since been pushed out of memory.
They held the whole budget while those versions were made again, one after another, so a step would have found no room.

**Cause.** A pass takes its copy of the weights after its grant, and waited for its turn with that grant.

**Fix.** While a version is being made again for one pass, any other pass that needs an old version gives its grant back.
It asks again once that version is made. Its hospital has been sent nothing by then, and notices only the wait.

**Test.** `tests/trunk/test_aggregation_guards.py`,
`test_passes_whose_versions_were_pushed_out_do_not_queue_with_their_memory`.

**Cost.** Such a pass may wait for memory several times.
