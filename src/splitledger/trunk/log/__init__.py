"""The log, at one server.

reader.py   reads it from the ledger, and proposes entries
archive.py  feeds it to `protocol/state.py`, which decides, and keeps it on disk
feeds.py    tells a hospital what was decided
"""
