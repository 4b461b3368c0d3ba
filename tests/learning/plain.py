"""The stand-in network as anyone would write it in PyTorch, unsplit: the reference for our own."""

from collections import OrderedDict

import safetensors.torch
import torch
from torch import nn

from splitledger.config.job import Job
from splitledger.learning.chains.routing import using_chains
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.norms import mending_norms
from splitledger.learning.trunk import Trunk

LEARNING_RATES = {"bottom": 0.002, "trunk": 0.001, "head": 0.003}


def standard_job(optimiser):
    """A job that does just what `torch.optim` does: two epochs, each with a short last batch."""
    learning_rates = "\n".join(
        f"{part}_learning_rate = {learning_rate}" for part, learning_rate in LEARNING_RATES.items()
    )
    return f"""
        studies = [140]
        epochs = 2
        in_flight = 1
        lease_s = 120
        trunk_servers = 2

        [training]
        round_steps = 1
        staleness_steps = 0
        optimiser = "{optimiser}"
        momentum = 0.9
        schedule = "constant"
        {learning_rates}
    """


def weights_in(*states):
    tensors = {name: t for state in states for name, t in safetensors.torch.load(state).items()}
    return {name: t for name, t in tensors.items() if not name.startswith("optimiser.")}


def train_unsplit(job: Job, hospital: BottomAndHead, kind: torch.dtype = torch.float32):
    """Returns the final weights. Only the first weights, the batches and the kernels are ours.

    In float64, the kernels too are PyTorch's.
    """
    model = _network().to(kind)
    model.load_state_dict(weights_in(hospital.initial_state(), Trunk(job).initial_state()))
    groups = [
        {"params": getattr(model, part).parameters(), "lr": learning_rate}
        for part, learning_rate in LEARNING_RATES.items()
    ]
    adam = job.training.optimiser == "adam"
    optimiser = torch.optim.Adam(groups) if adam else torch.optim.SGD(groups, momentum=0.9)
    for batch in range(job.total_steps):
        scans, labels = (torch.tensor(each, dtype=kind) for each in hospital.read(batch))
        optimiser.zero_grad()
        with using_chains(), mending_norms():
            logits = model(scans.unsqueeze(1).to(memory_format=torch.channels_last))
            nn.BCEWithLogitsLoss()(logits, labels).backward()
        optimiser.step()
    return model.state_dict()


def _network():
    def layers(**named):
        return nn.Sequential(OrderedDict(named))

    return layers(
        bottom=layers(conv=nn.Conv2d(1, 32, 5, stride=2, padding=2), relu=nn.ReLU()),
        trunk=layers(
            conv1=nn.Conv2d(32, 32, 4, stride=4),
            norm1=nn.GroupNorm(4, 32),
            relu1=nn.ReLU(),
            conv2=nn.Conv2d(32, 64, 3, stride=2, padding=1),
            norm2=nn.GroupNorm(4, 64),
            relu2=nn.ReLU(),
            conv3=nn.Conv2d(64, 96, 3, stride=2, padding=1),
            norm3=nn.GroupNorm(4, 96),
            relu3=nn.ReLU(),
            flatten=nn.Flatten(),
            linear=nn.Linear(1536, 128),
            norm=nn.LayerNorm(128, elementwise_affine=False),
        ),
        head=layers(linear=nn.Linear(128, 14)),
    )
