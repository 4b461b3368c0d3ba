# One start with a wrong secret broke the egress record for good

**How it showed.** A tester of earlier fixes found it. A hospital was started with another secret, and was refused. Its
secret was restored, but `egress` reported from then on that the record had been changed.

**Cause.** The record is opened before anything checks the secret. It took its anchor for damaged, wrote a scar, and
sealed a new anchor with the wrong secret.

**Fix.** Whatever opens a record stops, and writes nothing, if the record and its anchor are well formed and no seal fits,
of the anchor or of the first 64 lines. A damaged record is scarred and continued as before.

**Test.** `tests/boundary/test_outlet.py`: `test_a_wrong_secret_leaves_the_record_as_it_was`,
`test_a_forged_record_shows_and_is_not_continued` and `test_damage_to_both_files_is_not_taken_for_a_wrong_secret`.

**Cost.** A record that was begun with a wrong secret, or forged as a whole, stops the hospital until a person moves it.
So does damage that spoils every seal and keeps the form, such as a changed digit in both files of a record of one line.
