# A finding with a separate accent was refused as misspelt

**Found by** reading three tables in 160 forms in which people save them. No form was misread.

**How it showed.** The error said "the labels have `Ödem` where the job has `Ödem`".

**Cause.** Names and headings were compared without Unicode's normalisation.

**Fix.** New jobs compare them in the composed form.

**Test.** `test_an_accent_may_be_a_character_of_its_own` in `tests/scans/test_doubtful_tables.py`.
