"""Makes up two hospitals' studies for one of the examples here, and puts its job beside them.

    python examples/tasks/make_studies.py {series,clips,masks,survival} FOLDER

The studies are balls in noise, in the files that scanners and annotation tools write. They show
that the machinery learns, and say nothing of how well it would on patients.
"""

import argparse
import csv
import shutil
from pathlib import Path

import nibabel
import numpy as np
import pydicom
from PIL import Image

STUDIES = {"hospital-0": 140, "hospital-1": 120}
SIZE = (12, 32, 32)  # slices, rows and columns
Chance = np.random.Generator


def ball(centre: np.ndarray, radius: float, size: tuple[int, ...] = SIZE) -> np.ndarray:
    return np.linalg.norm(np.moveaxis(np.indices(size), 0, -1) - centre, axis=-1) <= radius


def somewhere(chance: Chance) -> np.ndarray:
    return np.array(SIZE) / 2 + chance.uniform(-1, 1, 3) * (1, 7, 7)


def dicom(pixels: np.ndarray, kind: pydicom.uid.UID, **tags: object) -> pydicom.Dataset:
    study = pydicom.Dataset()
    study.update({"SOPClassUID": kind, **tags})
    study.set_pixel_data(pixels, "MONOCHROME2", 8 * pixels.itemsize)
    return study


def series(stem: Path, chance: Chance) -> dict[str, object]:
    kind, centre = chance.choice(["clear", "nodule", "cavity"]), somewhere(chance)
    tissue = ball(centre, 5) & (kind != "clear") & ~(ball(centre, 3.5) & (kind == "cavity"))
    stored = (200 + 850 * tissue + chance.normal(0, 40, SIZE)).astype(np.int16)
    stem.mkdir()
    tags = {
        "PatientID": stem.name,
        "SeriesInstanceUID": pydicom.uid.generate_uid(),
        "ImageOrientationPatient": [1, 0, 0, 0, 1, 0],
        "PixelSpacing": [1.5, 1.5],
        "RescaleSlope": 1,
        "RescaleIntercept": -1024,
    }
    for name, number in enumerate(chance.permutation(SIZE[0]).tolist()):  # names say no order
        place = {"ImagePositionPatient": [0, 0, 2.5 * number]}
        picture = dicom(stored[number], pydicom.uid.CTImageStorage, **tags, **place)
        picture.save_as(stem / f"IM{name:04}", enforce_file_format=True)
    return {"file": stem.name, "class": kind}


def clips(stem: Path, chance: Chance) -> dict[str, object]:
    """One beat, of 16 to 40 frames, that begins with the ventricle full."""
    fraction, centre = chance.uniform(0.15, 0.8), chance.uniform(14, 18, 2)
    beat = np.sin(np.linspace(0, np.pi, chance.integers(16, 41))) ** 2
    radii = chance.uniform(10, 12) * np.sqrt(1 - fraction * beat)
    blood = np.stack([ball(centre, radius, SIZE[1:]) for radius in radii])
    frames = (np.where(blood, 30, 170) * chance.uniform(0.6, 1.4, blood.shape)).astype(np.uint8)
    loop = dicom(frames, pydicom.uid.UltrasoundMultiFrameImageStorage)
    loop.save_as(path := stem.with_suffix(".dcm"), enforce_file_format=True)
    return {"file": path.name, "MRN": stem.name, "ejection_fraction": round(100 * fraction, 1)}


def masks(stem: Path, chance: Chance) -> dict[str, object]:
    centre = somewhere(chance)
    tumour = ball(centre + chance.uniform(-2, 2, 3), chance.uniform(3, 4))
    mask = np.where(tumour, 2, ball(centre, chance.uniform(7, 9))).astype(np.uint8)
    scan = (np.array([-100, 60, 200])[mask] + chance.normal(0, 40, SIZE)).astype(np.int16)
    names = {"file": f"{stem.name}.nii.gz", "mask": f"{stem.name}-mask.nii.gz"}
    for name, values in zip(names.values(), (scan, mask), strict=True):
        nibabel.save(nibabel.Nifti1Image(values.T, np.diag([1.5, 1.5, 2.5, 1])), stem.parent / name)
    return names | {"patient": stem.name}


def survival(stem: Path, chance: Chance) -> dict[str, object]:
    """The larger the tumour, the sooner it comes back."""
    radius = chance.uniform(2, 9)
    pixels = (
        60 + 120 * ball(somewhere(chance)[1:], radius, SIZE[1:]) + chance.normal(0, 12, SIZE[1:])
    )
    Image.fromarray(pixels.astype(np.uint8)).save(path := stem.with_suffix(".png"))
    relapse, seen = 200 * np.exp(chance.normal(-radius / 2, 0.3)), chance.uniform(12, 60)
    labels = {"months": round(min(relapse, seen), 1), "relapsed": int(relapse < seen)}
    return {"file": path.name, "patient": stem.name, **labels}


def main() -> None:
    writers = {writer.__name__: writer for writer in (series, clips, masks, survival)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("example", choices=writers)
    parser.add_argument("folder", type=Path)
    given = parser.parse_args()

    chance, write = np.random.default_rng(0), writers[given.example]
    for hospital, count in STUDIES.items():
        (folder := given.folder / hospital).mkdir(parents=True)
        rows = [write(folder / f"p{number:03}", chance) for number in range(count)]
        with (folder / "labels.csv").open("w", newline="") as file:
            table = csv.DictWriter(file, rows[0])
            table.writeheader()
            table.writerows(rows)
    for suffix in (".py", ".toml"):
        shutil.copy(Path(__file__).with_name(given.example + suffix), given.folder)
    print(f"Wrote the studies, the network and {given.example}.toml in {given.folder}.")


if __name__ == "__main__":
    main()
