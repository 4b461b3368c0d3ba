# `splitledger.train` dropped a network's option of `None`

**How it showed.** A tester of the clients and connectors found it. With `options = {"norm": None}`, the function's
default was trained.

**Cause.** A job cannot hold `None`, so every such key was left out.

**Fix.** An option of `None` is refused.

**Test.** `test_an_option_of_none_is_not_dropped` in `tests/scans/test_users_datasets.py`.

**Cost.** None.
