"""A real network's AUROC on real X-rays: at eight hospitals, or pooled in plain PyTorch with AdamW.

    python -m benchmarks.accuracy pneumoniamnist.npz resnet --seed 1 [--pooled 0.001]

The hospitals train examples/pneumonia.toml with that network, and every setting at its default.
`--common-start` and `--memory-mib` change `privacy.common_start` and `trunk_memory_mib`.
`--pooled` takes AdamW's peak learning rate, which must be chosen by the AUROC on `val`.
"""

import argparse
import importlib
import json
import sys
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.networks import NETWORKS
from benchmarks.pneumonia import EXAMPLE, splitledger
from splitledger.config.files import write_toml
from splitledger.config.job import Data, Job, Privacy, load_job
from splitledger.config.network import NetworkChoice

CHOICES = {
    "resnet": NetworkChoice(build="resnet:build", cut_after=("maxpool", "avgpool")),
    "vit": NetworkChoice(build="vit:build", options={"side": 28, "patch": 4}),
}


def at_hospitals(job: Job) -> dict[str, object]:
    with tempfile.TemporaryDirectory() as home:
        disks = replace(job.disks, history_mib=3072, prune_unmirrored=True)  # changes no weight
        write_toml(job_file := Path(home, "job.toml"), replace(job, disks=disks))
        splitledger("run", job_file, "--dir", Path(home, "run"))
        report = json.loads(Path(home, "run", "report.json").read_text())
    auroc = report["auroc"]
    by_site = [round(each, 3) for each in auroc["hospitals"].values()]
    return {"test": auroc["mean"], "sites": by_site, "stale": report["staleness_steps"]}


def pooled(job: Job, learning_rate: float) -> dict[str, object]:
    """For as many epochs. The learning rate rises for a tenth of them, then falls as a cosine."""
    import torch
    from sklearn.metrics import roc_auc_score
    from torch import nn

    from splitledger import Setting

    torch.manual_seed(job.seed)
    sys.path.append(str(NETWORKS))
    build = importlib.import_module(job.network.build.partition(":")[0]).build
    network = build(Setting(1, (job.seed,)), **job.network.options)
    model = network.model or nn.Sequential(*network.parts.values())

    def read(split: str) -> tuple[torch.Tensor, torch.Tensor]:
        with np.load(job.data.npz) as arrays:
            scans, labels = (torch.tensor(arrays[f"{split}_{x}"]) for x in ("images", "labels"))
        scans = (scans[:, None].float() - 128) / 64
        size = network.input_shape[1:]
        return nn.functional.interpolate(scans, size, mode="bilinear"), labels.float()

    scans, labels = read("train")
    orders = [torch.randperm(len(scans)) for _ in range(job.epochs)]
    batches = [batch for order in orders for batch in order.split(job.batch_size)]
    optimiser = torch.optim.AdamW(model.parameters(), fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimiser, learning_rate, len(batches), pct_start=0.1, cycle_momentum=False
    )
    for batch in batches:
        optimiser.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(
            model(scans[batch]), labels[batch]
        ).backward()
        optimiser.step()
        schedule.step()
    with torch.no_grad():
        splits = {name: read(name) for name in ("val", "test")}
        return {name: roc_auc_score(y, model.eval()(x)) for name, (x, y) in splits.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("npz", type=Path)
    parser.add_argument("network", choices=CHOICES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pooled", type=float)
    parser.add_argument("--common-start", action="store_true")
    parser.add_argument("--memory-mib", type=int, default=4096)
    asked = parser.parse_args()
    network = replace(CHOICES[asked.network], path=str(NETWORKS))
    data = Data(npz=str(asked.npz.resolve()))
    job = replace(load_job(EXAMPLE), seed=asked.seed, data=data, network=network)
    privacy = Privacy(common_start=asked.common_start)
    job = replace(job, privacy=privacy, trunk_memory_mib=asked.memory_mib)
    print(
        *sys.argv[2:], json.dumps(pooled(job, asked.pooled) if asked.pooled else at_hospitals(job))
    )


if __name__ == "__main__":
    main()
