"""A hospital's file of metrics is as fresh as its `serve`, and tells only of a job that runs."""

import asyncio
import datetime
import os
from pathlib import Path
from unittest.mock import Mock

from splitledger.config.job import Job
from splitledger.hospital.gauges import add_progress, of_the_site
from splitledger.jobs.site_gauges import SiteGauges
from splitledger.system.concurrency import Waits
from tests.console.test_live import values

SITE, TRUST = "hospital-0", Mock(own=Mock(expires=datetime.datetime.now(datetime.UTC)))


def test_the_file_follows_the_running_job_and_outlasts_it(tmp_path: Path) -> None:
    (copy := Mock()).config.name, copy.queue.first.run = SITE, "first"
    gauges = SiteGauges(path := tmp_path / "site.prom", copy, TRUST, waits := Waits())
    job, other = (Mock(run=run, job=Job(studies=(320,))) for run in ("a", "b"))

    async def write(running: Mock | None) -> None:
        with waits.on("its repairs"):
            await gauges.write(running)

    def written(running: Mock | None) -> list[list[float]]:
        asyncio.run(write(running))
        assert values(path.read_text(), "splitledger_site_written_timestamp_seconds")
        assert values(path.read_text(), "splitledger_site_stays") == [1]
        return [
            values(path.read_text(), f"splitledger_site_{it}") for it in ("done", "saved_steps")
        ]

    add_progress(told := of_the_site(SITE, "a", TRUST, Mock(), is_done=True), 10, 10, False)
    gauges.file_of_the_process().write_bytes(told.exposition())
    assert written(job) == [[1], [10]]
    assert written(None) == [[1], []]
    assert written(other) == [[0], [0]]
    os.utime(gauges.file_of_the_process(), (0, 0))
    assert written(job) == [[0], [0]]
