# An accepted order stopped the ledger

**How it showed.** An independent test of the operator's tools found it. One member was down, and two others shared a
zone. After `upgrade --to`, nothing was saved until that member returned.

**Cause.** A switch restarts every member, and a bootstrap then doubts both members of a zone. The order asked only for
three members.

**Fix.** The order is refused in that case, and names the member to start. It finds the pair with the function that the
bootstrap uses. Release 0.5.0 gives the order that leads here, so the manual tells its operators to start all four
members.

**Test.** `test_an_order_needs_every_member_while_two_that_run_share_a_zone` in
`tests/protocol/test_switching_rules.py`.

**Cost.** Such an alliance must replace a lost member before it upgrades.
