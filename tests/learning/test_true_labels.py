"""A finding that only the noise of `label_epsilon` has trained is known as such in later jobs."""

import types

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from torch import nn

from splitledger import SplitNetwork
from splitledger.config.job import Privacy, Start
from splitledger.config.versions import NEWEST, THIRD
from splitledger.errors import BadInputError
from splitledger.hospital.job_records import CENSUS
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch, Studies, census_of
from splitledger.learning.trunk import Trunk
from splitledger.results import true_labels
from splitledger.results.model import TrainedModel
from splitledger.storage.files import with_checksum
from tests.learning.one_site import FINDINGS, job_of

SCANS = np.random.default_rng(0).normal(size=(8, 1, 8, 8)).astype(np.float32)


def build(setting):
    trunk = nn.Sequential(nn.Flatten(), nn.Linear(4, 4))
    return SplitNetwork(
        bottom=nn.Conv2d(1, 4, 8), trunk=trunk, head=nn.Linear(4, 3), input_shape=(1, 8, 8)
    )


def trained(folder, labelled, epsilon, versions, start, **network):
    """Returns the model after one step of a job in which these findings have labels."""
    labels = np.float32([[n % 2 if f in labelled else np.nan for f in FINDINGS] for n in range(8)])
    census = census_of([each.tobytes() for each in SCANS], labels)
    privacy = Privacy(label_epsilon=epsilon)
    job = job_of(build, network=network, studies=(8,), privacy=privacy, versions=versions)
    job = replace(job, start=start and Start(run="earlier"))

    def read(rows):
        return Batch(SCANS[rows], labels[rows])

    folder.mkdir()
    if start:
        Credentials(folder).start.write_bytes(start)
    if epsilon:
        (folder / CENSUS).write_bytes(with_checksum(msgspec.json.encode(census)))
    studies = Studies(FINDINGS, read, read, 8, census=lambda: census)
    site, trunk = BottomAndHead(job, "hospital-0", b"secret", studies, start), Trunk(job)
    own = site.begin(state := site.initial_state(), 0)
    inner = trunk.forward(trunk.served(trunk.initial_state()), own.activations)
    state = site.apply(state, own.finish(inner.backward(own.turn(inner.features))[0]), 0)
    config = types.SimpleNamespace(name="hospital-0", credentials=folder)
    return TrainedModel(job, b"", FINDINGS, network_of(job), state, {}, config, None, None, None)


@pytest.fixture
def last_of(tmp_path, monkeypatch):
    """Trains a chain of jobs, of which only the last `kept` still have their folders."""

    def train(*jobs, kept=1):
        chain, model = [], None
        for number, job in enumerate(jobs):
            model = trained(tmp_path / str(number), *job, model and model.own_part)
            chain.insert(0, (model.job, Credentials(model.config.credentials)))
        monkeypatch.setattr(true_labels, "_chain_of", lambda *_: iter(chain[:kept]))
        return model

    return train


CHAINS = {  # each job's labelled findings and ε, and then the findings without any label
    "the same table": ([("a", 0.1), ("a", 0.1)], "bc"),
    "three jobs": ([("a", 0.1), ("b", 0.1), ("b", 0.1)], "c"),
    "then unprotected": ([("a", 0.1), ("b", None)], "c"),
    "first unprotected": ([("ab", None), ("a", 0.1)], "c"),
    "all at some time": ([("c", 0.1), ("ab", 0.1)], ""),
}


@pytest.mark.parametrize("name", CHAINS)
def test_the_weights_alone_say_which_findings_had_no_label(last_of, caplog, name):
    jobs, unlabelled = CHAINS[name]
    model = last_of(*((*each, NEWEST) for each in jobs))
    assert not model.untrained.findings  # as what is shared must not tell
    assert model.for_own_eyes().untrained.findings == [*unlabelled] and not caplog.text


@pytest.mark.parametrize("name", CHAINS)
def test_a_census_says_it_for_weights_of_an_earlier_release(last_of, caplog, name):
    (*earlier, last), unlabelled = CHAINS[name]
    model = last_of(*((*each, THIRD) for each in earlier), (*last, NEWEST), kept=3)
    assert model.for_own_eyes().untrained.findings == [*unlabelled] and not caplog.text


def test_and_for_a_stored_job_that_started_from_another(last_of):
    model = last_of(("ab", 0.1, THIRD), ("a", 0.1, THIRD), kept=2)
    assert model.for_own_eyes().untrained.findings == ["c"]
    with pytest.raises(BadInputError, match="no label for c"):
        model.for_export(may_reveal=False)


def test_a_hospital_is_told_if_that_census_is_gone(last_of, caplog):
    model = last_of(("ab", 0.1, THIRD), ("a", 0.1, NEWEST))
    assert not model.for_own_eyes().untrained.findings
    assert "cannot tell whether a true label has trained b, c" in caplog.text


@pytest.mark.parametrize("epsilon", [0.1, None])
def test_one_model_warns_that_a_small_site_may_hide_a_gap(tmp_path, caplog, epsilon):
    trained(tmp_path / "0", "ab", epsilon, NEWEST, None, one_model=True).for_own_eyes()
    assert ("numbers for c even if" in caplog.text) == bool(epsilon)
