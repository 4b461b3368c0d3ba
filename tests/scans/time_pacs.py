"""Times a hospital's start on studies in a real Orthanc, and on the same files in a folder.

python -m tests.scans.time_pacs FOLDER STUDIES SIDE [REPEATS]
"""

import os
import shutil
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from splitledger.config import pacs
from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.data.opening import open_held
from splitledger.protocol.accounts import Batches
from splitledger.results.describing import describe
from tests.scans.orthanc import Orthanc, as_file, image, list_pacs, write_table

NAME = "hospital-0"


def time_starts(home: Path, kind: str, job: Job) -> bytes:
    """Returns the digest of the studies."""
    (credentials := home / "credentials").mkdir()
    for step in "cold", "a new job, cached", "a restart, cached":
        began_s = time.monotonic()
        _, fingerprint = open_held(job, NAME, b"secret", credentials / "studies.fingerprint")
        print(f"{kind}, {step}: {time.monotonic() - began_s:.2f} s", flush=True)
        if step != "cold":
            fingerprint.accept(Batches(1))
    shutil.rmtree(credentials)
    shutil.rmtree(home / "cache")
    return fingerprint.digest


def main(home: Path, count: int, side: int, repeats: int = 1) -> None:
    (folder := home / "files").mkdir(parents=True)
    with Orthanc(home / "orthanc") as orthanc:
        os.environ[pacs.VARIABLE] = str(list_pacs(home, orthanc.address))
        for each in (image(number, side=side) for number in range(count)):
            (folder / each.StudyInstanceUID).write_bytes(content := as_file(each))
            orthanc.store([content])
        for keyword in "StudyInstanceUID", "AccessionNumber":
            write_table(home / f"{keyword}.csv", keyword, map(image, range(count)))
        files = Scans(
            folder=str(folder),
            labels=str(home / "StudyInstanceUID.csv"),
            cache=str(home / "cache"),
            file_column="StudyInstanceUID",
        )
        by_uid = replace(files, dicomweb=orthanc.address, file_column=None)
        job = Job(studies=(count,), data=Data(findings=("mass",)), scans=files)
        for _ in range(repeats):
            kinds = {"folder": files, "PACS": by_uid}.items()
            assert len({time_starts(home, k, replace(job, scans=s)) for k, s in kinds}) == 1
            for keyword in "StudyInstanceUID", "AccessionNumber":
                began_s, table = time.monotonic(), str(home / f"{keyword}.csv")
                counts = describe(job, NAME, replace(by_uid, labels=table), are_numbers=False)
                assert counts["patients"] == count
                print(f"describe by {keyword}: {time.monotonic() - began_s:.2f} s", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
