# A slow ledger deposed one coordinator after another

**Who found it.** The work on members with slow disks.

**How it showed.** While each commit took 1 to 3 s, the servers elected a coordinator every few seconds. The simulator had up to
13 elections in a minute.

**Cause.** A coordinator whose commit takes over 1.25 s asks to be replaced. The others took its word, although their own commits
were as slow.

**Fix.** A server that still gets heartbeats writes an empty entry before it stands. If that is quick, it stands at once.
Otherwise it tries up to three times, and does not stand if the coordinator has been fit meanwhile.

**Test.** `tests/simulation/test_slow_ledger.py`.

**Cost.** One more entry before a coordinator that asks for it is replaced. With a slow ledger, that replacement takes three
commits longer.
