"""Upgrades without a common hour. `protocol/switching.py` has the rules.

programs.py   the releases that a site has installed, and how any command gets to the right one
rehearsal.py  what a later release does to show that it could take a node over
machine.py    how a running node has those rehearse, and becomes one of them
switcher.py   when it does so
ordering.py   `splitledger upgrade` at an operator
"""
