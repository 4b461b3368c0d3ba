# The console was left behind by an order

**How it showed.** An independent test of the operator's tools found it. After an order, the console stayed on the old
wire, and called every server failing.

**Cause.** It ran no `Switcher`.

**Fix.** It runs one, on the order that `upgrade` or its own calls leave in the operator's credentials. A console of
0.5.0 must be restarted, as the manual says.

**Test.** `test_a_console_follows_an_order` in `tests/operating/test_later_releases.py`.

**Cost.** The console rehearses each later release, as a node does.
