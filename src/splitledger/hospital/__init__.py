"""The hospital. Start with `node.py`, which submits steps and applies those that the log saves.

* One step: `attempt.py` takes it through a trunk server, which `servers.py` chooses.
  `computing.py` is its pass, from the grant to the vote.
  `grants.py` has that server's grant ready, for as many steps as `places.py` allows.
  `lanes.py` opens the connections on which its large payloads travel.
* Steps that keep failing: `refusals.py` says why, and `overruns.py` deals with a short lease.
* All that leaves: `boundary.py` checks its form, `gate.py` decides whether it may leave, with
  `label_consent.py` and `origins.py`, and `egress.py` and `segments.py` record it.
* `limiting.py` holds it to its hours.
* What it knows: `state.py`, which `store.py` keeps on disk and `rebuilding.py` computes again.
  `mirror.py` keeps a second copy, also of `job_records.py`, and says what may be pruned.
* Beside steps: `home.py` fetches news and proposes entries; `snapshots.py`; `scoring.py`.
  `passes.py` makes the passes of `scoring.py` and `settling.py`.
  `showing.py` tells the servers that it is there while it reads its scans.
* For its own people: `history.py` says what happened, which `history_file.py` takes through a loss
  of power. `metrics.py` has its losses and scores, and `gauges.py` tells Prometheus.
* `process.py` gives it real sockets, disks and PyTorch.
"""
