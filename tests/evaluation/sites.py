"""Three small hospitals with pictures, two studies a patient, and a common and a rare finding."""

import csv
import shutil
from pathlib import Path

import numpy as np
from PIL import Image

HELD_OUT = 126
JOB = """
studies = [64, 64, 64]
epochs = 3
batch_size = 8
trunk_servers = 3
network = {build = "spots:build", path = "."}
[data]
findings = ["spot", "rare"]
[scans]
folder = "{hospital}"
"""


def write_sites(home: Path) -> None:
    """`rare` is in 12 held-out studies at each site, but those are of only six patients."""
    shutil.copy(Path(__file__).with_name("spots.py"), home)
    chance = np.random.default_rng(0)
    for site in range(3):
        (folder := home / f"hospital-{site}").mkdir()
        rows = [["file", "patient", "held_out", "spot", "rare"]]
        for number in range(HELD_OUT + 64):
            patient = number // 2
            has, pixels = patient % 3 == 0, chance.normal(100, 40, (8, 8)).clip(0, 200)
            Image.fromarray((pixels + 8 * has).astype(np.uint8)).save(folder / f"{number}.png")
            labels = int(has), int(patient % 11 == 0)
            rows.append([f"{number}.png", f"MRN{patient}", int(number < HELD_OUT), *labels])
        with (folder / "labels.csv").open("w", newline="") as file:
            csv.writer(file).writerows(rows)
