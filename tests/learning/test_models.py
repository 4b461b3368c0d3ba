"""What the protocol relies on from the two models: pure, repeatable, and wary of NaN."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from splitledger.audit.models import train_step
from splitledger.config.job import Job, Privacy
from splitledger.config.training import Training, length_warning
from splitledger.config.versions import FIRST, NEWEST
from splitledger.data.opening import open_hospital
from splitledger.learning.tasks.findings import auroc
from splitledger.learning.tensors import decode
from splitledger.learning.terms import fingerprint
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import NonFiniteError, RoundFacts
from tests.learning.plain import weights_in

JOB = Job(studies=(32 * 1000 + 3,))
SHORT_BATCH = 1000


@pytest.fixture(scope="module")
def hospital():
    return open_hospital(JOB, "hospital-0", b"secret")


@pytest.fixture(scope="module")
def trunk():
    return Trunk(JOB)


def step(hospital, trunk, batch=SHORT_BATCH):
    served = trunk.served(trunk.initial_state())
    return train_step(hospital, hospital.initial_state(), batch, trunk, served)


def test_a_step_moves_16_mib_each_way_without_copying_or_changing_them(hospital, trunk) -> None:
    outer = hospital.begin(hospital.initial_state(), 0)
    sent = bytes(outer.activations)
    inner = trunk.forward(trunk.served(trunk.initial_state()), outer.activations)
    gradient, _ = inner.backward(outer.turn(inner.features))
    outer.finish(gradient)

    assert len(sent) == len(gradient) == 16 << 20 == 32 * trunk.cut.activation_bytes
    assert outer.activations == sent
    np.frombuffer(outer.activations, np.float32)[0] = 7
    assert outer._bottom.output[0, 0, 0, 0] == 7


def test_threads_and_buffers_change_no_bit(hospital, trunk) -> None:
    with ThreadPoolExecutor(3) as threads:
        results = {*threads.map(lambda _: step(hospital, trunk), range(6))}
    assert results == {step(hospital, trunk)}

    served = trunk.served(trunk.initial_state())
    aligned = hospital.begin(hospital.initial_state(), SHORT_BATCH).activations
    buffers = [aligned, bytes(aligned), memoryview(bytearray(b"four" + aligned))[4:]]
    assert len({trunk.forward(served, buffer).features for buffer in buffers}) == 1


def test_a_sum_does_not_depend_on_how_it_is_grouped(hospital, trunk) -> None:
    terms = [(weight, step(hospital, trunk, n)[1]) for n, weight in enumerate([1.0, 0.3, 1.0])]
    whole = trunk.add(None, terms)
    assert whole == trunk.add(trunk.add(None, terms[:1]), terms[1:])
    expected = sum(weight * decode(term)["trunk.conv1.weight"] for weight, term in terms)
    torch.testing.assert_close(decode(whole)["trunk.conv1.weight"], expected)


@pytest.mark.parametrize("poison", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("place", ["activations", "features", "feature gradient", "gradient"])
def test_a_non_finite_value_is_caught_by_whoever_receives_it(
    hospital, trunk, place, poison
) -> None:
    outer = hospital.begin(hospital.initial_state(), SHORT_BATCH)
    served = trunk.served(trunk.initial_state())
    inner = trunk.forward(served, outer.activations)
    alive = int(np.frombuffer(outer.activations, np.float32).argmax())  # ReLU lets this one by
    receive, message, index = {
        "activations": (lambda sent: trunk.forward(served, sent), outer.activations, alive),
        "features": (outer.turn, inner.features, 5),
        "feature gradient": (inner.backward, inner.features, 5),
        "gradient": (outer.finish, outer.activations, alive),
    }[place]
    values = np.frombuffer(message, np.float32).copy()
    values[index] = poison
    with pytest.raises(NonFiniteError):
        receive(values.tobytes())


def test_the_secret_decides_the_bottom_and_the_order_but_not_the_head(hospital) -> None:
    other = open_hospital(JOB, "hospital-0", b"another")
    ours, theirs = decode(hospital.initial_state()), decode(other.initial_state())
    assert not torch.equal(ours["bottom.conv.weight"], theirs["bottom.conv.weight"])
    assert torch.equal(ours["head.linear.weight"], theirs["head.linear.weight"])
    assert not np.array_equal(hospital.read(0).scans, other.read(0).scans)


def moved(trunk, gradient, weight=5.0, staleness=0.0):
    """How far one round moves a matrix, and how far it moves the one that is served."""
    before = trunk.initial_state()
    total = trunk.add(None, [(weight / 5, gradient)] * 5)
    after = trunk.advance(before, total, RoundFacts(1, 5, weight, staleness, 0.1))
    name = "trunk.conv2.weight"
    return [
        weights_in(state)[name] - decode(before)[name] for state in (after, trunk.served(after))
    ]


def test_served_weights_run_ahead_by_most_of_the_staleness(hospital, trunk) -> None:
    real, served = moved(trunk, step(hospital, trunk)[1], staleness=15)
    assert real.norm() > 0.01
    torch.testing.assert_close(served, (1 + 0.75 * 3) * real)


def test_a_round_of_late_steps_moves_the_trunk_less(hospital, trunk) -> None:
    _, gradient = step(hospital, trunk)
    (full, _), (late, _) = moved(trunk, gradient), moved(trunk, gradient, weight=0.05)
    assert late.norm() / full.norm() == pytest.approx(0.1, rel=0.01)


def test_a_learning_rate_of_zero_freezes_the_trunk(hospital, trunk) -> None:
    frozen = Trunk(Job(studies=JOB.studies, training=Training(trunk_learning_rate=0)))
    real, served = moved(frozen, step(hospital, trunk)[1], staleness=15)
    assert not real.any() and not served.any()


def test_a_site_that_trains_on_after_the_rest_still_learns(hospital, trunk) -> None:
    before = hospital.initial_state()
    after = hospital.apply(before, step(hospital, trunk)[0], progress=0.9999)
    change = decode(after)["bottom.conv.weight"] - decode(before)["bottom.conv.weight"]
    assert change.norm() > 0.01


def test_centring_weakens_only_what_a_batch_asks_for_alike(hospital) -> None:
    activations = hospital.begin(hospital.initial_state(), 0).activations

    def gradient(optimiser, pulled):
        trunk = Trunk(Job(studies=(32,), training=Training(optimiser=optimiser)))
        inner = trunk.forward(trunk.served(trunk.initial_state()), activations)
        return decode(inner.backward(pulled.tobytes())[1])["trunk.linear.weight"]

    alike = np.tile(np.arange(128, dtype=np.float32), (32, 1))
    opposed = alike * np.float32([[1], [-1]] * 16)
    for pulled, share in [(alike, 0.3), (opposed, 1)]:
        plain = share * gradient("adam", pulled)
        assert (gradient("muon", pulled) - plain).norm() < 1e-4 * plain.norm()


@pytest.mark.parametrize("is_common", [False, True])
def test_bottoms_start_alike_only_if_the_job_says_so(is_common) -> None:
    job = Job(studies=(32,), privacy=Privacy(common_start=is_common))
    one, two = (open_hospital(job, "hospital-0", key).initial_state() for key in (b"one", b"two"))
    assert (one == two) == is_common


def test_only_a_job_that_is_short_for_its_servers_is_warned_of() -> None:
    assert length_warning(100_000, 16) is None and length_warning(10, 3) is None
    assert "`trunk_servers = 16`" in length_warning(25_000, 64)
    assert length_warning(25_000, 16) is None


def test_auroc_counts_ties_as_half_and_needs_both_classes() -> None:
    values = np.array([0.1, 0.4, 0.4, 0.8], np.float32)
    assert auroc(values, np.array([0, 0, 1, 1], np.float32)) == 3.5 / 4
    assert auroc(values, np.ones(4, np.float32)) is None


def fingerprint_after(change, versions):
    """In a new process, which must not have needed torch to pin it, nor its slow imports after."""
    script = f"""
import os, sys
from splitledger.learning import numerics
numerics.pin()
assert "torch" not in sys.modules
{change}
from splitledger.config.job import Job
from splitledger.learning.terms import fingerprint
from splitledger.config.versions import Versions
print(fingerprint(Job(studies=(1,), versions={versions!r})))
assert not {{"sympy", "torch._dynamo"}} & sys.modules.keys()
"""
    return subprocess.check_output([sys.executable, "-c", script], text=True).strip()


@pytest.mark.parametrize(
    ("versions", "kernels"),
    [(FIRST, "ONEDNN_MAX_CPU_ISA='SSE41'"), (NEWEST, "ATEN_CPU_CAPABILITY='default'")],
)
def test_the_fingerprint_is_repeatable_and_notices_other_kernels(versions, kernels) -> None:
    """With the chains, the stand-in does not use oneDNN at all."""
    own = fingerprint(Job(studies=(1,), versions=versions))
    assert fingerprint_after("", versions) == own
    assert fingerprint_after(f"os.environ.update({kernels})", versions) != own
