# Several commands ran code that the hospital had not approved

**How it showed.** `fit`, `leakage`, `baseline` and `cuts` ran the code of an offered job. `verify` and `replay` ran a
package called `splitledger` from a kit that had a second node file.

**Cause.** A command that was given a job file, or a folder with several node files, read no policy. The stand-in could
be loaded from the job's own folder, although its digest covers no file.

**Fix.** Those commands, `held-out` and `run` hold the job to the policy of every hospital whose node file lies beside
it. The stand-in always comes from the installed package. A kit's job file may name only the `Dataset` that the
hospital's node file names, as Python can import one from an archive that is appended to a certificate. An offer's
job file is written only after the node file that holds the policy.

**Test.** `tests/boundary/test_hostile_operator.py`: `test_no_command_runs_code_that_the_hospital_has_not_approved`,
`test_a_kits_job_file_cannot_name_a_dataset` and `test_the_stand_in_is_never_taken_from_a_jobs_folder`.
`tests/installation/test_consent.py`: `test_an_offers_job_file_never_lies_there_without_the_sites_policy`.

**Cost.** To try an offered job's code before approving the job, a hospital must copy the job file and the code
elsewhere.
