"""Gathers the rules of one update: each part's under its name, and those of weights that differ."""

from splitledger.config.job import Job
from splitledger.config.versions import SECOND
from splitledger.learning import hyperparameters
from splitledger.learning.fine_tuning import FineTuning, last_layer_rules
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.definition import Schedule
from splitledger.learning.network.parts import Part
from splitledger.learning.optimisers import Rule
from splitledger.protocol.models import RoundFacts


class HospitalRules:
    """For a bottom and a head."""

    def __init__(
        self, job: Job, network: BuiltNetwork, bottom: Part, schedule: Schedule | None
    ) -> None:
        self._job, self._network, self._schedule = job, network, schedule
        self._fine_tuning = FineTuning(job, network, bottom)

    def at(self, updates: int, done: float, progress: float) -> dict[str, Rule]:
        job, network = self._job, self._network
        rules = hyperparameters.hospital_rules(job, updates, done, progress, self._schedule)
        of_offsets = hyperparameters.offset_rule(job, rules["head"], updates)
        rules |= self._fine_tuning.rules(rules["bottom"])
        rules |= last_layer_rules(job, network, rules["head"])
        return rules | dict.fromkeys(network.offsets, of_offsets)


class RoundRules:
    """For the trunk, and for the head of one model."""

    def __init__(self, job: Job, network: BuiltNetwork, schedule: Schedule | None) -> None:
        self._job, self._network, self._schedule = job, network, schedule
        # Release 0.3.0 gave the trunk's rule to the pretrained weights of the one model's head too.
        is_new = job.versions.arithmetic > SECOND.arithmetic
        tuned = network.in_rounds[0] if is_new else network.trunk
        self._fine_tuning = FineTuning(job, network, tuned)

    def at(self, facts: RoundFacts, is_fixed: bool) -> dict[str, Rule]:
        job, network = self._job, self._network
        rule = hyperparameters.trunk_rule(job, facts, self._schedule, is_fixed)
        rules = self._fine_tuning.rules(rule)
        if job.network.one_model:
            rules["head"] = hyperparameters.joined_head_rule(job, facts, rule)
            rounds = job.total_steps / job.round_steps
            of_offsets = hyperparameters.offset_rule(job, rules["head"], rounds)
            rules |= dict.fromkeys(network.offsets, of_offsets)
            rules |= last_layer_rules(job, network, rules["head"])
        return rules
