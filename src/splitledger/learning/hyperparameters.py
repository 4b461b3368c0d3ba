"""Every tuned number of training: the rule that each part follows at each point of a job.

What `[training]` leaves out is worked out here from the job's size. The measurements behind each
choice are in journal/update-rule.md. Changing a number here changes what a log replays to.
"""

import math

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN
from splitledger.config.training import Optimiser
from splitledger.config.versions import FIRST
from splitledger.learning.network.definition import Schedule
from splitledger.learning.optimisers import Rule
from splitledger.protocol.models import RoundFacts

_BOTTOM_LEARNING_RATES = {"muon": 0.02, "adam": 0.003, "sgd": 0.03}
_TRUNK_LEARNING_RATES = {"muon": 0.015, "adam": 0.001, "sgd": 0.03}
_HEAD_LEARNING_RATES = {"muon": 0.001, "adam": 0.001, "sgd": 0.03}

# The learning rates were tuned on a job of this size.
_USUAL_ROUNDS = 3125
_USUAL_HOSPITAL_STEPS = 2500
_OFFSET_STEPS = 12_000  # in which a head's usual learning rate can move a logit far enough

_LOOK_AHEAD = 0.75  # the last round's change does not go on undiminished
_LATE_SHARE = 0.2  # of the trunk's rate, for the last hospital: see journal/late-hospitals.md


def trunk_rule(job: Job, facts: RoundFacts, own: Schedule | None = None) -> Rule:
    training, rounds = job.training, _rounds(job)
    usual_learning_rate = _TRUNK_LEARNING_RATES[training.optimiser] * math.sqrt(
        min(1, _USUAL_ROUNDS / rounds)
    )
    learning_rate = _chosen(training.trunk_learning_rate, usual_learning_rate)
    done = facts.progress + facts.steps / job.total_steps
    share = _schedule(job, own, facts.progress, warmth=done / 0.02, left=(1 - facts.progress) / 0.8)
    share *= _slowing(job, facts.unfinished)
    learning_rate *= share
    if training.optimiser != "sgd":
        # These take a step of the same length whatever the gradient's norm. So that a round of few
        # or late steps counts for less, its learning rate follows its signal-to-noise ratio.
        learning_rate *= math.sqrt(facts.weight / job.round_steps)
    # Muon's steps make the weights grow, and normalisation then makes each step matter less.
    usual_decay = (
        min(0.5, 5 / (usual_learning_rate * rounds)) if training.optimiser == "muon" else 0
    )
    decay = _chosen(training.weight_decay, usual_decay)
    momentum = _momentum(job, math.sqrt(rounds) / 2)
    return Rule(
        training.optimiser,
        learning_rate,
        momentum,
        share,
        decay,
        _damping(job),
        is_frozen=training.trunk_learning_rate == 0,
        arithmetic=job.versions.arithmetic,
    )


def joined_head_rule(job: Job, facts: RoundFacts, of_trunk: Rule) -> Rule:
    """Returns the rule for the head of a job with one model, which rounds train with the trunk."""
    training = job.training
    import os

    if os.environ.get("X_HEAD") == "muon":
        return of_trunk
    peak = _chosen(
        training.head_learning_rate,
        _HEAD_LEARNING_RATES[training.optimiser] * float(os.environ.get("X_HEAD", 1)),
    )
    is_sgd, share = training.optimiser == "sgd", of_trunk.share
    rate = peak * share * (1 if is_sgd else math.sqrt(facts.weight / job.round_steps))
    return Rule("sgd" if is_sgd else "adam", rate, of_trunk.momentum, share, is_frozen=peak == 0)


def hospital_rules(
    job: Job, updates: int, done: float, progress: float, own: Schedule | None = None
) -> dict[str, Rule]:
    """For a site that has made the share `done` of its `updates`, when the job is at `progress`."""
    training, left = job.training, (1 - done) / 0.6
    # A small site's bottom has as far to go as a large one's, in fewer steps.
    haste = math.sqrt(min(4, _USUAL_HOSPITAL_STEPS / updates))
    bottom_learning_rate = _chosen(
        training.bottom_learning_rate, _BOTTOM_LEARNING_RATES[training.optimiser] * haste
    )
    bottom_share = _schedule(job, own, done, warmth=1, left=left)
    # Heads hold back early in the job: if they drift apart, they pull the trunk different ways.
    head_learning_rate = _chosen(
        training.head_learning_rate, _HEAD_LEARNING_RATES[training.optimiser]
    )
    head_share = _schedule(job, own, done, warmth=progress / 0.4, left=left)
    # Muon is for hidden layers; the last one is left to Adam.
    head_optimiser: Optimiser = "sgd" if training.optimiser == "sgd" else "adam"
    momentum = _momentum(job, math.sqrt(_rounds(job)) / 4)
    return {
        "bottom": Rule(
            training.optimiser,
            bottom_learning_rate * bottom_share,
            momentum,
            bottom_share,
            damping=_damping(job),
            is_frozen=bottom_learning_rate == 0,
            arithmetic=job.versions.arithmetic,
        ),
        "head": Rule(
            head_optimiser,
            head_learning_rate * head_share,
            momentum,
            head_share,
            is_frozen=head_learning_rate == 0,
        ),
    }


def offset_rule(job: Job, of_head: Rule, updates: float) -> Rule:
    """For the bias of a head's logits, which must reach its own site's mean labels in good time.

    Otherwise the trunk learns them for that site, and so shifts the logits of every other site.
    """
    haste = max(1, min(30, _OFFSET_STEPS / updates)) if hastens_offsets(job) else 1
    return of_head._replace(learning_rate=of_head.learning_rate * haste)


def hastens_offsets(job: Job) -> bool:
    is_default = job.training.optimiser != "sgd" and job.training.head_learning_rate is None
    return is_default and job.network.build != STAND_IN


def centring(job: Job) -> float:
    """Not all of the mean, or nothing would keep the logits from drifting.

    The stand-in's is fixed with its weights. Other networks need more: journal/real-networks.md.
    """
    import os

    if "X_CEN" in os.environ:
        return float(os.environ["X_CEN"])
    if job.training.optimiser != "muon":
        return 0.0
    return 0.7 / job.epochs if job.network.build == STAND_IN else 0.9


def rounds_ahead(job: Job, facts: RoundFacts) -> float:
    """Most of the rounds that will pass before a step that reads the new version is applied."""
    return _LOOK_AHEAD * facts.mean_staleness / facts.steps if job.training.look_ahead else 0.0


def _slowing(job: Job, unfinished: float) -> float:
    """Returns the factor for the trunk's rate while that share of the job's hospitals train on.

    The bottom and the head of a hospital that has finished cannot follow the trunk, so the trunk
    slows down. It does not stop, or a late hospital could teach it nothing.
    """
    if job.versions.arithmetic == FIRST.arithmetic:
        return unfinished * unfinished
    return unfinished + _LATE_SHARE * (1 - unfinished)


def _damping(job: Job) -> float:
    """It favours weak directions, in which later epochs would learn single studies by heart."""
    return 0.8 / job.epochs


def _momentum(job: Job, memory: float) -> float:
    """Remembers 5 updates in a short job, which changes fast, and up to 20 in a long one."""
    return _chosen(job.training.momentum, 1 - 1 / max(5, min(20, memory)))


def _schedule(job: Job, own: Schedule | None, done: float, warmth: float, left: float) -> float:
    """The share of its learning rate that a part is given: it rises, holds, and falls to zero."""
    if own:  # rounded, since the last bit of a cosine may depend on the machine
        return round(float(own(done)), 7)
    return 1.0 if job.training.schedule == "constant" else min(1.0, warmth, left)


def _rounds(job: Job) -> float:
    return job.total_steps / job.round_steps


def _chosen(by_user: float | None, by_default: float) -> float:
    return by_default if by_user is None else by_user
