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
from splitledger.results.holders import Holder


def export(holder: Holder, trunk_part: bytes) -> bytes:
    job, network = holder.job, holder.network
    common = build_network(job.network, network.setting)
    own = build_network(job.network, Setting(len(holder.findings), (job.seed, holder.secret)))
    model = nn.Sequential(
        OrderedDict(bottom=own.bottom, trunk=common.trunk, head=common.head, sigmoid=nn.Sigmoid())
    )
    # The trunk as it is served, with its lead: that is what the hospital was scored through.
    weights = decode(holder.part) | decode(Trunk(job).served(trunk_part))
    held = dict(model.named_parameters()) | dict(model.named_buffers())
    with torch.no_grad():
        for part in network.parts:
            for name in part.initial:
                held[name].copy_(weights[name])

    mend = "Let `forward` neither branch on its values nor fix the batch's size."
    with blamed(job.network, "`torch.export` cannot follow it", mend):
        program = torch.export.export(
            model.eval().requires_grad_(False),
            (torch.zeros(2, *network.input_shape),),
            dynamic_shapes=({0: torch.export.Dim.DYNAMIC},),
        )
    program.example_inputs = None  # which would be pickled
    file = io.BytesIO()
    torch.export.save(program, file, extra_files={"about.json": json.dumps(_about(holder))})
    return file.getvalue()


def _about(holder: Holder) -> dict[str, object]:
    return {
        "run": holder.config.run,
        "hospital": holder.config.name,
        "snapshot": holder.number,
        "findings": holder.findings,
        "input_shape": holder.network.input_shape,
        "input": "float32, scans × input_shape; black is -2 and white 2; resized bilinearly with "
        "antialiasing. If it was trained from a Dataset, scaled as that was.",
        "output": "scans × findings, each a probability",
        "scan_noise": holder.job.privacy.scan_noise,
    }
