"""Weights of release 0.4.0 do not say which findings had labels, so their jobs' counts must."""

import shutil
from pathlib import Path

import msgspec
import pytest

from splitledger.config.folder import RunFolder
from splitledger.hospital.job_records import CENSUS
from splitledger.learning.studies import Census
from splitledger.learning.untrained import UNKNOWN
from splitledger.results.true_labels import truly_trained
from splitledger.storage.files import part_path, read_line, with_checksum
from tests.stored.folders import SITES, unpack


def lose_the_first_findings_labels(folder: RunFolder) -> None:
    path = folder.credentials(SITES[0]) / CENSUS
    census = msgspec.json.decode(read_line(path), type=Census)
    census.missing[0] = census.studies
    path.write_bytes(with_checksum(msgspec.json.encode(census)))


@pytest.mark.parametrize(("case", "wanted"), [("none", 0), ("the first", 1), ("lost", UNKNOWN)])
def test_a_kit_looks_back_through_its_jobs_for_a_label(tmp_path: Path, case, wanted) -> None:
    unpack("kits", tmp_path, "0.4.0")
    kit = RunFolder(tmp_path / "machines" / SITES[0])
    second, third = map(kit.later_job, ("second", "third"))
    for each in [second, third] if case == "the first" else [kit, second, third]:
        lose_the_first_findings_labels(each)
    if case == "lost":
        shutil.rmtree(second.root)
    job = (config := third.node(SITES[0])).own_job()
    state = max(part_path(Path(config.state), 0).parent.glob("*.safetensors")).read_bytes()
    first, *others = truly_trained(config, job, state, len(job.data.findings)).tolist()
    assert first == wanted and all(each == 1 for each in others)
