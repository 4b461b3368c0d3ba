"""Weighs the places at which a job's model could be cut, before any run."""

import math

from msgspec.structs import replace

from splitledger.audit.leakage.scans import Recovery, attack_scans
from splitledger.audit.leakage.wiretap import rehearse
from splitledger.config.job import Job
from splitledger.data.opening import findings_of
from splitledger.errors import BadInputError
from splitledger.learning.network.building import as_defined, blamed, fault, network_of
from splitledger.learning.network.candidates import Candidates, candidates
from splitledger.learning.network.definition import Setting


def candidates_of(job: Job, depth: int | None, may_be_cut: bool = False) -> Candidates | None:
    """Returns None for a network of three parts, if it `may_be_cut` already."""
    setting = Setting(len(findings_of(job, job.hospitals[0])), (job.seed,))
    network = as_defined(job.network, setting)
    if network.model is None:
        if may_be_cut:
            return None
        raise fault(
            job.network,
            "it returns a bottom, a trunk and a head, so it is already cut. To choose cuts, return "
            "`SplitNetwork(model=...)`. To weigh the formats of this cut, add `--link-mbit-s`.",
        )
    shape = tuple(network.input_shape)
    outputs = math.prod(network.task.logit_shape(setting.findings, shape))
    with blamed(
        job.network, "the model cannot take `input_shape`", "Change `input_shape` or the model."
    ):
        return candidates(job, network.model, shape, outputs, depth)


def to_attack(found: Candidates, asked: list[str]) -> list[tuple[str, str]]:
    """The cuts whose first layers are asked for, by name or as `all`."""
    possible = {each.cut_after[0]: each.cut_after for each in found.first if not each.problem}
    if unknown := [name for name in asked if name not in (*possible, "all")]:
        raise BadInputError(
            f"`--attack` cannot be {unknown[0]!r}. Use `all`, or one of: {', '.join(possible)}. A "
            "greater `--depth` lists more layers."
        )
    return [pair for name, pair in possible.items() if name in asked or "all" in asked]


def attack(job: Job, cut_after: tuple[str, str], steps: int) -> dict[str, Recovery]:
    """Trains on the smallest site's studies with these cuts, and attacks what would be sent."""
    cut = replace(job, network=replace(job.network, cut_after=cut_after))
    if len(network_of(cut).input_shape) != 3:
        raise BadInputError(
            "Only 2D images can be attacked. Leave `--attack` out, and assume that a trunk server "
            "can reconstruct volumes and clips: see docs/how-to/tasks.md."
        )
    return attack_scans(rehearse(cut, None, steps)).recoveries
