# A second operator's `submit` overlooked the later servers

**How it showed.** A tester of the operator's tools suspected it. A job from an older kit got only the servers of that kit's
node file. Once those had been replaced, `submit` advised raising or removing `trunk_servers`, which was not set.

**Cause.** The number of servers and their addresses came from the node file, and not from the queue.

**Fix.** They are taken from both, once the queue is up to date.

**Test.** `tests/installation/test_older_kits.py`.

**Cost.** Too high a `trunk_servers` is refused only once a server has answered. An older kit still cannot use the servers
beyond one that it does not know and that has never been started.
