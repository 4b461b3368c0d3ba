# The cache gave a job the masks of an earlier job's task

**How it showed.** After `Task.label` was changed, the next job was trained and scored on the old masks, and could not
be replayed without the cache.

**Cause.** A mask is cached as the task has converted it, and its stamp did not name the task's code.

**Fix.** The stamp of a study with a mask has the network's code digest.

**Test.** `tests/scans/test_masks.py`: `test_the_cache_gives_no_job_the_masks_as_another_task_converted_them`.

**Cost.** Studies with masks are decoded again after any change to the network's code.
