"""Made-up studies, in a file of MedMNIST's layout."""

from pathlib import Path

import numpy as np


def write_npz(
    path: Path, images: np.ndarray, labels: np.ndarray, train: slice, test: slice
) -> None:
    """The test studies serve for validation too, which only a job with a best epoch reads."""
    np.savez(
        path,
        train_images=images[train],
        train_labels=labels[train],
        val_images=images[test],
        val_labels=labels[test],
        test_images=images[test],
        test_labels=labels[test],
    )
