# Mirrors, sealed models and code were checked through the page cache

**Who found it.** A reading of the code for twins of the same fault at the servers.

**What could happen.** A file that had decayed on the disk passed its daily check for as long as Linux had it cached. Its second copy could be lost meanwhile.

**The cause.** Those three checks used plain reads.

**The fix.** They drop the file from the cache first, as do the checks of a job's papers.

**The test.** `test_mirrors_models_and_code_are_checked_as_they_are_on_the_disk`. It imitates the decay.
