"""Checks a run after the fact, and trains the baselines that it is measured against.

The commands:

    log.py        `log`: the run's log, from which every check starts
    verify/       `verify`: do all records tell one story, which keeps the promises?
    replay/       `replay`: are the weights those that the log leads to?
    egress.py     `egress`: what has left a hospital?
    leakage/      `leakage`: what could a curious trunk server find out?
    baseline.py   `baseline`: the same network, trained in one process

What they share:

    sources/         a folder with everything in it, or one party's kit and the live servers
    installation.py  which trunk servers there are now, by the queue's signed notices
    findings.py      problems, what could not be checked, and notes
    disks.py         the nodes' records, read without changing them
    snapshots.py     a snapshot, loaded only if the log vouches for it
    models.py        bottom, trunk and head, joined in one process
"""
