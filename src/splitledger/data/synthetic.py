"""Synthetic chest studies, each made on demand from the seed, its site and its number.

A scan is a healthy chest, shifted, with tissue texture and a mark for each finding, seen through
the site's scanner. Marks vary in place and strength, and some are too faint to see, so no model
can be perfect. Chests and textures are cropped from a stock, which keeps a study cheap to make.
"""

import functools

import numpy as np

from splitledger.config.job import Job
from splitledger.data import chest
from splitledger.learning import draws
from splitledger.learning.studies import (
    SIDE_PIXELS,
    SYNTHETIC_FINDINGS,
    Batch,
    Floats,
    Indices,
    Studies,
)

_CHESTS = 48
_TEXTURE_PIXELS = 512
_UNSEEN_SHARE = 0.15  # of findings that are in the report but leave no mark
# Held-out studies are enriched, as test sets are: a ranking does not depend on prevalence, and at
# 0.2% a few thousand studies would hold too few hernias to measure it.
_LEAST_HELD_OUT_PREVALENCE = 0.04


def open_studies(job: Job, name: str, is_for_the_test: bool = False) -> Studies:
    site = _Site(job.seed, name)
    enriched = np.maximum(site.prevalence, np.float32(_LEAST_HELD_OUT_PREVALENCE))
    return Studies(
        findings=tuple(finding.name for finding in site.findings),
        training=functools.partial(site.read, "training", site.prevalence),
        held_out=functools.partial(site.read, "test" if is_for_the_test else "held out", enriched),
        held_out_count=held_out_count(job),
    )


def held_out_count(job: Job) -> int:
    """Held-out studies cross the network too, so they are a small share of the job."""
    batches = job.total_steps // len(job.studies) // 20
    return job.data.held_out or job.batch_size * max(2, min(64, batches))


class _Site:
    def __init__(self, seed: int, name: str) -> None:
        self._key = (seed, name)
        self.findings = chest.findings()
        assert len(self.findings) == SYNTHETIC_FINDINGS
        case_mix = draws.uniform((len(self.findings),), "case mix", *self._key)
        usual = np.array([finding.prevalence for finding in self.findings], np.float32)
        self.prevalence: Floats = usual * (0.5 + case_mix)

        contrast, brightness, noise, grain = draws.uniform((4,), "scanner", *self._key).tolist()
        self._contrast = 0.75 + 0.5 * contrast
        self._brightness = 0.4 * (brightness - 0.5)
        self._noise = (0.04 + 0.08 * noise) * _texture(seed, 1 + int(2 * grain))
        self._tissue = 0.15 * _texture(seed, 6)

    def read(self, split: str, prevalence: Floats, indices: Indices) -> Batch:
        shape = (len(self.findings) + 2, 5)
        keys = [(split, *self._key, index) for index in indices.tolist()]
        dice = draws.uniform_for_each(shape, keys)
        present = dice[:, 2:, 0] < prevalence
        scans = np.empty((len(indices), SIDE_PIXELS, SIDE_PIXELS), np.float32)
        for scan, rolls, has in zip(scans, dice, present, strict=True):
            patient, exposure = rolls[:2].tolist()
            canvas, marked = _anatomy(self._key[0], int(patient[0] * _CHESTS)), has.nonzero()[0]
            canvas = canvas.copy() if len(marked) else canvas
            for index in marked.tolist():
                _mark(canvas, self.findings[index], *rolls[2 + index, 1:].tolist())
            np.add(_crop(canvas, *patient[1:3]), _crop(self._tissue, *patient[3:]), out=scan)
            scan *= self._contrast * (0.9 + 0.2 * exposure[0])
            scan += self._brightness + 0.2 * (exposure[1] - 0.5)
            scan += _crop(self._noise, *exposure[2:4])
        return Batch(scans, present.astype(np.float32))


def _mark(
    canvas: Floats, finding: chest.Finding, severity: float, down: float, out: float, side: float
) -> None:
    if severity < _UNSEEN_SHARE:
        return
    corner = (chest.CANVAS_PIXELS - chest.MARK_PIXELS) // 2
    top = corner + _between(finding.rows, down)
    left = corner + _between(finding.offsets, out) * (1 if side < 0.5 else -1)
    area = canvas[top : top + chest.MARK_PIXELS, left : left + chest.MARK_PIXELS]
    area += (0.2 + 0.8 * severity) * finding.mark


def _between(bounds: tuple[int, int], share: float) -> int:
    return bounds[0] + int(share * (bounds[1] - bounds[0] + 1))


def _crop(picture: Floats, down: float, across: float) -> Floats:
    spare = (0, len(picture) - SIDE_PIXELS)
    top, left = _between(spare, down), _between(spare, across)
    return picture[top : top + SIDE_PIXELS, left : left + SIDE_PIXELS]


@functools.lru_cache(maxsize=_CHESTS)
def _anatomy(seed: int, number: int) -> Floats:
    return chest.anatomy(seed, number)


@functools.lru_cache(maxsize=3)
def _texture(seed: int, grain_pixels: int) -> Floats:
    return chest.texture(_TEXTURE_PIXELS, grain_pixels, seed)
