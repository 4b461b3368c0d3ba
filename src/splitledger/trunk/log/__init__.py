"""One trunk server's copy of the log, and its connection to the ledger.

window.py     finds it among the other logs in the ledger
reader.py     reads it from the ledger, and proposes entries
beginning.py  proposes the job's terms, once a second server has the same
archive.py    feeds it to `protocol/state.py`, which decides, and keeps it on disk
feeds.py      tells a hospital what was decided
"""
