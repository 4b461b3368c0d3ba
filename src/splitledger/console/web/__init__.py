"""The operator's web console: a page for a browser, and metrics for Prometheus.

It only reads, and knows only what an operator may: the log, and what the servers say. In the
folder of a `run`, `at_hand.py` adds the losses and scores that lie there.

    following.py  says which job is shown, as one follows another under `serve`
    watch.py      takes a *look* every two seconds, by asking the trunk servers
    chronicle.py  remembers what the looks have shown
    overview.py   works out how the run stands now, with health.py for each hospital
    notices.py    says what to do about that
    store.py      keeps both on disk, with every decided step
    server.py     serves the store, as a page (page.py) and as metrics (metrics.py)
"""
