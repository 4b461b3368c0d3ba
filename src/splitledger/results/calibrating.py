"""Calibrates an exported model for a site that knows its prevalences, but has no labelled scans.

Each finding gets the one offset for its logit with which the mean of its probabilities, over some
of the site's own scans, is its prevalence. Labels would give the same offset, since the loss is
least just where that mean is right. The scans are needed because a scanner shifts the logits too.
"""

import io
import json
import math
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, fx

from splitledger.errors import BadInputError
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.task import Task
from splitledger.results.about import ABOUT, text_in
from splitledger.results.exported import ExportedModel, task_nodes
from splitledger.results.predict import NewScans, predict

_FEWEST_EXPECTED = 10  # scans with a finding, and without it. Fewer leave its offset to chance.
_WIDEST_OFFSET, _HALVINGS = 1024.0, 40
_MOST_SWEEPS, _CLOSE_ENOUGH = 200, 1e-6


def prevalences_in(given: Sequence[str], model: ExportedModel) -> dict[int, float]:
    """Returns what the options `--prevalence` say, by each finding's place among the outputs."""
    task, findings = model.network.task, model.findings
    if not isinstance(task, Findings | Classes):
        raise BadInputError(
            f"{model.path} gives {task.prediction}. Only a model of findings or of classes can be "
            "calibrated from prevalences."
        )
    named = model.probabilities_in(given, "--prevalence")
    if not all(0 < each < 1 for each in named.values()):
        raise BadInputError("`--prevalence` must be between 0 and 1. For 30%, give 0.3.")
    if untrained := [name for name in named if name in model.untrained.findings]:
        raise BadInputError(
            f"No label has trained {untrained[0]} in {model.path}. Leave it out of `--prevalence`."
        )
    if isinstance(task, Classes):
        trained = [name for name in findings if name not in model.untrained.findings]
        if len(named) < len(trained) or abs((whole := sum(named.values())) - 1) > 0.02:
            raise BadInputError(
                f"Give `--prevalence` for each of the classes {', '.join(trained)}. They must add "
                "up to 1."
            )
        named = {name: each / whole for name, each in named.items()}
    return {findings.index(name): each for name, each in named.items()}


async def logits_of(model: ExportedModel, scans: NewScans, in_parallel: bool) -> Tensor:
    """Scores every scan. None is left out, as the rest might then have other prevalences."""
    rows = []
    async for name, found in predict(model, scans, in_parallel, as_logits=True):
        if isinstance(found, str):
            raise BadInputError(f"{name}: {found}")
        rows.append(torch.tensor(found))
    if len(rows) < 2 * _FEWEST_EXPECTED:
        raise BadInputError(
            f"Calibrating needs at least {2 * _FEWEST_EXPECTED} scans, and SCANS has {len(rows)}. "
            "Give a few hundred of the site's usual scans."
        )
    return torch.stack(rows)


def doubt(model: ExportedModel, scans: int, prevalences: Mapping[int, float]) -> str | None:
    """Returns a warning if so few scans leave a finding's offset to chance."""
    rarity, place = min((min(each, 1 - each), place) for place, each in prevalences.items())
    if rarity * scans >= _FEWEST_EXPECTED:
        return None
    return (
        f"{scans:,} scans are too few to calibrate {model.findings[place]} reliably. Give at "
        f"least {math.ceil(_FEWEST_EXPECTED / rarity):,}."
    )


def offsets_for(task: Task, logits: Tensor, prevalences: Mapping[int, float]) -> Tensor:
    """Returns an offset for each output, which is zero if the output has no prevalence."""
    logits, offsets = logits.double(), torch.zeros(logits.shape[1], dtype=torch.float64)

    def excess(place: int) -> float:
        return float(task.predict(logits + offsets)[:, place].mean()) - prevalences[place]

    for _ in range(_MOST_SWEEPS):  # one is enough, unless classes take from each other
        for place in prevalences:
            offsets[place] = 0
            for halvings in range(1, _HALVINGS):
                offsets[place] += (-1 if excess(place) > 0 else 1) * _WIDEST_OFFSET / 2**halvings
        if all(abs(excess(place)) < _CLOSE_ENOUGH for place in prevalences):
            break
    return offsets.float()


def calibrated(model: ExportedModel, offsets: Tensor, prevalences: Mapping[int, float]) -> bytes:
    """Returns a file like the model's own, whose program adds the offsets to the logits."""
    about = json.loads(text_in(model.path))
    named = {model.findings[place]: each for place, each in prevalences.items()}
    about["calibrated_to"] = about.get("calibrated_to", {}) | named
    program, file = torch.export.load(model.path), io.BytesIO()
    _add_to_logits(program.graph, offsets.tolist())
    torch.export.save(program, file, extra_files={ABOUT: json.dumps(about)})
    return file.getvalue()


def _add_to_logits(graph: fx.Graph, offsets: list[float]) -> None:
    """Changes the graph itself, as PyTorch cannot export every loaded program again."""
    aten, of_the_task = torch.ops.aten, task_nodes(graph)
    logits = of_the_task[0].args[0]
    assert isinstance(logits, fx.Node)

    def call(operation: Any, *arguments: Any) -> fx.Node:
        with graph.inserting_before(of_the_task[0]), logits.meta["val"].fake_mode:
            node = graph.call_function(operation, arguments)
            # A saved program gives the shape of every value.
            node.meta["val"] = operation(*fx.node.map_arg(arguments, lambda each: each.meta["val"]))
        return node

    row = call(aten.cat.default, [call(aten.full.default, [1], each) for each in offsets])
    moved = call(aten.add.Tensor, logits, row)
    for node in of_the_task:
        node.replace_input_with(logits, moved)
