# An older copy of a hospital that was only cut off stopped the newer copy in the next job

**How it showed.** A tester of the fix for [replaced hospitals](a-replaced-hospital-came-back.md) found it. A hospital's
machine was cut off, and a copy of its kit took over. The job ended, and the newer copy trained in the next one. When the
old machine's link came back, the newer copy stopped, and the older one went on. No saved step was seen to be lost.

**Cause.** Only a process that had joined could find that it was replaced, and only in its own job's feed. The old `serve`
ended that process as the job was over, and its next process joined the next job last.

**Fix.** The queue now orders the copies. Each `serve` draws a random number as it starts, and its notice `Serving` names
that number and those of the copies before it. A `serve` that finds itself named as replaced stops. The notice is sealed with
the secret, so neither a server nor a thief can make one. Each `Join` also carries its copy's turn. So if the older copy's
process joins before its `serve` has heard, the newer copy joins again.

**Test.** `tests/installation/test_two_copies.py`.

**Cost.** Each start of a hospital's `serve` replaces one notice at every node. The older copy stops as soon as the newer
starts, and no longer trains while that one reads its scans. The copy whose `serve` is first heard of last counts as the newer.
So an old machine that restarts still takes over, and so does one that was cut off through more than 32 starts of the new one.

**Tried and failed.** We did not have `serve` read the old job's feed to its end, as that misses a copy that was cut off
between two jobs. Stopping a `serve` that hears its own site's `done` would stop a lone hospital that was restored from an image.
