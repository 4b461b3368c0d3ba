"""Trains a job in one process while its last site sends noise, and prints what the others learned.

    python -m benchmarks.poison examples/pneumonia.toml --scale 30 --rule median

The noise takes the place of the feature gradient, and is `scale` times as large. At 0 the site is
honest. The rules are: none, a fixed bound of 100, and the one that the log applies.
"""

import argparse
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.staleness import Simulation, Site, Timing
from splitledger.config.job import load_job
from splitledger.learning.layout import split
from splitledger.protocol.rounds import norm_bound, norm_weight, usual_norm


class Poisoner:
    """A hospital's model, but for what it sends back."""

    def __init__(self, model, scale: float) -> None:
        self._model, self._scale = model, scale

    def __getattr__(self, name: str):
        return getattr(self._model, name)

    def begin(self, state: bytes, batch: int):
        own = self._model.begin(state, batch)
        turn = own.turn

        def noise(features) -> bytes:
            true = np.frombuffer(turn(features), np.float32)
            drawn = np.random.default_rng(batch).standard_normal(len(true), np.float32)
            return (drawn * true.std() * np.float32(self._scale)).tobytes()

        own.turn = noise
        return own


class Poisoned(Simulation):
    def arm(self, scale: float, rule: str) -> None:
        self.rule, self.usual, self.honest_weights = rule, {}, []
        self.hostile = self.sites[self.job.hospitals[-1]] if scale else None
        if self.hostile:
            self.hostile.model = Poisoner(self.hostile.model, scale)

    def weigh(self, site: Site, gradient: bytes) -> float:
        norm = float(np.linalg.norm(np.frombuffer(split(gradient)[1], np.float32)))
        bound = norm_bound(sorted(self.usual.values()), len(self.sites) - len(self.usual))
        self.usual[id(site)] = usual_norm(self.usual.get(id(site)), min(norm, bound))
        by_rule = {"none": 1, "fixed": min(1, 100 / norm), "median": norm_weight(norm, bound)}
        if site is not self.hostile:
            self.honest_weights.append(by_rule[self.rule])
        return by_rule[self.rule]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("job", type=Path)
    parser.add_argument("--scale", type=float, default=0)
    parser.add_argument("--rule", choices=["none", "fixed", "median"], default="median")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(2) as threads:
        simulation = Poisoned(load_job(arguments.job), Timing(8, 4), threads)
        simulation.arm(arguments.scale, arguments.rule)
        *honest, _ = simulation.run()["auroc"]["hospitals"].values()
    weights = simulation.honest_weights
    result = {"auroc": statistics.fmean(honest), "honest_steps": len(weights)}
    print(json.dumps(result | {"weighed_down": sum(weight < 1 for weight in weights)}))


if __name__ == "__main__":
    main()
