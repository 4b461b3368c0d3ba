# `export` joined a trunk of the lost time

**Found by** an independent test of the operator's tools.

**How it showed.** A job finished, its servers were restored, and it finished again. With no server answering, `export --trunk`
joined the first trunk to the hospital's new part.

**Cause.** The hospital compared only the run, the snapshot's number and the trunk's version.

**Fix.** The hospital's checkpoint keeps the digest of each snapshot's trunk. `export` compares that digest and its own part's
with those in the file.

**Test.** `tests/evaluation/test_a_trunk_of_another_time.py`.

**Cost.** For a snapshot of 0.3.0, only a file that `export --hospital` wrote can be checked so.
