# Open: a server that left under `start` counts as down once the nodes run `serve`

**How it showed.** A tester of the operator's tools found it. Two servers were drained while the nodes ran `start`.
After the change to `serve`, the hospital waited for them for good, and later jobs were planned on them. Nothing was
lost, and `retire` for each of them mended it.

**Cause.** Under `start`, `drain` and `retire` write only to the job's log. The queue of jobs does not exist yet, and it
alone tells a hospital which servers have left.

**Fix.** None has been tried. The operator's folder could keep a signed notice, and hand it on with the next command
about the queue. That would still leave the hospital waiting until then, and the notice cannot be taken back, so we did
not add it just before the release.

**Test.** `test_a_server_that_was_drained_under_start_has_left_the_queue_too` in
`tests/installation/test_operators_slips.py`, which is expected to fail.

**Cost.** None.
