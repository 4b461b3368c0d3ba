"""The ledger: three etcd members that put the trunk servers' proposals in one order.

    client.py   what a trunk server uses: append to the log, follow it, trim it
    member/     what a ledger member runs: etcd, under a supervisor that makes restarting it safe
    layout.py   how the log lies in etcd, for both
    gateway.py  the calls to one etcd, for both

Raft keeps the order while a quorum runs, and `member/rules.py` says why no entry that anyone has
acted on is lost when it does not. docs/ledger.md has the whole argument.
"""
