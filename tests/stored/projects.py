"""The projects of a user that the stored folders come from: a network, scans and job files."""

import csv
from pathlib import Path

import nibabel
import numpy as np
import pydicom
from PIL import Image

from tests.stored.folders import SITES

# It fails if it finds a file called `broken` beside its folder.
NETWORK = """from pathlib import Path

from torch import nn

from splitledger import SplitNetwork


def build(setting):
    if (Path(__file__).parent.parent / "broken").exists():
        raise RuntimeError("this network is broken")
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.BatchNorm2d(4), nn.ReLU()),
        trunk=nn.Sequential(
            nn.Conv2d(4, 4, 2, 2), nn.BatchNorm2d(4), nn.ReLU(),
            nn.Flatten(), nn.Dropout(0.1), nn.Linear(16, 8),
        ),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 16, 16),
    )
"""
NETWORK_OF_PROBABILITIES = """from torch import nn

from splitledger import Classes, SplitNetwork


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, 4), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(64, 8), nn.ReLU()),
        head=nn.Sequential(nn.Linear(8, setting.findings), nn.Softmax(1)),
        input_shape=(1, 16, 16),
        task=Classes(),
        loss=lambda chances, labels: -(labels * (chances + 1e-7).log()).sum(1).mean(),
    )
"""
# Its trunk is large enough for steps to share sums. Nearly all of it stays zero, and packs small.
LARGE_NETWORK = """import torch
from torch import nn

from splitledger import SplitNetwork


class Ballast(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(1_600_000))

    def forward(self, features):
        return features + self.weight[:8]


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 16, 2, 2), nn.BatchNorm2d(16), nn.ReLU()),
        trunk=nn.Sequential(
            nn.Conv2d(16, 4, 4, 4), nn.BatchNorm2d(4), nn.ReLU(),
            nn.Flatten(), nn.Linear(16, 8), Ballast(),
        ),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 16, 16),
    )
"""
_STUDIES = dict(zip(SITES, (40, 56), strict=True))
_SUFFIXES = ".png", ".dcm", ".jpg", ".tif", ".nii.gz"
FROZEN = "[training]", *(f"{part}_learning_rate = 0" for part in ("bottom", "trunk", "head"))
BARE_SCANS = '[scans]\nfolder = "scans/{hospital}"'
SCANS = f'{BARE_SCANS}\nwindow = "own"'  # for the TIFF files among them


def job(*lines: str, network: str = "", findings: str = '"effusion", "mass"') -> str:
    """Returns a job on the project's scans. The lines with top-level keys must come first."""
    studies = ", ".join(f"{site} = {count * 4 // 5}" for site, count in _STUDIES.items())
    return "\n".join(
        [
            f"studies = {{ {studies} }}\nbatch_size = 6\ntrunk_servers = 3\nlease_s = 10",
            *lines,
            f'[network]\nbuild = "tiny:build"\npath = "code"\n{network}',
            f"[data]\nfindings = [{findings}]\n",
        ]
    )


def write_project(home: Path) -> None:
    """Writes the network's code, each site's scans with their table, and some new scans."""
    rng = np.random.default_rng(0)
    (home / "code").mkdir(parents=True)
    (home / "code" / "tiny.py").write_text(NETWORK)
    for number in range(len(_SUFFIXES)):
        _write_scan(home / "new", number, rng.integers(2, size=2), rng)
    for site, count in _STUDIES.items():
        rows = [["file", "patient", "effusion", "mass"]]
        for number in range(count):
            labels = rng.integers(2, size=2)
            file = _write_scan(home / "scans" / site, number, labels, rng)
            # Patients have two studies each. Every fourth has lost its zeros in one of them.
            patient = f"{number // 2:0{1 if number % 8 == 7 else 5}}"
            rows.append([file, patient, labels[0], "" if number % 9 == 8 else labels[1]])
        with (home / "scans" / site / "labels.csv").open("w", newline="") as table:
            csv.writer(table).writerows(rows)


def write_classes(home: Path) -> None:
    """Gives each study one class in place of its two findings."""
    for path in home.glob("scans/*/labels.csv"):
        _, *studies = csv.reader(path.read_text().splitlines())
        rows = [[*row[:2], ("clear", "effusion")[int(row[2])]] for row in studies]
        with path.open("w", newline="") as table:
            csv.writer(table).writerows([["file", "patient", "class"], *rows])


def _write_scan(folder: Path, number: int, labels: np.ndarray, rng: np.random.Generator) -> str:
    """Writes a picture with a bright patch for each finding, in each format in turn."""
    shown = 0.5 * rng.random((20, 24))
    shown[2:8, 2:10] += 0.4 * labels[0]
    shown[12:18, 14:22] += 0.4 * labels[1]
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"scan-{number:02}{(suffix := _SUFFIXES[number % len(_SUFFIXES)])}"
    if suffix == ".dcm":
        study = pydicom.Dataset()
        study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
        study.set_pixel_data(np.rint(4095 * (1 - shown)).astype(np.uint16), "MONOCHROME1", 12)
        study.WindowCenter, study.WindowWidth = 2048, 4096
        study.save_as(path, enforce_file_format=True)
    elif suffix == ".nii.gz":
        nibabel.save(nibabel.Nifti1Image(np.rint(255 * shown).astype(np.uint8), np.eye(4)), path)
    elif suffix == ".tif":
        Image.fromarray(np.rint(65535 * shown).astype(np.uint16)).save(path)
    else:
        Image.fromarray(np.rint(255 * shown).astype(np.uint8)).save(path)
    return path.name
