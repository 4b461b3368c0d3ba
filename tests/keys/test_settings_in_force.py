"""The report lists every setting, and a job that spells those out trains the same weights."""

import json

import pytest

from splitledger.config.job import Job, load_job
from splitledger.console.report.settings import in_force
from tests.keys import effects
from tests.keys.project import write_keys
from tests.keys.table import FOLDER, NPZ, ONE_MODEL, PARTS, WHOLE, options, rates
from tests.keys.test_every_key import keys_of


def settings_of(home, keys: dict) -> dict:
    settings = in_force(load_job(write_keys(home / "job-0.toml", keys)))
    return json.loads(json.dumps(settings, allow_nan=False))


def test_the_defaults_are_those_of_the_formulas() -> None:
    settings = in_force(Job(studies=(32 * 625, 32 * 299_375)))
    training = settings["training"]
    assert (training["round_steps"], training["staleness_steps"]) == (24, 144)
    assert training["trunk"] == {
        "optimiser": "muon",
        "learning_rate": pytest.approx(0.015 * (3125 / 12_500) ** 0.5),
        "momentum": 0.95,
        "weight_decay": pytest.approx(5 / (0.0075 * 12_500)),
        "other_weights": {},
    }
    assert training["bottom"]["hospital-0"]["learning_rate"] == pytest.approx(0.04)
    assert training["head"]["hospital-1"]["optimiser"] == "adam"
    assert (settings["network"]["cut"], settings["data"]["held_out"]) == ("float32", 2048)


def test_the_values_are_those_that_trained_the_weights(home) -> None:
    given = NPZ | {"studies": [32, 32]}
    training = settings_of(home, given)["training"]
    usual = effects.weights(home / "job-0.toml")
    spelt = rates(training["bottom"]["hospital-1"]["learning_rate"], "bottom")
    spelt |= rates(training["trunk"]["learning_rate"], "trunk")
    spelt |= {f"training.{key}": training["trunk"][key] for key in ("momentum", "weight_decay")}
    spelt |= {f"training.{key}": training[key] for key in ("round_steps", "staleness_steps")}
    assert effects.weights(write_keys(home / "job-0.toml", given | spelt)) == usual


def test_no_key_is_missing(home) -> None:
    settings = settings_of(home, NPZ)
    for table in "network", "data", "privacy", "numerics", "timing", "disks", "versions":
        keys = {key.partition(".")[2] for key in keys_of(Job) if key.startswith(f"{table}.")}
        assert keys <= settings[table].keys()
    of_parts = {f"training.{key}" for key in ("optimiser", "momentum", "weight_decay")}
    of_parts |= rates(0, *PARTS).keys()
    keys = {key for key in keys_of(Job) if key.startswith("training.")} - of_parts
    assert {key.partition(".")[2] for key in keys} <= settings["training"].keys()


@pytest.mark.parametrize("keys", [NPZ | {"start.run": "earlier"}, FOLDER], ids=["npz", "scans"])
def test_no_place_on_this_machine_is_named(home, keys: dict) -> None:
    assert home.name not in str(settings_of(home, keys))


def test_it_tells_what_the_network_has_decided(home) -> None:
    keys = NPZ | options(own=["head"], slows=True) | rates(0, "trunk") | ONE_MODEL
    training = (settings := settings_of(home, keys))["training"]
    assert training["bottom"]["hospital-0"] == training["trunk"] == {"optimiser": None}
    assert training["head"]["optimiser"] == "AdamW" and training["schedule"] == "the network's own"
    assert [group["lr"] for group in training["head"]["param_groups"]] == [0.02]
    assert settings["network"]["cut"] == "sparse" and settings["privacy"]["common_start"]


def test_pretrained_weights_have_rates_of_their_own(home) -> None:
    trunk = settings_of(home, WHOLE | {"network.weights": "first.safetensors"})["training"]["trunk"]
    rates = {each["learning_rate"] for each in trunk["other_weights"].values()}
    assert len(rates) == 2 and trunk["learning_rate"] not in rates
