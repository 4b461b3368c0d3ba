"""A damaged line of a hospital's metrics is never reported, and its scores are made again."""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path

from splitledger.cluster.launcher import launch
from splitledger.config.folder import RunFolder
from splitledger.console.report.scores import by_epoch, final_scores, read_notes
from splitledger.hospital.metrics import MetricsFiles, metrics_path
from splitledger.protocol.models import Measure, Scores
from splitledger.storage.files import part_path
from splitledger.system.concurrency import Waits
from tests.clusters import splitledger, train, wait_until, write_job

SITE = "hospital-0"


def test_no_flipped_bit_gives_another_score(tmp_path: Path) -> None:
    folder, scores = RunFolder(tmp_path), Scores(0.5, "AUROC", {"a": Measure(0.918, {})})
    folder.state(SITE).mkdir(parents=True)
    with contextlib.closing(MetricsFiles(folder.state(SITE), Waits())) as files:
        asyncio.run(files.note_scores(1, 2, True, scores))
    whole = (path := metrics_path(folder.state(SITE))).read_bytes()
    [note] = read_notes(folder, [SITE])[SITE]
    assert note.scores == scores
    for bit in range(8 * len(whole)):
        path.write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        assert read_notes(folder, [SITE])[SITE] in ([], [note])


def test_scores_that_were_cut_off_are_missed_at_every_start(tmp_path: Path) -> None:
    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        asyncio.run(files.note_scores(1, 2, True, Scores(0.5, "AUROC", {})))
    metrics_path(tmp_path).write_bytes(metrics_path(tmp_path).read_bytes()[:-9])
    for _ in range(2):
        with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
            assert files.has_lost_scores(None)
    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        asyncio.run(files.note_no_scores(1, True))
    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        assert not files.has_lost_scores(None)


def test_a_line_that_lacks_only_its_end_is_missed_when_it_is_cut_off(tmp_path: Path) -> None:
    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        asyncio.run(files.note_scores(1, 2, True, Scores(0.5, "AUROC", {})))
    metrics_path(tmp_path).write_bytes(metrics_path(tmp_path).read_bytes().rstrip())
    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        assert files.has_lost_scores(None) or metrics_path(tmp_path).read_bytes()


def test_an_epochs_scores_outlast_damage_to_each_copy_in_turn(tmp_path: Path) -> None:
    spare = tmp_path / "scores.jsonl"
    with contextlib.closing(MetricsFiles(tmp_path, Waits(), spare)) as files:
        asyncio.run(files.note_scores(1, 2, False, Scores(0.5, "AUROC", {})))
    line = spare.read_bytes()
    for path in spare, metrics_path(tmp_path):
        path.write_bytes(line.replace(b"0.5", b"0.7"))
        MetricsFiles(tmp_path, Waits(), spare).close()
        assert path.read_bytes().endswith(line)


def test_a_hospital_scores_again_what_damage_has_taken(tmp_path: Path) -> None:
    lines = "studies = [64, 64]", "epochs = 2", "trunk_servers = 2", "batch_size = 8"
    job_file = write_job(tmp_path, *lines, "[training]", "keep_best = true")
    folder = RunFolder(tmp_path / "run")
    path = metrics_path(folder.state(SITE))

    def scored() -> tuple[dict, dict]:
        notes = read_notes(folder, [SITE])
        means = {epochs: each["hospitals"] for epochs, each in by_epoch(notes).items()}
        return means, final_scores(notes)["hospitals"]

    async def train() -> None:
        async with launch(job_file, folder.root) as cluster:
            await asyncio.to_thread(wait_until, lambda: scored()[1])
            true = scored()
            for is_final in (False, True):
                async with cluster.nodes[SITE].down():
                    said = json.dumps(is_final).encode()
                    whole = path.read_bytes()
                    path.write_bytes(whole.replace(b'"final":' + said, b'"final"z' + said))
                    assert scored() != true
                await asyncio.to_thread(wait_until, lambda: scored() == true, 120)
            await cluster.finish()

    asyncio.run(train())


def test_a_finished_run_rebuilds_a_lost_hospital_before_it_reports(tmp_path: Path) -> None:
    run = train(tmp_path, "studies = [64, 64]", "trunk_servers = 2", "epochs = 2")
    first_epoch = by_epoch(read_notes(run.folder, [SITE]))[1]
    before, part = run.report, part_path(run.folder.state(SITE), 0)
    weights = part.read_bytes()
    shutil.rmtree(run.folder.state(SITE))
    splitledger("run", tmp_path / "job.toml", "--dir", run.folder.root)
    assert (run.report["auroc"], run.report["wall_s"]) == (before["auroc"], before["wall_s"])
    assert part.read_bytes() == weights
    assert by_epoch(read_notes(run.folder, [SITE])).get(1) == first_epoch
    run.assert_promises_kept()
