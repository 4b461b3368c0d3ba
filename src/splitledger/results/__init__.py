"""Uses a snapshot: `predict.py` scores new scans, and `export.py` joins its parts into one model.

Both start from a `TrainedModel` (`model.py`), which reaches the trunk in one of the two ways of
`trunks.py`. `places.py` tells from the folder that a user names whose model it is, and which way.
`mending.py` measures the norm layers that a snapshot has missed, and applies `as_written.py`, which
scores a stored job's model as its own `eval` does.
`rechecking.py` mends the offsets that release 0.3.0 gave a model with a summed loss.
`true_labels.py` tells which findings only noise has trained.
`as_predicted.py` compares an export with `predict`.
An export says what it is (`about.py`), may be ONNX (`as_onnx.py`), and is used by `exported.py`.
`evaluation/` measures a model on a labelled folder, or on its hospital's held-out studies.
`baselines.py` keeps what a run is measured against, and `comparison/` measures the difference.
`held_out.py` lists those studies, and `records.py` makes sure that no record of them is lost.
`fit.py` makes a bottom and a head for a hospital that has only the trunk.
"""
