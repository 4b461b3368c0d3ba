"""Tunes the trunk's learning rate with Optuna, which ends poor trials early.

    pip install optuna
    python examples/tuning/sweep.py JOB.toml FOLDER [--trials 10]

Each trial is a run in FOLDER, and is judged by its validation scores alone. Run the command again
to add trials. Evaluate only the best run on the test split.
"""

import argparse
from pathlib import Path

import optuna

import splitledger


def sweep(job: Path, folder: Path, trials: int) -> optuna.Study:
    def objective(trial: optuna.Trial) -> float:
        def on_epoch(scores: dict) -> None:
            if scores["mean"] is not None:
                trial.report(scores["mean"], scores["epoch"])
            if trial.should_prune():
                raise optuna.TrialPruned  # which stops the run

        rate = trial.suggest_float("trunk_learning_rate", 1e-4, 3e-2, log=True)
        run, training = folder / f"trial-{trial.number}", {"trunk_learning_rate": rate}
        report = splitledger.train(run, job, training=training, on_epoch=on_epoch)
        return (report["best"] or report)[report["metric"].lower()]["mean"]

    folder.mkdir(parents=True, exist_ok=True)
    study = optuna.create_study(
        storage=f"sqlite:///{folder.resolve()}/optuna.db",
        study_name="sweep",
        load_if_exists=True,
        direction="maximize",  # for a regression's error, "minimize"
        pruner=optuna.pruners.MedianPruner(n_startup_trials=3),
    )
    study.optimize(objective, trials, catch=[splitledger.FatalError])  # as when a trial diverges
    return study


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("job", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--trials", type=int, default=10)
    best = sweep(**vars(parser.parse_args())).best_trial
    print(f"The best is trial-{best.number}, with {best.value:.3f} at {best.params}.")
