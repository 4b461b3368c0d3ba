# The cache could keep stale pixels if two folders changed places

**How it showed.** A tester of the clients and connectors suspected it from the code. It needs two files with the same
size and times, which a file system with a coarse clock can give. Only a test with a stub has shown it.

**Cause.** A file was known by its name, size and times, and moving its folder changes none of those times.

**Fix.** It is also known by its inode.

**Test.** `test_the_cache_tells_apart_two_files_with_the_same_size_and_times` in `tests/scans/test_users_datasets.py`.

**Cost.** On a share whose inode numbers change, a hospital decodes its scans again whenever they do.
