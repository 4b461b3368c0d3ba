"""Predicts all that a hospital sends in a job without faults, and how long a link takes for it.

Beside its steps, a hospital sends batches forward to measure the trunk's statistics and to settle
its model, and its held-out studies to score it. Two servers compute each of those passes. For a
small hospital, they are most of its bytes.
journal/counting-bytes.md compares the predictions with real runs.
"""

import math
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.config.scans import HELD_OUT_SHARE
from splitledger.data import synthetic
from splitledger.data.opening import open_studies
from splitledger.learning.network.bases import made_up_pictures
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.settling import most_batches, statistics_batches
from splitledger.learning.wire import Wire, has_zeros_sent
from splitledger.protocol.accounts import MEASURED_BATCHES

Counts = dict[str, tuple[int, int]]  # of each hospital's training and held-out studies

_STEP_CONTROL_BYTES, _PASS_CONTROL_BYTES = 250, 20
_TRIAL_STUDIES = 2


class StudyBytes(NamedTuple):
    """What one study sends."""

    whole: int  # its activations, with any zeros
    usual: int  # in a full training batch, from which a sparse format leaves them out
    features: int  # the gradient of the trunk's features


class Forward(NamedTuple):
    """Counts the passes of one hospital that go only forward."""

    measuring: int
    settling: int
    scoring: int


class Sending:
    def __init__(self, job: Job, counts: Counts | None = None) -> None:
        self._network, self._counts = network_of(job), counts or {}
        self.job = job.counting({name: each for name, (each, _) in self._counts.items()})
        self.has_statistics = self._network.has_own_statistics  # of the trunk, to be measured
        self._copies = min(2, job.trunk_servers)  # of each pass that goes only forward
        self._in_file = open_studies(job, job.hospitals[0]).held_out_count if job.data.npz else 0

    def forward(self, hospital: str) -> Forward:
        job, network = self.job, self._network
        # Without a snapshot at an epoch's end, a hospital scores its own weights there.
        own_ends = 0 if job.training.keeps_best else job.epochs - 1
        scores = job.epochs
        snapshots = scores - own_ends + sum(each.action == "snapshot" for each in job.event)
        last = min(MEASURED_BATCHES, job.batches_of(hospital))
        measured = min(last, statistics_batches(job)) if self.has_statistics else 0
        settled = (min(last, most_batches(network, job, fits)) for fits in (True, False))
        return Forward(
            self._copies * (snapshots + own_ends) * measured,
            self._copies * (snapshots * next(settled) + own_ends * next(settled)),
            self._copies * scores * math.ceil(self._held_out(hospital) / job.batch_size),
        )

    def by_purpose(self, hospital: str, study: StudyBytes) -> dict[str, int]:
        """The keys are those of `hospital/traffic.py`."""
        job, forward = self.job, self.forward(hospital)
        studies, batches = job.studies_of(hospital), job.batches_of(hospital)

        def last_bytes(count: int) -> int:
            """Of an epoch's last batches, of which the very last may be short."""
            short = job.batch_studies(hospital, batches - 1)
            each = [(short, min(count, 1)), (job.batch_size, max(0, count - 1))]
            keeps = (has_zeros_sent(job, hospital, size) for size, _ in each)
            return sum(
                n * size * (study.whole if is_whole else study.usual)
                for (size, n), is_whole in zip(each, keeps, strict=True)
            )

        last = min(MEASURED_BATCHES, batches)
        passes = sum(forward)
        return {
            "training": job.epochs * (last_bytes(batches) + studies * study.features),
            "settling": (forward.measuring + forward.settling) * last_bytes(last) // last,
            "scoring": self._copies * job.epochs * self._held_out(hospital) * study.whole,
            "control": job.steps_of(hospital) * _STEP_CONTROL_BYTES + passes * _PASS_CONTROL_BYTES,
        }

    def most(self, study: StudyBytes) -> tuple[str, dict[str, int]]:
        """Returns the hospital that sends the most, and what it sends."""
        sent = {name: self.by_purpose(name, study) for name in self.job.hospitals}
        return max(sent.items(), key=lambda each: sum(each[1].values()))

    def _held_out(self, hospital: str) -> int:
        """Unless a hospital's own studies were counted, it is taken to hold out the job's share."""
        job, scans = self.job, self.job.scans
        if hospital in self._counts:
            return self._counts[hospital][1]
        if not job.data.findings:
            return self._in_file or synthetic.held_out_count(job)
        share, test = (scans.held_out_share, scans.test_share) if scans else (HELD_OUT_SHARE, 0)
        return math.ceil(job.studies_of(hospital) * share / (1 - share - (test or 0)))


def study_bytes(network: BuiltNetwork, wire: Wire | None = None) -> StudyBytes:
    """How many zeros a sparse format leaves out is tried on made-up pictures."""
    wire, bottom = wire or network.wire, network.bottom
    usual = wire.study_bytes
    if wire.cut.bitmap_bits:
        scans = network.images(made_up_pictures(_TRIAL_STUDIES, network.input_shape, 0).numpy())
        usual = len(wire.pack(bottom.train(bottom.initial, scans).output)) // _TRIAL_STUDIES
    return StudyBytes(wire.study_bytes, usual, network.cut.feature_bytes)


def link_s(sent: dict[str, int], mbit_s: float) -> float:
    """Returns the time of those bytes alone. No more comes back, and it does so meanwhile."""
    return sum(sent.values()) * 8e-6 / mbit_s
