# A server that left under `start` counted as down once the nodes ran `serve`

**How it showed.** A tester of the operator's tools found it. Two servers were drained while the nodes ran `start`.
After the change to `serve`, the hospital waited for them for good, and later jobs were planned on them. Nothing was
lost, and `retire` for each of them mended it.

**Cause.** Under `start`, `drain` and `retire` write only to the job's log. The queue of jobs does not exist yet, and it
alone tells a hospital which servers have left.

**Fix.** [`start` is now `serve` for the first job](../one-log.md), so the queue is told. A server that left under
release 0.2.0's `start` still needs one more `retire`.

**Test.** `tests/installation/test_start_and_serve.py`.

**Cost.** None.
