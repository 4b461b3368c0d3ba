"""Deals PneumoniaMNIST to made-up sites, each with its own scanner and its own share of the ill."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from splitledger.learning.studies import Batch, Studies

FINDINGS = ("pneumonia",)


class Site(NamedTuple):
    healthy: int
    ill: int
    gamma: float
    contrast: float
    noise: float
    brightness: float = 0.0
    blur: float = 0.0  # below 0, the scanner sharpens


def studies_of(training: Batch, held_out: Batch, findings: tuple[str, ...]) -> Studies:
    def reader(whole: Batch):
        return lambda rows: Batch(whole.scans[rows], whole.labels[rows])

    return Studies(findings, reader(training), reader(held_out), len(held_out.labels))


def scanned(
    site: Site, pixels: np.ndarray, labels: np.ndarray, draws: np.random.Generator
) -> Batch:
    """Returns the X-rays as the site's scanner shows them."""
    shades = 4 * site.contrast * ((pixels[:, None] / 255) ** site.gamma - 0.5) + site.brightness
    padded = np.pad(shades, [(0, 0), (0, 0), (1, 1), (1, 1)], "edge")
    smooth = np.lib.stride_tricks.sliding_window_view(padded, (3, 3), (2, 3)).mean((4, 5))
    shades += site.blur * (smooth - shades)
    return Batch(np.float32(draws.normal(shades, site.noise)), np.float32(labels))


def deal(npz: Path, sites: list[Site], split: str, seed: int) -> list[tuple[Batch, Batch]]:
    """Returns each site's training X-rays, and the whole of `split` as its scanner shows it."""
    draws = np.random.default_rng(seed)
    with np.load(npz) as arrays:
        training, held_out = (
            Batch(arrays[f"{name}_images"], arrays[f"{name}_labels"]) for name in ("train", split)
        )
    left = [draws.permutation(np.flatnonzero(training.labels == n)).tolist() for n in (0, 1)]

    dealt = []
    for site in sites:
        rows = [left[n].pop() for n in [0] * site.healthy + [1] * site.ill]
        own = scanned(site, training.scans[rows], training.labels[rows], draws)
        dealt.append((own, scanned(site, held_out.scans, held_out.labels, draws)))
    return dealt
