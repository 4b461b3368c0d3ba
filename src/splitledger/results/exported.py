"""An exported model, which `predict` and `evaluate` use on one machine and without its run."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from splitledger.config.names import plain
from splitledger.data import cells
from splitledger.errors import BadInputError, is_passing
from splitledger.learning.network.joined import TASK
from splitledger.learning.packing import Packing
from splitledger.learning.studies import Floats, Shape
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tasks.segmentation import Segmentation
from splitledger.learning.tasks.task import Task
from splitledger.learning.untrained import Untrained
from splitledger.results.about import PROGRAM, about_of

EXTERNAL = "external"  # the hospital's name, for the function that makes a `Dataset`
NOT_FINITE = (
    "the model gives NaN or infinity for this scan. Check that it is not blank, and is scaled as "
    "in training. If every scan fails, use the model of an earlier snapshot."
)
_TASKS: dict[str, type[Task]] = {
    "Classes": Classes,
    "Findings": Findings,
    "Regression": Regression,
    "Segmentation": Segmentation,
}
_ONLY_FOR_TRAINING = {"loss", "using", "protection", "answers", "loss_of_answers"}


class _Ends(NamedTuple):
    task: Task
    input_shape: Shape
    logit_shape: Shape
    packing: Packing


def task_in_words(task: Task) -> dict[str, Any]:
    """Returns the keys of `about.json` from which a task can be made again, without users' code.

    A subclass counts as its built-in task if it changes only how the model is trained.
    """
    for kind in type(task).__mro__:
        if kind in _TASKS.values():
            options = task.ranges if isinstance(task, Regression) else {}
            return {"task": kind.__name__, "task_options": options}
        if {name for name in vars(kind) if not name.startswith("_")} - _ONLY_FOR_TRAINING:
            break
    return {"task": None, "task_options": {}}


class ExportedModel:
    batch_size = 8

    def __init__(self, path: Path) -> None:
        if path.suffix != PROGRAM:
            raise BadInputError(
                f"{path} is neither a folder nor a {PROGRAM} file. Name a kit, a run's folder, or "
                f"a model that `splitledger export --out NAME{PROGRAM}` wrote."
            )
        about = about_of(path)
        if about.task not in _TASKS:
            raise BadInputError(
                f"{path} was trained with a task of its own, whose code is not in the file. Score "
                "it in Python with `splitledger.read_scans`: see docs/how-to/results.md."
            )
        task = _TASKS[about.task](**about.task_options)
        self.path, self.findings, self.reading = path, about.findings, about.reading
        logit_shape = task.logit_shape(len(about.findings), about.input_shape)
        self.network = _Ends(task, about.input_shape, logit_shape, about.packing)
        self.untrained = Untrained(b"", self.network, about.findings, about.untrained)
        self.untrained.takes_grey = about.takes_grey
        try:
            self.without_task = _without_task(torch.export.load(path).module())
        except Exception as error:  # PyTorch has no error of its own for this
            if is_passing(error):
                raise
            raise BadInputError(
                f"PyTorch {torch.__version__} cannot load {path}. Copy the file again, or export "
                "the model again with this PyTorch."
            ) from None

    def probabilities_in(self, given: Sequence[str], option: str) -> dict[str, float]:
        """Reads options such as `0.3`, which is for every finding, and `effusion=0.2`."""
        found: dict[str, float] = {}
        for words in sorted(given, key=lambda words: "=" in words):
            name, _, number = words.rpartition("=")
            findings = [each for each in self.findings if not name or plain(each) == plain(name)]
            if not findings or (value := cells.number(number)) is None or not 0 <= value <= 1:
                raise BadInputError(
                    f"`{option}` cannot be {words!r}. Give a probability from 0 to 1, or one of "
                    f"the model's findings with its own, as in `{self.findings[0]}=0.3`."
                )
            found |= dict.fromkeys(findings, value)
        return found

    def score(self, scans: Floats, as_logits: bool = False) -> Floats:
        """Returns a row for each scan. The caller must leave out all but the `finite_rows`."""
        with torch.no_grad():
            logits = self.without_task(torch.tensor(scans).contiguous())
        predictions = self.network.task.predict(logits.double())
        found: Floats = (logits if as_logits else predictions).numpy()
        return found


def finite_rows(scores: Floats) -> list[bool]:
    return [bool(np.isfinite(row).all()) for row in scores]


def task_nodes(graph: torch.fx.Graph) -> list[torch.fx.Node]:
    """Returns the operations that turn the logits into predictions. The first takes the logits."""

    def is_of_the_task(node: torch.fx.Node) -> bool:
        layers = [name for name, _ in node.meta.get("nn_module_stack", {}).values()]
        return node.op == "call_function" and TASK in layers

    return list(filter(is_of_the_task, graph.nodes))


def _without_task(model: torch.fx.GraphModule) -> torch.fx.GraphModule:
    """Makes a loaded model end with its logits, with no NaN for an untrained finding.

    Its last layer computes in float32, where all logits above 17 give a probability of exactly 1.
    Such ties would change the AUROC, and defeat a threshold that `evaluate` found in the run.
    """
    logits = task_nodes(model.graph)[0].args[0]
    model.graph.output_node().args = ((logits,),)
    model.recompile()
    return model
