"""Every setting that was in force, so that a paper's methods can be written from the report.

The tables are those of the job file, with a value in place of each default. The learning rates are
peaks, and come from the code that updates the weights, as if its schedule stood at 1.
"""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from torch import Tensor, nn

from splitledger.config.job import Job
from splitledger.config.scans import PATHS
from splitledger.data.synthetic import held_out_count
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.parts import Part
from splitledger.learning.network.projections import is_projection
from splitledger.learning.optimisers import Rule
from splitledger.learning.update_rules import HospitalRules, RoundRules
from splitledger.protocol.models import RoundFacts

# These only record the folder's past, or stand elsewhere in the report.
_LEFT_OUT = "written_in", "folder_format", "chosen", "counted", "admitted", "added_servers", "event"
_PATHS = ("network", "path"), ("data", "npz"), ("start", "run"), *(("scans", key) for key in PATHS)
_OWN = "the network's own"


def in_force(job: Job) -> dict[str, Any]:
    network, given = network_of(job), msgspec.to_builtins(job)
    settings = {key: value for key, value in given.items() if key not in _LEFT_OUT}
    for table, key in _PATHS:  # so that the report can be published, and its folder moved
        if path := (settings[table] or {}).get(key):
            settings[table][key] = Path(path).name
    if job.scans and job.scans.dicomweb:
        settings["scans"]["dicomweb"] = "the hospital's PACS"
    settings["studies"] = {name: job.studies_of(name) for name in job.hospitals}
    settings["in_flight"] = {name: job.in_flight_of(name) for name in job.hospitals}
    settings["timing"] = msgspec.to_builtins(job.timing_of_nodes)
    settings["privacy"]["common_start"] = job.has_common_bottom
    settings["data"]["held_out"] = None if job.data.is_real else held_out_count(job)
    settings["network"] |= {
        "cut": network.cut_format,
        "outputs": network.ending.in_training.kind,
        "task": type(network.task).__name__,
        "augments": network.augment is not None,
    }
    settings["training"] = {
        "round_steps": job.round_steps,
        "staleness_steps": job.staleness_steps,
        "look_ahead": job.training.look_ahead,
        "schedule": _OWN if network.schedule else job.training.schedule,
        "keep_best": job.training.keeps_best,
        "patience": job.training.patience,
        "check_every_pass": job.training.check_every_pass,
        **_parts(job, network),
    }
    return settings


def _parts(job: Job, network: BuiltNetwork) -> dict[str, Any]:
    """What each hospital trains for itself is given by hospital, as its size sets its rates."""
    at_hospitals = HospitalRules(job, network, network.bottom, _at_its_peak)
    own = {name: at_hospitals.at(job.steps_of(name), 0, 0) for name in job.hospitals}
    full_round = RoundFacts(1, job.round_steps, job.round_steps, 0, 0)
    shared = RoundRules(job, network, _at_its_peak).at(full_round, is_fixed=False)
    parts: dict[str, Any] = {}
    for part in network.bottom, network.in_rounds[0], network.trained_head:
        if part.name in shared:
            parts[part.name] = _of_a_part(network, part, shared)
        else:
            parts[part.name] = {name: _of_a_part(network, part, own[name]) for name in own}
    return parts


def _of_a_part(network: BuiltNetwork, part: Part, rules: dict[str, Rule]) -> dict[str, Any]:
    if (rule := rules[part.name]).is_frozen or not part.trained:
        return {"optimiser": None}
    if part.name in network.optimisers:
        return _of_an_own_optimiser(network, part)
    others = (name for name in part.trained if rules.get(name, rule) != rule)
    return {
        "optimiser": rule.optimiser,
        **_numbers(rule),
        "other_weights": {name: _numbers(rules[name]) for name in others},
    }


def _numbers(rule: Rule) -> dict[str, float]:
    return {key: getattr(rule, key) for key in ("learning_rate", "momentum", "weight_decay")}


def _of_an_own_optimiser(network: BuiltNetwork, part: Part) -> dict[str, Any]:
    if not (names := [name for name in part.trained if not is_projection(name)]):
        return {"optimiser": None}
    weights = [nn.Parameter(part.initial[name].clone()) for name in names]
    for name, weight in zip(names, weights, strict=True):
        vars(weight).update(part.attributes[name])
    optimiser = network.optimisers[part.name](weights)
    groups = [{k: v for k, v in each.items() if k != "params"} for each in optimiser.param_groups]
    plain = msgspec.json.decode(msgspec.json.encode(groups, enc_hook=_as_json))
    return {"optimiser": type(optimiser).__name__, "param_groups": plain}


def _as_json(value: object) -> object:
    """Of NumPy's and torch's numbers. Anything else that an optimiser keeps is only named."""
    if isinstance(value, np.generic | Tensor) and not value.ndim:
        return value.item()
    return type(value).__name__


def _at_its_peak(done: float) -> float:
    return 1.0
