# Damage was noted as whole while `serve` waited to share an evaluation

**Found by.** An independent test of the hospital.

**How it showed.** A bit of a part flipped while the hospital waited for another's scores. The part was never mended.

**Cause.** `serve` took the folder's digest after the wait, and not as the job's process had left the folder.

**Fix.** It takes the digest first, and checks it after each attempt to share. If the folder has changed, the job's
process starts again.

**Test.** `tests/installation/test_upkeep.py`, `test_damage_that_comes_while_an_evaluation_waits_is_not_noted_as_whole`.
