"""The report, `egress`, `status` and the prediction count all that a hospital sends, and alike."""

import asyncio
import contextlib
import json
import math

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job, Pace
from splitledger.config.network import NetworkChoice
from splitledger.config.versions import THIRD
from splitledger.hospital.egress import EgressFile, read_record
from splitledger.hospital.traffic import SentBytes, sending_for
from splitledger.learning.network.building import network_of, whole_cut_of
from splitledger.learning.network.narrowing import bytes_within
from splitledger.learning.settling import statistics_batches
from splitledger.operations.duration import duration
from splitledger.operations.sending import Sending, StudyBytes, study_bytes
from splitledger.operations.thin_links import on_a_link
from splitledger.protocol.ports import PART, Departure
from splitledger.system.concurrency import Waits
from tests import clusters
from tests.learning.test_cutting import CUTS, table_for
from tests.learning.test_narrow_cut import CASES, narrow_job
from tests.repository import ROOT


def test_a_run_sends_what_was_predicted_and_reports_what_its_record_has(tmp_path):
    network = table_for("resnet", CUTS["resnet"]) + '\ncut = "int8"'
    keys = "studies = [330, 320]", "epochs = 2", "trunk_servers = 2", "lease_s = 120"
    wipe = clusters.event(0.5, "wipe", "hospital-1")
    run = clusters.train(tmp_path, *keys, network, "[data]\nheld_out = 40", wipe)
    sent, job = run.report["sent_bytes"], run.folder.job()
    recorded = json.loads(clusters.splitledger("egress", run.folder.root, "--json").stdout)
    for name, own in sent.items():
        totals = {key: each["size_bytes"] for key, each in recorded[name]["by_purpose"].items()}
        assert totals == {key: size for key, size in own.items() if size}
        assert sum(own.values()) == sum(e["size_bytes"] for e in recorded[name]["by_type"].values())
        assert not own["other"]
    assert sent["hospital-1"]["rebuilding"] > 0 == sent["hospital-0"]["rebuilding"]
    assert sum(each["training"] for each in sent.values()) > run.report["activation_bytes"]
    predicted = Sending(job).by_purpose("hospital-0", study_bytes(network_of(job)))
    for purpose in "training", "settling", "scoring":
        assert sent["hospital-0"][purpose] == pytest.approx(predicted[purpose], rel=0.1), purpose


def test_a_growing_record_is_counted_once_and_only_payloads_get_a_purpose(tmp_path):
    def note(kind, step, size_bytes):
        with contextlib.closing(EgressFile(path, b"secret", Waits())) as record:
            asyncio.run(record.note(Departure("trunk-0", kind, step, size_bytes, bytes(16))))

    sent = SentBytes(path := tmp_path / "egress.log")
    assert sent.by_purpose() is None
    note("Activations", "-", 1)
    with sending_for("scoring"):
        note("Activations", "-", 20)
        assert sent.by_purpose()["scoring"] == 20
        note("Recompute", "-", 300)
        note(PART, "hospital-0/1/0", 1500)
        note("Activations", "hospital-0/1/0", 4000)
    purposes = [line.purpose for line in read_record(path, b"secret")]
    assert purposes == ["other", "scoring", "control", "training", "training"]
    assert [len(line.split()) for line in path.read_text().splitlines()] == [7, 8, 7, 7, 7]
    with path.open("ab") as file:
        file.write(b"\xff damaged\n1.0 trunk-0 Activations - 5")
    assert [sent.by_purpose()[each] for each in purposes] == [1, 20, 300, 4000, 4000]


@pytest.mark.parametrize("case", ["tokens", "views with skips", "one model with views"])
@pytest.mark.parametrize("kib", [4, 40])
def test_the_listed_size_of_a_narrow_cut_is_that_of_the_built_network(case, kib):
    kind, keys = CASES[case]
    network = network_of(job := narrow_job(kind, kib, keys))
    listed = bytes_within(job.network, whole_cut_of(job.network, network.setting))
    assert listed == (network.cut.activation_bytes, network.cut.feature_bytes)


@pytest.mark.parametrize(
    ("mbit_s", "keys", "is_quick"),
    [
        (10_000, {}, True),
        (1000, {"cut": "sparse"}, True),
        (100, {"cut_kib": 32}, True),
        (20, {"cut_kib": 32}, False),
    ],
)
def test_the_mildest_setting_that_is_quick_enough_is_suggested(mbit_s, keys, is_quick):
    found = on_a_link(Job(studies=(20_000, 180_000)), mbit_s)
    assert (found.suggested.keys, found.is_quick) == (keys, is_quick)
    assert found.own.cost.hospital == "hospital-1"
    assert 1 < found.own.cost.link_s / (180_000 * 2**19 * 8e-6 / mbit_s) < 1.04


def test_the_suggested_size_follows_that_of_the_whole_cut():
    job = narrow_job(kib=None)
    whole_kib = 4 * math.prod(network_of(job).activation_shape) / 1024
    assert whole_kib != 512
    assert on_a_link(job, 1e-6).suggested.keys == {"cut_kib": math.ceil(whole_kib / 16)}


def test_the_predicted_time_on_a_link_includes_settling_and_scoring():
    job = Job(studies=(256,), network=NetworkChoice(cut="int8"))
    paced = replace(job, pace=(Pace(target="hospital-0", link_mbit_s=0.1),))
    batches_s = (8 + 2 * (8 + 2)) * 32 * 2**17 * 8e-6 / 0.1
    assert batches_s < duration(Sending(paced), 4).total_seconds() < 1.1 * batches_s


def test_studies_that_were_counted_take_the_place_of_the_planned_ones():
    job, study = narrow_job(), StudyBytes(whole=1000, usual=1000, features=10)
    sent = Sending(job, {"hospital-0": (10, 500)}).by_purpose("hospital-0", study)
    assert (sent["training"], sent["scoring"]) == (10 * 1010, 2 * 500 * 1000)


def test_cuts_weighs_a_link_for_a_whole_model_and_for_three_parts(tmp_path):
    table = table_for("resnet", CUTS["resnet"]) + "\ncut_kib = 4"
    job = clusters.write_job(tmp_path, "studies = [64]", table)
    found = json.loads(clusters.splitledger("cuts", job, "--link-mbit-s", 10, "--json").stdout)
    [own] = (row for row in found["first"] if row["layer"] == CUTS["resnet"][0])
    assert own["step_bytes"] == 32 * found["link"]["job"]["study_bytes"] <= 32 * 4096
    assert own["sent_bytes"] == found["link"]["job"]["sent_bytes"]
    main_job = ROOT / "examples/alliance.toml"
    said = clusters.splitledger("cuts", main_job, "--link-mbit-s", 100).stdout
    assert "0:08:0" in said and "Suggested: cut_kib = 32." in said
    said = clusters.splitledger("cuts", main_job, "--link-mbit-s", 0, status=2).stderr
    assert "`--link-mbit-s` cannot be 0" in said


@pytest.mark.parametrize(("batch_size", "batches"), [(64, 8), (32, 8), (20, 13), (4, 32)])
def test_only_a_new_job_measures_its_statistics_on_fewer_batches(batch_size, batches):
    job = Job(studies=(4096,), batch_size=batch_size)
    assert statistics_batches(job) == batches
    assert statistics_batches(replace(job, versions=THIRD)) == 32
