# Measurements in whole numbers could not be trained on

**Found by** a review of [the guard for identifiers](a-finding-read-the-accession-numbers.md). No release had it.

**How it showed.** A brain's volume in mm³ was refused as an identifier, and the hospital had to rewrite its table.

**Cause.** Both are long numbers that differ for every patient.

**Fix.** The refusal gives the line `measurements = [...]` for the hospital's own `[scans]`. `provision` leaves that key
out of a real kit, a new kit may not have it, and it never frees a column that is known to identify. `fit` sends
nothing, and needs no line. We did not tell the two apart by their distribution, because record numbers that grow with
time are bell-shaped in a cohort of one age. Nor did we round such labels, because three leading digits can still single
out a patient.

**Test.** `test_volumes_in_whole_cubic_millimetres_are_a_finding_on_the_hospitals_word` in
`tests/scans/test_doubtful_tables.py`.

**Cost.** Such a table still needs one line that 0.3.0 did not ask for.
