"""Compares ways to narrow a cut, in one process and with the staleness of a small cluster.

    python -m benchmarks.narrow stand-in whole 32 32,side=1 32,basis=drawn --share 0.1
    python -m benchmarks.narrow resnet whole 4 4,bits=4 --npz pneumoniamnist.npz --seeds 1 2 3
    python -m benchmarks.narrow dino 2 2,basis=scans --npz pneumoniamnist.npz --start

A case is `whole`, or a value of `network.cut_kib` with any of these departures from the product:

    side=N        patches of N×N places. At 1, a code has fewer channels and as many places.
    bits=N        32, 16 or 8 are the formats that exist. Fewer are imitated, with longer codes.
                  Compare their `bytes`, which may be a little over the size.
    basis=drawn   random directions, as a new layer has
    basis=pooled  fewer places: the mean of each channel over a patch, and then its components
    basis=plain   principal components that the trunk's gradients have not weighed
    basis=noise   fitted on white noise
    basis=scans   fitted on the first site's scans, which no real job may do
    rate=X        the projections' share of their parts' learning rates

`--folded` halves the stand-in's processor time: see folded.py. It ignores `bits`.
`--start` trains nothing. It prints how far the first activations and features are from those of the
whole network on real scans, as a share of how much those vary. The pretrained networks are those of
finetuning.py. See journal/narrow-cut.md.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import re
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

from benchmarks.staleness import AtOnce, Simulation, Timing  # first, as it pins the numerics

# isort: split
import torch
from msgspec.structs import replace
from torch import Tensor

from benchmarks import finetuning, folded, xrays
from splitledger import Setting, SplitNetwork
from splitledger.config.job import Data, Job, load_job
from splitledger.config.network import NetworkChoice, left_wide
from splitledger.data.opening import open_studies
from splitledger.learning import draws, fine_tuning, wire
from splitledger.learning.network import bases, building, narrowing
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.projections import Basis, Patches
from splitledger.learning.studies import Floats

MAIN_JOB = Path(__file__).parent.parent / "examples" / "alliance.toml"
FORMATS = {32: "float32", 16: "bfloat16"}


class Folded(Simulation):
    """Compares a few steps, all through the job, with those that the product would compute."""

    def __init__(self, *given: Any) -> None:
        super().__init__(*given)
        self.disagreements: list[float] = []
        self._steps = itertools.count(1)

    def train_step(self, *step: Any) -> tuple[bytes, bytes]:
        if (number := next(self._steps)) % (self.total_steps // 20) == 0:
            self.disagreements.append(folded.disagreement(*step))
            print(f"step {number}: off by {self.disagreements[-1]:.1e}", file=sys.stderr)
        return folded.folded_step(*step)


def build(setting: Setting, kind: str, pixels: int) -> SplitNetwork:
    network = finetuning.build(setting, kind)
    return dataclasses.replace(network, input_shape=(3, pixels, pixels)) if pixels else network


@contextlib.contextmanager
def departing(job: Job, case: str, scans: Floats) -> Iterator[Job]:
    kib, *others = case.split(",")
    asked = dict(each.split("=") for each in others)
    bits, basis = int(asked.pop("bits", 8)), asked.pop("basis", "")
    changes: list[tuple[object, str, object]] = []
    if side := int(asked.pop("side", 0)):

        def in_values(tensor: Patches, values: int) -> Patches:
            tried = tensor._replace(side=side if len(tensor.shape) > 2 else tensor.side)
            kept = values * tried.width // torch.Size(tried.shape).numel()
            return (
                tried._replace(kept=max(1, kept))
                if len(tensor.shape) > 2
                else usual(tensor, values)
            )

        usual = narrowing._in_values
        changes.append((narrowing, "_in_values", in_values))
    if "rate" in asked:
        share = float(asked.pop("rate"))
        changes.append((fine_tuning, "_projection_share", lambda *_: share))
    if asked:
        raise SystemExit(f"{case}: there is no departure called {min(asked)}.")
    if bits < 8:
        changes.append((wire._Int8, "pack", _in_fewer_bits(bits)))
    if basis in (fits := {"drawn": _drawn, "pooled": _pooled, "plain": _plain}):
        changes.append((narrowing, "fitted", fits[basis]))
    elif basis:
        images = network_of(job).images(scans)
        pictures = {
            "noise": lambda count, shape, n: torch.tensor(draws.bell((count, *shape), "noise", n)),
            "scans": lambda count, _, n: images[n * count :][:count],
        }
        changes.append((narrowing, "made_up_pictures", pictures[basis]))
    building._built.cache_clear()
    building._narrow_start.cache_clear()
    with contextlib.ExitStack() as stack:
        for change in changes:
            stack.enter_context(mock.patch.object(*change))
        size: Any = None if kib == "whole" else int(kib) * 8 // min(8, bits)
        yield replace(job, network=replace(job.network, cut_kib=size, cut=FORMATS.get(bits)))


def _in_fewer_bits(bits: int) -> Any:
    pack, levels = wire._Int8.pack, 2 ** (bits - 1) - 1

    def rounded(self: Any, tensor: Tensor, with_zeros: bool = False) -> memoryview:
        rows = tensor.detach().movedim(1, -1).reshape(len(tensor), self.scale_bytes // 4, -1)
        step = rows.abs().amax(2, keepdim=True).clamp(min=1e-30) / levels
        coarse = ((rows / step).round() * step).view(tensor.movedim(1, -1).shape)
        return pack(self, coarse.movedim(-1, 1))

    return rounded


def _drawn(patches: Patches, samples: Tensor, _: object) -> Basis:
    usual = bases.fitted(patches, samples)
    directions = bases._orthonormal(bases._drawn(patches.kept, patches.width))
    mean_code = samples.mean((0, 1) if patches.are_maps else 0) @ directions.T
    return Basis(directions, directions, usual.mean, mean_code, usual.unit)


def _plain(patches: Patches, samples: Tensor, _: object) -> Basis:
    return bases.fitted(patches, samples)


def _pooled(patches: Patches, samples: Tensor, _: object) -> Basis:
    by_place = samples.unflatten(2, (torch.Size(patches.sides).numel(), -1))
    return bases.fitted(patches, by_place.mean(2, keepdim=True).expand_as(by_place).flatten(2))


def first_errors(job: Job, scans: Floats) -> dict[str, float]:
    def features(network: BuiltNetwork) -> Tensor:
        bottom, trunk = network.bottom, network.trunk
        sent = network.wire.pack(bottom.train(bottom.initial, network.images(scans)).output)
        given = trunk.train(trunk.initial, network.wire.unpack(sent)).output
        head = building.as_cut(network.choice, network.setting).parts["head"]
        return dict(head.named_modules()).get("cut_kib.received", torch.nn.Identity())(given)

    def error(found: Tensor, wanted: Tensor) -> float:
        return round(float(found.dist(wanted) / wanted.dist(wanted.mean(0))), 3)

    narrow, wide = network_of(job), network_of(replace(job, network=left_wide(job.network)))
    with torch.no_grad():
        errors = {"features": error(features(narrow), features(wide))}
        bottom, trunk, _ = building.as_cut(job.network, narrow.setting).parts.values()
        if hasattr(bottom, "wide"):
            images, modules = narrow.images(scans), dict(trunk.named_modules())
            codes = narrow.wire.unpack(narrow.wire.pack(bottom(images)))
            widened = modules["cut_kib.received"](codes)
            errors["activations"] = error(widened, bottom.get_submodule("wide")(images))
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("kind", choices=["stand-in", *finetuning.KINDS])
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--npz", type=Path, help="PneumoniaMNIST, for the pretrained networks")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--share", type=float, default=1, help="of the main job's studies")
    parser.add_argument("--sites", type=int, default=40, help="how many of its sites share them")
    parser.add_argument("--epochs", type=int, default=4, help="for the pretrained networks")
    parser.add_argument("--pixels", type=int, default=0, help="likewise, in place of 64 or 56")
    parser.add_argument("--split", choices=["val", "test"], default="test")
    parser.add_argument("--one-model", action="store_true")
    parser.add_argument("--start", action="store_true")
    parser.add_argument("--folded", action="store_true")
    parser.add_argument("--threads", type=int, default=1)
    asked = parser.parse_args()
    for seed in asked.seeds:
        if asked.kind == "stand-in":
            job, studies = load_job(MAIN_JOB), None
            sizes = [*job.founding.values()]
            chosen = [sizes[n * len(sizes) // asked.sites] for n in range(asked.sites)]
            share = asked.share * sum(sizes) / sum(chosen)
            job = replace(job, seed=seed, studies=tuple(round(each * share) for each in chosen))
            timing = Timing(*(ticks * asked.sites / len(sizes) for ticks in Timing()[:2]))
            scans = open_studies(job, job.hospitals[0]).training(draws.permutation(192, "")).scans
        else:
            choice = NetworkChoice(
                build="benchmarks.narrow:build",
                options={"kind": asked.kind, "pixels": asked.pixels},
            )
            job = Job(
                studies=tuple(site.healthy + site.ill for site in finetuning.SITES),
                seed=seed,
                epochs=asked.epochs,
                network=choice,
                data=Data(findings=xrays.FINDINGS),
            )
            dealt = xrays.deal(asked.npz, finetuning.SITES, asked.split, seed)
            sites = (xrays.studies_of(*each, xrays.FINDINGS) for each in dealt)
            studies, timing = dict(zip(job.hospitals, sites, strict=True)), Timing(5, 2)
            scans = dealt[0][0].scans[draws.permutation(192, "")]
        job = replace(job, network=replace(job.network, one_model=asked.one_model))
        for case in asked.cases:
            began = time.process_time()
            threads = ThreadPoolExecutor(asked.threads) if asked.threads > 1 else AtOnce()
            with departing(job, case, scans) as own, threads:
                network, built_s = network_of(own), time.process_time() - began
                if asked.start:
                    found: dict[str, Any] = first_errors(own, scans[-16 if asked.pixels else -64 :])
                else:
                    run = (Folded if asked.folded else Simulation)(own, timing, threads, studies)
                    scores = run.run()
                    found = {each: round(scores["auroc"][each], 4) for each in ("mean", "worst")}
                    found["loss"] = round(statistics.fmean(scores["loss"].values()), 5)
                    found["staleness"] = scores["staleness_steps"]["p50"]
                    if isinstance(run, Folded):
                        found["off_by"] = float(f"{statistics.median(run.disagreements):.1e}")
                bits = min(8, int(dict(re.findall(r"(\w+)=(\w+)", case)).get("bits", 8)))
            found["sent"] = network.activation_shape
            found["bytes"] = network.cut.activation_bytes * bits // 8 + network.cut.feature_bytes
            found |= {"build_s": round(built_s, 1), "cpu_s": round(time.process_time() - began)}
            print(json.dumps({"kind": asked.kind, "seed": seed, "case": case} | found), flush=True)


if __name__ == "__main__":
    main()
