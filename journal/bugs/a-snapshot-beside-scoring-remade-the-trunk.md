# A snapshot beside an epoch's scoring had the trunk made again for each pass

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** With a trunk of 7 MiB, one snapshot cost the servers 227 and 396 further rounds in jobs of 46 and 47.

**Cause.** A server kept one old version for each hospital, which asked for two in turn.

**Fix.** A server keeps three versions for each hospital, and 16 in all, as each hospital now scores at two servers.

**Test.** `tests/trunk/test_scoring_versions.py`.

**Cost.** Up to eight more versions at a server: on its disk, or in memory if each has at most 6 MiB.
