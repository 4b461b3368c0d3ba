"""The Python functions that use a trained model."""

import contextlib
import json
import os
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

from splitledger.cli.calls.job_keys import scans_file
from splitledger.cli.calls.process import Call
from splitledger.errors import BadInputError

File = str | os.PathLike[str]
Figures = dict[str, Any]


def evaluate(
    folder: File,
    scans: File | Mapping[str, Any] | None = None,
    *,
    hospital: str | None = None,
    snapshot: int | None = None,
    split: Literal["train", "val", "test", "all"] | None = None,
    specificities: Sequence[float] = (),
    out: File | None = None,
    labels: File | None = None,
    record: File | None = None,
    by: str | Sequence[str] = (),
    thresholds: float | Mapping[str, float] | None = None,
) -> Figures:
    """Measures a model with 95% intervals, as `splitledger evaluate` does.

    For a folder, the call also writes an HTML report and a CSV file for each hospital into
    `folder/evaluation/`.

    Args:
        folder: The folder of a run or of a baseline, a hospital's kit, or an exported `.pt2` file.
        scans: Only for an exported model: a labelled folder, a `Dataset`'s `"module:function"`, or
            a dictionary with the keys of `[scans]`.
        hospital: The hospital to evaluate. By default, all hospitals of the run are evaluated.
        snapshot: The number of the snapshot to evaluate. The default is the best epoch if the job
            keeps its best epoch, and otherwise the last snapshot.
        split: The studies to score. A folder has `"val"`, which is its default, and `"test"`. An
            exported model needs this argument if the table marks several splits.
        specificities: The specificities at which to report sensitivity, by default 0.9 and 0.95.
        out: A folder for the files, in which no other results are replaced.
        labels: For an exported model: the table of labels, if it is not `labels.csv` in `scans`.
        record: For an exported model: its run's folder or kit, which says what has trained it.
        by: For an exported model: columns whose subgroups to report, such as `"age:40,65"`.
        thresholds: For an exported model: a probability for all findings, or one for each.

    Returns:
        The metrics as `result[hospital][finding]`, or for an exported model as `result[finding]`.
    """
    limits: list[object] = [thresholds]
    if isinstance(thresholds, Mapping):
        limits = [f"{finding}={each}" for finding, each in thresholds.items()]
    options = {"hospital": hospital, "snapshot": snapshot, "split": split, "out": out}
    options |= {"labels": labels, "record": record}
    with contextlib.ExitStack() as stack:
        place = stack.enter_context(scans_file(scans)) if isinstance(scans, Mapping) else scans
        several = {"specificities": [*specificities], "by": _listed(by), "thresholds": limits}
        call = Call("evaluate", [folder, place], **options, **several)
        call.instead["a TOML file whose `[scans]`"] = "a dictionary that"
        if isinstance(scans, Mapping):
            call.instead[str(place)] = "this call"
        figures: Figures = call.result()
    return figures


def compare(
    a: File,
    b: File,
    *,
    split: Literal["val", "test"] = "val",
    hospital: str | None = None,
    out: File | None = None,
    share: File | None = None,
) -> Figures:
    """Measures model `a` minus model `b` on the same patients, as `splitledger compare` does.

    Args:
        a: The folder of a run or of a baseline, or a hospital's kit.
        b: Another such folder, which holds out the same studies.
        split: The validation studies, or the test studies.
        hospital: The hospital to compare. By default, all that both folders have are compared.
        out: A folder for `comparison.csv`, `forest.pdf` and `forest.png`.
        share: A file for one hospital's rounded figures, for `combine`. Its policy must allow that.

    Returns:
        `result[hospital][finding]`, with the two models' metric as `a` and `b`, their `difference`,
        and its 95% interval from `low` to `high`. Several hospitals also give `"mean of sites"` and
        `"all patients"`, and several findings also give `"mean of findings"`.
    """
    options = {"split": split, "hospital": hospital, "out": out, "share": share}
    figures: Figures = Call("compare", [a, b], together=True, **options).result()
    return figures


def combine(files: Iterable[File], *, out: File | None = None) -> Figures:
    """Joins the comparisons that hospitals have shared, as `splitledger combine` does.

    Args:
        files: The files that `compare` has written for `share`, one of each hospital.
        out: As for `compare`.

    Returns:
        As for `compare`, but without `"all patients"`.
    """
    if not (given := _listed(files)):
        raise BadInputError("`files` is empty. Give it each hospital's file.")
    figures: Figures = Call("combine", given, together=True, out=out).result()
    return figures


def predict(
    model: File,
    scans: File | Iterable[File],
    *,
    hospital: str | None = None,
    snapshot: int | None = None,
    out: File | None = None,
    masks: File | None = None,
) -> list[dict[str, Any]]:
    """Scores new scans, as `splitledger predict` does.

    Args:
        model: The folder of a run, a hospital's kit, or an exported `.pt2` file.
        scans: Files or folders, a CSV table with a column `file`, or a `Dataset`'s
            `"module:function"`.
        hospital: In a run's folder, the hospital whose model to use.
        snapshot: As for `evaluate`.
        out: A CSV file to write the predictions to.
        masks: A folder to write a segmentation's masks to.

    Returns:
        A dictionary for each scan, with its `file` and each finding's prediction, in a list that
        `pandas.DataFrame` accepts. A finding that no label has trained is None. A scan that cannot
        be read has its `problem` in place of any prediction.
    """
    if not (given := _listed(scans)):
        raise BadInputError("`scans` is empty. Give it files or folders.")
    options = {"hospital": hospital, "snapshot": snapshot, "out": out, "masks": masks}
    with tempfile.NamedTemporaryFile("w") as file:  # a command line cannot hold a large cohort
        print(json.dumps(given[1:]), file=file, flush=True)
        call = Call("predict", [model, given[0]], more_scans=file.name, **options)
        rows: list[dict[str, Any]] = call.result(may_be_partial=True)
    return rows


def export(
    folder: File,
    out: File,
    *,
    hospital: str | None = None,
    snapshot: int | None = None,
    trunk: File | None = None,
    logits: bool = False,
    reveal_unlabelled: bool = False,
) -> Path:
    """Writes the trained model to a file, as `splitledger export` does.

    Args:
        folder: The folder of a run or of a baseline, a hospital's kit, or an operator's folder.
        out: The file to write, whose name ends in `.pt2`, `.onnx` or `.safetensors`.
        hospital: The hospital whose model to write. A job with one model needs none.
        snapshot: As for `evaluate`.
        trunk: In a hospital's kit, the trunk's weights that an operator has exported.
        logits: Ends the model with its logits.
        reveal_unlabelled: Under label protection, lets the file show that a finding had no label.

    Returns:
        The path of the file, which `predict`, `evaluate` and `read_scans` accept.
    """
    options = {"hospital": hospital, "snapshot": snapshot, "trunk": trunk, "out": out}
    flags = {"logits": bool(logits), "reveal_unlabelled": bool(reveal_unlabelled)}
    Call("export", [folder], **options, **flags).run()
    return Path(out)


def _listed(given: File | Iterable[File]) -> list[str]:
    names = [given] if isinstance(given, str | os.PathLike) else [*given]
    if wrong := [each for each in names if not isinstance(each, str | os.PathLike)]:
        raise BadInputError(
            f"This call was given a {type(wrong[0]).__name__} where it needs a name or a path. To "
            "score arrays, load an exported model with `torch.export.load`."
        )
    return [os.fspath(each) for each in names]
