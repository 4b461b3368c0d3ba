"""Fine-tunes a pretrained network on X-rays at four hospitals, or pooled in plain PyTorch.

    python -m benchmarks.finetuning pneumoniamnist.npz dino --seeds 1 2 3 [--split val]
    python -m benchmarks.finetuning pneumoniamnist.npz dino --pooled 0.00005
    python -m benchmarks.finetuning pneumoniamnist.npz resnet --training '{"weight_decay": 0}'

The hospitals train in one process, with the staleness of a small cluster. `--pooled` takes AdamW's
peak learning rate. The networks are timm's ResNet-18 without its last stage, at 64 pixels, and the
first four blocks of DINOv2-small, at 56. They are downloaded, which needs `pip install transformers
peft`. Choose settings on `--split val`. See journal/pretrained-trunks.md.
"""

import argparse
import functools
import json
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

from benchmarks.staleness import Simulation, Timing  # first, as it pins the numerics

# isort: split
import msgspec
import numpy as np
import torch
from safetensors.torch import load_file
from torch import Tensor, nn

from benchmarks import xrays
from splitledger import Setting, SplitNetwork
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.training import Training
from splitledger.config.versions import FIRST, NEWEST
from splitledger.learning.products import reroute_products
from splitledger.learning.studies import Batch
from splitledger.learning.tasks.findings import auroc
from splitledger.learning.tensors import decode

SITES = [
    xrays.Site(96, 384, 1.0, 1.0, 0.0),
    xrays.Site(160, 160, 0.7, 0.9, 0.05),
    xrays.Site(224, 96, 1.4, 1.0, 0.0),
    xrays.Site(48, 112, 1.0, 0.7, 0.08),
]
KINDS = "resnet", "resnet-last", "dino", "dino-lora"


class Residual(nn.Module):
    """A block of ResNet-18, with timm's names."""

    def __init__(self, inputs: int, outputs: int) -> None:
        super().__init__()
        stride = outputs // inputs
        self.conv1 = nn.Conv2d(inputs, outputs, 3, stride, 1, bias=False)
        self.conv2 = nn.Conv2d(outputs, outputs, 3, 1, 1, bias=False)
        self.bn1, self.bn2 = nn.BatchNorm2d(outputs), nn.BatchNorm2d(outputs)
        narrowing = nn.Conv2d(inputs, outputs, 1, stride, bias=False), nn.BatchNorm2d(outputs)
        self.downsample = nn.Sequential(*narrowing) if stride > 1 else nn.Identity()

    def forward(self, inputs: Tensor) -> Tensor:
        inner = self.bn2(self.conv2(self.bn1(self.conv1(inputs)).relu()))
        return (inner + self.downsample(inputs)).relu()


class Encoder(nn.Module):
    """DINOv2's blocks, which give the class token and the mean of the other tokens."""

    def __init__(self, dino: nn.Module) -> None:
        super().__init__()
        self.blocks, self.norm = nn.Sequential(*dino.encoder.layer), dino.layernorm

    def forward(self, tokens: Tensor) -> Tensor:
        tokens = self.norm(self.blocks(tokens))
        return torch.cat([tokens[:, 0], tokens[:, 1:].mean(1)], 1)


@functools.cache  # as a job builds its network many times
def downloaded(model: str, file: str) -> Path:
    from huggingface_hub import hf_hub_download

    return Path(hf_hub_download(model, file))


def resnet(findings: int, only_last_block: bool) -> SplitNetwork:
    stem = OrderedDict(conv1=nn.Conv2d(3, 64, 7, 2, 3, bias=False), bn1=nn.BatchNorm2d(64))
    stages = OrderedDict(
        (f"layer{number}", nn.Sequential(Residual(inputs, outputs), Residual(outputs, outputs)))
        for number, (inputs, outputs) in enumerate([(64, 64), (64, 128), (128, 256)], start=1)
    )
    loaded = nn.Sequential(stem | stages).requires_grad_(not only_last_block)
    given = load_file(downloaded("timm/resnet18.a1_in1k", "model.safetensors"))
    loaded.load_state_dict({name: given[name] for name in loaded.state_dict()})
    stages["layer3"][-1].requires_grad_()
    return SplitNetwork(
        bottom=nn.Sequential(*stem.values(), nn.ReLU(), nn.MaxPool2d(3, 2, 1)),
        trunk=nn.Sequential(*stages.values(), nn.AdaptiveAvgPool2d(1), nn.Flatten()),
        head=nn.Linear(256, findings),
        input_shape=(3, 64, 64),
    )


def dino(findings: int, with_lora: bool) -> SplitNetwork:
    from transformers import AutoModel

    files = [downloaded("facebook/dinov2-small", f) for f in ("config.json", "model.safetensors")]
    model = AutoModel.from_pretrained(files[0].parent).train()
    del model.encoder.layer[4:]
    if with_lora:
        from peft import LoraConfig, inject_adapter_in_model

        targets = ["query", "value", "q_proj", "v_proj"]  # as its releases name them
        inject_adapter_in_model(LoraConfig(r=8, target_modules=targets), model)
    parts = {"bottom": model.embeddings, "trunk": Encoder(model), "head": nn.Linear(768, findings)}
    return SplitNetwork(**parts, input_shape=(3, 56, 56))


def build(setting: Setting, kind: str) -> SplitNetwork:
    family, _, variant = kind.partition("-")
    return {"resnet": resnet, "dino": dino}[family](setting.findings, bool(variant))


def at_hospitals(job: Job, dealt: list[tuple[Batch, Batch]], group_steps: int) -> dict[str, float]:
    """Also returns how much of the trained matrices' starting values is left in them."""
    sites = (xrays.studies_of(*each, xrays.FINDINGS) for each in dealt)
    with ThreadPoolExecutor(1) as threads:
        studies = dict(zip(job.hospitals, sites, strict=True))
        timing = Timing(pass_ticks=5, round_ticks=2, group_steps=group_steps)
        simulation = Simulation(job, timing, threads, studies)
        before, result = decode(simulation.state), simulation.run()
    after = decode(simulation.served)
    moved = [name for name in after if before[name].dim() > 1]
    moved = [name for name in moved if not before[name].equal(after[name])]
    start, end = (torch.cat([each[name].flatten() for name in moved]) for each in (before, after))
    return {
        "auroc": result["auroc"]["mean"],
        "loss": fmean(result["loss"].values()),
        "start_left": float(start @ end / (start @ start)),
        "staleness": result["staleness_steps"]["p50"],
    }


def pooled(job: Job, dealt: list[tuple[Batch, Batch]], learning_rate: float) -> dict[str, float]:
    """The learning rate rises for a tenth of the steps, and then falls as a cosine."""
    reroute_products()
    torch.manual_seed(job.seed)
    network = build(Setting(1), **job.network.options)
    model = nn.Sequential(*network.parts.values())

    def logits(scans: np.ndarray) -> Tensor:
        size = network.input_shape[1:]
        resized = nn.functional.interpolate(torch.from_numpy(scans), size, mode="bilinear")
        return model(resized.expand(-1, 3, -1, -1).contiguous(memory_format=torch.channels_last))

    scans, labels = map(np.concatenate, zip(*(training for training, _ in dealt), strict=True))
    orders = [torch.randperm(len(scans)) for _ in range(job.epochs)]
    batches = [batch.numpy() for order in orders for batch in order.split(job.batch_size)]
    optimiser = torch.optim.AdamW(model.parameters(), fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimiser, learning_rate, len(batches), pct_start=0.1, cycle_momentum=False
    )
    for batch in batches:
        optimiser.zero_grad()
        truth = torch.from_numpy(labels[batch])
        nn.functional.binary_cross_entropy_with_logits(logits(scans[batch]), truth).backward()
        optimiser.step()
        schedule.step()
    model.eval()
    with torch.no_grad():
        scored = [(logits(own.scans).numpy()[:, 0], own.labels[:, 0]) for _, own in dealt]
    return {"auroc": fmean(auroc(*each) for each in scored)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("npz", type=Path)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--split", choices=["val", "test"], default="test")
    parser.add_argument("--epochs", type=int, default=4)
    parser.add_argument("--batch", type=int, default=32)
    parser.add_argument("--group-steps", type=int, default=1, help="that share a stored sum")
    parser.add_argument("--pooled", type=float)
    parser.add_argument("--training", default="{}", help="the job's `[training]`, as JSON")
    parser.add_argument("--first", action="store_true", help="with the first release's arithmetic")
    parser.add_argument("--one-model", action="store_true")
    asked = parser.parse_args()
    for seed in asked.seeds:
        job = Job(
            studies=tuple(site.healthy + site.ill for site in SITES),
            seed=seed,
            epochs=asked.epochs,
            batch_size=asked.batch,
            network=NetworkChoice(
                build="benchmarks.finetuning:build",
                options={"kind": asked.kind},
                one_model=asked.one_model,
            ),
            data=Data(findings=xrays.FINDINGS),
            training=msgspec.json.decode(asked.training, type=Training),
            versions=FIRST if asked.first else NEWEST,
        )
        dealt = xrays.deal(asked.npz, SITES, asked.split, seed)
        if asked.pooled:
            found = pooled(job, dealt, asked.pooled)
        else:
            found = at_hospitals(job, dealt, asked.group_steps)
        print(json.dumps({"kind": asked.kind, "seed": seed} | found), flush=True)


if __name__ == "__main__":
    main()
