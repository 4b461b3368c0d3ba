"""Writes a folder of scans and labels for each of a few hospitals, and a job that trains on them.

    python examples/make_scans.py FOLDER [--hospitals 3] [--studies 320] [--npz pneumoniamnist.npz]

The scans are the synthetic studies, or those of a MedMNIST file, as a mix of DICOM, PNG and JPEG.
FOLDER/new holds a few more, for `splitledger predict`.
"""

import argparse
import csv
import json
from pathlib import Path

import numpy as np
import pydicom
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.data.opening import open_studies


def write_scan(stem: Path, scan: np.ndarray, number: int) -> str:
    shown = np.clip((scan + 2) / 4, 0, 1)
    path = stem.with_suffix((".dcm", ".png", ".jpg")[number % 3])
    if path.suffix == ".dcm":  # as many X-ray machines write it: 12 bits, of which 0 is white
        study = pydicom.Dataset()
        study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
        study.set_pixel_data(np.rint(4095 * (1 - shown)).astype(np.uint16), "MONOCHROME1", 12)
        study.WindowCenter, study.WindowWidth = 2048, 4096
        study.save_as(path, enforce_file_format=True)
    else:
        Image.fromarray(np.rint(255 * shown).astype(np.uint8)).save(path, quality=95)
    return path.name


def write_site(folder: Path, job: Job, name: str) -> tuple[str, ...]:
    studies = open_studies(job, name)
    training = studies.training(np.arange(job.studies_of(name)))
    held_out = studies.held_out(np.arange(studies.held_out_count))
    rows = []
    folder.mkdir(parents=True, exist_ok=True)
    for is_held_out, batch in enumerate([training, held_out]):
        for scan, labels in zip(*batch, strict=True):
            number, cells = len(rows), [f"{label:g}" for label in labels]
            if number % 20 == 19:
                cells[-1] = ""  # the report did not say
            path = write_scan(folder / f"{number:05}", scan, number)
            rows.append([path, is_held_out, *cells, 1000 + number])
    with (folder / "labels.csv").open("w", newline="") as file:
        csv.writer(file).writerows([["file", "held_out", *studies.findings, "patient"], *rows])
    return studies.findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hospitals", type=int, default=3)
    parser.add_argument("--studies", type=int, default=320, help="to train on, at each")
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--npz")
    given = parser.parse_args()

    # Enough to score a finding that one study in twenty has. A MedMNIST file brings its own.
    held_out = max(64, given.studies // 4)
    data = Data(npz=given.npz, held_out=held_out)
    job = Job(studies=(given.studies,) * given.hospitals, data=data)
    for name in job.hospitals:
        findings = write_site(given.folder / name, job, name)
    (new := given.folder / "new").mkdir(exist_ok=True)
    for number, scan in enumerate(open_studies(job, "hospital-0").held_out(np.arange(6)).scans):
        write_scan(new / f"scan-{number}", scan, number)
    (given.folder / "job.toml").write_text(
        f"studies = {list(job.studies)}\nepochs = {given.epochs}\n\n"
        f"[data]\nfindings = {json.dumps(findings)}\n\n"
        '[scans]\nfolder = "{hospital}"\n'
    )
    print(f"Wrote {len(job.hospitals)} hospitals' scans, and a job for them, in {given.folder}.")


if __name__ == "__main__":
    main()
