"""`baseline` and `fit` train as the job says, and name the keys that they leave out."""

import logging

import pytest
from msgspec.structs import replace

from splitledger.audit.baseline import Inherited, train_baseline
from splitledger.config.job import load_job
from splitledger.data.opening import open_hospital
from splitledger.data.sides import Sides
from splitledger.errors import FatalError
from splitledger.learning.best_epoch import ScoredEpoch, best_epoch
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Measure, Scores
from splitledger.results.fit import fit
from tests.keys import effects
from tests.keys.project import write_keys
from tests.keys.table import ERRATIC, FOLDER, FROZEN, NPZ, NUMBERS, ONE_MODEL, PARTS, options, rates
from tests.repository import EXAMPLES

MACHINES = {
    **{"trunk_servers": 16, "zones": 3, "in_flight": 9, "lease_s": 5.0, "trunk_memory_mib": 1},
    **{"retire_after_s": 9.0, "timing.silence_s": 3.0, "disks.mirror": True},
    **{"numerics.threads_a_pass": 2, "training.staleness_steps": 1, "training.look_ahead": False},
    **{"pace.target": "hospital-1", "pace.rtt_ms": 40},
    **{"event.at": 0.5, "event.action": "kill", "event.target": "trunk-9"},
}


@pytest.mark.parametrize("keys", [{}, ONE_MODEL], ids=["apart", "one model"])
def test_a_frozen_baseline_ends_with_the_weights_that_it_started_from(home, keys: dict) -> None:
    job = load_job(write_keys(home / "job-0.toml", FROZEN | keys | {"start.run": "earlier"}))
    earlier = job if keys else replace(job, seed=5)  # one model must keep its public bottom
    own_part = open_hospital(earlier, "hospital-0", b"secret").initial_state()
    trunk = Trunk(replace(job, seed=5)).initial_state()
    ended = train_baseline(job, None, Inherited(trunk, own_part))
    before, after = decode(own_part) | decode(trunk), decode(ended.own_part) | decode(ended.trunk)
    weights = [name for name in before if name.endswith((".weight", ".bias"))]
    assert len(weights) == 6 and all(before[name].equal(after[name]) for name in weights)


def test_keys_about_machines_change_nothing_in_a_baseline(home) -> None:
    plain = effects.baseline(write_keys(home / "job-0.toml", NPZ))
    assert effects.baseline(write_keys(home / "job-0.toml", NPZ | MACHINES)) == plain
    effects.acceptance(EXAMPLES / "alliance.toml")


def test_a_hospital_alone_adds_no_noise_and_is_told_so(home, capsys) -> None:
    plain = effects.baseline(write_keys(home / "job-0.toml", NPZ), "hospital-0")
    assert not capsys.readouterr().err
    keys = {"privacy.label_epsilon": 0.1, "privacy.scan_noise": 2.0, "network.cut": "int8"}
    keys |= ONE_MODEL | {"numerics.trunk": "bfloat16"}
    assert effects.baseline(write_keys(home / "job-0.toml", NPZ | keys), "hospital-0") == plain
    said = capsys.readouterr().err
    assert all(f"`{key}` is not applied" in said for key in keys)


def test_a_baseline_keeps_the_epoch_that_scores_best(home) -> None:
    """With SGD at a constant rate, a shorter job trains exactly the first epochs of a longer."""
    keys = ERRATIC | {"training.optimiser": "sgd", "training.momentum": 0.9, "epochs": 6}
    job = load_job(write_keys(home / "job-0.toml", keys))
    every = [train_baseline(replace(job, epochs=n), None) for n in range(1, job.epochs + 1)]
    best = max(every, key=lambda epoch: sum(each.mean for each in epoch.scores.values()))
    assert best.number < job.epochs
    assert (
        train_baseline(replace(job, training=replace(job.training, keep_best=True)), None) == best
    )


def test_a_baseline_reports_its_last_and_its_best_epoch_under_a_runs_keys(home) -> None:
    plain = effects.baseline(write_keys(home / "job-0.toml", ERRATIC))
    kept = effects.baseline(write_keys(home / "job-0.toml", ERRATIC | {"training.keep_best": True}))
    assert kept["auroc"] == plain["auroc"] and kept["best"]["epoch"] < ERRATIC["epochs"]
    assert kept["best"]["auroc"]["mean"] > plain["auroc"]["mean"]


@pytest.mark.parametrize("part", ["bottom", "head"])
def test_fit_trains_what_was_frozen_only_to_keep_an_earlier_runs_weights(home, part: str) -> None:
    def fitted(keys: dict) -> bytes:
        job = load_job(write_keys(home / "job-0.toml", FOLDER | {"start.run": "earlier"} | keys))
        state = decode(fit(job, job.scans, Trunk(job).initial_state(), Sides(), 1, id)[0].own_part)
        return [each.tolist() for name, each in sorted(state.items()) if name.startswith(part)]

    frozen = options(fixed=[part])
    assert fitted(frozen) == fitted({}) != fitted(frozen | {"start.run": None})


def test_a_baseline_that_diverges_says_so(home) -> None:
    keys = NUMBERS | rates(1, *PARTS) | {"training.optimiser": "sgd", "privacy.scan_noise": 100.0}
    keys |= {"training.schedule": "constant", "epochs": 50}
    with pytest.raises(FatalError, match="has diverged"):
        effects.baseline(write_keys(home / "job-0.toml", keys))


def test_fit_keeps_the_best_epoch_and_says_that_it_adds_no_noise(home, caplog) -> None:
    keys = FOLDER | rates(0.3, *PARTS) | {"scans.held_out_share": 0.5, "privacy.scan_noise": 1.0}

    def fitted(more: dict) -> tuple[float, int]:
        job, told = load_job(write_keys(home / "job-0.toml", keys | more)), []
        with caplog.at_level(logging.WARNING):
            scores = fit(job, job.scans, Trunk(job).initial_state(), Sides(), 9, told.append)[2]
        return scores.mean, len(told)

    last, best = fitted({}), fitted({"training.keep_best": True})
    assert best[0] > last[0] and fitted({"training.patience": 1})[1] < best[1] == last[1]
    assert "`privacy.scan_noise` is not applied" in caplog.text


@pytest.mark.parametrize(
    ("means", "higher_is_better", "patience", "best", "trained"),
    [
        ([[0.6], [0.8], [0.8], [0.7]], True, None, 2, 4),
        ([[0.6], [0.5], [0.8]], False, None, 2, 3),
        ([[0.6], [0.8], [0.7], [0.7], [0.9]], True, 2, 2, 4),
        ([[0.5, 0.5], [0.9, None]], True, None, 1, 2),
        ([[0.5, 0.5], [0.1, None]], False, None, 1, 2),
        ([[None], [None], [None]], True, 1, 3, 3),
    ],
)
def test_the_choice_of_an_epoch(means, higher_is_better, patience, best, trained) -> None:
    def scores(mean: float | None) -> Scores:
        return Scores(0, "metric", {"spot": Measure(mean, {})}, higher_is_better)

    epochs = (
        ScoredEpoch(number, b"", b"", b"", dict(enumerate(map(scores, each))))
        for number, each in enumerate(means, start=1)
    )
    assert best_epoch(epochs, patience).number == best
    assert len([*epochs]) == len(means) - trained
