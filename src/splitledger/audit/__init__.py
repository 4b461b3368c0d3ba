"""Checks a run after the fact, and trains the baselines that it is measured against.

log.py        `splitledger log`: the log of a run's folder, which every check starts from
disks.py      the nodes' other records, read without changing them
snapshots.py  loads a snapshot, if the log vouches for it
verify/       `splitledger verify`: do all records tell one story that keeps the promises?
replay/       `splitledger replay`: are the weights those that the log leads to?
kits/         both checks on separate machines, where each party has only its own kit
baseline.py   `splitledger baseline`: the same training in one process
leakage/      `splitledger leakage`: what a curious trunk server could find out
"""
