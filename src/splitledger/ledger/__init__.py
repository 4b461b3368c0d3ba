"""The ledger: four etcd members that put the trunk servers' proposals in one order.

    client.py   what a trunk server uses: append to the log, follow it, trim it
    member/     what a ledger member runs: etcd, and the rules that make restarting it safe
    layout.py   how the log lies in etcd, for both
    gateway.py  the calls to one etcd, for both
    succession.py  how a node that has missed a recovery finds the new ledger

An entry that the ledger has committed is final. Raft keeps it while a quorum runs, and
`member/rules.py` says why it outlasts the loss of the quorum. See docs/explanation/ledger.md.
"""
