"""A tiny network, and studies of every kind, on which each key of a job file can show itself."""

import csv
from pathlib import Path

import msgspec
import numpy as np
from PIL import Image
from safetensors.numpy import save_file

from tests.medmnist import write_npz

CODE = """import numpy as np
import torch
from torch import nn

import splitledger
from splitledger import SplitNetwork


def build(setting, own=(), fixed=(), slows=False, task="Findings", most=1, whole=False, width=8):
    parts = {
        "bottom": nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU()),
        "trunk": nn.Sequential(nn.Flatten(), nn.Linear(16, width), nn.ReLU()),
        "head": nn.Linear(width, setting.findings),
    }
    if task == "Segmentation":
        parts["trunk"] = nn.Conv2d(4, 4, 1)
        parts["head"] = nn.ConvTranspose2d(4, setting.findings, 4, 4)
    for name, weight in (layers := nn.ModuleDict(parts)).named_parameters():
        weight.requires_grad_(not name.startswith(tuple(fixed)))
    return SplitNetwork(
        **({"model": nn.Sequential(*layers.values())} if whole else parts),
        input_shape=(1, 8, 8),
        task=getattr(splitledger, task)(*[0, most] * (task == "Regression")),
        optimisers=dict.fromkeys(own, lambda weights: torch.optim.AdamW(weights, 0.02)),
        schedule=(lambda done: 1 - done) if slows else None,
    )


def items(hospital):
    images = np.random.default_rng(0).normal(size=(24, 1, 8, 8)).astype("float32")
    return [{"image": e, "label": [n % 2], "patient": n} for n, e in enumerate(images)]


def others(hospital):
    return items(hospital)[4:]
"""
STUDIES = 40


def write_project(home: Path) -> None:
    for folder, code in ("code", CODE), ("wider", CODE.replace("width=8", "width=9")):
        (home / folder).mkdir()
        (home / folder / "keyed.py").write_text(code)
    (home / "apart").mkdir()
    (home / "apart" / "listed.py").write_text(CODE)
    chance = np.random.default_rng(0)
    labels = chance.integers(2, size=(160, 1), dtype=np.uint8)
    images = chance.integers(200, size=(160, 8, 8), dtype=np.uint8)
    images[:, 2:6, 2:6] += 25 * labels[:, :, None]
    write_npz(home / "scans.npz", images, labels, train=slice(64), test=slice(64, None))
    write_npz(home / "two.npz", images, np.hstack([labels, 1 - labels]), slice(64), slice(64, None))
    for folder, first in ("site", 0), ("elsewhere", STUDIES):
        (home / folder).mkdir()
        for number in range(STUDIES):
            Image.fromarray(images[first + number]).save(home / folder / f"{number}.png")
        write_table(home / folder / "labels.csv")
    for number in range(2):
        mask = np.eye(8, k=number, dtype=np.uint8)
        Image.fromarray(mask).save(home / "site" / f"mask-{number}.png")
    shapes = {"0.0": (4, 1, 4, 4), "1.1": (8, 16), "2": (1, 8)}
    drawn = {f"{name}.weight": chance.normal(size=shape) for name, shape in shapes.items()}
    drawn |= {f"{name}.bias": np.zeros(shape[0]) for name, shape in shapes.items()}
    save_file({n: e.astype(np.float32) for n, e in drawn.items()}, home / "code/first.safetensors")


def write_table(path: Path, **columns: object) -> None:
    """Each column is a function of the study's number, or None to leave a usual one out."""
    usual = {"file": "{}.png".format, "patient": "P{}".format, "spot": lambda n: n % 2}
    given = {name: cell for name, cell in (usual | columns).items() if cell}
    with path.open("w", newline="") as file:
        rows = ([cell(number) for cell in given.values()] for number in range(STUDIES))
        csv.writer(file).writerows([given, *rows])


def write_keys(path: Path, keys: dict[str, object]) -> Path:
    """Writes a job from keys such as `training.momentum`. A value of None leaves its key out."""
    job: dict = {}
    for key, value in keys.items():
        table, _, name = key.rpartition(".")
        if value is None:
            continue
        if table in ("pace", "limits", "event"):
            job.setdefault(table, [{}])[0][name] = value
        else:
            (job.setdefault(table, {}) if table else job)[name] = value
    path.write_bytes(msgspec.toml.encode(job))
    return path
