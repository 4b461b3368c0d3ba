"""The whole network in one process, in plain PyTorch: what the processors could do at best.

One such process runs on each core, and they exchange nothing. Words: `parts` computes with
splitledger's own three parts instead, still in one process.
"""

import itertools
from collections.abc import Iterator
from pathlib import Path

from benchmarks.references import History, command_line, parties

# isort: split
import numpy
import torch
from torch import nn

from splitledger.config.job import USUAL_BATCH_SIZE, Job
from splitledger.data.opening import open_studies


def _block(before: int, after: int, *shape: int) -> list[nn.Module]:
    return [nn.Conv2d(before, after, *shape), nn.GroupNorm(4, after), nn.ReLU(inplace=True)]


def losses(job: Job, name: str) -> Iterator[float]:
    studies = open_studies(job, name)
    network = nn.Sequential(
        *[nn.Conv2d(1, 32, 5, 2, 2), nn.ReLU(inplace=True)],
        *[*_block(32, 32, 4, 4), *_block(32, 64, 3, 2, 1), *_block(64, 96, 3, 2, 1)],
        *[nn.Flatten(), nn.Linear(1536, 128), nn.LayerNorm(128, elementwise_affine=False)],
        nn.Linear(128, len(studies.findings)),
    ).to(memory_format=torch.channels_last)
    optimiser = torch.optim.Adam(network.parameters(), 3e-4, fused=True)
    for first in itertools.count(step=USUAL_BATCH_SIZE):
        chosen = numpy.arange(first, first + USUAL_BATCH_SIZE) % job.studies_of(name)
        scans, labels = map(torch.from_numpy, studies.training(chosen))
        logits = network(scans.unsqueeze(-1).movedim(-1, 1))
        loss = nn.functional.binary_cross_entropy_with_logits(logits, labels)
        optimiser.zero_grad()
        loss.backward()
        optimiser.step()
        yield loss.item()


_, config, job, words = command_line()
if "parts" in words:
    trunk = parties.Server(config, job)
    parties.Hospital(config, job).train(lambda request: trunk.answer("", request))
history = History(Path(config.history))
for loss in losses(job, config.name):
    history.saved(loss)
