"""Joins a hospital's part of a snapshot and the trunk's into one `torch.export` program.

Such a program holds its operations as well as its weights, so neither this package nor the
network's own code is needed to load it.
"""

import io
import json
from collections import OrderedDict

import torch
from torch import nn

from splitledger.learning.network.building import blamed, build_network
from splitledger.learning.network.definition import Setting
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.results.model import TrainedModel


def export(model: TrainedModel, trunk_part: bytes) -> bytes:
    job, network = model.job, model.network
    common = build_network(job.network, network.setting)
    own = build_network(job.network, Setting(len(model.findings), (job.seed, model.secret)))
    joined = nn.Sequential(
        OrderedDict(bottom=own.bottom, trunk=common.trunk, head=common.head, sigmoid=nn.Sigmoid())
    )
    # The trunk as it is served, with its lead: that is what the hospital was scored through.
    weights = decode(model.own_part) | decode(Trunk(job).served(trunk_part))
    held = dict(joined.named_parameters()) | dict(joined.named_buffers())
    with torch.no_grad():
        for part in network.parts:
            for name in part.initial:
                held[name].copy_(weights[name])

    mend = "Let `forward` neither branch on its values nor fix the batch's size."
    with blamed(job.network, "`torch.export` cannot follow it", mend):
        program = torch.export.export(
            joined.eval().requires_grad_(False),
            (torch.zeros(2, *network.input_shape),),
            dynamic_shapes=({0: torch.export.Dim.DYNAMIC},),
        )
    program.example_inputs = None  # which would be pickled
    file = io.BytesIO()
    torch.export.save(program, file, extra_files={"about.json": json.dumps(_about(model))})
    return file.getvalue()


def _about(model: TrainedModel) -> dict[str, object]:
    return {
        "run": model.config.run,
        "hospital": model.config.name,
        "snapshot": model.chosen.number,
        "findings": model.findings,
        "input_shape": model.network.input_shape,
        "input": "float32, scans × input_shape; black is -2 and white 2; resized bilinearly with "
        "antialiasing. If it was trained from a Dataset, scaled as that was.",
        "output": "scans × findings, each a probability",
        "scan_noise": model.job.privacy.scan_noise,
    }
