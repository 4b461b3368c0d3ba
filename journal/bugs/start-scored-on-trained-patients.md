# A run with `[start]` was scored on patients that its weights were trained on (open in part)

**How it showed.** One study was added to 1,000, and training went on with `[start]`. 93 of the 100 held-out patients
had been trained on, and random labels scored an AUROC of 0.999.

**Cause.** Groups were drawn by their places in the sorted list, so one new group shifted all. And nothing said what the
starting weights had been trained on.

**Fix.** Each patient is drawn by a digest of the ID (`data/split.py`). Each hospital keeps a record of the patients,
pictures and files on each side with its credentials (`data/sides.py`). `run` and `serve` hand the record on with the
weights, also through a job in which the hospital took no part. A drawn study that is in the record is trained on, and
one that the hospital has held out itself is refused. So is a test picture of `data.npz`. `fit` uses the records that it
finds. Weights whose record is lost are refused.

**Test.** `tests/scans/test_sides.py`: `test_a_side_does_not_depend_on_the_other_studies`,
`test_no_patient_is_held_out_who_trained_any_earlier_run_of_a_chain`,
`test_the_record_follows_the_weights_through_the_jobs_of_a_queue`. Others in that file cover `data.npz`, `fit` and a
lost record. `tests/scans/test_lost_sides.py` covers a picture that moves between `data.npz` and a folder, a renamed
hospital, and a job that a hospital sat out under `serve`.

**Cost.** With 180,000 studies, dividing them and making the record takes 8 s and 250 MiB at a hospital's start.
The held-out share is approximate, and other studies are held out than before. Where the draw leaves a side
empty, one patient's side does depend on the others. Two new files lie with the credentials, and the cache's format has
changed. Each file is read once more when it is first decoded. A study whose patient ID and picture have both changed is
not recognised.

**What stays open, and why.** A study with a new ID and other pixels has nothing in common with the record, which holds only keyed digests. A match by
likeness would need the record to keep something of each picture, and would refuse different patients whose scans look alike. A study that comes back at
another hospital could be found only if hospitals could test each other's records, which would tell them who is whose patient. We built neither.
`test_no_study_is_held_out_that_has_trained_under_another_id_and_picture` in `tests/scans/test_lost_sides.py` is expected to fail.
