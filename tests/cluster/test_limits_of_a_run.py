"""`run` with a hospital that has limits, which are edited while it trains."""

import asyncio
import datetime
import itertools
from pathlib import Path

from splitledger.cluster.launcher import launch
from splitledger.cluster.links import Links
from splitledger.cluster.preparation import prepared, write_node_files
from splitledger.config.folder import RunFolder
from splitledger.config.limits import Limits
from tests.clusters import Run, splitledger, wait_until, write_job

SITE = "hospital-1"
# The site cannot finish within any wait of the test, so the test stops the job.
JOB = "studies = [40, 8000]", "batch_size = 2", "trunk_servers = 2", "retire_after_s = 1"
LIMITS = f'[[limits]]\ntarget = "{SITE}"\nmbit_s = 20\n[data]\nheld_out = 4'


def test_a_run_follows_its_hospitals_edits(tmp_path: Path) -> None:
    folder = RunFolder(tmp_path / "run")
    run, node_file = Run(folder), folder.node_file(SITE)
    back = datetime.datetime.now() + datetime.timedelta(hours=3)
    hours = f'hours = ["{back:%H:%M}-{back + datetime.timedelta(hours=1):%H:%M}"]\n'

    def edit() -> None:
        wait_until(lambda: run.history(SITE, "saved"))
        good = node_file.read_text()
        node_file.write_text(good.replace("mbit_s = 20.0", "mbit_s = 0"))
        wait_until(lambda: "keeps its last limits: at most 20 Mbit/s" in run.said_by(SITE))
        saved = len(run.history(SITE, "saved"))
        wait_until(lambda: len(run.history(SITE, "saved")) > saved + 4)
        limited = f"limited by {SITE}'s own limit of 20 Mbit/s"
        wait_until(lambda: limited in splitledger("status", folder.root).stdout)
        node_file.write_text(good.replace("[limits]\n", f"[limits]\n{hours}"))
        told = f"limited to 20 Mbit/s, outside its hours until {back:%a %-d %b %H:%M}"
        wait_until(lambda: told in splitledger("status", folder.root).stdout)
        submitted = run.history(SITE, "submitted")
        wait_until(lambda: len(run.history("hospital-0", "saved")) == 20)
        wait_until(lambda: run.history(SITE, "saved")[-1]["time"] + 10 < back.now().timestamp())
        assert f"{SITE}: waiting for its hours" in splitledger("status", folder.root).stdout
        assert run.history(SITE, "submitted") == submitted
        node_file.write_text(good)
        wait_until(lambda: len(run.history(SITE, "saved")) >= max(40, len(submitted) + 8))
        splitledger("stop", folder.root)

    async def play() -> None:
        async with launch(write_job(tmp_path, *JOB, LIMITS), folder.root) as cluster:
            await asyncio.to_thread(edit)
            await cluster.finish()

    asyncio.run(play())
    times = [line["time"] for line in run.history(SITE, "saved")]
    assert (run.report["saved_steps"], run.report["retired"]) == (20 + len(times), [])
    rest_s = max(later - at for at, later in itertools.pairwise(times))
    assert run.report["longest_healthy_gap_s_by_hospital"][SITE] < rest_s - 1
    assert times[-1] - times[0] - rest_s > (len(times) - 8) * 8 * 2**20 / 20e6  # for its uploads
    assert run.report["limited_by"]["hospital"] == SITE
    splitledger("verify", folder.root)


def test_a_hospitals_own_limits_stay_unless_the_jobs_are_edited(tmp_path: Path) -> None:
    folder = RunFolder(tmp_path / "run")

    def limits_with(table: str) -> Limits | None:
        with (
            prepared(write_job(tmp_path, *JOB, table), folder) as (job, logbook),
            Links(job, folder) as links,
        ):
            write_node_files(job, logbook.run, folder, links)
        return folder.node(SITE).limits

    assert limits_with(LIMITS) == Limits(mbit_s=20)
    path = folder.node_file(SITE)
    path.write_text(path.read_text().replace("mbit_s = 20.0", "mbit_s = 5"))
    assert limits_with(LIMITS) == Limits(mbit_s=5)
    assert limits_with(LIMITS.replace("= 20", "= 30")) == Limits(mbit_s=30)
    assert limits_with("[data]\nheld_out = 4") is None
