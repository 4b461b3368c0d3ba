# A later job's window kept an unfinished job from going on

**How it showed.** A developer suspected it. A hospital changed `scans.window` for a later job. When `serve` started it
again for a job that had not ended, as after `retry` or a restart, it refused its untouched studies.

**Cause.** Only [a job that had ended](a-later-jobs-window-stopped-a-rebuild.md) used its recorded window.

**Fix.** Under `serve`, every job that the hospital has joined uses it. The log says so if the node file has another.

**Test.** `tests/scans/test_restoring.py`: `test_a_served_job_goes_on_after_the_window_was_set_for_a_later_job`.

**Cost.** Under `serve`, a window can no longer be corrected between joining a job and saving its first step.
