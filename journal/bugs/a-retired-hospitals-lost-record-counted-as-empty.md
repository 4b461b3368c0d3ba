# A retired hospital's lost record of patients counted as empty

**How it showed.** A tester of the fixes found it. A hospital trained in one job, was retired, and lost its disk. In a job
that started from there, 76 of the 90 studies that it held out had trained the trunk. With credentials from an old backup,
it also wrote an empty `start.sides` over the good one in its mirror.

**Cause.** Only a hospital with a part in the snapshot had to have its record, and a retired one has no part.

**Fix.** A job's start names the hospitals that have saved steps in the earlier job, and each of those must have its record.
One that lacks it takes it from its mirror. Failing that, it refuses, and tries again later. An empty record never replaces
a sound one in the mirror. `run` had the same gap on one machine, and refuses too.

**Test.** `tests/installation/test_heirs.py`: `test_only_a_site_that_has_trained_needs_its_record`,
`test_a_retired_site_takes_its_record_back_once_its_mirror_answers` and `test_an_empty_record_never_replaces_the_mirrors`.
`tests/scans/test_inherited_models.py`: `test_a_retired_hospital_cannot_go_on_without_its_record_of_studies`.

**Cost.** An offer with a start has one more field. A retired hospital that has lost every copy of its record can take part
in no job that descends from that one.

**Tried and failed.** To ask the mirror first, and to go on without its answer, leaves the record empty if the mirror is away.
