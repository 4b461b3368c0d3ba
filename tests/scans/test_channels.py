"""One grey picture stands for red, green and blue, and for no other channels."""

from pathlib import Path

import nibabel
import numpy as np
import pytest
from PIL import Image

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST, NEWEST
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sources import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.tasks.findings import Findings

PLANES = np.random.default_rng(0).integers(0, 256, (4, 8, 8), np.uint8)


def opened(scans: Scans, channels: int, hospital: str = "a", versions=NEWEST) -> OwnStudies:
    job = Job(studies=(1,)).with_versions(versions)
    return OwnStudies(job, hospital, scans, Wanted(("mass",), Findings(), (channels, 8, 8)))


def folder_of(home: Path, first: str, second: str) -> Scans:
    Image.fromarray(PLANES[0]).save(home / "grey.png")
    Image.fromarray(PLANES[:3].T).save(home / "colour.png")
    for count in 1, 2, 3, 4:
        image = nibabel.Nifti1Image(PLANES[-count:, None].T, np.eye(4))
        nibabel.save(image, home / f"{count}.nii")
    (home / "labels.csv").write_text(f"file,patient,held_out,mass\n{first},a,0,1\n{second},b,1,0")
    return Scans(folder=str(home), one_study_per_patient=True)


@pytest.mark.parametrize("name", ["grey.png", "colour.png", "1.nii"])
@pytest.mark.parametrize("channels", [2, 3, 4])
def test_a_file_that_lacks_the_others_channels_is_refused(tmp_path, channels: int, name) -> None:
    scans = folder_of(tmp_path, name, f"{channels}.nii")
    with pytest.raises(BadInputError, match=rf"1 of a's studies .*\n  {name}: it .*channel"):
        opened(scans, channels)
    batch = opened(scans, channels, versions=FIRST).studies().training(np.arange(1))
    assert batch.scans.shape == (1, channels, 8, 8)


@pytest.mark.parametrize("name", ["grey.png", "1.nii"])
def test_grey_may_lie_among_colour(tmp_path: Path, name: str) -> None:
    [scan] = opened(folder_of(tmp_path, name, "colour.png"), 3).studies().training(np.arange(1))[0]
    assert len(scan) == 3 and (scan == scan[0]).all()


def items(channels: str) -> tuple[list[dict], ...]:
    whole = PLANES[[0, 0, 0]] if channels == "alike" else PLANES[: int(channels)]
    return tuple([{"image": x, "label": [1], "patient": len(x)}] for x in (whole, PLANES[3:]))


@pytest.mark.parametrize("channels", [2, 3, 4])
def test_an_item_that_lacks_the_others_channels_is_refused(channels: int) -> None:
    with pytest.raises(BadInputError, match=r"1 of .*\n  held-out item 0: it .*channel"):
        opened(
            Scans(dataset=f"{__name__}:items", one_study_per_patient=True), channels, str(channels)
        )


def test_a_grey_item_may_have_one_channel_or_three() -> None:
    assert (
        len(
            opened(
                Scans(dataset=f"{__name__}:items", one_study_per_patient=True), 3, "alike"
            ).held_out
        )
        == 1
    )
