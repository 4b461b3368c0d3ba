# A drop during a rebuild kept a checkpoint from before the last settlement

**How it showed.** An independent test of the hospital's client dropped patients of a paused job while its hospital rebuilt. After the deletion and
another lost disk, the snapshot could not be settled again.

**Cause.** The hospital waited for a checkpoint with all its steps. The one at the snapshot had those, but not the later settlement.

**Fix.** It waits for a checkpoint that has heard its own `Join`, and first mends any damaged part. If a snapshot's checkpoint is damaged, the drop
keeps the part's file.
A checkpoint that release 0.5.0 kept with a snapshot unfiled is replaced at the next start or `drop`.

**Test.** The plant `any_checkpoint_with_every_step_is_kept` in `tests/simulation/test_drops.py`, and
`test_a_snapshot_is_kept_by_its_part_or_else_the_files_must_stay` in `tests/scans/test_drop_command.py`.

**Cost.** None that we could see.
