# A damaged line of a hospital's metrics lost or changed a score in the report

**How it showed.** In the scenario `scores` with seed 404, one flipped bit spoilt an epoch's line in `metrics.jsonl`.
The report left that hospital out of the epoch's mean, which broke V2. In a copy of that file, a flipped bit in a digit
made the final AUROC 0.518 instead of 0.918, with no warning.

**Cause.** The lines had no checksum, and a hospital scored again only if it had lost its checkpoint too.

**Fix.** Each line ends with a digest, and the report and the console pass over a line whose digest is wrong. A hospital
scores its snapshots again if it starts without a sound line for one that it has scored. A snapshot that gets no score
gets a line too. Without `keep_best`, an earlier epoch has no snapshot, so its score stays lost, and the report names
the hospital as left out.

**Test.** `tests/cluster/test_damaged_scores.py`.

**Cost.** The lines of `metrics.jsonl` have one more field. A finished hospital whose score is lost needs the trunk
servers at its next start.

**Tried and failed.** At first a hospital scored again only if it found a damaged line. It cuts a torn line off, so a
second start found none. Then it read the file before it cut it, and so counted a line that lacked only its line break.
