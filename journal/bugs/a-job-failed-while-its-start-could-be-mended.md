# A job failed while its starting weights could still be rebuilt

**How it showed.** Kits of 0.2.0 had four jobs, each starting from the one before. A hospital without a mirror was upgraded
with only a backup of its credentials from after the first job. It said that it "cannot recreate" its starting weights, and
advised leaving it out. The running job failed. Release 0.2.0 rebuilds such a hospital, and had asked it for no mirror.

**Cause.** Since models are sealed, only the running job waited for the job before it. A closed job failed at once, and was
tried again after ten minutes, although the hospital was rebuilding its start meanwhile.

**Fix.** Any job waits while the job that it starts from is being mended, and gives that job its turn. A hospital that has
the sealed file still needs no earlier job.

**Test.** `test_no_job_fails_while_a_job_further_back_can_be_mended` in `tests/installation/test_heirs.py`.

**Cost.** None.
