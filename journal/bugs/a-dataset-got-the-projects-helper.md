# A site's `Dataset` got the network's helper if the project was on Python's path

**How it showed.** A tester of the fixes found it. Both folders had a `utils.py`. Only `run`'s own check was affected.

**Cause.** A folder that was on the path already counted as installed.

**Fix.** It counts as the user's.

**Test.** `test_a_dataset_gets_its_own_helper_though_the_project_is_on_the_path` in `tests/scans/test_own_code.py`.

**Cost.** None. If a network's helper has the name of an installed package, a site's `Dataset` gets that helper too, as
in any one Python program. The site has approved that file, and the guide says so.
