"""Studies with one or two views, an age and a sex. A finding shows in only one view."""

from pathlib import Path

import numpy as np
import torch
from PIL import Image
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.job import Job, load_job

JOB = """
studies = {{ a = {studies} }}
batch_size = 8
{general}
[network]
build = "viewed:build"
path = "."
cut_after = ["stem", "body"]
{network}
[data]
findings = ["spot", "old"]
[scans]
folder = "site"
held_out_share = 0.3
"""
BOTH = 'views = 2\nvariables = { sex = ["M", "F"], age = [0, 100] }'


class Model(nn.Module):
    def __init__(self, channels: int, findings: int) -> None:
        super().__init__()
        self.stem = nn.Sequential(nn.Conv2d(channels, 4, 3), nn.ReLU())
        self.body = nn.Sequential(
            nn.Conv2d(4, 8, 3), nn.BatchNorm2d(8), nn.ReLU(), nn.MaxPool2d(4), nn.Flatten()
        )
        self.out = nn.Linear(12, findings)

    def forward(self, scans):
        stem = self.stem(scans)
        return self.out(torch.cat([self.body(stem), stem.mean((2, 3))], 1))


def brighter(study):
    assert study["image"].shape == (1, 8, 8)
    return study | {"image": study["image"] + torch.rand(1)}


def build(setting, channels=1, augments=False):
    model, augment = Model(channels, setting.findings), brighter if augments else None
    return SplitNetwork(model=model, input_shape=(channels, 8, 8), augment=augment)


def project(home: Path, studies: int = 30, network: str = BOTH, general: str = "") -> Job:
    """Every third study has one view. `old` can be told only from the age."""
    (site := home / "site").mkdir(parents=True, exist_ok=True)
    chance, rows = np.random.default_rng(0), ["file,patient,study,age,sex,spot,old"]
    for number in range(studies):
        age, has_spot = chance.integers(20, 90), chance.integers(2)
        views = chance.integers(0, 80, (1 + bool(number % 3), 8, 8), np.uint8)
        views[-1, 2:5, 2:5] += np.uint8(170 * has_spot)
        for letter, view in zip("ab", views, strict=False):
            Image.fromarray(view).save(site / (name := f"{number:03}{letter}.png"))
            cells = f"P{number // 2},{number % 2 + 1},{age},{'FM'[number // 2 % 2]}"
            rows.append(f"{name},{cells},{has_spot},{int(age > 55)}")
    (site / "labels.csv").write_text("\n".join(rows))
    (home / "viewed.py").write_text(Path(__file__).read_text())
    (home / "job.toml").write_text(JOB.format(studies=studies, network=network, general=general))
    return load_job(home / "job.toml")


def items(hospital: str) -> list[dict]:
    views = [[torch.full((8, 8), n + place / 2) for place in range(1 + n % 2)] for n in range(10)]
    return [
        {"image": own, "label": [0, 1], "patient": n + 1, "age": torch.tensor(75), "sex": None}
        for n, own in enumerate(views)
    ]
