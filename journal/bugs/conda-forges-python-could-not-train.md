# `run` died under conda-forge's Python

**How it showed.** `run` ended with an `AttributeError` before it trained, under conda-forge's Python 3.11, 3.12 and 3.13.

**Cause.** Python has a name of `os` or `socket` only if the system that built it had that name. conda-forge builds against glibc 2.17,
so its Pythons lack `os.memfd_create` and `socket.TCP_NOTSENT_LOWAT`, although every kernel that we support has both.

**Fix.** `memory_files.py` calls the C library, under every Python, and `transport/tuning.py` spells out the constant. ruff refuses both names.
We looked up every name that the source takes from `os`, `socket`, `fcntl`, `signal`, `mmap`, `resource` and ten other modules in
conda-forge's 3.11 and 3.13. No other was missing.

**Test.** `tests/test_other_pythons.py` trains without the two names. Its drill installs conda-forge's Python, and runs, verifies, replays and exports with it.
