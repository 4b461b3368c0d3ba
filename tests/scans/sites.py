"""Small folders of scans, and a `Dataset`, as a hospital might have them."""

import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import torch
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.results.model import TrainedModel
from tests.repository import EXAMPLES

FINDINGS = ("effusion", "mass")


def make_scans(folder: Path, *options: object) -> Path:
    """Runs the example, and returns its job file."""
    command = [sys.executable, EXAMPLES / "make_scans.py", folder, *options]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    return folder / "job.toml"


def small_site(home: Path, studies: int = 9, **scans: object) -> Job:
    """Ten files, of which number n is all of grey level 10 n."""
    (folder := home / "scans").mkdir(exist_ok=True)
    for number in range(10):
        Image.new("L", (20, 30), 10 * number).save(folder / f"{number}.png")
    rows = [f"{number}.png,{number % 2},{'' if number < 5 else 1}" for number in range(10)]
    (folder / "labels.csv").write_text("\n".join(["file,effusion,mass", *rows]))
    where = Scans(
        folder=str(folder),
        cache=str(home / "cache"),
        one_study_per_patient=True,
        one_answer=FINDINGS,
        **scans,
    )
    return Job(studies=(studies,), data=Data(findings=FINDINGS), scans=where)


def reader_of(config, job: Job, shape: tuple[int, ...]) -> TrainedModel:
    """A model that can only say how its scans are read."""
    return TrainedModel(job, b"", (), Mock(input_shape=shape), b"", {}, config, *[Mock()] * 3)


def numbers(scans: np.ndarray) -> list[int]:
    return np.rint((scans[:, 0, 0, 0] + 2) / 4 * 25.5).astype(int).tolist()


def dataset(hospital: str) -> torch.utils.data.Dataset:
    scans = torch.arange(10.0).view(10, 1, 1, 1).expand(10, 1, 40, 40)
    return torch.utils.data.TensorDataset(scans, torch.tensor([[1, torch.nan]] * 10))


def two_datasets(hospital: str) -> tuple[torch.utils.data.Dataset, ...]:
    return tuple(torch.utils.data.Subset(dataset(hospital), part) for part in (range(9), [9]))


class Augmented(torch.utils.data.Dataset):
    def __init__(self, hospital: str) -> None:
        pass

    def __len__(self) -> int:
        return 10

    def __getitem__(self, index: int) -> tuple[torch.Tensor, list[int]]:
        return torch.rand(8, 8), [0, 1]
