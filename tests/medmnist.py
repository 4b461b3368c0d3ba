"""Made-up studies, in a file of MedMNIST's layout."""

from pathlib import Path

import numpy as np


def write_npz(
    path: Path, images: np.ndarray, labels: np.ndarray, train: slice, test: slice
) -> None:
    np.savez(
        path,
        train_images=images[train],
        train_labels=labels[train],
        test_images=images[test],
        test_labels=labels[test],
    )
