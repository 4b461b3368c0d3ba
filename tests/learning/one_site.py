"""A hospital and the trunk in one process, with studies that a test has made up."""

import numpy as np

from splitledger.audit import models
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.trunk import Trunk
from splitledger.results.model import OwnModel

FINDINGS = ("a", "b", "c")


def job_of(build, options=None, network=None, **keys):
    name = f"{build.__module__}:{build.__name__}"
    choice = NetworkChoice(
        build=name, options=options or {}, **{"cut": "float32"} | (network or {})
    )
    return Job(**{"studies": (128,), "data": Data(findings=FINDINGS)} | keys, network=choice)


class OneSite:
    """Its held-out studies are its training studies."""

    def __init__(self, job, scans, labels):
        self.job, self.scans, self.labels = job, np.float32(scans), np.float32(labels)
        studies = Studies(job.data.findings, self._read, self._read, len(scans))
        self.site, self.trunk = BottomAndHead(job, "hospital-0", b"secret", studies), Trunk(job)
        self.state, self.trunk_part = self.site.initial_state(), self.trunk.initial_state()
        self.served = self.trunk.served(self.trunk_part)

    def _read(self, rows):
        return Batch(self.scans[rows], self.labels[rows])

    def step(self, batch=0):
        """Returns the hospital's gradient and the trunk's."""
        return models.train_step(self.site, self.state, batch, self.trunk, self.served)

    def settled(self):
        return models.as_in_a_snapshot(self.site, self.state, self.trunk, self.served)[0]

    def predictions(self, state):
        results = models.held_out_results(self.site, state, self.trunk, self.served)
        return self.site.held_out(results).predictions

    def model(self, state):
        job = self.job
        return OwnModel(job, b"secret", job.data.findings, network_of(job), state, {})
