# The console gave wrong verdicts and figures (partly open)

**Who found it.** An independent test in a real browser, on release 0.3.0.

**What happened.** It blamed all four members when two were down, was green between jobs whatever had died, showed an earlier job in place
of a cancelled one, and missed a hospital that died during a pause or after its last step. It gave a step's batch without its epoch, named
the wrong first snapshot after 50, showed an epoch that nobody had reached after a retirement, and drew a slope across an outage.

**The cause.** See [the alerts](no-alert-between-jobs.md) for the first three. The others were separate slips in `overview.py` and
`page.js`.

**The fix.** Those are mended, and tested on made-up histories.

**Still open.** The page stays green for some seconds after all nodes freeze. `status` calls a member that runs without a quorum silent. The
plot of scores drops its earliest epochs after 200, and a wrong token gets no message.

**The test.** `tests/console/test_verdicts.py`.
