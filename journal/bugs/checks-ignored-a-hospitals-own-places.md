# A hospital's checks ignored the places that its node file names

**How it showed.** A tester of the operator's tools found it. A hospital had moved its state folder and history to
another disk. With the old copy still in the kit, `verify` and `replay` passed although the real model was damaged.
Without that copy, both failed a sound run.

**Cause.** The checks went by the usual layout of a kit.

**Fix.** They take `state`, `history` and `credentials` from the hospital's node file.

**Test.** `tests/audit/test_kits.py`: `test_both_read_the_places_that_the_node_file_names`.

**Cost.** None.
