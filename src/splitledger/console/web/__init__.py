"""The operator's web console. It only reads, and knows only the log and what the servers say.

watch.py      asks the trunk servers, every two seconds
chronicle.py  remembers what has happened so far
overview.py   works out how the run stands now, and notices.py what to do about it
store.py      keeps both on disk, with every decided step
server.py     serves the store to a browser (page.py) and to Prometheus (metrics.py)
"""
