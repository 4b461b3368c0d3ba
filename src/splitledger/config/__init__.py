"""The TOML files that a user writes, as typed structs.

The docstring under each key is for users: `make reference` copies it into docs/reference/.

job.py       what to train; network.py, training.py and scans.py are tables of it
alliance.py  on which machines, from which `provision` makes the node files
node.py      one node's own file; policy.py and scans.py are tables of it
names.py     what a hospital may be called
folder.py    where each thing lies in a run's folder or a kit
files.py     reading any of them, with errors that name the field and the fix
"""
