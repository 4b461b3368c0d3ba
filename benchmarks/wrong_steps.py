"""What a hospital's model loses if it is rebuilt past a step that was saved wrongly.

    python -m benchmarks.wrong_steps --seed 1 --steps 300 600

The stand-in trains in one process, without staleness. One feature is 0.1% too large in each
hospital's tenth step. Each hospital is then rebuilt on the trunk's versions as they were.
"""

import argparse

import numpy as np
import safetensors.numpy

from splitledger.config.job import USUAL_BATCH_SIZE, Data, Job
from splitledger.learning import numerics
from splitledger.protocol.models import RoundFacts

WRONG_BATCH = 9


def spoilt(features: bytes) -> bytes:
    values = np.frombuffer(features, np.float32).copy()
    values[values.argmax()] *= 1.001
    return values.tobytes()


def apart(lost: bytes, rebuilt: bytes, part: str) -> float:
    """Returns the distance of that part's weights, as a share of their norm."""
    one, other = (safetensors.numpy.load(bytes(each)) for each in (lost, rebuilt))
    names = [name for name in one if name.startswith(part)]
    then, now = (np.concatenate([each[name].ravel() for name in names]) for each in (one, other))
    return float(np.linalg.norm(now - then) / np.linalg.norm(then))


def measure(job: Job) -> None:
    from splitledger.audit.baseline import mock_secret
    from splitledger.audit.models import evaluate, train_step
    from splitledger.data.opening import open_studies
    from splitledger.learning.hospital import BottomAndHead
    from splitledger.learning.trunk import Trunk

    trunk, names = Trunk(job), job.hospitals
    models = {n: BottomAndHead(job, n, mock_secret(job, n), open_studies(job, n)) for n in names}
    steps = [(name, batch) for name in names for batch in range(job.steps_of(name))]
    steps.sort(key=lambda step: step[1] / job.steps_of(step[0]))
    lost = {name: model.initial_state() for name, model in models.items()}
    rebuilt, state, total = dict(lost), trunk.initial_state(), None
    served, size = trunk.served(state), job.round_steps
    for index, (name, batch) in enumerate(steps):
        model, progress = models[name], index / len(steps)
        outer = model.begin(lost[name], batch)
        inner = trunk.forward(served, outer.activations)
        features = spoilt(inner.features) if batch == WRONG_BATCH else inner.features
        back, gradient = inner.backward(outer.turn(features))
        lost[name] = model.apply(lost[name], outer.finish(back), progress)
        own, _ = train_step(model, rebuilt[name], batch, trunk, served)
        rebuilt[name] = model.apply(rebuilt[name], own, progress)
        total = trunk.add(total, [(1.0, gradient)])
        if (index + 1) % size == 0:
            facts = RoundFacts((index + 1) // size, size, size, size / 2, progress)
            state, total = trunk.advance(state, total, facts), None
            served = trunk.served(state)
    for name, model in models.items():
        then, now = (evaluate(model, each[name], trunk, served).mean for each in (lost, rebuilt))
        bottom, head = (apart(lost[name], rebuilt[name], part) for part in ("bottom", "head"))
        print(
            f"{job.steps_of(name)} steps: AUROC {then:.4f} lost, {now:.4f} rebuilt. The bottoms "
            f"are {bottom:.1%} apart, and the heads {head:.1%}."
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, nargs="+", default=[300, 600], help="of each hospital")
    given = parser.parse_args()
    numerics.pin()
    studies = tuple(USUAL_BATCH_SIZE * each for each in given.steps)
    measure(Job(studies=studies, seed=given.seed, data=Data(held_out=1024)))


if __name__ == "__main__":
    main()
