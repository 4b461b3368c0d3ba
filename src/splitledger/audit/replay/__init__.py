"""Trains the whole run again, from the seed, the hospitals' secrets and the log.

It trusts nothing that the run computed, and compares all of that with its own results.

    tasks.py     turns the log into small pure tasks, each of which makes some named values
    workers.py   runs those on all cores
    fetching.py  does those that need a disk or a trunk server
    claims.py    lists the digest that the log or a disk claims for each value
    progress.py  keeps how far a kit has come, as pruning may delete the steps before that
    command.py   joins them, and names the claims that are false, earliest first
"""
