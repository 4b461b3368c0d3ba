# A hospital's `Dataset` imported the network's module instead of its own

**How it showed.** A tester of the hospital's side found it. Both folders had a `settings.py`. The hospital trained and
was scored on labels of half their true size.

**Cause.** Only the module that the job names was kept apart. Its neighbours were found in whichever folder had come
first.

**Fix.** While a `Dataset` is made or read, the modules of its own folder replace their namesakes in the folders that
came before.

**Test.** `tests/scans/test_odd_files.py`: `test_each_dataset_imports_the_helper_in_its_own_folder`.

**Cost.** Where names clash, items are read one at a time.
